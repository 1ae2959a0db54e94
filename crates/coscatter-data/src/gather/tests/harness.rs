//! A job of gathers without nodes, with a real survey and plan. A seed decides who lags, when links have room, and when the plan comes.

use crate::flow::conditions::Conditions;
use crate::plan::{LinkSpeed, Plan};
use crate::workspace::Workspace;
use crate::{ExchangeError, Gather, Intent, Report};
use bytemuck::{cast_slice, cast_slice_mut};
use bytes::Bytes;
use coscatter_base::{
    Cells, Durability, EpochId, Gathering, HostName, Incarnation, JobConfig, Layout, MemberInfo, Policy,
    Rank, Roster, Round, Settings, Spec, Stats, Topology, Type, Values, ValuesMut, mix,
};
use coscatter_channel::{Buffers, HEADER_BYTES, Lane, Topic};
use coscatter_os::Region;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

const ROUND: Round = Round(1);

#[derive(Clone, Copy, Debug)]
pub struct Job {
    pub ranks: u32,
    /// By rank: its host, and the number of its indices.
    pub host: fn(u32) -> u32,
    pub reads: fn(u32) -> u64,
    pub cells: u64,
    pub components: u32,
    pub ty: Type,
    /// Makes a cell from the reading rank and random bits.
    pub aim: fn(&Job, u32, u64) -> u64,
    /// Makes a value's bits from random ones.
    pub bits: fn(u64) -> u64,
    pub budget_bytes: u64,
    pub policy: Policy,
    pub may_start_early: bool,
    /// None if that changes all the time.
    pub link_is_fast: Option<bool>,
    pub seed: u64,
}

/// A caller's arrays, with room for values of any type.
struct Arrays {
    ty: Type,
    cells: Vec<u64>,
    block: (Vec<u64>, usize),
    output: (Vec<u64>, usize),
}

macro_rules! typed {
    ($ty:expr, $kind:ident, $values:expr) => {
        match $ty {
            Type::F32 => $kind::F32($values),
            Type::F64 => $kind::F64($values),
            Type::I32 => $kind::I32($values),
            Type::I64 => $kind::I64($values),
            Type::U32 => $kind::U32($values),
            Type::U64 => $kind::U64($values),
        }
    };
}

impl Gathering for Arrays {
    fn cells(&self) -> Cells<'_> {
        Cells::U64(&self.cells)
    }

    fn first_index(&self) -> u64 {
        0
    }

    fn block(&self) -> Values<'_> {
        typed!(self.ty, Values, &cast_slice(&self.block.0)[..self.block.1])
    }

    fn parts(&mut self) -> (Cells<'_>, Values<'_>, ValuesMut<'_>) {
        (
            Cells::U64(&self.cells),
            typed!(self.ty, Values, &cast_slice(&self.block.0)[..self.block.1]),
            typed!(self.ty, ValuesMut, &mut cast_slice_mut(&mut self.output.0)[..self.output.1]),
        )
    }
}

impl Job {
    pub fn job_config(&self) -> JobConfig {
        let Job { ranks: size, budget_bytes, policy, .. } = *self;
        JobConfig { size, budget_bytes, durability: Durability::Bare, keep: 2, policy }
    }

    pub fn layout(&self) -> Layout {
        Layout::blocks(self.cells, self.ranks as usize).with_components(self.components)
    }

    pub fn indices(&self, rank: u32) -> impl Iterator<Item = u64> {
        let salt = mix(self.seed << 16 | u64::from(rank));
        (0..(self.reads)(rank)).map(move |n| (self.aim)(self, rank, mix(salt ^ n)) % self.cells)
    }

    fn values(&self, cells: impl Iterator<Item = u64>) -> Vec<u8> {
        let (components, mut bytes) = (u64::from(self.components), Vec::new());
        for value in cells.flat_map(|cell| cell * components..(cell + 1) * components) {
            bytes.extend_from_slice(&(self.bits)(mix(value + 1)).to_ne_bytes()[..self.ty.bytes()]);
        }
        bytes
    }

    fn arrays(&self, rank: u32) -> Arrays {
        let (cells, bytes) =
            (Vec::from_iter(self.indices(rank)), self.values(self.layout().block(rank as usize)));
        let (mut block, values) = (vec![0; bytes.len().div_ceil(8)], cells.len() * self.components as usize);
        cast_slice_mut(&mut block)[..bytes.len()].copy_from_slice(&bytes);
        Arrays {
            ty: self.ty,
            cells,
            block: (block, bytes.len() / self.ty.bytes()),
            output: (vec![0; values], values),
        }
    }

