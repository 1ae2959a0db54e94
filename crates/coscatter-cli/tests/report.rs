//! Recording real jobs, and `coscatter report` on what they leave.

mod common;

use common::bench::{Outcome, bench};
use common::{COSCATTER, Job};
use coscatter::Stats;
use coscatter::observe::{Line, Place};
use serde_json::Value;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};
use std::time::Duration;
use tempfile::TempDir;

/// Its timed rounds are 3 and 7.
const STORM: &str = "storm --writes 5e4 --cells 2.5e6 --warmup 0 --steps 2";

fn record(launcher: &str, settings: &str, options: &str) -> (TempDir, Outcome) {
    let folder = TempDir::new().unwrap();
    let outcome = bench(launcher, &format!("RECORD={} {settings}", folder.path().display()), options);
    (folder, outcome)
}

fn report(folder: &Path, options: &[&str]) -> Output {
    Command::new(COSCATTER).current_dir(folder).args(["report", "."]).args(options).output().unwrap()
}

fn page(folder: &Path, options: &[&str]) -> String {
    let output = report(folder, options);
    assert!(output.status.success(), "{output:?}");
    fs::read_to_string(folder.join("report.html")).unwrap()
}

fn files(folder: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    paths.filter(|path| path.extension().is_some_and(|it| it == "jsonl")).collect()
}

/// The amount, in bytes or seconds, that follows `words` after the first `place` on the page.
fn amount(page: &str, place: &str, words: &str) -> f64 {
    let rest = page.split_once(place).expect(place).1.split_once(words).expect(words).1;
    let mut parts = rest.split([' ', ',', '<']);
    let number: f64 = parts.next().unwrap().parse().unwrap();
    let units = [("kB", 1e3), ("MB", 1e6), ("ms", 1e-3), ("s", 1.0)];
    let unit = parts.next().unwrap();
    number * units.iter().find(|(name, _)| *name == unit).expect(unit).1
}

#[test]
fn the_pages_floor_and_links_agree_with_exact_counts_and_with_a_run_that_has_no_plan() {
    let (planned, outcome) = record("-n 64 --hosts 64", "", STORM);
    let (direct, _) = record("-n 64 --hosts 64", "POLICY=direct", STORM);
    let [planned, direct] = [planned, direct].map(|folder| page(folder.path(), &["--link-mbit", "8"]));
    let floor = amount(&planned, "round 7, tag", "floor: ") * 1e6 / outcome.figures("/floor_bytes")[1];
    assert!((0.9..1.15).contains(&floor), "{floor}");

    let busiest = |page: &str, words| amount(page, "aria-label='The busiest link", words);
    let (measured, estimate) = (busiest(&planned, "round 3: "), busiest(&planned, "and about "));
    let truth = busiest(&direct, "round 3: ");
    assert!(
        truth > 1.4 * measured && (0.75..1.3).contains(&(estimate / truth)),
        "{measured} {estimate} {truth}"
    );
    assert!(planned.contains("other mergers in 2 of 2 steps") && planned.contains("<path class='moved'"));
    assert!(direct.contains("There is no floor") && !direct.contains("and about"));
}

#[test]
fn the_files_are_written_though_nobody_reads_the_output() {
    let (folder, _) = record("-n 2", "", STORM);
    let mut command = Command::new(COSCATTER);
    command.current_dir(&folder).args(["report", ".", "--trace", "trace.json"]);
    let (_, unread) = std::io::pipe().unwrap();
    assert!(command.stdout(unread).status().unwrap().success());
    assert!(folder.path().join("trace.json").exists());
}

