//! A job of exchanges without nodes. A seed decides who lags, when links have room, and when the plan comes.

use crate::ExchangeError;
use crate::combine::{Block, Element};
use crate::flow::conditions::Conditions;
use crate::flow::message::Message;
use crate::pattern::Pattern;
use crate::plan::{LinkSpeed, Plan, Summary};
use crate::scatter::{Exchange, ScatterCall};
use crate::workspace::Workspace;
use bytes::Bytes;
use coscatter_base::{
    Bug, Cells, Durability, EpochId, Host, HostName, Incarnation, Input, JobConfig, Layout, MemberInfo, Op,
    Policy, Rank, Roster, Round, Settings, Spec, SpillRequest, Stats, Type, Writes, mix,
};
use coscatter_channel::{Buffers, Lane, Topic};
use coscatter_os::Region;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

/// A job that takes more turns than this is spinning.
const MOST_TURNS: u64 = 20_000_000;

#[derive(Clone, Copy, Debug)]
pub enum Link {
    Slow,
    Fast,
    /// Each turn before the plan has another guess, and the seed picks the verdict.
    Changing,
}

#[derive(Clone, Copy, Debug)]
pub struct Job {
    pub ranks: u32,
    /// By rank: its host, and the number of its writes.
    pub host: fn(u32) -> u32,
    pub writes: fn(u32) -> u64,
    pub cells: u64,
    /// Makes a cell from a write's position and random bits.
    pub aim: fn(u64, u64) -> u64,
    /// Each write is followed by one from so many binades, which another rank cancels.
    pub binades: u64,
    /// Whether it is no sum, but finds each cell's least term, with the term's complement as its payload.
    pub has_pairs: bool,
    pub budget_bytes: u64,
    pub durability: Durability,
    /// Whether the plan deals the blocks out, if a rank asks for one.
    pub moves: bool,
    /// What the ranks take the policy to be. Under `Dealt` all writes go through the pool.
    pub policy: Policy,
    pub may_start_early: bool,
    pub link: Link,
    pub planted: Option<Bug>,
    pub seed: u64,
}

pub struct Held(pub Vec<u64>, pub Vec<f64>);

impl Input for Held {
    fn writes(&self) -> Writes<'_> {
        Writes { cells: Cells::U64(&self.0), values: f64::values(&self.1), first_index: 0 }
    }
}

impl Job {
    pub fn job_config(&self) -> JobConfig {
        let Job { ranks: size, budget_bytes, durability, policy, .. } = *self;
        JobConfig { size, budget_bytes, durability, keep: 2, policy }
    }

    pub fn layout(&self) -> Layout {
        Layout::blocks(self.cells, self.ranks as usize).with_components(1 + u32::from(self.has_pairs))
    }

    /// Cells, and whole numbers of 50 bits: so sums need rounding, and 128-bit integers can check them.
    fn terms_of(&self, rank: u32) -> impl Iterator<Item = (u64, u64)> {
        let salt = mix(self.seed << 16 | u64::from(rank));
        (0..(self.writes)(rank))
            .map(move |n| ((self.aim)(n, mix(salt ^ n)) % self.cells, mix(!salt ^ n) >> 14))
    }

    pub fn input(&self, rank: u32) -> Held {
        let wide = |bits: u64| f64::from_bits((1024 - self.binades / 2 + bits % self.binades) << 52 | bits);
        let mut held = Held(Vec::new(), Vec::new());
        for (cell, bits) in self.terms_of(rank) {
            held.extend([(cell, bits as f64)]);
            held.1.extend(self.has_pairs.then(|| f64::from_bits(!bits)));
            held.extend((self.binades > 0).then(|| (cell, wide(bits))));
        }
        if self.binades > 0 {
            held.extend(
                self.terms_of((rank + self.ranks / 2) % self.ranks).map(|(cell, bits)| (cell, -wide(bits))),
            );
        }
        held
    }

    /// The touched cells in order, with the bits of their sums.
    fn answer(&self) -> Vec<(u64, u64)> {
        let mut terms: Vec<_> = (0..self.ranks).flat_map(|rank| self.terms_of(rank)).collect();
        terms.sort_unstable();
        if self.has_pairs {
            terms.dedup_by_key(|&mut (cell, _)| cell);
            return terms
                .into_iter()
                .flat_map(|(cell, it)| [(cell, (it as f64).to_bits()), (cell, !it)])
                .collect();
        }
        let sum = |same: &[(u64, u64)]| same.iter().map(|&(_, term)| u128::from(term)).sum::<u128>() as f64;
        terms.chunk_by(|a, b| a.0 == b.0).map(|same| (same[0].0, sum(same).to_bits())).collect()
    }

