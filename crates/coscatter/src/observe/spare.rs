//! A spare's side of the conversation: it offers itself to the seeds until it knows the voters, and then to those.
//!
//! A host that is silent holds up only the thread that asks it.

use crate::bootstrap::config::Config;
use crate::bootstrap::key::Key;
use crate::error::{Error, Result};
use crate::transport::{Absence, offer};
use coscatter_control::{Offer, Purpose, Reply, Vacancy, Verdict};
use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::{Duration, Instant};

/// How often a spare offers itself while a rank is missed.
const SHORT_GAP: Duration = Duration::from_millis(50);
const PATIENCE: Duration = Duration::from_secs(2);

/// Whom an offer went to, when, and what came of it.
type Exchange = (SocketAddr, Instant, Result<Reply, Absence>);

/// A machine that waits to take over the ranks of a lost one.
pub struct Spare {
    key: Key,
    offer: Offer,
    size: usize,
    seeds: Vec<SocketAddr>,
    /// The latest epoch that has been heard of, and its voters.
    epoch: u64,
    voters: Vec<SocketAddr>,
    /// Where no rank of the job listened at the last try.
    refused: BTreeSet<SocketAddr>,
    asked: BTreeSet<SocketAddr>,
    exchanges: (Sender<Exchange>, Receiver<Exchange>),
    ask_at: Instant,
    /// When any rank last answered, and when one of that epoch did.
    heard_at: Instant,
    epoch_heard_at: Instant,
    /// Until then an absorber asks all voters. While all is well it asks one at a time, since every host may be one.
    alert_until: Instant,
    turn: usize,
}

impl Spare {
    /// A spare with `room` for so many ranks, for the job that has the seeds, the key and the size of `config`.
    pub fn new(config: &Config, room: u32) -> Result<Spare> {
        let key = config
            .key
            .clone()
            .ok_or_else(|| Error::bad_setting("COSCATTER_KEY", "a spare needs the job's key"))?;
        let spare = getrandom::u64().map_err(|error| Error::from_io("drawing random bits", error))?;
        let now = Instant::now();
        Ok(Spare {
            key,
            offer: Offer { spare, room, taken: None, purpose: Purpose::Spare },
            size: config.size,
            seeds: config.seeds.clone(),
            epoch: 0,
            voters: Vec::new(),
            refused: BTreeSet::new(),
            asked: BTreeSet::new(),
            exchanges: channel(),
            ask_at: now,
            heard_at: now,
            epoch_heard_at: now,
            alert_until: now,
            turn: spare as u16 as usize,
        })
    }

    /// The same, for a machine that has ranks already, or for a drain.
    #[must_use]
    pub fn with_purpose(mut self, purpose: Purpose) -> Spare {
        self.offer.purpose = purpose;
        self
    }

    /// Takes over what `other` is for and knows of the job, whose seeds may have died.
    #[must_use]
    pub fn like(self, other: &Spare) -> Spare {
        Spare { epoch: other.epoch, voters: other.voters.clone(), ..self }
            .with_purpose(other.offer.purpose.clone())
    }

    /// Says what it has taken, and so whose lease its offers renew.
    pub fn set_taken(&mut self, taken: Option<Vacancy>) {
        self.offer.taken = taken;
    }

    /// Where the voters listen, as far as it knows.
    pub fn voters(&self) -> &[SocketAddr] {
        &self.voters
    }

    /// For how long no rank has answered.
    pub fn silence(&self) -> Duration {
        self.heard_at.elapsed()
    }

    /// Whether it has met the job, and the machines of half of the voters or more now say that nobody listens there.
    pub fn is_refused(&self) -> bool {
        let refusals = self.voters.iter().filter(|it| self.refused.contains(it)).count();
        refusals > 0 && 2 * refusals >= self.voters.len()
    }

    /// Makes the offers that are due, and gives the next verdict that has come, with the time of its offer. It never waits.
    ///
    /// # Errors
    /// [`Error::Config`] if the job has another size.
    pub fn poll(&mut self) -> Result<Option<(Verdict, Instant)>> {
        if Instant::now() >= self.ask_at {
            self.ask()?;
        }
        while let Ok((address, sent, result)) = self.exchanges.1.try_recv() {
            self.asked.remove(&address);
            self.refused.remove(&address);
            match result {
                Ok(reply) => return Ok(Some((self.hear(reply, sent)?, sent))),
                Err(Absence::Refused) => _ = self.refused.insert(address),
                Err(Absence::Silent) => {}
            }
        }
        Ok(None)
    }

    fn has_lost_epoch(&self) -> bool {
        self.voters.is_empty() || self.epoch_heard_at.elapsed() > 4 * self.offer.gap(self.size)
    }

    fn ask(&mut self) -> Result<()> {
        (self.ask_at, self.turn) = (Instant::now() + self.offer.gap(self.size), self.turn + 1);
        let is_calm = self.asked.is_empty()
            && self.refused.is_empty()
            && self.offer.taken.is_none()
            && Instant::now() > self.alert_until;
        let asks_one = matches!(self.offer.purpose, Purpose::Absorb(_)) && is_calm;
        let voters = self
            .voters
            .iter()
            .enumerate()
            .filter(|(at, _)| !asks_one || *at == self.turn % self.voters.len());
        let seeds = if self.has_lost_epoch() { &self.seeds[..] } else { &[] };
        for &address in voters.map(|(_, voter)| voter).chain(seeds).filter(|&&it| self.asked.insert(it)) {
            let (tell, key, its, sent) =
                (self.exchanges.0.clone(), self.key.clone(), self.offer.clone(), Instant::now());
            std::thread::Builder::new()
                .spawn(move || _ = tell.send((address, sent, offer(address, &key, &its, PATIENCE))))
                .map_err(|error| Error::from_io("starting a thread", error))?;
        }
        Ok(())
    }

    fn hear(&mut self, Reply { size, epoch, voters, verdict }: Reply, sent: Instant) -> Result<Verdict> {
        if size as usize != self.size && !matches!(self.offer.purpose, Purpose::Drain(..)) {
            let problem = format!("the job has {size} ranks, but this spare was told of {}", self.size);
            return Err(Error::bad_setting("COSCATTER_SIZE", problem));
        }
        self.heard_at = Instant::now();
        // The next world of a launch counts its epochs anew.
        if !voters.is_empty() && (epoch >= self.epoch || self.has_lost_epoch()) {
            self.refused.retain(|it| voters.contains(it));
            (self.epoch, self.voters, self.epoch_heard_at) = (epoch, voters, self.heard_at);
        }
        if verdict != Verdict::NoVacancy {
            self.alert_until = self.heard_at + 4 * self.offer.gap(self.size);
        }
        if verdict == Verdict::Polling
            || (verdict == Verdict::Undecided && self.offer.purpose == Purpose::Spare)
        {
            self.ask_at = self.ask_at.min(sent + SHORT_GAP);
        }
        Ok(verdict)
    }
}
