//! Gets single records of a checkpoint from whichever holder has them, by hedged requests.
//!
//! A checkpoint's record never changes. So a reply names it and needs no nonce, and any reply serves all who wait for it.
//! Those of a scatter differ from file to file, and their reader starts again if the file changes. So its batches are
//! asked of the holder that gave the last, and each change of holder doubles the wait before the next.

use crate::blocks::message::{Lack, Message};
use crate::blocks::{AND_FOLLOWING, Holders};
use coscatter_base::{BlockId, Incarnation, Rank, Time, name_ranks};
use coscatter_channel::{Health, Mail, Topic};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

/// How long a holder may give no record before the next is asked too. One that is in doubt has only `GAP`.
const HEDGE: Duration = Duration::from_secs(1);
/// How often the requests are looked at, and how soon a holder that was not ready is asked again.
const GAP: Duration = Duration::from_millis(200);
/// A holder that needs over a minute for a short batch has hung.
const MOST_DOUBLINGS: u32 = 6;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Asker {
    /// It waits for a holder that is out of reach, but not for one that lacks the block too.
    Repair,
    /// The other way round. This is its ticket.
    Restore(u64),
}

/// A block, the number of a record, and who wants it.
pub(super) type Key = (BlockId, u64, Asker);

/// Why a record can't be had.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Failure {
    Expired,
    Lost,
    Unavailable,
    /// All who have it, such as this one, have failed to read it again and again.
    Unreadable(Rank),
}

#[derive(Clone, Copy)]
enum State {
    Unasked,
    Asked(Time, Option<[Incarnation; 2]>),
    Refused(Time, Lack),
}

struct Want {
    holders: Vec<(Rank, State)>,
    began: Time,
    /// The holders whose last answers were all that they cannot read it: the times of the first and the last.
    failures: BTreeMap<Rank, [Time; 2]>,
}

#[derive(Default)]
pub(super) struct Fetcher {
    /// A wait is warned of after three of these. A slow link or disk only delays, as it does a round.
    timeout: Duration,
    warned_at: Time,
    wants: BTreeMap<Key, Want>,
    /// When each holder last gave a record.
    served_at: BTreeMap<Rank, Time>,
    /// Who gave the last batch of each scatter's block, and how often that has changed.
    pub sources: BTreeMap<BlockId, (Rank, u32)>,
    pub wake_at: Option<Time>,
    pub failed: VecDeque<(Key, Failure)>,
}

fn all_who_want(id: BlockId, number: u64) -> RangeInclusive<Key> {
    (id, number, Asker::Repair)..=(id, number, Asker::Restore(u64::MAX))
}

/// A full link makes every holder a little late. Turning to the copy for that would only load the links unevenly.
fn is_in_doubt(mail: &Mail, holder: Rank) -> bool {
    mail.channels.fails_to_answer(mail.now, holder, HEDGE)
}

/// Whether a record that was `due` then is still to be waited for. On a poor link its fragments can take longer.
fn may_answer(mail: &Mail, holder: Rank, due: Time) -> bool {
    let is_in_reach = || mail.channels.health(mail.now, holder) < Health::Silent;
    mail.now < due || (is_in_reach() && mail.channels.is_still_receiving(holder, due))
}

impl Fetcher {
    pub fn new(timeout: Duration) -> Fetcher {
        Fetcher { timeout, ..Fetcher::default() }
    }

    pub fn want(&mut self, mail: &mut Mail, holders: &Holders, key @ (id, _, asker): Key) {
        let mut ranks = holders.of(id.owner);
        ranks.retain(|&rank| rank != mail.me || asker != Asker::Repair);
        let source = self.sources.get(&id).map(|(rank, _)| *rank);
        ranks.sort_by_key(|&rank| (Some(rank) != source, rank != mail.me, is_in_doubt(mail, rank)));
        let holders = ranks.into_iter().map(|rank| (rank, State::Unasked)).collect();
        self.wants.insert(key, Want { holders, began: mail.now, failures: BTreeMap::new() });
        self.pursue(mail, key);
    }

    /// An epoch has begun, perhaps with other holders.
    pub fn restart(&mut self, mail: &mut Mail, holders: &Holders) {
        std::mem::take(&mut self.wants).into_keys().for_each(|key| self.want(mail, holders, key));
    }

    /// Forgets what `asker` wants, and gives one of those blocks.
    pub fn cancel(&mut self, asker: Asker) -> Option<BlockId> {
        self.wants.extract_if(.., |key, _| key.2 == asker).last().map(|(key, _)| key.0)
    }

