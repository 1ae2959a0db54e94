//! Adds the ranks' lines up into steps. Nothing here compares the clocks of two hosts.

use super::recording::Recording;
use anyhow::{Context, Result, ensure};
use coscatter::observe::{Committed, Finish, Line, Place, SlowHost, Straggler};
use coscatter::{Estimates, HotRange, Op, Stats, Type};
use std::collections::{BTreeMap, HashMap};
use std::rc::Rc;

/// More kinds of round than this are counted, but not drawn.
const MAX_SERIES: usize = 6;
/// Nor is a kind with less than this part of the heaviest's writes, such as a barrier.
const LEAST_WEIGHT: f64 = 0.01;

/// All that the page shows.
pub struct Run {
    /// That of any one rank, in the latest launch that is shown.
    pub place: Place,
    /// The heaviest first.
    pub series: Vec<Series>,
    pub committed: usize,
    pub failures: BTreeMap<u64, String>,
    /// By round: each one's bytes and seconds.
    pub checkpoints: BTreeMap<u64, (u64, f64)>,
    /// The ranks that left one host for another, by the names of the two.
    pub moves: BTreeMap<[String; 2], usize>,
    /// The last word on each host that was found slow, by its name.
    pub slow_hosts: BTreeMap<String, SlowHost>,
    pub link_bytes_a_second: f64,
    pub is_speed_given: bool,
    pub unreadable_lines: usize,
    pub other_files: usize,
}

/// Rounds of one kind are taken to be one deposit, step after step.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Kind {
    pub op: Op,
    pub ty: Type,
    pub cells: u64,
    pub components: u32,
}

pub struct Series {
    pub kind: Kind,
    /// In order, and at least one.
    pub steps: Vec<Step>,
    /// Each rank's part in the slowest step, in the order of the ranks.
    pub slowest_parts: Vec<Part>,
}

/// When one rank's stages ended, in seconds after the plan reached it, which is at about one time for all.
#[derive(Clone, Copy, Default)]
pub struct Moments {
    pub started: f64,
    pub sampled: f64,
    pub whole: f64,
    pub voted: f64,
    pub decided: f64,
}

pub struct Part {
    pub rank: u32,
    pub host: usize,
    pub host_name: String,
    pub moments: Moments,
    pub stats: Stats,
}

/// One host's link in one step.
#[derive(Clone, Copy, Default)]
pub struct Link {
    sent_bytes: f64,
    pub received_bytes: f64,
    remote_cells: Option<f64>,
    copied_out_values: f64,
    copied_in_values: f64,
}

/// One committed round, over all ranks.
#[derive(Default)]
pub struct Step {
    pub round: u64,
    epoch: u64,
    pub tag: u64,
    ended_micros: u64,
    /// The number of ranks whose lines were found.
    pub ranks: u32,
    /// The job's size, and its hosts' names by their numbers. Both can change between steps.
    pub size: u32,
    host_names: Vec<Option<Rc<str>>>,
    first_started: f64,
    /// The latest of each.
    last: Moments,
    pub writes: f64,
    forwarded_values: f64,
    pub links: Vec<Link>,
    /// By host, like the links.
    pub finishes: Vec<Finish>,
    direct_entries: Vec<u64>,
    pub entries_by_stripe: Vec<u64>,
    /// How many moved ranges touch each stripe. Empty if there are none.
    pub moved_by_stripe: Vec<u32>,
    pub moved_cells: f64,
    pub moved_ranges: usize,
    pub resends: f64,
    pub detours: f64,
}

