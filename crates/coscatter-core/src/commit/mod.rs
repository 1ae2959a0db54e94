//! Who is in the job, and what has been decided. Nothing here knows of cells.
//!
//! The `directory` finds the ranks, by the rules of `succession`, `founding` begins an epoch among all of them, and the epoch's
//! `council` decides its rounds.

mod council;
mod directory;
pub mod evidence;
mod founding;
mod log;
mod succession;
mod watch;
mod wire;

pub(crate) use watch::Pulse;

use crate::channel::Mail;
use crate::model::codec::{decode, encode};
use crate::model::{
    Bug, Card, Durability, EpochId, Fault, Incarnation, Ledger, Malformed, Outcome, Rank, Roster, Round,
    Settings, Spec, Stop, Time, mix,
};
use bytes::Bytes;
use council::Council;
use directory::{Directory, Voice};
use evidence::{Charter, Epoch, Evidence, Memory, Tail};
use founding::{Attempt, Ballot, Message, Order, Step};
use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;
use succession::{Claim, Held};

/// The least time between attempts to found, and between attempts to save on a failing disk.
const ATTEMPT_GAP: Duration = Duration::from_millis(100);

/// What the rest of the rank must do or know.
pub(crate) enum Output {
    Post(SocketAddr, Bytes),
    /// Save this state, and call [`Commit::saved`].
    Save(Bytes),
    /// Drop the open round, and call [`Commit::testify`].
    Sealed,
    Started {
        epoch: EpochId,
        roster: Arc<Roster>,
        ledger: Arc<Ledger>,
        strays: Vec<(Rank, Rank)>,
    },
    Decided(Arc<Ledger>),
    /// The job is closed, and nobody needs this rank any more.
    Left,
    Stopped(Stop),
}

/// Who waits for a save.
enum Saver {
    Founding(Ballot, Step),
    Log(EpochId),
}

pub(crate) struct Commit {
    settings: Settings,
    entropy: u64,
    directory: Directory,
    memory: Memory,
    /// The last round for which this rank voted yes. None until this process has stored an epoch.
    last_yes: Option<Round>,
    /// The last ballot heard, and its attempt while that is under way.
    ballot: Ballot,
    attempt: Option<Attempt>,
    attempt_at: Time,
    /// A roll call that is not answered while this rank objects to it. Rank 0 will not repeat it.
    refused: Option<(Ballot, Vec<Claim>)>,
    council: Option<Council>,
    savers: VecDeque<Saver>,
    resave: Option<(Time, Saver)>,
    cannot_save: bool,
    out: VecDeque<Output>,
}

impl Commit {
    /// `memories` are the saved state, and what the labels of the stored blocks say.
    pub fn new(
        settings: &Settings,
        card: Card,
        seeds: Vec<SocketAddr>,
        entropy: u64,
        memories: &[Bytes],
    ) -> Commit {
        let (mut memory, mut out) = (Memory::default(), VecDeque::new());
        let refuse = |its: String| {
            let jobs = format!("{} ranks", settings.terms.size);
            Output::Stopped(Stop::Disagreement { rank: settings.rank, its, jobs })
        };
        for bytes in memories {
            match decode::<Memory>(bytes) {
                Ok(found) => _ = memory.absorb(found),
                Err(_) => out.push_back(refuse("a store that this version cannot read".into())),
            }
        }
        let foreign = memory.epoch.as_ref().filter(|epoch| epoch.size != settings.terms.size);
        out.extend(foreign.map(|epoch| refuse(format!("the store of a job of {} ranks", epoch.size))));
        Commit {
            settings: *settings,
            entropy,
            directory: Directory::new(card, seeds),
            memory,
            last_yes: None,
            ballot: Ballot::default(),
            attempt: None,
            attempt_at: Time::ZERO,
            refused: None,
            council: None,
            savers: VecDeque::new(),
            resave: None,
            cannot_save: false,
            out,
        }
    }

    pub fn card(&self) -> &Card {
        self.directory.card()
    }

