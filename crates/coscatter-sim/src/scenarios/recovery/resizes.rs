//! One job that is launched again and again, on any of six machines, in any order and with any number of ranks.
//!
//! A launch ends with a kill of all its ranks, often while it adopts the stores. One judge hears all launches, so a
//! commit that a later one lacks, or a second history, fails the test.

use super::*;
use crate::agenda::Draw;
use crate::disk::Image;
use crate::judge::Judge;
use fastrand::Rng;
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

const MACHINES: usize = 6;

struct Cluster {
    rng: Rng,
    folders: [Rc<RefCell<BTreeMap<Rank, Image>>>; MACHINES],
    judge: Option<Judge>,
    now: Duration,
    /// The machines of the last launch's ranks, if all of them joined, and none has written anything since.
    settled: Option<Vec<usize>>,
    /// The machines that have had a rank which joined. A launch on none of them is a new job.
    used: BTreeSet<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum End {
    Committed,
    CommittedUnasked,
    KilledInAdoption,
    NoMajority,
    BlocksMissing,
}

impl Cluster {
    fn draw_places(&mut self, least: usize) -> Vec<usize> {
        let mut machines = Vec::from_iter(0..MACHINES);
        self.rng.shuffle(&mut machines);
        machines.truncate(self.rng.usize(least..=MACHINES));
        machines.into_iter().flat_map(|machine| vec![machine; self.rng.usize(1..=3)]).collect()
    }

    /// Whether a launch on these machines has what it needs, for certain.
    fn must_go_on(&self, places: &[usize]) -> bool {
        let has_enough = |last: &Vec<usize>| {
            let (topology, is_here) =
                (Topology::new(last), |rank: &Rank| places.contains(&last[rank.index()]));
            2 * topology.voters().into_iter().filter(is_here).count() > topology.voters().len()
                && topology.ranks().all(|rank| is_here(&rank) || topology.partner(rank).iter().any(is_here))
        };
        (0..MACHINES).all(|it| places.contains(&it)) || self.settled.as_ref().is_some_and(has_enough)
    }

    fn contents(&self) -> Vec<impl PartialEq + use<>> {
        let of = |image: &Image| Some((image.id, image.saved.clone()?, image.sealed.clone()));
        self.folders.iter().flat_map(|it| Vec::from_iter(it.borrow().values().filter_map(of))).collect()
    }

    fn launch(&mut self, places: &[usize], may_resize: bool, is_disturbed: bool) -> Result<End> {
        let (before, must_go_on) = (self.contents(), self.must_go_on(places));
        let idle = idle(places.to_vec(), Policy::Adaptive, small_budget_bytes(places.len()));
        let (seed, seeds) = (self.rng.u64(..), vec![places[0]]);
        let mut job = Job::new(
            Scenario { seed, seeds, cells: 500, writes: 40, checkpoint_percent: 30, ..idle },
            setting("RESIZE_TRACE").unwrap_or(0) as u8,
        );
        if let Some(mut judge) = self.judge.take() {
            judge.relaunch(job.scenario.clone());
            job.judge = judge;
        }
        (job.may_resize, job.agenda.now) = (may_resize, self.now + ms(10) + self.rng.any_scale(ms(5000)));
        let own = |(rank, &machine): (u32, &usize)| self.folders[machine].borrow_mut().remove(&Rank(rank));
        for (rank, image) in Vec::from_iter((0..).zip(places).map(own)).into_iter().enumerate() {
            let mut disk = image.map_or_else(|| Disk::empty(&mut self.rng), Disk::of);
            disk.beside = self.folders[places[rank]].clone();
            job.start(Rank(rank as u32), places[rank], disk);
        }
        let mut trial = Trial { job };
        let end = self.run(&mut trial, is_disturbed)?;
        let mut job = trial.job;
        for (rank, &machine) in (0..).map(Rank).zip(places) {
            let pid = job.newest(rank);
            job.kill(pid);
            self.folders[machine].borrow_mut().insert(rank, job.processes[pid].disk.image.clone());
        }
        (self.judge, self.now) = (Some(job.judge), job.agenda.now);
        match end {
            End::Committed | End::CommittedUnasked => {
                self.used.extend(self.settled.insert(places.to_vec()).iter())
            }
            End::KilledInAdoption => self.settled = None,
            End::NoMajority | End::BlocksMissing => {
                ensure!(!must_go_on, "{end:?}, though it has all that it needs");
                ensure!(self.contents() == before, "{end:?}, and it has changed a store");
            }
        }
        Ok(end)
    }

