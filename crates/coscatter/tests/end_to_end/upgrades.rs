//! Jobs that earlier releases have left in a crash resume with all that those could read, whatever befalls the upgrade.
//!
//! `tests/stores/crashed/writer.rs` has the program that they ran: three lives on three hosts, with a close, failed
//! rounds and every kind of layout.

use crate::formats::{
    Contents, OF_THIS_FORMAT, RELEASED, contents, copy_of, fixtures, labels, put_in_place,
    put_present_in_place, write,
};
use crate::harness::hang::KILL_AT;
use crate::harness::threads::{configs, each, job_with};
use coscatter::{
    Commit, Config, Element, Error, Fault, Item, Layout, Order, Round, Scattered, Sum, Type, World,
    restore_stores,
};
use std::fmt::Debug;
use std::io::Read;
use std::iter::repeat;
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};
use std::time::Duration;
use std::{env, fs};
use tempfile::{TempDir, tempdir};

const SHAPE: &[usize] = &[1, 1, 1];
const CELLS: u64 = 300;
const CHILD: [&str; 4] = ["--exact", "upgrades::child", "--ignored", "--nocapture"];

fn fixture(release: &str) -> PathBuf {
    fixtures().join("crashed").join(release)
}

fn stores(release: &str) -> TempDir {
    let root = copy_of(&contents(&fixture(release)));
    if OF_THIS_FORMAT.contains(&release) {
        put_present_in_place(root.path());
    }
    root
}

/// Also those whose stores need no upgrade.
fn all_releases() -> Vec<&'static str> {
    [&RELEASED[..], &OF_THIS_FORMAT].concat()
}

fn on(root: &Path) -> impl Fn(&mut Config) {
    put_in_place(root);
    move |config| (config.store, config.keep, config.job) = (Some(root.to_owned()), 6, "fixture".into())
}

fn layout(tag: u64) -> Layout {
    layout_on(3, tag)
}

fn layout_on(ranks: usize, tag: u64) -> Layout {
    match tag {
        3 if ranks == 3 => Layout::ranges([0..33, 33..133, 133..300]).unwrap(),
        2 | 3 => Layout::blocks(CELLS, ranks),
        4 => Layout::even_grid([10, 30], [ranks, 1], Order::Fortran)
            .unwrap()
            .periodic([true])
            .with_components(2),
        _ => Layout::blocks(CELLS, ranks).with_components(2),
    }
}

/// A line of the file `answers`.
fn answer<T: Element + Debug>(result: Scattered<T>) -> String {
    let (round, tag, first) = (result.round(), result.tag(), result.first_index());
    let indices = |cell| if tag == 4 { vec![cell % 10, cell / 10] } else { vec![first + cell] };
    let values = result.read(&Vec::from_iter((0..CELLS).flat_map(indices))).unwrap();
    format!("round {round}, tag {tag}, from {first}: {values:?}\n")
}

/// Checks that this rank reads what the release read last, of the rounds that are `kept`.
fn check_answers(world: &World, release: &str, kept: usize) {
    let layout = |tag| layout_on(world.size(), tag);
    let read = |Commit { round, tag, .. }| match tag {
        2 => answer(world.open::<f32>(round, &layout(tag)).unwrap()),
        3 => answer(world.open::<i64>(round, &layout(tag)).unwrap()),
        4 => answer(world.open::<u32>(round, &layout(tag)).unwrap()),
        _ => answer(world.open::<f64>(round, &layout(tag)).unwrap()),
    };
    let answers = fs::read_to_string(fixture(release).join("answers")).unwrap();
    let expected = String::from_iter(answers.split_inclusive('\n').skip(6 - kept));
    assert_eq!(String::from_iter(world.kept().into_iter().take(kept).map(read)), expected, "{release}");
}

fn resume(root: &Path, release: &str) {
    job_with(SHAPE, on(root), |world| check_answers(world, release, 6));
}

fn resize(root: &Path, release: &str, shape: &[usize]) {
    let on_root = on(root);
    job_with(
        shape,
        |config| (on_root(config), config.resize = true).0,
        |world| {
            let has_no_boxes = |it: &Commit| it.tag == 4 && RELEASED[..4].contains(&release);
            for Commit { round, tag, .. } in world.kept().into_iter().filter(has_no_boxes).take(1) {
                let error = world.open::<u32>(round, &layout_on(world.size(), tag)).unwrap_err();
                assert!(error.to_string().contains("open it with its old layout first"), "{error}");
                let unwrapped = layout(tag).periodic([false]);
                assert!(matches!(world.open::<u32>(round, &unwrapped), Err(Error::Usage(_))));
                world.open::<u32>(round, &layout(tag)).unwrap();
            }
            check_answers(world, release, 6);
        },
    );
}