    /// Asks whoever should be asked now, or gives up if nobody can answer.
    fn pursue(&mut self, mail: &mut Mail, key @ (id, number, asker): Key) {
        let (Some(want), now) = (self.wants.get_mut(&key), mail.now) else { return };
        let may_have = |(_, state): &&mut (Rank, State)| match state {
            State::Refused(_, Lack::Missing) => false,
            State::Refused(_, Lack::Fetching) => asker != Asker::Repair,
            _ => true,
        };
        let (mut best, mut progress_at, mut is_coming) = (None, want.began, false);
        let changes = self.sources.get(&id).map_or(0, |(_, changes)| *changes);
        // A caller has a read's patience. A repair only turns to its other blocks, and comes back.
        let patience = self.timeout.saturating_mul(if asker == Asker::Repair { 1 } else { 3 });
        let is_unable =
            |holder: &Rank| want.failures.get(holder).is_some_and(|[first, last]| *last - *first >= patience);
        let (mut unable, mut are_all_unable) = (None, true);
        for (holder, state) in want.holders.iter_mut().filter(may_have) {
            let (health, ends) = (mail.channels.health(now, *holder), mail.channels.ends(*holder));
            let served_at = self.served_at.get(holder).copied().unwrap_or_default();
            let is_due = match *state {
                State::Unasked => true,
                State::Asked(_, then) => then != ends,
                State::Refused(at, _) => now >= at + GAP,
            };
            if is_due && !is_coming && mail.offer(*holder, Topic::Results, &Message::Restore(id, number)) {
                *state = State::Asked(now, ends);
            }
            let wait =
                if is_in_doubt(mail, *holder) { GAP } else { HEDGE } * (1 << changes.min(MOST_DOUBLINGS));
            is_coming |=
                matches!(*state, State::Asked(at, _) if may_answer(mail, *holder, at.max(served_at) + wait));
            let health = if is_unable(holder) { Health::Silent } else { health };
            (unable, are_all_unable) = (Some(*holder), are_all_unable && is_unable(holder));
            // One that is fetching the block has it no sooner than some other is in reach.
            let standing = (matches!(state, State::Refused(_, Lack::Fetching)), health);
            (best, progress_at) = (best.into_iter().chain([standing]).min(), progress_at.max(served_at));
        }
        if now > progress_at.max(self.warned_at).saturating_add(self.timeout.saturating_mul(3)) {
            let ranks = name_ranks(&Vec::from_iter(want.holders.iter().map(|(holder, _)| *holder)));
            tracing::warn!("still waiting for rank {}'s part of the checkpoint, from {ranks}", id.owner);
            self.warned_at = now;
        }
        if let Some(holder) = unable.filter(|_| are_all_unable) {
            return self.fail(key, Failure::Unreadable(holder));
        }
        match best {
            None => self.fail(key, Failure::Lost),
            Some((_, best)) if asker != Asker::Repair && best >= Health::Silent => {
                self.fail(key, Failure::Unavailable)
            }
            Some(_) => _ = self.wake_at.get_or_insert(now + GAP),
        }
    }

    fn fail(&mut self, key: Key, failure: Failure) {
        self.wants.remove(&key);
        self.failed.push_back((key, failure));
    }

    /// A record has come. Gives those who wanted it.
    pub fn received(&mut self, now: Time, from: Rank, id: BlockId, number: u64) -> Vec<Asker> {
        self.served_at.insert(from, now);
        let askers = Vec::from_iter(
            self.wants.extract_if(all_who_want(id, number), |_, _| true).map(|(key, _)| key.2),
        );
        if number >= AND_FOLLOWING && !askers.is_empty() {
            let (source, changes) = self.sources.entry(id).or_insert((from, 0));
            *changes += u32::from(std::mem::replace(source, from) != from);
        }
        askers
    }

    pub fn refused(&mut self, mail: &mut Mail, from: Rank, (id, number): (BlockId, u64), lack: Lack) {
        for key in Vec::from_iter(self.wants.range(all_who_want(id, number)).map(|(key, _)| *key)) {
            let Some(want) = self.wants.get_mut(&key) else { continue };
            match lack {
                Lack::Cannot => want.failures.entry(from).or_insert([mail.now; 2])[1] = mail.now,
                _ => _ = want.failures.remove(&from),
            }
            // It goes to the back, so that the others are asked at once.
            want.holders.retain(|(holder, _)| *holder != from);
            want.holders.push((from, State::Refused(mail.now, lack)));
            if lack == Lack::Expired { self.fail(key, Failure::Expired) } else { self.pursue(mail, key) }
        }
    }

    /// This rank was not running for a while, which is no fault of the holders.
    pub fn excuse(&mut self, now: Time, absence: Duration) {
        let times = self.wants.values_mut().map(|want| &mut want.began).chain(self.served_at.values_mut());
        times.for_each(|time| *time = (*time + absence).min(now));
    }

    pub fn tick(&mut self, mail: &mut Mail) {
        if self.wake_at.take_if(|at| *at <= mail.now).is_none() {
            return;
        }
        Vec::from_iter(self.wants.keys().copied()).into_iter().for_each(|key| self.pursue(mail, key));
        // A channel notices a silent peer only while it has something to deliver.
        let holders = self.wants.values().flat_map(|want| &want.holders);
        let awaited =
            holders.filter(|(_, state)| matches!(state, State::Asked(..))).map(|(holder, _)| *holder);
        BTreeSet::from_iter(awaited)
            .into_iter()
            .for_each(|it| _ = mail.offer(it, Topic::Results, &Message::Nudge));
    }
}
