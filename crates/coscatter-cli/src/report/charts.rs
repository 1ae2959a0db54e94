//! The charts of one series. Where there are more steps, hosts or ranks than room, neighbours share
//! a column or a row, which shows the worst of them.

use super::steps::{Moments, Run, Series, Step, greatest, most, stripes};
use super::svg::{Plot, ticks};
use crate::straggler::verdict;
use crate::units::{bytes, count, seconds};
use std::ops::Range;
use std::slice::Chunks;

const WIDE: f64 = 1000.0;
pub const HALF: f64 = 490.0;
const MAX_COLUMNS: usize = 150;
pub const MAX_ROWS: usize = 64;
/// A stripe gets one shade darker at each of these multiples of the mean.
pub const SHADES: [f64; 7] = [0.1, 0.75, 1.25, 1.5, 2.0, 4.0, 8.0];

/// The class and the name of each of [`Step::stages`].
pub const STEP_STAGES: [(&str, &str); 5] = [
    ("sampling", "sampling and planning"),
    ("exchanging", "exchanging"),
    ("storing", "storing"),
    ("committing", "committing"),
    ("waiting", "waiting for late ranks"),
];

pub const RANK_STAGES: [(&str, &str); 5] = [
    ("sampling", "sampling"),
    ("waiting", "waiting for late ranks and the plan"),
    ("exchanging", "exchanging"),
    ("storing", "storing"),
    ("committing", "waiting for the commit"),
];

pub fn groups<T>(items: &[T], most: usize) -> Chunks<'_, T> {
    items.chunks(items.len().div_ceil(most).max(1))
}

/// Labels for the middles of at most `most` of the columns or rows.
pub fn some_labels(all: impl ExactSizeIterator<Item = String>, most: usize) -> Vec<(f64, String)> {
    let gap = all.len().div_ceil(most).next_power_of_two();
    numbered(all).step_by(gap).map(|(at, label)| (at + 0.5, label)).collect()
}

pub fn numbered<T>(items: impl IntoIterator<Item = T>) -> impl Iterator<Item = (f64, T)> {
    (0..).map(f64::from).zip(items)
}

fn bar(column: f64) -> Range<f64> {
    column + 0.1..column + 0.9
}

/// A plot with a column for each of `steps`.
fn by_step(size: [f64; 2], steps: &[&Step], y: Range<f64>) -> Plot {
    let mut plot = Plot::new(size, 0.0..steps.len() as f64, y);
    plot.label_x(
        "round",
        some_labels(steps.iter().map(|step| step.round.to_string()), size[0] as usize / 50),
    );
    plot
}

fn worst_steps(series: &Series, measure: impl Fn(&Step) -> f64) -> Vec<&Step> {
    groups(&series.steps, MAX_COLUMNS).map(|steps| greatest(steps, &measure)).collect()
}

pub fn step_times(run: &Run, series: &Series) -> String {
    let steps = worst_steps(series, Step::seconds);
    let floors: Vec<_> = steps.iter().map(|step| run.floor_seconds(series.kind, step)).collect();
    // One very late rank must not flatten all the rest.
    let with_late = most(steps.iter().map(|step| step.stages().iter().sum()));
    let top =
        1.05 * with_late.min(1.6 * series.slowest().seconds()).max(most(floors.iter().flatten().copied()));
    let mut plot = by_step([WIDE, 280.0], &steps, 0.0..top);
    plot.label_y(ticks(0.0..top, 6.0, seconds));
    for ((column, step), floor) in numbered(&steps).zip(&floors) {
        let (mut below, mut hint) =
            (0.0, format!("round {}, tag {}: {}", step.round, step.tag, seconds(step.seconds())));
        for ((class, name), time) in STEP_STAGES.into_iter().zip(step.stages()) {
            plot.fill(class, bar(column), below..below + time);
            below += time;
            hint += &format!("\n{name}: {}", seconds(time));
        }
        hint.extend(step.straggler().map(|it| format!("\n{} {}", step.host_name(it.host), verdict(&it))));
        hint.extend(floor.map(|floor| format!("\nfloor: {}", seconds(floor))));
        plot.hint_column(column, &hint);
    }
    plot.levels("floor", floors);
    plot.finish("Step times")
}

/// One column of a chart of loads.
struct Load {
    name: String,
    measured: f64,
    unplanned: Option<f64>,
}

fn top_of(loads: &[Load]) -> f64 {
    1.05 * most(loads.iter().map(|load| load.measured.max(load.unplanned.unwrap_or(0.0))))
}

fn draw_loads(mut plot: Plot, loads: &[Load], name: &str) -> String {
    plot.label_y(ticks(0.0..top_of(loads), 6.0, bytes));
    for (column, Load { name, measured, unplanned }) in numbered(loads) {
        plot.fill("planned", bar(column), 0.0..*measured);
        let without =
            unplanned.map_or(String::new(), |it| format!(", and about {} without the plan", bytes(it)));
        plot.hint_column(column, &format!("{name}: {}{without}", bytes(*measured)));
    }
    plot.levels("unplanned", loads.iter().map(|load| load.unplanned));
    plot.finish(name)
}