fn assert_nothing_is_set_aside(root: &Path) {
    let names = Vec::from_iter(contents(root).into_keys().map(|path| path.display().to_string()));
    assert!(!names.iter().any(|name| name.contains("damaged-") || name.contains("orphaned-")), "{names:?}");
}

#[test]
fn the_job_of_each_release_goes_on_until_its_old_rounds_have_expired() {
    each(all_releases(), |release| {
        let root = stores(release);
        for kept in (0..=6).rev() {
            job_with(SHAPE, on(root.path()), |world| {
                check_answers(world, release, kept);
                assert_eq!(world.scatter(&layout(2), Sum, &[7], &[2]).unwrap().read(&[7]).unwrap(), [6]);
            });
            assert_nothing_is_set_aside(root.path());
        }
        let labels = labels(&contents(root.path()));
        assert!(labels.len() == 36 && labels.iter().all(|(_, label)| label.subarray.is_some()), "{release}");
    });
}

#[test]
fn failures_and_closes_keep_their_outcomes() {
    for release in all_releases() {
        job_with(SHAPE, on(stores(release).path()), |world| {
            let outcome = |round: u64| world.outcome(Round(round), None);
            let last_life = world.kept().into_iter().rfind(|commit| commit.tag == 1).unwrap().round.0;
            assert!(matches!(outcome(last_life - 2), Ok(None)), "{release}: the close");
            assert!(matches!(
                outcome(last_life - 1),
                Err(Error::Failed { fault: Fault::Restarted { .. }, .. })
            ));
            assert!(matches!(
                outcome(last_life + 1),
                Err(Error::Failed { fault: Fault::BadInput { .. }, .. })
            ));
        });
    }
}

#[test]
fn a_sum_opens_as_complex_if_it_was_so_or_its_release_could_not_tell() {
    let expected = [[false, false], [false, false], [true, true]].into_iter().chain(repeat([false, true]));
    for (release, expected) in all_releases().into_iter().zip(expected) {
        job_with(SHAPE, on(stores(release).path()), |world| {
            let open = |round, cells| {
                world.open_items::<f64>(round, &Layout::blocks(cells, 3), Item::Complex(Type::F64)).is_ok()
            };
            let opens = |tag, cells| world.kept().iter().any(|it| it.tag == tag && open(it.round, cells));
            assert_eq!([opens(1, CELLS), opens(5, CELLS)], expected, "{release}");
            assert!(!opens(1, CELLS + 1) && !opens(5, CELLS + 1));
        });
    }
}

#[test]
fn a_result_of_the_first_release_counts_as_the_language_that_opens_it_did() {
    for (release, expected) in RELEASED.into_iter().zip([1, 0, 0, 0, 0]) {
        job_with(SHAPE, on(stores(release).path()), |world| {
            let round = world.kept().into_iter().find(|commit| commit.tag == 3).unwrap().round;
            let open = || world.open::<i64>(round, &layout(3)).unwrap();
            let in_fortran = open().or_counting_from(1);
            assert_eq!((open().first_index(), in_fortran.first_index()), (0, expected), "{release}");
            assert_eq!(in_fortran.read(&[expected + 21]).unwrap(), open().read(&[21]).unwrap());
        });
    }
}

#[test]
fn a_refused_join_leaves_the_stores_of_a_release_as_they_were() {
    each(RELEASED.into(), |release| {
        let root = stores(release);
        let (on, before) = (on(root.path()), contents(root.path()));
        let refuse = |shape: &[usize], job: &str, ranks: usize, complaint: &str| {
            let adjust = |config: &mut Config| {
                on(config);
                config.job = job.into();
                if ranks < shape.len() {
                    config.join_timeout = Duration::from_millis(500);
                }
            };
            let some = configs(shape, adjust).into_iter().take(ranks).collect();
            for error in each(some, |config| World::join(config).err().unwrap().to_string()) {
                assert!(error.contains(complaint), "{release}: {error}");
            }
            assert!(contents(root.path()) == before, "{release}: {complaint}");
        };
        refuse(&[1, 1], "fixture", 2, "a job of 3 ranks");
        refuse(SHAPE, "fixture", 2, "still waiting for rank");
        // The first release had no names.
        if release != RELEASED[0] {
            refuse(SHAPE, "stranger", 3, "COSCATTER_JOB=fixture");
        }
    });
}