    /// Whether the last save failed.
    pub fn cannot_save(&self) -> bool {
        self.cannot_save
    }

    /// Whether a save is under way, or must be tried again.
    pub fn awaits_disk(&self) -> bool {
        self.cannot_save || !self.savers.is_empty()
    }

    /// What goes on the label of a block: the epoch, and what is decided.
    pub fn memory_for_label(&self) -> Bytes {
        encode(&Memory { tail: Tail::default(), ..self.memory.clone() }).into()
    }

    fn serving(&mut self) -> Option<&mut Council> {
        self.council.as_mut().filter(|council| !council.sealed)
    }

    /// This rank's caller has made the call of the first undecided round.
    pub fn called(&mut self, now: Time) {
        self.serving().into_iter().for_each(|council| council.called(now));
    }

    /// Whether messages about the first undecided round can go to the parent.
    pub fn can_report(&self, mail: &Mail) -> bool {
        self.council.as_ref().is_some_and(|council| council.can_report(mail))
    }

    /// This rank's block of the first undecided round is whole and stored, and so are its copies of others'.
    pub fn vote_yes(&mut self, spec: Spec, balance: u64) {
        let Some(council) = self.serving() else { return };
        council.vote_yes(spec, balance);
        self.last_yes = Some(council.round());
    }

    pub fn vote_no(&mut self, fault: Fault) {
        self.serving().into_iter().for_each(|council| council.vote_no(fault.clone()));
    }

    /// On rank 0: all ranks have called `close`.
    pub fn close(&mut self) {
        self.serving().into_iter().for_each(|council| council.propose(Outcome::Closed));
    }

    pub fn post(&mut self, mail: &Mail, bytes: &[u8]) {
        let council = self.council.as_ref();
        let away = || council.map_or(Vec::new(), |council| council.news(mail, Pulse::default()).unreachable);
        self.directory.handle(mail.now, bytes, council.is_some(), away);
    }

    /// Anything that is said in an epoch shows that it has started, if its `Start` is still on the way.
    pub fn note_epoch(&mut self, mail: &mut Mail, epoch: EpochId) {
        let charter = self.attempt.as_ref().and_then(|attempt| attempt.charter.as_ref());
        if charter.is_some_and(|charter| charter.epoch.id == epoch) {
            self.obey(mail, Order::Start);
        }
    }

    pub fn council_message(
        &mut self,
        mail: &mut Mail,
        epoch: EpochId,
        from: Rank,
        bytes: &[u8],
    ) -> Result<(), Malformed> {
        let council = self.council.as_mut().filter(|council| council.epoch == epoch);
        council.map_or(Ok(()), |council| council.handle(mail, from, bytes))?;
        self.hear_council();
        Ok(())
    }

    pub fn founding_message(&mut self, mail: &mut Mail, from: Rank, bytes: &[u8]) -> Result<(), Malformed> {
        // A rank that has heard the job close is leaving, and must not wait for ranks that have restarted.
        if let Some(council) = self.council.as_mut().filter(|council| council.ledger.is_closed()) {
            if let Message::Order(_, Order::RollCall(claims)) = decode(bytes)? {
                council.note_cards(mail.now, claims.iter().map(|claim| &claim.card));
            }
            return Ok(());
        }
        match decode(bytes)? {
            Message::Order(ballot, Order::RollCall(claims)) => self.roll_call(mail, ballot, claims)?,
            Message::Order(ballot, order) if ballot == self.ballot => self.obey(mail, order),
            Message::Done(ballot, step, evidence) if ballot == self.ballot => {
                self.done(mail, from, step, evidence)
            }
            _ => {}
        }
        Ok(())
    }

