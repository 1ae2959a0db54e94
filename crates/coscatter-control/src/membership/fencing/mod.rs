//! Which of two processes is the rank: the one that started later, whatever their wall clocks say.
//!
//! Each process knows its own age. A claim carries an age too, which grows while others hold it and misses only
//! the time in transit. So a claim that is older than *I* am proves that I started later, and nothing else
//! about ages proves anything. A claim takes another's place only once its process has settled with that one:
//! by such a proof, or because the other never joined and does not answer.
//!
//! Wall clocks decide between close starts, so an older process may beat a member. It then stands for that
//! member's start as well as its own. Otherwise a process that started between the two could get in through it.
//!
//! Names only tell the channels which incarnation is the newer. A process that prevails takes a greater one.

mod provenance;

use crate::history::state::Epoch;
use coscatter_base::{EpochId, Incarnation, MemberInfo, Time};
use provenance::Provenance;
use serde::{Deserialize, Serialize};
use std::cmp::{Ordering, Reverse};
use std::collections::BTreeMap;
use std::time::Duration;

/// How long a rival has to show that it started later.
pub(crate) const GRACE: Duration = Duration::from_secs(1);
/// The most of it that passes between two pieces of news. In a longer gap the rival could not be asked.
pub(crate) const GRACE_STEP: Duration = Duration::from_millis(500);
/// Starts this close together may have to be told apart by their wall clocks.
const CLOSE: Duration = Duration::from_millis(500);
/// How many rivals are remembered. One that is forgotten is settled with again.
const MAX_RIVALS: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, PartialOrd, Serialize, Deserialize)]
enum Ground {
    Silence,
    Proof,
    /// As final as a proof, but the rival may have started later, by up to this.
    WallClock(Duration),
}

impl Ground {
    fn lead(self) -> Duration {
        if let Ground::WallClock(lead) = self { lead } else { Duration::ZERO }
    }
}

/// A process's claim to be its rank.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Claim {
    pub member_info: MemberInfo,
    /// Saved states have room for a digest of the job's name here.
    unused: u64,
    /// The process is at least this old.
    age: Duration,
    /// The history, the number and the id of the last epoch that it is known to have joined.
    joined: Option<(EpochId, u64, EpochId)>,
    provenance: Provenance,
    /// Its wall clock at its start, which decides only where ages cannot.
    first_name: Incarnation,
    /// The rivals that it has settled with, and how often that list has changed.
    succeeds: Vec<(Incarnation, Ground)>,
    version: u32,
}

/// Which process a claim was of, and its age then. An answer quotes it, to show how fresh it is.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Stamp(Incarnation, Duration);

impl Claim {
    pub fn name(&self) -> Incarnation {
        self.member_info.incarnation
    }

    /// Its process keeps this through all changes of name.
    pub fn first_name(&self) -> Incarnation {
        self.first_name
    }

    pub fn age(&self) -> Duration {
        self.age
    }

    pub fn history(&self) -> Option<EpochId> {
        self.joined.map(|(history, ..)| history)
    }

    pub fn stamp(&self) -> Stamp {
        Stamp(self.first_name, self.age)
    }

    /// The claim of a process that has since run for `more`.
    pub fn aged(&self, more: Duration) -> Claim {
        Claim { age: self.age.saturating_add(more), ..self.clone() }
    }

    /// The claim, for one who has only been told of it.
    pub fn as_hearsay(&self) -> Claim {
        Claim { provenance: Provenance::Hearsay, ..self.clone() }
    }

    fn ground(&self, rival: Incarnation) -> Option<Ground> {
        self.succeeds.iter().find(|(name, _)| *name == rival).map(|(_, ground)| *ground)
    }

    /// The most by which it may have started before a process that it has beaten by wall clocks.
    fn lead(&self) -> Duration {
        self.succeeds.iter().map(|(_, ground)| ground.lead()).max().unwrap_or_default()
    }

    /// Silence is not enough against a process that has joined: it may have done so since.
    pub fn has_settled_with(&self, rival: &Claim) -> bool {
        self.ground(rival.name())
            >= Some(if rival.provenance.is_witnessed() { Ground::Proof } else { Ground::Silence })
    }

