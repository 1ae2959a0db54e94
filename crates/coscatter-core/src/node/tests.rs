//! Fuzzes the decoders of messages, posts and saved state, with the node behind them.
//!
//! The simulator's hostile weather does the same to the real messages of larger jobs.

use super::*;
use coscatter_base::codec::encode;
use coscatter_base::{
    BlockId, Cells, Durability, EpochId, HostName, Incarnation, Input, JobConfig, Layout, Op, Policy, Spec,
    Type, Values, Writes,
};
use proptest::prelude::*;
use proptest::sample::Index;
use std::collections::BTreeMap;

struct ThreeWrites;

impl Input for ThreeWrites {
    fn writes(&self) -> Writes<'_> {
        Writes { cells: Cells::U32(&[1, 5, 1]), values: Values::F64(&[0.5, 1e30, 2.0]), first_index: 0 }
    }
}

#[derive(Default)]
struct Store {
    saved: Option<Bytes>,
    blocks: BTreeMap<BlockId, Vec<Bytes>>,
}

/// A world of one, with its store.
struct Alone {
    node: Node,
    store: Store,
    commits: usize,
}

impl Alone {
    fn start(store: Store) -> Alone {
        let (rank, durability, policy) = (Rank(0), Durability::Stored, Policy::Adaptive);
        let job_config =
            JobConfig { size: 1, budget_bytes: JobConfig::min_budget_bytes(1), durability, keep: 2, policy };
        let (address, host) =
            (([127, 0, 0, 1], 1).into(), HostName { name: String::new(), machine: 0, domain: None });
        let member_info = MemberInfo {
            rank,
            incarnation: Incarnation(1),
            address,
            host,
            networks: Vec::new(),
            store: 7,
            job_config,
        };
        let blocks = store.blocks.iter().map(|(id, records)| (*id, records[0].clone())).collect();
        let boot = StartupState {
            pool: Arc::new(Region::anonymous(member_info.job_config.staging_bytes()).unwrap()),
            member_info,
            permit: coscatter_base::Permit::Unneeded,
            location: Default::default(),
            seeds: Vec::new(),
            saved: store.saved.clone(),
            blocks,
            has_damaged: false,
            uptime: Default::default(),
            entropy: 1,
        };
        let node = Node::new(
            Settings { rank, job_config, timeout: Duration::from_secs(10), estimates: false, planted: None },
            boot,
        );
        let mut alone = Alone { node, store, commits: 0 };
        alone.turns(20);
        alone
    }

    fn scatter(&mut self, turns: usize) {
        let layout = Layout::blocks(8, 1);
        let call = Call::Scatter {
            spec: Spec::new(&layout, Op::Sum, Type::F64, 0, 0),
            layout,
            input: Box::new(ThreeWrites),
        };
        self.node.handle(Time::ZERO, Event::Request(Request::Begin(Ticket(self.commits as u64), call)));
        self.turns(turns);
    }

    fn turns(&mut self, count: usize) {
        for _ in 0..count {
            self.node.work(Time::ZERO);
            while let Some(action) = self.node.poll() {
                self.carry_out(action);
            }
        }
    }

    fn carry_out(&mut self, action: Action) {
        let Store { saved, blocks } = &mut self.store;
        let reply = match action {
            Action::Disk(DiskRequest::Append(id, record)) => {
                return blocks.entry(id).or_default().push(record);
            }
            Action::Disk(DiskRequest::Remove(id)) => return drop(blocks.remove(&id)),
            Action::Disk(DiskRequest::Seal(id)) => DiskReply::Sealed(id, Ok(())),
            Action::Disk(DiskRequest::Load(id, first)) => {
                let batch = |all: &Vec<Bytes>| coscatter_base::Batch {
                    stamp: 0,
                    records: all.iter().skip(first as usize).take(2).cloned().collect(),
                    total: all.len() as u64,
                };
                DiskReply::Loaded(id, blocks.get(&id).map(batch).ok_or_else(String::new))
            }
            Action::Disk(DiskRequest::Save(state)) => {
                *saved = Some(state);
                DiskReply::Saved(Ok(()))
            }
            Action::Notice(Notice::Answer(_, Answer::Committed { .. })) => return self.commits += 1,
            _ => return,
        };
        self.node.handle(Time::ZERO, Event::Disk(reply));
    }
}

