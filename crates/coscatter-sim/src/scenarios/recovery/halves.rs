//! Starts that lack some of the job's stores, which may only be cut off, or lie on other machines.

use super::*;
use crate::disk::Image;
use coscatter_base::LostStores;

pub(super) fn empty(id: u64) -> Image {
    Image { id, ..Image::default() }
}

fn as_upgraded(store: &mut Image) {
    let (memory, _) = coscatter_base::codec::decode_prefix(store.saved.as_ref().unwrap()).unwrap();
    store.saved = Some(coscatter_control::upgraded_state(&memory, Default::default(), None).into());
}

#[track_caller]
fn missing(stop: Option<Stop>, ranks: &[u32]) -> LostStores {
    let Some(Stop::StoresMissing { stores, .. }) = stop else {
        panic!("it has not stopped for stores: {stop:?}")
    };
    assert_eq!(Vec::from_iter(stores.ranks.iter().map(|it| it.0)), ranks);
    stores
}

#[test]
fn of_two_hosts_that_each_replace_the_other_only_the_first_goes_on_unless_that_is_declared_lost() {
    let mut trial = job(&[0, 0, 1, 1], 0);
    let stores = trial.power_off();
    let second = [&[empty(1), empty(2)], &stores[2..]].concat();
    let lost = missing(Some(trial.refuse(&second)), &[0, 1]);
    // A declaration of other stores is none of these.
    trial.job.declared = Some(LostStores { ranks: vec![Rank(1), Rank(2)], ..lost.clone() });
    missing(Some(trial.refuse(&second)), &[0, 1]);

    trial.job.declared = Some(lost);
    (0..2).for_each(|rank| trial.job.lose_disk(Rank(rank), false));
    let pids = trial.start_all_on(&second);
    trial.commit_among(&pids);
    // The setting is still there, and has been used up.
    let stores = trial.power_off();
    missing(Some(trial.refuse(&[&[empty(3), empty(4)], &stores[2..]].concat())), &[0, 1]);
    (2..4).for_each(|rank| trial.job.lose_disk(Rank(rank), false));
    let pids = trial.start_all_on(&[&stores[..2], &[empty(5), empty(6)]].concat());
    trial.commit_among(&pids);
}

#[test]
fn a_survivor_does_not_vouch_for_most_voters_that_nobody_has_declared_lost_and_waits() {
    let mut trial = job(&[0, 1, 2], 2);
    trial.pass(ms(100));
    trial.sever(&[0, 1], &[2, 3, 4]);
    let newcomers = [trial.start_afresh(0, 3), trial.start_afresh(1, 4)];
    trial.pass(ms(20_000));
    for pid in newcomers {
        missing(trial.stop_of(pid), &[0, 1]);
        assert!(trial.job.processes[pid].disk.image.saved.is_none());
    }
    assert_eq!(trial.stop_of(2), None);
}

#[test]
fn ranks_that_may_resize_wait_like_any_others_while_most_voters_are_refused() {
    let mut trial = job(&[0, 1, 2], 2);
    let stores = trial.power_off();
    trial.job.may_resize = true;
    let pids = trial.start_all_on(&stores);
    trial.commit_among(&pids);
    pids[..2].iter().for_each(|&pid| trial.job.kill(pid));
    let newcomers = [0, 1].map(|rank| trial.start_afresh(rank, rank as usize));
    trial.pass(ms(10_000));
    assert_eq!(trial.stop_of(pids[2]), None, "the survivor has stopped");
    newcomers
        .iter()
        .for_each(|&it| assert_eq!(trial.stop_of(it), Some(Stop::NoMajority { found: 1, voters: 3 })));
    for (rank, &pid) in pids[..2].iter().enumerate() {
        let store = trial.job.processes[pid].disk.image.clone();
        trial.start_on(rank, &store);
    }
    trial.commit_among(&trial.newest());
}

#[test]
fn a_start_that_may_resize_needs_most_voters_at_the_same_size_too_whatever_is_declared() {
    let mut trial = job(&[0, 0, 1, 1], 0);
    let stores = trial.power_off();
    let second = [&[empty(1), empty(2)], &stores[2..]].concat();
    trial.job.declared = Some(missing(Some(trial.refuse(&second)), &[0, 1]));
    trial.job.may_resize = true;
    for half in [second, [&stores[..2], &[empty(3), empty(4)]].concat()] {
        assert_eq!(trial.refuse(&half), Stop::NoMajority { found: 2, voters: 4 });
    }
}

