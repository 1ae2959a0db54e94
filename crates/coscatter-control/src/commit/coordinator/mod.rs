//! One epoch's decisions: votes go up the tree, the log records the outcome, and it spreads along the tree.
//!
//! A timeout only raises a `suspicion`, which most voters must confirm. A rank whose parent is unreachable pleads with the voters
//! directly, so a hole in the tree delays nobody's outcome while a majority of them can be reached.

mod alarm;
mod detached;
mod suspects;
#[cfg(test)]
mod tests;

use super::log::{self, Log};
use super::wire::RaftMessage;
use crate::history::state::{EpochConfig, Handover, Tail, may_vote_yes};
use crate::liveness::suspicion::{Inquiry, Report, Reported};
use crate::liveness::watch::{Heartbeat, Presence, Watch};
use coscatter_base::codec::decode;
use coscatter_base::{
    CheckpointRecord, CommitState, EpochId, Fault, Malformed, MemberInfo, Outcome, Rank, Record, Roster,
    Round, Settings, Spec, Time,
};
use coscatter_channel::{Mail, Topic};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

/// How long a restart may take to found its epoch, before the old one refuses the round by itself.
const RESTART_GRACE: Duration = Duration::from_millis(400);

#[derive(Debug, Serialize, Deserialize)]
enum Message {
    /// A whole subtree votes yes, with the sum of its terms of the conservation check.
    Yes(Round, u64),
    No(Round, Fault),
    /// To a voter or a sibling: "tell me what is decided after this [`CommitState::progress`]", and perhaps why the next round should fail.
    OutcomeRequest((Round, Round), Option<Fault>),
    /// Up the tree.
    Suspect(Round, Report),
    /// The same, from the root or a detached rank to each voter.
    Inquire(Round, Report),
    /// From a voter to a suspect. The channel's acknowledgement is the answer.
    Ping,
    /// From a voter to each voter: this rank does not answer me either.
    Confirm(Round, Rank),
    /// From a voter to the leader.
    Propose(Round, Outcome),
    Raft(RaftMessage),
    Decided(Arc<CommitState>),
    Heartbeat(Heartbeat),
    /// A whole subtree has heard that the job is closed.
    Bye,
    /// All have, so the voters are needed no more.
    Leave,
    /// Up the tree: this rank is late to answer, so the voters should begin to ping it.
    Doubt(Report),
    /// The same, to each voter.
    Sound(Report),
}

pub enum Output {
    Decided(Arc<CommitState>),
    /// The same outcomes as before, of which more are known to be saved.
    Saved(Arc<CommitState>),
    Save(Tail),
    Left,
}

/// One rank's yes: what the round stores, which for a gather is nothing, and the rank's term of the conservation check.
#[derive(Clone, Copy)]
pub(crate) struct Yes {
    pub stores: Option<Spec>,
    pub balance: u64,
}

/// The votes on the first undecided round.
#[derive(Default)]
struct Votes {
    called_at: Option<Time>,
    /// When this rank first knew that any rank has called it.
    awaited_since: Option<Time>,
    own: Option<Yes>,
    /// What is to be recorded, if the round is a checkpoint.
    checkpoint: Option<Arc<CheckpointRecord>>,
    /// The last outcome was first heard as unsaved, and the labels of this round's blocks may say so.
    follows_unsaved: bool,
    /// This rank's yes, while it waits to hear that all is saved.
    withheld: Option<Yes>,
    children: BTreeSet<Rank>,
    balance: u64,
    fault: Option<Fault>,
    yes_sent: bool,
    no_sent: bool,
    request_outcome_at: Time,
    proxy: Option<Rank>,
    has_subscribed: bool,
    reported: Reported,
}

pub(crate) struct Coordinator {
    pub epoch_config: EpochConfig,
    pub roster: Arc<Roster>,
    pub commit_state: Arc<CommitState>,
    parent: Option<Rank>,
    children: Vec<Rank>,
    log: Option<Log>,
    /// This rank has promised to decide nothing more in this epoch.
    pub sealed: bool,
    /// The term in which this rank has appended a close to the log. It outlasts the seal.
    pub close_term: Option<u64>,
    tally: Votes,
    watch: Watch,
    /// For each neighbour and each rank that has pleaded: the [`CommitState::progress`] that it knows of.
    told: BTreeMap<Rank, (Round, Round)>,
    /// Ranks that have restarted since the epoch began, and when the first was noticed.
    replaced: BTreeMap<Rank, Time>,
    inquiry: Inquiry,
    doubts: suspects::Doubts,
    alarmed_until: Time,
    byes: BTreeSet<Rank>,
    bye_sent: bool,
    wake_at: Time,
    pub out: VecDeque<Output>,
}

