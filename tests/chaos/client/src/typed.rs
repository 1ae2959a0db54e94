//! Hides a round's type of values from the rest of the client.

use chaos_workload::{self as workload, Step, Type, digest, gather};
use coscatter::{Element, Layout, Op, Options, Result, Round, Scattered, World};
use serde_json::{Value, json};
use std::time::Duration;

trait Bits: Element + 'static {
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

/// A committed result.
pub trait View {
    /// Its round, its tag and the digest of this rank's block.
    fn describe(&self) -> Value;
    fn digest_of(&self, cells: &[u64]) -> Result<u64>;
    /// What the round took on this rank.
    fn usage(&self) -> Value;
}

impl<T: Bits> View for Scattered<T> {
    fn describe(&self) -> Value {
        json!({"round": self.round().0, "tag": self.tag(), "block": digest(self.local().iter().map(T::bits))})
    }

    fn digest_of(&self, cells: &[u64]) -> Result<u64> {
        Ok(digest(self.read(cells)?.iter().map(T::bits)))
    }

    fn usage(&self) -> Value {
        let stats = self.stats();
        json!({
            "round": self.round().0,
            "buffers": stats.peak_buffer_bytes,
            "sweeps": stats.sweeps,
            "sent": stats.bytes_sent,
            "shared": stats.bytes_shared,
        })
    }
}

pub type Outcome = Result<Box<dyn View>>;
/// Waits for an open round, until the deadline if there is one.
pub type Waiter = Box<dyn FnOnce(Option<Duration>) -> Outcome>;

/// The arguments of one scatter.
pub struct Call {
    pub ty: Type,
    pub op: Op,
    pub layout: Layout,
    pub tag: u64,
    pub fill: Option<u64>,
    pub cells: Vec<u64>,
    pub values: Vec<u64>,
    apart: bool,
}

impl Call {
    pub fn new(step: &Step, tag: u64, (cells, values): (Vec<u64>, Vec<u64>), apart: bool) -> Call {
        let op = match step.op {
            workload::Op::Sum => Op::Sum,
            workload::Op::Max => Op::Max,
            workload::Op::Min => Op::Min,
            workload::Op::Or => Op::Or,
        };
        Call { ty: step.ty, op, layout: layout(step), tag, fill: step.fill, cells, values, apart }
    }

    pub fn scatter(self, world: &World, deadline: Option<Duration>) -> Outcome {
        by_type!(self.ty, scatter_as(self, world, deadline))
    }

    pub fn begin(self, world: &World) -> Result<Waiter> {
        by_type!(self.ty, begin_as(self, world))
    }

    fn typed<T: Bits>(&self) -> (Vec<T>, Options<T>) {
        let options = Options::new().tag(self.tag);
        let options = if let Some(fill) = self.fill { options.fill(T::from(fill)) } else { options };
        (gather(self.apart, self.values.iter().copied().map(T::from)), options)
    }
}

pub fn open(world: &World, round: u64, step: &Step) -> Outcome {
    by_type!(step.ty, open_as(world, round, step))
}

fn layout(step: &Step) -> Layout {
    let ranges = Layout::ranges(step.blocks.iter().cloned());
    ranges.expect("a step's blocks follow each other").with_components(step.components)
}

fn scatter_as<T: Bits>(call: Call, world: &World, deadline: Option<Duration>) -> Outcome {
    let (values, options) = call.typed::<T>();
    let options = if let Some(deadline) = deadline { options.deadline(deadline) } else { options };
    let narrow = gather(call.apart, call.cells.iter().map(|&cell| cell as u32));
    Ok(Box::new(world.scatter_with(&call.layout, call.op, &narrow, &values, options)?))
}

fn begin_as<T: Bits>(call: Call, world: &World) -> Result<Waiter> {
    let (values, options) = call.typed::<T>();
    let pending = world.begin(&call.layout, call.op, call.cells, values, options)?;
    Ok(Box::new(move |deadline| match deadline {
        Some(deadline) => Ok(Box::new(pending.wait_for(deadline)?)),
        None => Ok(Box::new(pending.wait()?)),
    }))
}

fn open_as<T: Bits>(world: &World, round: u64, step: &Step) -> Outcome {
    Ok(Box::new(world.open::<T>(Round(round), &layout(step))?))
}