    pub fn workspaces(&self) -> Vec<Workspace> {
        let pool = || Arc::new(Region::anonymous(self.job_config().staging_bytes()).unwrap());
        (0..self.ranks).map(|_| Workspace::new(pool(), Buffers::new(&self.job_config()))).collect()
    }

    pub fn start(&self) -> Running {
        Running::new(*self, self.workspaces(), |rank| Box::new(self.input(rank)))
    }

    /// The same, with the first use of a pattern in place of each rank's indices.
    pub fn start_pattern(&self) -> Running {
        Running::with_patterns(*self, self.workspaces(), |rank| {
            let (Held(cells, values), host) = (self.input(rank), Host((self.host)(rank)));
            let pattern = Pattern::new((&self.job_config(), host), &self.layout(), Cells::U64(&cells), 0);
            (Box::new(Held(Vec::new(), values)), Some(Arc::new(pattern)))
        })
    }

    /// Runs a round, checks it, and gives each rank's counts.
    pub fn run(&self) -> Vec<Stats> {
        self.start().finish().0
    }
}

impl Held {
    fn extend(&mut self, writes: impl IntoIterator<Item = (u64, f64)>) {
        writes.into_iter().for_each(|(cell, value)| (self.0.push(cell), self.1.push(value)).0);
    }
}

pub struct Member {
    pub exchange: Exchange,
    pub workspace: Workspace,
    /// What is on its way here, by sender. Control can overtake bulk.
    inbox: BTreeMap<(Rank, bool), VecDeque<Bytes>>,
    /// Messages under routes that it does not know yet.
    early: Vec<(Rank, Bytes)>,
    /// Its last turn did nothing, and nothing has happened to it since. So it gets no turn, as in an engine.
    pub is_idle: bool,
    /// The records on its disk, by where they begin.
    pub spilled: BTreeMap<u64, Bytes>,
}

pub struct Running {
    pub job: Job,
    pub members: Vec<Member>,
    roster: Arc<Roster>,
    /// The plan is made once no report is awaited.
    pub awaited: u32,
    needs_plan: bool,
    pub plan: Plan,
    /// A rank whose link has no room for any bulk.
    pub stalled: Option<Rank>,
    /// One that takes no turns.
    pub stopped: Option<Rank>,
    random: u64,
    /// Whose turn it is.
    pub turn: Rank,
    /// The senders and receivers of entries between hosts.
    pub pairs: BTreeSet<(Rank, Rank)>,
    pub messages_of_entries: usize,
    /// Who has asked whom for room, in order.
    pub asks: Vec<(Rank, Rank)>,
    /// Those of results.
    pub result_pairs: BTreeSet<(Rank, Rank)>,
    /// The most bytes of entries that were ever on their way from one aggregator to one merger.
    pub most_in_flight: usize,
    /// By reader and then by source: a mapping of the source's pool. Without one, a reader uses the source's own.
    pub views: Vec<Vec<Arc<Region>>>,
}

fn entry_bytes(message: &Bytes) -> usize {
    match Topic::read(message).and_then(|(_, body)| Message::read(&body)) {
        Ok((Message::Bundles(_) | Message::Data(_) | Message::Forwarded | Message::Relay, records)) => {
            records.len()
        }
        _ => 0,
    }
}

/// What a test does to each message that is sent, without its address, and to the job.
pub type Meddler<'a> = &'a mut dyn FnMut(&mut Running, &mut Bytes);

impl Running {
    pub fn new(job: Job, workspaces: Vec<Workspace>, input: impl Fn(u32) -> Box<dyn Input>) -> Running {
        Running::with_patterns(job, workspaces, |rank| (input(rank), None))
    }

