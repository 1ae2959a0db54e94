//! A result in the terms of its grid.

use crate::error::{Error, Result};
use crate::scattered::Scattered;
use coscatter_core::combine::Element;
use coscatter_core::model::Cells;
use std::ops::Range;

/// Grids. Indices count from the [first index](Scattered::first_index) along every axis.
///
/// ```
/// # use coscatter::{Config, Layout, Order, Sum, World};
/// # let world = World::join(Config::default())?;
/// let grid = Layout::even_grid([2, 3], [world.size(), 1], Order::C)?.periodic([false, true]);
/// let mass = world.scatter(&grid, Sum, [[1, 2], [1, -1], [0, 0]].as_flattened(), &[0.5, 0.25, 2.0])?;
///
/// assert_eq!((mass.local_box(), mass.local()), (vec![0..2, 0..3], &[2.0, 0.0, 0.0, 0.0, 0.0, 0.75][..]));
/// assert_eq!(mass.local_position([1, 2]), Some(5));
/// assert!(mass.touched_points()?.eq([([0, 0], 2.0), ([1, 2], 0.75)]));
/// assert_eq!(mass.read(&[1, 5])?, [0.75]);
/// # Ok::<(), Box<dyn std::error::Error>>(())
/// ```
impl<T: Element> Scattered<T> {
    /// The box that [`local`](Self::local) holds, as a range of indices along each axis.
    pub fn local_box(&self) -> Vec<Range<i64>> {
        let ranges = self.layout().box_of(self.rank.index()).into_iter();
        ranges.map(|range| self.index(range.start)..self.index(range.end)).collect()
    }

    /// Where [`local`](Self::local) holds the first component of the cell with these indices, if this rank owns it.
    ///
    /// A loop over the box can go by [`Layout::strides`](crate::Layout::strides) instead.
    pub fn local_position<const D: usize>(&self, indices: [i64; D]) -> Option<usize> {
        let (layout, mut cell) = (self.layout(), [0]);
        if D != layout.dimensions() {
            return None;
        }
        layout.number(Cells::I64(&indices), self.first_index(), 0, &mut cell).ok()?;
        let block = layout.block(self.rank.index());
        let cells_before = cell[0].checked_sub(block.start).filter(|_| cell[0] < block.end)?;
        usize::try_from(cells_before.checked_mul(layout.components().into())?).ok()
    }

    /// Like [`touched`](Self::touched), with each cell's indices in place of its number.
    ///
    /// # Errors
    /// [`Error::Usage`] unless the layout has `D` dimensions.
    pub fn touched_points<const D: usize>(&self) -> Result<impl Iterator<Item = ([i64; D], T)>> {
        let (round, dimensions) = (self.round(), self.layout().dimensions());
        if D != dimensions {
            return Err(Error::Usage(format!(
                "the cells of round {round} have {dimensions} indices, not {D}"
            )));
        }
        Ok(self.touched().map(|(cell, value)| {
            let indices = self.indices_of(cell);
            (std::array::from_fn(|axis| indices[axis]), value)
        }))
    }

    /// The indices of a cell that [`touched`](Self::touched) gave. Those beyond its dimensions mean nothing.
    #[doc(hidden)] // For the bindings, which know the dimensions only at run time.
    pub fn indices_of(&self, cell: u64) -> [i64; 3] {
        if !self.layout().is_grid() {
            return [cell as i64, 0, 0];
        }
        self.layout()
            .point(cell.wrapping_sub(self.first_index()))
            .unwrap_or_default()
            .map(|at| self.index(at))
    }

    fn index(&self, coordinate: u64) -> i64 {
        coordinate.wrapping_add(self.first_index()) as i64
    }
}
