//! Ranks start on other stores beside a job that runs, and that must lose neither its commits nor its quorum to them.

use super::backups::join_all;
use super::*;
use coscatter_base::{MemberInfo, Permit};
use coscatter_control::{Duty, Leaseholder, Offer, Process, Purpose};

fn set_seeds(trial: &mut Trial, seeds: &[usize]) {
    trial.job.scenario = Scenario { seeds: seeds.to_vec(), ..Scenario::clone(&trial.job.scenario) }.into();
}

/// The newest processes must all have joined the job that has committed round 1, and the older ones have stopped for them.
fn check_succession(trial: &mut Trial) {
    join_all(trial);
    trial.pass(ms(2000));
    for pid in 0..trial.job.processes.len() {
        let rank = trial.job.net.ends[pid].rank;
        if pid == trial.job.newest(rank) {
            assert_eq!((trial.stop_of(pid), trial.last_commit(pid)), (None, trial.last_commit(0)));
        } else if trial.job.processes[pid].node.is_some() || trial.stop_of(pid).is_some() {
            assert_eq!(trial.stop_of(pid), Some(Stop::Superseded { rank }));
        }
    }
    trial.commit_among(&trial.newest());
}

#[test]
fn any_ranks_that_start_afresh_beside_a_live_job_take_their_seats_in_turn() {
    for places in [&[0, 1, 2][..], &[0, 0, 1, 1], &[0, 0, 1, 2], &[0, 1, 2, 3, 4]] {
        for ranks in 1..1_u32 << places.len() {
            let mut trial = job(places, 1);
            trial.pass(ms(2000));
            for rank in (0..places.len()).filter(|it| ranks >> it & 1 == 1) {
                trial.start_afresh(rank as u32, places[rank]);
            }
            check_succession(&mut trial);
        }
    }
}

#[test]
fn a_host_on_empty_disks_joins_in_time_whether_its_old_ranks_are_dead_hung_or_alive() {
    let fates: [fn(&mut Job, Pid); 3] = [Job::kill, |job, pid| job.set_paused(pid, true), |_, _| {}];
    for (host, fate) in (0..3).flat_map(|host| fates.map(|it| (host, it))) {
        let mut trial = job(&[0, 0, 1, 1, 2, 2], (host + 1) % 3);
        trial.pass(ms(2000));
        let start = trial.now();
        for rank in [2 * host, 2 * host + 1] {
            fate(&mut trial.job, rank);
            trial.start_afresh(rank as u32, 3);
        }
        join_all(&mut trial);
        trial.commit_among(&trial.newest());
        assert!(trial.now() < start + ms(5000), "host {host} took {:?}", trial.now() - start);
    }
}

#[test]
fn a_start_without_a_lease_leaves_a_voter_its_seat_while_another_host_is_lost() {
    let mut trial = job(&[0, 1, 2], 0);
    trial.pass(ms(2000));
    trial.job.net.machines[2].is_down = true;
    trial.job.kill(2);
    trial.start_afresh(1, 3);
    trial.pass(ms(20_000));
    assert_eq!(trial.stop_of(1), None);
    trial.start_afresh(2, 4);
    check_succession(&mut trial);
}

#[test]
fn a_start_that_needs_a_declaration_stops_before_it_has_ousted_the_member() {
    let mut trial = job(&[0, 1], 1);
    trial.pass(ms(2000));
    let newcomer = trial.start_afresh(0, 2);
    trial.pass(ms(5000));
    let Some(Stop::StoresMissing { stores, .. }) = trial.stop_of(newcomer) else {
        panic!("it has not stopped")
    };
    assert_eq!(trial.stop_of(0), None);
    trial.job.declared = Some(stores);
    let declared = trial.start_afresh(0, 2);
    trial.await_join(declared);
    assert_eq!(trial.last_commit(declared), trial.last_commit(0));
}

#[test]
fn hung_members_get_their_seats_back_from_newcomers_that_were_refused() {
    for hung in [[1, 2], [0, 1]] {
        let mut trial = job(&[0, 1, 2, 3, 4], 4);
        trial.pass(ms(2000));
        hung.iter().for_each(|&pid| trial.job.set_paused(pid, true));
        let newcomers = hung.map(|rank| trial.start_afresh(rank as u32, rank));
        trial.pass(ms(10_000));
        assert!(newcomers.iter().all(|&it| matches!(trial.stop_of(it), Some(Stop::StoresMissing { .. }))));
        hung.iter().for_each(|&pid| trial.job.set_paused(pid, false));
        trial.pass(ms(15_000));
        assert!((0..5).all(|pid| misses_nobody(&trial, pid)), "{hung:?}");
    }
}

pub(super) fn misses_nobody(trial: &Trial, pid: Pid) -> bool {
    trial.job.processes[pid].node.as_ref().is_some_and(|it| it.status().unreachable.is_empty())
}

