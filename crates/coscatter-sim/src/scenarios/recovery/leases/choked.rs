//! A host that still answers, but can't carry bulk, is taken over as a silent one is.

use super::*;
use crate::net::{Flaw, Losses};

fn time_to_replace(hosts: usize, ranks: u32, host: usize, is_inward: bool) -> Duration {
    let mut site = Site::with(hosts, ranks, 1, |it| Scenario {
        timeout: ms(10_000),
        cells: 50_000,
        writes: 3000,
        inputs: Inputs::Shoreline,
        ..it
    });
    let job = &mut site.trial.job;
    let mut sides = [vec![host], Vec::from_iter((0..job.net.machines.len()).filter(|&it| it != host))];
    sides.rotate_left(usize::from(is_inward));
    let on = Cut { sides, one_way: true, refuses: false };
    job.net.flaws.push(Flaw { on, loses: Losses::LongerThan(1500) });
    let its = ranks as usize * host..ranks as usize * (host + 1);
    job.judge.blameless =
        (0..hosts as u32 * ranks).map(Rank).filter(|it| !its.contains(&it.index())).collect();
    let took = site.commit();
    assert!(its.clone().all(|rank| site.machine_of(rank) == Some(hosts)));
    site.until("its ranks to stop", |site| !its.clone().any(|pid| site.runs(pid)));
    took
}

/// The round fails within the timeout and 12 s, and a restart has 5 s.
#[test]
fn a_spare_takes_over_a_host_that_drops_long_packets() {
    let mut times = Vec::new();
    for (hosts, ranks, host) in [(4, 2, 0), (4, 2, 3), (6, 1, 0), (6, 1, 5), (7, 3, 1), (7, 3, 6)] {
        times.extend([true, false].map(|is_inward| time_to_replace(hosts, ranks, host, is_inward)));
    }
    assert!(times.iter().all(|&took| took < ms(27_000)), "{times:.1?}");
}