pub fn links_of_step(series: &Series, step: &Step) -> String {
    let unplanned = step.unplanned_bytes(series.kind);
    let hosts: Vec<usize> = (0..step.links.len()).collect();
    let name = |host: usize| step.host_name(host);
    let load = |hosts: &[usize]| Load {
        name: match hosts {
            [first, .., last] => format!("the busiest of {} to {}", name(*first), name(*last)),
            _ => name(hosts[0]),
        },
        measured: most(hosts.iter().map(|&host| step.links[host].received_bytes)),
        unplanned: unplanned.as_ref().map(|all| most(hosts.iter().map(|&host| all[host]))),
    };
    let loads: Vec<Load> = groups(&hosts, MAX_ROWS).map(load).collect();
    let mut plot = Plot::new([HALF, 260.0], 0.0..loads.len() as f64, 0.0..top_of(&loads));
    plot.label_x("host", some_labels(groups(&hosts, MAX_ROWS).map(|hosts| hosts[0].to_string()), 9));
    draw_loads(plot, &loads, "The load on each link")
}

pub fn busiest_links(series: &Series) -> String {
    let steps = worst_steps(series, Step::busiest_received);
    let load = |step: &&Step| Load {
        name: format!("round {}", step.round),
        measured: step.busiest_received(),
        unplanned: step.busiest_unplanned(series.kind),
    };
    let loads: Vec<Load> = steps.iter().map(load).collect();
    draw_loads(by_step([HALF, 260.0], &steps, 0.0..top_of(&loads)), &loads, "The busiest link of each step")
}

pub fn hot_ranges(series: &Series) -> String {
    let steps = worst_steps(series, |step| step.moved_cells);
    let (cells, stripes) = (series.kind.cells as f64, stripes(series.kind.cells));
    let cell_at = |stripe: usize| stripe as f64 * cells / stripes as f64;
    let mut plot = by_step([WIDE, 370.0], &steps, 0.0..cells);
    plot.label_y(ticks(0.0..cells, 6.0, count));
    let all: Vec<usize> = (0..stripes).collect();
    for (column, step) in numbered(&steps) {
        let entries =
            |stripe: usize| step.entries_by_stripe.get(stripe).map_or(0.0, |&entries| entries as f64);
        let mean = (0..stripes).map(entries).sum::<f64>() / stripes as f64;
        let shade = |stripe: usize| SHADES.iter().filter(|&&times| entries(stripe) > times * mean).count();
        for alike in all.chunk_by(|&a, &b| shade(a) == shade(b)) {
            let range = cell_at(alike[0])..cell_at(alike[0] + alike.len());
            plot.fill(&format!("heat{}", shade(alike[0])), column..column + 1.0, range);
        }
        let moved = |stripe: usize| step.moved_by_stripe.get(stripe).map_or(0, |&ranges| ranges as usize);
        for alike in all.chunk_by(|&a, &b| (moved(a) > 0) == (moved(b) > 0)).filter(|it| moved(it[0]) > 0) {
            // A plan also trims many ranks a little, which must not hide the hot spot.
            let is_major = 8 * alike.iter().map(|&stripe| moved(stripe)).sum::<usize>() >= step.moved_ranges;
            let (class, margin) = if is_major { ("moved", cells / 100.0) } else { ("moved few", 0.0) };
            let range = cell_at(alike[0]) - margin..cell_at(alike[0] + alike.len()) + margin;
            plot.fill(class, column + 0.12..column + 0.88, range);
        }
        let (round, ranges, moved) = (step.round, step.moved_ranges, count(step.moved_cells));
        plot.hint_column(column, &format!("round {round}: {moved} cells moved, in {ranges} range(s)"));
    }
    plot.finish("Where the hot ranges lie")
}

pub fn ranks_of_slowest(series: &Series) -> String {
    let parts = &series.slowest_parts;
    let rows: Vec<_> =
        groups(parts, MAX_ROWS).map(|parts| greatest(parts, |part| part.moments.voted)).collect();
    let end = most(rows.iter().map(|part| part.moments.decided));
    let start = -most(rows.iter().map(|part| -part.moments.started)).min(series.slowest().seconds());
    let height = 50.0 + (22.0 * rows.len() as f64).min(384.0);
    let mut plot = Plot::new([WIDE, height], start..end, rows.len() as f64..0.0);
    plot.label_y(some_labels(groups(parts, MAX_ROWS).map(|parts| format!("rank {}", parts[0].rank)), 8));
    plot.label_x("time since the plan arrived", ticks(start..end, 10.0, seconds));
    let gap = if rows.len() > 32 { 0.0 } else { 0.1 };
    for (row, part) in numbered(rows) {
        let Moments { started, sampled, whole, voted, decided } = part.moments;
        let mut hint = format!("rank {} on {}", part.rank, part.host_name);
        for ((class, name), ends) in
            RANK_STAGES.iter().zip([started, sampled, 0.0, whole, voted, decided].windows(2))
        {
            plot.fill(class, ends[0]..ends[1], row + gap..row + 1.0 - gap);
            hint += &format!("\n{name}: {}", seconds(ends[1] - ends[0]));
        }
        plot.hint(start..end, row..row + 1.0, &hint);
    }
    plot.finish("The stages of the slowest step")
}
