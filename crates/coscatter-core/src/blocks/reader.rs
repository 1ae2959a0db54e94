//! Reads anyone's cells: from the owner, or from a copy when the owner is slow, down or without its block.

use super::deaths::Deaths;
use super::debts::Debts;
use super::holders::Holders;
use super::message::{Message, Nonce, Refusal, Words};
use coscatter_base::{Durability, Layout, Rank, Record, Round, Settings, Time, mix};
use coscatter_channel::{Health, Mail};
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

/// How many owners one read asks at a time.
const OWNERS_AT_ONCE: usize = 64;
/// How long a holder has before the others are asked too, and before one that was not ready is asked again.
const HEDGE: Duration = Duration::from_millis(200);
const REPEAT: Duration = Duration::from_millis(500);
/// How long the neighbours of an owner that is out of reach have to say that it is dead.
const INQUEST: Duration = Duration::from_millis(1500);

/// How a read ended.
pub(crate) enum Reading {
    Values(Vec<Vec<u64>>),
    /// Of a checkpoint.
    Record(bytes::Bytes),
    Expired(Round),
    Lost(Rank),
    Unavailable(Rank),
}

struct Read {
    record: Record,
    layout: Layout,
    /// The values that one place of a question stands for: those of a cell, or an equal part of one that a question has no room for.
    width: usize,
    /// Each has cells of one owner, until their values take their place.
    runs: Vec<Vec<u64>>,
    /// The runs that have not been asked for yet, and the number of those that are under way.
    waiting: VecDeque<(Rank, usize)>,
    open: usize,
}

#[derive(Clone, Copy, PartialEq)]
enum Asked {
    No,
    At(Time),
    Missing,
}