fn presence(replaced: &BTreeMap<Rank, Time>, mail: &Mail, rank: Rank) -> Presence {
    match replaced.get(&rank) {
        _ if mail.channels.suspects().contains(&rank) => Presence::Missing,
        Some(&since) if mail.now >= since + RESTART_GRACE => Presence::Back,
        _ => Presence::Here,
    }
}

impl Coordinator {
    pub fn new(
        mail: &Mail,
        settings: &Settings,
        roster: Arc<Roster>,
        epoch_config: &EpochConfig,
    ) -> Coordinator {
        let (parent, children) = (roster.topology().parent(mail.me), roster.topology().children(mail.me));
        let voters: Vec<Rank> = epoch_config.epoch.voters.iter().map(|(rank, _)| *rank).collect();
        let neighbours = || parent.into_iter().chain(children.iter().copied());
        Coordinator {
            epoch_config: epoch_config.clone(),
            commit_state: Arc::new(epoch_config.commit_state.clone()),
            log: Log::new(mail.me, &voters, settings.job_config, epoch_config.commit_state.clone(), mail.now),
            watch: Watch::new(neighbours(), settings.timeout, mail.now),
            told: neighbours().map(|rank| (rank, epoch_config.commit_state.progress())).collect(),
            doubts: suspects::Doubts::new(mail, roster.topology(), &voters),
            roster,
            parent,
            children,
            sealed: false,
            close_term: None,
            tally: Votes::default(),
            replaced: BTreeMap::new(),
            inquiry: Inquiry::default(),
            alarmed_until: Time::ZERO,
            byes: BTreeSet::new(),
            bye_sent: false,
            wake_at: mail.now,
            out: VecDeque::new(),
        }
    }

    pub fn epoch(&self) -> EpochId {
        self.epoch_config.epoch.id
    }

    fn topic(&self) -> Topic {
        Topic::Coordinator(self.epoch())
    }

    /// The first undecided round.
    pub fn round(&self) -> Round {
        self.commit_state.decided().next()
    }

    /// Stops serving the epoch, and gives the end of this rank's log if it has one.
    pub fn seal(&mut self) -> Option<Tail> {
        self.sealed = true;
        self.log.take().map(|log| log.tail())
    }