#[test]
fn a_start_on_the_old_stores_of_two_replaced_partners_stops_and_the_job_resumes_on_the_new_ones() {
    let mut trial = job(&[0, 1, 2, 3, 4], 0);
    let old = [1, 2].map(|pid| {
        trial.job.kill(pid);
        trial.start_afresh(pid as u32, pid);
        trial.commit_among(&trial.newest());
        trial.job.processes[pid].disk.image.clone()
    });
    let stores = trial.power_off();
    missing(Some(trial.refuse(&[&stores[..1], &old, &stores[3..]].concat())), &[1, 2]);
    let pids = trial.start_all_on(&stores);
    trial.commit_among(&pids);
}

#[test]
fn a_running_log_hands_over_to_no_epoch_without_both_holders_of_a_block_until_they_are_declared_lost() {
    let mut trial = job(&[0, 1, 2, 3, 4], 0);
    (1..3).for_each(|pid| trial.job.kill(pid));
    let newcomers = [1, 2].map(|rank| trial.start_afresh(rank, rank as usize));
    trial.pass(ms(20_000));
    trial.job.declared = newcomers.map(|pid| missing(trial.stop_of(pid), &[1, 2])).into_iter().next();
    newcomers.into_iter().for_each(|pid| restart(&mut trial.job, pid, Fate::Intact, false));
    trial.newest().into_iter().for_each(|pid| trial.await_join(pid));
    // The job knows that block to be lost, so it needs no word on the next host.
    trial.job.kill(4);
    let next = trial.start_afresh(4, 4);
    trial.await_join(next);
}

#[test]
fn a_log_that_has_handed_over_is_not_adopted_without_most_voters_of_its_successor() {
    let names_successor = |image: &Image| {
        let saved = image.saved.as_ref().unwrap();
        let (memory, _) =
            coscatter_base::codec::decode_prefix::<coscatter_control::history::state::Memory>(saved).unwrap();
        memory.tail.commit_state.successor().is_some()
    };
    let mut trial = job(&[0, 1, 2], 0);
    trial.pass(ms(100));
    trial.job.kill(1);
    trial.start_afresh(1, 3);
    trial.step_until(|job| names_successor(&job.processes[2].disk.image));
    // Rank 0 and the new rank 1 may have begun that epoch, and are most of its voters.
    let mut stores = [empty(1), trial.job.processes[1].disk.image.clone(), trial.power_off().remove(2)];
    missing(Some(trial.refuse(&stores)), &[0, 1]);
    // Earlier releases did not record who those are.
    stores[1..].iter_mut().for_each(as_upgraded);
    missing(Some(trial.refuse(&stores)), &[0]);
}

#[test]
fn a_store_that_has_only_promised_for_another_start_can_join_a_restored_job() {
    let mut trial = job(&[0, 1, 2], 0);
    let restored = Vec::from_iter(trial.power_off().iter().map(|it| it.restored(1)));
    let pids = trial.start_all_on(&[1, 2, 3].map(empty));
    trial.step_until(|job| job.processes[pids[2]].disk.image.saved.is_some());
    let promised = trial.power_off().remove(2);
    trial.job.lose_disk(Rank(2), false);
    let pids = trial.start_all_on(&[&restored[..2], &[promised]].concat());
    trial.commit_among(&pids);
}

/// Rank 2 has been replaced, and cannot store its copies yet. Then a spare's rank 1 comes late, beside the old one, which
/// may hang. Gives that newcomer.
fn start_beside_the_last_holder(hangs: bool) -> (Trial, Pid) {
    let mut trial = job(&[0, 1, 2, 3, 4], 0);
    trial.job.kill(2);
    let partner = trial.start_afresh(2, 5);
    trial.job.processes[partner].disk.health = Health::Full;
    trial.job.judge.bad_disks.insert(Rank(2));
    trial.pass(ms(3000));
    trial.job.set_paused(1, hangs);
    let late = trial.start_afresh(1, 6);
    trial.pass(ms(10_000));
    trial.job.processes[partner].disk.health = Health::Sound;
    (trial, late)
}

