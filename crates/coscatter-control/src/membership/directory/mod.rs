//! How ranks find each other. A rank outside an epoch posts its member info to the seeds, and whoever holds
//! a seed's address passes the member infos on to rank 0. Posts may be lost, so they are repeated.

mod addressee;
mod announce;
mod asking;
mod foreign;
mod strangers;
mod worlds;

use super::fencing::{Change, Claim, Contender, Held, MemberSlot, Stamp, Verdict};
use super::members::remembered_by;
use super::store_kind::StoreKind;
use crate::history::state::{CommitId, Epoch, Timeline};
use asking::Asking;
pub(crate) use asking::{ASK_GAP, ASK_LIFE, Answer, BOND, SeatPost};
use bytes::Bytes;
use coscatter_base::{EpochId, Fault, Incarnation, MemberInfo, Rank, Stop, Time, mix};
use foreign::Provenance;
pub(crate) use foreign::{Standing, Vetting};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

const FIRST_GAP: Duration = Duration::from_millis(10);
const FEW_MEMBER_INFOS: usize = 16;
/// How often rank 0 announces itself while all is well. A seed may have passed to a process that knows nobody.
const REMINDER_GAP: Duration = Duration::from_secs(3);
/// How long a survivor's word that a rank is away is passed on. It says it again while it holds.
const AWAY_LIFE: Duration = Duration::from_secs(3);
/// How long a rank that knows why the job can't begin stays, to tell the others.
const LINGER: Duration = Duration::from_secs(2);

#[derive(Debug, Serialize, Deserialize)]
enum Announcement {
    /// The sender's claim and others that it knows. An `impatient` sender wants to hear who is missing.
    /// One that has joined says who is `away`, since the seed may itself have restarted.
    Hello {
        claim: Claim,
        others: Vec<Claim>,
        impatient: bool,
        away: Vec<Rank>,
        store: StoreKind,
        /// In place of all the claims that it knows: a digest of its last roster.
        roster: Option<u64>,
        provenance: Option<Provenance>,
    },
    /// A claim that the sender holds in place of the receiver's, the stamp of the one that it refused, and its epoch and timeline.
    /// Then whether links may know that claim's name. They don't if only the sender's disk recalls it.
    /// Last, whether its process need not be asked for the seat.
    Taken(Claim, Stamp, Option<(Box<Epoch>, Timeline)>, bool, bool),
    Waiting(Vec<Rank>),
    Refused(Stop),
    /// To the seeds, in place of a hello: the sender cannot join.
    Withdrawn(Stop),
    /// This process has another roster, or none, and wants all the claims that the receiver knows.
    Lacking(Box<MemberInfo>),
    /// To the process of this name, whose store may be of another history than the epoch that this rank serves.
    Apart(Incarnation, Rank, (Box<Epoch>, Timeline), Standing),
    /// The sender means another world. It gives its address if it has not joined either, or may give way. A running world
    /// answers that, as the sender may be its only seed.
    OtherWorld {
        waiting: Option<Box<MemberInfo>>,
        seed_ports: Vec<u16>,
    },
    /// A question or an answer of a takeover's poll, from a process that has no channel to the receiver.
    Poll(Box<MemberInfo>, Vec<u8>),
    Seat(Box<SeatPost>),
}

/// How much a rank has to announce.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Voice {
    Quiet,
    /// With a few others in turn. Only this rank may know of a process that its successor has yet to settle with.
    OwnMemberInfo,
    /// Its parent is away. That may be rank 0 and the only seed, about to come back knowing nobody.
    /// Or rank 0 has called a roll with a claim in it that is refused here.
    AllMemberInfos,
}