    pub fn has_joined(&self) -> bool {
        self.joined.is_some()
    }

    /// Whether it has joined an epoch that is none of these.
    pub fn has_joined_outside(&self, lineage: &[EpochId]) -> bool {
        self.joined.is_some_and(|(.., id)| !lineage.contains(&id))
    }

    /// Whether it has joined another history than this.
    pub fn has_joined_other_than(&self, history: EpochId) -> bool {
        self.joined.is_some_and(|(its, ..)| its != history)
    }

    /// Which joined the later epoch, if both have been in one history.
    fn compare_epochs(&self, other: &Claim) -> Option<Ordering> {
        let (ours, theirs) = self.joined.zip(other.joined)?;
        (ours.0 == theirs.0).then(|| ours.1.cmp(&theirs.1))
    }
}

/// A claim that ages.
pub(crate) struct Held {
    claim: Claim,
    since: Time,
}

impl Held {
    pub fn new(now: Time, claim: Claim) -> Held {
        Held { claim, since: now }
    }

    pub fn at(&self, now: Time) -> Claim {
        self.claim.aged(now.saturating_sub(self.since))
    }

    pub fn age(&self, now: Time) -> Duration {
        self.claim.age.saturating_add(now.saturating_sub(self.since))
    }

    /// Takes in another lower bound on the process's age.
    pub fn raise_age(&mut self, now: Time, age: Duration) {
        (self.claim.age, self.since) = (self.age(now).max(age), now);
    }

    /// Takes in more news of the same incarnation, and says if it has settled with more rivals.
    fn refresh(&mut self, now: Time, news: Claim) -> bool {
        let (known, is_amended) = (self.at(now), news.version > self.claim.version);
        let (age, is_witnessed) =
            (known.age.max(news.age), known.provenance.is_witnessed() || news.provenance.is_witnessed());
        let joined = known.joined.into_iter().chain(news.joined).max_by_key(|&(_, number, _)| number);
        *self = Held {
            claim: Claim {
                age,
                joined,
                provenance: Provenance::new(is_witnessed),
                ..if is_amended { news } else { known }
            },
            since: now,
        };
        is_amended
    }
}

/// What became of a claim.
pub(crate) enum Change {
    None,
    Amended,
    Replaced,
    /// It must first settle with this one.
    Refused(Box<Claim>),
}

/// What this process knows of another rank. Every rank has one for every other, so what is rare is boxed.
pub(crate) struct MemberSlot {
    holder: Held,
    /// The process of the last epoch, while one that has not joined holds the seat.
    ousted: Option<Box<Held>>,
    /// A process with a greater name than the holder's, which lost the seat when a member turned out to have joined.
    /// Links may have been told of that name, and then refuse all lesser ones. So a successor must pass it too.
    unseated: Option<Box<Held>>,
}

impl MemberSlot {
    pub fn new(now: Time, claim: Claim) -> MemberSlot {
        MemberSlot { holder: Held::new(now, claim), ousted: None, unseated: None }
    }

    pub fn member_info(&self) -> &MemberInfo {
        &self.holder.claim.member_info
    }

    pub fn claim(&self, now: Time) -> Claim {
        self.holder.at(now)
    }

    /// The claims that a successor has to pass.
    pub fn claims(&self, now: Time) -> impl Iterator<Item = Claim> {
        [&self.holder].into_iter().chain(self.unseated.as_deref()).map(move |held| held.at(now))
    }

    pub fn has_unseated(&self) -> bool {
        self.unseated.is_some()
    }

    /// The process that was last seen to join an epoch.
    pub fn member(&self, now: Time) -> Option<Claim> {
        let mut known = [&self.holder].into_iter().chain(self.ousted.as_deref());
        known.find(|held| held.claim.provenance.is_witnessed()).map(|held| held.at(now))
    }

    /// Whether the holder is `claim`'s process, or is known to succeed it.
    pub fn knows_of(&self, claim: &Claim) -> bool {
        self.holder.claim.name() == claim.name() || self.holder.claim.has_settled_with(claim)
    }

