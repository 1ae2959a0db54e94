//! Catching up, and replies that outlive the incarnation that asked for them.

mod bad_copies;
mod grown;
mod large;
mod poor_links;
mod rereading;
mod scarce;

use super::*;
use coscatter_base::{
    Batch, DiskRequest, Durability, EpochId, HostName, JobConfig, MemberInfo, Op, Outcome, Policy, Roster,
    Round, Spec, Type,
};
use coscatter_channel::{self as channel, Channels};
use coscatter_data::combine::{Piece, Run};

/// Rank 0, alone on its host, which has just begun an epoch with an empty disk. All others are on one host.
struct Asker {
    settings: Settings,
    mail: Mail,
    results: Results,
    record: Record,
}

fn layout() -> Layout {
    Layout::blocks(8, 2)
}

/// Rank 1 is rank 0's partner.
fn holder(id: BlockId) -> Rank {
    id.owner.max(Rank(1))
}

fn roster(job_config: JobConfig, name: u64) -> Arc<Roster> {
    let member_info = |rank: u32| {
        let (name, machine) = if rank == 0 { (name, 0) } else { (1, 1) };
        let (address, host) =
            (([10, 0, 0, 1], 1).into(), HostName { name: machine.to_string(), machine, domain: None });
        MemberInfo {
            rank: Rank(rank),
            incarnation: Incarnation(name),
            address,
            host,
            networks: Vec::new(),
            store: 0,
            job_config,
        }
    };
    Roster::new((0..job_config.size).map(member_info).collect()).unwrap().into()
}

impl Asker {
    fn start(name: u64, durability: Durability) -> Asker {
        Asker::among(2, 1, name, durability)
    }

    fn among(size: u32, rounds: u64, name: u64, durability: Durability) -> Asker {
        let (me, budget_bytes, policy) = (Rank(0), JobConfig::min_budget_bytes(size), Policy::Direct);
        let job_config = JobConfig { size, budget_bytes, durability, keep: 4, policy };
        let settings = Settings {
            rank: me,
            job_config,
            timeout: Duration::from_secs(10),
            estimates: false,
            planted: None,
        };
        let (mut channels, roster) = (Channels::new(&settings, Incarnation(name)), roster(job_config, name));
        channels.set_roster(Time::ZERO, roster.clone());
        let mut mail = Mail { me, now: Time::ZERO, channels, own: VecDeque::new(), coordinator_messages: 0 };
        let spec = Spec::new(&layout(), Op::Sum, Type::F64, 0, 0);
        let (record, mut commit_state) =
            (Record { round: Round(1), epoch: EpochId(1), spec, ranks: size }, CommitState::default());
        for round in (1..=rounds).map(Round) {
            commit_state.push(Outcome::Committed(Record { round, ..record }), job_config.keep);
        }
        let mut results = Results::new(&settings, BlockStore::default(), Recycler::default());
        results.start(
            &mut mail,
            Holders { epoch: EpochId(1), roster, durability, extra_replicas: Vec::new() },
            commit_state.into(),
        );
        Asker { settings, mail, results, record }
    }

    fn sent(&mut self) -> Message {
        let Some(channel::Output::Send(_, frame, _)) = self.mail.channels.poll() else { panic!("nothing") };
        decode(&Topic::read(&frame.payload).unwrap().1).unwrap()
    }

    fn read(&mut self, cell: u64) -> Nonce {
        self.results.read(&mut self.mail, 1, self.record, &layout(), vec![vec![cell]]);
        let Message::Read { nonce, .. } = self.sent() else { panic!("no read") };
        nonce
    }

    fn hear(&mut self, message: Message) {
        self.results.handle(&mut self.mail, Rank(1), &encode(&message)).unwrap();
        self.results.work(&mut self.mail, false);
    }

    /// The fetches that have been sent since the last call.
    fn fetches(&mut self) -> Vec<(Nonce, BlockId)> {
        let fetch = |output| {
            let channel::Output::Send(_, frame, _) = output else { panic!("no frame") };
            let message = decode(&Topic::read(&frame.payload).unwrap().1);
            let Ok(Message::Fetch(nonce, id, _)) = message else { panic!("no fetch") };
            (nonce, id)
        };
        std::iter::from_fn(|| self.mail.channels.poll()).map(fetch).collect()
    }