#[test]
fn a_rank_may_come_with_an_old_store_an_empty_one_or_a_damaged_one() {
    type Harm = fn(&mut Contents);
    let harms: [Harm; 4] = [
        |_| {},
        Contents::clear,
        |store| store.retain(|path, _| !path.ends_with("state")),
        |store| {
            store
                .values_mut()
                .for_each(|bytes| bytes.iter_mut().skip(70).step_by(64 << 10).for_each(|it| *it ^= 1))
        },
    ];
    each(RELEASED.into(), |release| {
        for (harm, others_are_upgraded) in harms.into_iter().flat_map(|harm| [(harm, false), (harm, true)]) {
            let (root, mut old) = (stores(release), contents(&fixture(release)));
            if others_are_upgraded {
                resume(root.path(), release);
            }
            old.retain(|path, _| path.starts_with("rank-1"));
            harm(&mut old);
            fs::remove_dir_all(root.path().join("rank-1")).unwrap();
            write(root.path(), &old);
            resume(root.path(), release);
            // Rank 1 has all that it should hold again, so the job can do without another.
            fs::remove_dir_all(root.path().join("rank-2")).unwrap();
            resume(root.path(), release);
        }
    });
}

#[test]
#[ignore = "not a test: the others start it, to resume a job in a process of its own"]
fn child() {
    let (Some(root), Ok(release)) =
        (env::var_os("UPGRADE_ROOT").map(PathBuf::from), env::var("UPGRADE_RELEASE"))
    else {
        return;
    };
    if let (Ok(store), Ok(syncs)) = (env::var("UPGRADE_VICTIM"), env::var("UPGRADE_SYNCS")) {
        KILL_AT
            .set((root.canonicalize().unwrap().join(store), syncs.parse::<usize>().unwrap().into()))
            .unwrap();
    }
    if env::var_os("UPGRADE_RESTORE").is_some() {
        restore_stores(&[root], "copy").unwrap();
    } else if env::var_os("UPGRADE_RESIZE").is_some() {
        resize(&root, &release, &[1]);
    } else {
        resume(&root, &release);
    }
}

fn run_child(command: &mut Command, root: &Path, release: &str) -> Output {
    command.args(CHILD).env("UPGRADE_ROOT", root).env("UPGRADE_RELEASE", release).output().unwrap()
}

/// Each write is followed by a sync. The other two ranks are killed wherever they happen to be.
#[test]
fn a_kill_at_any_sync_of_the_first_start_loses_nothing() {
    each(
        RELEASED.into_iter().zip(["rank-1", "rank-0", "rank-2", "rank-0", "rank-1"]).collect(),
        |(release, victim)| {
            for syncs in 0.. {
                let (root, mut command) = (stores(release), Command::new(env::current_exe().unwrap()));
                command.env("UPGRADE_VICTIM", victim).env("UPGRADE_SYNCS", syncs.to_string());
                let output = run_child(&mut command, root.path(), release);
                resume(root.path(), release);
                assert_nothing_is_set_aside(root.path());
                if output.status.signal() != Some(libc::SIGKILL) {
                    assert!(output.status.success() && syncs > 12, "{release}, {syncs} syncs: {output:?}");
                    break;
                }
            }
        },
    );
}

#[test]
fn a_state_with_only_one_good_slot_is_upgraded_though_the_first_start_is_killed() {
    const SLOT_BYTES: usize = 64 << 10;
    each(RELEASED.into_iter().flat_map(|it| [(it, 0), (it, 1)]).collect(), |(release, only)| {
        let mut before = contents(&fixture(release));
        before.get_mut(Path::new("rank-0/state")).unwrap()[(1 - only) * SLOT_BYTES..][..SLOT_BYTES].fill(0);
        for syncs in 0..8 {
            let (root, mut command) = (copy_of(&before), Command::new(env::current_exe().unwrap()));
            command.env("UPGRADE_VICTIM", "rank-0").env("UPGRADE_SYNCS", syncs.to_string());
            assert_eq!(run_child(&mut command, root.path(), release).status.signal(), Some(libc::SIGKILL));
            resume(root.path(), release);
            assert_nothing_is_set_aside(root.path());
        }
    });
}

