//! Reads anyone's cells: from the owner, or from a copy when the owner is slow, down or without its block.

use super::deaths::Deaths;
use super::debts::Debts;
use super::holders::Holders;
use super::message::{Message, Nonce, Refusal};
use crate::channel::{Health, Mail};
use crate::model::{Durability, Layout, Rank, Record, Round, Settings, Time, mix};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// How many owners one read asks at a time.
const OWNERS_AT_ONCE: usize = 16;
/// How long a holder has before the others are asked too, and before one that was not ready is asked again.
const HEDGE: Duration = Duration::from_millis(200);
const REPEAT: Duration = Duration::from_millis(500);
/// How long the neighbours of an owner that is out of reach have to say that it is dead.
const INQUEST: Duration = Duration::from_millis(1500);

/// How a read ended.
pub(crate) enum Reading {
    Values(Vec<u64>),
    Expired(Round),
    Lost(Rank),
    Unavailable(Rank),
}

struct Read {
    record: Record,
    /// For each cell: its place in its owner's block.
    places: Vec<u64>,
    values: Vec<u64>,
    /// The owners that have not been asked yet, each with its positions in the read.
    waiting: Vec<(Rank, Vec<usize>)>,
}

#[derive(Clone, Copy, PartialEq)]
enum Asked {
    No,
    At(Time),
    Missing,
}

/// The next chunk of one owner's cells.
struct Question {
    read: u64,
    owner: Rank,
    /// The positions that are left. The chunk is their tail.
    positions: Vec<usize>,
    holders: Vec<(Rank, Asked)>,
    began: Time,
    /// When the owner's neighbours were first asked about it.
    inquest: Option<Time>,
}

pub(super) struct Reader {
    settings: Settings,
    reads: BTreeMap<u64, Read>,
    questions: BTreeMap<Nonce, Question>,
    debts: Debts,
    pub deaths: Deaths,
    /// Starts at a place of this incarnation's own: a holder may still owe a predecessor its values.
    next_nonce: Nonce,
    pub wake_at: Option<Time>,
    pub done: VecDeque<(u64, Reading)>,
}

impl Reader {
    pub fn new(settings: &Settings) -> Reader {
        let (reads, questions, debts, deaths, done) = Default::default();
        Reader { settings: *settings, reads, questions, debts, deaths, next_nonce: 0, wake_at: None, done }
    }

    pub fn begin(
        &mut self,
        mail: &mut Mail,
        holders: &Holders,
        id: u64,
        record: Record,
        layout: &Layout,
        mut cells: Vec<u64>,
    ) {
        if self.next_nonce == 0 {
            self.next_nonce = mix(holders.roster.cards()[mail.me.index()].incarnation.0) / 2;
        }
        let mut owners = BTreeMap::<Rank, Vec<usize>>::new();
        for (position, cell) in cells.iter_mut().enumerate() {
            let owner = layout.owner(*cell).unwrap_or(0).min(self.settings.terms.size as usize - 1);
            *cell = cell.saturating_sub(layout.block(owner).start);
            owners.entry(Rank(owner as u32)).or_default().push(position);
        }
        let values = vec![0; cells.len() * record.spec.components as usize];
        self.reads.insert(id, Read { record, places: cells, values, waiting: owners.into_iter().collect() });
        (0..OWNERS_AT_ONCE).for_each(|_| self.next_owner(mail, holders, id));
    }

    fn next_owner(&mut self, mail: &mut Mail, holders: &Holders, id: u64) {
        let Some(read) = self.reads.get_mut(&id) else { return };
        if let Some((owner, positions)) = read.waiting.pop() {
            let holders = holders.of(owner).into_iter().map(|holder| (holder, Asked::No)).collect();
            self.pose(mail, Question { read: id, owner, positions, holders, began: mail.now, inquest: None });
        } else if !self.questions.values().any(|question| question.read == id) {
            let values = std::mem::take(&mut read.values);
            self.end(id, Reading::Values(values));
        }
    }

    fn pose(&mut self, mail: &mut Mail, question: Question) {
        self.next_nonce += 1;
        self.questions.insert(self.next_nonce, question);
        self.pursue(mail, self.next_nonce);
    }

    fn chunk(&self, question: &Question, record: &Record) -> usize {
        let cells = (self.settings.terms.read_values() / record.spec.components.max(1) as usize).max(1);
        question.positions.len().saturating_sub(cells)
    }

