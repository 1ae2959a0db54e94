//! Nothing is stored but in a folder that somebody has named, and no job becomes bare that counted on a store.

use crate::harness::processes::Job;
use crate::harness::rank::Got;
use coscatter::{Config, Durability, Key, Round, World};
use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

const AFRESH: Got = Got::Joined { restarted: false };
const RESUMED: Got = Got::Joined { restarted: true };

fn start(job: &mut Job) -> Got {
    job.all().into_iter().for_each(|rank| job.spawn(rank));
    job.agreed(&job.all())
}

#[track_caller]
fn refusal(got: Got) -> String {
    let Got::Other(error) = got else { panic!("it was not refused: {got:?}") };
    let cures = ["COSCATTER_STORE: is needed", "COSCATTER_DURABILITY=bare"];
    assert!(cures.iter().all(|it| error.contains(it)), "{error}");
    error
}

/// The folders in `root`, with all their files.
fn stores_in(root: &Path) -> BTreeMap<PathBuf, BTreeMap<PathBuf, Vec<u8>>> {
    let entries = |folder: &Path| fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let files = |store: &Path| entries(store).map(|it| (it.clone(), fs::read(it).unwrap())).collect();
    entries(root).filter(|it| it.is_dir()).map(|it| (it.clone(), files(&it))).collect()
}

/// A killed job with one commit, whose stores lie where earlier releases put those that nobody had named.
fn job_with_unnamed_stores(size: usize, ranks: &[usize]) -> (Job, Round, PathBuf) {
    let mut job = Job::start(&vec![1; size], &[]);
    let (round, temporary) = (job.commit(1), job.folder.path().join("it's $tmp"));
    job.kill(&job.all());
    fs::create_dir(&temporary).unwrap();
    let key = blake3::derive_key("coscatter job key, version 1", job.setting("COSCATTER_KEY").as_bytes());
    for rank in ranks {
        let mut tag = blake3::Hasher::new_keyed(&key);
        for part in ["temporary store".to_owned(), format!("{rank} of {size}")] {
            tag.update(&(part.len() as u32).to_le_bytes()).update(part.as_bytes());
        }
        let name = format!("coscatter-{}-rank-{rank}", &tag.finalize().to_hex()[..24]);
        fs::rename(job.store(*rank), temporary.join(name)).unwrap();
    }
    job.set("TMPDIR", temporary.display().to_string());
    job.set("COSCATTER_STORE", String::new());
    (job, round, temporary)
}

#[test]
fn a_job_with_a_key_of_its_own_is_refused_until_it_names_a_store_or_bare() {
    for shape in [&[1][..], &[1, 1]] {
        let mut job = Job::new(shape, &[("COSCATTER_STORE", "")]);
        assert!(!refusal(start(&mut job)).contains("earlier version"));
        job.set("COSCATTER_DURABILITY", "bare".into());
        assert_eq!(start(&mut job), AFRESH);
        job.commit(1);
        job.kill(&job.all());
        assert!(stores_in(job.folder.path()).is_empty() && job.log(0).is_empty(), "{}", job.log(0));
    }
}

#[test]
fn the_unnamed_stores_of_an_earlier_release_resume_after_the_command_that_the_refusal_gives() {
    for (size, left) in [(1, &[0][..]), (3, &[0, 1, 2]), (3, &[1, 2])] {
        let (mut job, round, temporary) = job_with_unnamed_stores(size, left);
        let before = stores_in(&temporary);
        let error = refusal(start(&mut job));
        assert!(stores_in(&temporary) == before);

        let named = job.folder.path().join("my results");
        let command = error.split_once("Here: ").unwrap().1;
        assert!(
            Command::new("sh")
                .args(["-c", command])
                .env("COSCATTER_STORE", &named)
                .status()
                .unwrap()
                .success()
        );
        job.set("COSCATTER_STORE", named.display().to_string());
        assert_eq!(start(&mut job), RESUMED);
        job.check_kept(round, 1);
    }
}

/// Such a store may be of a crash, of a rank that missed a close, or a backup.
#[test]
fn a_leftover_unnamed_store_is_neither_resumed_nor_changed_nor_in_the_way_of_a_later_run() {
    for left in [&[0][..], &[2], &[0, 1], &[0, 1, 2]] {
        for (name, value) in [("COSCATTER_DURABILITY", "stored"), ("COSCATTER_JOB", "another")] {
            let (mut job, _, temporary) = job_with_unnamed_stores(3, left);
            let before = stores_in(&temporary);
            job.set(name, value.into());
            refusal(start(&mut job));

            job.hosts.rotate_left(1);
            job.set("COSCATTER_STORE", job.folder.path().join("next").display().to_string());
            job.permit();
            assert_eq!(start(&mut job), AFRESH);
            let round = job.commit(2);
            job.kill(&[2]);
            job.restart(&[2]);
            job.hear_of_restart(&[2], round);
            job.check_kept(round, 2);
            job.close();
            assert!(stores_in(&temporary) == before);
        }
    }
}

#[test]
fn a_killed_world_of_one_without_a_key_leaves_nothing_and_says_nothing() {
    let mut job =
        Job::start(&[1], &[("COSCATTER_STORE", ""), ("COSCATTER_SEEDS", ""), ("COSCATTER_KEY", "")]);
    job.commit(1);
    job.kill(&[0]);
    assert_eq!((stores_in(job.folder.path()).len(), job.log(0)), (0, String::new()));
}

#[test]
fn asking_for_a_stored_world_without_a_store_is_refused_in_every_way_of_asking() {
    let alone = |mine: &[u8], all: &mut [u8]| std::io::Write::write_all(&mut &mut *all, mine);
    let introduce = |config| Config::introduce(Ok(config), 0, 1, alone).unwrap();
    let with_key = |mut config: Config| {
        config.key = Some(Key::random());
        config
    };
    let ways: [fn(Config) -> Config; 2] = [
        |mut config| config.set("COSCATTER_DURABILITY", "stored").map(|()| config).unwrap(),
        |mut config| {
            config.durability = Durability::Stored;
            config
        },
    ];
    for ask in ways {
        let plain = Config::default;
        for config in [ask(plain()), ask(with_key(plain())), introduce(ask(plain())), ask(introduce(plain()))]
        {
            refusal(World::join(config).map_or_else(Got::from, |_| AFRESH));
        }
    }
}