#[test]
fn the_trace_has_every_round_of_every_rank_and_no_two_stages_of_a_rank_overlap() {
    let (folder, _) = record("-n 4 --hosts 2", "", STORM);
    page(folder.path(), &["--trace", "trace.json", "--rounds", "2-7"]);
    let trace: Value = serde_json::from_slice(&fs::read(folder.path().join("trace.json")).unwrap()).unwrap();
    let events = trace["traceEvents"].as_array().unwrap();
    for rank in 0..4 {
        let thread = events.iter().find(|event| event["args"]["name"] == format!("rank {rank}")).unwrap();
        let own = events.iter().filter(|event| event["ph"] == "X" && event["tid"] == thread["tid"]);
        let (rounds, stages): (Vec<&Value>, Vec<&Value>) = own.partition(|event| event["args"].is_object());
        assert!(rounds.iter().map(|event| event["name"].clone()).eq((2..=7).map(|n| format!("round {n}"))));
        let ends = |event: &&Value| {
            [0, 1].map(|n| event["ts"].as_u64().unwrap() + n * event["dur"].as_u64().unwrap())
        };
        assert!(stages.len() >= 6 && stages.iter().flat_map(ends).is_sorted());
    }
}

#[test]
fn a_page_of_2048_ranks_stays_small_and_fetches_nothing_whatever_the_hosts_are_called() {
    let (folder, _) = record("-n 2 --hosts 2", "", STORM);
    let text = fs::read_to_string(&files(folder.path())[0]).unwrap();
    let lines: Vec<Line> = text.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    let (Line::Place(mut place), Line::Committed(part)) = (lines[0].clone(), &lines[3]) else { panic!() };
    place.history ^= 1;
    for rank in 0..2048 {
        (place.rank.0, place.size, place.host, place.hosts) = (rank, 2048, rank / 2, 1024);
        place.host_name = "<script src='http://x'>".into();
        let both = [Line::Place(place.clone()), Line::Committed(part.clone())];
        let text = both.map(|line| serde_json::to_string(&line).unwrap()).join("\n");
        fs::write(folder.path().join(format!("big.{rank}.{}.jsonl", u64::MAX)), text).unwrap();
    }
    let page = page(folder.path(), &[]);
    assert!(
        page.contains("2,048 ranks on 1,024 hosts") && page.contains("Files of earlier jobs, not read: 2.")
    );
    assert!(page.len() < 100_000, "{}", page.len());
    assert!(!page.contains("<script") && !page.contains("src='") && !page.contains("NaN"));
}

/// The page of a step of 4 s on 1,000 hosts. All but host 617 carry 1 MB/s until they send their last entries at 2 s.
fn page_with_odd_host(odd: impl Fn(&mut Stats)) -> String {
    let (folder, _) = record("-n 2 --hosts 2", "", STORM);
    let text = fs::read_to_string(&files(folder.path())[0]).unwrap();
    let lines: Vec<Line> = text.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    let (Line::Place(mut place), Line::Committed(mut part)) = (lines[0].clone(), lines[3].clone()) else {
        panic!()
    };
    let ms = Duration::from_millis;
    place.history ^= 1;
    for rank in 0..2000 {
        (place.rank.0, place.size, place.host, place.hosts) = (rank, 2000, rank / 2, 1000);
        place.host_name = format!("n{}", place.host);
        // Ranks call at different times, so their own clocks don't tell who was last.
        let (mut stats, early) = (Stats::default(), rank as usize % 7);
        let lead = ms(125) * early as u32;
        (stats.waiting, stats.exchanging) = (lead, ms(4000));
        (stats.last_sent, stats.last_received) = (lead + ms(2000), lead + ms(3600));
        (stats.flowing, stats.working, stats.link_full) = (ms(3000), ms(900), ms(1800));
        (stats.timeline.bin, stats.timeline.bytes) =
            (ms(125), [vec![[0; 2]; early], vec![[62_500; 2]; 16]].concat());
        if place.host == 617 {
            odd(&mut stats);
        }
        part.stats = stats;
        let both = [Line::Place(place.clone()), Line::Committed(part.clone())];
        let text = both.map(|line| serde_json::to_string(&line).unwrap()).join("\n");
        fs::write(folder.path().join(format!("big.{rank}.{}.jsonl", u64::MAX)), text).unwrap();
    }
    page(folder.path(), &[])
}