#[test]
fn a_leftover_without_its_voters_gives_way_to_a_new_run() {
    for left in [0, 1, 5] {
        let mut trial = job(&[0, 1, 2, 3, 4, 5], left);
        (0..6).filter(|&it| it != left).for_each(|pid| trial.job.kill(pid));
        trial.pass(ms(2000));
        trial.start_afresh(left as u32, left);
        trial.pass(ms(3000));
        assert_eq!(trial.stop_of(left), Some(Stop::Superseded { rank: Rank(left as u32) }));
    }
}

/// The newcomers meet each other before rank 0 next greets their seed. Gives the members.
fn begin_beside_the_job(permit: Permit, lost: &[usize]) -> (Trial, Vec<Pid>) {
    let mut trial = job(&[0, 1, 2], 0);
    let stores = trial.power_off();
    set_seeds(&mut trial, &[0, 3]);
    let members = trial.start_all_on(&stores);
    join_all(&mut trial);
    trial.pass(ms(1500));
    set_seeds(&mut trial, &[3]);
    trial.job.permit = Some(permit);
    (0..3).for_each(|rank| _ = trial.start_afresh(rank, 3));
    if permit == Permit::Unspent {
        join_all(&mut trial);
    }
    lost.iter().for_each(|&rank| trial.job.kill(members[rank]));
    trial.pass(ms(20_000));
    (trial, members)
}

#[test]
fn a_job_keeps_its_seats_against_ranks_that_meet_unheard_even_if_it_lacks_one() {
    for lost in [&[][..], &[2]] {
        let (trial, members) = begin_beside_the_job(Permit::Lacking, lost);
        assert!(members.iter().all(|&pid| trial.stop_of(pid).is_none()), "the live job has been ousted");
        assert!(!lost.is_empty() || members.iter().all(|&pid| misses_nobody(&trial, pid)));
        assert!(trial.newest().iter().all(|&pid| trial.stop_of(pid) == Some(Stop::NothingToResume)));
    }
}

/// Only a copy of an unused permit lets that history begin.
#[test]
fn a_whole_job_keeps_its_seats_against_a_younger_history() {
    let (trial, members) = begin_beside_the_job(Permit::Unspent, &[]);
    assert!(members.iter().all(|&pid| misses_nobody(&trial, pid)), "the live job has been ousted");
    let stops = Vec::from_iter(trial.newest().into_iter().map(|pid| trial.stop_of(pid)));
    assert!(stops.iter().all(|stop| matches!(stop, Some(Stop::Forked { .. }))), "{stops:?}");
}

#[test]
fn leftovers_that_give_way_to_another_history_name_the_commit_that_it_lacks() {
    let (trial, members) = begin_beside_the_job(Permit::Unspent, &[1, 2]);
    assert_eq!(trial.stop_of(members[0]), Some(Stop::Forked { ranks: vec![Rank(0)], round: Round(1) }));
    assert!(trial.newest().iter().all(|&pid| misses_nobody(&trial, pid)));
}

/// All ranks start afresh at the seed, while all members but one are paused. Says whether those have their seats when they wake.
fn start_at_the_seeds_during_a_pause(awake: usize) -> bool {
    let mut trial = job(&[0, 1, 2], 0);
    let stores = trial.power_off();
    set_seeds(&mut trial, &[3]);
    let members = trial.start_all_on(&stores);
    // A real post needs a handshake, but a simulated one would wait for a paused seed.
    let reserves = vec![crate::net::seed_address(awake)];
    let name_reserves = |job: &mut Job| {
        job.processes.iter_mut().flat_map(|it| &mut it.node).for_each(|it| it.set_contacts(reserves.clone()))
    };
    name_reserves(&mut trial.job);
    join_all(&mut trial);
    name_reserves(&mut trial.job);
    trial.pass(ms(2000));
    let others = || members.iter().filter(|&&it| it != members[awake]);
    others().for_each(|&pid| trial.job.set_paused(pid, true));
    for rank in 0..3 {
        let pid = trial.start_afresh(rank, 3);
        trial.job.processes[pid].node.as_mut().unwrap().await_heirs(ms(20_000));
    }
    trial.pass(ms(10_000));
    assert!(trial.newest().iter().all(|&pid| trial.job.processes[pid].roster.is_none()), "{awake}");
    others().for_each(|&pid| trial.job.set_paused(pid, false));
    trial.pass(ms(15_000));
    others().all(|&pid| misses_nobody(&trial, pid))
}

#[test]
fn one_live_voter_of_a_job_that_has_left_its_seeds_keeps_a_new_history_from_beginning_there() {
    assert!((0..3).all(start_at_the_seeds_during_a_pause), "a paused member has lost its seat");
}