/// A hung process may share that file, and a write that a power loss tears could spoil its only slot.
#[test]
fn an_upgrade_writes_nothing_to_the_state_file_of_the_release_and_removes_it() {
    each(RELEASED.into(), |release| {
        let root = stores(release);
        put_in_place(root.path());
        let state = root.path().join("rank-0/state");
        let (mut file, before, mut after) =
            (fs::File::open(&state).unwrap(), fs::read(&state).unwrap(), Vec::new());
        resume(root.path(), release);
        file.read_to_end(&mut after).unwrap();
        assert!(after == before && file.metadata().unwrap().nlink() == 0, "{release}");
    });
}

#[test]
fn a_copy_of_any_release_is_restored_whole_after_a_kill_at_any_sync_of_the_restore() {
    each(RELEASED.into(), |release| {
        for syncs in 0.. {
            let (root, mut command) = (stores(release), Command::new(env::current_exe().unwrap()));
            command
                .env("UPGRADE_RESTORE", "1")
                .env("UPGRADE_VICTIM", "")
                .env("UPGRADE_SYNCS", syncs.to_string());
            let output = run_child(&mut command, root.path(), release);
            assert_eq!(restore_stores(&[&root], "copy").unwrap().len(), 3);
            resume(root.path(), release);
            assert_nothing_is_set_aside(root.path());
            if output.status.signal() != Some(libc::SIGKILL) {
                assert!(output.status.success() && syncs >= 9, "{release}, {syncs} syncs: {output:?}");
                break;
            }
        }
    });
}

#[test]
fn a_copy_of_format_5_is_known_for_one() {
    let root = stores(RELEASED[3]);
    let adjust =
        |config: &mut Config| (config.store, config.job) = (Some(root.path().to_owned()), "fixture".into());
    for error in each(configs(SHAPE, adjust), |config| World::join(config).err().unwrap().to_string()) {
        assert!(error.contains("coscatter store restore"), "{error}");
    }
    assert!(contents(root.path()) == contents(&fixture(RELEASED[3])));
}

#[test]
fn stores_of_a_release_resume_on_a_disk_with_no_room() {
    let unshared = || {
        let mut command = Command::new("unshare");
        command.args(["--map-root-user", "--mount"]);
        command
    };
    if !unshared().arg("true").status().is_ok_and(|status| status.success()) {
        return assert!(env::var_os("CI").is_none(), "CI needs user namespaces");
    }
    for release in RELEASED {
        let (from, root) = (stores(release), tempdir().unwrap());
        // The first release's stores must be given their job's name, which takes a page each.
        let room = if release == RELEASED[0] { 3 * rustix::param::page_size() } else { 0 };
        let script = format!(
            "mount -t tmpfs -o size=8m none $UPGRADE_ROOT && cp -r --sparse=never $0/. $UPGRADE_ROOT && cd $UPGRADE_ROOT \
             && ! cat /dev/zero >filler && truncate -s -{room} filler && exec \"$@\""
        );
        let mut command = unshared();
        command.args(["sh", "-c", &script]).arg(from.path()).arg(env::current_exe().unwrap());
        let output = run_child(&mut command, root.path(), release);
        assert!(output.status.success(), "{release}: {output:?}");
    }
}

#[test]
fn the_job_of_each_release_resumes_on_fewer_ranks_and_on_more() {
    each(all_releases(), |release| {
        for shapes in [[&[1, 1][..], &[2, 3]], [&[2, 2], &[1]]] {
            let root = stores(release);
            shapes.into_iter().for_each(|shape| resize(root.path(), release, shape));
            assert_nothing_is_set_aside(root.path());
        }
    });
}

#[test]
fn a_kill_at_any_sync_of_a_state_in_a_resize_loses_nothing() {
    each(vec!["rank-0/state", "rank-1/state", "rank-2/state"], |victim| {
        for syncs in 0.. {
            let (root, mut command) = (stores(RELEASED[3]), Command::new(env::current_exe().unwrap()));
            // This gives each store the state file that it keeps.
            resume(root.path(), RELEASED[3]);
            let state =
                contents(root.path()).into_keys().filter(|it| it.to_str().unwrap().starts_with(victim)).max();
            command.env("UPGRADE_VICTIM", state.unwrap()).env("UPGRADE_SYNCS", syncs.to_string());
            let output = run_child(command.env("UPGRADE_RESIZE", "yes"), root.path(), RELEASED[3]);
            resize(root.path(), RELEASED[3], &[1, 1]);
            assert_nothing_is_set_aside(root.path());
            if output.status.signal() != Some(libc::SIGKILL) {
                assert!(output.status.success() && syncs > 3, "{victim}, {syncs} syncs: {output:?}");
                break;
            }
        }
    });
}
