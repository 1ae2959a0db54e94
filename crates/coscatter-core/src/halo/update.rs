//! The checked arguments of a halo's call: its fields, grouped by their operations.

use super::fields::{FieldMut, Fields, Shape, check_apart};
use coscatter_base::{Collective, HaloSpec, Op, Purpose, mix};

/// The fields of one call, and what is to become of each.
pub struct Update<'a> {
    /// One for each operation, in the order of their bits.
    pub(super) groups: Vec<Fields<'a>>,
}

impl<'a> Update<'a> {
    pub(super) fn new(shape: &'a Shape, ops: &[Option<Op>], all: &'a mut [FieldMut]) -> Result<Self, String> {
        if ops.is_empty() || (ops.len() != 1 && ops.len() != all.len()) {
            return Err(format!(
                "it gave {} operations for {} arrays, not one or one for each",
                ops.len(),
                all.len()
            ));
        } else if ops.iter().all(|&op| op == ops[0]) {
            return Ok(Update { groups: vec![Fields::new(shape, ops[0], all)?] });
        }
        let group = |op: Option<Op>| {
            let its = Vec::from_iter(all.iter().zip(ops).filter(|it| *it.1 == op).map(|it| it.0.alias()));
            let name = || op.map_or("a fill".to_owned(), |op| format!("{op:?}"));
            Fields::new(shape, op, &its).map_err(|why| format!("among its fields for {}, {why}", name()))
        };
        let distinct = Op::ALL.map(Some).into_iter().chain([None]).filter(|op| ops.contains(op));
        let groups = distinct.map(group).collect::<Result<_, _>>()?;
        check_apart(all, ops).map(|()| Update { groups })
    }

    pub(super) fn spec(&self) -> HaloSpec {
        let digest =
            |all, it: &Fields| mix(mix(all ^ u64::from(it.pairs)) ^ (it.width() as u64) << 8 ^ it.ty as u64);
        HaloSpec {
            ops: self.groups.iter().map(|it| HaloSpec::bit(it.op)).sum(),
            ty: self.groups[0].ty,
            width: self.groups.iter().map(|it| it.width() as u32).sum(),
            items: match &self.groups[..] {
                [only] => only.pairs,
                all => all.iter().fold(0, digest) as u32 | 1,
            },
        }
    }

    /// What the call computes.
    pub fn purpose(&self) -> Purpose {
        Purpose::new(
            Collective::Halo(self.spec()),
            self.groups.iter().flat_map(|it| it.widths.iter().copied()),
        )
    }

    /// Whether no array has an item. Each could then be a whole field or that of one box, and of any type.
    pub fn is_empty(&self) -> bool {
        self.groups.iter().all(Fields::is_empty)
    }
}
