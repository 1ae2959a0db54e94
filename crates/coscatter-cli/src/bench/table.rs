//! The benchmark's records as text for people.

use super::figures::{FirstSent, Memory, ReadBack, Record, Recovery, Setup, Step, Summary};
use super::step::STAGES;
use crate::straggler;
use serde::Serialize;

/// The columns' names, padded to the columns' widths.
const COLUMNS: [&str; 14] = [
    "   step",
    "   seconds",
    " floor_MB",
    "  floor_s",
    " x_floor",
    "  link_MB",
    " link_skew",
    " merge_skew",
    " plan_%",
    " peak_MiB",
    " bound_MiB",
    "   checked",
    " wrong",
    "     fingerprint",
];

pub fn text(record: &Record) -> String {
    match record {
        Record::Setup(setup) => heading(setup),
        Record::Begin { .. } => String::new(),
        Record::Step(step) => row(step),
        Record::Failure { step, error, .. } => format!("# step {step}: {error}\n"),
        Record::Recovery(Recovery {
            step, survivors, seconds_to_refusal, seconds_to_next_commit, ..
        }) => format!(
            "# {survivors} ranks heard the refusal within {seconds_to_refusal:.3} s of the step's start; \
             the next commit came {seconds_to_next_commit:.3} s after it; going on with step {step}\n"
        ),
        Record::ReadBack { same, of: ReadBack { step, round, lost_blocks, .. } } => {
            let how = match lost_blocks {
                _ if *same => "reads back the same".to_owned(),
                0 => "READS BACK DIFFERENTLY".to_owned(),
                _ => format!("has lost {lost_blocks} block(s)"),
            };
            format!("# round {round}, of step {step}, {how}\n")
        }
        Record::Summary(summary) => footing(summary),
    }
}

/// The name that a choice has in the JSON.
fn name(choice: impl Serialize) -> String {
    serde_json::to_string(&choice).unwrap_or_default().trim_matches('"').to_lowercase()
}

fn figure(value: impl Into<Option<f64>>, decimals: usize) -> String {
    value.into().map_or("-".to_owned(), |value| format!("{value:.decimals$}"))
}

fn mebibytes(bytes: u64) -> String {
    figure(bytes as f64 / f64::from(1 << 20), 1)
}

fn heading(setup: &Setup) -> String {
    let Setup { ranks, hosts, writes, cells, index_bits, seed, floor_stride, .. } = setup;
    let (workload, op) = (name(setup.workload), name(setup.op));
    let (policy, durability, budget) =
        (name(setup.policy), name(setup.durability), mebibytes(setup.budget_bytes));
    let floor = match floor_stride {
        1 => "exact".to_owned(),
        _ => format!("estimated from 1 cell in {floor_stride}"),
    };
    let checked = if setup.full_reference { "all cells" } else { "a sample of cells" };
    format!(
        "# {workload}, {op}: {ranks} ranks on {hosts} hosts, {writes} writes a rank, {cells} cells, \
         {index_bits}-bit indices, seed {seed}\n\
         # {policy} policy, {durability}, budget {budget} MiB; the floor is {floor}; \
         the exact reference covers {checked}\n{}\n",
        COLUMNS.concat()
    )
}

fn row(step: &Step) -> String {
    let cells: [String; COLUMNS.len()] = [
        if step.warmup { "warm-up".to_owned() } else { step.step.to_string() },
        figure(step.seconds, 5),
        figure(step.floor_bytes as f64 / 1e6, 2),
        figure(step.floor_seconds, 3),
        figure(step.x_floor, 2),
        figure(step.links.busiest_bytes as f64 / 1e6, 2),
        figure(step.links.skew, 2),
        figure(step.merger_skew, 2),
        figure(step.plan_share.map(|share| 100.0 * share), 2),
        mebibytes(step.memory.peak_bytes),
        mebibytes(step.memory.bound_bytes),
        step.checked_cells.to_string(),
        step.wrong_cells.to_string(),
        name(step.fingerprint),
    ];
    let padded = cells.iter().zip(COLUMNS).map(|(cell, column)| format!(" {cell:>0$}", column.len() - 1));
    // The first column has no neighbour to keep away from.
    let line: String = padded.collect();
    format!("{:>1$}\n", line.trim_start(), COLUMNS.concat().len())
}

fn footing(summary: &Summary) -> String {
    let Summary { steps, failed_rounds, wrong_cells, .. } = summary;
    let (median, worst) = (figure(summary.median_seconds, 5), figure(summary.worst_seconds, 5));
    let x_floor = summary.x_floor.map_or(String::new(), |x| format!(", the median {x:.2}x the floor"));
    let stages =
        STAGES.map(|stage| format!("{stage} {}", figure(summary.stage_seconds[stage], 5))).join(", ");
    let first_sent = summary.first_sent.map_or(String::new(), |FirstSent { median, last }| {
        format!("# seconds from the call to the first entries sent: median host {median:.5}, last host {last:.5}\n")
    });
    let last_host = summary.last_host.map_or(String::new(), |it| {
        let (verdict, evidence) = (straggler::verdict(&it), straggler::evidence(&it));
        format!("# last in the worst step: host {} {verdict} ({evidence})\n", it.host)
    });
    let Memory { rank, peak_bytes, bound_bytes, resident_bytes, shared_bytes, socket_bytes } = summary.memory;
    let [peak, bound, resident, shared, sockets] =
        [peak_bytes, bound_bytes, resident_bytes, shared_bytes, socket_bytes].map(mebibytes);
    let passed = if peak_bytes > bound_bytes { "PAST" } else { "within" };
    let verdict = if summary.correct { "every check passed" } else { "A CHECK FAILED" };
    let lost = match summary.lost_blocks {
        0 => String::new(),
        blocks => format!(", but {blocks} block(s) were lost"),
    };
    format!(
        "# {steps} timed steps: median {median} s, worst {worst} s{x_floor}\n\
         # seconds of the mean rank: {stages}\n\
         {first_sent}{last_host}\
         # memory of rank {rank}, the fullest: {peak} MiB, {passed} its bound of {bound} \
         (resident {resident}, of which shared {shared}; sockets {sockets})\n\
         # {failed_rounds} failed rounds, {wrong_cells} wrong cells: {verdict}{lost}\n"
    )
}
