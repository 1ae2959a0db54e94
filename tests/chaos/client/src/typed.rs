//! Hides a round's type of values from the rest of the client.

use chaos_workload::{self as workload, Grid, Particles, Step, Type, collect, digest};
use coscatter::{Element, Layout, Op, Options, Order, Pattern, Result, Round, Scattered, Stats, World};
use serde_json::{Value, json};
use std::time::Duration;

pub trait Bits: Element + 'static {
    fn from(bits: u64) -> Self;
    fn bits(&self) -> u64;
}

macro_rules! bits {
    ($($ty:ty as $raw:ty),*) => {$(
        impl Bits for $ty {
            fn from(bits: u64) -> Self {
                Self::from_ne_bytes((bits as $raw).to_ne_bytes())
            }
            fn bits(&self) -> u64 {
                <$raw>::from_ne_bytes(self.to_ne_bytes()).into()
            }
        }
    )*};
}
bits!(f32 as u32, f64 as u64, i32 as u32, i64 as u64, u32 as u32, u64 as u64);

macro_rules! by_type {
    ($ty:expr, $function:ident($($argument:expr),*)) => {
        match $ty {
            Type::F32 => $function::<f32>($($argument),*),
            Type::F64 => $function::<f64>($($argument),*),
            Type::I32 => $function::<i32>($($argument),*),
            Type::I64 => $function::<i64>($($argument),*),
            Type::U32 => $function::<u32>($($argument),*),
            Type::U64 => $function::<u64>($($argument),*),
        }
    };
}
pub(crate) use by_type;

/// A committed result.
pub trait View {
    /// Its round, its tag and the digest of this rank's block.
    fn describe(&self) -> Value;
    fn digest_of(&self, indices: &[i64]) -> Result<u64>;
    /// What the round took on this rank.
    fn usage(&self) -> Value;
}

impl<T: Bits> View for Scattered<T> {
    fn describe(&self) -> Value {
        json!({"round": self.round().0, "tag": self.tag(), "block": digest(self.local().iter().map(T::bits))})
    }

    fn digest_of(&self, indices: &[i64]) -> Result<u64> {
        Ok(digest(self.read(indices)?.iter().map(T::bits)))
    }

    fn usage(&self) -> Value {
        usage(self.round().0, self.stats())
    }
}

pub fn usage(round: u64, stats: &Stats) -> Value {
    json!({
        "round": round,
        "buffers": stats.peak_buffer_bytes,
        "sweeps": stats.sweeps,
        "passes": stats.passes,
        "sent": stats.bytes_sent,
        "shared": stats.bytes_shared,
        "links": stats.link_speed.map(|it| format!("{it:?}").to_lowercase()),
        "sorted": stats.entries_sorted,
        "streamed": stats.entries_streamed,
        "stalls": stats.credit_stalls,
    })
}

pub type Outcome = Result<Box<dyn View>>;
/// Waits for an open round, until the deadline if there is one.
pub type Waiter = Box<dyn FnOnce(Option<Duration>) -> Outcome>;

/// The arguments of one scatter or gather.
pub struct Call {
    pub ty: Type,
    pub op: Op,
    pub layout: Layout,
    pub tag: u64,
    pub fill: Option<u64>,
    pub indices: Vec<i64>,
    /// For a gather, the block.
    pub values: Vec<u64>,
    /// How many values a gather's output has room for.
    pub room: usize,
    apart: bool,
}

impl Call {
    /// With a `salt` it is a gather, from the block that this gives.
    pub fn new(step: &Step, tag: u64, rank: u64, variant: u64, salt: Option<u64>, apart: bool) -> Call {
        let op = op(step.op);
        if step.has_particles && salt.is_none() {
            let (cells, values) = Particles::new(step, rank, variant).terms();
            let (indices, layout) = (step.indices(cells.into_iter(), apart), layout(step, false));
            return Call { ty: step.ty, op, layout, tag, fill: step.fill, indices, values, room: 0, apart };
        }
        let (cells, block) = (step.cells_of(rank, variant), step.blocks[rank as usize].clone());
        let (values, room) = match salt {
            Some(salt) => {
                let values = collect(apart, block.flat_map(|cell| step.held(cell, salt)));
                (values, cells.len() * step.components as usize)
            }
            None => (collect(apart, step.values_of(rank, variant)), 0),
        };
        let (indices, layout) = (step.indices(cells, apart), layout(step, false));
        Call { ty: step.ty, op, layout, tag, fill: step.fill, indices, values, room, apart }
    }

    pub fn scatter(self, world: &World, by: Option<&Pattern>, deadline: Option<Duration>) -> Outcome {
        by_type!(self.ty, scatter_as(self, world, by, deadline))
    }

    /// Adds the writes in parts of `each`.
    pub fn accumulate(self, world: &World, each: usize, deadline: Option<Duration>) -> Outcome {
        by_type!(self.ty, accumulate_as(self, world, each, deadline))
    }

    pub fn pattern(&self, world: &World) -> Result<Pattern> {
        world.pattern(&self.layout, &self.indices)
    }