    /// Answers a fetch with a block of one value, or with only its label.
    fn receive(&mut self, (nonce, id): (Nonce, BlockId), is_whole: bool) {
        let label =
            encode(&Label { spec: self.record.spec, values: 1, subarray: None, memory: Bytes::new() });
        let mut piece = Vec::new();
        Piece { offset: 0, width: 1 }.encode(Type::F64, &Run::default(), &mut piece);
        let records = [label].into_iter().chain(is_whole.then_some(piece)).chain([encode(&0_u64)]);
        for message in records.map(|it| Message::Record(nonce, it.into())).chain([Message::End(
            nonce,
            2 + u64::from(is_whole),
            0,
        )]) {
            self.results.handle(&mut self.mail, holder(id), &encode(&message)).unwrap();
        }
        self.results.work(&mut self.mail, false);
    }

    /// The blocks that the disk has been told to seal since the last call.
    fn seals(&mut self) -> Vec<BlockId> {
        let seal = |request| if let DiskRequest::Seal(id) = request { Some(id) } else { None };
        self.results.block_store.disk.drain(..).filter_map(seal).collect()
    }

    fn sync(&mut self, id: BlockId) {
        self.results.sealed(&mut self.mail, id, &Ok(()));
    }

    /// Lets time pass until the next timer, and gives the fetches that follow.
    fn wait(&mut self, is_in_round: bool) -> Vec<(Nonce, BlockId)> {
        self.mail.now = self.results.wake_at().expect("no timer");
        self.results.work(&mut self.mail, is_in_round);
        self.fetches()
    }

    /// What the store is told to do with its damaged files, if anything, when the other rank is whole.
    fn verdict(&mut self) -> Option<&'static str> {
        self.hear(Message::CaughtUp(message::Count { epoch: EpochId(1), lost: BTreeSet::new() }));
        self.results.settle_damaged(&mut self.mail, true);
        self.results.block_store.disk.drain(..).find_map(|request| match request {
            DiskRequest::DropDamaged => Some("drop"),
            DiskRequest::KeepDamaged => Some("keep"),
            _ => None,
        })
    }

    /// Answers `open` and all later fetches, and syncs only when no more come. Gives the size of each such batch.
    fn serve_all(&mut self, mut open: Vec<(Nonce, BlockId)>) -> Vec<usize> {
        let mut batches = Vec::new();
        while !open.is_empty() {
            while let Some(fetch) = open.pop() {
                assert!(open.iter().all(|other| holder(other.1) != holder(fetch.1)), "two of one holder");
                self.receive(fetch, true);
                open.extend(self.fetches());
            }
            let seals = self.seals();
            batches.push(seals.len());
            for id in seals {
                assert!(!self.results.has_caught_up() && self.results.repair.wants(id));
                self.sync(id);
            }
            open = self.fetches();
        }
        batches
    }
}

#[test]
fn the_values_that_a_predecessor_asked_for_answer_no_read() {
    let [mut first, mut second] = [1, 2].map(|name| Asker::start(name, Durability::Bare));
    let [stale, own] = [first.read(5), second.read(6)];
    second.hear(Message::Values(stale, Words::new(&[55], 0)));
    second.hear(Message::Values(own, Words::new(&[66], 0)));
    assert!(matches!(second.results.poll(), Some((_, Reading::Values(values))) if values == [[66]]));
}

