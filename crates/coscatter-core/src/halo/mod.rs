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
use coscatter_base::{Cells, Host, Input, JobConfig, Layout, Op, Spec, Type, Values, Writes, mix};
use coscatter_data::Pattern;
use coscatter_data::combine::NoMemory;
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
        self.fill.as_ref().filter(|_| fields.spec.op.is_none()).unwrap_or(&self.combine)
    }

    /// The layout of the slots' values, and the cells of it that this rank writes.
    pub fn writes(&self, fields: &Fields) -> Result<(Layout, Vec<u64>), NoMemory> {
        let (schedule, width, mut cells) = (self.schedule(fields), fields.width() as u64, Vec::new());
        let blocks = schedule.slots.iter().scan(0, |end, slots| {
            *end += slots * width;
            Some(*end - slots * width..*end)
        });
        let layout = Layout::try_ranges(blocks)?.expect("the blocks follow each other");
        reserve(&mut cells, schedule.sends.len() * fields.width())?;
        for (rank, slots) in &schedule.targets {
            let start = layout.block(*rank).start;
            cells.extend(start + slots.start * width..start + slots.end * width);
        }
        Ok((layout, cells))
    }

    /// Copies what the other ranks need of the `fields`, and gives the round's call.
    pub fn call(&self, job: (&JobConfig, Host), fields: &Fields, tag: u64) -> Result<Call, NoMemory> {
        let (sends, kind) = (&self.schedule(fields).sends, (fields.spec.op.is_none(), fields.width()));
        let cache = &mut *self.cache();
        let pattern = match cache.patterns.iter().find(|it| it.0 == kind) {
            Some((_, pattern)) => pattern.clone(),
            None => {
                let (layout, cells) = self.writes(fields)?;
                let pattern = Arc::new(Pattern::new(job, &layout, Cells::U64(&cells), 0));
                // One that lacked memory fails its round, and the retry makes another.
                if pattern.indices() == cells.len() {
                    cache.patterns.truncate(MOST_PATTERNS - 1);
                    cache.patterns.push_front((kind, pattern.clone()));
                }
                pattern
            }
        };
        let mut packed = Arc::get_mut(&mut cache.packed).map(std::mem::take).unwrap_or_default();
        let (values, held) = (sends.len() * fields.width(), packed.len());
        reserve(&mut packed, values.saturating_sub(held))?;
        packed.resize(values, 0);
        for (bits, first) in packed.chunks_mut(BATCH * fields.width()).zip((0..).step_by(BATCH)) {
            fields.load(sends, first..sends.len().min(first + BATCH), bits);
        }
        cache.packed = Arc::new(packed);
        let spec = Spec::new(pattern.layout(), Op::Or, Type::U64, tag, 0);
        let spec = Spec {
            layout: mix(spec.layout ^ self.digest),
            is_unstored: true,
            purpose: Some(fields.purpose()),
            ..spec
        };
        Ok(Call::Patterned { spec, pattern, input: Box::new(Packed(cache.packed.clone())) })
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
