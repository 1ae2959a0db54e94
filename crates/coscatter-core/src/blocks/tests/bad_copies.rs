//! Answers that must not pass for "nobody has it", and requests that must not go unanswered.

use super::*;

impl Asker {
    /// One that holds all its blocks.
    fn caught_up(size: u32, rounds: u64) -> Asker {
        let mut asker = Asker::among(size, rounds, 1, Durability::Stored);
        let first = asker.fetches();
        asker.serve_all(first);
        asker
    }

    /// The short messages that have been sent since the last call.
    fn all_sent(&mut self) -> Vec<Message> {
        let message = |output| {
            let channel::Output::Send(_, frame, _) = output else { return None };
            decode(&Topic::read(&frame.payload).ok()?.1).ok()
        };
        std::iter::from_fn(|| self.mail.channels.poll()).filter_map(message).collect()
    }
}

#[test]
fn a_fetch_starts_again_if_the_holder_has_written_the_block_anew() {
    let mut asker = Asker::start(1, Durability::Stored);
    let (nonce, id) = asker.fetches()[0];
    let label = encode(&Label { spec: asker.record.spec, values: 1, subarray: None, memory: Bytes::new() });
    asker.hear(Message::Record(nonce, label.into()));
    asker.hear(Message::End(nonce, 9, 1));
    asker.fetches();
    asker.receive((nonce, id), true);
    assert!(matches!(asker.sent(), Message::Fetch(_, again, 0) if again == id));
    assert!(!asker.results.is_settled(id));
}

#[test]
fn a_block_is_not_given_up_for_a_holder_that_is_busy_cannot_read_it_or_has_seen_it_expire() {
    for lack in [Lack::Busy, Lack::Cannot, Lack::Expired] {
        let (mut asker, copy) = after_a_refusal();
        for _ in 0..3 {
            let [(nonce, _)] = asker.wait(false)[..] else { panic!("not one fetch") };
            asker.hear(Message::NotFetched(nonce, lack));
            assert!(!asker.results.has_caught_up() && !asker.results.is_settled(copy), "{lack:?}");
        }
    }
}

#[test]
fn a_rank_does_not_vouch_for_a_file_that_gives_errors() {
    let mut asker = Asker::caught_up(2, 1);
    let copy = asker.record.block(Rank(1));
    for error in [Some("EIO"), None] {
        asker.results.set_unreadable(&mut asker.mail, copy, error);
        assert_eq!(asker.results.is_settled(copy), error.is_none());
        assert_eq!(asker.results.is_short_of_copies(), error.is_some());
    }
}

#[test]
fn a_block_that_is_deleted_before_its_commit_is_heard_is_stored_again() {
    let mut asker = Asker::caught_up(2, 1);
    let record = Record { round: Round(2), ..asker.record };
    let (id, mut commit_state) = (record.block(Rank(0)), CommitState::clone(&asker.results.commit_state));
    asker.results.block_store.hold(id, Block::of(&record.spec, 0, &Recycler::default()));
    asker.results.block_store.written.insert(id);
    asker.sync(id);
    asker.results.gone(&mut asker.mail, id, "deleted");
    let pass_time = |asker: &mut Asker| {
        asker.mail.now += Duration::from_secs(1);
        asker.results.work(&mut asker.mail, false);
        while asker.results.store_again(asker.mail.now, Bytes::new) {}
    };
    pass_time(&mut asker);
    commit_state.push(Outcome::Committed(record), 4);
    asker.results.decided(commit_state.into());
    assert!(asker.results.is_short_of_copies());
    pass_time(&mut asker);
    assert_eq!(asker.seals(), [id]);
}

#[test]
fn a_rank_in_a_round_finds_out_that_a_block_is_lost_and_tells_its_readers() {
    let mut asker = Asker::caught_up(2, 1);
    let copy = asker.record.block(Rank(1));
    asker.results.gone(&mut asker.mail, copy, "deleted");
    let [(nonce, _)] = asker.wait(true)[..] else { panic!("not one fetch") };
    asker.hear(Message::NotFetched(nonce, Lack::Fetching));
    asker.hear(Message::Read { nonce: 7, block: copy, components: 1, places: Words::new(&[0], 0) });
    assert!(matches!(asker.sent(), Message::Refusal(7, Refusal::Missing)));
}

#[test]
fn a_read_is_answered_when_the_disk_fails_it_or_hangs() {
    for hangs in [false, true] {
        let mut asker = Asker::caught_up(2, 1);
        let copy = asker.record.block(Rank(1));
        asker.hear(Message::Read { nonce: 7, block: copy, components: 1, places: Words::new(&[0], 0) });
        if hangs {
            asker.mail.now = asker.results.wake_at().unwrap();
            asker.results.work(&mut asker.mail, false);
        } else {
            asker.results.not_loaded(&mut asker.mail, copy, "EIO");
        }
        assert!(matches!(asker.all_sent()[..], [Message::Refusal(7, Refusal::NotYet)]));
    }
}