pub(crate) struct Directory {
    own: Contender,
    pub world: worlds::World,
    seeds: Vec<SocketAddr>,
    /// Ranks that its launcher has named. They are greeted too, until this process has begun an epoch.
    pub contacts: Vec<SocketAddr>,
    /// Who is taken to be each of the other ranks. Boxed, since a B-tree that is filled in order is half empty.
    seats: BTreeMap<Rank, Box<MemberSlot>>,
    /// Some members of the last epoch, as this rank's disk has them, until it joins another.
    pub recalled: Vec<Held>,
    /// That epoch and its ancestors. The disk may be of another history, and says nothing of a member of any other.
    pub lineage: Vec<EpochId>,
    /// The incarnations in the last roster, which rank 0 need not be told of.
    enrolled: Vec<Incarnation>,
    /// Since the last roster, a seat has changed hands, or a process has settled with a rival.
    changed: bool,
    amended: bool,
    /// The claims of the last roster that are refused here. Their processes and rank 0 must be told.
    disputed: Vec<Held>,
    /// Somebody lacks this process's claim as it now stands, which is to go out then.
    owed_hello_at: Option<Time>,
    challenge_at: Time,
    hello_at: Option<Time>,
    gap: Duration,
    announced_at: Time,
    all_claims_at: Time,
    ask_at: Time,
    /// The first of the next few member infos to announce.
    turn: Rank,
    forward_at: Option<Time>,
    /// A claim has changed since any were last passed on to rank 0.
    has_news: bool,
    /// The rank 0 that was last sent all that it may lack, and when it may be again.
    forwarded: Option<(Incarnation, Time)>,
    /// Who has announced itself of late. Rank 0 may know a newer member info for it than the last roster had.
    announced: BTreeSet<Rank>,
    /// Whom a seed or a survivor last said that the job is waiting for.
    /// As a seed it passes on only what survivors say, or two seeds could keep an old list going for ever.
    waiting_for: Vec<Rank>,
    /// Whom survivors have said to be away, and when. The dead may stand between a seed and the tree's news.
    said_away: BTreeMap<Rank, Time>,
    /// The greatest name that others hold for a process that this one succeeds, if its own is not above it.
    pub name_to_pass: Option<Incarnation>,
    pub is_superseded: bool,
    /// The process that has this one's seat runs in another history, and so has none of its commits.
    pub is_ousted_by_stranger: bool,
    /// The last epoch that this process has begun, and that of a rank which takes another process for this one's.
    epoch: Option<Box<Epoch>>,
    pub rivals_epoch: Option<Box<Epoch>>,
    /// Why the job can't begin, and when to stop saying so.
    refusal: Option<(Stop, Time)>,
    /// This rank is the reason.
    pub has_withdrawn: bool,
    pub store: StoreKind,
    pub may_resize: bool,
    has_met_other_size: bool,
    /// Another store, or a launcher, has shown that the job has been in an epoch.
    pub has_met_history: bool,
    pub vetting: Vetting,
    asking: Box<Asking>,
    stranger: Option<strangers::Stranger>,
    /// This member has results to keep its seat for.
    pub has_results: bool,
    /// Until then it does not know whether it will keep its seat, and passes no rival for its silence.
    pub truce_until: Time,
    /// While a post is handled: the ranks whose members need not be asked for their seats.
    pub vacant: Vec<Rank>,
    /// The last post, if it was about a seat.
    pub seat_post: Option<Box<SeatPost>>,
    beacon_at: Option<Time>,
    /// The last post, if it was of a takeover's poll.
    pub polled: Option<(Box<MemberInfo>, Vec<u8>)>,
    pub out: VecDeque<(SocketAddr, Bytes)>,
}

impl Directory {
    pub fn new(member_info: MemberInfo, seeds: Vec<SocketAddr>) -> Directory {
        Directory {
            seats: BTreeMap::new(),
            turn: member_info.rank,
            own: Contender::new(member_info),
            world: worlds::World::default(),
            seeds,
            contacts: Vec::new(),
            recalled: Vec::new(),
            lineage: Vec::new(),
            enrolled: Vec::new(),
            changed: true,
            amended: false,
            disputed: Vec::new(),
            owed_hello_at: None,
            challenge_at: Time::ZERO,
            hello_at: Some(Time::ZERO),
            gap: FIRST_GAP,
            announced_at: Time::ZERO,
            all_claims_at: Time::ZERO,
            ask_at: Time::ZERO,
            forward_at: None,
            has_news: false,
            forwarded: None,
            announced: BTreeSet::new(),
            waiting_for: Vec::new(),
            said_away: BTreeMap::new(),
            name_to_pass: None,
            is_superseded: false,
            is_ousted_by_stranger: false,
            epoch: None,
            rivals_epoch: None,
            refusal: None,
            has_withdrawn: false,
            store: StoreKind::Either,
            may_resize: false,
            has_met_other_size: false,
            has_met_history: false,
            vetting: Vetting::default(),
            asking: Box::default(),
            stranger: None,
            has_results: false,
            truce_until: Time::ZERO,
            vacant: Vec::new(),
            seat_post: None,
            beacon_at: None,
            polled: None,
            out: VecDeque::new(),
        }
    }