    /// By host: the distinct cells of other hosts that it reads, and those of its own that others read.
    pub fn distinct_cells(&self) -> Vec<[u64; 2]> {
        let (topology, layout) = (Topology::new((0..self.ranks).map(self.host)), self.layout());
        let host = |rank: usize| topology.host(Rank(rank as u32)).index();
        // By cell: a bit for each host that reads it.
        let (mut readers, mut counts) = (vec![0u64; self.cells as usize], vec![[0; 2]; topology.hosts()]);
        for rank in 0..self.ranks {
            self.indices(rank).for_each(|cell| readers[cell as usize] |= 1 << host(rank as usize));
        }
        for (cell, readers) in (0..).zip(readers) {
            let owner = host(layout.owner(cell).unwrap());
            let others = readers & !(1 << owner);
            counts[owner][1] += u64::from(others != 0);
            counts.iter_mut().enumerate().for_each(|(host, count)| count[0] += others >> host & 1);
        }
        counts
    }

    pub fn start(&self) -> Running {
        let (job_config, layout) = (self.job_config(), self.layout());
        let member_info = |rank: u32| MemberInfo {
            rank: Rank(rank),
            incarnation: Incarnation(1),
            address: ([127, 0, 0, 1], 1).into(),
            host: HostName { name: String::new(), machine: (self.host)(rank).into(), domain: None },
            networks: Vec::new(),
            store: 0,
            job_config,
        };
        let roster = Arc::new(Roster::new((0..self.ranks).map(member_info).collect()).unwrap());
        let member = |rank| {
            let settings = Settings {
                rank: Rank(rank),
                job_config,
                timeout: Duration::MAX,
                estimates: false,
                planted: None,
            };
            let pool = Arc::new(Region::anonymous(job_config.staging_bytes()).unwrap());
            let mut workspace = Workspace::new(pool, Buffers::new(&job_config));
            let call = (Spec::of_gather(&layout, self.ty, 0), &layout, Box::new(self.arrays(rank)) as _);
            let (job, name) = ((&settings, roster.clone()), (EpochId(1), ROUND));
            let gather = Gather::new(job, name, (call, self.may_start_early), None, &mut workspace).unwrap();
            Member { gather, workspace, report: None, inbox: BTreeMap::new(), is_idle: false }
        };
        Running {
            job: *self,
            members: (0..self.ranks).map(member).collect(),
            link_bytes: vec![[0; 2]; roster.topology().hosts()],
            roster,
            plan: None,
            random: mix(self.seed),
            longest_on_a_link: 0,
            pairs: BTreeSet::new(),
        }
    }

    /// Runs a round, checks it, and gives each rank's counts.
    pub fn run(&self) -> Vec<Stats> {
        self.start().finish()
    }
}

pub struct Member {
    pub gather: Gather,
    workspace: Workspace,
    report: Option<Report>,
    /// What is on its way here, by sender. Control can overtake bulk.
    inbox: BTreeMap<(Rank, bool), VecDeque<Bytes>>,
    /// Its last turn did nothing, and nothing has happened to it since. So it gets no turn, as in an engine.
    is_idle: bool,
}

pub struct Running {
    job: Job,
    pub members: Vec<Member>,
    roster: Arc<Roster>,
    /// With whether any rank has asked for it.
    plan: Option<(Plan, bool)>,
    random: u64,
    /// By host: the bytes of the frames that it has sent and received.
    pub link_bytes: Vec<[u64; 2]>,
    pub longest_on_a_link: usize,
    /// The senders and receivers of messages between hosts.
    pub pairs: BTreeSet<(Rank, Rank)>,
}

/// What a test does to each message that is sent, without its address, and to the job.
pub type Meddler<'a> = &'a mut dyn FnMut(&mut Running, &mut Bytes);

impl Running {
    pub fn below(&mut self, bound: u64) -> u64 {
        self.random = self.random.wrapping_add(1);
        mix(self.random) % bound
    }

    /// Runs until nobody has anything to do, or a rank stops. A quarter of the ranks at a time are held up for long.
    pub fn settle(&mut self, meddle: Meddler) -> Result<(), ExchangeError> {
        let (ranks, seed) = (u64::from(self.job.ranks), self.job.seed);
        for turn in 0..20_000_000 {
            let (at, period) = (self.below(ranks), turn / (ranks << (2 + seed % 7)));
            if self.members[at as usize].is_idle {
                if self.members.iter().all(|member| member.is_idle) {
                    return Ok(());
                }
            } else if !mix(mix(seed << 32 | period) ^ at).is_multiple_of(4) {
                self.take_turn(Rank(at as u32), meddle)?;
            }
        }
        panic!("{:?} is spinning", self.job);
    }