/// The address of the messages of [`Alone::scatter`], if it had this tag.
fn exchange_topic(epoch: EpochId, round: Round, tag: u64) -> Topic {
    let spec = Spec::new(&Layout::blocks(8, 1), Op::Sum, Type::F64, tag, 0);
    Topic::Exchange(epoch, round, (spec.digest() ^ 1).to_le_bytes())
}

#[test]
fn an_early_start_reads_only_the_messages_of_its_own_call() {
    // Nonsense that is read fails the round. It comes before the call, or so many turns into it.
    let commits = |tag, turns: Option<usize>| {
        let mut alone = Alone::start(Store::default());
        alone.scatter(30);
        let (epoch, round) = alone.node.current.as_ref().map(|it| (it.epoch, it.round)).unwrap();
        let nonsense = [encode(&exchange_topic(epoch, round, tag)), vec![99]].concat().into();
        turns.into_iter().for_each(|turns| alone.scatter(turns));
        alone.node.deliver(Rank(0), &nonsense);
        if turns.is_none() {
            alone.scatter(0);
        }
        alone.turns(30);
        alone.commits == 2
    };
    assert!(!commits(0, None) && !commits(0, Some(1)));
    assert!(commits(1, None) && (0..12).all(|turns| commits(1, Some(turns))));
}

/// Mostly small bytes, which are the tags and lengths that get past a decoder's first look.
fn garbage(most: usize) -> impl Strategy<Value = Vec<u8>> {
    prop::collection::vec(prop_oneof![4 => 0..3u8, 2 => 0..10u8, 1 => Just(255), 1 => any::<u8>()], 0..most)
}

proptest! {
    #![proptest_config(ProptestConfig { failure_persistence: None, ..ProptestConfig::with_cases(2000) })]

    #[test]
    fn no_message_at_any_stage_of_a_round_causes_a_panic(
        (turns, follows_commit) in (0..12usize, any::<bool>()),
        messages in prop::collection::vec((0..6usize, garbage(24)), 1..8),
    ) {
        let mut alone = Alone::start(Store::default());
        if follows_commit {
            alone.scatter(30);
        }
        let (epoch, round) = alone.node.current.as_ref().map(|it| (it.epoch, it.round)).unwrap();
        let (survey, exchange) = (Topic::Survey(epoch, round), exchange_topic(epoch, round, 0));
        let ahead = exchange_topic(epoch, round.next(), 0);
        let topics = [Topic::Recovery, Topic::Results, Topic::Coordinator(epoch), survey, exchange, ahead];
        alone.scatter(turns);
        for (topic, body) in messages {
            alone.node.deliver(Rank(0), &[encode(&topics[topic]), body].concat().into());
            alone.turns(1);
        }
        alone.turns(20);
    }

    #[test]
    fn no_post_causes_a_panic(post in garbage(64)) {
        let mut alone = Alone::start(Store::default());
        alone.node.handle(Time::ZERO, Event::Post(post.into()));
        alone.scatter(30);
    }

    #[test]
    fn no_change_to_an_overview_causes_a_panic(at: Index, cut in 0..3usize, new in garbage(11)) {
        let mut alone = Alone::start(Store::default());
        alone.scatter(30);
        let bytes = encode(&alone.node.overview());
        let at = at.index(bytes.len());
        let changed = [&bytes[..at], &new, &bytes[bytes.len().min(at + cut)..]].concat();
        _ = decode::<Overview>(&changed).map(|overview| overview.status.to_string());
    }

    #[test]
    fn no_change_to_the_saved_state_or_a_block_causes_a_panic(
        (which, at) in any::<(Index, Index)>(),
        cut in 0..3usize,
        new in garbage(11),
    ) {
        let mut alone = Alone::start(Store::default());
        alone.scatter(30);
        prop_assert_eq!(alone.commits, 1);
        let Store { saved, blocks } = &mut alone.store;
        let mut records: Vec<&mut Bytes> = saved.iter_mut().chain(blocks.values_mut().flatten()).collect();
        let record = which.get_mut(&mut records);
        let at = at.index(record.len());
        **record = [&record[..at], &new, &record[record.len().min(at + cut)..]].concat().into();
        Alone::start(alone.store).scatter(30);
    }
}
