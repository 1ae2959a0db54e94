//! A file system that copies on write, and so needs room even to overwrite a file.

mod common;

use std::process::Command;

/// Exits with 77 where no btrfs can be mounted. The mount ends with its namespace.
const SCRIPT: &str = r#"
truncate -s 128M image && mkfs.btrfs -q image && mkdir disk && mount -o loop image disk || exit 77
export COSCATTER_JOB="$("$0" new disk/store)" COSCATTER_STORE=disk/store COSCATTER_JOIN_TIMEOUT=30s
"$0" bench calm --writes 100 --steps 1 || exit
for size in 1M 4K 1M 4K 1M 4K; do
    dd if=/dev/urandom of=disk/filler-$size bs=$size oflag=append conv=notrunc 2>/dev/null
    sync -f disk
done
: >log
{ "$0" bench calm --writes 100 --steps 1 2>log & echo $! >pid; wait; touch ended; } &
until grep -q 'resuming the job' log && [ -s pid ] || [ -e ended ]; do sleep 0.1; done
[ -e ended ] || kill -9 "$(cat pid)"
wait
cat log
grep -q 'resuming the job' log
"#;

#[test]
fn a_job_resumes_on_a_btrfs_that_has_no_room_at_all() {
    let (folder, mut unshare) = (tempfile::tempdir().unwrap(), Command::new("unshare"));
    if !Command::new("unshare").args(["--mount", "true"]).output().is_ok_and(|it| it.status.success()) {
        return common::leave_out("it takes root");
    }
    unshare.args(["--mount", "sh", "-c", SCRIPT, common::COSCATTER]).current_dir(folder.path());
    let output = unshare.output().unwrap();
    match output.status.code() {
        Some(77) => common::leave_out("it takes btrfs-progs, and a kernel with btrfs and loop devices"),
        code => assert_eq!(code, Some(0), "{output:?}"),
    }
}
