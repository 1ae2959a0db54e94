//! What a rank posts to the seeds, and how often.
//!
//! Half of a job's ranks can lose their parents at once. So each posts only a digest of its roster, and a few claims that
//! are not on it. A receiver that lacks the roster asks for all claims, no more often than it can take them in.

use super::*;

/// How often a rank of a small job may post all the claims that it knows: the more there are, the more seldom.
const GAP_PER_CLAIM: Duration = Duration::from_millis(30);
/// The same for how often a rank may ask any other for them.
const ASK_GAP_PER_CLAIM: Duration = Duration::from_micros(200);
/// The least time between the posts of a joiner that is on a large job's roster.
const KNOWN_GAP: Duration = Duration::from_millis(400);
/// How often a seed of a large job passes on all the claims that rank 0 may lack.
const FORWARD_GAP: Duration = Duration::from_millis(250);
const CHALLENGE_GAP: Duration = Duration::from_millis(100);
/// How often the voters of a job that has left its seeds' hosts greet those.
const BEACON_GAP: Duration = Duration::from_millis(250);

impl Directory {
    pub(super) fn greeting(&self, now: Time, others: Vec<Claim>) -> Announcement {
        let (claim, store) = (self.own.claim(now), self.store);
        Announcement::Hello {
            claim,
            others,
            impatient: false,
            away: vec![],
            store,
            roster: None,
            provenance: self.vetting.provenance(),
        }
    }

    /// Whether this is a member of a job that meets at reserve seeds.
    pub fn has_left_seeds(&self) -> bool {
        self.epoch.is_some() && !self.contacts.is_empty()
    }

    /// Greets the seeds of a job that meets elsewhere by now. Ranks that start there would not find it otherwise.
    pub(super) fn beacon(&mut self, now: Time) {
        let me = self.member_info().rank;
        if !self.has_left_seeds() || !self.epoch.as_ref().is_some_and(|it| it.has_voter(me)) {
            self.beacon_at = None;
        } else if *self.beacon_at.get_or_insert(now + BEACON_GAP) <= now {
            self.beacon_at = Some(now + BEACON_GAP);
            let mut hello = self.greeting(now, Vec::new());
            if let Announcement::Hello { roster, .. } = &mut hello {
                *roster = Some(self.roster_digest());
            }
            self.post_to_named_seeds(&hello);
        }
    }

    /// Answers a refusal. All ranks of a large job may name one rival, and a hello for each would fill rank 0's link.
    pub(super) fn owe_hello(&mut self, is_news: bool) {
        let gap = if is_news || self.is_small() { FIRST_GAP } else { KNOWN_GAP };
        self.owed_hello_at = Some(self.owed_hello_at.unwrap_or(Time::MAX).min(self.announced_at + gap));
    }

    /// Greets another process of this rank, which answers if it is alive.
    pub(super) fn challenge(&mut self, now: Time, rival: &Claim) {
        if now >= self.challenge_at {
            self.challenge_at = now + CHALLENGE_GAP;
            self.post(&rival.member_info, &self.greeting(now, Vec::new()));
        }
    }

    /// A process that has been replaced while it ran would otherwise find that out only after a timeout.
    pub fn tell_of_successor(&mut self, now: Time, old: &MemberInfo) {
        let successor = Vec::from_iter(self.seats.get(&old.rank).map(|seat| seat.claim(now)));
        self.post(old, &self.greeting(now, successor));
    }

    /// Some ranks that the job is waiting for before it can begin.
    pub fn missing(&self) -> Vec<Rank> {
        let others: Vec<Rank> =
            self.waiting_for.iter().copied().filter(|&rank| rank != self.member_info().rank).collect();
        if others.is_empty() { self.absent(others) } else { others }
    }

    pub(super) fn absent(&self, mut away: Vec<Rank>) -> Vec<Rank> {
        let is_absent = |rank: &Rank| *rank != self.member_info().rank && !self.seats.contains_key(rank);
        away.extend((0..self.member_info().job_config.size).map(Rank).filter(is_absent));
        away.truncate(Fault::MAX_LISTED);
        away
    }

