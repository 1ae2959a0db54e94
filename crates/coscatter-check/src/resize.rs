//! A model of rival starts on any number of ranks, where stores are apart from ranks. The rule is the
//! library's own. A planted flaw only changes what that is told.
//!
//! A start takes any stores for its ranks, and *annexes* any others. Their locks fence whoever had them. It saves its
//! promise in each, then its epoch in each, one at a time, and only then serves. A start that takes no further step
//! has crashed, or is cut off. A commit needs the yes of all of an epoch's ranks, and then the logs of most.
//!
//! A running epoch may also hand over to one with other stores. That begins once most of its logs name it, one store at a time.
//!
//! Assumed: stores that an operator declares lost are. Nothing is assumed of any other that a start lacks. All ranks are voters.

use crate::finding::Finding;
use crate::path::Path;
use crate::real;
use crate::search::{Report, breadth_first};
use coscatter_base::{CommitState, Durability, EpochId, JobConfig, Outcome, Policy, Rank, Round, Stop};
use coscatter_control::history::state::{
    self as history, Alias, Blocks, EpochConfig, Fence, Memory, Origin, Quorum, RecoveryState, Tail, Tenure,
};
use std::fmt;

const MOST_STORES: usize = 5;
const MOST_EPOCHS: usize = 4;

/// A set of stores, a bit for each.
type Stores = u8;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Flaw {
    /// Any half of the last voters' stores will do for a resize, as if the other were declared lost.
    HalfSuffices,
    /// So will one surviving rank that knows of no open vote.
    WitnessSuffices,
    /// Annexed stores are read, and not written.
    UnwrittenAnnex,
    /// An epoch that some stores have saved, and that may never have begun, needs only its own voters.
    NoJointMajority,
    /// A log that has handed over is adopted without a quorum of its successor's voters. Starts are as in an undeclared `FalseLoss`.
    UnseenSuccessor,
    /// That of earlier releases: no store records the successor's voters. Starts are as above.
    UnrecordedSuccessor,
    /// A copy goes on under its original's name. Starts are as in an undeclared `FalseLoss`.
    CopyKeepsName,
    /// The user's: the stores that a start lacks are only cut off, so no two starts share a store. They may be declared lost.
    FalseLoss { is_declared: bool },
    /// The same, and every start declares them lost. But every start may resize too.
    FalseLossInResizes,
}

#[derive(Clone, Copy)]
pub(crate) struct Bounds {
    /// The ranks of the first epoch. The other stores are empty.
    pub ranks: u32,
    pub stores: u32,
    /// The numbers of ranks that a later start may have.
    pub sizes: &'static [u32],
    pub starts: usize,
    pub votes: u8,
    /// Whether the first of the starts is a handover.
    pub hands_over: bool,
    /// Whether the first of the other stores is a copy of the last rank's. Any later start may then share stores with the first.
    pub has_copy: bool,
    pub flaw: Option<Flaw>,
}

impl Bounds {
    fn has_false_loss(&self) -> bool {
        matches!(
            self.flaw,
            Some(
                Flaw::FalseLoss { .. }
                    | Flaw::FalseLossInResizes
                    | Flaw::UnseenSuccessor
                    | Flaw::UnrecordedSuccessor
                    | Flaw::CopyKeepsName
            )
        )
    }

    fn is_copy(&self, store: u8) -> bool {
        self.has_copy && u32::from(store) == self.ranks
    }

    fn store_id(&self, store: u8) -> u64 {
        u64::from(store) + u64::from(!self.is_copy(store))
    }

    fn store_name(&self, store: u8) -> u64 {
        if self.flaw == Some(Flaw::CopyKeepsName) { self.store_id(store) } else { u64::from(store) + 1 }
    }

    fn always_resizes(&self) -> bool {
        self.flaw == Some(Flaw::FalseLossInResizes)
    }

    fn may_declare(&self) -> bool {
        !self.has_false_loss() || self.flaw == Some(Flaw::FalseLoss { is_declared: true })
    }
}

impl fmt::Display for Bounds {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Bounds { ranks, stores, sizes, starts, votes, hands_over, has_copy, flaw } = self;
        write!(f, "{ranks} ranks to {sizes:?} on {stores} stores, {starts} starts, {votes} rounds")?;
        if *hands_over {
            write!(f, ", after a handover")?;
        }
        if *has_copy {
            write!(f, ", with a copy")?;
        }
        flaw.map_or(Ok(()), |flaw| write!(f, ", {flaw:?}"))
    }
}

/// Commits as digits in base 8, the newest last. Each is one more than the place of its epoch.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Log(u16);

