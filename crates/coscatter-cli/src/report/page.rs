//! The page: one file, with no script and nothing to fetch.

use super::charts::{self, RANK_STAGES, SHADES, STEP_STAGES};
use super::steps::{Kind, Part, Run, Series, Step, greatest};
use super::svg::escape;
use super::traffic::{self, Traffic, WAYS};
use crate::straggler::{evidence, limit, verdict};
use crate::units::{bytes, count, median, plain, printable, seconds, some, speed};
use base64::prelude::{BASE64_STANDARD, Engine};
use coscatter::observe::{Limit, Straggler};

const FAILURES_SHOWN: usize = 8;

pub fn render(run: &Run, title: &str, picture: Option<&[u8]>) -> String {
    let (title, style, place) = (escape(title), include_str!("style.css"), &run.place);
    let (ranks, hosts) = (some(place.size as usize, "rank"), some(place.hosts as usize, "host"));
    let settings = format!("{:?} plans and {:?} results", place.policy, place.durability).to_lowercase();
    let (committed, failed) = (some(run.committed, "round"), run.failures.len());
    let light = match run.committed - run.series.iter().map(|series| series.steps.len()).sum::<usize>() {
        0 => String::new(),
        light => format!(" Not drawn: {}.", some(light, "light round")),
    };
    let picture = picture.map_or(String::new(), |png| {
        format!(
            "<img alt='The run&#39;s own picture' src='data:image/png;base64,{}'>",
            BASE64_STANDARD.encode(png)
        )
    });
    let tab = |(at, series): (usize, &Series)| {
        let checked = if at == 0 { " checked" } else { "" };
        let (name, steps) = (name(series.kind), some(series.steps.len(), "step"));
        format!(
            "<input type='radio' name='series' id='series{at}'{checked}>\
             <label for='series{at}'><b>{name}</b><br>{} cells, {steps}</label><article>{}</article>\n",
            count(series.kind.cells as f64),
            article(run, series)
        )
    };
    let tabs: String = run.series.iter().enumerate().map(tab).collect();
    format!(
        "<!doctype html>\n<html lang='en'><head><meta charset='utf-8'>\
         <meta name='viewport' content='width=device-width, initial-scale=1'>\
         <title>{title}</title><style>\n{style}</style></head>\n<body><h1>{title}</h1>\
         <p class='lead'>{ranks} on {hosts}, with {settings}. {committed} committed, {failed} failed.{light}</p>\n\
         {picture}{}<main>{tabs}</main></body></html>\n",
        notes(run)
    )
}

fn name(kind: Kind) -> String {
    let components = if kind.components == 1 { String::new() } else { format!("{} × ", kind.components) };
    format!("{:?} of {components}{:?}", kind.op, kind.ty).to_lowercase()
}

/// What went wrong in the run, what that was met with, and what the page leaves out.
fn notes(run: &Run) -> String {
    let failure = |(round, fault): (&u64, &String)| format!("Round {round} failed: {}.", escape(fault));
    let mut notes: Vec<String> = run.failures.iter().take(FAILURES_SHOWN).map(failure).collect();
    let moved = |([from, to], ranks): (&[String; 2], &usize)| {
        format!("<b>Host {} took over {} from host {}.</b>", escape(to), some(*ranks, "rank"), escape(from))
    };
    notes.extend(run.moves.iter().take(FAILURES_SHOWN).map(moved));
    let slow = run.slow_hosts.values().take(FAILURES_SHOWN);
    notes.extend(slow.map(|it| format!("Host {}.", escape(&printable(&it.to_string())))));
    let [size, time] = [|it: &(u64, f64)| it.0 as f64, |it: &(u64, f64)| it.1]
        .map(|of| median(run.checkpoints.values().map(of)));
    notes.extend(size.zip(time).map(|(size, time)| {
        let taken = some(run.checkpoints.len(), "checkpoint");
        format!("{taken} committed. The median one held {}, and took {}.", bytes(size), seconds(time))
    }));
    let steps = || run.series.iter().flat_map(|series| &series.steps);
    let counted = [
        ("Further rounds that failed", run.failures.len().saturating_sub(FAILURES_SHOWN)),
        ("Further moves between hosts", run.moves.len().saturating_sub(FAILURES_SHOWN)),
        ("Further slow hosts", run.slow_hosts.len().saturating_sub(FAILURES_SHOWN)),
        (
            "Rounds drawn without some ranks, whose lines are missing",
            steps().filter(|it| it.ranks < it.size).count(),
        ),
        ("Lines that were cut short or damaged", run.unreadable_lines),
        ("Files of earlier jobs, not read", run.other_files),
    ];
    notes.extend(
        counted.iter().filter(|(_, count)| *count > 0).map(|(what, count)| format!("{what}: {count}.")),
    );
    let items: String = notes.iter().map(|note| format!("<li>{note}</li>")).collect();
    if items.is_empty() { items } else { format!("<ul class='notes'>{items}</ul>") }
}

