//! An input whose memory may be freed while its round is open, as gfortran frees its copy of `particles%mass`.
//!
//! A small one is copied at the `begin`. A large one gets a CRC there, and the engine reads copies of it, a chunk at a time.
//! The kernel makes those, so unmapped memory is an error and no crash. See journal/bug-08-fortran-components.md.
//!
//! Invariant: no reading ends unless the chunks that it gave had that CRC. A rank votes only after its readings have ended.

use crate::api::input::{Borrowed, Index, Owner};
use crate::api::options::Options;
use crate::api::pending::{Pending, Stay};
use crate::api::rewritten::Rewriting;
use crate::api::world::World;
use crate::error::Result;
use crate::os::kernel_copy::KernelCopy;
use crate::os::spare;
use coscatter_base::{BadInput, Input, Layout, Next, Op, Writes};
use coscatter_core::node::Call;
use coscatter_data::combine::Element;
use crc_fast::CrcAlgorithm::Crc64Nvme;
use crc_fast::Digest;
use std::io;
use std::ops::Range;
use std::ptr::NonNull;

const CHANGED: &str = "its arrays were changed or freed after the begin; gfortran frees its copy of \
                       structures%component when the procedure that was given it returns";

impl World {
    /// Like [`begin`](Self::begin), but the round has the writes as they are now, or fails as bad input.
    #[doc(hidden)] // For Fortran.
    pub fn begin_checked<I: Index, T: Element>(
        &self,
        (layout, op): (&Layout, Op),
        cells: impl AsRef<[I]> + Send + 'static,
        values: impl AsRef<[T]> + Send + 'static,
        options: Options<T>,
    ) -> Result<Pending<T>> {
        spare::make_room();
        let (owner, lent) = Owner::typed(cells, values, options.first_index);
        let rewriting = Rewriting::new(&options, layout, lent.writes().values);
        let lengths = match rewriting.has_row() {
            true => layout.checked_count(lent.writes().cells).map(|_| 0),
            false => lent.writes().check_lengths(layout).map(|()| layout.components() as usize),
        };
        let room_bytes = self.job_config.copy_bytes() / (self.job_config.keep as usize - 1);
        let input: Box<dyn Input> = match lengths {
            Ok(components) => {
                match Checked::new(lent, (layout, components), room_bytes, self.job_config.chunk_bytes()) {
                    Ok(checked) => Box::new(checked),
                    Err(error) => {
                        let call = Call::refusal(&format!("cannot open a pipe to read its arrays: {error}"));
                        return self.begin_call((call, Stay::Open), layout.clone(), options.deadline, None);
                    }
                }
            }
            // The round fails before any item is read.
            Err(_) => Box::new(lent),
        };
        let input = rewriting.apply((&self.job_config, layout), input);
        self.expect_scatter(layout, input.expected_values().unwrap_or(input.writes().values.shape().1));
        let call = Call::Scatter { spec: options.spec(layout, op), layout: layout.clone(), input };
        self.begin_call((call, Stay::Open), layout.clone(), options.deadline, Some(owner))
    }
}

/// One of the caller's two arrays, and a copy of a part of it.
struct Array<T> {
    original: NonNull<[T]>,
    items_per_write: usize,
    /// Its capacity is that of a chunk.
    copy: Vec<T>,
    /// None if it is copied whole, while it is known to be valid.
    reader: Option<KernelCopy>,
    /// The CRC at the `begin`, and that of this reading's chunks so far.
    due: u64,
    found: Digest,
}

// SAFETY: it stands for a shared slice.
unsafe impl<T: Send + Sync> Send for Array<T> {}

impl<T: Copy> Array<T> {
    fn new(original: &[T], items_per_write: usize, is_whole: bool) -> io::Result<Array<T>> {
        // SAFETY: indices and values have no padding.
        let later = Some(unsafe { bytes_of(original) }).filter(|bytes| !is_whole && !bytes.is_empty());
        Ok(Array {
            original: NonNull::from(original),
            items_per_write,
            copy: Vec::new(),
            reader: later.map(KernelCopy::for_memory).transpose()?,
            due: crc_fast::checksum(Crc64Nvme, later.unwrap_or_default()),
            found: Digest::new(Crc64Nvme),
        })
    }