    fn with_patterns(
        job: Job,
        workspaces: Vec<Workspace>,
        call: impl Fn(u32) -> (Box<dyn Input>, Option<Arc<Pattern>>),
    ) -> Running {
        let job_config = job.job_config();
        let member_info = |rank: u32| MemberInfo {
            rank: Rank(rank),
            incarnation: Incarnation(1),
            address: ([127, 0, 0, 1], 1).into(),
            host: HostName { name: String::new(), machine: (job.host)(rank).into(), domain: None },
            networks: Vec::new(),
            store: 0,
            job_config,
        };
        let roster = Arc::new(Roster::new((0..job.ranks).map(member_info).collect()).unwrap());
        let member = |(rank, mut workspace): (u32, Workspace)| {
            workspace.follows_wide_round = coscatter_base::mix(job.seed) & 1 == 1;
            let (timeout, layout) = (Duration::MAX, job.layout());
            let settings =
                Settings { rank: Rank(rank), job_config, timeout, estimates: false, planted: job.planted };
            let (input, pattern) = call(rank);
            let deposit = ScatterCall {
                spec: Spec::new(&layout, if job.has_pairs { Op::MinLoc } else { Op::Sum }, Type::F64, 0, 0),
                layout,
                input,
                pattern,
            };
            let (name, call) = ((EpochId(1), Round(1)), (deposit, job.may_start_early));
            let exchange = Exchange::new((&settings, roster.clone()), name, call, &mut workspace).unwrap();
            Member {
                exchange,
                workspace,
                inbox: BTreeMap::new(),
                early: Vec::new(),
                is_idle: false,
                spilled: BTreeMap::new(),
            }
        };
        let members = (0..).zip(workspaces).map(member).collect();
        let job_config =
            JobConfig { policy: if job.moves { Policy::Dealt } else { Policy::Direct }, ..job_config };
        let mut plan = Plan::new(
            &job_config,
            (&Summary::default(), Default::default()),
            (&job.layout(), u64::MAX),
            roster.topology(),
        );
        plan.link = Some(match job.link {
            Link::Slow => LinkSpeed::Slow,
            Link::Fast => LinkSpeed::Fast,
            Link::Changing => [LinkSpeed::Slow, LinkSpeed::Fast][(mix(!job.seed) % 2) as usize],
        });
        let (awaited, random, pairs) = (job.ranks, mix(job.seed), BTreeSet::new());
        Running {
            job,
            members,
            roster,
            awaited,
            needs_plan: false,
            plan,
            stalled: None,
            stopped: None,
            asks: Vec::new(),
            random,
            turn: Rank(0),
            pairs,
            messages_of_entries: 0,
            result_pairs: BTreeSet::new(),
            most_in_flight: 0,
            views: Vec::new(),
        }
    }

    pub fn into_contexts(self) -> Vec<crate::flow::context::Context> {
        self.members.into_iter().map(|member| member.exchange.context).collect()
    }

    pub fn below(&mut self, bound: u64) -> u64 {
        self.random = self.random.wrapping_add(1);
        mix(self.random) % bound
    }

