//! The caller's memory, which a shipment reads and writes.

use crate::step::room::reserve;
use coscatter_base::Cells;
use coscatter_data::combine::NoMemory;
use coscatter_os::memory::{Buffer, Freed};

/// A caller's records. They are let go of before the call is delivered.
pub trait Records: Send {
    /// The rank that each is for, if the call is an exchange.
    fn ranks(&self) -> Cells<'_>;
    /// All their bytes.
    fn bytes(&self) -> &[u8];
}

/// The caller's memory, into which a broadcast is written.
pub type Room = Box<dyn AsMut<[u8]> + Send>;

/// The records that a call has brought. They are the caller's memory, outside the budget.
#[derive(Debug, Default)]
pub struct Arrival {
    /// It is aligned for any record.
    memory: Option<Buffer<u128>>,
    length: usize,
    /// How many each rank gave. They lie in that order.
    pub counts: Vec<u64>,
    /// What the root of a broadcast has said about them.
    pub description: Vec<u8>,
}

impl Arrival {
    pub(super) fn of(counts: Vec<u64>, description: Vec<u8>) -> Arrival {
        Arrival { counts, description, ..Arrival::default() }
    }

    pub(super) fn has_room(&self) -> bool {
        self.memory.is_some()
    }

    /// All their bytes, aligned to 16.
    pub fn bytes(&self) -> &[u8] {
        &bytemuck::cast_slice::<u128, u8>(self.memory.as_deref().unwrap_or_default())[..self.length]
    }

    /// The same, to be changed.
    pub fn bytes_mut(&mut self) -> &mut [u8] {
        &mut bytemuck::cast_slice_mut::<u128, u8>(self.memory.as_deref_mut().unwrap_or_default())
            [..self.length]
    }

    /// Makes room for its counts of records. Gives where each rank's begin, and where the last end.
    pub(super) fn allocate(&mut self, item_bytes: usize) -> Result<Vec<usize>, NoMemory> {
        let mut starts = Vec::new();
        reserve(&mut starts, self.counts.len() + 1)?;
        for &count in &self.counts {
            starts.push(self.length);
            let bytes = usize::try_from(count).unwrap_or(usize::MAX).saturating_mul(item_bytes);
            self.length = self.length.saturating_add(bytes);
        }
        starts.push(self.length);
        let memory = Buffer::zeroed(self.length.div_ceil(size_of::<u128>()), Freed::MayBeCached);
        self.memory = Some(memory.ok_or(NoMemory(self.length))?);
        Ok(starts)
    }
}