/// The next chunk of a run of one owner's cells.
struct Question {
    read: u64,
    run: usize,
    owner: Rank,
    /// The positions that are left. The chunk is their tail.
    positions: Range<usize>,
    holders: Vec<(Rank, Asked)>,
    began: Time,
    /// Since when it has waited with no sign that its turn will come. A holder takes few questions at a time.
    stalled_since: Time,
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
        runs: Vec<Vec<u64>>,
    ) {
        if self.next_nonce == 0 {
            self.next_nonce = mix(holders.roster.member_infos()[mail.me.index()].incarnation.0) / 2;
        }
        let last_rank = record.ranks.saturating_sub(1) as usize;
        let owner =
            |run: &Vec<u64>| Some(Rank(layout.owner(*run.first()?).unwrap_or(0).min(last_rank) as u32));
        let mut waiting =
            VecDeque::from_iter(runs.iter().enumerate().filter_map(|(at, run)| Some((owner(run)?, at))));
        // Each rank begins with the owners after itself, so that not all ask the same one first.
        waiting.rotate_left(waiting.iter().take_while(|(owner, _)| *owner <= mail.me).count());
        let width = layout.widest_part(self.settings.job_config.read_values()) as usize;
        self.reads.insert(id, Read { record, layout: layout.clone(), width, runs, waiting, open: 0 });
        self.ask_more(mail, holders, id);
    }

    pub fn is_reading(&self) -> bool {
        !self.reads.is_empty()
    }

    /// Asks for more runs, or ends a read that has all its values.
    fn ask_more(&mut self, mail: &mut Mail, holders: &Holders, id: u64) {
        while let Some(read) = self.reads.get_mut(&id).filter(|read| read.open < OWNERS_AT_ONCE) {
            let Some((owner, run)) = read.waiting.pop_front() else {
                if read.open == 0 {
                    let values = std::mem::take(&mut read.runs);
                    self.end(id, Reading::Values(values));
                }
                return;
            };
            // Values are taken from the tail on, so none overwrites a cell that is still to be asked for.
            let (cells, parts) = (&mut read.runs[run], read.layout.components() as usize / read.width);
            let (positions, start) = (0..cells.len() * parts, read.layout.block(owner.index()).start);
            cells.resize(positions.len() * read.width, 0);
            for at in positions.clone().rev().take_while(|_| parts > 1) {
                cells[at] = start + (cells[at / parts] - start) * parts as u64 + (at % parts) as u64;
            }
            read.open += 1;
            let holders = holders.of(owner).into_iter().map(|holder| (holder, Asked::No)).collect();
            let (began, stalled_since, inquest) = (mail.now, mail.now, None);
            self.pose(
                mail,
                Question { read: id, run, owner, positions, holders, began, stalled_since, inquest },
            );
        }
    }

    fn pose(&mut self, mail: &mut Mail, question: Question) {
        self.next_nonce += 1;
        self.questions.insert(self.next_nonce, question);
        self.pursue(mail, self.next_nonce);
    }

    fn chunk(&self, question: &Question, width: usize) -> Range<usize> {
        let cells = self.settings.job_config.read_values() / width;
        question.positions.end - cells.min(question.positions.len())..question.positions.end
    }

    /// Asks whoever should be asked now, or ends the read if nobody can answer.
    fn pursue(&mut self, mail: &mut Mail, nonce: Nonce) {
        let Some(mut question) = self.questions.remove(&nonce) else { return };
        let Some(read) = self.reads.get(&question.read) else { return };
        let (chunk, owner) =
            (&read.runs[question.run][self.chunk(&question, read.width)], question.owner.index());
        let (block, components, now) = (read.record.block(question.owner), read.width as u32, mail.now);
        let mut best = None;
        for (holder, asked) in question.holders.iter_mut().filter(|(_, asked)| *asked != Asked::Missing) {
            let health = mail.channels.health(now, *holder);
            best = Some(best.map_or(health, |best: Health| best.min(health)));
            let places = || Words::new(chunk, read.layout.block(owner).start);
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
        let is_bare = self.settings.job_config.durability == Durability::Bare;
        let Some(best) = best.filter(|_| !(is_bare && self.deaths.is_dead(owner))) else {
            return Some(Reading::Lost(owner));
        };
        let waits = if best < Health::Silent {
            let due = question.stalled_since + self.settings.timeout.saturating_mul(3);
            // On a poor link the fragments of one reply can take longer. Later messages would excuse a hung disk for ever.
            let is_answering = |&(holder, asked): &(Rank, Asked)| {
                asked != Asked::Missing
                    && mail.channels.health(now, holder) < Health::Silent
                    && mail.channels.is_still_receiving(holder, due)
            };
            now <= due || question.holders.iter().any(is_answering)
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

    pub fn values(&mut self, mail: &mut Mail, holders: &Holders, from: Rank, nonce: Nonce, values: &Words) {
        self.note_reply(mail.now, from, nonce);
        for (&own, question) in &mut self.questions {
            let is_behind = own > nonce
                && question.holders.iter().any(|&it| matches!(it, (to, Asked::At(_)) if to == from));
            if is_behind || question.holders.contains(&(from, Asked::No)) {
                question.stalled_since = mail.now;
            }
        }
        let Some(mut question) = self.questions.remove(&nonce) else { return };
        let Some(components) = self.reads.get(&question.read).map(|read| read.width) else { return };
        let chunk = self.chunk(&question, components);
        if values.len() != chunk.len() * components {
            self.questions.insert(nonce, question);
            return self.refusal(mail, from, nonce, Refusal::Missing);
        }
        let Some(read) = self.reads.get_mut(&question.read) else { return };
        values.copy_to(&mut read.runs[question.run][chunk.start * components..]);
        question.positions.end = chunk.start;
        if question.positions.is_empty() {
            read.open -= 1;
            return self.ask_more(mail, holders, question.read);
        }
        question.holders.sort_by_key(|(holder, _)| *holder != from);
        question.holders.iter_mut().for_each(|(_, asked)| *asked = Asked::No);
        self.pose(mail, Question { began: mail.now, stalled_since: mail.now, inquest: None, ..question });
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
        let times = self.questions.values_mut().flat_map(|it| [&mut it.began, &mut it.stalled_since]);
        times.for_each(|time| *time = (*time + absence).min(now));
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
