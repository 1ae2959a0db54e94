//! The arrays that a caller lends to a gather.

use crate::workload::Loan;
use bytemuck::{cast_slice, cast_slice_mut};
use coscatter_base::{Cells, Gathering, Input, Type, Values, ValuesMut};
use std::sync::{Arc, OnceLock};

/// The bits of the output, from the moment at which the node drops the loan.
pub type Output = Arc<OnceLock<Vec<u64>>>;

pub struct GatherLoan {
    /// Its values are the block.
    loan: Loan,
    ty: Type,
    values: usize,
    /// A 32-bit type uses the first half.
    room: Vec<u64>,
    output: Output,
}

impl GatherLoan {
    /// With room for so many `values`. It holds rubbish, so that one that is never written shows.
    pub fn new(loan: Loan, ty: Type, values: usize, output: Output) -> GatherLoan {
        GatherLoan { loan, ty, values, room: vec![0xdead_beef_0bad_f00d; values], output }
    }
}

impl Gathering for GatherLoan {
    fn cells(&self) -> Cells<'_> {
        self.loan.writes().cells
    }

    fn first_index(&self) -> u64 {
        self.loan.writes().first_index
    }

    fn block(&self) -> Values<'_> {
        self.loan.writes().values
    }

    fn parts(&mut self) -> (Cells<'_>, Values<'_>, ValuesMut<'_>) {
        let (writes, room, values) = (self.loan.writes(), &mut self.room, self.values);
        let output = match self.ty {
            Type::F32 => ValuesMut::F32(&mut cast_slice_mut(room)[..values]),
            Type::I32 => ValuesMut::I32(&mut cast_slice_mut(room)[..values]),
            Type::U32 => ValuesMut::U32(&mut cast_slice_mut(room)[..values]),
            Type::F64 => ValuesMut::F64(cast_slice_mut(room)),
            Type::I64 => ValuesMut::I64(cast_slice_mut(room)),
            Type::U64 => ValuesMut::U64(room),
        };
        (writes.cells, writes.values, output)
    }
}

impl Drop for GatherLoan {
    fn drop(&mut self) {
        let bits = match self.ty.bytes() {
            4 => cast_slice::<u64, u32>(&self.room)[..self.values].iter().map(|&bits| bits.into()).collect(),
            _ => std::mem::take(&mut self.room),
        };
        _ = self.output.set(bits);
    }
}
