//! Unites what the sources of this host want of a part into one request, and gives each its share of the answer.
//!
//! Sources go through their tiles in the same order, and say how far they have come. A part is asked for when all have passed it.
//! On a fast link, lists that are short together are only joined. While sources stream over a slow one, it asks only for what is not [`held`](super::held).
//!
//! The receiver paces the link, as in Homa (Montazeri et al., SIGCOMM 2018): it asks for a window of answers at a time. With all its
//! requests out at once, everyone would answer the earliest host first, overflow its queue, and leave the other hosts idle.
//!
//! Invariant: all wishes of the source that is furthest behind are due. So its window opens again, and nobody waits for ever.

use super::held::{Fetched, Held, Key, Repeats};
use super::wire::{self, Part, Record, Sets, Ticket};
use super::{Tools, turn_of};
use crate::combine::Ranks;
use crate::flow::context::{Context, QUANTUM};
use crate::flow::inbox::Turn;
use crate::flow::outbox::{Kind, Outbox};
use crate::source::Stash;
use bytes::Bytes;
use coscatter_base::{Malformed, Rank};
use coscatter_os::cpu::at_full_speed;
use std::collections::BTreeMap;

/// The slots that one source wants of a part.
struct Wish {
    source: Rank,
    number: u64,
    set: Box<[u8]>,
    reads: u32,
}

impl Wish {
    /// Gives the bytes that it has taken.
    fn answer(&self, outbox: &mut Outbox, values: &[u8]) -> usize {
        Record::Answer(Ticket::Source(self.number)).send(outbox, (self.source, Kind::Answers), values);
        size_of::<Wish>() + self.set.len()
    }
}

/// A part whose values are to be held, and those that were.
struct Holding {
    key: Key,
    old: Option<Fetched>,
    repeats: Repeats,
}

/// What a request is for.
enum Asked {
    /// The lists of its wishes, one after the other.
    Joined,
    /// This union of their sets, less the slots that are held.
    United(Box<[u8]>, Option<Holding>),
}

/// A request that has not been answered.
struct Open {
    part: Part,
    asked: Asked,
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
    /// For each part with an open request that will be held: the wishes that have come since.
    later: BTreeMap<Key, Vec<Wish>>,
    /// The room for held values, until the first is.
    stash: Option<Stash>,
    held: Option<Box<Held>>,
    requests: u64,
    set: Box<Ranks>,
    held_bytes: usize,
    pub(super) awaited_bytes: usize,
}

impl Aggregator {
    pub fn new(context: &Context, stash: Option<Stash>) -> Aggregator {
        Aggregator {
            closed: vec![Turn::first_of(0); context.neighbours().len()],
            waiting: BTreeMap::new(),
            open: BTreeMap::new(),
            later: BTreeMap::new(),
            stash,
            held: None,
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
        (set, reads): (&[u8], u32),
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
            reads,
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
            let ((turn, part, answerer), mut wishes) = first.remove_entry();
            // A pattern's request must be the same in every round.
            wishes.sort_by_key(|wish| wish.source);
            effort += 256 * wishes.len();
            if turn.is_none() && !context.is_near(answerer) && !tools.outbox.link.is_fast {
                self.held = self.held.take().or_else(|| self.stash.take().map(|it| Box::new(Held::new(it))));
            }
            effort += self.serve(context, tools, (part, answerer, turn.is_none()), wishes)?;
        }
        self.forget_closed(until);
        Ok(effort > 0)
    }

    /// Asks for what some wishes want of a part, as far as that is not held. Gives the effort.
    fn serve(
        &mut self,
        context: &Context,
        tools: &mut Tools,
        (part, answerer, is_streamed): (Part, Rank, bool),
        wishes: Vec<Wish>,
    ) -> Result<usize, Malformed> {
        let (key, is_far) = ((turn_of(context, part.position), part, answerer), !context.is_near(answerer));
        if let Some(later) = self.later.get_mut(&key) {
            later.extend(wishes);
            return Ok(0);
        }
        let (is_coded, sets) = (is_far && !tools.outbox.link.is_fast, wishes.iter().map(|wish| &*wish.set));
        let (set, slots, asked) = match (!is_coded).then(|| tools.sets.join(part, sets.clone())).flatten() {
            Some(list) => (list, list.len() / 2, Asked::Joined),
            None => {
                let mut slots = self.unite(&mut tools.sets, part, sets)?;
                let repeats = Repeats::of(wishes.iter().map(|wish| u64::from(wish.reads)).sum(), slots);
                let (bits, mut holding) = (&mut self.set.bits[..part.words()], None);
                if let Some(held) = self.held.as_mut().filter(|_| is_far) {
                    let old = held.take(key);
                    if old.is_some() || (is_streamed && held.may_admit(slots * context.unit_bytes(), repeats))
                    {
                        held.load_slots(&mut tools.sets, part, old.as_ref())?;
                        bits.iter_mut().zip(&held.slots.bits).for_each(|(word, known)| *word &= !known);
                        (slots, holding) = (wire::count(bits), Some(Holding { key, old, repeats }));
                    }
                }
                if let Some(holding) = holding.take_if(|_| slots == 0) {
                    return self.answer_from_held(context, tools, (holding, &wishes), None);
                }
                let set = tools.sets.encode(bits, is_coded);
                self.held_bytes += set.len();
                holding.iter().for_each(|_| _ = self.later.insert(key, Vec::new()));
                (set, slots, Asked::United(set.into(), holding))
            }
        };
        tools.outbox.stats.entries_sent += if is_far { slots as u64 } else { 0 };
        let to = if is_far { context.topology().gateways(context.host, answerer)[1] } else { answerer };
        let (number, key) = (self.requests, (part.position, [context.me(), answerer], is_coded));
        let (request, data) = match is_far.then(|| tools.outbox.dictionary.offer_set(key, set)).flatten() {
            Some(is_new) => {
                (Record::Tagged { number, part, answerer, is_coded, is_new }, if is_new { set } else { &[] })
            }
            None => (Record::Request(Ticket::Aggregator(number), part, answerer), set),
        };
        request.send(&mut tools.outbox, (to, Kind::Requests), data);
        self.held_bytes += size_of::<Open>();
        let bytes = if is_far { slots * context.unit_bytes() } else { 0 };
        self.awaited_bytes += bytes;
        self.open.insert(self.requests, Open { part, asked, wishes, slots, bytes });
        self.requests += 1;
        Ok(slots)
    }

