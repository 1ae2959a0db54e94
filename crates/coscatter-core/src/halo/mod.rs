//! Ghost cells and shared nodes: the caller's side of a round that updates its arrays in place.
//!
//! The round is an unstored scatter of a pattern, in which each cell that is sent has a *slot* of its own in its receiver's block.
//! So it only moves bits. The receiver merges its slots and its own values once it is given the commit. journal/halos.md has the options.

mod fields;
mod ghosts;
mod overlap;
mod points;
mod schedule;
mod shared;

pub use fields::{FieldMut, Fields, Parts};
pub use shared::{Lists, Rendezvous};

use crate::node::Call;
use coscatter_base::{
    Cells, Collective, HaloSpec, Host, Input, JobConfig, Layout, Op, Purpose, Spec, Type, Values, Writes, mix,
};
use coscatter_data::combine::NoMemory;
use coscatter_data::{Intent, Pattern};
use fields::{BATCH, Shape};
use points::reserve;
use schedule::Schedule;
use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

/// A halo keeps the patterns of so many kinds of call. Another costs only time.
const MOST_PATTERNS: usize = 8;

/// Which cells of a rank's arrays stand for the same as which others, here and on other ranks.
pub struct Halo {
    shape: Shape,
    /// The same on all ranks whose halos belong together.
    digest: u64,
    combine: Schedule,
    /// Shared nodes have no owner, and so no fill.
    fill: Option<Schedule>,
    cache: Mutex<Cache>,
}

#[derive(Default)]
struct Cache {
    /// By whether the call is a fill, and its width.
    patterns: VecDeque<((bool, usize), Arc<Pattern>)>,
    packed: Arc<Vec<u64>>,
}

/// A copy of the values that a round sends, so that it never holds the caller's arrays.
struct Packed(Arc<Vec<u64>>);

impl Input for Packed {
    fn writes(&self) -> Writes<'_> {
        Writes { cells: Cells::U32(&[]), values: Values::U64(&self.0), first_index: 0 }
    }
}

/// The memory in which a round's terms are merged. It is taken before the round, since a commit must not fail on one rank.
pub struct Scratch(Vec<u64>);

impl Halo {
    fn new(shape: Shape, digest: u64, combine: Schedule, fill: Option<Schedule>) -> Halo {
        Halo { shape, digest, combine, fill, cache: Mutex::default() }
    }

    fn cache(&self) -> MutexGuard<'_, Cache> {
        self.cache.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Checks the arguments of a combine, or without an `op` of a fill.
    pub fn check<'a>(&'a self, op: Option<Op>, fields: &'a mut [FieldMut]) -> Result<Fields<'a>, String> {
        if op.is_none() && self.fill.is_none() {
            return Err("shared nodes have no owner whose value could fill them; combine them".into());
        }
        Fields::new(&self.shape, op, fields)
    }

    fn schedule(&self, fields: &Fields) -> &Schedule {
        assert!(fields.have(&self.shape), "the fields were checked by another halo");
        self.schedule_of(fields.spec.op)
    }

    fn schedule_of(&self, op: Option<Op>) -> &Schedule {
        self.fill.as_ref().filter(|_| op.is_none()).unwrap_or(&self.combine)
    }

    /// The layout of the slots' values, and the cells of it that this rank writes.
    pub fn writes(&self, fields: &Fields) -> Result<(Layout, Vec<u64>), NoMemory> {
        Halo::writes_of(self.schedule(fields), fields.width() as u64)
    }

    fn writes_of(schedule: &Schedule, width: u64) -> Result<(Layout, Vec<u64>), NoMemory> {
        let mut cells = Vec::new();
        let blocks = schedule.slots.iter().scan(0, |end, slots| {
            *end += slots * width;
            Some(*end - slots * width..*end)
        });
        let layout = Layout::try_ranges(blocks)?.expect("the blocks follow each other");
        reserve(&mut cells, schedule.sends.len() * width as usize)?;
        for (rank, slots) in &schedule.targets {
            let start = layout.block(*rank).start;
            cells.extend(start + slots.start * width..start + slots.end * width);
        }
        Ok((layout, cells))
    }