#[test]
fn a_read_that_waits_its_turn_behind_others_is_not_refused_while_their_holder_answers() {
    let mut asker = Asker::start(1, Durability::Bare);
    // Time passes here without acknowledgements, which must not make the holder seem silent.
    let patient = Settings { timeout: Duration::from_secs(1000), ..asker.settings };
    asker.mail.channels = Channels::new(&patient, Incarnation(1));
    asker.mail.channels.set_roster(Time::ZERO, roster(patient.job_config, 1));
    (0..16).for_each(|id| asker.results.read(&mut asker.mail, id, asker.record, &layout(), vec![vec![5]]));
    let (mut asked, mut answered) = (VecDeque::new(), 0);
    while answered < 16 {
        while let Some(channel::Output::Send(_, frame, _)) = asker.mail.channels.poll() {
            if let Ok(Message::Read { nonce, .. }) = decode(&Topic::read(&frame.payload).unwrap().1) {
                asked.push_back(nonce);
            }
        }
        asker.mail.now += asker.settings.timeout;
        asker.hear(Message::Values(asked.pop_front().unwrap(), Words::new(&[55], 0)));
        while let Some((id, reading)) = asker.results.poll() {
            assert!(matches!(reading, Reading::Values(values) if values == [[55]]), "read {id} is refused");
            answered += 1;
        }
    }
}

#[test]
fn a_fetch_that_a_new_name_has_cut_short_is_repeated() {
    let mut asker = Asker::start(1, Durability::Stored);
    let Message::Fetch(nonce, block, _) = asker.sent() else { panic!("no fetch") };
    asker.mail.channels.rename(&asker.settings, Incarnation(2));
    asker.mail.channels.set_roster(Time::ZERO, roster(asker.settings.job_config, 2));
    asker.hear(Message::NotFetched(nonce, Lack::Missing));
    assert!(matches!(asker.sent(), Message::Fetch(_, again, 0) if again == block));
}

#[test]
fn all_holders_are_asked_at_once_and_as_many_blocks_await_their_sync_as_the_bound_allows() {
    for (primaries, asked, in_transit) in [(1, 1, 3), (7, 7, 9), (23, 16, 16)] {
        let mut asker = Asker::among(primaries + 1, 4, 1, Durability::Stored);
        let first = asker.fetches();
        assert_eq!(first.len(), asked);
        assert_eq!(asker.serve_all(first).into_iter().max(), Some(in_transit));
        assert!(asker.results.has_caught_up());
        assert_eq!(asker.results.block_store.stored().count(), 4 * (primaries as usize + 1));
    }
}

#[test]
fn a_holder_that_dies_holds_up_no_other_and_its_successor_is_asked_for_the_rest() {
    let mut asker = Asker::among(4, 4, 1, Durability::Stored);
    let mut open = asker.fetches();
    let stale = open.pop().unwrap();
    asker.serve_all(open);
    assert_eq!((asker.results.block_store.stored().count(), asker.results.has_caught_up()), (12, false));
    let (holders, commit_state) = (asker.results.holders.take().unwrap(), asker.results.commit_state.clone());
    asker.results.start(&mut asker.mail, holders, commit_state);
    asker.results.end_rereading(asker.mail.now);
    asker.receive(stale, false);
    let open = asker.fetches();
    asker.serve_all(open);
    assert_eq!((asker.results.block_store.stored().count(), asker.results.has_caught_up()), (16, true));
}

#[test]
fn a_block_that_comes_in_part_is_not_stored_and_the_others_are() {
    let mut asker = Asker::among(4, 4, 1, Durability::Stored);
    let mut open = asker.fetches();
    let damaged = open.pop().unwrap();
    asker.receive(damaged, false);
    open.extend(asker.fetches());
    asker.serve_all(open);
    assert_eq!((asker.results.block_store.stored().count(), asker.results.has_caught_up()), (15, true));
    assert!(asker.results.block_store.stored().all(|id| id != damaged.1));
}

#[test]
fn a_new_epoch_waits_for_the_syncs_under_way_and_fetches_again_only_what_failed() {
    let mut asker = Asker::start(1, Durability::Stored);
    for _ in 0..2 {
        let fetch = asker.fetches()[0];
        asker.receive(fetch, true);
    }
    let [own, copy] = asker.seals()[..] else { panic!("not two seals") };
    let (holders, commit_state) = (asker.results.holders.take().unwrap(), asker.results.commit_state.clone());
    asker.results.start(&mut asker.mail, holders, commit_state);
    asker.results.end_rereading(asker.mail.now);
    asker.sync(own);
    assert!(asker.fetches().is_empty() && !asker.results.has_caught_up());
    asker.results.sealed(&mut asker.mail, copy, &Err("full".to_owned()));
    assert!(matches!(asker.fetches()[..], [(_, again)] if again == copy));
}