    pub fn begin(self, world: &World) -> Result<Waiter> {
        by_type!(self.ty, begin_as(self, world))
    }

    /// Also gives the digest of the output as the call left it.
    pub fn gather(
        self,
        world: &World,
        by: Option<&Pattern>,
        deadline: Option<Duration>,
    ) -> (u64, Result<Stats>) {
        by_type!(self.ty, gather_as(self, world, by, deadline))
    }

    pub fn options<T: Bits>(&self, deadline: Option<Duration>) -> Options<T> {
        let options = Options::new().tag(self.tag);
        let options = if let Some(fill) = self.fill { options.fill(T::from(fill)) } else { options };
        if let Some(deadline) = deadline { options.deadline(deadline) } else { options }
    }

    pub fn typed<T: Bits>(&self) -> Vec<T> {
        collect(self.apart, self.values.iter().copied().map(T::from))
    }
}

/// Runs `$call` with 32-bit indices, which are signed only where they may be negative.
macro_rules! narrowly {
    ($from:expr, |$indices:ident| $call:expr) => {
        if $from.layout.is_grid() {
            let $indices = collect($from.apart, $from.indices.iter().map(|&index| index as i32));
            $call
        } else {
            let $indices = collect($from.apart, $from.indices.iter().map(|&index| index as u32));
            $call
        }
    };
}

pub fn op(op: workload::Op) -> Op {
    match op {
        workload::Op::Sum => Op::Sum,
        workload::Op::Max => Op::Max,
        workload::Op::Min => Op::Min,
        workload::Op::Or => Op::Or,
        workload::Op::And => Op::And,
        workload::Op::Xor => Op::Xor,
        workload::Op::MinLoc => Op::MinLoc,
        workload::Op::MaxLoc => Op::MaxLoc,
    }
}

pub fn open(world: &World, round: u64, step: &Step) -> Outcome {
    by_type!(step.ty, open_as(world, round, step))
}

/// A grid that is `transposed` holds its boxes in the other order.
pub fn grid_layout(grid: &Grid, transposed: bool) -> Layout {
    let order = if grid.fortran == transposed { Order::C } else { Order::Fortran };
    let tiled = Layout::grid(&grid.shape, &grid.boxes, order);
    tiled.expect("a step's boxes tile its grid").periodic(&grid.periodic)
}

pub fn layout(step: &Step, transposed: bool) -> Layout {
    let layout = match &step.grid {
        Some(grid) => grid_layout(grid, transposed),
        None => Layout::ranges(step.blocks.iter().cloned()).expect("a step's blocks follow each other"),
    };
    layout.with_components(step.components)
}

fn scatter_as<T: Bits>(
    call: Call,
    world: &World,
    by: Option<&Pattern>,
    deadline: Option<Duration>,
) -> Outcome {
    let (values, options) = (call.typed::<T>(), call.options(deadline));
    let result = match by {
        Some(pattern) => pattern.scatter_with(call.op, &values, options),
        None => narrowly!(call, |it| world.scatter_with(&call.layout, call.op, &it, &values, options)),
    };
    Ok(Box::new(result?))
}

fn accumulate_as<T: Bits>(call: Call, world: &World, each: usize, deadline: Option<Duration>) -> Outcome {
    let writes = world.accumulate(&call.layout, call.op, call.options::<T>(deadline))?;
    let (indices, values) = (call.indices.chunks(each * call.layout.dimensions()), call.typed::<T>());
    for (indices, values) in indices.zip(values.chunks(each * call.layout.components() as usize)) {
        writes.add(indices, values)?;
    }
    Ok(Box::new(writes.finish()?))
}

fn begin_as<T: Bits>(call: Call, world: &World) -> Result<Waiter> {
    let (values, options) = (call.typed::<T>(), call.options(None));
    let pending = if call.layout.is_grid() {
        world.begin(&call.layout, call.op, call.indices, values, options)?
    } else {
        // This collects in place.
        let cells: Vec<_> = call.indices.into_iter().map(|index| index as u64).collect();
        world.begin(&call.layout, call.op, cells, values, options)?
    };
    Ok(Box::new(move |deadline| match deadline {
        Some(deadline) => Ok(Box::new(pending.wait_for(deadline)?)),
        None => Ok(Box::new(pending.wait()?)),
    }))
}

fn gather_as<T: Bits>(
    call: Call,
    world: &World,
    by: Option<&Pattern>,
    deadline: Option<Duration>,
) -> (u64, Result<Stats>) {
    let (block, options) = (call.typed::<T>(), call.options(deadline));
    let mut out = collect(call.apart, (0..call.room as u64).map(T::from));
    let stats = match by {
        Some(pattern) => pattern.gather_into(&block, &mut out, options),
        None => narrowly!(call, |it| world.gather_into(&call.layout, &block, &it, &mut out, options)),
    };
    (digest(out.iter().map(T::bits)), stats)
}

fn open_as<T: Bits>(world: &World, round: u64, step: &Step) -> Outcome {
    Ok(Box::new(world.open::<T>(Round(round), &layout(step, false))?))
}
