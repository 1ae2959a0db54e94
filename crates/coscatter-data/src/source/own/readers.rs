//! A mostly local input in equal parts, each with a [`Reader`] and a thread. To the partitioner they are one input, whose chunks
//! are the writes that no table has taken.
//!
//! Each reader has tables of its own. Where several have one for the same tile, those are merged at the end.
//!
//! Invariant: a reader's steps depend only on its part, and the readers' chunks take turns. So every reading gives the same order.

use super::Own;
use super::reader::{Leftovers, Reader, Share, Step};
use crate::combine::{Accumulator, Run};
use crate::flow::accumulators::{Accumulators, Use};
use crate::flow::context::{Context, QUANTUM};
use crate::flow::error::ExchangeError;
use coscatter_base::{BadInput, Input, Next, Writes};
use coscatter_os::Shared;
use std::collections::BTreeMap;
use std::ops::Range;

/// A table takes a write for a quarter of what the pool's way costs, and one that is left costs half as much again.
const LEAST_PERCENT: usize = 60;
/// The chunks that several readers leave are too short to be partitioned by several threads.
const LEAST_PERCENT_OF_PARTS: usize = 85;
/// From so many threads on, the pool's way is quicker than one reader.
const THREADS_OF_POOL: usize = 3;

/// Where a reader gets its writes.
enum Origin {
    /// From the caller's input: all of it, or some of its arrays.
    Whole,
    Slice(Range<usize>),
    /// From a part that the input has made.
    Part(Box<dyn Input>),
}

struct Arrays<'a>(Writes<'a>);

impl Input for Arrays<'_> {
    fn writes(&self) -> Writes<'_> {
        self.0
    }
}

struct Thread {
    reader: Reader,
    origin: Origin,
    step: Result<Step, ExchangeError>,
}

impl Thread {
    fn has_ended(&self) -> bool {
        matches!(self.step, Ok(Step::Ended))
    }
}

pub(in crate::source) struct Readers {
    threads: Vec<Thread>,
    /// Whose leftovers are the chunk in hand.
    turn: usize,
    is_first: bool,
    /// The values that one has read in this quantum.
    effort: usize,
}

impl Readers {
    /// None if too few of the input's so many `values` would find a table.
    pub fn new(
        context: &Context,
        (input, values): (&dyn Input, usize),
        most_tables: usize,
        leftovers: &mut Leftovers,
    ) -> Option<Readers> {
        let (layout, count) = (context.routes.tiling.layout(), context.threads_for(values));
        let thread = |reader, origin| Thread { reader, origin, step: Ok(Step::Paused) };
        let mut threads = Vec::<Thread>::new();
        for origin in origins(context, input, count) {
            let share = Share {
                values: values / count,
                most_tables: most_tables / count,
                least_percent: LEAST_PERCENT_OF_PARTS,
            };
            let like = threads.first().map(|it| &it.reader);
            let reader = match &origin {
                Origin::Whole => None,
                Origin::Slice(some) => {
                    Reader::new(context, (input.writes().part(layout, some.clone()), some.start), share, like)
                }
                Origin::Part(part) => Reader::new(context, (part.writes(), 0), share, like),
            };
            let Some(reader) = reader else { break };
            threads.push(thread(reader, origin));
        }
        if threads.len() < count {
            let has_pool_threads = count >= THREADS_OF_POOL && input.expected_values().is_none();
            let reader = Reader::new(
                context,
                (input.writes(), 0),
                Share { values, most_tables, least_percent: LEAST_PERCENT },
                None,
            );
            threads = vec![thread(reader.filter(|_| !has_pool_threads)?, Origin::Whole)];
        }
        threads[0].reader.leftovers = std::mem::take(leftovers);
        threads[0].reader.leftovers.clear();
        Some(Readers { turn: threads.len() - 1, threads, is_first: true, effort: 0 })
    }

    fn readers(&self) -> impl Iterator<Item = &Reader> {
        self.threads.iter().map(|thread| &thread.reader)
    }

    pub fn most_tables(&self) -> usize {
        self.readers().map(Reader::most_tables).sum()
    }

    /// See [`Reader::extremes`]. All have the same.
    pub fn extremes(&self) -> [u64; 2] {
        self.threads[0].reader.extremes()
    }

    /// How many of the input's so many `values` they will leave, to judge by what they have seen.
    pub fn expected_values(&self, values: usize) -> usize {
        self.readers().map(|reader| reader.expected_values(values / self.threads.len())).sum()
    }

    /// Counts a call of the partitioner, and says whether the other stages should have their turn.
    pub fn ends_quantum(&mut self) -> bool {
        let ends = self.effort >= 4 * QUANTUM;
        self.effort = if ends { 0 } else { self.effort + QUANTUM / 2 / self.threads.len() };
        ends
    }

