//! A job resumes on other ranks than it had. Each machine has a folder of stores that only its own ranks see.

use crate::formats::{Contents, contents};
use crate::harness::threads::{configs, each, permit};
use coscatter::{Config, Error, Layout, MinLoc, Options, Order, Scattered, Stop, Sum, World};
use std::fs;
use std::time::Duration;
use tempfile::{TempDir, tempdir};

const CELLS: u64 = 1000;
const ITEMS: u64 = 5000;

const JOB: &str = "resized";

struct Machines(TempDir);

impl Machines {
    /// The permit lies above all their folders.
    fn new() -> Machines {
        let folder = tempdir().unwrap();
        permit(folder.path(), JOB);
        Machines(folder)
    }

    /// Each letter of `places` is the machine of a rank.
    fn configs(&self, places: &str, resize: bool) -> Vec<Config> {
        configs(&[places.len()], |config| {
            let machine = &places[config.rank..][..1];
            (config.host, config.store) = (Some(machine.into()), Some(self.0.path().join(machine)));
            (config.resize, config.keep, config.job) = (resize, 6, JOB.into());
        })
    }

    fn run(&self, places: &str, resize: bool, body: impl Fn(&World) + Sync) {
        each(self.configs(places, resize), |config| {
            let world = World::join(config).unwrap();
            body(&world);
            world.close().unwrap();
        });
    }

    /// Why a start stops. It must have changed nothing.
    fn refusal(&self, places: &str, resize: bool) -> Stop {
        let before = self.contents();
        let mut errors = each(self.configs(places, resize), |config| World::join(config).unwrap_err());
        assert!(self.contents() == before, "{places} has changed a store");
        let Some(Error::Stopped(stop)) = errors.pop() else { panic!("{errors:?}") };
        stop
    }

    fn contents(&self) -> Vec<Contents> {
        let folders = ('a'..='z').map(|it| self.0.path().join(it.to_string())).filter(|it| it.exists());
        let mut all = Vec::from_iter(folders.map(|folder| contents(&folder)));
        all.iter_mut().for_each(|it| it.retain(|path, bytes| !bytes.is_empty() && !path.ends_with("job")));
        all.retain(|it| !it.is_empty());
        all
    }

    fn copy(&self, from: &str, to: &str) {
        let mut command = std::process::Command::new("cp");
        assert!(command.args(["-a", from, to]).current_dir(self.0.path()).status().unwrap().success());
    }

    fn lose(&self, machine: &str) {
        fs::remove_dir_all(self.0.path().join(machine)).unwrap();
    }
}

fn machines_after(places: &str) -> Machines {
    let machines = Machines::new();
    machines.run(places, false, |world| step(world, 0));
    machines
}

/// Checks that the last checkpoint is that of `step`, with the first step's round and its own.
fn check(world: &World, step: u64) {
    let (saved, layout) = (world.last_checkpoint().unwrap().unwrap(), Layout::blocks(CELLS, world.size()));
    assert_eq!(saved.tag(), step);
    assert_eq!(world.restore::<u64>(&saved, 0..ITEMS).unwrap(), Vec::from_iter(step..step + ITEMS));
    for (commit, step) in saved.rounds().into_iter().zip([0, step]) {
        let field = world.open::<u64>(commit.round, &layout).unwrap();
        let expected = |cell| (cell..ITEMS).step_by(CELLS as usize).map(|item| item + step).sum::<u64>();
        assert_eq!(field.local(), Vec::from_iter(field.local_cells().map(expected)));
        assert_eq!(field.read(&Vec::from_iter(0..CELLS)).unwrap(), Vec::from_iter((0..CELLS).map(expected)));
    }
}

/// Its results don't depend on the number of ranks.
fn step(world: &World, step: u64) {
    step.checked_sub(1).inspect(|&last| check(world, last));
    let mine = Layout::blocks(ITEMS, world.size()).block(world.rank());
    let (cells, items): (Vec<u64>, Vec<u64>) = mine.map(|item| (item % CELLS, item + step)).unzip();
    let round = world.scatter(&Layout::blocks(CELLS, world.size()), Sum, &cells, &items).unwrap().round();
    let first = world.last_checkpoint().unwrap().map_or(round, |saved| saved.rounds()[0].round);
    world.checkpoint(step, &[first, round], &items).unwrap();
}

#[test]
fn a_job_shrinks_and_grows_on_shuffled_machines_with_its_checkpoint_and_its_rounds() {
    let machines = machines_after("aabbccdd");
    for (places, nth) in ["ddccb", "cbbbdeeffa", "abcdef", "fedcbaab", "abcd"].into_iter().zip(1..) {
        machines.run(places, true, |world| step(world, nth));
    }
}

