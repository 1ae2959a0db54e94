//! Answers requests: as an owner from the caller's block, and as an intermediate from a read-through cache of its moved ranges.
//!
//! Requests wait under credit, which is given back as they are answered. An intermediate's own need none, and the owner answers
//! them at once, so credit cannot deadlock. They are for a cell at most once, and so for no more than the owner's block.
//!
//! Requests take a scatter's connections. The far gateway hands on those for its neighbours, a window at a time, when it has none to answer itself.
//!
//! Invariant: an owner's answers for one part come in the order of their requests.

use super::Tools;
use super::wire::{self, Part, Record, Ticket};
use crate::flow::context::{Context, QUANTUM};
use crate::flow::error::ExchangeError;
use crate::flow::inbox::Turn;
use crate::flow::outbox::{Kind, Outbox};
use bytes::Bytes;
use coscatter_base::{Bug, Malformed, Rank};
use coscatter_os::Allowance;
use std::collections::{BTreeMap, VecDeque};

/// The answers that a gateway may await from its neighbours.
const MOST_HANDED_ON_BYTES: usize = 256 << 10;

pub(super) struct Request {
    pub from: Rank,
    pub ticket: Ticket,
    pub answerer: Rank,
    pub part: Part,
    pub set: Bytes,
    /// The credit that it has cost, if any.
    pub cost: usize,
}

const _: () = assert!(size_of::<Request>() <= crate::flow::credit::WAITING_RECORD_BYTES);

impl Request {
    /// Sends its answer, and gives its credit back.
    fn reply(self, context: &Context, outbox: &mut Outbox, values: &[u8]) {
        let kind = if matches!(self.ticket, Ticket::Intermediate(_)) { Kind::Prompt } else { Kind::Answers };
        let is_slow = !context.is_near(self.from) && !outbox.link.is_fast;
        wire::send_answer(outbox, (self.from, kind), (self.ticket, is_slow), values);
        if self.cost > 0 {
            outbox.give_credit(self.from, self.cost);
        }
    }
}

/// A part of another rank's block, as far as it has been asked for.
struct Cached {
    part: Part,
    requests: usize,
    /// The slots that the owner has been asked for.
    fetched: Vec<u64>,
    table: Vec<u8>,
    /// The sets that it has yet to answer, each with the requests that wait for that.
    awaited: VecDeque<(Box<[u8]>, Vec<Request>)>,
}

/// The requests that can be answered: by sweep, and then from the next host on, as a scatter's buckets are sent.
///
/// In the order of their arrival all would answer the earliest host first, flood its link, and leave the others' idle.
#[derive(Default)]
struct Due(BTreeMap<(bool, Turn, u64), Request>, u64);

impl Due {
    fn push(&mut self, context: &Context, request: Request) {
        self.1 += 1;
        self.0.insert(
            (
                request.answerer != context.me(),
                Turn::of(context, request.part.position, request.from),
                self.1,
            ),
            request,
        );
    }
}

#[derive(Default)]
pub(super) struct Answerer {
    due: Due,
    /// By ticket, each with the bytes of its answer.
    handed_on: BTreeMap<u64, (Request, usize)>,
    handed_on_bytes: usize,
    cache: Vec<Cached>,
    numbers: BTreeMap<Part, usize>,
    cached_values: u64,
    bits: Vec<u64>,
    held_bytes: usize,
}