    fn roll_call(&mut self, mail: &mut Mail, ballot: Ballot, claims: Vec<Claim>) -> Result<(), Malformed> {
        let cards: Vec<Card> = claims.iter().map(|claim| claim.card.clone()).collect();
        let latest = self.refused.as_ref().map_or(self.ballot, |(refused, _)| *refused);
        if ballot <= latest || cards.get(mail.me.index()) != Some(self.card()) {
            claims.first().into_iter().for_each(|founder| self.directory.question(mail.now, founder));
            return Ok(());
        }
        let roster = Roster::new(cards).filter(|_| claims.len() == self.settings.terms.size as usize);
        let roster = roster.ok_or(Malformed("a roster with gaps"))?;
        let roster = Arc::new(if self.settings.has(Bug::FlatTree) { roster.flattened() } else { roster });
        self.refused = None;
        if !self.directory.enrol(mail.now, &claims) {
            self.refused = Some((ballot, claims));
            return Ok(());
        }
        mail.channels.set_roster(mail.now, roster.clone());
        self.council.iter_mut().for_each(|council| council.note_cards(mail.now, roster.cards().iter()));
        let attempt = Attempt::new(
            ballot,
            roster,
            claims.iter().map(|claim| Held::new(mail.now, claim.clone())).collect(),
        );
        (self.ballot, self.attempt, self.resave) = (ballot, Some(attempt), None);
        self.obey(mail, Order::RollCall(claims));
        Ok(())
    }

    fn obey(&mut self, mail: &mut Mail, order: Order) {
        let Some(attempt) = &mut self.attempt else { return };
        attempt.pass_on(mail, &order);
        match order {
            Order::RollCall(_) => self.done(mail, mail.me, Step::RollCall, None),
            Order::Seal => self.seal(),
            // Every epoch needs every rank's promise, so another process has been this rank meanwhile.
            // One that has begun no epoch has only an old disk to show for it.
            Order::Promise(_, Some(last)) if self.council.is_some() && self.memory.has_missed(&last) => {
                self.out.push_back(Output::Stopped(Stop::Superseded { rank: mail.me }));
            }
            Order::Promise(number, _) => {
                self.memory.promised = self.memory.promised.max(number);
                self.save(mail, Saver::Founding(self.ballot, Step::Promise));
            }
            Order::Install(charter) => {
                self.memory = Memory::of(&charter);
                self.last_yes.get_or_insert(Round(0));
                self.directory.join(mail.now, std::mem::take(&mut attempt.claims), &charter.epoch);
                attempt.charter = Some(charter);
                self.save(mail, Saver::Founding(self.ballot, Step::Install));
            }
            Order::Start => {
                let Some(Attempt { roster, charter: Some(charter), .. }) = self.attempt.take() else {
                    return;
                };
                self.start(mail, roster, charter);
            }
            Order::Abort(stop) => self.out.push_back(Output::Stopped(stop)),
        }
    }

    fn seal(&mut self) {
        if let Some(tail) = self.council.as_mut().and_then(Council::seal) {
            self.memory.tail = tail;
        }
        self.out.push_back(Output::Sealed);
    }

    /// Gives this rank's evidence, once it is sealed. `held` are the owners whose blocks are on its disk.
    pub fn testify(&mut self, mail: &mut Mail, held: impl Iterator<Item = Rank>) {
        let Some(topology) = self.attempt.as_ref().map(|attempt| attempt.roster.topology()) else { return };
        let held = held.filter(|&owner| owner != mail.me && owner.index() < topology.size());
        let mut strays: Vec<Rank> = held.filter(|&owner| topology.partner(owner) != Some(mail.me)).collect();
        strays.sort();
        strays.dedup();
        let is_fresh =
            self.council.as_ref().is_none_or(|it| it.roster.cards()[mail.me.index()] != *self.card());
        let evidence = Evidence::of(mail.me, self.memory.clone(), self.last_yes, is_fresh, &strays);
        self.done(mail, mail.me, Step::Seal, Some(evidence));
    }