fn article(run: &Run, series: &Series) -> String {
    [
        figures(run, series),
        times(run, series),
        over_time(run, series),
        links(series),
        hot_ranges(series),
        slowest(series),
    ]
    .concat()
}

fn figures(run: &Run, series: &Series) -> String {
    let (kind, steps, slowest, hottest) =
        (series.kind, || series.steps.iter(), series.slowest(), series.hottest());
    let over_floor = median(steps().filter_map(|step| Some(step.seconds() / run.floor_seconds(kind, step)?)));
    let relief = hottest.busiest_unplanned(kind).map(|unplanned| unplanned / hottest.busiest_received());
    let relief = relief.filter(|ratio| ratio.is_normal());
    // At a guessed speed, a run that is held back by its cores would seem to be at the floor.
    let over_floor = over_floor.filter(|_| run.is_speed_given);
    let times = |ratio: f64| format!("{}×", plain(ratio));
    let writes = count(median(steps().map(|step| step.writes)).unwrap_or(0.0));
    let figures = [
        (median(steps().map(Step::seconds)).map(seconds), format!("the median step, of {writes} writes")),
        (Some(seconds(slowest.seconds())), format!("the slowest, round {}", slowest.round)),
        (over_floor.map(times), format!("the floor at {}, median", speed(run.link_bytes_a_second))),
        (
            relief.map(|it| format!("≈{}", times(it))),
            "the worst link&#39;s load without the plan: an estimate, not a measured gain".into(),
        ),
    ];
    let card =
        |(figure, words): (Option<String>, String)| Some(format!("<div><b>{}</b>{words}</div>", figure?));
    format!("<div class='figures'>{}</div>", figures.into_iter().filter_map(card).collect::<String>())
}

fn legend(keys: &[(&str, &str)]) -> String {
    let key = |(class, name): &(&str, &str)| format!("<span><i class='{class}'></i>{name}</span>");
    format!("<p class='legend'>{}</p>", keys.iter().map(key).collect::<String>())
}

fn section(heading: &str, words: &str, body: &str) -> String {
    format!("<section><h2>{heading}</h2><p>{words}</p>{body}</section>")
}

fn is_sampled(series: &Series) -> bool {
    series.steps.iter().any(|step| !step.entries_by_stripe.is_empty())
}