impl Answerer {
    pub fn requested(
        &mut self,
        context: &Context,
        (tools, block): (&mut Tools, Option<&[u8]>),
        mut request: Request,
    ) -> Result<(), ExchangeError> {
        self.held_bytes += request.cost;
        let (owner, _) = context.routes.tiling.place(request.part.position);
        match (owner == context.me(), request.ticket) {
            (_, Ticket::Aggregator(_))
                if request.answerer != context.me() && context.neighbours().contains(&request.answerer) =>
            {
                self.due.push(context, request)
            }
            _ if request.answerer != context.me() => {
                return Err(Malformed("a request for another rank").into());
            }
            (true, Ticket::Intermediate(_)) => _ = self.answer(context, (tools, block), request)?,
            (true, _) => self.due.push(context, request),
            (false, Ticket::Aggregator(_) | Ticket::Gateway(_)) => {
                let number = self.number(context, request.part)?;
                self.fetch(context, tools, (owner, number), &request.set)?;
                match self.cache[number]
                    .awaited
                    .back_mut()
                    .filter(|_| !context.settings.has(Bug::HastyAnswer))
                {
                    Some((_, waiting)) => {
                        // It must not keep the rest of its message alive, whose credit has been given back.
                        request.set = Bytes::copy_from_slice(&request.set);
                        waiting.push(request)
                    }
                    None => self.due.push(context, request),
                }
            }
            (false, _) => return Err(Malformed("a request that only the owner may answer").into()),
        }
        Ok(())
    }

    /// A part's place in the cache. No plan gives a rank more than one largest block.
    fn number(&mut self, context: &Context, part: Part) -> Result<usize, ExchangeError> {
        if let Some(&number) = self.numbers.get(&part) {
            return Ok(number);
        }
        let layout = context.routes.tiling.layout();
        self.cached_values += u64::from(part.width);
        if self.cached_values > layout.largest_block() * u64::from(layout.components()) {
            return Err(Malformed("an intermediate is asked for more than a block").into());
        }
        let (mut table, bytes) = (Vec::new(), part.slots().end * context.unit_bytes());
        Allowance::take(bytes).ok_or(ExchangeError::NoMemory(bytes))?;
        table.try_reserve_exact(bytes).map_err(|_| ExchangeError::NoMemory(bytes))?;
        table.resize(bytes, 0);
        let fetched = vec![0; part.words()];
        self.cache.push(Cached { part, requests: 0, fetched, table, awaited: VecDeque::new() });
        self.numbers.insert(part, self.cache.len() - 1);
        Ok(self.cache.len() - 1)
    }

    /// Asks the owner for the slots of a set that are new.
    ///
    /// Hosts that want the same cells cost it only those. If each wants others, at a rate at which they will cover the part, it
    /// is asked for all the rest, which saves it a message for each of them.
    fn fetch(
        &mut self,
        context: &Context,
        tools: &mut Tools,
        (owner, number): (Rank, usize),
        set: &[u8],
    ) -> Result<(), Malformed> {
        let Cached { part, requests, fetched, awaited, .. } = &mut self.cache[number];
        *requests += 1;
        let rest = usize::from(part.width) - wire::count(fetched);
        if rest == 0 {
            return Ok(());
        }
        self.bits.clear();
        self.bits.resize(part.words(), 0);
        tools.sets.unite(*part, set, &mut self.bits)?;
        let keep_new = |bits: &mut [u64]| {
            bits.iter_mut().zip(&*fetched).for_each(|(word, fetched)| *word &= !fetched);
            part.trim(bits);
            wire::count(bits)
        };
        let (new, hosts_to_come) =
            (keep_new(&mut self.bits), context.topology().hosts().saturating_sub(*requests));
        if new == 0 {
            return Ok(());
        } else if *requests > 1 && new * hosts_to_come >= rest {
            self.bits.fill(u64::MAX);
            keep_new(&mut self.bits);
        }
        fetched.iter_mut().zip(&self.bits).for_each(|(fetched, word)| *fetched |= word);
        let set = tools.sets.encode(&self.bits, !tools.outbox.link.is_fast);
        let request = Record::Request(Ticket::Intermediate(number as u64), *part, owner);
        request.send(&mut tools.outbox, (owner, Kind::Prompt), set);
        awaited.push_back((set.into(), Vec::new()));
        Ok(())
    }