#[test]
fn a_late_start_beside_the_last_holder_of_a_block_stops_and_loses_nothing() {
    let (mut trial, late) = start_beside_the_last_holder(true);
    // The store that rank 2 has left has that block too.
    missing(trial.stop_of(late), &[1, 2]);
    trial.job.kill(1);
    trial.start_on(1, &trial.job.processes[1].disk.image.clone());
    trial.newest().into_iter().for_each(|pid| trial.await_join(pid));
    let copies = &trial.job.processes[trial.job.newest(Rank(2))].disk.image.sealed;
    assert!(copies.keys().any(|id| id.owner == Rank(1)));
}

#[test]
fn a_newcomer_on_another_store_leaves_the_last_holder_of_a_block_alone_until_that_has_a_second() {
    let (mut trial, late) = start_beside_the_last_holder(false);
    assert_eq!([1, late].map(|pid| trial.stop_of(pid)), [None, None]);
    trial.await_join(late);
    assert!(trial.job.processes[late].disk.image.sealed.keys().any(|id| id.owner == Rank(1)));
    trial.pass(ms(10_000));
    assert_eq!(trial.stop_of(1), Some(Stop::Superseded { rank: Rank(1) }));
}

/// The stores of a job that keeps a round, of which it has given up rank 1's block.
fn after_a_declared_loss() -> (Trial, Vec<Image>) {
    let mut trial = job(&[0, 1, 2, 3, 4], 0).declaring_every_loss();
    (1..3).for_each(|pid| trial.job.kill(pid));
    (1..3).for_each(|rank| _ = trial.start_afresh(rank, rank as usize));
    trial.pass(ms(5000));
    trial.job.declares_every_loss = false;
    let stores = trial.power_off();
    (trial, stores)
}

#[test]
fn a_kill_in_a_start_needs_no_declaration_though_a_block_was_given_up_before() {
    for moment in 0..60 {
        let (mut trial, stores) = after_a_declared_loss();
        let first = trial.start_all_on(&stores)[0];
        trial.step_until(|job| job.processes[first].disk.image.saved != stores[0].saved);
        trial.pass_time(us(100) * moment).unwrap();
        let stores = trial.power_off();
        trial.pass(ms(2000));
        trial.start_all_on(&stores).into_iter().for_each(|pid| trial.await_join(pid));
    }
}

#[test]
fn a_whole_start_that_replaces_one_host_needs_no_declaration_while_an_earlier_loss_is_kept() {
    let (mut trial, mut stores) = after_a_declared_loss();
    stores[4] = empty(1);
    trial.job.lose_disk(Rank(4), false);
    trial.start_all_on(&stores).into_iter().for_each(|pid| trial.await_join(pid));
}

/// Rank 7, which is no voter, has moved to an empty store, and the job has committed there. It keeps rank 5's copies.
/// Gives the job's stores, and the same with the one that rank 7 has left.
fn after_a_move() -> (Trial, [Vec<Image>; 2]) {
    let mut trial = job(&[0, 1, 2, 3, 4, 5, 6, 7], 0);
    trial.job.kill(7);
    trial.start_afresh(7, 7);
    trial.commit_among(&trial.newest());
    let stores = trial.power_off();
    let stale = [&stores[..7], &[trial.job.processes[7].disk.image.clone()]].concat();
    trial.job.lose_disk(Rank(7), true);
    trial.pass(ms(2000));
    (trial, [stores, stale])
}

fn have_all_blocks(trial: &Trial, before: &[Image]) -> bool {
    let now = trial.newest().into_iter().map(|pid| &trial.job.processes[pid].disk.image);
    now.zip(before).all(|(now, before)| before.sealed.keys().all(|id| now.sealed.contains_key(id)))
}

#[test]
fn a_store_that_a_rank_had_left_does_not_pass_for_its_current_one_after_a_kill_in_a_start() {
    let mut refusals = 0;
    for moment in 0.. {
        let (mut trial, [current, stale]) = after_a_move();
        let last = trial.start_all_on(&stale)[7];
        trial.step_until(|job| job.processes[last].disk.image.saved != stale[7].saved);
        trial.pass_time(us(500) * moment).unwrap();
        let mut stores = trial.power_off();
        if current[7]
            .sealed
            .keys()
            .filter(|id| id.owner == Rank(5))
            .all(|id| stores[7].sealed.contains_key(id))
        {
            return assert!(refusals > 3);
        }
        stores[5].sealed.clear();
        trial.job.lose_disk(Rank(5), false);
        trial.pass(ms(2000));
        missing(Some(trial.refuse(&stores)), &[7]);
        (stores[7], refusals) = (current[7].clone(), refusals + 1);
        trial.start_all_on(&stores).into_iter().for_each(|pid| trial.await_join(pid));
        assert!(have_all_blocks(&trial, &current));
    }
}