fn times(run: &Run, series: &Series) -> String {
    let link = speed(run.link_bytes_a_second);
    let meaning = "The floor is the time that the busiest link needs for one bare value of each distinct cell that \
                   it must carry, estimated from samples";
    let has_floor = series.steps.iter().any(|step| run.floor_seconds(series.kind, step).is_some());
    let floor = match (has_floor, run.is_speed_given) {
        (false, _) => {
            "There is no floor: it needs traffic between hosts, and samples, which only the adaptive policy takes \
             and small rounds skip.".into()
        }
        (true, true) => format!("{meaning}, at {link}. Values that compress well can beat it."),
        (true, false) => format!(
            "{meaning}. <b>The links&#39; speed was not given</b> (<code>--link-mbit</code>), so it is taken to be \
             the best that this run reached, {link}. The true floor is lower if they are faster."
        ),
    };
    let words =
        format!("A step lasts from the last rank&#39;s call until every rank has the result. {floor}");
    let keys: Vec<_> = STEP_STAGES.into_iter().chain(has_floor.then_some(("floor", "floor"))).collect();
    section("Step times", &words, &(legend(&keys) + &charts::step_times(run, series)))
}

/// The last host of the slowest step, and the host that was last most often.
fn stragglers(series: &Series) -> String {
    let named = |step: &Step| step.straggler().map(|it| (escape(&step.host_name(it.host)), it));
    let Some((name, last)) = named(series.slowest()) else { return String::new() };
    let mut words = format!("<b>Last was {name}: it {}</b> ({}). ", verdict(&last), evidence(&last));
    if last.limit == Limit::Link && !last.receiving {
        words += "A link also counts as full while it waits for a slow receiver, whose row is then even and pale to the end. ";
    }
    let mut all: Vec<(String, Straggler)> = series.steps.iter().filter_map(named).collect();
    all.sort_by_cached_key(|(name, it)| (it.host, name.clone(), it.limit as u8));
    let alike = all.chunk_by(|a, b| (&a.0, a.1.limit) == (&b.0, b.1.limit));
    if let Some(same @ [(name, it), _, ..]) = alike.max_by_key(|same| same.len()) {
        let late = seconds(median(same.iter().map(|(_, it)| it.late_seconds)).unwrap_or(0.0));
        let (limit, steps) = (limit(it.limit), some(series.steps.len(), "step"));
        words +=
            &format!("In {} of {steps} the last was {name}, {limit}, by a median of {late}. ", same.len());
    }
    words
}

fn over_time(run: &Run, series: &Series) -> String {
    let Some(traffic) = Traffic::of_slowest(run, series) else { return String::new() };
    let sharing = if traffic.shares_rows() {
        " A row stands for several hosts, and shows the last of them."
    } else {
        ""
    };
    let words = format!(
        "Round {}, the slowest. {}A step ends when its last link does, so each should be busy throughout.{sharing}",
        series.slowest().round,
        stragglers(series)
    );
    let pair = |chart: &dyn Fn(usize) -> String| {
        let figure =
            |way: usize| format!("<figure><figcaption>{}</figcaption>{}</figure>", WAYS[way], chart(way));
        format!("<div class='pair'>{}{}</div>", figure(0), figure(1))
    };
    let lines =
        [("spread", "least to most busy host"), ("median", "median host"), ("straggler", "the last host")];
    let shade = |(at, part): (usize, &f64)| {
        format!("<span><i class='heat{}'></i>{}%</span>", at + 1, plain(100.0 * part))
    };
    let shades = format!(
        "<p class='legend'><span>of {}, more than:</span>{}<span><i class='mark'></i>its last entries</span></p>",
        speed(traffic.full_speed()),
        traffic::SHADES.iter().enumerate().map(shade).collect::<String>()
    );
    let body = [legend(&lines), pair(&|way| traffic.lines(way)), shades, pair(&|way| traffic.map(way))];
    section("Traffic over time", &words, &body.concat())
}

