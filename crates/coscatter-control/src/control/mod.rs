//! One rank's part in the control protocol.
//!
//! The `directory` finds the ranks, by the rules of `fencing`. A `recovery` begins an epoch among all of them,
//! in which rank 0 gives the `orders`, and `recovering` has this rank's part. The epoch's `coordinator` decides its rounds.

mod annexing;
mod beside;
mod losses;
mod newcomers;
mod orders;
mod other_jobs;
mod recovering;
mod saving;
mod seats;
mod spares;
mod vacated;

use crate::commit::coordinator::{self, Coordinator, Yes};
use crate::history::inventory::Neighbours;
use crate::history::state::{Alias, Custody, Epoch, Memory, Origin, Quorum, Tenure};
use crate::liveness::watch::Heartbeat;
use crate::membership::directory::{Directory, Vetting, Voice};
use crate::membership::fencing::Claim;
use crate::membership::members::{Annexation, decode_state};
use crate::membership::store_kind::StoreKind;
use crate::recovery::{Attempt, Ballot, PendingConfig, Step};
use crate::vacancies::Vacancies;
use annexing::Annexing;
use bytes::Bytes;
use coscatter_base::codec::encode;
use coscatter_base::{
    BlockId, CheckpointRecord, CommitState, DiskRequest, Durability, EpochId, Fault, Location, LostStores,
    Malformed, MemberInfo, OtherStore, Outcome, Permit, Rank, Roster, Round, Settings, Spec, Stop, Time,
    Uptime,
};
use coscatter_channel::Mail;
use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;
use vacated::Emptying;

/// The least time between attempts to found, and between attempts to save on a failing disk.
const ATTEMPT_GAP: Duration = Duration::from_millis(100);
/// Each attempt sends all claims to every child. On a slow link, the last one of a large job would wait behind the others.
const LARGE_ATTEMPT_GAP: Duration = Duration::from_millis(400);

/// What the rest of the rank must do or know.
pub enum Output {
    Post(SocketAddr, Bytes),
    /// Save this state, and call [`Control::saved`].
    Save(Bytes),
    /// Have the store look beside itself, and call [`Control::found_beside`].
    LookBeside,
    /// Pass on a request about other stores, and give the reply to [`Control::found_stores`], [`Control::annexed`] or [`Control::saved`].
    Disk(DiskRequest),
    /// These blocks of annexed stores are now in this rank's own.
    Acquired(Vec<BlockId>),
    /// Drop the open round.
    Sealed,
    /// Call [`Control::report_state`].
    ReportState,
    Started {
        epoch: Epoch,
        roster: Arc<Roster>,
        commit_state: Arc<CommitState>,
        extra_replicas: Vec<(Rank, Rank)>,
    },
    Decided(Arc<CommitState>),
    /// The job is closed, and nobody needs this rank any more.
    Left,
    Stopped(Stop),
}

/// Who waits for a save.
enum Saver {
    Recovery(Ballot, Step),
    /// The same, for the annexed stores. This rank's own comes next.
    Annexed(Ballot, Step),
    /// An epoch that was handed over, and has begun already.
    EpochConfig,
    Log(EpochId),
    /// A commit that the caller is about to be given. This disk then shows up any history that lacks it.
    Given,
    /// A yes in the round after unsaved vetoes. The disk must first say that they are saved, in case this process dies.
    Vote(EpochId, Round, Yes),
    /// A voter's yes to a gather. No block has tried the disks that the commit needs, and if most were dead it would wait in doubt.
    Probe(EpochId, Round, Yes),
    /// A block that was given up, or the end of catching up. Without it a later start may only ask for more stores.
    Custody,
    /// The last word of a process that then stops.
    Parting(Stop),
}

