//! Unites what the sources of this host want of a part into one request, and gives each its share of the answer.
//!
//! Sources go through their tiles in the same order, and say how far they have come. A part is asked for when all have passed it.
//! On a fast link, lists that are short together are only joined.
//!
//! The receiver paces the link, as in Homa (Montazeri et al., SIGCOMM 2018): it asks for a window of answers at a time. With all its
//! requests out at once, everyone would answer the earliest host first, overflow its queue, and leave the other hosts idle.
//!
//! Invariant: all wishes of the source that is furthest behind are due. So its window opens again, and nobody waits for ever.

use super::wire::{Part, Record, Sets, Ticket};
use super::{Tools, turn_of};
use crate::combine::Ranks;
use crate::flow::context::{Context, QUANTUM};
use crate::flow::inbox::Turn;
use crate::flow::outbox::Kind;
use bytes::Bytes;
use coscatter_base::{Malformed, Rank};
use coscatter_os::cpu::at_full_speed;
use std::collections::BTreeMap;

/// The slots that one source wants of a part.
struct Wish {
    source: Rank,
    number: u64,
    set: Box<[u8]>,
}

/// A request that has not been answered.
struct Open {
    part: Part,
    /// None if the wishes were joined.
    united: Option<Box<[u8]>>,
    wishes: Vec<Wish>,
    slots: usize,
    /// Those of its answer, if that crosses the link.
    bytes: usize,
}

pub(super) struct Aggregator {
    /// By local rank: the first turn that its source has not closed.
    closed: Vec<Turn>,
    /// A streamed wish has no turn to wait for.
    waiting: BTreeMap<(Option<Turn>, Part, Rank), Vec<Wish>>,
    open: BTreeMap<u64, Open>,
    requests: u64,
    set: Box<Ranks>,
    held_bytes: usize,
    pub(super) awaited_bytes: usize,
}

impl Aggregator {
    pub fn new(context: &Context) -> Aggregator {
        Aggregator {
            closed: vec![Turn::first_of(0); context.neighbours().len()],
            waiting: BTreeMap::new(),
            open: BTreeMap::new(),
            requests: 0,
            set: bytemuck::zeroed_box(),
            held_bytes: 0,
            awaited_bytes: 0,
        }
    }

    pub fn wish(
        &mut self,
        context: &Context,
        (source, number): (Rank, u64),
        (part, answerer, is_streamed): (Part, Rank, bool),
        set: &[u8],
    ) -> Result<(), Malformed> {
        if answerer.index() >= context.topology().size() {
            return Err(Malformed("a wish for no rank"));
        }
        self.held_bytes += size_of::<Wish>() + set.len();
        let turn = (!is_streamed).then(|| turn_of(context, part.position));
        self.waiting.entry((turn, part, answerer)).or_default().push(Wish {
            source,
            number,
            set: set.into(),
        });
        Ok(())
    }

    pub fn close(&mut self, context: &Context, source: Rank, until: Turn) {
        self.closed[context.topology().local_rank(source)] = until;
    }

    /// Makes one quantum of requests, while their answers fit the window. True if there were any.
    pub fn work(
        &mut self,
        context: &Context,
        tools: &mut Tools,
        window_bytes: usize,
    ) -> Result<bool, Malformed> {
        let (until, mut effort) = (self.closed.iter().copied().min(), 0);
        // Waiting for a quarter of the window keeps the messages long.
        let has_room = self.awaited_bytes <= window_bytes / 4 * 3;
        while has_room
            && self.awaited_bytes < window_bytes
            && effort < 8 * QUANTUM
            && let Some(first) = self.waiting.first_entry().filter(|first| first.key().0 < until)
        {
            let ((_, part, answerer), mut wishes) = first.remove_entry();
            let (number, is_far) = (self.requests, !context.is_near(answerer));
            let is_coded = is_far && !tools.outbox.link.is_fast;
            // A pattern's request must be the same in every round.
            wishes.sort_by_key(|wish| wish.source);
            let sets = wishes.iter().map(|wish| &*wish.set);
            let (set, slots, united) =
                match (!is_coded).then(|| tools.sets.join(part, sets.clone())).flatten() {
                    Some(list) => (list, list.len() / 2, None),
                    None => {
                        let slots = self.unite(&mut tools.sets, part, sets)?;
                        let set = tools.sets.encode(&self.set.bits[..part.words()], is_coded);
                        self.held_bytes += set.len();
                        (set, slots, Some(set.into()))
                    }
                };
            tools.outbox.stats.entries_sent += if is_far { slots as u64 } else { 0 };
            let to = if is_far { context.topology().gateways(context.host, answerer)[1] } else { answerer };
            let key = (part.position, [context.me(), answerer], is_coded);
            let (request, data) = match is_far.then(|| tools.outbox.dictionary.offer_set(key, set)).flatten()
            {
                Some(is_new) => (
                    Record::Tagged { number, part, answerer, is_coded, is_new },
                    if is_new { set } else { &[] },
                ),
                None => (Record::Request(Ticket::Aggregator(number), part, answerer), set),
            };
            request.send(&mut tools.outbox, (to, Kind::Requests), data);
            effort += 256 * wishes.len() + slots;
            self.held_bytes += size_of::<Open>();
            let bytes = if is_far { slots * context.unit_bytes() } else { 0 };
            self.awaited_bytes += bytes;
            self.open.insert(self.requests, Open { part, united, wishes, slots, bytes });
            self.requests += 1;
        }
        Ok(effort > 0)
    }

    /// Replaces its set with the union of some, and counts that.
    fn unite<'a>(
        &mut self,
        sets: &mut Sets,
        part: Part,
        mut all: impl Iterator<Item = &'a [u8]>,
    ) -> Result<usize, Malformed> {
        let bits = &mut self.set.bits[..part.words()];
        bits.fill(0);
        all.try_for_each(|set| sets.unite(part, set, bits))?;
        Ok(at_full_speed(
            #[inline(always)]
            || self.set.count(part.slots().end),
        ))
    }

    /// Passes an answer on. The sources have room for it, and their windows together bound what waits here.
    pub fn answered(&mut self, tools: &mut Tools, number: u64, answer: &Bytes) -> Result<(), Malformed> {
        let Open { part, united, wishes, slots, bytes } =
            self.open.remove(&number).ok_or(Malformed("an answer to no request"))?;
        self.held_bytes -= size_of::<Open>();
        self.awaited_bytes -= bytes;
        if let Some(set) = united.as_deref() {
            self.held_bytes -= set.len();
            self.unite(&mut tools.sets, part, [set].into_iter())?;
        }
        let mut values = tools.answers.values(answer, slots)?;
        let size = values.len() / slots.max(1);
        for Wish { source, number, set } in &wishes {
            let share = match &united {
                Some(united) if united == set => &answer[..],
                Some(_) => tools.answers.pick((&values, Some(&self.set)), tools.sets.read(part, set)?, false),
                None => tools.answers.of(&values.split_to((set.len() - 1) / 2 * size)),
            };
            Record::Answer(Ticket::Source(*number)).send(&mut tools.outbox, (*source, Kind::Answers), share);
            self.held_bytes -= size_of::<Wish>() + set.len();
        }
        Ok(())
    }

    /// Whether a source waits for values that it has asked for here.
    pub fn is_awaited(&self) -> bool {
        !self.waiting.is_empty() || !self.open.is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.held_bytes
    }
}