#[test]
fn a_launcher_keeps_the_stores_of_a_grown_job_that_vote_and_hold_no_block_yet() {
    let machines = machines_after("aa");
    machines.run("abcde", true, |_| {});
    for machine in ["a", "b", "c", "d", "e"] {
        assert!(coscatter::observe::holds_unclosed_job(&machines.0.path().join(machine)), "{machine}");
    }
}

#[test]
fn a_resize_finds_a_moved_store_though_a_rank_is_on_its_original() {
    let machines = machines_after("ab");
    machines.copy("b", "c");
    machines.run("ac", false, |world| step(world, 1));
    machines.run("abc", true, |world| step(world, 2));
}

#[test]
fn a_resize_finds_an_original_that_was_used_again_though_a_rank_is_on_its_vacated_copy() {
    for (lost, rest) in [("c", "adb"), ("a", "cdb"), ("a", "bdc")] {
        let machines = machines_after("abc");
        machines.copy("b", "d");
        machines.run("adc", false, |world| step(world, 1));
        machines.run("abcd", true, |world| step(world, 2));
        machines.lose(lost);
        machines.run(rest, true, |world| step(world, 3));
    }
}

/// Which of the two folders a search meets first goes by the store's id, which is drawn. So there are many jobs.
#[test]
fn a_resize_finds_an_original_beside_its_vacated_copy_if_no_rank_is_on_either() {
    for _ in 0..8 {
        let machines = machines_after("abc");
        machines.copy("b", "d");
        machines.run("adc", false, |world| step(world, 1));
        machines.run("abcd", true, |world| step(world, 2));
        machines.lose("a");
        machines.run("bcd", true, |world| step(world, 3));
    }
}

#[test]
#[should_panic(expected = "the original was overlooked")]
fn known_issue_a_resize_finds_an_original_though_a_rank_is_on_its_unused_copy() {
    let machines = machines_after("abc");
    machines.copy("b", "d");
    machines.run("abc", false, |world| step(world, 1));
    machines.lose("a");
    let errors =
        each(machines.configs("cdb", true), |config| World::join(config).and_then(|it| it.close()).err());
    for error in errors.into_iter().flatten() {
        let is_known = matches!(error, Error::Stopped(Stop::NoMajority { found: 1, voters: 3 }));
        assert!(!is_known, "the original was overlooked");
    }
}

#[test]
fn once_a_resized_job_has_joined_it_can_lose_any_machine() {
    for (lost, rest) in [("a", "bce"), ("b", "cae"), ("c", "eab"), ("e", "abc")] {
        let machines = machines_after("aabbccdd");
        machines.lose("d");
        machines.run("cbae", true, |_| {});
        machines.lose(lost);
        machines.run(rest, true, |world| check(world, 0));
    }
}

#[test]
fn machines_that_have_only_changed_places_resume_unasked_also_after_a_resize() {
    let machines = machines_after("aabbcc");
    for ((places, resize), nth) in [
        ("bbccaa", false),
        ("abcabc", false),
        ("aabbcc", false),
        ("abc", true),
        ("cab", false),
        ("bca", false),
    ]
    .into_iter()
    .zip(1..)
    {
        machines.run(places, resize, |world| step(world, nth));
    }
    let has_blocks =
        |store: &std::path::Path| store.file_name().unwrap().to_str().unwrap().starts_with("block-");
    for (machine, own) in machines.contents().into_iter().zip(["rank-2", "rank-0", "rank-1"]) {
        assert!(machine.keys().filter(|it| has_blocks(it)).all(|it| it.starts_with(own)));
    }
}

#[test]
fn a_start_without_leave_without_most_voters_or_without_a_block_stops_and_changes_nothing() {
    // Ranks 0 to 4 vote, and a block's copy is two machines further on.
    let machines = machines_after("abcdef");
    assert_eq!(machines.refusal("abcde", false), Stop::OtherSize { stored: 6, size: 5 });
    assert_eq!(machines.refusal("fba", true), Stop::NoMajority { found: 2, voters: 5 });
    assert_eq!(machines.refusal("abwxyz", true), Stop::NoMajority { found: 2, voters: 5 });
    let stop = machines.refusal("ecba", true);
    assert!(
        matches!(&stop, Stop::BlocksMissing { owners, .. } if owners.len() == 1 && owners[0].0 == 3),
        "{stop}"
    );
    machines.run("dcba", true, |world| step(world, 1));
    assert_eq!(machines.refusal("ef", true), Stop::NoMajority { found: 1, voters: 5 });
    machines.run("efabcd", true, |world| step(world, 2));
}