pub struct Control {
    settings: Settings,
    entropy: u64,
    started: Uptime,
    directory: Directory,
    memory: Memory,
    /// What the labels of its blocks say apart from that, until it stores an epoch.
    other_labels: Vec<Memory>,
    location: Location,
    origin: Origin,
    alias: Alias,
    /// The last round in which this rank has agreed to close.
    last_close: Option<Round>,
    /// The last round for which this rank voted yes. None until this process has stored an epoch.
    last_yes: Option<Round>,
    /// As in [`members::SavedMembers`].
    parting_yes: Option<(EpochId, Round)>,
    successors: Vec<(EpochId, Quorum)>,
    tenure: Tenure,
    /// That of the last epoch which this store has saved.
    custody: Box<Custody>,
    declared: Vec<LostStores>,
    names_store: bool,
    permit: Permit,
    /// The last ballot heard, and its attempt while that is under way.
    ballot: Ballot,
    attempt: Option<Attempt>,
    attempt_at: Time,
    /// A membership check that is not answered while this rank objects to it. Rank 0 will not repeat it.
    refused: Option<(Ballot, Vec<Claim>)>,
    /// The latest first. They outlive their attempts, since a later membership check may never end.
    pending_configs: Vec<PendingConfig>,
    /// The last handover that was heard of, for ranks that are still in an earlier epoch.
    handed_over: Option<CommitState>,
    coordinator: Option<Coordinator>,
    savers: VecDeque<Saver>,
    resave: Option<(Time, Saver)>,
    cannot_save: bool,
    /// Some of the stores beside this rank's, and whether there were any folders when it started.
    beside: Vec<OtherStore>,
    neighbours: Neighbours,
    annexing: Box<Annexing>,
    emptying: Emptying,
    seats: Box<seats::Seats>,
    vacancies: Box<Vacancies>,
    out: VecDeque<Output>,
}

impl Control {
    /// The store has a `location` and a `saved` state, and its blocks have `labels`.
    pub fn new(
        settings: &Settings,
        (member_info, permit): (MemberInfo, Permit),
        seeds: Vec<SocketAddr>,
        entropy: u64,
        started: Uptime,
        location: Location,
        (saved, labels): (Option<Bytes>, &[Bytes]),
    ) -> Control {
        let mut out = VecDeque::new();
        let refuse = |its: String| {
            let jobs = format!("{} ranks", settings.job_config.size);
            Output::Stopped(Stop::Disagreement { rank: settings.rank, its, jobs })
        };
        let mut read = |bytes: &Bytes| {
            let unreadable = |_: &_| out.push_back(refuse("a store that this version cannot read".into()));
            decode_state(bytes).inspect_err(unreadable).ok()
        };
        let (saved, members) = saved.as_ref().and_then(&mut read).unzip();
        let labels = Vec::from_iter(labels.iter().filter_map(|it| Some(read(it)?.0)));
        let (memory, other_labels) = Memory::recall(saved, labels);
        let origin = members.as_ref().map(|it| it.origin(&memory, &location)).unwrap_or_default();
        let mut directory = Directory::new(member_info, seeds);
        directory.recalled.extend(members.iter().flat_map(|it| it.recall(started)));
        directory
            .recalled
            .retain(|held| held.at(Time::ZERO).member_info.job_config.size == settings.job_config.size);
        directory.vetting = Vetting::of(&memory, &other_labels, &origin);
        directory.lineage = memory.epoch.iter().flat_map(Epoch::lineage).collect();
        let given_up = members.as_ref().map(|it| it.given_up.blocks()).unwrap_or_default();
        Control {
            settings: *settings,
            entropy,
            started,
            directory,
            memory,
            other_labels,
            location,
            origin,
            alias: members.as_ref().map(|it| it.alias).unwrap_or_default(),
            last_close: None,
            last_yes: None,
            parting_yes: members.as_ref().and_then(|it| it.parting_yes),
            tenure: members.as_ref().map(|it| it.tenure.clone()).unwrap_or_default(),
            custody: Box::new(Custody { given_up, ..Custody::default() }),
            emptying: match members.as_ref().map(|it| it.annexation) {
                Some(Annexation::HasOthersToEmpty) => Emptying::Inherited,
                _ => Emptying::Done,
            },
            successors: members.map(|it| it.successors).unwrap_or_default(),
            declared: Vec::new(),
            names_store: false,
            permit: if settings.rank == Rank(0) { permit } else { Permit::Lacking },
            ballot: Ballot::default(),
            attempt: None,
            attempt_at: Time::ZERO,
            refused: None,
            pending_configs: Vec::new(),
            handed_over: None,
            coordinator: None,
            savers: VecDeque::new(),
            resave: None,
            cannot_save: false,
            beside: Vec::new(),
            neighbours: Neighbours::None,
            annexing: Box::default(),
            seats: Box::default(),
            vacancies: Box::default(),
            out,
        }
    }