#[test]
fn the_page_names_the_last_of_1000_hosts_with_its_delay_and_its_cause_and_draws_its_traffic_apart() {
    let ms = Duration::from_millis;
    for (working, link_full, cause) in [(2900, 1800, "cores"), (900, 2900, "link")] {
        let page = page_with_odd_host(|stats| {
            (stats.working, stats.link_full) = (ms(working), ms(link_full));
            stats.last_sent += ms(1500);
            stats.timeline.bytes.extend([[15_625, 0]; 12]);
        });
        let verdict =
            "Last was host 617 (n617): it sent its last entries 1.5 s after the median host, held by its";
        assert!(page.contains(&format!("{verdict} {cause}<")));
        assert!(page.contains("at 1 s: least 8 Mbit/s, median 8 Mbit/s, most 8 Mbit/s, last host 8 Mbit/s"));
        assert!(page.contains("at 3 s: least 0, median 0, most 2 Mbit/s, last host 2 Mbit/s"));
        assert!(page.contains("host 617 (n617): last entries at 3.5 s") && page.len() < 100_000);
    }
}

#[test]
fn a_timeline_has_all_of_its_ranks_bytes_and_the_benchmark_and_the_page_name_the_same_last_host() {
    let (folder, outcome) = record("-n 6 --hosts 3", "", STORM);
    for file in files(folder.path()) {
        for line in fs::read_to_string(file).unwrap().lines() {
            let Line::Committed(part) = serde_json::from_str(line).unwrap() else { continue };
            let it = part.stats;
            let bytes = [0, 1].map(|way| it.timeline.bytes.iter().map(|bin| bin[way]).sum::<u64>());
            assert_eq!(bytes, [it.bytes_sent, it.bytes_received]);
            assert!([it.first_sent, it.last_sent, it.total()].is_sorted(), "{it:?}");
            assert!([it.working.max(it.link_full), it.flowing, it.total()].is_sorted(), "{it:?}");
            assert_eq!(it.first_sent.is_zero(), it.entries_sent == 0, "{it:?}");
        }
    }
    let [median, last, seconds] =
        ["/first_sent/median", "/first_sent/last", "/seconds"].map(|it| outcome.figures(it)[1]);
    assert!(
        median > 0.0
            && median <= last
            && last < seconds
            && outcome.figures("/last_host/busy/working")[1] > 0.0
    );
    let host = outcome.figures("/last_host/host")[1];
    assert!(page(folder.path(), &["--rounds", "7"]).contains(&format!("Last was host {host} (")));
}

#[test]
fn a_recording_that_a_crash_cut_short_is_drawn_with_a_note_and_an_empty_folder_is_explained() {
    let (folder, _) = record("-n 2", "", STORM);
    let file = &files(folder.path())[0];
    let text = fs::read_to_string(file).unwrap();
    fs::write(file, &text[..text.find("\"round\":7").unwrap()]).unwrap();
    let page = page(folder.path(), &[]);
    assert!(page.contains("cut short or damaged: 1.") && page.contains("whose lines are missing"));

    files(folder.path()).into_iter().for_each(|file| fs::remove_file(file).unwrap());
    assert!(String::from_utf8(report(folder.path(), &[]).stderr).unwrap().contains("COSCATTER_RECORD"));
}

#[test]
fn no_number_in_a_recording_makes_the_report_panic_or_hang() {
    let (folder, _) = record("-n 2 --hosts 2", "", STORM);
    let file = files(folder.path()).into_iter().min().unwrap();
    let text = fs::read_to_string(&file).unwrap();
    let lines: Vec<&str> = text.lines().collect();
    let (changing, rest) = ([lines[0], lines[3]].join("\n"), lines[7]);
    let is_digit = |letter: char| letter.is_ascii_digit();
    // Of a list of numbers, only the first.
    for (at, _) in
        changing.match_indices([':', '[']).filter(|(at, _)| changing[at + 1..].starts_with(is_digit))
    {
        let (before, after) = changing.split_at(at + 1);
        for number in [0, 999_999_999, u64::MAX] {
            fs::write(&file, format!("{before}{number}{}\n{rest}", after.trim_start_matches(is_digit)))
                .unwrap();
            let output = report(folder.path(), &["--trace", "trace.json"]);
            assert!(matches!(output.status.code(), Some(0 | 1)), "{before}{number}: {output:?}");
        }
    }
}