#[test]
fn a_block_that_goes_missing_while_ranks_catch_up_is_not_given_up_without_the_replaced_store() {
    let (mut trial, [current, stale]) = after_a_move();
    let pids = trial.start_all_on(&stale);
    trial.step_until(|job| job.processes[pids[1]].roster.is_some());
    trial.job.processes[pids[1]].disk.image.sealed.retain(|id, _| id.owner != Rank(7));
    trial.job.lose_disk(Rank(1), false);
    trial.pass(ms(5000));
    missing(pids.iter().find_map(|&pid| trial.stop_of(pid)), &[7]);
    let stores = [&trial.power_off()[..7], &current[7..]].concat();
    trial.start_all_on(&stores).into_iter().for_each(|pid| trial.await_join(pid));
    assert!(have_all_blocks(&trial, &current));
}

#[test]
fn a_replaced_store_is_not_asked_for_once_all_have_caught_up_though_nothing_has_committed() {
    let (mut trial, [_, stale]) = after_a_move();
    trial.start_all_on(&stale).into_iter().for_each(|pid| trial.await_join(pid));
    trial.pass(ms(2000));
    let mut stores = trial.power_off();
    for rank in [5, 7] {
        stores[rank].sealed.clear();
        trial.job.lose_disk(Rank(rank as u32), false);
    }
    trial.start_all_on(&stores).into_iter().for_each(|pid| trial.await_join(pid));
}

#[test]
fn a_store_that_was_annexed_does_not_pass_for_its_ranks_current_one() {
    let mut trial = job(&[0, 1, 2, 3, 4, 5, 6, 7], 0);
    let mut disks = Vec::from_iter(trial.power_off().into_iter().map(Disk::of));
    let beside = disks[4].beside.clone();
    for rank in [5, 7].map(Rank) {
        let left = std::mem::replace(&mut disks[rank.index()].image, empty(rank.0.into()));
        beside.borrow_mut().insert(rank, left);
    }
    (0..).zip(disks).for_each(|(rank, disk)| trial.job.start(Rank(rank), rank as usize, disk));
    trial.commit_among(&trial.newest());
    let mut stores = trial.power_off();
    for (rank, annexed) in beside.take() {
        stores[rank.index()] = annexed;
        trial.job.lose_disk(rank, true);
    }
    missing(Some(trial.refuse(&stores)), &[5, 7]);

    // Earlier releases recorded nothing of that.
    stores.iter_mut().for_each(as_upgraded);
    missing(Some(trial.refuse(&stores)), &[5, 7]);
}

/// A start that is killed while it annexes leaves such stores.
#[test]
fn a_new_store_that_has_only_taken_in_another_ranks_blocks_does_not_pass_for_current() {
    let mut trial = job(&[0, 1, 2, 3, 4, 5, 6, 7], 0);
    trial.pass(ms(100));
    let mut stores = trial.power_off();
    for rank in [5, 7] {
        stores[rank] = Image { sealed: stores[rank - 1].sealed.clone(), ..empty(rank as u64) };
        trial.job.lose_disk(Rank(rank as u32), false);
    }
    missing(Some(trial.refuse(&stores)), &[5, 7]);
}

/// Rank 1's block is lost. Rank 4 has moved, and its old folder lies beside rank 3, which holds neither block.
fn beside_a_left_over_folder() -> (Trial, Vec<Disk>) {
    let (mut trial, stores) = after_a_declared_loss();
    trial.start_all_on(&stores).into_iter().for_each(|pid| trial.await_join(pid));
    trial.job.kill(trial.job.newest(Rank(4)));
    let moved = trial.start_afresh(4, 4);
    trial.await_join(moved);
    trial.pass(ms(1000));
    let disks = Vec::from_iter(trial.power_off().into_iter().map(Disk::of));
    disks[3].beside.borrow_mut().insert(Rank(4), stores[4].clone());
    (trial, disks)
}