    pub fn member_info(&self) -> &MemberInfo {
        self.directory.member_info()
    }

    pub fn set_world(&mut self, id: coscatter_base::WorldId, is_one_of_several: bool) {
        (self.directory.world.id, self.directory.world.is_one_of_several) = (id, is_one_of_several);
    }

    pub fn set_names_store(&mut self, names_store: bool) {
        self.names_store = names_store;
        self.directory.store = if names_store { StoreKind::Named } else { StoreKind::Temporary };
    }

    /// Lets the job go on without these stores.
    pub fn declare_lost(&mut self, stores: LostStores) {
        self.declared.push(stores);
    }

    /// The history of the last epoch that began here.
    pub fn history(&self) -> Option<EpochId> {
        self.coordinator.as_ref().map(|coordinator| coordinator.epoch_config.epoch.history)
    }

    /// Whether the last save failed.
    pub fn cannot_save(&self) -> bool {
        self.cannot_save
    }

    /// Whether a save is under way, or must be tried again.
    pub fn awaits_disk(&self) -> bool {
        self.cannot_save || !self.savers.is_empty()
    }

    /// Whether the epoch that has begun is still on its way to the disk.
    pub fn is_installing(&self) -> bool {
        self.savers.iter().any(|saver| matches!(saver, Saver::EpochConfig))
    }

    /// Whether a commit is on its way to the disk, so that the caller must not hear of it yet.
    pub fn is_recording(&self) -> bool {
        self.savers.iter().any(|saver| matches!(saver, Saver::Given))
    }

    fn record_commit(&mut self, mail: &mut Mail) {
        if self.memory.give() {
            self.save(mail, Saver::Given);
        }
    }

    /// What goes on the label of a block: the epoch, its first commit state, and what is decided.
    ///
    /// A label may reach a disk that the epoch config did not.
    pub fn memory_for_label(&self) -> Bytes {
        let first = self
            .coordinator
            .as_ref()
            .map(|coordinator| Memory::of(&coordinator.epoch_config))
            .unwrap_or_default();
        let Memory { promised, given, .. } = self.memory;
        encode(&Memory { promised, given, heard: self.memory.heard.clone(), ..first }).into()
    }

    fn serving(&mut self) -> Option<&mut Coordinator> {
        self.coordinator.as_mut().filter(|coordinator| !coordinator.sealed)
    }

    /// This rank's caller has made the call of the first undecided round.
    pub fn called(&mut self, now: Time) {
        self.serving().into_iter().for_each(|coordinator| coordinator.called(now));
    }

    /// Whether messages about the first undecided round can go to the parent.
    pub fn can_report(&self, mail: &Mail) -> bool {
        self.coordinator.as_ref().is_some_and(|coordinator| coordinator.can_report(mail))
    }

    /// This rank's block of the first undecided round is whole and stored, and so are its copies of others'.
    /// Or the round is a gather, which `stores` nothing, and this rank has all its values.
    pub fn vote_yes(&mut self, mail: &mut Mail, stores: Option<Spec>, balance: u64) {
        let yes = Yes { stores, balance };
        match self.serving().filter(|coordinator| stores.is_none() && coordinator.keeps_log()) {
            Some(coordinator) => {
                let probe = Saver::Probe(coordinator.epoch(), coordinator.round(), yes);
                self.save(mail, probe)
            }
            None => self.offer(yes),
        }
    }

    /// The first undecided round is this checkpoint, and this rank has stored its block and its copies of others'.
    pub fn vote_for_checkpoint(&mut self, checkpoint: Arc<CheckpointRecord>) {
        self.serving().into_iter().for_each(|coordinator| coordinator.set_checkpoint(checkpoint.clone()));
        self.offer(Yes { stores: None, balance: 0 });
    }

