//! Each host's traffic over the time of one step: the ranks' timelines, lined up at the outcome and added up by host.

use super::charts::{HALF, groups, numbered, some_labels};
use super::steps::{Part, Run, Series, greatest, most};
use super::svg::{Plot, ticks};
use crate::units::{median, seconds, speed};
use coscatter::Timeline;

const MAX_ROWS: usize = 32;
/// A timeline whose bins have just doubled has no more.
const MAX_COLUMNS: usize = Timeline::BINS / 2;
/// A link gets one shade darker at each of these parts of its full speed.
pub const SHADES: [f64; 7] = [0.02, 0.15, 0.3, 0.45, 0.6, 0.75, 0.9];
/// In the order of a [`Timeline`]'s bytes, and of a host's last entries.
pub const WAYS: [&str; 2] = ["Sent", "Received"];

pub struct Traffic<'a> {
    run: &'a Run,
    series: &'a Series,
    /// The step's length, from the last rank's call.
    seconds: f64,
    columns: usize,
    /// In bytes a second: by host, column and way.
    rates: Vec<Vec<[f64; 2]>>,
}

impl<'a> Traffic<'a> {
    /// That of the slowest step, if its ranks recorded any.
    pub fn of_slowest(run: &'a Run, series: &'a Series) -> Option<Traffic<'a>> {
        let (step, parts) = (series.slowest(), &series.slowest_parts);
        let (seconds, widest) =
            (step.seconds(), most(parts.iter().map(|it| it.stats.timeline.bin.as_secs_f64())));
        if widest == 0.0 || seconds <= 0.0 {
            return None;
        }
        let columns = ((seconds / widest).ceil() as usize).clamp(1, MAX_COLUMNS);
        let rates = vec![vec![[0.0; 2]; columns]; step.links.len()];
        let mut traffic = Traffic { run, series, seconds, columns, rates };
        parts.iter().for_each(|part| traffic.add(part));
        Some(traffic)
    }

    fn column_seconds(&self) -> f64 {
        self.seconds / self.columns as f64
    }

    /// Spreads each bin over the columns that it overlaps.
    fn add(&mut self, Part { host, stats, .. }: &Part) {
        let (width, bin, ended) = (self.column_seconds(), stats.timeline.bin.as_secs_f64(), self.seconds);
        let began = ended - (stats.total().as_secs_f64() - stats.queued.as_secs_f64());
        let Some(rates) = self.rates.get_mut(*host) else { return };
        for (at, bytes) in numbered(&stats.timeline.bytes) {
            let (from, to) = (began + at * bin, (began + (at + 1.0) * bin).min(ended));
            for (column, rate) in numbered(rates.iter_mut()) {
                let overlap = to.min((column + 1.0) * width) - from.max(column * width);
                if overlap > 0.0 {
                    *rate = [0, 1].map(|way| rate[way] + bytes[way] as f64 * overlap / (to - from) / width);
                }
            }
        }
    }

    /// The least, the median and the most of all hosts, for each column.
    fn spread(&self, way: usize) -> impl Iterator<Item = [f64; 3]> {
        (0..self.columns).map(move |column| {
            let all = || self.rates.iter().map(|host| host[column][way]);
            [all().fold(f64::INFINITY, f64::min), median(all()).unwrap_or(0.0), most(all())]
        })
    }

    /// The links' speed if it was given, or else the best of the median host. Bursts into buffers can pass it.
    pub fn full_speed(&self) -> f64 {
        let best = || most([0, 1].into_iter().flat_map(|way| self.spread(way)).map(|[_, median, _]| median));
        if self.run.is_speed_given { self.run.link_bytes_a_second } else { best() }
    }

    fn plot(&self, height: f64, y: std::ops::Range<f64>) -> Plot {
        let mut plot = Plot::new([HALF, height], 0.0..self.columns as f64, y);
        let times = ticks(0.0..self.seconds, 6.0, seconds).into_iter();
        plot.label_x(
            "time since the last rank's call",
            times.map(|(at, it)| (at / self.column_seconds(), it)),
        );
        plot
    }

    pub fn lines(&self, way: usize) -> String {
        let busiest = most([0, 1].into_iter().flat_map(|way| self.spread(way)).map(|[.., most]| most));
        let top = 1.05 * busiest.max(self.full_speed());
        let mut plot = self.plot(240.0, 0.0..top);
        let labels = ticks(0.0..8.0 * top, 5.0, |bits| speed(bits / 8.0).replace("bit/s", "b/s"));
        plot.label_y(labels.into_iter().map(|(bits, label)| (bits / 8.0, label)));
        let last = self.series.slowest().straggler().map(|it| &self.rates[it.host]);
        for (column, [least, median, most]) in numbered(self.spread(way)) {
            plot.fill("spread", column..column + 1.0, least..most);
            let (at, [least, median, most]) =
                (seconds(column * self.column_seconds()), [least, median, most].map(speed));
            let mut hint = format!("at {at}: least {least}, median {median}, most {most}");
            hint.extend(last.map(|rates| format!(", last host {}", speed(rates[column as usize][way]))));
            plot.hint_column(column, &hint);
        }
        plot.levels("median", self.spread(way).map(|[_, median, _]| Some(median)));
        plot.levels("straggler", last.into_iter().flatten().map(|rate| Some(rate[way])));
        plot.finish(&format!("{} over time", WAYS[way]))
    }

    pub fn shares_rows(&self) -> bool {
        self.rates.len() > MAX_ROWS
    }

    /// A row for each host, or for the last to finish of some neighbours, with a mark at its last entries.
    pub fn map(&self, way: usize) -> String {
        let (finishes, full) = (&self.series.slowest().finishes, self.full_speed());
        let hosts: Vec<usize> = (0..self.rates.len()).collect();
        let straggler = self.series.slowest().straggler().map(|it| it.host);
        let last_of = |hosts: &[usize]| {
            straggler
                .filter(|it| hosts.contains(it))
                .unwrap_or(*greatest(hosts, |&host| finishes[host].last[way]))
        };
        let rows: Vec<usize> = groups(&hosts, MAX_ROWS).map(last_of).collect();
        let mut plot = self.plot(50.0 + (16.0 * rows.len() as f64).min(256.0), rows.len() as f64..0.0);
        plot.label_y(some_labels(groups(&hosts, MAX_ROWS).map(|hosts| format!("host {}", hosts[0])), 8));
        for (row, host) in numbered(rows) {
            let shade = |rate: &[f64; 2]| SHADES.iter().filter(|&&part| rate[way] > part * full).count();
            let mut column = 0.0;
            for alike in self.rates[host].chunk_by(|a, b| shade(a) == shade(b)) {
                plot.cells(&format!("heat{}", shade(&alike[0])), [column, row], alike.len());
                column += alike.len() as f64;
            }
            let (ended, mut hint) =
                (self.seconds + finishes[host].last[way], self.series.slowest().host_name(host));
            if ended.is_finite() {
                let at = ended / self.column_seconds();
                plot.fill("mark", at - column / 150.0..at, row..row + 1.0);
                hint += &format!(": last entries at {}", seconds(ended));
            }
            plot.hint(0.0..column, row..row + 1.0, &hint);
        }
        plot.finish(&format!("{} by each host", WAYS[way]))
    }
}