    /// Asks whoever should be asked now, or ends the read if nobody can answer.
    fn pursue(&mut self, mail: &mut Mail, nonce: Nonce) {
        let Some(mut question) = self.questions.remove(&nonce) else { return };
        let Some(read) = self.reads.get(&question.read) else { return };
        let chunk = &question.positions[self.chunk(&question, &read.record)..];
        let (block, components, now) =
            (read.record.block(question.owner), read.record.spec.components, mail.now);
        let mut best = None;
        for (holder, asked) in question.holders.iter_mut().filter(|(_, asked)| *asked != Asked::Missing) {
            let health = mail.channels.health(now, *holder);
            best = Some(best.map_or(health, |best: Health| best.min(health)));
            let places = || chunk.iter().map(|&position| read.places[position]).collect();
            let message = || Message::Read { nonce, block, components, places: places() };
            let is_due = !matches!(*asked, Asked::At(at) if now < at + REPEAT);
            if is_due && self.debts.ask(mail, *holder, nonce, message) {
                *asked = Asked::At(now);
            }
            if health == Health::Well && now < question.began + HEDGE {
                break;
            }
        }
        match self.verdict(mail, &mut question, best) {
            Some(reading) => self.end(question.read, reading),
            None => {
                self.questions.insert(nonce, question);
                self.wake_at.get_or_insert(now + HEDGE / 2);
            }
        }
    }

    /// How a read must end, given the health of the best holder that may have the block.
    fn verdict(&mut self, mail: &mut Mail, question: &mut Question, best: Option<Health>) -> Option<Reading> {
        let (owner, now) = (question.owner, mail.now);
        let is_bare = self.settings.terms.durability == Durability::Bare;
        let Some(best) = best.filter(|_| !(is_bare && self.deaths.is_dead(owner))) else {
            return Some(Reading::Lost(owner));
        };
        let waits = if best < Health::Silent {
            now <= question.began + self.settings.timeout.saturating_mul(3)
        } else {
            is_bare
                && now < *question.inquest.get_or_insert(now) + INQUEST
                && self.deaths.inquire(mail, owner)
        };
        (!waits).then_some(Reading::Unavailable(owner))
    }

    fn note_reply(&mut self, now: Time, from: Rank, nonce: Nonce) {
        if self.debts.paid(from, nonce) {
            self.wake_at = Some(now);
        }
    }

    pub fn values(&mut self, mail: &mut Mail, holders: &Holders, from: Rank, nonce: Nonce, values: &[u64]) {
        self.note_reply(mail.now, from, nonce);
        let Some(mut question) = self.questions.remove(&nonce) else { return };
        let Some(record) = self.reads.get(&question.read).map(|read| read.record) else { return };
        let (start, components) = (self.chunk(&question, &record), record.spec.components as usize);
        if values.len() != (question.positions.len() - start) * components {
            self.questions.insert(nonce, question);
            return self.refusal(mail, from, nonce, Refusal::Missing);
        }
        let Some(read) = self.reads.get_mut(&question.read) else { return };
        for (position, cell) in question.positions.drain(start..).zip(values.chunks(components)) {
            read.values[position * components..][..components].copy_from_slice(cell);
        }
        if question.positions.is_empty() {
            return self.next_owner(mail, holders, question.read);
        }
        question.holders.sort_by_key(|(holder, _)| *holder != from);
        question.holders.iter_mut().for_each(|(_, asked)| *asked = Asked::No);
        self.pose(mail, Question { began: mail.now, inquest: None, ..question });
    }

    pub fn refusal(&mut self, mail: &mut Mail, from: Rank, nonce: Nonce, refusal: Refusal) {
        self.note_reply(mail.now, from, nonce);
        let Some(question) = self.questions.get_mut(&nonce) else { return };
        let Some(at) = question.holders.iter().position(|(holder, _)| *holder == from) else { return };
        match refusal {
            Refusal::Missing => question.holders[at].1 = Asked::Missing,
            // It goes to the back, so that the others are asked at once.
            Refusal::NotYet => question.holders[at..].rotate_left(1),
            Refusal::Expired => {
                let id = question.read;
                return self.end(id, Reading::Expired(self.reads[&id].record.round));
            }
        }
        self.pursue(mail, nonce);
    }

    /// Ends a read that is still waiting, and names an owner that it waits for.
    pub fn give_up(&mut self, id: u64) {
        if let Some(question) = self.questions.values().find(|question| question.read == id) {
            self.end(id, Reading::Unavailable(question.owner));
        }
    }

    /// This rank was not running for a while, which is no fault of the holders.
    pub fn excuse(&mut self, now: Time, absence: Duration) {
        self.questions.values_mut().for_each(|question| question.began = (question.began + absence).min(now));
    }

    fn end(&mut self, id: u64, reading: Reading) {
        self.reads.remove(&id);
        self.questions.retain(|_, question| question.read != id);
        self.done.push_back((id, reading));
    }

    pub fn tick(&mut self, mail: &mut Mail) {
        if self.wake_at.take_if(|at| *at <= mail.now).is_some() {
            self.questions
                .keys()
                .copied()
                .collect::<Vec<_>>()
                .into_iter()
                .for_each(|nonce| self.pursue(mail, nonce));
        }
    }
}