    fn offer(&mut self, yes: Yes) {
        if let Some(yes) = self.serving().and_then(|coordinator| coordinator.admit(yes)) {
            self.cast(yes);
        }
    }

    fn cast(&mut self, yes: Yes) {
        // The next epoch could begin before this rank has third copies of the round.
        if self.vacancies.deputy.is_needed() {
            return;
        }
        let Some(coordinator) = self.serving() else { return };
        coordinator.vote_yes(yes);
        self.last_yes = Some(coordinator.round());
    }

    pub fn vote_no(&mut self, fault: Fault) {
        let (rank, last_yes) = (self.settings.rank, self.last_yes);
        let Some(coordinator) = self.serving() else { return };
        // Failing disks acknowledge a veto unsaved, which is safe only if no commit can have been proposed.
        if fault.is_veto() && last_yes == Some(coordinator.round()) {
            coordinator.vote_no(Fault::Inconsistent { rank, what: Fault::brief(&fault.to_string()) });
        } else {
            coordinator.vote_no(fault);
        }
    }

    /// Takes back this rank's yes. Some rank lacks answers or entries that only this one had, so no commit can have been proposed.
    pub fn retract(&mut self, fault: Fault) {
        self.serving().into_iter().for_each(|coordinator| coordinator.vote_no(fault.clone()));
    }

    /// This rank's call is a `close`. Rank 0 proposes it, and until then knows that it has not gone through.
    pub fn called_close(&mut self) {
        if self.settings.rank != Rank(0) {
            self.last_close = self.serving().map(|coordinator| coordinator.round());
        }
    }

    /// On rank 0: all ranks have called `close`.
    pub fn close(&mut self) {
        self.last_close = self.serving().map(|coordinator| coordinator.round());
        self.serving().into_iter().for_each(|coordinator| coordinator.propose(Outcome::Closed));
    }

    /// This rank cannot join. It takes no further step in any recovery, so no epoch begins that would only lose it.
    pub fn withdraw(&mut self, now: Time, cause: String) {
        debug_assert!(self.coordinator.is_none());
        self.directory.withdraw(now, Stop::CannotJoin { rank: self.settings.rank, cause });
    }

    /// `is_settled` is as for [`vacancy_message`](Self::vacancy_message).
    pub fn post(&mut self, mail: &mut Mail, bytes: &[u8], is_settled: impl Fn(BlockId) -> bool) {
        self.directory.world.is_leaving = self.is_leaving();
        (self.directory.has_results, self.directory.vacant) = (self.has_results(), self.vacant_seats(mail));
        self.directory.handle(
            mail.now,
            bytes,
            self.coordinator.as_ref().map(|coordinator| || coordinator.missed(mail)),
        );
        self.directory.vacant.clear();
        self.answer_newcomer(mail);
        self.seat_post(mail, &is_settled);
        self.vacancy_post(mail, is_settled);
    }

    pub fn post_refused(&mut self, now: Time, address: SocketAddr) {
        self.directory.post_refused(now, address);
        self.miss_voter(now, address);
    }

    pub fn coordinator_message(
        &mut self,
        mail: &mut Mail,
        epoch: EpochId,
        from: Rank,
        bytes: &[u8],
    ) -> Result<(), Malformed> {
        match self.coordinator.as_mut().filter(|coordinator| coordinator.epoch() == epoch) {
            Some(coordinator) => coordinator.handle(mail, from, bytes)?,
            None => self.tell_handover(mail, from),
        }
        self.hear_coordinator(mail);
        Ok(())
    }

    fn save(&mut self, mail: &mut Mail, saver: Saver) {
        self.savers.push_back(saver);
        match self.settings.job_config.durability {
            Durability::Stored => self.out.push_back(Output::Save(self.state(mail.now))),
            Durability::Bare => self.saved(mail, Ok(())),
        }
    }