    pub fn member_info(&self) -> &MemberInfo {
        self.own.member_info()
    }

    pub fn rename(&mut self, name: Incarnation) {
        self.own.rename(name);
        (self.changed, self.hello_at) = (true, Some(Time::ZERO));
    }

    /// Tells the seeds, who tell all that greet them, and then has this rank stop.
    pub fn withdraw(&mut self, now: Time, stop: Stop) {
        self.refuse_all(now, stop);
        (self.has_withdrawn, self.hello_at) = (true, Some(now));
    }

    /// Stays until every rank has greeted the seeds again, which in a large job takes a millisecond a rank.
    fn refuse_all(&mut self, now: Time, stop: Stop) {
        let others = self.member_info().job_config.size - 1;
        let linger = if others == 0 { Duration::ZERO } else { LINGER + Duration::from_millis(2) * others };
        self.refusal.get_or_insert((stop, now + linger));
    }

    /// Takes in a roster's claims, and says whether each holds its seat.
    pub fn enrol(&mut self, now: Time, claims: &[Claim]) -> bool {
        self.disputed.clear();
        self.vetting.recall_at = None;
        let me = self.member_info().rank;
        for claim in claims.iter().filter(|claim| claim.member_info.rank != me) {
            self.dispute(now, claim.clone());
        }
        self.enrolled = claims.iter().map(Claim::name).collect();
        (self.changed, self.amended) = (self.objects(), false);
        self.waiting_for.clear();
        self.said_away.clear();
        !self.objects()
    }

    /// A membership check has come that is not to be answered. Its rank 0 may be unknown here, or one with a slow clock.
    pub fn question(&mut self, now: Time, founder: &Claim) {
        if self.disputed.is_empty()
            && self.seats.get(&founder.member_info.rank).is_some_and(|seat| !seat.knows_of(founder))
        {
            self.dispute(now, founder.clone());
        }
    }

    fn dispute(&mut self, now: Time, claim: Claim) {
        if !self.overhear(now, &claim) {
            self.disputed.push(Held::new(now, claim));
        }
    }

    /// Takes in a claim that another rank holds, and says whether it holds its seat here too.
    fn overhear(&mut self, now: Time, claim: &Claim) -> bool {
        if !self.learn(now, claim) {
            return true;
        }
        let Some(seat) = self.seats.get(&claim.member_info.rank) else { return false };
        let holder = seat.claim(now);
        // Whoever has seen the greater name drops the holder's frames, until it takes a greater one still.
        if claim.name() > holder.name() {
            self.post(
                &holder.member_info,
                &Announcement::Taken(claim.as_hearsay(), holder.stamp(), self.served(), true, false),
            );
        }
        false
    }

    pub fn objects(&self) -> bool {
        !self.disputed.is_empty()
    }

    /// The processes with these claims have stored `epoch`, or are about to.
    pub fn join(&mut self, now: Time, members: Vec<Held>, epoch: &Epoch) {
        for member in members.into_iter().map(|held| held.at(now)) {
            self.seats.entry(member.member_info.rank).and_modify(|seat| seat.join(now, member, epoch));
        }
        self.changed = self.seats.values().any(|seat| !self.is_enrolled(seat.member_info()));
        self.recalled.clear();
    }

    /// The last roster's processes of these `ranks` are refused.
    pub fn dismiss(&mut self, ranks: &[Rank]) {
        for (rank, &name) in ranks.iter().filter_map(|&it| Some((it, self.enrolled.get(it.index())?))) {
            self.seats.entry(rank).and_modify(|seat| seat.dismiss(name));
        }
    }

    /// This process is refused. A seed that was not on the roll would otherwise show its claim to a member that wakes.
    pub fn retract(&mut self, now: Time) {
        if self.epoch.is_none() {
            self.own.retract();
            self.post_to_seeds(&self.greeting(now, Vec::new()));
        }
    }

    /// The members that this rank is to save.
    pub fn members(&self, now: Time) -> Vec<Claim> {
        let seats = remembered_by(self.member_info().rank, self.member_info().job_config.size)
            .filter_map(|it| self.seats.get(&it));
        let recalled = self.recalled.iter().map(|held| held.at(now));
        seats.filter_map(|seat| seat.member(now)).chain(recalled).collect()
    }