    pub fn offer(&mut self, now: Time, claim: Claim) -> Change {
        if claim.name() == self.holder.claim.name() {
            return if self.holder.refresh(now, claim) { Change::Amended } else { Change::None };
        }
        if let Some(ousted) = self.ousted.as_mut().filter(|ousted| ousted.claim.name() == claim.name()) {
            ousted.refresh(now, claim);
            return Change::Refused(self.claim(now).into());
        }
        let blocks = |held: &&Held| claim.name() < held.claim.name() || !claim.has_settled_with(&held.claim);
        let greater = self.unseated.as_deref().filter(|held| claim.name() < held.claim.name());
        if let Some(rival) = self.ousted.as_deref().into_iter().chain([&self.holder]).find(blocks).or(greater)
        {
            return Change::Refused(rival.at(now).into());
        }
        self.unseated = None;
        let last = std::mem::replace(&mut self.holder, Held::new(now, claim));
        if last.claim.provenance.is_witnessed() {
            self.ousted = Some(last.into());
        }
        Change::Replaced
    }

    /// The process of this `name` is refused. If it never joined, the member that it has ousted need not stop for it.
    pub fn dismiss(&mut self, name: Incarnation) {
        let claim = &mut self.holder.claim;
        if let Some(ousted) = self.ousted.as_ref().filter(|_| claim.name() == name) {
            claim.succeeds.retain(|(rival, _)| *rival != ousted.claim.name());
            claim.version = claim.version.saturating_add(1);
        }
    }

    /// `member` has joined `epoch`. Another process keeps the seat only if it is known to have started later.
    pub fn join(&mut self, now: Time, member: Claim, epoch: &Epoch) {
        let member = Claim {
            joined: Some((epoch.history, epoch.number, epoch.id)),
            provenance: Provenance::Witnessed,
            ..member
        };
        let known = std::mem::replace(self, MemberSlot::new(now, member));
        for held in known.ousted.as_deref().into_iter().chain([&known.holder]) {
            self.offer(now, held.at(now));
        }
        let greatest = known.unseated.map_or(known.holder, |held| *held);
        self.unseated =
            Some(greatest).filter(|held| held.claim.name() > self.holder.claim.name()).map(Box::new);
    }
}

/// How a process stands against a rival.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Verdict {
    Prevails,
    Yields,
    /// The rival must be asked: it may have a proof.
    Undecided,
}

/// This process's own claim.
#[derive(Clone)]
pub(crate) struct Contender {
    claim: Claim,
    former_names: Vec<Incarnation>,
    /// For each undecided rival: the date of the last news of it, and for how long it has been asked in vain.
    doubts: BTreeMap<Incarnation, (Time, Duration)>,
}

impl Contender {
    pub fn new(member_info: MemberInfo) -> Contender {
        let (first_name, age, succeeds) = (member_info.incarnation, Duration::ZERO, Vec::new());
        let claim = Claim {
            member_info,
            unused: 0,
            age,
            joined: None,
            provenance: Provenance::Hearsay,
            first_name,
            succeeds,
            version: 0,
        };
        Contender { claim, former_names: Vec::new(), doubts: BTreeMap::new() }
    }

    pub fn member_info(&self) -> &MemberInfo {
        &self.claim.member_info
    }

    pub fn has_been_called(&self, name: Incarnation) -> bool {
        [self.claim.name(), self.claim.first_name].iter().chain(&self.former_names).any(|&it| it == name)
    }

    pub fn claim(&self, now: Time) -> Claim {
        Claim { age: now, ..self.claim.clone() }
    }

    pub fn version(&self) -> u32 {
        self.claim.version
    }

    pub fn lead(&self) -> Duration {
        self.claim.lead()
    }

    /// The earliest time at which a post with this stamp was sent. It may be for a predecessor at this address.
    pub fn date(&self, Stamp(process, age): Stamp) -> Time {
        if process == self.claim.first_name { age } else { Time::ZERO }
    }

    /// It has begun `epoch`. To store one proves nothing: a rank 0 that wakes may finish a recovery that all have left.
    pub fn begin(&mut self, epoch: &Epoch) {
        self.claim.joined = Some((epoch.history, epoch.number, epoch.id));
        self.claim.provenance = Provenance::Witnessed;
    }