impl Run {
    pub fn read(recording: &Recording, link_mbit: Option<u32>) -> Result<Run> {
        let mut kinds: HashMap<Kind, HashMap<(u64, u64), Step>> = HashMap::new();
        let (mut any_place, mut host_name, mut failures) = (None, Rc::default(), BTreeMap::new());
        let (mut checkpoints, mut moves, mut last_hosts) =
            (BTreeMap::new(), BTreeMap::new(), BTreeMap::new());
        let mut slow_hosts = BTreeMap::new();
        let unreadable_lines = recording.each(|place, line| {
            match line {
                Line::Committed(part) => {
                    let Committed { op, ty, cells, components, epoch, round, .. } = **part;
                    let steps = kinds.entry(Kind { op, ty, cells, components }).or_default();
                    steps.entry((epoch, round.0)).or_default().add(place, &host_name, part);
                    any_place = Some(place.clone());
                }
                Line::Failed { round, fault } => _ = failures.insert(round.0, fault.clone()),
                Line::SlowHost(slow) => _ = slow_hosts.insert(slow.host.clone(), SlowHost::clone(slow)),
                &Line::Checkpoint { round, bytes, seconds } => {
                    _ = checkpoints.insert(round.0, (bytes, seconds))
                }
                _ => {
                    let last_host = last_hosts.insert(place.rank, place.host_name.clone());
                    if let Some(left) = last_host.filter(|name| *name != place.host_name) {
                        *moves.entry([left, place.host_name.clone()]).or_default() += 1;
                    }
                    host_name = place.host_name.as_str().into();
                    if kinds.is_empty() {
                        any_place = Some(place.clone());
                    }
                }
            }
            Ok(())
        })?;
        let mut series: Vec<Series> = kinds.into_iter().map(Series::new).collect();
        let place = any_place.context("no rank of the recorded job ever joined it")?;
        ensure!(!series.is_empty() || !failures.is_empty(), "the recording holds no such round");
        let steps = || series.iter().flat_map(|series| &series.steps);
        let (committed, best_speed) = (steps().count(), most(steps().map(Step::link_speed)));
        series
            .sort_by(|a, b| b.weight().total_cmp(&a.weight()).then(a.steps[0].round.cmp(&b.steps[0].round)));
        let least = series.first().map_or(0.0, Series::weight) * LEAST_WEIGHT;
        series.retain(|series| series.weight() >= least);
        series.truncate(MAX_SERIES);
        add_slowest_parts(recording, &mut series)?;
        Ok(Run {
            place,
            series,
            committed,
            failures,
            checkpoints,
            moves,
            slow_hosts,
            link_bytes_a_second: link_mbit.map_or(best_speed, |mbit| f64::from(mbit) * 1e6 / 8.0),
            is_speed_given: link_mbit.is_some(),
            unreadable_lines,
            other_files: recording.other_files,
        })
    }

    pub fn floor_seconds(&self, kind: Kind, step: &Step) -> Option<f64> {
        Some(step.floor_bytes(kind)? / self.link_bytes_a_second).filter(|seconds| seconds.is_normal())
    }
}

fn add_slowest_parts(recording: &Recording, series: &mut [Series]) -> Result<()> {
    let wanted: Vec<_> = series.iter().map(Series::slowest).map(|step| (step.epoch, step.round)).collect();
    recording.each(|place, line| {
        if let Line::Committed(part) = line
            && let Some(at) = wanted.iter().position(|&step| step == (part.epoch, part.round.0))
        {
            let (host_name, stats) = (place.host_name.clone(), part.stats.clone());
            series[at].slowest_parts.push(Part {
                rank: place.rank.0,
                host: place.host as usize,
                host_name,
                moments: Moments::of(&stats),
                stats,
            });
        }
        Ok(())
    })?;
    series.iter_mut().for_each(|series| series.slowest_parts.sort_by_key(|part| part.rank));
    Ok(())
}

impl Series {
    fn new((kind, steps): (Kind, HashMap<(u64, u64), Step>)) -> Series {
        let mut steps: Vec<Step> = steps.into_values().collect();
        steps.sort_by_key(|step| (step.ended_micros, step.round));
        Series { kind, steps, slowest_parts: Vec::new() }
    }

    fn weight(&self) -> f64 {
        self.steps.iter().map(|step| step.writes).sum::<f64>() * self.kind.ty.bytes() as f64
    }

    pub fn slowest(&self) -> &Step {
        greatest(&self.steps, Step::seconds)
    }

    /// The step whose busiest link would have taken the most without a plan.
    pub fn hottest(&self) -> &Step {
        greatest(&self.steps, |step| step.busiest_unplanned(self.kind).unwrap_or(step.busiest_received()))
    }
}

impl Moments {
    fn of(stats: &Stats) -> Moments {
        let (sampled, whole) = (-stats.waiting.as_secs_f64(), stats.exchanging.as_secs_f64());
        let (started, voted) = (sampled - stats.sampling.as_secs_f64(), whole + stats.storing.as_secs_f64());
        Moments { started, sampled, whole, voted, decided: voted + stats.committing.as_secs_f64() }
    }
}

impl Step {
    fn add(&mut self, place: &Place, host_name: &Rc<str>, part: &Committed) {
        let (stats, moments) = (&part.stats, Moments::of(&part.stats));
        if self.ranks == 0 {
            (self.round, self.epoch, self.tag, self.last) = (part.round.0, part.epoch, part.tag, moments);
        }
        (self.ranks, self.size) = (self.ranks + 1, place.size);
        self.ended_micros = self.ended_micros.max(part.ended_micros);
        self.first_started = self.first_started.min(moments.started);
        self.last.started = self.last.started.max(moments.started);
        self.last.whole = self.last.whole.max(moments.whole);
        self.last.voted = self.last.voted.max(moments.voted);
        self.last.decided = self.last.decided.max(moments.decided);
        self.writes += stats.writes as f64;
        self.forwarded_values += stats.entries_forwarded as f64;
        self.resends += stats.resends as f64;
        self.detours += stats.detours as f64;

        self.links.resize(self.links.len().max(place.hosts as usize), Link::default());
        self.host_names.resize(self.links.len(), None);
        self.host_names[place.host as usize] = Some(host_name.clone());
        self.finishes.resize(self.links.len(), Finish::default());
        self.finishes[place.host as usize].add(Finish::of(stats));
        let link = &mut self.links[place.host as usize];
        link.sent_bytes += stats.bytes_sent as f64;
        link.received_bytes += stats.bytes_received as f64;
        link.remote_cells = link.remote_cells.or(stats.estimates.remote_cells.map(|cells| cells as f64));
        if let Some(keeper) = place.copy_host {
            link.copied_out_values += part.written_values as f64;
            self.links[keeper as usize].copied_in_values += part.written_values as f64;
        }
        if !stats.estimates.entries_by_stripe.is_empty() {
            self.direct_entries.clone_from(&stats.estimates.direct_entries);
            self.entries_by_stripe.clone_from(&stats.estimates.entries_by_stripe);
        }
        stats.hot_ranges.iter().for_each(|range| self.add_moved(range, part.cells.max(1)));
    }

