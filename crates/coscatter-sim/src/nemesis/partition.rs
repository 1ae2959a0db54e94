//! Partitions, one at a time. Most heal within moments of the first verdict on either side.

use super::{Nemesis, Step};
use crate::agenda::{Draw, ms};
use crate::job::Job;
use crate::net::Cut;
use coscatter_base::{Rank, Round, Topology};
use std::collections::BTreeSet;

impl Nemesis {
    /// Splits the machines in two, and tells the judge which side has most voters, if one has.
    pub(super) fn partition(&mut self, job: &mut Job) {
        if job.judge.witnesses.iter().any(|witness| witness.committed == Round(0)) {
            return self.plan(job, ms(500), Step::Aim);
        }
        let (scenario, rng) = (job.scenario.clone(), &mut job.agenda.rng);
        let (odds, lone) = (rng.pick(&[2, 4, 100]), rng.pick(&scenario.places));
        let (near, far) = (0..job.net.machines.len()).partition(|&it| it == lone || rng.one_in(odds));
        let cut = Cut { sides: [near, far], one_way: rng.one_in(4), refuses: rng.one_in(4) };
        let lasts = match rng.u32(..4) {
            0 => rng.up_to(3 * scenario.timeout),
            // A refused dial is judged long before a silence is.
            1 if cut.refuses => rng.up_to(ms(7000)),
            _ => scenario.timeout + rng.up_to(ms(2000)),
        };
        let topology = Topology::new(&scenario.places);
        let ranks = |side: &Vec<usize>| -> BTreeSet<Rank> {
            topology.ranks().filter(|rank| side.contains(&scenario.places[rank.index()])).collect()
        };
        let voters = topology.voters();
        let has_most =
            |side: &BTreeSet<Rank>| 2 * voters.iter().filter(|it| side.contains(it)).count() > voters.len();
        job.judge.blameless = cut.sides.iter().map(ranks).find(has_most).unwrap_or_default();
        job.say(1, || format!("nemesis: {cut:?} for {lasts:?}, sparing {:?}", job.judge.blameless));
        job.net.cuts.push(cut.clone());
        (self.left, self.struck) = (self.left - 1, self.struck + 1);
        self.plan(job, lasts, Step::Heal(cut));
        self.plan(job, lasts, Step::Reunite(Round(0)));
    }

    /// The next partition waits until TCP has recovered from this one, and a later round has committed everywhere.
    pub(super) fn reunite(&mut self, job: &mut Job, mut after: Round) {
        if job.agenda.now <= job.net.settled_at {
            after = job.judge.witnesses.iter().map(|it| it.decided).max().unwrap_or_default().next();
        }
        // A job that never commits again is for the umpire to report.
        if job.agenda.now > job.net.settled_at + ms(60_000) {
            return;
        }
        let is_over = job.judge.witnesses.iter().all(|witness| witness.committed > after);
        self.plan(job, ms(100), if is_over { Step::Aim } else { Step::Reunite(after) });
    }
}
