//! A successor that has not joined has taken voters' channels from a process that runs on, and rank 0 calls no roll.

use super::*;
use coscatter_base::{Incarnation, Settings};
use coscatter_channel::{Channels, Lane, Output};
use coscatter_core::node::Event;

/// The last of seven hosts, of which the first five have the voters.
const MOVED: Rank = Rank(6);

#[derive(Clone, Copy)]
enum Speaker {
    Member,
    Successor,
}

/// One frame from a process of the moved rank comes to each of these `voters`.
fn speak(site: &mut Site, speaker: Speaker, voters: &[Pid]) {
    let job = &mut site.trial.job;
    let (roster, &Scenario { job_config, timeout, .. }) =
        (job.processes[1].roster.clone().unwrap(), &*job.scenario);
    let settings = Settings { rank: MOVED, job_config, timeout, estimates: false, planted: None };
    let name = Incarnation(roster.member_infos()[MOVED.index()].incarnation.0 + speaker as u64);
    let mut channels = Channels::new(&settings, name);
    channels.set_roster(ms(0), roster);
    voters.iter().for_each(|&it| channels.send(ms(0), Rank(it as u32), Lane::Control, Default::default()));
    while let Some(output) = channels.poll() {
        if let Output::Send(to, mut frame, _) = output {
            frame.seal();
            job.give(to.index(), Event::Frame(MOVED, frame));
        }
    }
}

fn is_renamed(site: &Site, voter: Pid) -> bool {
    let (process, rank) = (&site.trial.job.processes[voter], Rank(voter as u32));
    process.node.as_ref().unwrap().member_info(rank)
        != Some(&process.roster.as_ref().unwrap().member_infos()[voter])
}

#[test]
fn jammed_voters_keep_their_log_until_rank_0_is_taken_over() {
    for is_silent in [false, true] {
        let mut site = Site::of(7, 1, 2);
        speak(&mut site, Speaker::Successor, &[1, 2, 3, 4]);
        if is_silent {
            site.unplug(0)
        } else {
            site.kill(0)
        }
        // No spare is heard for longer than it takes to find a jam.
        site.trial.call();
        site.trial.pass(ms(6000));
        assert!(!(1..5).any(|it| is_renamed(&site, it)));
        site.commit();
    }
}

/// These voters take new names, just after rank 0 has been paused. So no roll call follows.
fn rename(site: &mut Site, voters: &[Pid]) {
    speak(site, Speaker::Successor, voters);
    speak(site, Speaker::Member, voters);
    site.trial.pass(ms(1900));
    site.trial.job.set_paused(0, true);
    site.trial.pass(ms(200));
    speak(site, Speaker::Member, voters);
    site.trial.pass(ms(50));
    assert!(voters.iter().all(|&it| is_renamed(site, it)));
}

#[test]
fn voters_that_have_left_the_log_for_a_jam_vote_for_the_takeover_of_rank_0() {
    let mut site = Site::of(7, 1, 2);
    rename(&mut site, &[1, 2, 3]);
    site.kill(0);
    site.commit();
}

#[test]
fn such_a_voter_keeps_no_launcher_from_taking_back_a_rank_whose_successor_has_died() {
    let mut site = Site::of(7, 1, 1);
    let host = site.trial.job.scenario.host_name(5);
    site.drain = Some(Offer::new(99, 0, Purpose::Drain { host, at_once: true }));
    site.launchers[7].load_time = Some(ms(100));
    site.await_grants(7, 1);
    site.drain = None;
    site.exactly_until("the successor", |site| site.trial.job.newest(Rank(5)) != 5);
    let successor = site.trial.job.newest(Rank(5));
    site.trial.job.processes[successor].disk.stall = ms(5000);
    site.until("the old process to stop", |site| !site.runs(5));
    site.kill(7);
    rename(&mut site, &[1]);
    site.until("the rank to be taken back", |site| site.trial.job.newest(Rank(5)) != successor);
    site.trial.job.set_paused(0, false);
    site.commit();
}