    fn add_moved(&mut self, range: &HotRange, cells: u64) {
        let stripes = stripes(cells);
        let stripe =
            |cell: u64| (u128::from(cell.min(cells - 1)) * stripes as u128 / u128::from(cells)) as usize;
        self.moved_by_stripe.resize(stripes, 0);
        (stripe(range.start)..=stripe(range.end.saturating_sub(1)))
            .for_each(|at| self.moved_by_stripe[at] += 1);
        self.moved_cells += range.end.saturating_sub(range.start) as f64;
        self.moved_ranges += 1;
    }

    /// From the start of the last rank to call, until the last rank has the result.
    pub fn seconds(&self) -> f64 {
        self.last.decided - self.last.started
    }

    /// The parts of [`seconds`](Step::seconds), each ending when the last rank has ended it: planning,
    /// exchanging, storing and committing. Then how long the first rank to call waited for the last.
    pub fn stages(&self) -> [f64; 5] {
        let Moments { started, whole, voted, decided, .. } = self.last;
        [-started, whole, voted - whole, decided - voted, started - self.first_started]
    }

    /// With its number, by which the charts know it.
    pub fn host_name(&self, host: usize) -> String {
        let name = self.host_names.get(host).and_then(Option::as_ref);
        name.map_or(format!("host {host}"), |name| format!("host {host} ({name})"))
    }

    pub fn straggler(&self) -> Option<Straggler> {
        Straggler::among(&self.finishes)
    }

    fn link_speed(&self) -> f64 {
        let bytes = most(self.links.iter().map(|link| link.sent_bytes.max(link.received_bytes)));
        if self.seconds() > 0.0 { bytes / self.seconds() } else { 0.0 }
    }

    /// A value for each distinct cell of other hosts that the busiest host writes, and for each that it copies.
    pub fn floor_bytes(&self, kind: Kind) -> Option<f64> {
        let values =
            |link: &Link| Some(link.remote_cells? * f64::from(kind.components) + link.copied_out_values);
        Some(self.links.iter().filter_map(values).reduce(f64::max)? * kind.ty.bytes() as f64)
    }

    pub fn busiest_received(&self) -> f64 {
        most(self.links.iter().map(|link| link.received_bytes))
    }

    pub fn busiest_unplanned(&self, kind: Kind) -> Option<f64> {
        self.unplanned_bytes(kind).map(most)
    }

    /// The bytes that would have come in over each link if nothing had been moved: the entries in the
    /// planner's summary and the copies, at the bytes that an entry really took in this step.
    pub fn unplanned_bytes(&self, kind: Kind) -> Option<Vec<f64>> {
        if self.moved_ranges == 0 && !self.direct_entries.is_empty() {
            return Some(self.links.iter().map(|link| link.received_bytes).collect());
        }
        let of_link = |(link, &entries): (&Link, &u64)| {
            entries as f64 * f64::from(kind.components) + link.copied_in_values
        };
        let entries: Vec<f64> = self.links.iter().zip(&self.direct_entries).map(of_link).collect();
        let carried = entries.iter().sum::<f64>() + self.forwarded_values;
        let bytes_each = self.links.iter().map(|link| link.received_bytes).sum::<f64>() / carried;
        (entries.len() == self.links.len() && bytes_each.is_normal())
            .then(|| entries.iter().map(|entries| entries * bytes_each).collect())
    }
}

/// How many stripes an array of `cells` is cut into.
pub fn stripes(cells: u64) -> usize {
    cells.clamp(1, Estimates::STRIPES as u64) as usize
}

/// The greatest of some amounts, or 0.
pub fn most(amounts: impl IntoIterator<Item = f64>) -> f64 {
    amounts.into_iter().fold(0.0, f64::max)
}

/// The item with the greatest `measure`, of at least one.
pub fn greatest<T>(items: &[T], measure: impl Fn(&T) -> f64) -> &T {
    items.iter().max_by(|a, b| measure(a).total_cmp(&measure(b))).expect("there is an item")
}