    pub(super) fn roster_digest(&self) -> u64 {
        self.enrolled.iter().fold(0, |digest, name| mix(digest ^ name.0))
    }

    /// Asks the process with this `member_info` for all its claims, if it has another roster.
    pub(super) fn compare_rosters(&mut self, now: Time, member_info: &MemberInfo, theirs: Option<u64>) {
        if now >= self.ask_at
            && theirs.is_some_and(|it| self.enrolled.is_empty() || it != self.roster_digest())
        {
            self.ask_at = now + ASK_GAP_PER_CLAIM * self.member_info().job_config.size;
            self.post(member_info, &Announcement::Lacking(self.member_info().clone().into()));
        }
    }

    /// Asks the seeds for all their claims.
    pub fn ask_seeds(&mut self, now: Time) {
        if now >= self.ask_at {
            self.ask_at = now + ASK_GAP_PER_CLAIM * self.member_info().job_config.size;
            self.post_to_seeds(&Announcement::Lacking(self.member_info().clone().into()));
        }
    }

    pub fn post_poll(&mut self, to: &MemberInfo, message: Vec<u8>) {
        self.post(to, &Announcement::Poll(self.member_info().clone().into(), message));
    }

    pub(super) fn post_all_claims(&mut self, now: Time, to: &MemberInfo) {
        let claims = self.seats.values().flat_map(|seat| seat.claims(now)).collect();
        self.post(to, &self.greeting(now, claims));
    }

    /// Passes on to rank 0 the claims of those who have just announced themselves, and now and then all others that it may lack.
    ///
    /// In a large job, hellos that have changed no claim wait for the latter.
    pub(super) fn forward(&mut self, now: Time, founder: &MemberInfo) {
        let is_recent = |&(name, until): &_| name == founder.incarnation && now < until && !self.is_small();
        self.forward_at = self.forwarded.filter(is_recent).map(|(_, until)| until);
        if self.forward_at.is_none() {
            self.forwarded = Some((founder.incarnation, now + FORWARD_GAP));
        } else if !self.has_news {
            return;
        }
        self.has_news = false;
        let announced = std::mem::take(&mut self.announced);
        let is_news = |member_info: &MemberInfo| {
            let may_lack = !self.is_enrolled(founder) || !self.is_enrolled(member_info);
            (may_lack && self.forward_at.is_none()) || announced.contains(&member_info.rank)
        };
        let news = self.seats.values().filter(|seat| is_news(seat.member_info()));
        let others: Vec<Claim> = news.map(|seat| seat.claim(now)).collect();
        if !others.is_empty() || is_news(self.member_info()) {
            self.post(founder, &self.greeting(now, others));
        }
    }

    /// The next few claims that a rank with the same roster may lack.
    fn next_new_claims(&mut self, now: Time) -> Vec<Claim> {
        let ring = self.seats.range(self.turn..).chain(self.seats.range(..self.turn));
        let new = ring.filter(|(_, seat)| !self.is_enrolled(seat.member_info()) || seat.has_unseated());
        let few: Vec<Claim> = new.take(FEW_MEMBER_INFOS).flat_map(|(_, seat)| seat.claims(now)).collect();
        self.turn = few.last().map_or(self.turn, |last| last.member_info.rank);
        few
    }

    pub fn is_small(&self) -> bool {
        self.member_info().job_config.size as usize <= FEW_MEMBER_INFOS
    }

    fn next_few_claims(&mut self, now: Time) -> Vec<Claim> {
        let ring = self.seats.range(self.turn..).chain(self.seats.range(..self.turn));
        let few: Vec<Claim> = ring.take(FEW_MEMBER_INFOS).map(|(_, seat)| seat.claim(now)).collect();
        self.turn = few.last().map_or(self.turn, |last| last.member_info.rank);
        few
    }