    /// What they leave of `input`. At the end of the first reading, `own` gets the tables.
    pub fn over<'a>(
        &'a mut self,
        context: &'a Context,
        input: &'a mut dyn Input,
        (own, accumulators): (&'a mut Own, &'a mut Accumulators),
    ) -> impl Input {
        Reading { readers: self, context, input, own, accumulators }
    }

    /// Leaves all further writes of an input that is read once. The merger waits for the tables, so it could take none of those.
    pub fn retire(
        &mut self,
        context: &Context,
        to: (&mut Own, &mut Accumulators),
    ) -> Result<(), ExchangeError> {
        self.threads.iter_mut().try_for_each(|thread| thread.reader.retire(context))?;
        self.hand_over(context, to)
    }

    /// Gives `own` one table for each tile, unless it has them.
    fn hand_over(
        &mut self,
        context: &Context,
        (own, accumulators): (&mut Own, &mut Accumulators),
    ) -> Result<(), ExchangeError> {
        if !std::mem::take(&mut self.is_first) {
            return Ok(());
        }
        let (mut by_offset, mut values) = (BTreeMap::<_, Vec<Accumulator>>::new(), 0);
        for (tables, taken) in self.threads.iter_mut().map(|thread| std::mem::take(&mut thread.reader.filled))
        {
            tables.into_iter().for_each(|(offset, table)| by_offset.entry(offset).or_default().push(table));
            values += taken;
        }
        let mut jobs =
            Vec::from_iter(by_offset.values_mut().filter(|it| it.len() > 1).map(|it| (it, Ok(()))));
        context.crew.each(&mut jobs, |(tables, outcome)| *outcome = merge(context, tables));
        jobs.into_iter().try_for_each(|(_, outcome)| outcome)?;
        let emptied = by_offset.values_mut().flat_map(|tables| tables.drain(1..));
        emptied.for_each(|table| accumulators.put(context, table, Use::Own, false));
        own.hold(
            context,
            by_offset.into_iter().map(|(offset, mut tables)| (offset, tables.remove(0))),
            values,
        );
        Ok(())
    }

    /// Has each reader take a step, unless it has ended.
    fn step(&mut self, context: &Context, input: &mut dyn Input, accumulators: &mut Accumulators) {
        let accumulators = Shared::new(accumulators);
        self.threads.iter_mut().filter(|it| it.has_ended()).for_each(|it| it.reader.leftovers.clear());
        let mut jobs = Vec::from_iter(self.threads.iter_mut().filter(|it| !it.has_ended()));
        if let [Thread { reader, origin: Origin::Whole, step }] = &mut jobs[..] {
            *step = reader.step(context, input, &accumulators);
        } else {
            let (layout, writes) = (context.routes.tiling.layout(), input.writes());
            context.crew.each(&mut jobs, |Thread { reader, origin, step }| {
                *step = match origin {
                    Origin::Whole => unreachable!("it has no others beside it"),
                    Origin::Slice(some) => {
                        reader.step(context, &mut Arrays(writes.part(layout, some.clone())), &accumulators)
                    }
                    Origin::Part(part) => reader.step(context, &mut **part, &accumulators),
                }
            });
        }
        self.effort += jobs.iter().map(|thread| thread.reader.effort).max().unwrap_or(0);
    }

    /// After the last reading. A part holds the caller's memory, and so the caller, as the input does.
    pub fn drop_parts(&mut self) {
        self.threads.iter_mut().for_each(|thread| thread.origin = Origin::Whole);
    }

    pub fn into_leftovers(mut self) -> Leftovers {
        std::mem::take(&mut self.threads[0].reader.leftovers)
    }
}

/// So many parts of `input`, or none if that is one or it has none.
fn origins(context: &Context, input: &dyn Input, count: usize) -> Vec<Origin> {
    let writes = context.routes.tiling.layout().count(input.writes().cells);
    match input.expected_values() {
        _ if count == 1 => Vec::new(),
        None => Vec::from_iter(
            (0..count).map(|nth| Origin::Slice(writes * nth / count..writes * (nth + 1) / count)),
        ),
        Some(_) => input.parts(count).into_iter().map(Origin::Part).collect(),
    }
}

/// Empties all `tables` into the first.
fn merge(context: &Context, tables: &mut [Accumulator]) -> Result<(), ExchangeError> {
    let (Some((first, others)), mut run) = (tables.split_first_mut(), Run::default()) else { return Ok(()) };
    for other in others {
        let mut is_empty = false;
        while !is_empty {
            is_empty = other.drain(context.slice_values().max(64), &mut run);
            first.add_run(&run)?;
        }
    }
    Ok(())
}

struct Reading<'a> {
    readers: &'a mut Readers,
    context: &'a Context,
    input: &'a mut dyn Input,
    own: &'a mut Own,
    accumulators: &'a mut Accumulators,
}

impl Reading<'_> {
    fn advance(&mut self) -> Result<Next, ExchangeError> {
        let Reading { readers, context, input, own, accumulators } = self;
        if readers.turn + 1 < readers.threads.len() {
            readers.turn += 1;
            return Ok(Next::Chunk);
        }
        let has_ended = readers.threads.iter().all(Thread::has_ended);
        readers.step(context, &mut **input, accumulators);
        let mut next = if has_ended { Next::End } else { Next::Chunk };
        for thread in &mut readers.threads {
            match std::mem::replace(&mut thread.step, Ok(Step::Paused))? {
                Step::Starved => next = Next::NotYet,
                Step::Ended if !has_ended => thread.step = Ok(Step::Ended),
                Step::Paused | Step::Ended => {}
            }
        }
        if has_ended {
            readers.hand_over(context, (own, accumulators))?;
        } else {
            readers.turn = 0;
        }
        Ok(next)
    }
}

impl Input for Reading<'_> {
    fn writes(&self) -> Writes<'_> {
        self.readers.threads[self.readers.turn].reader.leftovers.like(self.input.writes())
    }

    fn expected_values(&self) -> Option<usize> {
        let values = self.input.expected_values().unwrap_or_else(|| self.input.writes().values.shape().1);
        Some(self.readers.expected_values(values))
    }

    fn next_chunk(&mut self) -> Result<Next, BadInput> {
        match self.advance() {
            Ok(next) => Ok(next),
            Err(ExchangeError::BadInput(bad)) => Err(bad),
            Err(ExchangeError::NoMemory(bytes)) => Ok(Next::NoMemory(bytes)),
            Err(other) => unreachable!("reading has no other error than these: {other:?}"),
        }
    }
}