/// So many `ranks` of a job that has left its seed resume, and then all start afresh there.
fn start_at_the_seeds_during_a_resume(ranks: usize) -> Trial {
    let mut trial = job(&[0, 1, 2], 0);
    trial.job.habits.rest_after = Some(Round(0));
    let stores = trial.power_off();
    set_seeds(&mut trial, &[3]);
    let members = trial.start_all_on(&stores[..ranks]);
    for &pid in &members {
        trial.job.processes[pid].node.as_mut().unwrap().set_contacts(vec![crate::net::seed_address(0)]);
    }
    trial.pass(ms(5000));
    trial.job.permit = Some(Permit::Lacking);
    for rank in 0..3 {
        let pid = trial.start_afresh(rank, 3);
        trial.job.processes[pid].node.as_mut().unwrap().await_heirs(ms(20_000));
    }
    trial.pass(ms(10_000));
    trial
}

#[test]
fn seeds_on_empty_stores_join_a_job_that_has_resumed_in_turn_and_keep_its_commit() {
    check_succession(&mut start_at_the_seeds_during_a_resume(3));
}

#[test]
fn seeds_on_empty_stores_begin_no_history_beside_a_job_that_is_resuming() {
    for ranks in [1, 2] {
        let mut trial = start_at_the_seeds_during_a_resume(ranks);
        trial.pass(ms(15_000));
        for pid in trial.newest() {
            assert!(
                !trial.job.processes[pid].caller.has_joined,
                "the job's commit has been dropped in silence"
            );
            assert_eq!(trial.stop_of(pid), Some(Stop::NothingToResume));
        }
    }
}

#[test]
fn a_pause_of_most_voters_within_the_timeout_lets_no_new_history_begin() {
    for awake in 0..3 {
        let scenario = Scenario::clone(&job(&[0, 1, 2], awake).job.scenario);
        let mut trial = Trial::start(Scenario { timeout: ms(10_000), ..scenario }).unwrap();
        trial.commit_among(&trial.newest());
        trial.pass(ms(2000));
        (0..3).filter(|&it| it != awake).for_each(|pid| trial.job.set_paused(pid, true));
        let newcomers = [0, 1, 2].map(|rank| trial.start_afresh(rank, 3));
        trial.pass(ms(9000));
        assert!(newcomers.iter().all(|&pid| trial.job.processes[pid].roster.is_none()), "{awake}");
        assert_eq!(trial.stop_of(awake), None);
    }
}

/// The newcomers meet before they hear of the job, find no history, and so want the stores of all ranks.
#[test]
fn no_launcher_is_called_to_take_back_a_rank_that_the_running_job_has_released() {
    let mut trial = job(&[0, 1, 2], 0);
    let stores = trial.power_off();
    set_seeds(&mut trial, &[3]);
    let members = trial.start_all_on(&stores);
    let name_reserves = |job: &mut Job| {
        let nodes = job.processes.iter_mut().flat_map(|it| &mut it.node);
        nodes.for_each(|it| it.set_contacts(vec![crate::net::seed_address(0)]))
    };
    name_reserves(&mut trial.job);
    join_all(&mut trial);
    name_reserves(&mut trial.job);
    trial.pass(ms(2000));
    let roster = trial.job.processes[members[0]].roster.clone().unwrap();
    members.iter().for_each(|&pid| trial.job.set_paused(pid, true));
    trial.job.permit = Some(Permit::Lacking);
    let newcomers = [0, 1, 2].map(|rank| trial.start_afresh(rank, 3));
    for pid in newcomers {
        trial.job.processes[pid].node.as_mut().unwrap().await_heirs(ms(60_000));
    }
    trial.pass(ms(300));
    // What a new launcher for a member that has stopped does at once, when it has asked the seed, which the new rank 0 has.
    let duty = |trial: &mut Trial, member: &MemberInfo| {
        let mut launcher = Leaseholder::new(Offer::new(1, 1, Purpose::TakeBack), "spare".into());
        launcher.inherit(Process::Member(member.rank, member.incarnation));
        let (now, reply) = (trial.now(), trial.job.offer(0, crate::net::seed_address(3), launcher.offer())?);
        launcher.hear(now, now, &reply);
        launcher.poll(now)
    };
    assert_eq!(duty(&mut trial, &roster.member_infos()[0]), Some(Duty::TakeBack(Rank(0))));
    members.iter().for_each(|&pid| trial.job.set_paused(pid, false));
    let end = trial.now() + ms(30_000);
    while !newcomers.iter().all(|&pid| trial.job.processes[pid].roster.is_some()) {
        assert!(trial.now() < end, "the newcomers have not all joined");
        trial.pass(ms(20));
        for (&pid, member) in members.iter().zip(roster.member_infos()) {
            if trial.stop_of(pid).is_some() {
                assert_ne!(duty(&mut trial, member), Some(Duty::TakeBack(member.rank)));
            }
        }
    }
    check_succession(&mut trial);
}
