//! The way by which a launcher or a drain speaks to the job: to the seeds until it knows the voters, and then to those.
//!
//! A host that is silent holds up only the thread that asks it.

use crate::bootstrap::config::Config;
use crate::bootstrap::key::Key;
use crate::bootstrap::world_id::keyed;
use crate::error::{Error, Result};
use crate::transport::{self, Absence};
use coscatter_base::EpochId;
use coscatter_control::{Offer, Purpose, Reply, Verdict};
use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::{Duration, Instant};

/// How often a spare offers itself while a rank is missed.
const SHORT_GAP: Duration = Duration::from_millis(50);
const PATIENCE: Duration = Duration::from_secs(2);

/// Whom an offer went to, when, and what came of it.
type Exchange = (SocketAddr, Instant, Result<Reply, Absence>);

/// Carries offers to a job, and its replies back.
pub struct Courier {
    key: Key,
    name: u64,
    size: usize,
    seeds: BTreeSet<SocketAddr>,
    job: u64,
    /// Rank 0 of a job that is starting again.
    founder: Option<SocketAddr>,
    /// A rank on this machine, and its last reply, which does not count as the job's.
    neighbour: Option<SocketAddr>,
    neighbours_reply: Option<Reply>,
    has_met_other_job: bool,
    /// The job, the latest of its epochs that has been heard of, and the voters of that.
    history: Option<EpochId>,
    epoch: u64,
    voters: Vec<SocketAddr>,
    follows_next_job: bool,
    /// The last reply was that the job has closed, or came from another job.
    is_over: bool,
    /// Where no rank of the job listened at the last try.
    refused: BTreeSet<SocketAddr>,
    asked: BTreeSet<SocketAddr>,
    exchanges: (Sender<Exchange>, Receiver<Exchange>),
    gap: Duration,
    ask_at: Instant,
    /// When any rank last answered, and when one of that epoch did.
    heard_at: Instant,
    epoch_heard_at: Instant,
    /// Until then an absorber asks all voters. While all is well it asks one at a time, since every host may be one.
    alert_until: Instant,
    turn: usize,
}

impl Courier {
    /// For the first job that it meets with the seeds and the key of `config`.
    pub fn new(config: &Config) -> Result<Courier> {
        let key = config
            .key
            .clone()
            .ok_or_else(|| Error::bad_setting("COSCATTER_KEY", "a spare needs the job's key"))?;
        let name = getrandom::u64().map_err(|error| Error::from_io("drawing random bits", error))?;
        let now = Instant::now();
        Ok(Courier {
            job: keyed(&key, &config.job),
            founder: None,
            neighbour: None,
            neighbours_reply: None,
            has_met_other_job: false,
            key,
            name,
            size: config.size,
            seeds: config.seeds.iter().copied().collect(),
            history: None,
            epoch: 0,
            voters: Vec::new(),
            follows_next_job: false,
            is_over: false,
            refused: BTreeSet::new(),
            asked: BTreeSet::new(),
            exchanges: channel(),
            gap: Duration::ZERO,
            ask_at: now,
            heard_at: now,
            epoch_heard_at: now,
            alert_until: now,
            turn: name as u16 as usize,
        })
    }

    /// A random name for its offers.
    pub fn name(&self) -> u64 {
        self.name
    }

    /// The first offer of a launcher with `room` for so many ranks.
    pub fn launchers_offer(&self, room: u32) -> Offer {
        Offer { job: Some(self.job), ..Offer::new(self.name, room, Purpose::Watch) }
    }

    /// Whether it has met no job but one with another id.
    pub fn has_met_only_other_job(&self) -> bool {
        self.has_met_other_job && self.history.is_none()
    }

    /// Asks the rank at `address` too, which is on this machine, and so answers when no other can. Gives its last reply.
    pub fn ask_neighbour(&mut self, address: Option<SocketAddr>) -> Option<Reply> {
        self.neighbour = address;
        self.neighbours_reply.take()
    }

    /// For a launcher that has ranks, whose program may join one world after another.
    pub fn follow_next_job(&mut self) {
        self.follows_next_job = true;
    }

    /// Where the voters listen, as far as it knows.
    pub fn voters(&self) -> &[SocketAddr] {
        &self.voters
    }

    /// Asks these voters from now on, unless it is in touch with the job.
    pub fn try_voters(&mut self, voters: Vec<SocketAddr>) {
        if self.has_lost_epoch() {
            self.voters = voters;
        }
    }

    /// Asks these beside the seeds, whenever it is out of touch.
    pub fn add_seeds(&mut self, seeds: &[SocketAddr]) {
        self.seeds.extend(seeds);
    }