#[test]
fn neither_half_of_a_job_goes_on_with_a_resize_when_it_is_filled_up_with_empty_stores() {
    let machines = machines_after("aabb");
    for places in ["aaxx", "aaxxx", "yybb", "a", "bb"] {
        assert_eq!(machines.refusal(places, true), Stop::NoMajority { found: 2, voters: 4 });
    }
    machines.run("aaxx", false, |world| step(world, 1));
    assert_eq!(machines.refusal("yybb", true), Stop::NoMajority { found: 2, voters: 4 });
}

#[test]
fn copies_of_the_stores_do_not_resize_until_they_are_restored() {
    let (machines, copies) = (machines_after("aaaa"), Machines(tempdir().unwrap()));
    crate::formats::write(&copies.0.path().join("a"), &machines.contents()[0]);
    assert!(matches!(copies.refusal("a", true), Stop::Copied { ranks } if ranks.len() == 4));
    coscatter::restore_stores(&[copies.0.path().join("a")], "copy").unwrap();
    copies.run("a", true, |world| step(world, 1));
}

#[test]
fn a_job_that_was_once_restored_changes_its_places_without_one_ranks_state() {
    for (places, resize) in [("aabbcc", true), ("ac", true), ("bac", false)] {
        for is_damaged in [false, true] {
            let machines = machines_after("abc");
            let folders = ["a", "b", "c"].map(|it| machines.0.path().join(it));
            coscatter::restore_stores(&folders, "again").unwrap();
            machines.run("abc", false, |world| step(world, 1));
            let files = fs::read_dir(folders[1].join("rank-1")).unwrap().map(|it| it.unwrap());
            for state in files.filter(|it| it.file_name().to_string_lossy().starts_with("state")) {
                match is_damaged {
                    true => {
                        fs::write(state.path(), vec![0; state.metadata().unwrap().len() as usize]).unwrap()
                    }
                    false => fs::remove_file(state.path()).unwrap(),
                }
            }
            machines.run(places, resize, |world| step(world, 2));
            machines.run(places, false, |world| step(world, 3));
        }
    }
}

#[test]
fn a_stateless_store_of_the_original_job_does_not_pass_for_the_restored_jobs() {
    let machines = machines_after("abc");
    ["ax", "by", "cz"].into_iter().for_each(|names| machines.copy(&names[..1], &names[1..]));
    coscatter::restore_stores(&["x", "y", "z"].map(|it| machines.0.path().join(it)), "copy").unwrap();
    machines.run("xyz", false, |world| step(world, 1));
    machines.run("abc", false, |world| (1..3).for_each(|nth| step(world, nth)));
    let files = fs::read_dir(machines.0.path().join("b/rank-1")).unwrap().map(|it| it.unwrap());
    files
        .filter(|it| it.file_name().to_string_lossy().starts_with("state"))
        .for_each(|it| fs::remove_file(it.path()).unwrap());
    let stop = machines.refusal("bxzz", true);
    assert!(matches!(stop, Stop::Forked { .. }), "{stop}");
    machines.run("xyz", false, |world| step(world, 2));
}

#[test]
fn survivors_shrink_in_place_though_one_leaves_the_old_world_late() {
    let machines = Machines::new();
    each(machines.configs("aaaaa", false), |mut config| {
        let world = World::join(config.clone()).unwrap();
        step(&world, 0);
        world.scatter(&Layout::blocks(1, 5), Sum, &[0_u32], &[1_u32]).ok();
        match config.rank {
            1 => return,
            // They may hold the seed, and one holds the store of a new rank, for longer than a restart would wait.
            0 | 3 => std::thread::sleep(Duration::from_secs(7)),
            _ => {}
        }
        drop(world);
        (config.rank, config.size, config.restarts, config.resize) =
            (config.rank.saturating_sub(1), 4, 1, true);
        let world = World::join(config).unwrap();
        step(&world, 1);
        world.close().unwrap();
    });
}

fn layouts(ranks: usize, order: Order) -> [Layout; 5] {
    let parts = if order == Order::C { [ranks, 1, 1] } else { [1, 1, ranks] };
    let first_only = (0..ranks).map(|rank| if rank == 0 { 0..300_000 } else { 0..0 });
    [
        Layout::blocks(1 << 60, ranks),
        if order == Order::C { Layout::blocks(300_000, ranks) } else { Layout::ranges(first_only).unwrap() },
        Layout::even_grid([50, 40, 70], parts, order).unwrap().with_components(2),
        Layout::even_grid([1 << 20, 1 << 20, 1 << 20], parts, order).unwrap().with_components(3),
        Layout::blocks(2, ranks),
    ]
}