    /// Notes that a rank has done a step. When all have, rank 0 gives the next order.
    fn done(&mut self, mail: &mut Mail, rank: Rank, step: Step, evidence: Option<Evidence>) {
        let Some(attempt) = &mut self.attempt else { return };
        if !attempt.done(mail, rank, step, evidence) {
            return;
        }
        let evidence = attempt.evidence.clone().unwrap_or_default();
        let order = match step {
            Step::RollCall => Order::Seal,
            Step::Seal => Order::Promise(evidence.next_number(), evidence.last_epoch().cloned()),
            Step::Promise => {
                let (cards, terms) = (attempt.roster.cards(), &self.settings.terms);
                let id = EpochId(mix(self.entropy ^ mix(self.ballot.1)));
                let voters = attempt.roster.topology().voters().into_iter();
                let voters = voters.map(|rank| (rank, cards[rank.index()].store)).collect();
                let next =
                    Epoch { history: id, number: evidence.next_number(), id, size: terms.size, voters };
                let charter = evidence.adopt(terms, cards, next, self.settings.has(Bug::ReusedVoter));
                charter.map_or_else(Order::Abort, Order::Install)
            }
            Step::Install => Order::Start,
        };
        self.obey(mail, order);
    }

    fn start(&mut self, mail: &Mail, roster: Arc<Roster>, charter: Charter) {
        tracing::info!(epoch = charter.epoch.number, decided = %charter.ledger.decided(), "an epoch begins");
        self.directory.begin(&charter.epoch);
        let council = self.council.insert(Council::new(mail, &self.settings, roster.clone(), &charter));
        let (epoch, ledger) = (charter.epoch.id, council.ledger.clone());
        self.out.push_back(Output::Started { epoch, roster, ledger, strays: charter.strays });
    }

    fn save(&mut self, mail: &mut Mail, saver: Saver) {
        self.savers.push_back(saver);
        match self.settings.terms.durability {
            Durability::Stored => self.out.push_back(Output::Save(encode(&self.memory).into())),
            Durability::Bare => self.saved(mail, Ok(())),
        }
    }

    pub fn saved(&mut self, mail: &mut Mail, result: Result<(), String>) {
        if let (false, Err(error)) = (std::mem::replace(&mut self.cannot_save, result.is_err()), &result) {
            tracing::warn!("cannot save the log: {error}; free or mend the disk");
        }
        match self.savers.pop_front() {
            Some(Saver::Log(epoch)) => {
                let council = self.serving().filter(|council| council.epoch == epoch);
                council.into_iter().for_each(|council| council.saved(mail.now, result.is_ok()));
            }
            Some(Saver::Founding(ballot, _)) if ballot != self.ballot => {}
            Some(Saver::Founding(_, step)) if result.is_ok() => self.done(mail, mail.me, step, None),
            failed => self.resave = failed.map(|saver| (mail.now + 5 * ATTEMPT_GAP, saver)),
        }
    }

    fn hear_council(&mut self) {
        let Some(council) = &mut self.council else { return };
        while let Some(output) = council.out.pop_front() {
            self.out.push_back(match output {
                council::Output::Decided(ledger) => {
                    self.memory.heard = Ledger::clone(&ledger);
                    Output::Decided(ledger)
                }
                council::Output::Save(tail) => {
                    self.memory.tail = tail;
                    self.savers.push_back(Saver::Log(council.epoch));
                    Output::Save(encode(&self.memory).into())
                }
                council::Output::Left => Output::Left,
            });
        }
    }