/// A rank that has stored its own block, and whose disk has refused its copy.
fn after_a_refusal() -> (Asker, BlockId) {
    let mut asker = Asker::start(1, Durability::Stored);
    asker.results.block_store.has_damaged = true;
    for _ in 0..2 {
        let fetch = asker.fetches()[0];
        asker.receive(fetch, true);
    }
    let [own, copy] = asker.seals()[..] else { panic!("not two seals") };
    asker.sync(own);
    asker.results.sealed(&mut asker.mail, copy, &Err("full".to_owned()));
    (asker, copy)
}

#[test]
fn a_block_that_the_disk_refuses_is_fetched_again_until_it_is_stored() {
    let (mut asker, copy) = after_a_refusal();
    for result in [Err("full".to_owned()), Ok(())] {
        assert!(!asker.results.has_caught_up() && asker.results.is_short_of_copies());
        assert_eq!(asker.results.take_refusal(), Some(Fault::Disk { rank: Rank(0), error: "full".into() }));
        assert_eq!((asker.results.take_refusal().is_some(), asker.verdict()), (false, None));
        let [fetch] = asker.wait(false)[..] else { panic!("not one fetch") };
        asker.receive(fetch, true);
        assert_eq!(asker.seals(), [copy]);
        asker.results.sealed(&mut asker.mail, copy, &result);
    }
    assert!(asker.results.has_caught_up() && !asker.results.is_short_of_copies());
    assert_eq!(asker.verdict(), Some("drop"));
}

#[test]
fn a_block_that_no_holder_has_leaves_the_rank_short_and_its_damaged_files_kept() {
    let (mut asker, _) = after_a_refusal();
    let fetch = asker.wait(false)[0];
    asker.hear(Message::NotFetched(fetch.0, Lack::Missing));
    assert!(asker.results.has_caught_up() && asker.results.is_short_of_copies());
    assert_eq!(asker.verdict(), Some("keep"));
}

#[test]
fn a_copy_that_turns_out_damaged_is_set_aside_and_fetched_again_even_in_a_round() {
    let mut asker = Asker::start(1, Durability::Stored);
    let first = asker.fetches();
    asker.serve_all(first);
    let copy = asker.record.block(Rank(1));
    asker.results.load(Load { id: copy, first: 0, purpose: Purpose::Nothing });
    asker.results.loaded(&mut asker.mail, copy, Err("damaged".to_owned()));
    assert!(
        matches!(asker.results.block_store.disk.pop_back(), Some(DiskRequest::SetAside(id)) if id == copy)
    );
    let again = asker.wait(true);
    assert!(asker.results.is_short_of_copies() && asker.verdict().is_none());
    asker.serve_all(again);
    assert_eq!((asker.results.block_store.stored().count(), asker.verdict()), (2, Some("drop")));
}

#[test]
fn a_block_that_there_is_no_memory_to_load_is_not_taken_for_damaged() {
    let mut asker = Asker::start(1, Durability::Stored);
    let first = asker.fetches();
    asker.serve_all(first);
    // The block's lists of slots take 800 kB, and nothing else takes half of that.
    let (width, pieces) = (1 << 31, 1000_u64);
    let run = Run { slots: (0..400).collect(), words: vec![1; 400], ..Run::default() };
    let label =
        Label { spec: asker.record.spec, values: width * pieces, subarray: None, memory: Bytes::new() };
    let piece = |at| {
        let mut bytes = Vec::new();
        Piece { offset: at * width, width }.encode(Type::F64, &run, &mut bytes);
        bytes
    };
    let records = [encode(&label)]
        .into_iter()
        .chain((0..pieces).map(piece))
        .chain([encode(&0_u64)])
        .map(Bytes::from)
        .collect();
    let copy = asker.record.block(Rank(1));
    asker.hear(Message::Read { nonce: 7, block: copy, components: 1, places: Words::new(&[5], 0) });
    asker.results.block_store.disk.clear();
    asker.results.loaded(&mut asker.mail, copy, Ok(Batch { records, total: pieces + 2, stamp: 0 }));
    scarce::refusing_over(400_000, || while asker.results.work(&mut asker.mail, false) {});
    assert!(
        asker.results.block_store.cached.is_none()
            && matches!(asker.sent(), Message::Refusal(7, Refusal::NotYet)),
        "it is put off"
    );
    assert_eq!((asker.results.block_store.stored().count(), asker.results.block_store.disk.len()), (2, 0));
}