    /// An owner has answered.
    pub fn fetched(
        &mut self,
        context: &Context,
        tools: &mut Tools,
        number: u64,
        values: &Bytes,
    ) -> Result<(), Malformed> {
        let unasked = Malformed("an answer to no request");
        let cached = self.cache.get_mut(number as usize).ok_or(unasked)?;
        let (set, waiting) = cached.awaited.pop_front().ok_or(unasked)?;
        waiting.into_iter().for_each(|request| self.due.push(context, request));
        let (slots, size) = (tools.sets.decode(cached.part, &set)?, context.unit_bytes());
        for (value, &slot) in tools.answers.values(values, slots.len())?.chunks(size).zip(slots) {
            cached.table[slot as usize * size..][..size].copy_from_slice(value);
        }
        Ok(())
    }

    /// Makes one quantum of answers, while the outbox has room for them. True if there were any.
    pub fn work(
        &mut self,
        context: &Context,
        (tools, block): (&mut Tools, Option<&[u8]>),
    ) -> Result<bool, ExchangeError> {
        let (mut effort, window) =
            (0, MOST_HANDED_ON_BYTES.min(context.settings.job_config.outbox_bytes() / 2));
        while effort < 2 * QUANTUM
            && tools.outbox.has_room_for_answers()
            && let Some(first) =
                self.due.0.first_entry().filter(|it| !it.key().0 || self.handed_on_bytes < window)
        {
            let ((is_for_neighbour, _, number), request) = first.remove_entry();
            if is_for_neighbour {
                let slots = tools.sets.read(request.part, &request.set)?.count();
                let record = Record::Request(Ticket::Gateway(number), request.part, request.answerer);
                record.send(&mut tools.outbox, (request.answerer, Kind::Requests), &request.set);
                self.handed_on.insert(number, (request, slots * context.unit_bytes()));
                (self.handed_on_bytes, effort) =
                    (self.handed_on_bytes + slots * context.unit_bytes(), effort + 64 + slots);
            } else {
                effort += 64 + context.unit_values * self.answer(context, (tools, block), request)?;
            }
        }
        Ok(effort > 0)
    }

    /// A neighbour has answered.
    pub fn pass_on(
        &mut self,
        context: &Context,
        tools: &mut Tools,
        number: u64,
        values: &[u8],
    ) -> Result<(), Malformed> {
        let (request, bytes) = self.handed_on.remove(&number).ok_or(Malformed("an answer to no request"))?;
        (self.handed_on_bytes, self.held_bytes) =
            (self.handed_on_bytes - bytes, self.held_bytes - request.cost);
        request.reply(context, &mut tools.outbox, values);
        Ok(())
    }

    /// Gives the number of slots.
    fn answer(
        &mut self,
        context: &Context,
        (tools, block): (&mut Tools, Option<&[u8]>),
        request @ Request { from, ticket, part, .. }: Request,
    ) -> Result<usize, ExchangeError> {
        let table = match context.routes.tiling.place(part.base()) {
            (owner, offset) if owner == context.me() => {
                &block.ok_or(ExchangeError::Withdrawn)?[offset as usize * context.unit_bytes()..]
            }
            _ => &self.cache[self.numbers[&part]].table,
        };
        let (slots, outbox) = (tools.sets.read(part, &request.set)?, &mut tools.outbox);
        let is_slow =
            (!context.is_near(from) || matches!(ticket, Ticket::Gateway(_))) && !outbox.link.is_fast;
        let (values, count) = (tools.answers.pick((table, None), slots, is_slow), slots.count());
        match ticket {
            Ticket::Intermediate(_) => outbox.stats.entries_forwarded += count as u64,
            _ => outbox.stats.entries_merged += count as u64,
        }
        self.held_bytes -= request.cost;
        request.reply(context, outbox, values);
        Ok(count)
    }

    /// Each request that waits, for its turn or for an owner, holds credit.
    pub fn is_awaited(&self) -> bool {
        self.held_bytes > 0
    }

    /// Without the cache, which counts as a block.
    pub fn bytes(&self) -> usize {
        self.held_bytes
    }
}