    /// Copies the items of some writes, for which there is room. False if they are no longer mapped.
    fn load(&mut self, writes: &Range<usize>) -> bool {
        let (first, count) = (writes.start * self.items_per_write, writes.len() * self.items_per_write);
        assert!(first + count <= self.original.len() && count <= self.copy.capacity());
        self.copy.clear();
        let (from, to) = (self.original.cast::<T>().as_ptr().wrapping_add(first), self.copy.as_mut_ptr());
        // SAFETY: both ranges were just checked, and any bits are an index or a value.
        unsafe {
            match &self.reader {
                None => to.copy_from_nonoverlapping(from, count),
                Some(reader) if reader.copy(from.cast(), to.cast(), count * size_of::<T>()) => {}
                Some(_) => return false,
            }
            self.copy.set_len(count);
            self.found.update(bytes_of(&self.copy));
        }
        true
    }

    /// Ends a reading, and says whether it gave what the `begin` saw.
    fn finish(&mut self) -> bool {
        self.copy.clear();
        self.found.finalize_reset() == self.due
    }
}

/// # Safety
/// The items have no padding.
unsafe fn bytes_of<T>(items: &[T]) -> &[u8] {
    // SAFETY: the caller's.
    unsafe { std::slice::from_raw_parts(items.as_ptr().cast(), size_of_val(items)) }
}

struct Checked<I, T> {
    cells: Array<I>,
    values: Array<T>,
    expected_values: usize,
    first_index: u64,
    /// All writes, those of a chunk, and those that this reading has given.
    writes: usize,
    chunk_writes: usize,
    given: usize,
    /// What there was no memory for.
    lacking_bytes: Option<usize>,
    /// Keeps `wait` from returning while the originals may be read. An input that is copied whole has no need of it.
    lent: Option<Borrowed<I, T>>,
}

impl<I: Index, T: Element> Checked<I, T> {
    /// It holds at most `room_bytes`, or one write. It takes so many `components` for each cell, which the values must have.
    fn new(
        lent: Borrowed<I, T>,
        (layout, components): (&Layout, usize),
        room_bytes: usize,
        chunk_bytes: usize,
    ) -> io::Result<Self> {
        let (cells, values) = lent.slices();
        let indices = layout.dimensions();
        let (writes, write_bytes) =
            (cells.len() / indices, indices * size_of::<I>() + components * size_of::<T>());
        let is_whole = writes <= room_bytes / write_bytes;
        let chunk_writes = if is_whole { writes } else { (room_bytes.min(chunk_bytes) / write_bytes).max(1) };
        let mut input = Checked {
            cells: Array::new(cells, indices, is_whole)?,
            values: Array::new(&values[..writes * components], components, is_whole)?,
            expected_values: writes * layout.components() as usize,
            first_index: lent.writes().first_index,
            writes,
            chunk_writes,
            given: 0,
            lacking_bytes: None,
            lent: Some(lent),
        };
        let has_room = input.cells.copy.try_reserve_exact(chunk_writes * indices).is_ok()
            && input.values.copy.try_reserve_exact(chunk_writes * components).is_ok();
        if !has_room {
            input.lacking_bytes = Some(chunk_writes * write_bytes);
        } else if input.load() && is_whole {
            input.lent = None;
        }
        Ok(input)
    }

    /// Takes the next chunk in hand. If it can't, it has none, and the reading's CRC is wrong or it fails again.
    fn load(&mut self) -> bool {
        let writes = self.given..self.writes.min(self.given + self.chunk_writes);
        let is_loaded = self.cells.load(&writes) && self.values.load(&writes);
        if is_loaded {
            self.given = writes.end;
        } else {
            self.cells.copy.clear();
            self.values.copy.clear();
        }
        is_loaded
    }
}

impl<I: Index, T: Element> Input for Checked<I, T> {
    fn writes(&self) -> Writes<'_> {
        let (cells, values) = (I::as_cells(&self.cells.copy), T::values(&self.values.copy));
        Writes { cells, values, first_index: self.first_index }
    }

    fn expected_values(&self) -> Option<usize> {
        self.lent.as_ref().map(|_| self.expected_values)
    }

    fn next_chunk(&mut self) -> Result<Next, BadInput> {
        if let Some(bytes) = self.lacking_bytes {
            return Ok(Next::NoMemory(bytes));
        }
        let (is_intact, next) = if self.given < self.writes {
            (self.load(), Next::Chunk)
        } else {
            self.given = 0;
            (self.cells.finish() && self.values.finish(), Next::End)
        };
        if is_intact { Ok(next) } else { Err(BadInput::Refused { why: CHANGED.to_owned() }) }
    }
}
