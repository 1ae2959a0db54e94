//! When the umpire lets a newer process yield to an older one, in a membership change that is held up.

use crate::agenda::Pid;
use crate::job::Exit;
use crate::net::MemberInfos;
use crate::scenarios::recovery::job;
use crate::scenarios::*;
use crate::umpire::Umpire;
use coscatter_base::Stop;

const SUPERSEDED: Exit = Exit::Stopped(Stop::Superseded { rank: Rank(1) });

/// Two processes of rank 1 start `gap` apart, with clocks that are wrong by `skews`. The newer one is paused.
/// The older is on every rank's roster, and if `is_saved` on rank 0's disk. Then rank 2 is paused, so no epoch begins.
fn hold_up_an_epoch(gap: Duration, skews: [Duration; 2], is_saved: bool) -> (Trial, Pid) {
    let mut trial = job(&[0, 1, 2], 0);
    trial.job.kill(1);
    trial.job.kill(2);
    trial.skew(skews[0]);
    let older = trial.start_afresh(1, 1);
    trial.pass(gap);
    trial.skew(skews[1]);
    let newer = trial.start_afresh(1, 3);
    trial.job.set_paused(newer, true);
    restart(&mut trial.job, 2, Fate::Intact, false);
    let last = trial.job.newest(Rank(2));
    let is_listed =
        |job: &Job| job.processes.member_info(last, Rank(1)) == job.processes.member_info(older, Rank(1));
    trial.step_until(|job| is_listed(job) && job.is_saved_as_member(older) == is_saved);
    trial.job.set_paused(last, true);
    trial.pass(ms(100));
    assert!(trial.job.processes[older].roster.is_none());
    assert_eq!(trial.job.is_saved_as_member(older), is_saved);
    (trial, newer)
}

#[test]
fn wall_clocks_may_order_close_starts_once_an_epoch_is_saved_though_it_has_not_begun() {
    let (mut trial, newer) = hold_up_an_epoch(ms(0), [ms(1 << 30), ms(0)], true);
    trial.job.set_paused(newer, false);
    trial.until("a stop", |job| job.processes[newer].node.is_none()).unwrap();
    assert_eq!(trial.job.processes[newer].exit.as_ref().unwrap().0, SUPERSEDED);
    Umpire::new(&mut trial.job).attend(&mut trial.job, true).unwrap();
    assert!(trial.job.newest(Rank(1)) > newer);
}

#[test]
fn a_newer_process_that_yields_to_no_member_or_a_second_later_or_against_the_clocks_is_caught() {
    let (reversed, in_order) = ([ms(1 << 30), ms(0)], [ms(0), ms(1 << 30)]);
    for (gap, skews, is_saved) in
        [(ms(0), reversed, false), (ms(1000), reversed, true), (ms(0), in_order, true)]
    {
        let (Trial { mut job }, newer) = hold_up_an_epoch(gap, skews, is_saved);
        job.kill(newer);
        job.processes[newer].exit = Some((SUPERSEDED, job.agenda.now));
        let error = Umpire::new(&mut job).attend(&mut job, true).unwrap_err();
        assert!(format!("{error:#}").contains("stopped without cause"), "{error:#}");
    }
}
