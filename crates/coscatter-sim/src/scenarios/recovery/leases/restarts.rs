//! Ranks restart while a return or a drain is under way.

use super::*;

/// Host 1 of three returns. Its rank 2 has shut out the spare's, and its rank 3 loads for so much longer.
fn begin_uneven_return(seed_host: usize, delay: Duration) -> Site {
    let mut site = Site::with(3, 2, 1, |it| Scenario { seeds: vec![seed_host], ..it });
    site.replace(1);
    let old = site.trial.job.newest(Rank(2));
    site.run_again(1, ms(100));
    site.await_grants(1, 1);
    site.launchers[1].delay(Rank(3), delay);
    site.until("the successor", |site| !site.runs(old));
    site.pass(ms(1000));
    site
}

#[test]
fn a_job_goes_on_after_ranks_have_crashed_in_a_return_that_outlasts_its_lease() {
    let mut site = begin_uneven_return(0, ms(30_000));
    [4, 5].into_iter().for_each(|it| site.restart(Rank(it)));
    site.commit();
    site.await_return(1);
    site.assert_no_stops();
}

#[test]
fn a_return_gives_way_to_the_only_seeds_host_that_restarts_on_an_empty_disk() {
    let mut site = begin_uneven_return(2, ms(1500));
    let old = site.trial.job.newest(Rank(3));
    site.exactly_until("the late rank", |site| site.trial.job.newest(Rank(3)) != old);
    site.reimage(2);
    site.pass(ms(10_000));
    site.assert_no_stops();
    site.await_return(1);
}

#[test]
fn a_drain_moves_the_whole_host_though_a_rank_has_restarted_since_its_command_spoke() {
    let (mut site, spare) = (Site::of(5, 2, 1), 5);
    let host = site.trial.job.scenario.host_name(4);
    site.launchers[spare].has_ended = true;
    site.drain = Some(Offer::new(99, 0, Purpose::Drain { host, at_once: true }));
    site.pass(ms(500));
    site.drain = None;
    site.restart(Rank(8));
    site.commit();
    site.launchers[spare].has_ended = false;
    site.until("the move", |site| site.machine_of(9) == Some(spare));
    assert_eq!(site.machine_of(8), Some(spare));
}