    pub fn begin(&mut self, epoch: &Epoch, timeline: Option<Timeline>) {
        self.own.begin(epoch);
        (self.epoch, self.vetting) = (Some(epoch.clone().into()), Vetting::of_member(epoch, timeline));
        self.store.begin();
        self.contacts.clear();
    }

    /// Takes in a claim for another rank. True if it is refused, and then its process is told.
    fn learn(&mut self, now: Time, claim: &Claim) -> bool {
        let claim = claim.as_hearsay();
        let (member_info, stamp) = (claim.member_info.clone(), claim.stamp());
        let rank = member_info.rank;
        if member_info.job_config != self.member_info().job_config || rank.0 >= member_info.job_config.size {
            return false;
        }
        // Whoever has a member's store is that member, or has outlived it: the store has a lock.
        let is_rival = |member: &Claim| {
            member.member_info.rank == rank && member.member_info.store != claim.member_info.store
        };
        let mut recalled = self
            .recalled
            .iter()
            .map(|held| held.at(now))
            .filter(|_| !claim.has_joined_outside(&self.lineage));
        let member = recalled.find(|member| is_rival(member) && !claim.has_settled_with(member));
        let is_seated = member.is_none();
        let change = match self.seats.get_mut(&rank) {
            _ if let Some(member) = member => Change::Refused(member.into()),
            Some(seat) => seat.offer(now, claim),
            None => {
                self.seats.insert(rank, MemberSlot::new(now, claim).into());
                Change::Replaced
            }
        };
        self.has_news |= matches!(change, Change::Replaced | Change::Amended);
        self.changed |= matches!(change, Change::Replaced);
        self.amended |= matches!(change, Change::Amended);
        let Change::Refused(rival) = change else { return false };
        self.post(
            &member_info,
            &Announcement::Taken(*rival, stamp, self.served(), is_seated, self.vacant.contains(&rank)),
        );
        true
    }

    fn meet(&mut self, now: Time, rival: &Claim, sent: Time) -> Verdict {
        if self.spares(now, rival) {
            return Verdict::Undecided;
        }
        if let Some(verdict) = self.meet_stranger(now, rival) {
            return verdict;
        }
        let (version, lead) = (self.own.version(), self.own.lead());
        let unsettled = self.must_ask(rival).then(|| Box::new(self.own.clone()));
        let verdict = self.own.meet(now, rival, if now < self.truce_until { Time::ZERO } else { sent });
        if let Some(unsettled) = unsettled.filter(|_| self.own.has_beaten(rival) && self.asks(now, rival)) {
            self.own = *unsettled;
            return Verdict::Undecided;
        }
        // A proof against the present name says nothing about the start that this process now stands for.
        if self.own.lead() > lead {
            self.name_to_pass = self.name_to_pass.max(Some(self.member_info().incarnation));
        }
        self.amended |= self.own.version() != version;
        self.is_superseded |= verdict == Verdict::Yields;
        if self.epoch.as_ref().is_some_and(|it| rival.has_joined_other_than(it.history)) {
            self.is_ousted_by_stranger |= verdict == Verdict::Yields;
            if self.own.version() != version {
                tracing::warn!(
                    "this rank replaces its process at {}, which ran in another history: \
                     this job has none of that one's commits",
                    rival.member_info.address
                );
            }
        }
        verdict
    }

    /// Somebody takes `rival` for this rank. To the job a member's new name is a restart, so it takes none needlessly.
    fn contest(&mut self, now: Time, rival: &Claim, sent: Time, may_rename: bool) {
        let version = self.own.version();
        match self.meet(now, rival, sent) {
            Verdict::Prevails => {
                let name =
                    Some(rival.name()).filter(|&name| may_rename && name > self.member_info().incarnation);
                self.name_to_pass = self.name_to_pass.max(name);
                self.owe_hello(self.own.version() != version);
            }
            Verdict::Undecided => self.challenge(now, rival),
            Verdict::Yields => {}
        }
    }

    fn is_enrolled(&self, member_info: &MemberInfo) -> bool {
        self.enrolled.get(member_info.rank.index()) == Some(&member_info.incarnation)
    }

    /// The process that is taken for `rank`, unless the last roster has it.
    pub fn newcomer(&self, rank: Rank) -> Option<&MemberInfo> {
        Some(self.seats.get(&rank)?.member_info()).filter(|it| !self.is_enrolled(it))
    }