#[test]
fn a_recording_that_cannot_be_written_costs_each_rank_one_warning_and_nothing_else() {
    let folder = TempDir::new().unwrap();
    // The limit on a file's size stands in for a full disk. The ranks' warnings go through pipes.
    for (limit, record) in [("1", folder.path()), ("unlimited", Path::new("/dev/null/x"))] {
        let script = format!("ulimit -f {limit}; exec \"$0\" bench {STORM}");
        let mut command = common::run("-n 2 --hosts 2");
        command.args(["sh", "-c", &script, COSCATTER]).env("COSCATTER_DURABILITY", "bare");
        let ended = Job::start(command.env("COSCATTER_RECORD", record)).wait();
        assert_eq!(ended.code, Some(0), "{ended:?}");
        assert_eq!(ended.stderr.matches("the job goes on unrecorded").count(), 2, "{ended:?}");
    }
}

#[test]
fn a_round_is_logged_by_nobody_by_default_by_rank_0_as_information_and_by_all_in_detail() {
    for (level, times, counts) in [("warn", 0, 0), ("info", 1, 0), ("debug", 3, 3)] {
        let log = bench("-n 3", &format!("LOG={level}"), STORM).ended.stderr;
        let found = ["round 7 (tag ", "round 7: writes=50000 "].map(|words| log.matches(words).count());
        assert_eq!(found, [times, counts], "{log}");
    }
}

#[test]
fn of_two_jobs_that_share_a_key_only_the_latest_is_shown() {
    let [(first, _), (second, _)] = [(); 2].map(|()| record("-n 2 --hosts 2", "KEY=shared", STORM));
    let counted = |page: &str| {
        page.split_once(" rounds committed").unwrap().0.rsplit([' ', '>']).next().unwrap().to_owned()
    };
    let alone = counted(&page(second.path(), &[]));
    for file in files(first.path()) {
        fs::copy(&file, second.path().join(file.file_name().unwrap())).unwrap();
    }
    let page = page(second.path(), &[]);
    assert_eq!(counted(&page), alone);
    assert!(page.contains("Files of earlier jobs, not read: 2."));
}