#[test]
fn a_folder_that_is_left_over_stops_no_rank_for_a_lost_block_that_it_lacks_too() {
    let (mut trial, disks) = beside_a_left_over_folder();
    (0..).zip(disks).for_each(|(rank, disk)| trial.job.start(Rank(rank), rank as usize, disk));
    trial.pass(ms(20_000));
    if let Some(stop) = trial.stop_of(trial.job.newest(Rank(3))) {
        panic!("{stop}");
    }
    trial.newest().into_iter().for_each(|pid| trial.await_join(pid));
}

#[test]
fn newcomers_for_both_holders_of_a_block_replace_those_one_after_the_other() {
    let mut trial = job(&[0, 1, 2, 3, 4], 0);
    trial.pass(ms(3000));
    // Or the first could catch up before the second is on a roster.
    trial.job.set_paused(3, true);
    let newcomers = [1, 2].map(|rank| trial.start_afresh(rank, 4 + rank as usize));
    trial.pass(ms(1000));
    trial.job.set_paused(3, false);
    trial.pass(ms(20_000));
    newcomers.into_iter().for_each(|pid| trial.await_join(pid));
    let stores = Vec::from_iter((0..5).map(|pid| trial.job.processes[pid].disk.image.clone()));
    assert!(have_all_blocks(&trial, &stores));
}

/// The dead rank's successor may need that very store, and cannot greet anybody without its lock.
#[test]
fn a_start_lets_an_annexed_folder_go_at_whichever_moment_its_rank_dies_or_hangs() {
    for (rank, is_killed) in [(2, true), (2, false), (0, true), (0, false)] {
        for moment in 0.. {
            let mut trial = job(&[0, 1, 2], 1);
            let mut disks = Vec::from_iter(trial.power_off().into_iter().map(Disk::of));
            let (left, beside) =
                (std::mem::replace(&mut disks[rank].image, empty(2)), disks[1].beside.clone());
            beside.borrow_mut().insert(Rank(rank as u32), left);
            (0..).zip(disks).for_each(|(rank, disk)| trial.job.start(Rank(rank), rank as usize, disk));
            let pids = trial.newest();
            trial.step_until(|job| !job.processes[pids[1]].disk.annexed.is_empty());
            trial.pass_time(ms(1) * moment).unwrap();
            if is_killed {
                trial.job.kill(pids[rank])
            } else {
                trial.job.set_paused(pids[rank], true)
            }
            // A successor waits so long for a lock.
            trial.pass(ms(5000));
            let annexer = &trial.job.processes[pids[1]];
            if annexer.roster.is_some() {
                assert!(moment > 2);
                break;
            }
            assert!(annexer.disk.annexed.is_empty(), "the store is still locked");
            if is_killed {
                trial.start_on(rank, &beside.take()[&Rank(rank as u32)]);
            } else {
                trial.job.set_paused(pids[rank], false);
            }
            trial.pass(ms(5000));
            trial.commit_among(&trial.newest());
        }
    }
}

#[test]
fn a_folder_that_is_left_over_stops_a_rank_if_it_has_the_last_good_copy_though_an_earlier_loss_is_kept() {
    let (mut trial, mut disks) = beside_a_left_over_folder();
    let block = *disks[4].image.sealed.keys().find(|id| id.owner == Rank(4)).unwrap();
    for (rank, disk) in (0..).zip(&mut disks) {
        if disk.image.sealed.contains_key(&block) {
            disk.flaws.insert(block, crate::disk::Flaw::Rot);
            trial.job.lose_disk(Rank(rank), false);
        }
    }
    (0..).zip(disks).for_each(|(rank, disk)| trial.job.start(Rank(rank), rank as usize, disk));
    trial.pass(ms(20_000));
    let stop = trial.stop_of(trial.job.newest(Rank(3))).expect("the block is given up beside a good copy");
    assert!(stop.to_string().contains("in rank-4, whose ranks were started elsewhere"), "{stop}");
}

/// Rank 0 is storing its last blocks on a new disk as rank 1 comes back on one too.
#[test]
fn a_start_is_not_refused_for_a_block_that_is_stored_during_its_roll_call() {
    let mut job = Job::new(crate::Scenario::new(4402, &crate::Options::default()), 0);
    let mut nemesis = crate::Nemesis::new(&mut job);
    crate::play(&mut job, &mut nemesis).unwrap();
}