    /// The other process that is taken for rank 0.
    pub fn founder(&self) -> Option<&MemberInfo> {
        self.seats.get(&Rank(0)).map(|seat| seat.member_info())
    }

    /// Whether the last roster has this process under its present name.
    pub fn is_on_roster(&self) -> bool {
        self.is_enrolled(self.member_info())
    }

    /// The last roster has led to no epoch, and must be called again.
    pub fn reopen(&mut self) {
        self.changed = true;
    }

    /// Whether there is a claim for every rank, and they are not the last roster's.
    /// If that roster's membership check `is_unanswered`, an amended claim may be what somebody waits for.
    pub fn has_new_roster(&self, is_unanswered: bool) -> bool {
        (self.changed || (self.amended && is_unanswered))
            && self.seats.len() + 1 == self.member_info().job_config.size as usize
    }

    /// The claims in the order of their ranks, if this is rank 0.
    pub fn claims(&self, now: Time) -> Vec<Claim> {
        [self.own.claim(now)].into_iter().chain(self.seats.values().map(|seat| seat.claim(now))).collect()
    }

    /// Takes in a post. A rank that has joined is sure of its settings, and can find some ranks that are `away`.
    pub fn handle(&mut self, now: Time, bytes: &[u8], away: Option<impl FnOnce() -> Vec<Rank>>) {
        let joined = away.is_some();
        let Some(post) = self.open(now, bytes) else { return };
        self.relay(now, &post);
        match post {
            Announcement::Hello { claim, others, impatient, away: theirs, store, roster, provenance }
                if claim.member_info != *self.member_info() =>
            {
                let (member_info, rank) = (claim.member_info.clone(), claim.member_info.rank);
                self.hello(now, claim, others, (store, &provenance.unwrap_or_default()), joined);
                self.compare_rosters(now, &member_info, roster);
                self.said_away.retain(|_, at| now < *at + AWAY_LIFE);
                let me = self.member_info().rank;
                self.said_away.extend(theirs.iter().filter(|&&it| it != me).map(|&it| (it, now)));
                // A survivor below this rank in the tree may miss nobody else.
                if !joined && theirs.iter().any(|&other| other != me) {
                    self.waiting_for = theirs;
                }
                let mut missing = Vec::new();
                if impatient {
                    let said_away = || self.said_away.keys().copied().collect();
                    missing = self.absent(away.map_or_else(said_away, |away| away()));
                    missing.retain(|&other| other != rank);
                    if missing.is_empty() {
                        missing
                            .extend(self.said_away.keys().filter(|&&it| it != rank).take(Fault::MAX_LISTED));
                    }
                }
                if !missing.is_empty() {
                    self.post(&member_info, &Announcement::Waiting(missing));
                }
            }
            Announcement::Taken(rival, stamp, epoch, is_seated, is_vacant) if self.is_rival(&rival) => {
                epoch.iter().for_each(|(epoch, timeline)| _ = self.compare_store(epoch, *timeline));
                self.rivals_epoch = epoch.map(|(epoch, _)| epoch).or(self.rivals_epoch.take());
                if is_vacant {
                    self.asking.hear_of_vacancy(now, &rival);
                }
                self.contest(now, &rival, self.own.date(stamp), is_seated || !joined)
            }
            Announcement::Lacking(member_info) => self.post_all_claims(now, &member_info),
            Announcement::Poll(from, message) => self.polled = Some((from, message)),
            Announcement::Seat(post) => self.seat_post = Some(post),
            Announcement::Waiting(ranks) if !joined => self.waiting_for = ranks,
            Announcement::Refused(stop) if !joined && !self.waits_out(&stop) => {
                _ = self.refusal.get_or_insert((stop, now + LINGER / 4))
            }
            Announcement::Apart(name, speaker, (epoch, timeline), standing)
                if name == self.member_info().incarnation =>
            {
                self.hear_standing(now, speaker, (&epoch, timeline), standing)
            }
            Announcement::Withdrawn(stop) if !joined => self.refuse_all(now, stop),
            _ => {}
        }
    }

    /// Whether `stop` is only for processes of another size, which may be this job's last ones, and about to leave.
    fn waits_out(&mut self, stop: &Stop) -> bool {
        let waits =
            self.may_resize && matches!(stop, Stop::Disagreement { its, .. } if its.starts_with("size "));
        if waits && !std::mem::replace(&mut self.has_met_other_size, true) {
            tracing::warn!("this rank waits for the processes of another size to leave: {stop}");
        }
        waits
    }