    pub fn saved(&mut self, mail: &mut Mail, result: Result<(), String>) {
        let saver = self.savers.pop_front();
        self.seats.disk_seen_at = mail.now;
        // The save for a vote is not tried again: its failure is the round's.
        if !matches!(saver, Some(Saver::Vote(..) | Saver::Probe(..) | Saver::Given | Saver::Custody))
            && let (false, Err(error)) = (std::mem::replace(&mut self.cannot_save, result.is_err()), &result)
        {
            tracing::warn!("cannot save the log: {error}; free or mend the disk");
        }
        match saver {
            Some(saver @ (Saver::Vote(epoch, round, yes) | Saver::Probe(epoch, round, yes))) => {
                let is_open = self.serving().is_some_and(|it| (it.epoch(), it.round()) == (epoch, round));
                match result {
                    _ if !is_open => {}
                    Ok(()) if matches!(saver, Saver::Probe(..)) => self.offer(yes),
                    Ok(()) => self.cast(yes),
                    Err(error) => self.vote_no(Fault::Disk { rank: mail.me, error: Fault::brief(&error) }),
                }
            }
            Some(Saver::Log(epoch)) => {
                let coordinator = self.serving().filter(|coordinator| coordinator.epoch() == epoch);
                coordinator.into_iter().for_each(|coordinator| coordinator.saved(mail.now, result.is_ok()));
            }
            // The commit stands whether or not this disk takes it, and the next save has it too.
            Some(Saver::Given | Saver::Custody) => {}
            Some(Saver::Parting(stop)) => self.out.push_back(Output::Stopped(stop)),
            Some(Saver::Recovery(ballot, _) | Saver::Annexed(ballot, _)) if ballot != self.ballot => {}
            Some(Saver::Annexed(_, step)) => self.saved_annexed(mail, step, result),
            Some(Saver::Recovery(_, step)) if result.is_ok() => self.save_annexed(mail, step),
            Some(Saver::EpochConfig) if result.is_ok() || self.resave.is_some() => {}
            failed => self.resave = failed.map(|saver| (mail.now + 5 * ATTEMPT_GAP, saver)),
        }
    }

    fn hear_coordinator(&mut self, mail: &mut Mail) {
        let Some(epoch) = self.coordinator.as_ref().map(Coordinator::epoch) else { return };
        while let Some(output) = self.coordinator.as_mut().and_then(|coordinator| coordinator.out.pop_front())
        {
            let output = match output {
                coordinator::Output::Decided(commit_state) => {
                    self.memory.heard = CommitState::clone(&commit_state);
                    self.record_commit(mail);
                    Output::Decided(commit_state)
                }
                coordinator::Output::Saved(commit_state) => {
                    self.memory.heard = CommitState::clone(&commit_state);
                    continue;
                }
                coordinator::Output::Save(tail) => {
                    self.memory.tail = tail;
                    self.savers.push_back(Saver::Log(epoch));
                    Output::Save(self.state(mail.now))
                }
                coordinator::Output::Left => Output::Left,
            };
            self.out.push_back(output);
        }
        if let Some((round, yes)) = self.serving().and_then(|it| Some((it.round(), it.release()?))) {
            self.save(mail, Saver::Vote(epoch, round, yes));
        }
        if let Some(coordinator) =
            self.serving().filter(|coordinator| coordinator.commit_state.successor().is_some())
        {
            let last = CommitState::clone(&coordinator.commit_state);
            self.seal();
            self.inherit(mail, last);
        }
    }