    fn run(&mut self, trial: &mut Trial, is_disturbed: bool) -> Result<End> {
        let size = trial.job.scenario.size() as u32;
        while is_disturbed && self.rng.bool() {
            (trial.job.awaited, trial.job.cued_by) = (Some((Cue::Save, self.rng.u32(..3 * size))), None);
            while trial.job.cued_by.is_none()
                && !has_ended_join(&trial.job)
                && trial.now() < self.now + ms(60_000)
            {
                trial.advance()?;
            }
            if trial.job.cued_by.is_none() {
                break;
            } else if self.rng.bool() {
                return Ok(End::KilledInAdoption);
            }
            let victim = trial.job.newest(Rank(self.rng.u32(..size)));
            trial.job.kill(victim);
            restart(&mut trial.job, victim, Fate::Intact, false);
        }
        trial.until("the join", has_ended_join)?;
        match trial.job.processes.iter().find_map(|it| it.exit.clone()) {
            None => {}
            Some((Exit::Stopped(Stop::NoMajority { .. }), _)) => return Ok(End::NoMajority),
            Some((Exit::Stopped(Stop::BlocksMissing { .. }), _)) => return Ok(End::BlocksMissing),
            Some(other) => anyhow::bail!("a rank has ended with {other:?}"),
        }
        trial.pass_time(ms(500))?;
        self.read_everything(trial)?;
        for _ in 0..self.rng.u32(1..4) {
            let round = trial.call();
            trial.commit(round)?;
        }
        trial.call();
        trial.pass_time(self.rng.up_to(ms(12)))?;
        Ok(if trial.job.may_resize { End::Committed } else { End::CommittedUnasked })
    }

    fn read_everything(&mut self, trial: &mut Trial) -> Result<()> {
        let job = &mut trial.job;
        for rank in (0..job.scenario.size() as u32).map(Rank) {
            let pid = job.newest(rank);
            let caller = &mut job.processes[pid].caller;
            let heard = caller.commit_state.clone();
            ensure!(heard.last_commit() == job.judge.last_commit, "rank {rank} lacks the last commit");
            for record in heard.readable().filter(|it| rank.0 < it.ranks) {
                caller.read(&mut self.rng, &mut job.judge, *record, true);
            }
            caller.restore(&mut self.rng, &job.judge, true);
            job.submit(pid);
        }
        let is_done =
            |job: &Job| job.judge.witnesses.iter().all(|it| !job.processes[it.pid].caller.has_errands());
        trial.until("the reads", is_done).map(drop)
    }
}

fn has_ended_join(job: &Job) -> bool {
    let mut processes = job.judge.witnesses.iter().map(|it| &job.processes[it.pid]);
    processes.clone().any(|it| it.exit.is_some()) || processes.all(|it| it.caller.has_joined)
}

fn setting(name: &str) -> Option<u64> {
    std::env::var(name).ok().map(|it| it.parse().unwrap())
}

fn deal(seed: u64) -> Result<Vec<End>> {
    let (folders, judge, now, settled, used) = Default::default();
    let mut cluster = Cluster { rng: Rng::with_seed(seed), folders, judge, now, settled, used };
    let mut ends = Vec::new();
    for launch in 0..=12 {
        let (mut places, mut may_resize) =
            (cluster.draw_places(if launch == 12 { MACHINES } else { 1 }), launch > 0);
        if let Some(last) = cluster.settled.as_ref().filter(|_| launch < 12 && cluster.rng.one_in(4)) {
            (places, may_resize) = (last.clone(), false);
            cluster.rng.shuffle(&mut places);
        }
        if launch == 0 || places.iter().any(|it| cluster.used.contains(it)) {
            let end = cluster.launch(&places, may_resize, !matches!(launch, 0 | 12));
            ends.push(end.with_context(|| format!("seed {seed}, on {places:?}, after {ends:?}"))?);
        }
    }
    Ok(ends)
}

/// `RESIZE_SEEDS` asks for more seeds, from `RESIZE_SEED` on, and `RESIZE_TRACE=1` shows their steps.
#[test]
fn launches_on_any_machines_and_sizes_keep_every_commit_or_stop_with_nothing_changed() {
    let first = setting("RESIZE_SEED").unwrap_or(0);
    let seeds = first..first + setting("RESIZE_SEEDS").unwrap_or(60);
    let mut counts = BTreeMap::<End, u32>::new();
    seeds.flat_map(|seed| deal(seed).unwrap()).for_each(|end| *counts.entry(end).or_default() += 1);
    println!("{counts:?}");
    assert!(counts.len() == 5 && counts.values().all(|&count| count >= 5), "{counts:?}");
}