    /// Those in dispute always go. All the others go unasked only in a small job.
    fn all_claims_if_due(&mut self, now: Time) -> Vec<Claim> {
        let disputed: Vec<Claim> = self.disputed.iter().map(|held| held.at(now)).collect();
        let is_due = self.is_small() && now >= self.all_claims_at;
        let new = if self.is_small() { Vec::new() } else { self.next_new_claims(now) };
        if is_due {
            self.all_claims_at = now + GAP_PER_CLAIM * self.member_info().job_config.size;
        }
        let goes = |rank: Rank| is_due || disputed.iter().any(|claim| claim.member_info.rank == rank);
        let known = self.seats.iter().filter(|(rank, _)| goes(**rank)).flat_map(|(_, seat)| seat.claims(now));
        known.chain(new).chain(disputed.iter().cloned()).collect()
    }

    pub(super) fn announce(
        &mut self,
        now: Time,
        voice: Voice,
        founder: Option<&MemberInfo>,
        away: Option<Vec<Rank>>,
    ) {
        // Rank 0 has this process's claim, so it posts only in case that one is replaced. All together can fill a seed's link.
        let is_known =
            !self.is_small() && self.is_on_roster() && !self.objects() && self.member_info().rank != Rank(0);
        // A joiner repeats what the roster has told it only once its posts have become seldom.
        let is_frequent = if away.is_some() { self.gap < KNOWN_GAP / 2 } else { self.gap <= 2 * KNOWN_GAP };
        let others = match voice {
            Voice::OwnMemberInfo if is_known && is_frequent => self.next_new_claims(now),
            Voice::OwnMemberInfo => self.next_few_claims(now),
            Voice::AllMemberInfos => self.all_claims_if_due(now),
            Voice::Quiet => Vec::new(),
        };
        // Each answer is a connection of the seed's, and is of use only to a rank that has not joined.
        // Its store may have taken most of its timeout to open, so its age counts too.
        let impatient = away.is_none() && (self.gap > 30 * FIRST_GAP || now > 60 * FIRST_GAP);
        let has_joined = away.is_some();
        let away = away.unwrap_or_default();
        let roster = (voice == Voice::AllMemberInfos && !self.is_small()).then(|| self.roster_digest());
        let hello = match &self.refusal {
            Some((stop, _)) if self.has_withdrawn => Announcement::Withdrawn(stop.clone()),
            _ => Announcement::Hello {
                claim: self.own.claim(now),
                others,
                impatient,
                away,
                store: self.store,
                roster,
                provenance: self.vetting.provenance(),
            },
        };
        self.owed_hello_at = None;
        self.post_to_seeds(&hello);
        if let Some(founder) = founder {
            self.post(founder, &hello);
        }
        // The seeds take about a thousand posts a second from the whole job, however large it is.
        let per_rank = Duration::from_millis(self.member_info().job_config.size.into());
        let (mut least, mut most) = (per_rank / 4, per_rank.max(Duration::from_millis(500)));
        if is_known {
            // A joiner slows down by steps, since the answers tell it who is missing.
            let seldom = (50 * per_rank).min(2 * AWAY_LIFE / 3);
            (least, most) = (least.max(if has_joined { seldom } else { KNOWN_GAP }), most.max(seldom));
        }
        self.gap = (2 * self.gap).max(least).min(most);
        let jitter = (mix(self.member_info().incarnation.0 ^ now.as_nanos() as u64) % 512) as u32;
        (self.announced_at, self.hello_at) = (now, Some(now + self.gap * (768 + jitter) / 1024));
    }

    pub fn wake_at(&self) -> Option<Time> {
        [self.owed_hello_at, self.hello_at, self.forward_at, self.refusal.as_ref().map(|(_, until)| *until)]
            .into_iter()
            .chain([self.asking.repeat_at, self.beacon_at, self.vetting.recall_at])
            .flatten()
            .min()
    }
}