    fn is_rival(&self, claim: &Claim) -> bool {
        claim.member_info.rank == self.member_info().rank && claim.name() != self.member_info().incarnation
    }

    fn hello(
        &mut self,
        now: Time,
        claim: Claim,
        others: Vec<Claim>,
        (store, provenance): (StoreKind, &Provenance),
        joined: bool,
    ) {
        let member_info = claim.member_info.clone();
        let mut refusal = self.refusal.as_ref().map(|(stop, _)| stop.clone());
        if let Some([its, jobs]) =
            member_info.job_config.difference(&self.member_info().job_config).or(store.difference(self.store))
        {
            if self.compare_epochs(now, &claim, provenance) {
                return;
            }
            let stop = Stop::Disagreement { rank: member_info.rank, its, jobs };
            if !joined && self.waits_out(&stop) {
                return;
            }
            if !joined {
                self.refuse_all(now, stop.clone());
            }
            refusal = Some(stop);
        }
        if let Some(stop) = refusal {
            return self.post(&member_info, &Announcement::Refused(stop));
        }
        self.store.follow(store);
        self.note_store(&claim, provenance);
        let me = self.member_info().rank;
        // What a refused process knows is out of date, and could make every rank take a new name.
        // If it wins its seat, it will say it again.
        if member_info.rank != me && self.learn(now, &claim) {
            return;
        }
        if self.is_rival(&claim) {
            self.meet(now, &claim, Time::ZERO);
            // The member knows all that there is to know, and would only greet the seeds again.
            if self.awaits_seat(now)
                && claim.has_settled_with(&self.own.claim(now))
                && claim.name() > self.member_info().incarnation
                && !self.own.has_beaten(&claim)
            {
                return;
            }
            return self.post(
                &member_info,
                &Announcement::Taken(self.own.claim(now), claim.stamp(), self.served(), true, false),
            );
        }
        for claim in &others {
            if claim.member_info.rank != me {
                self.overhear(now, claim);
            } else if self.is_rival(claim) {
                // A rank 0 that is the only seed hears of its predecessor in this way alone.
                self.contest(now, &claim.as_hearsay(), now, true);
            }
        }
        let gap = Duration::from_micros(100) * self.member_info().job_config.size;
        self.forward_at = Some(self.forward_at.unwrap_or(Time::MAX).min(now + gap));
        self.announced.insert(member_info.rank);
    }

    /// Posts what is due, and says if this rank should stop. `away` gives nothing until this rank has joined.
    pub fn tick(&mut self, now: Time, voice: Voice, away: impl Fn() -> Option<Vec<Rank>>) -> Option<Stop> {
        let founder = |it: &Self| it.founder().cloned();
        if let Some(founder) = &self.forward_at.take_if(|at| *at <= now).and_then(|_| founder(self)) {
            self.forward(now, founder);
        }
        self.repeat_questions(now);
        self.beacon(now);
        if self.owed_hello_at.is_some_and(|at| at <= now) {
            self.announce(now, Voice::Quiet, founder(self).as_ref(), away());
        }
        if voice == Voice::Quiet {
            if self.member_info().rank == Rank(0) && now >= self.announced_at + REMINDER_GAP {
                self.announce(now, voice, None, away());
            }
            (self.hello_at, self.gap) = (None, Duration::from_millis(250));
        } else if *self.hello_at.get_or_insert(now + self.gap) <= now {
            // Rank 0 hears from the seeds. Only the few ranks that are cut off from the tree also try it directly.
            self.announce(
                now,
                voice,
                founder(self).as_ref().filter(|_| voice == Voice::AllMemberInfos),
                away(),
            );
            std::mem::take(&mut self.disputed).into_iter().for_each(|held| self.dispute(now, held.at(now)));
        }
        self.changed |= self.vetting.recall_at.take_if(|at| *at <= now).is_some();
        if self.is_superseded {
            return Some(Stop::Superseded { rank: self.member_info().rank });
        }
        self.refusal.as_ref().filter(|(_, until)| *until <= now).map(|(stop, _)| stop.clone())
    }
}

#[cfg(test)]
coscatter_pins::pin!(posts: (Announcement, addressee::Addressee, coscatter_base::WorldId));