fn links(series: &Series) -> String {
    let (heading, step) = ("The load on each link", series.hottest());
    if step.links.len() == 1 {
        return section(heading, "All ranks are on one host, so no link carries anything.", "");
    }
    let total = |of: fn(&Step) -> f64| count(series.steps.iter().map(of).sum());
    let words = format!(
        "The bytes that came in to each host, as measured. The load without the plan is an <b>estimate</b> from the \
         planner&#39;s own summary: what would have come in if every range had stayed with its owner. \
         In our tests it ran high, by up to a third. \
         Frames sent again: {}. Frames sent round a cut: {}.",
        total(|step| step.resends),
        total(|step| step.detours)
    );
    let keys = [("planned", "measured, with the plan"), ("unplanned", "estimated, without the plan")];
    let body = format!(
        "{}<div class='pair'><figure><figcaption>Every link in round {}, the hottest step</figcaption>{}</figure>\
         <figure><figcaption>The busiest link of every step</figcaption>{}</figure></div>",
        legend(&keys[..1 + usize::from(is_sampled(series))]),
        step.round,
        charts::links_of_step(series, step),
        charts::busiest_links(series)
    );
    section(heading, &words, &body)
}

fn hot_ranges(series: &Series) -> String {
    let (heading, moving) =
        ("Where the hot ranges lie", series.steps.iter().filter(|it| it.moved_ranges > 0).count());
    let most = greatest(&series.steps, |step| step.moved_cells);
    let moved = match moving {
        0 => "The plan moved nothing in any step.".into(),
        _ => format!(
            "The plan moved ranges to other mergers in {moving} of {}: at most {} cells, in {}.",
            some(series.steps.len(), "step"),
            count(most.moved_cells),
            some(most.moved_ranges, "range")
        ),
    };
    if moving == 0 && !is_sampled(series) {
        return section(heading, &format!("This run took no samples. {moved}"), "");
    }
    let shade = |(at, times): (usize, &f64)| format!("<span><i class='heat{}'></i>{times}×</span>", at + 1);
    let shades: String = SHADES.iter().enumerate().map(shade).collect();
    let keys = format!(
        "<p class='legend'><span>entries, over the mean:</span>{shades}<span><i class='moved'></i>moved by the plan</span>\
         <span><i class='moved few'></i>a few ranges moved</span></p>"
    );
    let words = format!(
        "The array&#39;s cells run upwards. Stripes of a stronger colour drew more of what was left after combining. {moved}"
    );
    section(heading, &words, &(keys + &charts::hot_ranges(series)))
}

fn slowest(series: &Series) -> String {
    let (step, parts) = (series.slowest(), &series.slowest_parts);
    if parts.is_empty() {
        return String::new();
    }
    let sharing = if parts.len() > charts::MAX_ROWS {
        " A row stands for several ranks, and shows the last of them to vote."
    } else {
        ""
    };
    let words =
        format!("Round {}, with tag {}, took {}.{sharing}", step.round, step.tag, seconds(step.seconds()));
    let row = |what: &str, measure: fn(&Part) -> f64, unit: fn(f64) -> String| {
        let (part, usual) = (greatest(parts, measure), median(parts.iter().map(measure)).unwrap_or(0.0));
        let (rank, host, worst) = (part.rank, escape(&part.host_name), unit(measure(part)));
        format!("<tr><th>{what}<td>{}<td>{worst}<td>rank {rank} on {host}", unit(usual))
    };
    let last = greatest(parts, |part| part.moments.started);
    let rows = [
        format!(
            "<tr><th>called after the first rank<td><td>{}<td>rank {} on {}",
            seconds(step.stages()[4]),
            last.rank,
            escape(&last.host_name)
        ),
        row("sampling", |part| part.stats.sampling.as_secs_f64(), seconds),
        row("exchanging", |part| part.stats.exchanging.as_secs_f64(), seconds),
        row("storing", |part| part.stats.storing.as_secs_f64(), seconds),
        row("writes", |part| part.stats.writes as f64, count),
        row("entries merged", |part| part.stats.entries_merged as f64, count),
        row("buffers at their peak", |part| part.stats.peak_buffer_bytes as f64, bytes),
    ];
    let table = format!("<table><tr><th><th>median rank<th>most<th>on{}</table>", rows.concat());
    section("The slowest step", &words, &(legend(&RANK_STAGES) + &charts::ranks_of_slowest(series) + &table))
}