fn epoch_id(place: u8) -> EpochId {
    EpochId(u64::from(place) + 1)
}

impl Log {
    /// The rounds that fail as restarted are left out.
    fn of(commit_state: &CommitState) -> Log {
        let outcomes = (1..=commit_state.decided().0).filter_map(|round| commit_state.outcome(Round(round)));
        Log(outcomes
            .fold(0, |log, it| if let Outcome::Gathered(id) = it { log << 3 | id.0 as u16 } else { log }))
    }

    fn commit_state(self) -> CommitState {
        let mut commit_state = CommitState::default();
        let digits = (0..5).rev().map(|at| self.0 >> (3 * at) & 7).filter(|&digit| digit > 0);
        digits.for_each(|digit| commit_state.push(Outcome::Gathered(EpochId(digit.into())), 8));
        commit_state
    }

    fn extends(self, earlier: Log) -> bool {
        (0..16).step_by(3).any(|bits| self.0 >> bits == earlier.0)
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Store {
    promised: u8,
    /// The places of the last epoch that it has saved, and of the one whose process has its lock.
    epoch: Option<u8>,
    holder: Option<u8>,
    log: Log,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Epoch {
    number: u8,
    ranks: Stores,
    parent: Option<u8>,
    /// By place: the stores of the epochs whose quorums count too, until this one has been saved everywhere.
    joint: [Stores; MOST_EPOCHS],
    /// If its parent hands over to it: the stores whose logs name it.
    named_by: Option<Stores>,
    is_declared: bool,
    unpromised: Stores,
    uninstalled: Stores,
    first: Log,
    decided: Log,
    /// The stores that have logged the next commit, once all ranks have voted for it.
    logged: Option<Stores>,
}

impl Epoch {
    /// A real store can only learn later that all have saved it, so this allows more.
    fn still_joint(&self) -> [Stores; MOST_EPOCHS] {
        if self.uninstalled == 0 { [0; MOST_EPOCHS] } else { self.joint }
    }
}

#[derive(Clone, Copy, Debug)]
enum Step {
    Start { ranks: Stores, annexed: Stores, may_resize: bool },
    HandOver { ranks: Stores },
    Name { store: u8 },
    Save { epoch: u8, store: u8 },
    Vote { epoch: u8 },
    Append { epoch: u8, store: u8 },
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Job {
    stores: [Store; MOST_STORES],
    epochs: [Epoch; MOST_EPOCHS],
    starts: u8,
    votes: u8,
}

fn members(stores: Stores) -> impl Iterator<Item = u8> {
    (0..MOST_STORES as u8).filter(move |store| stores >> store & 1 == 1)
}

impl Job {
    fn new(bounds: &Bounds) -> Job {
        let mut job = Job::default();
        job.epochs[0] = Epoch { number: 1, ranks: (1 << bounds.ranks) - 1, ..Epoch::default() };
        job.stores[..bounds.ranks as usize].fill(Store {
            promised: 1,
            epoch: Some(0),
            holder: Some(0),
            log: Log(0),
        });
        if bounds.has_copy {
            job.stores[bounds.ranks as usize] = Store { holder: None, ..job.stores[0] };
        }
        job
    }

    fn among(&self, stores: Stores, is_so: impl Fn(&Store) -> bool) -> Stores {
        members(stores).filter(|&it| is_so(&self.stores[usize::from(it)])).map(|it| 1 << it).sum()
    }

    /// The place of the newest epoch that any of these stores has saved.
    fn last_epoch(&self, stores: Stores) -> Option<u8> {
        let saved = members(stores).filter_map(|it| self.stores[usize::from(it)].epoch);
        saved.max_by_key(|&place| self.epochs[usize::from(place)].number)
    }

    /// The epoch at `place`, as the library has it.
    fn real_epoch(&self, bounds: &Bounds, place: u8) -> history::Epoch {
        let (it, id) = (&self.epochs[usize::from(place)], epoch_id(place));
        let quorum = |(stores, earlier): (Stores, &Epoch)| Quorum {
            number: earlier.number.into(),
            stores: members(stores).map(|it| bounds.store_name(it)).collect(),
        };
        let joint = it.still_joint().into_iter().zip(&self.epochs);
        let joint = joint.filter(|(stores, _)| *stores != 0 && bounds.flaw != Some(Flaw::NoJointMajority));
        let epoch = history::Epoch {
            history: id,
            number: it.number.into(),
            id,
            size: it.ranks.count_ones(),
            voters: (0..).map(Rank).zip(members(it.ranks).map(|it| bounds.store_name(it))).collect(),
            ancestors: Vec::new(),
            joint: joint.map(quorum).collect(),
        };
        match it.parent {
            Some(parent) => {
                let term = u64::from(it.first != self.epochs[usize::from(parent)].first);
                epoch.after(&self.real_epoch(bounds, parent), it.first.commit_state().last_commit(), term)
            }
            None => epoch,
        }
    }

    /// What a store says as `rank`. A process that has survived on it may be a witness.
    fn report(&self, bounds: &Bounds, (rank, store): (Rank, u8), may_witness: bool) -> RecoveryState {
        let Store { promised, epoch: place, holder, log } = self.stores[usize::from(store)];
        let its = place.map(|it| self.epochs[usize::from(it)]).unwrap_or_default();
        let is_witness = may_witness
            && its.ranks >> store & 1 == 1
            && holder == place
            && its.uninstalled == 0
            && its.logged.is_none();
        let heard = if is_witness { its.decided } else { its.first }.commit_state();
        let last_yes = is_witness.then(|| heard.decided());
        let mut memory = Memory {
            promised: promised.into(),
            epoch: place.map(|it| self.real_epoch(bounds, it)),
            tail: Tail {
                position: if log == its.first { (0, 0) } else { (1, log.0.into()) },
                commit_state: log.commit_state(),
            },
            heard,
            given: None,
        };
        let Epoch { named_by, ranks, unpromised, .. } = self.epochs[1];
        if place == Some(0) && named_by.is_some_and(|it| it >> store & 1 == 1) {
            memory.tail = Tail { position: (2, 0), commit_state: log.commit_state().naming(epoch_id(1)) };
        }
        let is_promised = named_by.is_some() && (ranks & !unpromised) >> store & 1 == 1;
        let successor = (is_promised && bounds.flaw != Some(Flaw::UnrecordedSuccessor)).then(|| {
            (
                epoch_id(1),
                self.real_epoch(bounds, (bounds.flaw != Some(Flaw::UnseenSuccessor)).into()).quorum(),
            )
        });
        // There are no blocks here, so all ranks catch up at once.
        let mut tenure = Tenure::default();
        memory.epoch.iter().for_each(|it| _ = tenure.add(it.number, it.id));
        let running = memory.epoch.clone().filter(|_| is_witness && bounds.always_resizes());
        let mut state =
            RecoveryState::of(rank, memory, last_yes, !is_witness, &[]).running(running.as_ref(), None);
        if bounds.is_copy(store) && place == Some(0) {
            state = state.with_store(&[], Origin { fence: Fence::Copied, ..Origin::default() }, None);
        } else if bounds.is_copy(store) {
            let named = history::Epoch {
                voters: vec![(rank, bounds.store_name(store))],
                ..self.real_epoch(bounds, 0)
            };
            state = state
                .known_as(rank, Alias::of_voter(&named, rank, bounds.store_id(store)).expect("it votes"));
        }
        state.expecting(successor.as_slice()).answering(&tenure, &Blocks::new())
    }

    /// How the library has a start go on from the stores that it holds, unless it must stop. Its epoch is the `next`.
    /// Also whether that takes a declaration.
    fn adopt(
        &self,
        bounds: &Bounds,
        [ranks, annexed]: [Stores; 2],
        may_resize: bool,
        next: history::Epoch,
    ) -> Option<(EpochConfig, bool)> {
        // With these flaws a resize passes for a restart, with empty stores in the places of those that it lacks.
        let is_lax = may_resize
            && annexed == 0
            && matches!(bounds.flaw, Some(Flaw::HalfSuffices | Flaw::WitnessSuffices));
        let places = if is_lax { self.epochs[usize::from(self.last_epoch(ranks)?)].ranks } else { ranks };
        let may_witness = !(is_lax && bounds.flaw == Some(Flaw::HalfSuffices));
        let (mut all, size) = (RecoveryState::default().resizing(may_resize && !is_lax), places.count_ones());
        for (rank, store) in (0..).map(Rank).zip(members(places).chain(members(annexed))) {
            if ranks >> store & 1 == 1 {
                all.merge(self.report(bounds, (rank, store), may_witness));
            } else if annexed >> store & 1 == 1 {
                all.merge(self.report(bounds, (rank, store), false).annexed(rank, bounds.store_id(store)));
            } else {
                all.merge(RecoveryState::of(rank, Memory::default(), None, true, &[]));
            }
        }
        let job_config = JobConfig {
            size,
            budget_bytes: 0,
            durability: Durability::Stored,
            keep: 8,
            policy: Policy::Direct,
        };
        let member_info = |(rank, store)| real::member_info(rank, bounds.store_id(store), job_config);
        let member_infos = Vec::from_iter(members(places).enumerate().map(member_info));
        let adopt = |all: &RecoveryState| {
            all.adopt(&job_config, &member_infos, history::Epoch { size, ..next.clone() }, false)
        };
        if bounds.always_resizes() {
            let missing = all.missing_stores(&member_infos, member_infos.len());
            all = all.declaring(missing);
        }
        match adopt(&all) {
            Ok(epoch_config) => Some((epoch_config, false)),
            Err(Stop::StoresMissing { stores, .. }) if bounds.may_declare() => {
                Some((adopt(&all.declaring(Some(stores))).ok()?, !is_lax))
            }
            Err(_) => None,
        }
    }

    fn steps(&self, bounds: &Bounds) -> Vec<Step> {
        let mut steps = Vec::new();
        let usable = self.among((1 << bounds.stores) - 1, |store| {
            store.promised != u8::MAX
                && !(bounds.has_false_loss()
                    && store.holder > Some((bounds.hands_over || bounds.has_copy).into()))
        });
        let subsets = |of: Stores| (0..=of).filter(move |it| it & !of == 0);
        if bounds.hands_over && self.starts == 0 {
            let has_most = |ranks: Stores| 2 * (ranks & self.epochs[0].ranks).count_ones() > bounds.ranks;
            let rosters = subsets(usable).filter(|&it| it.count_ones() == bounds.ranks && has_most(it));
            return rosters.map(|ranks| Step::HandOver { ranks }).collect();
        }
        let sizes = if usize::from(self.starts) < bounds.starts { bounds.sizes } else { &[] };
        for ranks in subsets(usable).filter(|it| sizes.contains(&it.count_ones())) {
            let others = self.among(usable & !ranks, |store| store.promised > 0);
            for may_resize in [false, true].into_iter().filter(|&it| it || !bounds.always_resizes()) {
                steps.extend(subsets(others).map(|annexed| Step::Start { ranks, annexed, may_resize }));
            }
        }
        for (epoch, it) in (0..=self.starts).zip(&self.epochs) {
            let held = |stores| self.among(stores, |store| store.holder == Some(epoch));
            let unsaved = if it.unpromised != 0 { it.unpromised } else { it.uninstalled };
            if let Some(named_by) = it.named_by.filter(|_| it.unpromised == 0) {
                // The replaced processes may still serve the old log.
                let serving = self.among(self.epochs[0].ranks & !named_by, |it| it.holder <= Some(1));
                if 2 * named_by.count_ones() <= bounds.ranks {
                    steps.extend(members(serving).map(|store| Step::Name { store }));
                    continue;
                }
            }
            match it.logged {
                _ if unsaved != 0 => {
                    steps.extend(members(held(unsaved)).map(|store| Step::Save { epoch, store }))
                }
                Some(logged) => {
                    steps.extend(members(held(it.ranks & !logged)).map(|store| Step::Append { epoch, store }))
                }
                None => steps.extend(
                    (held(it.ranks) == it.ranks && self.votes < bounds.votes).then_some(Step::Vote { epoch }),
                ),
            }
        }
        steps
    }

    /// None for a start that stops, with nothing changed.
    fn after(mut self, bounds: &Bounds, step: Step) -> Option<Job> {
        match step {
            Step::Start { ranks, annexed, may_resize } => self.start(bounds, [ranks, annexed], may_resize)?,
            Step::HandOver { ranks } => {
                let (parent, named_by) = (Some(0), Some(0));
                self.epochs[1] = Epoch {
                    number: 2,
                    ranks,
                    parent,
                    named_by,
                    unpromised: ranks,
                    uninstalled: ranks,
                    ..Epoch::default()
                };
                members(ranks).for_each(|it| self.stores[usize::from(it)].holder = Some(1));
                self.starts = 1;
            }
            Step::Name { store } => *self.epochs[1].named_by.as_mut()? |= 1 << store,
            Step::Save { epoch, store } => {
                let (it, saved) =
                    (&mut self.epochs[usize::from(epoch)], &mut self.stores[usize::from(store)]);
                if it.unpromised != 0 {
                    (it.unpromised, saved.promised) = (it.unpromised & !(1 << store), it.number);
                } else {
                    (it.uninstalled, saved.epoch, saved.log) =
                        (it.uninstalled & !(1 << store), Some(epoch), it.first);
                }
            }
            Step::Vote { epoch } => {
                (self.epochs[usize::from(epoch)].logged, self.votes) = (Some(0), self.votes + 1)
            }
            Step::Append { epoch, store } => {
                let it = &mut self.epochs[usize::from(epoch)];
                let (log, logged) = (Log(it.decided.0 << 3 | u16::from(epoch + 1)), it.logged? | 1 << store);
                (self.stores[usize::from(store)].log, it.logged) = (log, Some(logged));
                if 2 * logged.count_ones() > it.ranks.count_ones() {
                    (it.decided, it.logged) = (log, None);
                }
            }
        }
        Some(self)
    }

    fn start(&mut self, bounds: &Bounds, [ranks, annexed]: [Stores; 2], may_resize: bool) -> Option<()> {
        let held = ranks | annexed;
        let last = self.epochs[usize::from(self.last_epoch(held)?)];
        let number = members(held).map(|it| self.stores[usize::from(it)].promised).max()? + 1;
        let (place, unsaved) =
            (self.starts + 1, if bounds.flaw == Some(Flaw::UnwrittenAnnex) { ranks } else { held });
        self.epochs[usize::from(place)] =
            Epoch { number, ranks, unpromised: unsaved, uninstalled: unsaved, ..Epoch::default() };
        let (EpochConfig { epoch, commit_state, .. }, is_declared) =
            self.adopt(bounds, [ranks, annexed], may_resize, self.real_epoch(bounds, place))?;
        // The operator says that the job has no other stores, and has not gone on with them.
        let others = self.among(!held, |store| store.promised > 0 && store.promised != u8::MAX);
        let lost = if is_declared && !bounds.has_false_loss() { others } else { 0 };
        if self.among(lost, |store| store.promised > last.number) != 0 {
            return None;
        }
        let (mut joint, first) = ([0; MOST_EPOCHS], Log::of(&commit_state));
        for Quorum { number, stores } in &epoch.joint {
            let is_meant = |&at: &u8| {
                u64::from(self.epochs[usize::from(at)].number) == *number && epoch.descends_from(epoch_id(at))
            };
            let earlier = (0..place).find(is_meant).expect("a quorum is an ancestor's");
            joint[usize::from(earlier)] = stores.iter().map(|id| 1 << (id - 1)).sum();
        }
        let parent =
            (0..place).find(|&it| epoch.ancestors.first().is_some_and(|parent| parent.id == epoch_id(it)));
        let it = &mut self.epochs[usize::from(place)];
        (it.parent, it.joint, it.first, it.decided, self.starts) = (parent, joint, first, first, place);
        it.is_declared = is_declared;
        members(lost)
            .for_each(|it| self.stores[usize::from(it)] = Store { promised: u8::MAX, ..Store::default() });
        members(held).for_each(|it| self.stores[usize::from(it)].holder = Some(place));
        Some(())
    }

    /// Two epochs have each committed what the other lacks, or else a later one has begun without a commit.
    fn finding(&self) -> Option<Finding> {
        let begun = || {
            self.epochs[..=usize::from(self.starts)].iter().enumerate().filter(|(_, it)| it.uninstalled == 0)
        };
        let pairs = begun().flat_map(|earlier| begun().map(move |later| (earlier, later)));
        let ordered = pairs.filter(|((a, earlier), (b, later))| a != b && earlier.number <= later.number);
        let judge = |((_, earlier), (_, later)): ((_, &Epoch), (_, &Epoch))| {
            let is_dropped = !later.decided.extends(earlier.decided);
            is_dropped.then_some(if earlier.decided.extends(later.decided) {
                Finding::LostCommit
            } else {
                Finding::Split
            })
        };
        ordered.filter_map(judge).max()
    }

    /// What it shows that the newest epoch has committed.
    fn paths(&self) -> impl Iterator<Item = Path> {
        let (earlier, newest) =
            (&self.epochs[..usize::from(self.starts)], &self.epochs[usize::from(self.starts)]);
        let [before, size] = [&self.epochs[0], newest].map(|epoch| epoch.ranks.count_ones());
        let is_half_saved = earlier.iter().any(|it| it.unpromised == 0 && it.uninstalled != 0);
        let all = [
            (Path::Shrunk, size < before),
            (Path::Grown, size > before),
            (Path::HalfSaved, is_half_saved),
            (Path::Declared, newest.is_declared),
        ];
        all.into_iter()
            .filter(|(_, is_taken)| *is_taken && newest.decided != newest.first)
            .map(|(path, _)| path)
    }
}

/// Visits every state, or until `goal` is found.
pub(crate) fn explore(bounds: &Bounds, goal: Option<Finding>) -> Report {
    let next = |job: &Job| {
        job.steps(bounds).into_iter().filter_map(|step| Some((step, job.after(bounds, step)?))).collect()
    };
    breadth_first(Job::new(bounds), goal, |job| (job.finding(), job.paths().collect()), next)
}