/// In a vast array each makes a stored record.
fn writes(layout: &Layout) -> u64 {
    if layout.cells() < 1 << 20 { 100_000 } else { 4000 }
}

fn indices(layout: &Layout, count: u64) -> Vec<u64> {
    let index =
        |at: u64, extent: u64| 1 + (at * at).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29) % extent;
    (0..count * layout.dimensions() as u64)
        .zip(layout.shape().iter().cycle())
        .map(|(at, &it)| index(at, it))
        .collect()
}

fn scatter(world: &World, layout: &Layout) -> Scattered<f32> {
    let count = if world.rank() == 0 { writes(layout) } else { 0 };
    let values = Vec::from_iter((0..count * u64::from(layout.components())).map(|at| at as f32 - 7.5));
    let op = if layout.components() == 2 { MinLoc } else { Sum };
    world
        .scatter_with(layout, op, &indices(layout, count), &values, Options::new().first_index(1).fill(-3.0))
        .unwrap()
}

#[test]
fn a_round_that_is_opened_with_another_layout_equals_a_scatter_into_that() {
    for [before, after] in [["aabbc", "cab"], ["ab", "bbaac"], ["abc", "abc"]] {
        let machines = Machines::new();
        machines.run(before, false, |world| {
            layouts(world.size(), Order::C).iter().for_each(|it| drop(scatter(world, it)))
        });
        machines.run(after, true, |world| {
            let (layouts, kept) = (layouts(world.size(), Order::Fortran), world.kept());
            let observe = |result: Scattered<f32>, layout: &Layout| {
                let read = result.read(&indices(layout, writes(layout) + 1000)).unwrap();
                let local = if layout.cells() < 1 << 20 { result.local() } else { &[] };
                let bits = Vec::from_iter(local.iter().chain(&read).map(|it| it.to_bits()));
                (
                    bits,
                    Vec::from_iter(result.touched().map(|(cell, it)| (cell, it.to_bits()))),
                    result.first_index(),
                )
            };
            let turned =
                Layout::even_grid([70, 40, 50], [world.size(), 1, 1], Order::C).unwrap().with_components(2);
            for other in [&turned, &layouts[1], &layouts[2].clone().with_components(4)] {
                assert!(matches!(world.open::<f32>(kept[2].round, other), Err(Error::Usage(_))));
            }
            let opened = Vec::from_iter(
                kept.iter()
                    .zip(&layouts)
                    .map(|(it, layout)| observe(world.open(it.round, layout).unwrap(), layout)),
            );
            for (opened, layout) in opened.into_iter().zip(&layouts) {
                assert!(opened == observe(scatter(world, layout), layout), "{after}: {:?}", layout.shape());
            }
        });
    }
}

#[test]
fn a_grid_with_gaps_opens_with_other_boxes_but_not_with_other_gaps() {
    let layout = |by_rank: &[&[std::ops::Range<u64>]]| {
        let boxes = by_rank.iter().map(|all| all.iter().map(|rows| [rows.clone(), 0..2]));
        Layout::from_boxes([8, 2], boxes, Order::C, true).unwrap()
    };
    let machines = Machines::new();
    machines.run("aa", false, |world| {
        world.scatter(&layout(&[&[5..6, 0..1], &[]]), Sum, &[5, 1, 0, 0], &[1, 2]).unwrap();
    });
    machines.run("a", true, |world| {
        let open = |boxes| world.open::<i32>(world.kept()[0].round, &layout(&[boxes]));
        assert_eq!(open(&[0..1, 5..6]).unwrap().local(), [4, 0, 0, 2]);
        assert!(open(&[0..1, 4..5]).unwrap_err().to_string().contains("has a gap"));
    });
}

#[test]
fn no_new_job_begins_beside_the_stores_of_another_size_though_no_rank_has_its_old_folder() {
    let machines = machines_after("aabbccdd");
    let assert_refused = |resize| {
        let errors = each(machines.configs("bbccdd", resize), |config| World::join(config).unwrap_err());
        assert!(errors.iter().all(|it| it.to_string().contains("has results of this job")), "{errors:?}");
    };
    assert_refused(false);
    let hanging = each(machines.configs("aabbccdd", false), |config| World::join(config).unwrap());
    assert_refused(true);
    drop(hanging);
    machines.run("bbccdd", true, |world| step(world, 1));
}