#[test]
fn the_earlier_launches_of_a_job_are_shown_though_each_had_another_key() {
    let (folder, _) = record("-n 2 --hosts 2", "", STORM);
    let whole = page(folder.path(), &[]);
    // A later launch resumes the job, and makes no round.
    for file in files(folder.path()) {
        let text = fs::read_to_string(&file).unwrap();
        let place = text.lines().find(|it| it.starts_with(r#"{"place""#)).unwrap();
        let name = format!("other{}0.jsonl", file.file_stem().unwrap().display());
        fs::write(folder.path().join(name), format!("{place}\n")).unwrap();
    }
    let counted = |page: &str| {
        page.split_once(" rounds committed").unwrap().0.rsplit([' ', '>']).next().unwrap().to_owned()
    };
    assert_eq!(counted(&page(folder.path(), &[])), counted(&whole));
}

/// Adds a later launch of the recorded job, which makes no round.
fn resume(folder: &Path, change: impl Fn(&mut Place)) {
    for file in files(folder) {
        let text = fs::read_to_string(&file).unwrap();
        let Line::Place(mut place) = serde_json::from_str(text.lines().next().unwrap()).unwrap() else {
            panic!()
        };
        change(&mut place);
        let name = format!("later.{}.{}.jsonl", place.rank, u64::MAX);
        fs::write(folder.join(name), serde_json::to_string(&Line::Place(place)).unwrap()).unwrap();
    }
}

#[test]
fn a_round_is_blamed_on_the_machine_that_ran_it_and_not_on_its_successor() {
    let (folder, _) = record("-n 3 --hosts 3", "", STORM);
    let said = || String::from_utf8(report(folder.path(), &["--trace", "trace.json"]).stdout).unwrap();
    let before = said();
    assert!(before.contains("the slowest: host"), "{before}");
    resume(folder.path(), |place| place.host_name = format!("spare{}", place.host));
    assert_eq!(said(), before);
    assert!(!page(folder.path(), &[]).contains("(spare"));
    let trace: Value = serde_json::from_slice(&fs::read(folder.path().join("trace.json")).unwrap()).unwrap();
    let events = trace["traceEvents"].as_array().unwrap();
    let spare = events.iter().find(|event| event["args"]["name"] == "spare0").unwrap();
    assert!(events.iter().all(|event| event["ph"] != "X" || event["pid"] != spare["pid"]));
}

#[test]
fn the_rounds_before_a_resize_are_shown_as_they_were() {
    let (folder, _) = record("-n 2 --hosts 2", "", STORM);
    let before = page(folder.path(), &[]);
    resume(folder.path(), |place| place.size = 3);
    assert!(page(folder.path(), &[]) == before);
}

#[test]
fn the_rounds_that_a_restore_has_undone_are_not_counted() {
    let (folder, _) = record("-n 2 --hosts 2", "", STORM);
    let counted = || page(folder.path(), &[]).split_once(" rounds committed").unwrap().0.to_owned();
    let once = counted();
    // Later processes make the rounds from 3 on again, in another epoch.
    for file in files(folder.path()) {
        let mut again = String::new();
        for mut line in fs::read_to_string(&file).unwrap().lines().map(|it| it.parse::<Value>().unwrap()) {
            match line.get_mut("committed") {
                Some(part) if part["round"].as_u64() < Some(3) => continue,
                Some(part) => part["epoch"] = 7.into(),
                None => {}
            }
            again += &format!("{line}\n");
        }
        assert!(again.contains(r#""epoch":7,"#));
        fs::write(file.with_extension("").display().to_string() + "0.jsonl", again).unwrap();
    }
    assert_eq!(counted().rsplit([' ', '>']).next(), once.rsplit([' ', '>']).next());
}

#[test]
fn a_test_of_a_backup_undoes_no_round_and_adds_none() {
    let (recorded, _) = record("-n 2 --hosts 2", "", STORM);
    // Each launch is its key, and its first and last round.
    let counted = |launches: &[(&str, u64, u64)]| {
        let folder = TempDir::new().unwrap();
        for (rank, file) in files(recorded.path()).into_iter().enumerate() {
            let text = fs::read_to_string(&file).unwrap();
            let find = |start| text.lines().rfind(|it| it.starts_with(start)).unwrap();
            let (place, mut line) = (find(r#"{"place""#), find(r#"{"committed""#).parse::<Value>().unwrap());
            for (start, &(key, first, last)) in launches.iter().enumerate() {
                let mut text = format!("{place}\n");
                for round in first..=last {
                    (line["committed"]["round"], line["committed"]["epoch"]) = (round.into(), start.into());
                    text += &format!("{line}\n");
                }
                fs::write(folder.path().join(format!("{key}.{rank}.{start}.jsonl")), text).unwrap();
            }
        }
        let page = page(folder.path(), &[]);
        page.split_once(" rounds committed").unwrap().0.rsplit([' ', '>']).next().unwrap().to_owned()
    };
    assert_eq!(counted(&[("job", 1, 3), ("job", 4, 23), ("test", 4, 4), ("job", 24, 28)]), "28");
    assert_eq!(counted(&[("a", 1, 23), ("test", 4, 4), ("again", 6, 9), ("b", 25, 28)]), "27");
    assert_eq!(counted(&[("a", 1, 10), ("test", 6, 30), ("b", 11, 12)]), "12");
    // A real restore, after which round 7 failed.
    assert_eq!(counted(&[("a", 1, 23), ("b", 4, 6), ("c", 8, 9)]), "8");
}

#[test]
fn a_host_name_cannot_send_escape_codes_to_the_terminal() {
    let (folder, _) = record("-n 2 --hosts 2", "", STORM);
    for file in files(folder.path()) {
        let text = fs::read_to_string(&file).unwrap();
        fs::write(file, text.replace(r#""host_name":""#, r#""host_name":"\u001b[2J"#)).unwrap();
    }
    let page = page(folder.path(), &[]);
    assert!(page.contains("[2J") && !page.contains('\x1b'));
    assert!(!report(folder.path(), &[]).stdout.contains(&0x1b));
}
