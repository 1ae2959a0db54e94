//! A survivor whose disk takes 8 s to read its files.

use super::*;

const READING_SECONDS: u64 = 8;

/// A rank is missed from the first second on, and its successor's epoch begins in this one. Gives how many seconds later the survivor has caught up.
fn wait_after_epoch(epoch: u64) -> u64 {
    let (mut asker, mut ends) = (Asker::among(2, 0, 1, Durability::Stored), Vec::new());
    let mut commit_state = CommitState::default();
    let has_caught_up = |&second: &u64| {
        asker.mail.now = Time::from_secs(second);
        if ends.contains(&second) {
            asker.results.end_rereading(asker.mail.now);
        }
        if second < epoch {
            commit_state.push(Outcome::Failed(Fault::Unreachable { rank: Rank(1) }), 4);
            asker.results.decided(commit_state.clone().into());
        } else if second == epoch {
            let holders = asker.results.holders.take().unwrap();
            asker.results.holders =
                Some(Holders { roster: holders.roster.clone(), extra_replicas: Vec::new(), ..holders });
            asker.results.start(&mut asker.mail, holders, commit_state.clone().into());
        }
        asker.results.work(&mut asker.mail, false);
        let readings =
            asker.results.block_store.disk.drain(..).filter(|it| matches!(it, DiskRequest::Reread));
        ends.extend(readings.map(|_| second + READING_SECONDS));
        assert!(ends.len() <= 1 + usize::from(second >= epoch), "the disk reads again and again");
        second >= epoch && asker.results.has_caught_up()
    };
    (1..1000).find(has_caught_up).unwrap() - epoch
}

#[test]
fn survivors_read_their_files_while_a_restarted_rank_reads_its_own() {
    assert_eq!([5, 9, 17].map(wait_after_epoch), [4, 0, 0]);
}

#[test]
fn an_old_reading_completes_no_recovery() {
    assert_eq!(wait_after_epoch(18), READING_SECONDS);
}

#[test]
#[should_panic(expected = "the next round is late")]
fn known_issue_a_late_restart_waits_until_the_survivors_have_read_their_files() {
    assert!(wait_after_epoch(60) <= 5, "the next round is late");
}