    pub fn rename(&mut self, name: Incarnation) {
        let former = std::mem::replace(&mut self.claim.member_info.incarnation, name);
        self.former_names.truncate(MAX_RIVALS);
        self.former_names.insert(0, former);
        self.settle(former, Ground::Proof);
    }

    /// Whether it has settled with `rival` for good, so that the rival must stop.
    pub fn has_beaten(&self, rival: &Claim) -> bool {
        self.claim.ground(rival.name()) >= Some(Ground::Proof)
    }

    pub fn is_beaten_by(&self, rival: &Claim) -> bool {
        let mut names = self.former_names.iter().copied().chain([self.claim.name()]);
        names.any(|name| rival.ground(name) >= Some(Ground::Proof))
    }

    /// It will never join, so no rival need stop for it.
    pub fn retract(&mut self) {
        self.claim.succeeds.retain(|(name, _)| self.former_names.contains(name));
        self.claim.version = self.claim.version.saturating_add(1);
    }

    /// Settles with `rival` whatever their ages.
    pub fn beat(&mut self, rival: &Claim) -> Verdict {
        self.settle(rival.name(), Ground::Proof)
    }

    /// Meets another process of this rank. The news of it was sent no earlier than `sent`.
    pub fn meet(&mut self, now: Time, rival: &Claim, sent: Time) -> Verdict {
        let (own, epochs) = (&self.claim, self.claim.compare_epochs(rival));
        if self.former_names.contains(&rival.name()) {
            return self.settle(rival.name(), Ground::Proof);
        }
        if epochs == Some(Ordering::Less) || self.is_beaten_by(rival) {
            return Verdict::Yields;
        }
        // The age of the last start that the rival stands for.
        let least_age = rival.age.saturating_sub(rival.lead());
        // An address that is ours now has been given up by the rival.
        if epochs == Some(Ordering::Greater)
            || least_age > now
            || rival.member_info.address == own.member_info.address
        {
            return self.settle(rival.name(), Ground::Proof);
        }
        if own.has_settled_with(rival) {
            return Verdict::Prevails;
        }
        let by_wall_clock = Ground::WallClock(now - least_age);
        // Ages and wall clocks agree on the rival, whose wall clock is ahead of all that it has beaten.
        if rival.age > now && rival.first_name < own.first_name {
            return self.settle(rival.name(), by_wall_clock);
        }
        if self.doubts.len() > MAX_RIVALS {
            self.doubts.clear();
        }
        // Only fresh news counts: this process may have been paused or cut off, and old news understates an age.
        let (dated, waited) = self.doubts.entry(rival.name()).or_insert((now, Duration::ZERO));
        *waited += sent.saturating_sub(*dated).min(GRACE_STEP);
        *dated = sent.max(*dated);
        let waited = *waited;
        // Of two starts that are closer than posts are slow, no message can show which was the first.
        let may_be_close = rival.age.saturating_add(CLOSE) > sent;
        let may_win = may_be_close && rival.first_name < self.claim.first_name;
        // A late post makes any two starts look close. Only the rival's age against our present one shows it.
        let is_close = least_age.saturating_add(2 * CLOSE) > now;
        match rival.provenance.is_witnessed() {
            _ if waited < GRACE => Verdict::Undecided,
            false => self.settle(rival.name(), Ground::Silence),
            true if may_be_close && waited < 3 * GRACE => Verdict::Undecided,
            true if may_win && is_close => self.settle(rival.name(), by_wall_clock),
            true if may_win && waited < 10 * GRACE => Verdict::Undecided,
            true => Verdict::Yields,
        }
    }

    fn settle(&mut self, rival: Incarnation, ground: Ground) -> Verdict {
        if self.claim.ground(rival) < Some(ground) {
            self.claim.succeeds.retain(|(name, _)| *name != rival);
            // A lead is never forgotten.
            self.claim.succeeds.sort_by_key(|(_, ground)| Reverse(ground.lead()));
            self.claim.succeeds.truncate(MAX_RIVALS);
            self.claim.succeeds.insert(0, (rival, ground));
            self.claim.version = self.claim.version.saturating_add(1);
        }
        Verdict::Prevails
    }
}

#[cfg(test)]
mod tests;