    pub fn note_member_infos<'a>(&mut self, now: Time, member_infos: impl Iterator<Item = &'a MemberInfo>) {
        for (old, _) in self.roster.member_infos().iter().zip(member_infos).filter(|(old, new)| old != new) {
            self.replaced.entry(old.rank).or_insert(now);
        }
    }

    /// A successor that speaks to us takes over the channel, even while its membership check is refused.
    pub fn note_speaker(&mut self, mail: &mut Mail, rank: Rank) {
        let member = self.roster.member_infos().get(rank.index()).map(|member_info| member_info.incarnation);
        if mail.channels.ends(rank).zip(member).is_some_and(|([_, theirs], member)| theirs > member) {
            self.replaced.entry(rank).or_insert(mail.now);
        }
    }

    pub fn called(&mut self, now: Time) {
        self.tally.called_at.get_or_insert(now);
    }

    pub fn set_checkpoint(&mut self, checkpoint: Arc<CheckpointRecord>) {
        self.tally.checkpoint = Some(checkpoint);
    }

    /// Gives `yes` back if it can be cast at once. Otherwise it comes from [`Coordinator::release`].
    pub fn admit(&mut self, yes: Yes) -> Option<Yes> {
        self.tally.withheld = Some(yes);
        self.tally.withheld.take_if(|_| !self.tally.follows_unsaved)
    }

    /// A yes that was withheld, and can be cast once this rank has saved what it has heard.
    pub fn release(&mut self) -> Option<Yes> {
        self.tally.withheld.take_if(|_| may_vote_yes(&self.commit_state))
    }

    pub fn vote_yes(&mut self, yes: Yes) {
        debug_assert!(may_vote_yes(&self.commit_state));
        self.tally.own = Some(yes);
        self.tally.balance = self.tally.balance.wrapping_add(yes.balance);
    }

    pub fn vote_no(&mut self, fault: Fault) {
        self.tally.fault.get_or_insert(fault);
    }

    /// Asks for an outcome of the first undecided round. Only a voter can.
    pub fn propose(&mut self, outcome: Outcome) {
        let round = self.round();
        self.log.iter_mut().for_each(|log| log.propose(round, outcome.clone()));
    }

    /// Whether this rank is a voter, and has not been sealed.
    pub fn keeps_log(&self) -> bool {
        self.log.is_some()
    }

    pub fn hand_over(&mut self, handover: &Handover) {
        self.log.iter_mut().for_each(|log| log.hand_over(handover));
    }

    pub fn saved(&mut self, now: Time, ok: bool) {
        self.log.iter_mut().for_each(|log| log.saved(now, ok));
    }

    pub fn handle(&mut self, mail: &mut Mail, from: Rank, bytes: &[u8]) -> Result<(), Malformed> {
        let is_child = self.children.contains(&from);
        let message: Message = decode(bytes)?;
        if message.tells_of_absence() {
            self.raise_alarm(mail.now);
        }
        match (message, &mut self.log) {
            (Message::Heartbeat(heartbeat), _) => self.watch.handle(mail.now, from, heartbeat),
            // Whoever heard the job close before its seal came ignores the recovery, which can then never end.
            (Message::Decided(commit_state), _) if self.sealed => self.hear_close(mail, commit_state),
            _ if self.sealed => {}
            // A rank that can't carry bulk neither leads nor accuses, as if it were cut off. All of these are repeated.
            (Message::Raft(_) | Message::Suspect(..) | Message::Inquire(..), _)
                if mail.channels.has_failed_probation(mail.now, from) => {}
            (Message::Yes(round, balance), _) if is_child && round == self.commit_state.decided().next() => {
                self.tally.children.insert(from);
                self.tally.balance = self.tally.balance.wrapping_add(balance);
            }
            (Message::No(round, fault), _) if round == self.commit_state.decided().next() => {
                self.vote_no(fault)
            }
            (Message::OutcomeRequest(heard, fault), log) if log.is_some() || !mail.channels.is_far(from) => {
                self.hear_outcome_request(from, heard, fault)
            }
            (Message::Suspect(round, report), _) if round == self.commit_state.decided().next() => {
                self.report(mail, report)
            }
            (Message::Inquire(round, report), Some(_)) => self.inquire(mail, round, report),
            (Message::Doubt(report), _) => self.doubt(mail, report),
            (Message::Sound(report), Some(_)) => self.sound(mail, report),
            (Message::Confirm(round, rank), Some(_)) => self.count_confirmation(round, rank, from),
            (Message::Propose(round, outcome), Some(log)) => log.propose(round, outcome),
            (Message::Raft(message), Some(log)) => log.handle(from, message)?,
            (Message::Decided(commit_state), _) => {
                self.told.entry(from).and_modify(|told| *told = commit_state.progress().max(*told));
                self.learn(mail, commit_state);
            }
            (Message::Bye, _) => _ = self.byes.insert(from),
            (Message::Leave, _) if self.commit_state.is_closed() => self.leave(mail),
            _ => {}
        }
        Ok(())
    }

    /// Takes in `commit_state` even under seal, if it is news of a close.
    pub fn hear_close(&mut self, mail: &mut Mail, commit_state: Arc<CommitState>) {
        if commit_state.is_closed() && !self.commit_state.is_closed() {
            self.sealed = false;
            self.learn(mail, commit_state);
        }
    }

    fn learn(&mut self, mail: &mut Mail, commit_state: Arc<CommitState>) {
        if commit_state.decided() > self.commit_state.decided() {
            // Every rank has voted for a commit, and so was there after we made the call.
            let is_commit = commit_state.last_commit() != self.commit_state.last_commit();
            if let Some(called_at) = self.tally.called_at.filter(|_| is_commit) {
                mail.channels.reprieve(mail.now, called_at);
            }
            mail.channels.end_lull();
            self.inquiry.turn_to(commit_state.decided().next());
            self.tally = Votes { follows_unsaved: !may_vote_yes(&commit_state), ..Votes::default() };
            self.note_outcome(mail.now, &commit_state);
            self.out.push_back(Output::Decided(commit_state.clone()));
        } else if commit_state.progress() > self.commit_state.progress() {
            self.out.push_back(Output::Saved(commit_state.clone()));
        } else {
            return;
        }
        self.commit_state = commit_state;
        self.spread(mail);
    }

    /// Tells the commit state to those who lack it. It always goes before anything about the next round.
    fn spread(&mut self, mail: &mut Mail) {
        let (mut all, progress) = (std::mem::take(&mut self.told), self.commit_state.progress());
        all.retain(|&rank, told| {
            let is_neighbour = self.parent == Some(rank) || self.children.contains(&rank);
            // An outcome request is answered once, so only with an outcome. A rank without its parent casts no yes.
            let lags = if is_neighbour { *told < progress } else { told.0 < progress.0 };
            if lags && self.offer(mail, rank, &Message::Decided(self.commit_state.clone())) {
                *told = progress;
            }
            is_neighbour || !lags
        });
        self.told = all;
    }

    /// Whether messages about this round can go to the parent.
    pub fn can_report(&self, mail: &Mail) -> bool {
        self.parent.is_none_or(|parent| {
            self.told[&parent].0 == self.commit_state.decided() && !self.is_away(mail, parent)
        })
    }

    fn is_away(&self, mail: &Mail, rank: Rank) -> bool {
        presence(&self.replaced, mail, rank) != Presence::Here
    }

    pub fn is_detached_rank(&self, mail: &Mail) -> bool {
        self.parent.is_some_and(|parent| self.is_away(mail, parent))
    }

    pub fn parent_waits(&self, mail: &Mail) -> bool {
        let answers = |parent: &Rank| !self.is_away(mail, *parent);
        self.parent.filter(answers).is_some_and(|parent| self.watch.has_called(parent, self.round()))
    }

    fn complete(&self, mail: &Mail, own: Heartbeat) -> Heartbeat {
        let called = self.tally.called_at.is_some();
        let late = if called || !own.catching_up.is_empty() { Vec::new() } else { vec![mail.me] };
        let quiet = mail.channels.quiet(mail.now).take(Fault::MAX_LISTED).collect();
        Heartbeat {
            round: self.round(),
            called,
            sender_called: called,
            late,
            unreachable: self.away(mail),
            quiet,
            ..own
        }
    }

    pub fn leader(&self) -> Option<Rank> {
        self.log.as_ref().and_then(Log::leader)
    }

    pub fn tick(&mut self, mail: &mut Mail, own: impl FnOnce() -> Heartbeat) {
        let away = self.away(mail);
        if !away.is_empty() {
            self.raise_alarm(mail.now);
        }
        self.note_calls(mail.now);
        if self.watch.is_due(mail.now, &away) {
            let (own, replaced) = (self.complete(mail, own()), &self.replaced);
            for (to, heartbeat) in self.watch.beat(mail.now, &own, &|rank| presence(replaced, mail, rank)) {
                self.offer(mail, to, &Message::Heartbeat(heartbeat));
            }
            mail.channels.retry_direct(mail.now);
            self.doubts.expect_answers(mail.now);
            self.watch_proxy(mail);
            self.watch_newcomers(mail);
            self.doubt_the_choked(mail);
        }
        // While a rank is away or replaced, several timers run. One coarse one serves for them all.
        let troubled = !away.is_empty() || !self.replaced.is_empty() || self.inquiry.is_open();
        self.wake_at = if troubled { mail.now + Duration::from_millis(25) } else { self.watch.heartbeat_at };
        if self.sealed {
            return;
        }
        self.spread(mail);
        if !self.commit_state.is_closed() {
            self.ping_watched(mail);
            self.raise_doubts(mail);
            self.suspect(mail, &away);
            self.confirm(mail);
            self.subscribe(mail);
            self.vote(mail);
        }
        self.run_log(mail);
        if self.commit_state.is_closed() {
            self.farewell(mail);
        }
    }

    /// Asks the voters too for each outcome, while the parent may fail to pass it on and does not yet count as away.
    ///
    /// No socket closes when a parent dies behind a detour. A replaced one has its grace, which a rank that begins the
    /// epoch late counts from later than the others do.
    fn subscribe(&mut self, mail: &mut Mail) {
        let is_doubtful =
            |parent: &Rank| self.replaced.contains_key(parent) || mail.channels.is_detoured(*parent);
        let parent = self.parent.filter(|parent| self.log.is_none() && is_doubtful(parent));
        if parent.is_some() && !std::mem::replace(&mut self.tally.has_subscribed, true) {
            self.request_outcome(mail, None, parent);
        }
    }

    fn vote(&mut self, mail: &mut Mail) {
        let (round, topic) = (self.round(), self.topic());
        if self.is_detached_rank(mail) {
            return self.request_outcome_as_detached_rank(mail);
        }
        if !self.can_report(mail) {
            return;
        }
        // An outcome request may have reached nobody, so a rank that has its parent back tells it too.
        self.tally.no_sent &= std::mem::take(&mut self.tally.request_outcome_at).is_zero();
        let all_yes = self.tally.own.filter(|_| self.tally.children.len() == self.children.len());
        if self.parent.is_none() && all_yes.is_some() && self.tally.balance != 0 {
            self.vote_no(Fault::Inconsistent {
                rank: mail.me,
                what: "what was sent is not what was merged".into(),
            });
        }
        let (vote, outcome) = match (&self.tally.fault, all_yes) {
            (Some(fault), _) if !self.tally.no_sent => {
                self.tally.no_sent = true;
                (Message::No(round, fault.clone()), Outcome::Failed(fault.clone()))
            }
            (None, Some(Yes { stores, .. })) if !self.tally.yes_sent => {
                self.tally.yes_sent = true;
                let (epoch, ranks) = (self.epoch(), self.epoch_config.epoch.size);
                let scattered = |spec| Outcome::Committed(Record { round, epoch, spec, ranks });
                let other =
                    self.tally.checkpoint.clone().map_or(Outcome::Gathered(epoch), Outcome::Checkpointed);
                (Message::Yes(round, self.tally.balance), stores.map_or(other, scattered))
            }
            _ => return,
        };
        match self.parent {
            Some(parent) => {
                mail.send(parent, topic, &vote);
                self.hedge(mail, parent);
            }
            None => self.propose(outcome),
        }
    }

    fn run_log(&mut self, mail: &mut Mail) {
        self.log.iter_mut().for_each(|log| log.tick(mail.now));
        self.close_term = self.log.as_ref().map_or(self.close_term, |log| log.close_term);
        while let Some(output) = self.log.as_mut().and_then(Log::poll) {
            match output {
                log::Output::Send(to, message) => _ = self.offer(mail, to, &Message::Raft(message)),
                log::Output::Forward(to, round, outcome) => {
                    _ = self.offer(mail, to, &Message::Propose(round, outcome))
                }
                log::Output::Save(tail) => self.out.push_back(Output::Save(tail)),
                log::Output::Decided(commit_state) => self.learn(mail, Arc::new(commit_state)),
            }
        }
        let saved = self.log.as_ref().map_or(Round(0), Log::saved_by_most).min(self.commit_state.decided());
        if saved > self.commit_state.saved() {
            self.learn(mail, Arc::new(CommitState::clone(&self.commit_state).saved_until(saved)));
        }
    }

    /// Outcomes are kept until every rank has heard them, so nobody leaves before all who can have said so.
    fn farewell(&mut self, mail: &mut Mail) {
        if !self.children.iter().all(|&child| self.byes.contains(&child) || self.is_away(mail, child)) {
            return;
        }
        match self.parent.filter(|_| !self.is_detached_rank(mail)) {
            Some(parent) if !std::mem::replace(&mut self.bye_sent, true) => {
                _ = mail.send(parent, self.topic(), &Message::Bye)
            }
            Some(_) => {}
            None => self.leave(mail),
        }
    }

    fn leave(&mut self, mail: &mut Mail) {
        self.children.iter().for_each(|&child| _ = mail.send(child, self.topic(), &Message::Leave));
        self.seal();
        self.out.push_back(Output::Left);
    }

    pub fn wake_at(&self) -> Time {
        self.log.as_ref().map_or(Time::MAX, Log::wake_at).min(self.wake_at).min(self.watch.heartbeat_at)
    }
}

#[cfg(test)]
coscatter_pins::pin!(coordinator: Message, CommitState);