    /// For how long no rank has answered.
    pub fn silence(&self) -> Duration {
        self.heard_at.elapsed()
    }

    /// Whether some offer has had neither a reply nor a refusal yet.
    pub fn awaits_reply(&self) -> bool {
        !self.asked.is_empty()
    }

    /// Whether the job has closed, another has its seeds, or the machines of half of the voters say that nobody listens there.
    pub fn seems_ended(&self) -> bool {
        let refusals = self.voters.iter().filter(|it| self.refused.contains(it)).count();
        self.is_over || (refusals > 0 && 2 * refusals >= self.voters.len())
    }

    /// Makes `offer` where that is due, and gives the next reply that has come, with the time of its offer. It never waits.
    pub fn poll(&mut self, offer: &Offer) -> Result<Option<(Reply, Instant)>> {
        if Instant::now() >= self.ask_at {
            self.ask(offer)?;
        }
        while let Ok((address, sent, result)) = self.exchanges.1.try_recv() {
            self.asked.remove(&address);
            self.refused.remove(&address);
            match result {
                // Its owner has been paused, or has not looked.
                _ if sent.elapsed() > 2 * PATIENCE => {}
                Ok(reply) if reply.verdict == Verdict::OtherJob => {
                    self.has_met_other_job = true;
                    self.refused.insert(address);
                }
                Ok(reply) if self.neighbour == Some(address) && !self.voters.contains(&address) => {
                    self.neighbours_reply = Some(reply)
                }
                Ok(reply) if self.hear(offer, &reply, sent) => return Ok(Some((reply, sent))),
                Err(Absence::Refused) => _ = self.refused.insert(address),
                Ok(_) | Err(Absence::Silent) => {}
            }
        }
        Ok(None)
    }

    fn has_lost_epoch(&self) -> bool {
        self.voters.is_empty() || self.epoch_heard_at.elapsed() > 4 * self.gap
    }

    fn ask(&mut self, offer: &Offer) -> Result<()> {
        self.gap = offer.gap(self.size);
        (self.ask_at, self.turn) = (Instant::now() + self.gap, self.turn + 1);
        let is_calm = self.asked.is_empty() && self.refused.is_empty() && Instant::now() > self.alert_until;
        let asks_one = offer.is_routine() && is_calm;
        let voters = self
            .voters
            .iter()
            .enumerate()
            .filter(|(at, _)| !asks_one || *at == self.turn % self.voters.len());
        let seeds = self.has_lost_epoch().then_some(&self.seeds).into_iter().flatten();
        let is_heir = !offer.stopped.is_empty() || !offer.retaken.is_empty();
        let others = self.founder.iter().filter(|_| is_heir).chain(&self.neighbour);
        for &address in voters.map(|(_, voter)| voter).chain(seeds).chain(others) {
            if !self.asked.contains(&address) {
                let (tell, key, offer, sent) =
                    (self.exchanges.0.clone(), self.key.clone(), offer.clone(), Instant::now());
                std::thread::Builder::new()
                    .spawn(move || {
                        _ = tell.send((address, sent, transport::offer(address, &key, &offer, PATIENCE)))
                    })
                    .map_err(|error| Error::from_io("starting a thread", error))?;
                self.asked.insert(address);
            }
        }
        Ok(())
    }

    /// Says whether the reply counts.
    fn hear(
        &mut self,
        offer: &Offer,
        Reply { size, history, epoch, voters, verdict, .. }: &Reply,
        sent: Instant,
    ) -> bool {
        let is_other_job = self
            .history
            .is_some_and(|ours| *size as usize != self.size || history.is_some_and(|it| it != ours));
        if is_other_job && !(self.follows_next_job && self.has_lost_epoch()) {
            self.is_over = true;
            return false;
        }
        (self.heard_at, self.is_over) = (Instant::now(), *verdict == Verdict::Closed);
        if history.is_some() {
            if *epoch < self.epoch && !self.has_lost_epoch() {
                return false;
            }
            self.refused.retain(|it| voters.contains(it));
            (self.history, self.size, self.epoch) = (*history, *size as usize, *epoch);
            (self.voters, self.epoch_heard_at) = (voters.clone(), self.heard_at);
            self.founder = None;
        } else {
            self.founder = voters.first().copied().or(self.founder);
        }
        if *verdict != Verdict::NoVacancy || !offer.is_routine() {
            self.alert_until = self.heard_at + 4 * self.gap;
        }
        if *verdict == Verdict::Polling || (*verdict == Verdict::Undecided && offer.purpose == Purpose::Spare)
        {
            self.ask_at = self.ask_at.min(sent + SHORT_GAP);
        }
        true
    }
}