#[test]
fn an_owner_without_address_space_has_only_a_few_long_replies_under_way() {
    let mut owner = Asker::start(1, Durability::Stored);
    let (block, fetches) = (owner.record.block(Rank(0)), owner.fetches());
    fetches.into_iter().for_each(|fetch| owner.receive(fetch, true));
    // Asks 100 questions of so many values, takes no reply, and counts those that were put off.
    let mut put_off = |values: usize| {
        owner.mail.channels = Channels::new(&owner.settings, Incarnation(1));
        owner.mail.channels.set_roster(Time::ZERO, roster(owner.settings.job_config, 1));
        for nonce in 0..100 {
            let read = Message::Read { nonce, block, components: 1, places: Words::new(&vec![0; values], 0) };
            owner.results.handle(&mut owner.mail, Rank(1), &encode(&read)).unwrap();
        }
        let is_put_off = |output: &channel::Output| {
            let channel::Output::Send(_, frame, _) = output else { return false };
            let message = Topic::read(&frame.payload).map(|(_, bytes)| decode(&bytes));
            matches!(message, Ok(Ok(Message::Refusal(_, Refusal::NotYet))))
        };
        std::iter::from_fn(|| owner.mail.channels.poll()).filter(is_put_off).count()
    };
    assert_eq!(put_off(8192), 0);
    // Zeros take four bytes each, so eight replies fill the 256 KiB. They count no more once they are dropped.
    let _none = coscatter_os::Allowance::of(0);
    assert_eq!([8192, 8192, 10].map(put_off), [92, 92, 0]);
}

#[test]
fn a_holder_without_address_space_reads_one_batch_at_a_time_for_repairs() {
    let mut holder = Asker::start(1, Durability::Stored);
    let id = holder.record.block(Rank(0));
    holder.results.block_store.sealed.insert(id);
    let loads = |holder: &mut Asker| {
        holder.results.block_store.disk.drain(..).filter(|it| matches!(it, DiskRequest::Load(..))).count()
    };
    let _none = coscatter_os::Allowance::of(0);
    (0..3).for_each(|nonce| holder.hear(Message::Fetch(nonce, id, 0)));
    for _ in 0..3 {
        assert_eq!(loads(&mut holder), 1);
        holder.results.loaded(&mut holder.mail, id, Ok(Batch { records: Vec::new(), total: 1, stamp: 0 }));
        holder.results.work(&mut holder.mail, false);
        holder.mail.now += Duration::from_secs(1);
        holder.results.work(&mut holder.mail, false);
    }
    assert_eq!(loads(&mut holder), 0);
}

#[test]
fn a_stray_copy_is_not_given_up_on_the_old_word_of_a_holder_that_has_since_lost_the_block() {
    let mut asker = Asker::among(3, 1, 1, Durability::Stored);
    let holders = asker.results.holders.as_mut().unwrap();
    let mut members = holders.roster.member_infos().to_vec();
    members[2].host = HostName { name: "2".into(), machine: 2, domain: None };
    holders.roster = Roster::new(members).unwrap().into();
    let stray = asker.record.block(Rank(1));
    asker.results.block_store.sealed.insert(stray);
    asker.fetches();
    asker.results.give_room();
    for (answers, is_kept) in [([true, false], true), ([false, true], true), ([true, true], false)] {
        asker.mail.now += Duration::from_secs(1);
        asker.results.work(&mut asker.mail, false);
        for (from, is_held) in (1..).map(Rank).zip(answers) {
            let answer = encode(&Message::Checked(EpochId(1), stray, is_held));
            asker.results.handle(&mut asker.mail, from, &answer).unwrap();
        }
        assert_eq!(asker.results.block_store.is_stored(stray), is_kept, "{answers:?}");
    }
}