    /// Runs until nobody has anything to do, or a rank stops. A quarter of the ranks at a time are held up for long.
    pub fn settle(&mut self, meddle: Meddler) -> Result<(), ExchangeError> {
        let (ranks, seed) = (u64::from(self.job.ranks), self.job.seed);
        for turn in 0..MOST_TURNS {
            let (at, period) = (self.below(ranks), turn / (ranks << (2 + seed % 7)));
            self.stopped.inspect(|rank| self.members[rank.index()].is_idle = true);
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
        self.turn = me;
        let mut is_busy = self.follow_plan(me)?;
        for (key @ (from, _), mut queue) in std::mem::take(&mut self.members[me.index()].inbox) {
            is_busy = true;
            let count =
                if self.below(2) == 0 { queue.len() } else { self.below(queue.len() as u64 + 1) as usize };
            queue.drain(..count).try_for_each(|message| self.deliver(from, me, message))?;
            self.members[me.index()].inbox.extend(Some((key, queue)).filter(|(_, queue)| !queue.is_empty()));
        }
        let link_is_fast = match self.job.link {
            Link::Changing => self.below(2) == 0,
            link => matches!(link, Link::Fast),
        };
        let Member { exchange, workspace, spilled, .. } = &mut self.members[me.index()];
        is_busy |= exchange.work(
            workspace,
            Conditions {
                link_is_fast,
                is_known_fast: link_is_fast,
                window_bytes: 32 << 10,
                can_report: true,
                near_unacked_bytes: 0,
            },
        )?;
        while exchange.poll_store().is_some() {}
        if let Some(request) = workspace.spill.poll() {
            is_busy = true;
            workspace.spill.answered(Ok(match request {
                SpillRequest::Write(start, bytes) => spilled.insert(start, bytes).unwrap_or_default(),
                SpillRequest::Read(start, _) => spilled[&start].clone(),
                SpillRequest::Drop => unreachable!("only a node ends a round's spill"),
            }));
        }
        if let Some(source_report) = exchange.take_source_report() {
            (self.awaited, self.needs_plan) = (self.awaited - 1, self.needs_plan | source_report.needs_plan);
            self.plan.exponents.merge(source_report.exponents);
            self.plan.own_bytes = self.plan.own_bytes.max(source_report.own_bytes);
            self.plan.values += source_report.values;
            self.plan.bundling = self.plan.bundling.max(source_report.bundling);
            self.members[0].is_idle = false;
            is_busy = true;
        }
        let mut room = [0, 1 + self.below(8), u64::MAX][self.below(3) as usize];
        let is_stalled = self.stalled == Some(me);
        room *= u64::from(!is_stalled);
        while let Some((to, lane, message)) = self.members[me.index()].exchange.poll(room as usize) {
            (room, is_busy) = (room.saturating_sub(1), true);
            let (_, mut body) = Topic::read(&message)?;
            let address = &message[..message.len() - body.len()];
            meddle(self, &mut body);
            self.send((me, to), lane, [address, &body].concat().into());
        }
        self.members[me.index()].is_idle = !is_busy && (room > 0 || is_stalled);
        Ok(())
    }

    /// The plan comes down the tree, and may take some turns. True if it was this rank's to take.
    fn follow_plan(&mut self, me: Rank) -> Result<bool, ExchangeError> {
        let (roster, is_planned) =
            (self.roster.clone(), |rank: Rank| self.members[rank.index()].exchange.is_planned());
        let is_needed = self.needs_plan || me == Rank(0);
        if self.awaited > 0
            || !is_needed
            || is_planned(me)
            || !roster.topology().parent(me).is_none_or(is_planned)
        {
            return Ok(false);
        }
        if self.below(3) == 0 {
            let mut plan = if self.needs_plan { self.plan.clone() } else { Plan::default() };
            plan.exponents = self.plan.exponents;
            self.members[me.index()].exchange.follow(&plan)?;
            roster
                .topology()
                .children(me)
                .iter()
                .for_each(|child| self.members[child.index()].is_idle = false);
            for (from, message) in std::mem::take(&mut self.members[me.index()].early) {
                self.deliver(from, me, message)?;
            }
        }
        Ok(true)
    }

    fn send(&mut self, (from, to): (Rank, Rank), lane: Lane, message: Bytes) {
        if let Ok((Message::Ask(_), _)) = Topic::read(&message).and_then(|(_, body)| Message::read(&body)) {
            self.asks.push((from, to));
        }
        let is_far = self.roster.topology().host(from) != self.roster.topology().host(to);
        if is_far
            && let Ok((Message::Results, _)) =
                Topic::read(&message).and_then(|(_, body)| Message::read(&body))
        {
            self.result_pairs.insert((from, to));
        }
        if is_far && entry_bytes(&message) > 0 {
            self.pairs.insert((from, to));
            self.messages_of_entries += 1;
        }
        let member = &mut self.members[to.index()];
        let queue = member.inbox.entry((from, lane == Lane::Bulk)).or_default();
        queue.push_back(message);
        self.most_in_flight = self.most_in_flight.max(queue.iter().map(entry_bytes).sum());
        member.is_idle = false;
    }

    fn deliver(&mut self, from: Rank, to: Rank, message: Bytes) -> Result<(), ExchangeError> {
        let is_near = self.roster.topology().host(from) == self.roster.topology().host(to);
        let view = self.views.get(to.index()).map(|views| &views[from.index()]);
        let pool = is_near.then(|| view.unwrap_or(&self.members[from.index()].workspace.pool).clone());
        let ((topic, body), member) = (Topic::read(&message)?, &mut self.members[to.index()]);
        if topic == member.exchange.topic() {
            member.exchange.handle((from, pool), &body)?;
        } else if !member.exchange.is_planned() {
            member.early.push((from, message));
        }
        Ok(())
    }

    pub fn entry_bytes_on_their_way(&self, to: Rank) -> usize {
        self.members[to.index()].inbox.values().flatten().map(entry_bytes).sum()
    }

    pub fn is_done(&self) -> bool {
        self.members.iter().all(|member| member.exchange.is_done())
    }

    /// Runs the round to its end, and checks its answer and its conservation. Gives the counts, and the memory that is left.
    pub fn finish(mut self) -> (Vec<Stats>, Vec<Workspace>) {
        let job = self.job;
        self.settle(&mut |_, _| {}).unwrap_or_else(|trouble| panic!("{job:?} stops: {trouble:?}"));
        assert!(self.is_done(), "{job:?} is jammed");
        let (blocks, balances): (Vec<Block>, Vec<u64>) =
            self.members.iter_mut().map(|member| member.exchange.take_result().unwrap()).unzip();
        let (layout, components) = (job.layout(), u64::from(job.layout().components()));
        let cells = blocks.iter().zip(layout.bounds()).flat_map(|(block, &first)| {
            assert!(block.is_covered());
            block.touched::<f64>(0).map(move |(offset, value)| (first + offset / components, value.to_bits()))
        });
        assert!(cells.eq(job.answer()), "{job:?} gives a wrong answer");
        assert_eq!(balances.into_iter().fold(0, u64::wrapping_add), 0, "{job:?}");
        let end = |Member { exchange, mut workspace, .. }| (exchange.end(&mut workspace), workspace);
        self.members.into_iter().map(end).unzip()
    }
}