#[test]
fn a_rank_counts_from_its_own_first_index_in_a_block_that_other_ranks_had() {
    let machines = Machines::new();
    machines.run("abc", false, |world| {
        let first = 10 * world.rank() as u64;
        let options = Options::new().first_index(first);
        world.scatter_with(&Layout::blocks(6, 3), Sum, &[first + 5], &[1], options).unwrap();
    });
    machines.run("abc", true, |world| {
        let layout = Layout::ranges([0..1, 1..2, 2..6]).unwrap();
        let opened = world.open::<i32>(world.last_committed().unwrap().round, &layout).unwrap();
        assert_eq!(opened.read(&[10 * world.rank() + 5]).unwrap(), [3]);
    });
}

#[test]
fn a_linear_result_that_is_opened_as_a_grid_is_read_with_all_its_components() {
    let machines = Machines::new();
    machines.run("abc", false, |world| {
        world.scatter(&Layout::blocks(12, 3).with_components(3), Sum, &[11], &[1, 2, 3]).unwrap();
    });
    machines.run("ab", true, |world| {
        let grid = Layout::even_grid([12], [2], Order::C).unwrap().with_components(3);
        let opened = world.open::<i32>(world.last_committed().unwrap().round, &grid).unwrap();
        assert_eq!(opened.read(&[11, 1]).unwrap(), [3, 6, 9, 0, 0, 0]);
    });
}

#[test]
fn a_resize_that_finds_no_store_begins_no_job() {
    let machines = machines_after("aabb");
    assert_eq!(machines.refusal("xyz", true), Stop::NothingToResume);
}

#[test]
fn a_job_does_not_go_on_from_a_trial_run_beside_the_stores_of_another() {
    let machines = machines_after("cc");
    permit(machines.0.path(), JOB);
    machines.run("aabb", false, |world| step(world, 0));
    machines.run("aabb", false, |world| step(world, 1));
    for (places, resize) in [("ccaabb", true), ("cb", false)] {
        let stop = machines.refusal(places, resize).to_string();
        assert!(stop.contains("has results of this job in the folders of ranks"), "{stop}");
    }
    machines.lose("c");
    machines.run("ccaabb", true, |world| step(world, 2));
}

#[test]
fn a_job_that_has_shrunk_finds_its_stores_among_many_old_folders_when_its_machines_change_places() {
    let machines = machines_after("ab");
    // Those of a larger job have no blocks left. A sample of the folders then misses the one that has.
    for (machine, rank) in ["a", "b"].into_iter().flat_map(|it| (20..60).map(move |rank| (it, rank))) {
        fs::create_dir(machines.0.path().join(format!("{machine}/rank-{rank}"))).unwrap();
    }
    machines.run("ba", false, |world| step(world, 1));
}

#[test]
fn a_resize_takes_the_blocks_of_a_store_that_has_lost_its_state() {
    let machines = machines_after("aabbccdd");
    machines.lose("d");
    fs::remove_file(machines.0.path().join("c/rank-5/state")).unwrap();
    machines.run("bbccaa", true, |world| step(world, 1));
}

#[test]
fn a_machine_whose_stores_are_from_before_a_resize_catches_up() {
    let machines = machines_after("xxbbccdd");
    machines.run("ddbbcc", true, |world| step(world, 1));
    machines.lose("d");
    machines.run("xxbbcc", false, |world| step(world, 2));
}

#[test]
fn a_rank_that_has_lost_its_state_catches_up_though_its_blocks_are_from_before_a_resize() {
    let machines = machines_after("abcd");
    machines.run("abc", true, |_| {});
    fs::remove_file(machines.0.path().join("b/rank-1/state")).unwrap();
    machines.run("abc", false, |world| step(world, 1));
}

#[test]
fn a_later_world_of_a_resized_launch_begins_only_without_the_setting() {
    let machines = Machines::new();
    let crashed = each(machines.configs("abc", false), |config| {
        let world = World::join(config).unwrap();
        step(&world, 0);
        world
    });
    drop(crashed);
    let refused = std::sync::Barrier::new(2);
    each(machines.configs("ab", true), |mut config| {
        World::join(config.clone()).unwrap().close().unwrap();
        (config.world, config.store) = (Some("next".into()), config.store.map(|it| it.join("next")));
        assert!(matches!(World::join(config.clone()), Err(Error::Stopped(Stop::NothingToResume))));
        (config.resize, config.restarts) = (false, 1);
        refused.wait();
        let world = World::join(config).unwrap();
        step(&world, 0);
        world.close().unwrap();
    });
}