#[test]
fn restorers_that_have_died_with_their_windows_full_do_not_stop_a_holder() {
    let mut holder = Asker::caught_up(8, 1);
    let (id, job_config) = (holder.record.block(Rank(0)), holder.settings.job_config);
    let record = Bytes::from(vec![0; job_config.checkpoint_record_bytes()]);
    for from in (1..8).map(Rank) {
        for number in 0..job_config.restore_window() {
            holder.results.handle(&mut holder.mail, from, &encode(&Message::Restore(id, number))).unwrap();
        }
        let mut served = 0;
        holder.results.work(&mut holder.mail, false);
        while holder.results.block_store.disk.pop_front().is_some() {
            let batch = Batch { records: vec![record.clone()], total: u64::MAX, stamp: 0 };
            holder.results.loaded(&mut holder.mail, id, Ok(batch));
            holder.results.work(&mut holder.mail, false);
            served += 1;
        }
        assert!(served == 1 || (served > 1 && from <= Rank(2)), "rank {from} got {served} records");
        holder.mail.send(from, Topic::Results, &Message::Nudge);
        holder.mail.now += 2 * holder.settings.timeout;
    }
}

#[test]
fn a_stray_copy_from_before_a_shrink_goes_when_a_neighbour_has_no_room_and_its_holders_have_caught_up() {
    let mut asker = Asker::caught_up(3, 0);
    let mut holders = asker.results.holders.take().unwrap();
    let mut members = holders.roster.member_infos().to_vec();
    members[2].host = HostName { name: "2".into(), machine: 2, domain: None };
    holders.roster = Roster::new(members).unwrap().into();
    let (record, mut commit_state) = (Record { ranks: 6, ..asker.record }, CommitState::default());
    commit_state.push(Outcome::Committed(record), 4);
    asker.results.block_store =
        BlockStore::new([0, 2, 3, 4, 5].into_iter().map(|owner| record.block(Rank(owner))));
    asker.results.start(&mut asker.mail, holders, commit_state.into());
    let stray = record.block(Rank(4));
    asker.hear(Message::NoRoom);
    for is_held in [false, true] {
        assert!(asker.all_sent().iter().any(|it| matches!(*it, Message::Check(_, id) if id == stray)));
        let answer = encode(&Message::Checked(EpochId(1), stray, is_held));
        [Rank(1), Rank(2)]
            .into_iter()
            .for_each(|from| asker.results.handle(&mut asker.mail, from, &answer).unwrap());
        assert_eq!(asker.results.block_store.stored().count(), 5 - usize::from(is_held));
        asker.mail.now = asker.results.wake_at().unwrap();
        asker.results.work(&mut asker.mail, false);
    }
}

#[test]
fn fetching_is_no_progress_while_the_disk_refuses_the_blocks_and_is_again_once_it_takes_them() {
    let mut asker = Asker::among(2, 4, 1, Durability::Stored);
    // It moves one block at a time.
    let _little = coscatter_os::Allowance::of(1 << 20);
    let mut fetch_one = |result: Result<(), String>| {
        let fetch = asker.fetches()[0];
        asker.receive(fetch, true);
        let has_progress = asker.results.take_progress();
        asker.results.sealed(&mut asker.mail, fetch.1, &result);
        asker.results.take_progress();
        has_progress
    };
    let full = || Err("full".to_owned());
    assert_eq!([full(), full(), Ok(()), Ok(())].map(&mut fetch_one), [true, false, false, true]);
}

#[test]
fn a_job_that_has_grown_catches_up_without_loading_its_old_blocks() {
    let mut asker = Asker::among(8, 1, 1, Durability::Stored);
    let (record, mut commit_state) = (Record { ranks: 1, ..asker.record }, CommitState::default());
    commit_state.push(Outcome::Committed(record), 4);
    let (holders, stored) = (asker.results.holders.take().unwrap(), [record.block(Rank(0))].into_iter());
    asker.results = Results::new(&asker.settings, BlockStore::new(stored), Recycler::default());
    asker.results.allow_resize();
    asker.results.start(&mut asker.mail, holders, commit_state.into());
    asker.results.work(&mut asker.mail, false);
    assert!(asker.results.has_caught_up() && asker.results.block_store.disk.is_empty());
}

#[test]
fn a_caller_gets_its_block_from_the_copy_while_its_own_disk_cannot_load_it() {
    let mut asker = Asker::caught_up(2, 1);
    let own = asker.record.block(Rank(0));
    asker.results.block_store.blocks.clear();
    asker.results.block_store.surplus.insert(own);
    asker.results.load_own(&mut asker.mail, [own].into());
    asker.results.work(&mut asker.mail, false);
    asker.results.not_loaded(&mut asker.mail, own, "too many open files");
    let Message::FetchNow(nonce, ..) = asker.sent() else { panic!("no fetch") };
    asker.receive((nonce, own), true);
    assert!(asker.results.block_store.block(own).is_some() && asker.seals().is_empty());
}

#[test]
fn a_process_that_no_epoch_has_admitted_rules_out_no_block() {
    let asker = Asker::start(1, Durability::Stored);
    let newcomer = Results::new(&asker.settings, BlockStore::new(std::iter::empty()), Recycler::default());
    assert!(matches!(newcomer.lack(asker.record.block(Rank(0))), Lack::Busy));
}

#[test]
fn a_damaged_file_stays_while_its_round_may_have_committed_unheard() {
    let mut asker = Asker::caught_up(2, 1);
    let own = asker.record.block(Rank(0));
    asker.results.block_store.set_aside(BlockId { round: own.round.next(), ..own });
    assert_eq!(asker.verdict(), None);
    let mut failed = CommitState::clone(&asker.results.commit_state);
    failed.fail_until(own.round.next(), &Fault::Unreachable { rank: Rank(1) });
    asker.results.decided(failed.into());
    assert_eq!(asker.verdict(), Some("drop"));
}
