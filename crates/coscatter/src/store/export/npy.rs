//! A file in NumPy's format 1.0, which is filled box by box, in any order. Its header is written last.
//!
//! The array has the grid's axes and order, and one more for the components if there are several. That one comes last, as
//! in Python's `local`. So in Fortran order each component has a plane of its own, though a block keeps them together.

use coscatter_base::{Layout, Order, Rank, Spec, Type};
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;

const MAGIC: &[u8] = b"\x93NUMPY\x01\x00";
const ALIGNMENT: usize = 64;

pub(super) struct Npy<'a> {
    file: &'a File,
    layout: &'a Layout,
    header: Vec<u8>,
    value_bytes: usize,
    /// How many of a cell's values stay next to each other.
    together: u64,
    /// Bytes that wait to be written, and where they go.
    gathered: Vec<u8>,
    offset: u64,
}

impl<'a> Npy<'a> {
    pub fn begin(file: &'a File, layout: &'a Layout, spec: &Spec, is_complex: bool) -> io::Result<Npy<'a>> {
        let parts = if is_complex || spec.op.takes_pairs() { 2 } else { 1 };
        let (components, value_bytes) = (u64::from(layout.components()), spec.ty.bytes());
        let header = header(layout, &dtype(spec, is_complex), components / parts);
        let bytes = layout.shape().iter().product::<u64>().checked_mul(components * value_bytes as u64);
        file.set_len(0)?;
        file.set_len(
            bytes.and_then(|it| it.checked_add(header.len() as u64)).ok_or(io::ErrorKind::FileTooLarge)?,
        )?;
        let together = if layout.order() == Order::Fortran { parts } else { components };
        Ok(Npy { file, layout, header, value_bytes, together, gathered: Vec::new(), offset: 0 })
    }

    /// Writes the bits of consecutive values of `owner`'s block, from its `first` on.
    pub fn write(&mut self, owner: Rank, mut first: u64, mut values: &[u64]) -> io::Result<()> {
        for its in self.layout.boxes_of(owner.index()) {
            let held =
                its.iter().fold(self.layout.components().into(), |all: u64, it| all * (it.end - it.start));
            let some;
            (some, values) = values.split_at(values.len().min(held.saturating_sub(first) as usize));
            if !some.is_empty() {
                self.write_box(&its, first, some)?;
            }
            first = first.saturating_sub(held);
        }
        Ok(())
    }

    /// The same within one box.
    fn write_box(&mut self, its: &[Range<u64>], first: u64, values: &[u64]) -> io::Result<()> {
        let (layout, together, end) = (self.layout, self.together, first + values.len() as u64);
        let components = u64::from(layout.components());
        let (mut axes, cells) =
            (Vec::from_iter(its.iter().zip(layout.shape())), layout.shape().iter().product::<u64>());
        if layout.order() == Order::C {
            axes.reverse();
        }
        // A cell's place in the array, and how many follow it in its row of the box, itself included.
        let locate = |cell: u64| {
            let (mut rest, mut place, mut stride) = (cell, 0, 1);
            for (range, extent) in &axes {
                place += (range.start + rest % (range.end - range.start)) * stride;
                (rest, stride) = (rest / (range.end - range.start), stride * *extent);
            }
            let row = axes[0].0.end - axes[0].0.start;
            place..place + row - cell % row
        };
        for plane in 0..components / together {
            let mut row = 0..0;
            for cell in first / components..end.div_ceil(components) {
                if row.is_empty() {
                    row = locate(cell);
                }
                let (from, to) =
                    (cell * components + plane * together, (plane * cells + row.start) * together);
                for at in from.max(first)..end.min(from + together) {
                    self.put(to + at - from, values[(at - first) as usize])?;
                }
                row.start += 1;
            }
        }
        self.flush()
    }

    fn put(&mut self, place: u64, bits: u64) -> io::Result<()> {
        let offset = self.header.len() as u64 + place * self.value_bytes as u64;
        if offset != self.offset + self.gathered.len() as u64 {
            self.flush()?;
            self.offset = offset;
        }
        self.gathered.extend_from_slice(&bits.to_le_bytes()[..self.value_bytes]);
        Ok(())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.write_all_at(&self.gathered, self.offset)?;
        self.gathered.clear();
        Ok(())
    }

    pub fn finish(self) -> io::Result<()> {
        self.file.write_all_at(&self.header, 0)
    }
}

fn dtype(spec: &Spec, is_complex: bool) -> String {
    let bytes = spec.ty.bytes();
    let kind = match spec.ty {
        _ if is_complex => return format!("'<c{}'", 2 * bytes),
        Type::F32 | Type::F64 => 'f',
        Type::I32 | Type::I64 => 'i',
        Type::U32 | Type::U64 => 'u',
    };
    let plain = format!("'<{kind}{bytes}'");
    if spec.op.takes_pairs() { format!("[('value', {plain}), ('payload', '<i{bytes}')]") } else { plain }
}

fn header(layout: &Layout, dtype: &str, items_in_cell: u64) -> Vec<u8> {
    let extents = layout.shape().iter().copied().chain((items_in_cell != 1).then_some(items_in_cell));
    let shape = String::from_iter(extents.map(|it| it.to_string() + ","));
    let is_fortran = if layout.order() == Order::Fortran { "True" } else { "False" };
    let text = format!("{{'descr': {dtype}, 'fortran_order': {is_fortran}, 'shape': ({shape})}}");
    let length = (MAGIC.len() + 2 + text.len() + 1).next_multiple_of(ALIGNMENT) - MAGIC.len() - 2;
    [MAGIC, &(length as u16).to_le_bytes(), format!("{text:0$}\n", length - 1).as_bytes()].concat()
}