    /// `own` is this rank's news for its neighbours.
    pub fn tick(&mut self, mail: &mut Mail, own: impl Fn() -> Heartbeat) {
        if let Some((_, saver)) = self.resave.take_if(|(at, _)| *at <= mail.now) {
            self.save(mail, saver);
        }
        if self.attempt.as_ref().is_some_and(|attempt| attempt.awaits_spare) {
            self.answer_roll(mail.now);
        }
        self.pursue_handover(mail);
        if let Some(coordinator) = &mut self.coordinator {
            coordinator.tick(mail, &own);
        }
        self.hear_coordinator(mail);
        self.watch_annexed(mail);
        self.pass_rival(mail);
        self.tend_seats(mail, own);
        let voice = match &self.coordinator {
            _ if self.directory.objects() => Voice::AllMemberInfos,
            Some(coordinator) if coordinator.is_detached_rank(mail) && coordinator.proxy(mail).is_none() => {
                Voice::AllMemberInfos
            }
            // A rank that is away may come back as the only seed, and must hear where rank 0 is.
            Some(coordinator) if mail.me == Rank(0) && !coordinator.missed(mail).is_empty() => {
                Voice::OwnMemberInfo
            }
            Some(_) if self.attempt.is_none() && self.directory.is_on_roster() => Voice::Quiet,
            _ => Voice::OwnMemberInfo,
        };
        self.directory.world.is_leaving = self.is_leaving();
        let away = || self.coordinator.as_ref().map(|coordinator| coordinator.missed(mail));
        let stop = self.directory.tick(mail.now, voice, away);
        self.out.extend(stop.map(|stop| Output::Stopped(self.with_lost_commit(stop))));
        self.out.extend(self.directory.out.drain(..).map(|(to, post)| Output::Post(to, post)));
        let may_answer = self.refused.as_ref().is_some_and(|(_, claims)| self.may_answer(mail.now, claims));
        if let Some((ballot, claims)) = self.refused.take_if(|_| may_answer && !self.directory.objects()) {
            _ = self.membership_check(mail, ballot, claims);
        }
        if self.wants_attempt() && mail.now >= self.attempt_at {
            self.attempt_at =
                mail.now + if self.directory.is_small() { ATTEMPT_GAP } else { LARGE_ATTEMPT_GAP };
            let ballot = (self.member_info().incarnation, self.ballot.1.saturating_add(1));
            let claims = self.directory.claims(mail.now);
            if self.may_answer(mail.now, &claims) {
                _ = self.membership_check(mail, ballot, claims);
            }
        }
    }

    fn is_closed(&self) -> bool {
        self.coordinator.as_ref().is_some_and(|coordinator| coordinator.commit_state.is_closed())
    }

    /// The news of the whole job, as far as it has come.
    pub fn news(&self, mail: &Mail, own: Heartbeat) -> Heartbeat {
        let unreachable = || {
            let mut ranks = mail.channels.suspects().clone();
            ranks.extend(self.directory.missing());
            Heartbeat {
                unreachable: ranks.into_iter().take(Fault::MAX_LISTED).collect(),
                ..Heartbeat::default()
            }
        };
        let mut news =
            self.coordinator.as_ref().map_or_else(unreachable, |coordinator| coordinator.news(mail, own));
        // Under a new name it has no channel that could fall silent, until rank 0 calls the roll.
        if self.coordinator.is_some() && !self.directory.is_on_roster() {
            news.unreachable = vec![Rank(0)];
        }
        news
    }

    /// Whether the parent answers, and its caller too waits for the first undecided round.
    pub fn parent_waits(&self, mail: &Mail) -> bool {
        self.coordinator.as_ref().is_some_and(|coordinator| coordinator.parent_waits(mail))
    }

    pub fn is_recovery(&self) -> bool {
        self.attempt.is_some()
    }

    /// The neighbour whose word this rank needs to go on recovery, or itself while it saves.
    pub fn recovery_awaits(&self, mail: &Mail) -> Option<Rank> {
        let attempt = self.attempt.as_ref()?;
        attempt.awaited.first().copied().or(attempt.roster.topology().parent(mail.me))
    }

    pub fn leader(&self) -> Option<Rank> {
        self.coordinator.as_ref().and_then(Coordinator::leader)
    }

    pub fn wake_at(&self) -> Option<Time> {
        let (coordinator, resave) =
            (self.coordinator.as_ref().map(Coordinator::wake_at), self.resave.as_ref().map(|(at, _)| *at));
        let attempt = self.wants_attempt().then_some(self.attempt_at);
        [coordinator, resave, attempt, self.directory.wake_at(), self.annexing.wake_at()]
            .into_iter()
            .flatten()
            .min()
    }

    pub fn poll(&mut self) -> Option<Output> {
        self.out.pop_front()
    }
}