    /// `own` is this rank's news for its neighbours.
    pub fn tick(&mut self, mail: &mut Mail, own: impl FnOnce() -> Pulse) {
        if let Some((_, saver)) = self.resave.take_if(|(at, _)| *at <= mail.now) {
            self.save(mail, saver);
        }
        if let Some(council) = &mut self.council {
            council.tick(mail, own);
        }
        self.hear_council();
        self.pass_rival(mail);
        let voice = match &self.council {
            _ if self.directory.objects() => Voice::AllCards,
            Some(council) if council.is_orphan(mail) => Voice::AllCards,
            // A rank that is away may come back as the only seed, and must hear where rank 0 is.
            Some(council) if mail.me == Rank(0) && council.misses_anyone(mail) => Voice::OwnCard,
            Some(_) if self.attempt.is_none() && self.directory.is_on_roster() => Voice::Quiet,
            _ => Voice::OwnCard,
        };
        self.out.extend(self.directory.tick(mail.now, voice).map(Output::Stopped));
        self.out.extend(self.directory.out.drain(..).map(|(to, post)| Output::Post(to, post)));
        if let Some((ballot, claims)) = self.refused.take_if(|_| !self.directory.objects()) {
            _ = self.roll_call(mail, ballot, claims);
        }
        if self.wants_attempt() && mail.now >= self.attempt_at {
            self.attempt_at = mail.now + ATTEMPT_GAP;
            _ = self.roll_call(
                mail,
                (self.card().incarnation, self.ballot.1.saturating_add(1)),
                self.directory.claims(mail.now),
            );
        }
    }

    fn is_closed(&self) -> bool {
        self.council.as_ref().is_some_and(|council| council.ledger.is_closed())
    }

    /// Whether this is rank 0, and has cards that nobody has been told of.
    fn wants_attempt(&self) -> bool {
        let is_unanswered = self.attempt.as_ref().is_some_and(|attempt| attempt.step == Step::RollCall);
        self.settings.rank == Rank(0) && !self.is_closed() && self.directory.has_new_roster(is_unanswered)
    }

    /// Takes a name above a predecessor's whose clock was ahead. To the job, that is a restart.
    ///
    /// A channel can't go back to a lesser name, so a new one of our own is also the only way out of a jam.
    fn pass_rival(&mut self, mail: &mut Mail) {
        let own = mail.channels.is_jammed().then_some(self.card().incarnation);
        let Some(rival) = self.directory.name_to_pass.take().or(own).filter(|_| !self.is_closed()) else {
            return;
        };
        // Two successors of one predecessor must not take the same name.
        let name = Incarnation(rival.0.saturating_add(1 + self.entropy % (1 << 24)));
        self.directory.rename(name);
        mail.channels.rename(&self.settings, name);
        self.attempt = None;
        self.seal();
    }

    /// The news of the whole job, as far as it has come.
    pub fn news(&self, mail: &Mail, own: Pulse) -> Pulse {
        let unreachable = || {
            let mut ranks = mail.channels.suspects().clone();
            ranks.extend(self.directory.missing());
            Pulse { unreachable: ranks.into_iter().take(Fault::MAX_LISTED).collect(), ..Pulse::default() }
        };
        let mut news = self.council.as_ref().map_or_else(unreachable, |council| council.news(mail, own));
        // Under a new name it has no channel that could fall silent, until rank 0 calls the roll.
        if self.council.is_some() && !self.directory.is_on_roster() {
            news.unreachable = vec![Rank(0)];
        }
        news
    }

    /// Whether the parent answers, and its caller too waits for the first undecided round.
    pub fn parent_waits(&self, mail: &Mail) -> bool {
        self.council.as_ref().is_some_and(|council| council.parent_waits(mail))
    }

    pub fn is_founding(&self) -> bool {
        self.attempt.is_some()
    }

    /// The neighbour whose word this rank needs to go on founding, or itself while it saves.
    pub fn founding_awaits(&self, mail: &Mail) -> Option<Rank> {
        let attempt = self.attempt.as_ref()?;
        attempt.awaited.first().copied().or(attempt.roster.topology().parent(mail.me))
    }

    pub fn leader(&self) -> Option<Rank> {
        self.council.as_ref().and_then(Council::leader)
    }

    pub fn wake_at(&self) -> Option<Time> {
        let (council, resave) =
            (self.council.as_ref().map(Council::wake_at), self.resave.as_ref().map(|(at, _)| *at));
        let attempt = self.wants_attempt().then_some(self.attempt_at);
        [council, resave, attempt, self.directory.wake_at()].into_iter().flatten().min()
    }

    pub fn poll(&mut self) -> Option<Output> {
        self.out.pop_front()
    }
}
