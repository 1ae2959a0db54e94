//! Merges the rows of an allreduce, which has a column for each value.
//!
//! Invariant: the rows that go up the tree have, in each column, the exact sum of all that their subtree gave.
//! So a float sum goes as Shewchuk's expansions, and is rounded once, at the root.

use super::exchange::Reduction;
use super::room::grow;
use coscatter_base::{Op, Type};
use coscatter_data::combine::{Element, NoMemory, fills, identity, merge_rows};
use std::ops::{Add, Sub};

impl Reduction {
    /// Merges `others` into the `rows`, of which as few remain as can stand for all.
    pub(super) fn condense(self, rows: &mut Vec<u64>, others: &mut [u64]) -> Result<(), NoMemory> {
        match (self.op, self.ty) {
            _ if others.is_empty() => Ok(()),
            (Op::Sum, Type::F32) => self.add_exactly(rows, others, f32::is_finite),
            (Op::Sum, Type::F64) => self.add_exactly(rows, others, f64::is_finite),
            _ => self.finish(rows, others),
        }
    }

    /// Leaves one row, with the bits that a scatter would give.
    pub(super) fn finish(self, rows: &mut Vec<u64>, others: &[u64]) -> Result<(), NoMemory> {
        let (own, neutral) = (rows.len(), fills(self.op, self.ty, identity(self.op, self.ty)));
        grow(rows, others.len() + self.values)?;
        let (theirs, last) = rows[own..].split_at_mut(others.len());
        theirs.copy_from_slice(others);
        // Even a lone term is merged with something, and so loses the sign of its zero and the payload of its NaN.
        last.iter_mut().enumerate().for_each(|(column, it)| *it = neutral[column % 2]);
        if self.values > 0 {
            merge_rows(self.op, self.ty, rows, self.values);
        }
        rows.truncate(self.values);
        Ok(())
    }

    /// Each row takes what it can of a term, and passes the rounding error on. What is left at the end is a new row.
    fn add_exactly<T: Element + Add<Output = T> + Sub<Output = T>>(
        self,
        rows: &mut Vec<u64>,
        others: &mut [u64],
        is_finite: impl Fn(T) -> bool,
    ) -> Result<(), NoMemory> {
        let zero = T::from_raw(0);
        for terms in others.chunks_exact_mut(self.values) {
            for row in rows.chunks_exact_mut(self.values) {
                for (part, term) in row.iter_mut().zip(&mut *terms) {
                    let (a, b) = (T::from_raw(*part), T::from_raw(*term));
                    let (sum, of_b) = (a + b, a + b - a);
                    let error = (a - (sum - of_b)) + (b - of_b);
                    // Finite terms whose sum overflows stay apart, since later ones may cancel them.
                    if is_finite(error) {
                        (*part, *term) = (sum.to_raw(), error.to_raw());
                    } else if !is_finite(a) || !is_finite(b) {
                        (*part, *term) = (sum.to_raw(), 0);
                    }
                }
            }
            if terms.iter().any(|&it| T::from_raw(it) != zero) {
                let end = rows.len();
                grow(rows, self.values)?;
                rows[end..].copy_from_slice(terms);
            }
        }
        Ok(())
    }
}

#[test]
fn rows_that_are_condensed_along_any_tree_give_the_bits_of_all_terms_at_once() {
    use coscatter_base::mix;
    for seed in 0..3000 {
        let (ty, digits, top) = [(Type::F32, 23, 256), (Type::F64, 52, 2048)][seed as usize % 2];
        let (reduction, binades) =
            (Reduction { op: Op::Sum, ty, values: 5 }, [2, 60, top][seed as usize % 3]);
        // The highest binades hold overflows, infinities and NaNs.
        let least = [0, top - binades, (top - binades).max(1) - 1][seed as usize / 6 % 3];
        let term = |it: u64| {
            (it % 2 * top + least + (it >> 8) % binades) << digits
                | mix(it) >> (64 - digits) >> (it & 16) >> (it & 32)
        };
        let all = Vec::from_iter((0..5 * (1 + seed % 40)).map(|at| term(mix(seed << 16 | at))));
        let mut subtrees = Vec::from_iter(all.chunks(5).map(Vec::from));
        while subtrees.len() > 1 {
            let mut child = subtrees.swap_remove(mix(seed + subtrees.len() as u64) as usize % subtrees.len());
            reduction.condense(&mut subtrees[0], &mut child).unwrap();
        }
        let (mut found, mut due) = (subtrees.remove(0), Vec::new());
        assert!(binades != 2 || least > 0 || found.len() <= 10, "terms of one size need two rows");
        reduction.finish(&mut found, &[]).and(reduction.finish(&mut due, &all)).unwrap();
        assert_eq!(found, due, "{seed}");
    }
}
