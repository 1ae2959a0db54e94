//! An input without its writes beyond the array, or with one value for all its writes. It is rewritten a chunk at a time.
//!
//! Invariant: a chunk comes from the same range of the original in every reading.

use crate::api::options::Options;
use bytemuck::cast_slice;
use coscatter_base::{BadInput, Cells, Input, JobConfig, Layout, Next, Type, Values, Writes};

/// What a call's options say is to be done to its input.
pub(crate) struct Rewriting {
    skips_outside: bool,
    /// The bytes of every write's values.
    row: Option<Vec<u8>>,
}

impl Rewriting {
    /// A single value that does not fit a cell is left as it is, so that the round fails for its length.
    pub fn new<T>(options: &Options<T>, layout: &Layout, values: Values) -> Rewriting {
        let copies = copies_in_a_cell(layout, values.shape().1).filter(|_| options.has_single_value);
        Rewriting { skips_outside: options.skips_outside, row: copies.map(|it| values.bytes().repeat(it)) }
    }

    pub fn has_row(&self) -> bool {
        self.row.is_some()
    }

    pub fn apply(
        self,
        (job_config, layout): (&JobConfig, &Layout),
        original: Box<dyn Input>,
    ) -> Box<dyn Input> {
        let writes = original.writes();
        let is_needed = match self.row {
            Some(_) => layout.checked_count(writes.cells).is_ok(),
            None => self.skips_outside && writes.check_lengths(layout).is_ok(),
        };
        if !is_needed {
            return original;
        }
        let index_bytes = if matches!(writes.cells, Cells::U32(_) | Cells::I32(_)) { 4 } else { 8 };
        let widths = [
            layout.dimensions() * index_bytes,
            layout.components() as usize * writes.values.shape().0.bytes(),
        ];
        let most = original.expected_values().map_or(layout.count(writes.cells), |_| usize::MAX);
        let room_bytes = job_config.chunk_bytes().min(job_config.copy_bytes() / job_config.keep as usize);
        let chunk_writes = (room_bytes / (widths[0] + widths[1])).min(most).max(1);
        let copies =
            widths.map(|bytes| bytemuck::allocation::try_zeroed_vec((chunk_writes * bytes).div_ceil(8)).ok());
        let mut input = Rewritten {
            is_whole: most <= chunk_writes && copies.iter().all(Option::is_some),
            lacks_memory: copies.iter().any(Option::is_none),
            copies: copies.map(Option::unwrap_or_default),
            layout: layout.clone(),
            original,
            how: self,
            widths,
            chunk_writes,
            read: 0,
            held: 0,
        };
        input.load();
        Box::new(input)
    }
}

/// How often a single value of so many numbers goes into a cell, if it does.
pub(crate) fn copies_in_a_cell(layout: &Layout, numbers: usize) -> Option<usize> {
    let components = u16::try_from(layout.components()).ok()? as usize;
    components.checked_div(numbers).filter(|copies| copies * numbers == components && components > 0)
}

struct Rewritten {
    original: Box<dyn Input>,
    layout: Layout,
    how: Rewriting,
    /// For the indices and for the values: the bytes of one write, and the chunk in hand.
    widths: [usize; 2],
    copies: [Vec<u64>; 2],
    /// The most writes of a chunk, those that have been read of the original's, and those in hand.
    chunk_writes: usize,
    read: usize,
    held: usize,
    /// The first chunk is also the last, and so an array like any other.
    is_whole: bool,
    lacks_memory: bool,
}

impl Rewritten {
    /// Takes the next chunk of the original's in hand.
    fn load(&mut self) {
        let Writes { cells, values, first_index } = self.original.writes();
        let count = if self.lacks_memory { 0 } else { self.layout.count(cells) };
        let range = self.read..count.min(self.read + self.chunk_writes);
        let indices: &[u8] = match cells {
            Cells::U32(all) => cast_slice(all),
            Cells::U64(all) => cast_slice(all),
            Cells::I32(all) => cast_slice(all),
            Cells::I64(all) => cast_slice(all),
        };
        let mut copies = self.copies.each_mut().map(|it| bytemuck::cast_slice_mut::<_, u8>(it));
        // The row is spread once, and then stays.
        if let Some(row) = self.how.row.as_mut().filter(|row| !row.is_empty()).map(std::mem::take) {
            copies[1].chunks_exact_mut(row.len()).for_each(|place| place.copy_from_slice(&row));
        }
        let originals = &[indices, values.bytes()][..if self.how.has_row() { 1 } else { 2 }];
        (self.read, self.held) = (range.end, 0);
        let mut keep = |run: std::ops::Range<usize>| {
            for ((copy, original), width) in copies.iter_mut().zip(originals).zip(self.widths) {
                let bytes = &original[run.start * width..run.end * width];
                copy[self.held * width..][..bytes.len()].copy_from_slice(bytes);
            }
            self.held += run.len();
        };
        match self.how.skips_outside {
            true => self.layout.for_runs_inside((cells, first_index), range, &mut keep),
            false => keep(range),
        }
    }
}

impl Input for Rewritten {
    fn writes(&self) -> Writes<'_> {
        let [cells, values] =
            [0, 1].map(|nth| &cast_slice::<_, u8>(&self.copies[nth])[..self.held * self.widths[nth]]);
        let original = self.original.writes();
        let cells = match original.cells {
            Cells::U32(_) => Cells::U32(cast_slice(cells)),
            Cells::U64(_) => Cells::U64(cast_slice(cells)),
            Cells::I32(_) => Cells::I32(cast_slice(cells)),
            Cells::I64(_) => Cells::I64(cast_slice(cells)),
        };
        let values = match original.values.shape().0 {
            Type::F32 => Values::F32(cast_slice(values)),
            Type::F64 => Values::F64(cast_slice(values)),
            Type::I32 => Values::I32(cast_slice(values)),
            Type::I64 => Values::I64(cast_slice(values)),
            Type::U32 => Values::U32(cast_slice(values)),
            Type::U64 => Values::U64(cast_slice(values)),
        };
        Writes { cells, values, ..original }
    }

    fn expected_values(&self) -> Option<usize> {
        let all =
            self.layout.count(self.original.writes().cells).saturating_mul(self.layout.components() as usize);
        (!self.is_whole).then(|| self.original.expected_values().unwrap_or(all))
    }

    fn is_read_once(&self) -> bool {
        self.original.is_read_once()
    }

    fn next_chunk(&mut self) -> Result<Next, BadInput> {
        if self.lacks_memory {
            return Ok(Next::NoMemory(self.chunk_writes * (self.widths[0] + self.widths[1])));
        }
        if self.read == self.layout.count(self.original.writes().cells) {
            let is_chunked = self.original.expected_values().is_some();
            match if is_chunked { self.original.next_chunk()? } else { Next::End } {
                Next::Chunk => self.read = 0,
                Next::End => {
                    (self.read, self.held) = (0, 0);
                    return Ok(Next::End);
                }
                other => return Ok(other),
            }
        }
        self.load();
        Ok(Next::Chunk)
    }
}