    /// Answers wishes from what is held of their part, and the `new` values of a set of other slots. Gives the effort.
    fn answer_from_held(
        &mut self,
        context: &Context,
        tools: &mut Tools,
        (Holding { key: key @ (_, part, answerer), old, repeats }, wishes): (Holding, &[Wish]),
        new: Option<(&[u8], &[u8])>,
    ) -> Result<usize, Malformed> {
        let held = self.held.as_mut().expect("a part is being held");
        held.load_slots(&mut tools.sets, part, old.as_ref())?;
        let slots = new.map_or(Ok(&[][..]), |(set, _)| tools.sets.decode(part, set))?;
        held.load_values((part, old.as_ref()), (slots, new.unwrap_or_default().1), context.unit_bytes())?;
        let mut effort = held.values.len() / 32;
        for wish in wishes {
            let slots = tools.sets.read(part, &wish.set)?;
            let share = tools.answers.pick((&held.values, Some(&held.slots)), slots, false);
            effort += share.len() / 2;
            self.held_bytes -= wish.answer(&mut tools.outbox, share);
        }
        match old {
            Some(old) if new.is_none() => held.put_back(key, old, repeats),
            old => held.keep(&mut tools.sets, key, old, repeats),
        }
        if let Some(later) = self.later.remove(&key).filter(|later| !later.is_empty()) {
            self.waiting.entry((None, part, answerer)).or_default().extend(later);
        }
        Ok(effort)
    }

    /// Frees what is held of the turns before `until`, once nobody wants it any more.
    fn forget_closed(&mut self, until: Option<Turn>) {
        while let Some(held) = &mut self.held
            && let Some(key @ (turn, part, answerer)) = held.first().filter(|key| Some(key.0) < until)
            && [None, Some(turn)].iter().all(|&turn| !self.waiting.contains_key(&(turn, part, answerer)))
        {
            held.forget(key);
        }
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
    pub fn answered(
        &mut self,
        context: &Context,
        tools: &mut Tools,
        number: u64,
        answer: &Bytes,
    ) -> Result<(), Malformed> {
        let Open { part, asked, wishes, slots, bytes } =
            self.open.remove(&number).ok_or(Malformed("an answer to no request"))?;
        self.held_bytes -= size_of::<Open>();
        self.awaited_bytes -= bytes;
        let mut values = tools.answers.values(answer, slots)?;
        let Asked::United(set, holding) = asked else {
            for wish in &wishes {
                let share =
                    tools.answers.of(&values.split_to((wish.set.len() - 1) / 2 * context.unit_bytes()));
                self.held_bytes -= wish.answer(&mut tools.outbox, share);
            }
            return Ok(());
        };
        self.held_bytes -= set.len();
        if let Some(holding) = holding {
            return self
                .answer_from_held(context, tools, (holding, &wishes), Some((&set, &values)))
                .map(drop);
        }
        self.unite(&mut tools.sets, part, [&*set].into_iter())?;
        for wish in &wishes {
            let share = match set == wish.set {
                true => &answer[..],
                false => {
                    tools.answers.pick((&values, Some(&self.set)), tools.sets.read(part, &wish.set)?, false)
                }
            };
            self.held_bytes -= wish.answer(&mut tools.outbox, share);
        }
        Ok(())
    }

    /// Whether a source waits for values that it has asked for here.
    pub fn is_awaited(&self) -> bool {
        !self.waiting.is_empty() || !self.open.is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.held_bytes + self.held.as_ref().map_or(0, |held| held.bytes())
    }
}