    pub fn take_turn(&mut self, me: Rank, meddle: Meddler) -> Result<(), ExchangeError> {
        let (is_late, toss) = (self.below(3) > 0, self.below(2) == 0);
        let gather = &mut self.members[me.index()].gather;
        let plan = self.plan.as_ref().filter(|(_, is_needed)| *is_needed && !gather.is_planned());
        let mut is_busy = plan.is_some();
        plan.filter(|_| !is_late).map_or(Ok(()), |(plan, _)| gather.follow(plan))?;
        for (key @ (from, _), mut queue) in std::mem::take(&mut self.members[me.index()].inbox) {
            let count =
                if self.below(2) == 0 { queue.len() } else { self.below(queue.len() as u64 + 1) as usize };
            let member = &mut self.members[me.index()];
            queue.drain(..count).try_for_each(|message| member.gather.handle(from, &message))?;
            member.inbox.extend(Some((key, queue)).filter(|(_, queue)| !queue.is_empty()));
            is_busy = true;
        }
        let link_is_fast = self.job.link_is_fast.unwrap_or(toss);
        let Member { gather, workspace, report, .. } = &mut self.members[me.index()];
        is_busy |= gather.work(
            workspace,
            Conditions {
                link_is_fast,
                is_known_fast: link_is_fast,
                window_bytes: self.job.job_config().flight_bytes().min(300_000),
                can_report: true,
                near_unacked_bytes: 0,
            },
        )?;
        if let Some(source_report) = gather.take_source_report() {
            *report = Some(Report::called(me, Intent::gather(gather.call().0), source_report));
            if self.members.iter().all(|member| member.report.is_some()) {
                self.make_plan();
                is_busy = true;
            }
        }
        let mut room = [0, 1 + self.below(8), u64::MAX][self.below(3) as usize];
        while let Some((to, lane, message)) = self.members[me.index()].gather.poll(room as usize) {
            (room, is_busy) = (room.saturating_sub(1), true);
            let [from_host, to_host] = [me, to].map(|rank| self.roster.topology().host(rank).index());
            if from_host != to_host {
                self.link_bytes[from_host][0] += (HEADER_BYTES + message.len()) as u64;
                self.link_bytes[to_host][1] += (HEADER_BYTES + message.len()) as u64;
                self.longest_on_a_link = self.longest_on_a_link.max(message.len());
                self.pairs.insert((me, to));
            }
            let (_, mut body) = Topic::read(&message)?;
            meddle(self, &mut body);
            let member = &mut self.members[to.index()];
            member.inbox.entry((me, lane == Lane::Bulk)).or_default().push_back(body);
            member.is_idle = false;
        }
        self.members[me.index()].is_idle = !is_busy && room > 0;
        Ok(())
    }

    /// The report of a rank's subtree.
    fn survey(&mut self, rank: Rank) -> Report {
        let (roster, mut report) = (self.roster.clone(), self.members[rank.index()].report.take().unwrap());
        roster.topology().children(rank).into_iter().for_each(|child| report.merge(self.survey(child)));
        report.conclude(rank, ROUND, Some(&self.job.layout()), roster.topology());
        report
    }

    fn make_plan(&mut self) {
        let (report, sweep_cells) = (self.survey(Rank(0)), self.members[0].gather.sweep_cells());
        let (is_needed, summary) = (report.needs_plan, report.into_summary());
        let cells = (&self.job.layout(), sweep_cells);
        let mut plan =
            Plan::new(&self.job.job_config(), (&summary, Default::default()), cells, self.roster.topology());
        let is_fast = self.job.link_is_fast.unwrap_or(mix(!self.job.seed) % 2 == 1);
        plan.link = Some(if is_fast { LinkSpeed::Fast } else { LinkSpeed::Slow });
        self.plan = Some((plan, is_needed));
        self.members.iter_mut().for_each(|member| member.is_idle = false);
    }

    /// Runs the round to its end, checks every value, and gives the counts.
    pub fn finish(mut self) -> Vec<Stats> {
        let job = self.job;
        self.settle(&mut |_, _| {}).unwrap_or_else(|trouble| panic!("{job:?} stops: {trouble:?}"));
        let end = |(rank, Member { mut gather, mut workspace, .. })| {
            assert!(gather.is_done(), "{job:?} is jammed");
            let output = gather.arrays.as_mut().unwrap().output().bytes();
            assert!(output == job.values(job.indices(rank)), "{job:?} gives rank {rank} a wrong answer");
            gather.end(&mut workspace)
        };
        (0..).zip(self.members).map(end).collect()
    }
}
