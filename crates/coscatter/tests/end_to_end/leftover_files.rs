//! The files of a store that a resize leaves behind stay as long as the job may need them, and no longer.

use crate::harness::processes::Job;
use crate::harness::rank::Got;
use crate::harness::wait_until;
use rustix::process::Resource;
use std::fs;

/// A job of four ranks that has committed a round and crashed, and is set to resume with three.
fn about_to_shrink() -> Job {
    let mut job = Job::start(&[1; 4], &[]);
    job.commit(1);
    job.kill(&job.all());
    job.hosts.pop();
    job.set("COSCATTER_SIZE", "3".into());
    job.set("COSCATTER_RESIZE", "yes".into());
    job
}

/// How many files of blocks the store of the old rank 3 has, whole or set aside.
fn left_behind(job: &Job) -> usize {
    job.files(3)
        .iter()
        .filter(|(path, _)| path.file_name().unwrap().to_str().unwrap().contains("block-"))
        .count()
}

#[test]
fn a_resize_keeps_the_old_copies_until_the_new_holders_have_theirs() {
    let mut job = about_to_shrink();
    // Rank 1 has a folder of its own, so it is not the one to annex.
    let (shared, apart) = (job.setting("COSCATTER_STORE").to_owned(), job.folder.path().join("apart"));
    fs::create_dir(&apart).and_then(|()| fs::rename(job.store(1), apart.join("rank-1"))).unwrap();
    job.set("COSCATTER_STORE", apart.display().to_string());
    job.spawn(1);
    // The limit leaves room for the saved state, and not for a block.
    job.limit(&[1], Resource::Fsize, Some(128 << 10));
    job.set("COSCATTER_STORE", shared);
    job.spawn(0);
    job.spawn(2);
    wait_until(|| job.log(1).contains("cannot store them"));
    // Rank 2's block is with its two holders. Rank 3's own is not, since it falls to ranks 0 and 1.
    wait_until(|| left_behind(&job) < 2);
    assert_eq!(left_behind(&job), 1);
    job.limit(&[1], Resource::Fsize, None);
    assert_eq!(job.agreed(&job.all()), Got::Joined { restarted: true });
    wait_until(|| left_behind(&job) == 0);
}

#[test]
fn a_file_that_a_crash_left_unfinished_goes_from_an_annexed_store() {
    let mut job = about_to_shrink();
    let (_, bytes) = job.files(3).into_iter().max_by_key(|(_, bytes)| bytes.len()).unwrap();
    fs::write(job.store(3).join("block-0123456789abcdef"), &bytes[..1000]).unwrap();
    job.restart(&job.all());
    wait_until(|| left_behind(&job) == 0);
}