    fn pattern(&self, job: (&JobConfig, Host), called: HaloSpec) -> Result<Arc<Pattern>, NoMemory> {
        let (cache, kind) = (&mut *self.cache(), (called.op.is_none(), called.width as usize));
        if let Some((_, pattern)) = cache.patterns.iter().find(|it| it.0 == kind) {
            return Ok(pattern.clone());
        }
        let (layout, cells) = Halo::writes_of(self.schedule_of(called.op), called.width.into())?;
        let pattern = Arc::new(Pattern::new(job, &layout, Cells::U64(&cells), 0));
        // One that lacked memory fails its round, and the retry makes another.
        if pattern.indices() == cells.len() {
            cache.patterns.truncate(MOST_PATTERNS - 1);
            cache.patterns.push_front((kind, pattern.clone()));
        }
        Ok(pattern)
    }

    /// Copies what the other ranks need of the `fields`, and gives the round's call.
    pub fn call(&self, job: (&JobConfig, Host), fields: &Fields, tag: u64) -> Result<Call, NoMemory> {
        let (sends, pattern) = (&self.schedule(fields).sends, self.pattern(job, fields.spec)?);
        let cache = &mut *self.cache();
        let mut packed = Arc::get_mut(&mut cache.packed).map(std::mem::take).unwrap_or_default();
        let (values, held) = (sends.len() * fields.width(), packed.len());
        reserve(&mut packed, values.saturating_sub(held))?;
        packed.resize(values, 0);
        for (bits, first) in packed.chunks_mut(BATCH * fields.width()).zip((0..).step_by(BATCH)) {
            fields.load(sends, first..sends.len().min(first + BATCH), bits);
        }
        cache.packed = Arc::new(packed);
        let spec = self.spec(pattern.layout(), fields.purpose(), tag);
        Ok(Call::Patterned { spec, pattern, input: Box::new(Packed(cache.packed.clone())) })
    }

    fn spec(&self, layout: &Layout, purpose: Purpose, tag: u64) -> Spec {
        let spec = Spec::new(layout, Op::Or, Type::U64, tag, 0);
        Spec { layout: mix(spec.layout ^ self.digest), is_unstored: true, purpose: Some(purpose), ..spec }
    }

    /// The call for `fields` that are [empty](Fields::is_empty). It takes their number and type from the other ranks.
    ///
    /// The node then takes the cache's lock, so a caller's thread must hold that only with its signals blocked.
    pub fn deferred_call(self: &Arc<Self>, job: (JobConfig, Host), fields: &Fields, tag: u64) -> Call {
        let (halo, own) = (self.clone(), fields.spec);
        Call::Deferred(Box::new(move |intent| {
            let called = match intent {
                Some(Intent::Unstored(_, Some(Purpose { call: Collective::Halo(theirs), .. })))
                    if theirs.width as usize <= Fields::MOST_WIDTH =>
                {
                    HaloSpec { op: own.op, ..theirs }
                }
                _ => own,
            };
            halo.pattern((&job.0, job.1), called).map_or_else(
                |lack| Call::NoMemory(lack.0),
                |pattern| {
                    let spec = halo.spec(pattern.layout(), Purpose::new(Collective::Halo(called), []), tag);
                    Call::Patterned { spec, pattern, input: Box::new(Packed(Arc::default())) }
                },
            )
        }))
    }

    /// The values of the largest block, in a round of these `fields`.
    pub fn most_slots(&self, fields: &Fields) -> u64 {
        self.schedule(fields).slots.iter().max().map_or(0, |slots| slots * fields.width() as u64)
    }

    /// That for a round of these `fields`.
    pub fn scratch(&self, fields: &Fields) -> Result<Scratch, NoMemory> {
        let (mut terms, most) = (Vec::new(), self.schedule(fields).most_terms(fields.width()));
        reserve(&mut terms, most)?;
        terms.resize(most, 0);
        Ok(Scratch(terms))
    }

    /// Changes the `fields` by the `block` of their committed round.
    pub fn apply(&self, fields: &mut Fields, block: &[u64], mut scratch: Scratch) {
        self.schedule(fields).apply(fields, block, &mut scratch.0);
    }

    /// The memory that it holds between rounds.
    pub fn bytes(&self) -> usize {
        let cache = self.cache();
        let schedules = self.combine.bytes() + self.fill.as_ref().map_or(0, Schedule::bytes);
        let patterns: usize = cache.patterns.iter().map(|it| it.1.bytes()).sum();
        schedules + patterns + cache.packed.capacity() * size_of::<u64>()
    }
}
