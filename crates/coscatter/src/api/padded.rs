//! A rank's block as the inside of an array that has ghost cells round it.

use crate::api::scattered::Scattered;
use crate::error::{Error, Result};
use coscatter_base::{Layout, Order};
use coscatter_core::node::Refusal;
use coscatter_data::combine::Element;
use std::borrow::Cow;
use std::ops::Range;

/// Where each row of the boxes of `rank` lies, in an array of so many `values` that holds each with these layers of `ghosts`.
fn rows(
    (layout, rank): (&Layout, usize),
    ghosts: &[u64],
    values: usize,
) -> Result<impl Iterator<Item = Range<usize>> + Clone + use<>, String> {
    if ghosts.iter().skip(layout.dimensions()).any(|&layers| layers > 0) {
        return Err(format!("there are {ghosts:?} ghosts, but the layout has {} axes", layout.dimensions()));
    }
    let lay_out = |pads_empty_boxes: bool| {
        let boxes = layout.boxes_of(rank).filter(|its| pads_empty_boxes || !its.iter().any(Range::is_empty));
        let mut due = 0;
        (Vec::from_iter(boxes.map(|its| rows_of_box(layout, &its, ghosts, &mut due))), due)
    };
    // In a halo's field an empty box has no ghosts. Here they mean nothing, so they may be there or not.
    let (all, due) = Some(lay_out(true)).filter(|(_, due)| *due == values).unwrap_or_else(|| lay_out(false));
    if values != due && !layout.block(rank).is_empty() {
        return Err(format!("the array has {values} values, but this rank's box and its ghosts have {due}"));
    }
    Ok(all.into_iter().flatten())
}

/// The same for one box, which begins at `next`. That is moved to its end.
fn rows_of_box(
    layout: &Layout,
    its: &[Range<u64>],
    ghosts: &[u64],
    next: &mut usize,
) -> impl Iterator<Item = Range<usize>> + Clone + use<> {
    // Each axis's layers and extent, the slowest first.
    let mut axes = [(0, 1); 3];
    for (axis, range) in its.iter().enumerate() {
        let place = if layout.order() == Order::C { 3 - its.len() + axis } else { 2 - axis };
        axes[place] = (ghosts.get(axis).map_or(0, |&it| it as usize), (range.end - range.start) as usize);
    }
    let grown = axes.map(|(layers, extent)| layers.saturating_mul(2).saturating_add(extent));
    let components = layout.components() as usize;
    let first = *next;
    *next = first.saturating_add(grown.iter().fold(components, |all, &it| all.saturating_mul(it)));
    let [slow, middle, fast] = axes;
    (0..if fast.1 == 0 { 0 } else { slow.1.saturating_mul(middle.1) }).map(move |row| {
        let cell = ((row / middle.1 + slow.0) * grown[1] + row % middle.1 + middle.0) * grown[2] + fast.0;
        first + cell * components..first + (cell + fast.1) * components
    })
}

/// An empty vector with room for so many values.
pub(crate) fn room_for_copy<T>(values: usize) -> Result<Vec<T>, Refusal> {
    let (mut copy, bytes) = (Vec::new(), values.saturating_mul(size_of::<T>()));
    copy.try_reserve_exact(values).map_err(|_| Refusal::NoMemory(bytes))?;
    Ok(copy)
}

/// The block within `padded`, which is a copy unless there are no ghosts.
pub(crate) fn inside<'a, T: Element>(
    place: (&Layout, usize),
    ghosts: &[u64],
    padded: &'a [T],
) -> Result<Cow<'a, [T]>, Refusal> {
    if ghosts.iter().all(|&layers| layers == 0) {
        return Ok(padded.into());
    }
    let rows = rows(place, ghosts, padded.len()).map_err(Refusal::BadInput)?;
    let mut block = room_for_copy(rows.clone().map(|row| row.len()).sum())?;
    rows.for_each(|row| block.extend_from_slice(&padded[row]));
    Ok(block.into())
}

impl<T: Element> Scattered<T> {
    /// Like [`merge_into`](Self::merge_into), into an array with so many layers of `ghosts` on both sides of each axis.
    ///
    /// ```
    /// # use coscatter::{Config, Layout, Sum, World};
    /// # let world = World::join(Config::default())?;
    /// let mut depth = [1.0; 4];
    /// world.scatter(&Layout::blocks(2, 1), Sum, &[0_u32], &[0.5])?.merge_into_padded(&mut depth, [1])?;
    /// assert_eq!(depth, [1.0, 1.5, 1.0, 1.0]);
    /// # Ok::<(), coscatter::Error>(())
    /// ```
    pub fn merge_into_padded(&self, padded: &mut [T], ghosts: impl AsRef<[u64]>) -> Result<()> {
        let (place, ghosts) = ((self.layout(), self.rank()), ghosts.as_ref());
        let unfit = |why| Error::Usage(format!("cannot merge round {}: {why}", self.round()));
        let copy = inside(place, ghosts, padded).map_err(|reason| match reason {
            Refusal::BadInput(why) => unfit(why),
            Refusal::NoMemory(bytes) => Error::NoMemory { round: self.round(), bytes: bytes as u64 },
        });
        let Cow::Owned(mut block) = copy? else {
            return self.merge_into(padded);
        };
        self.merge_into(&mut block)?;
        let mut rest = &block[..];
        for row in rows(place, ghosts, padded.len()).map_err(unfit)? {
            padded[row.clone()]
                .copy_from_slice(rest.split_off(..row.len()).expect("the block is made of the rows"));
        }
        Ok(())
    }
}
