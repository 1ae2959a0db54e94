//! Lists of cells of the caller's arrays. Those of a grid are run-length encoded, since a face has few lines for its cells.

pub(super) use coscatter_base::try_push as push;
use coscatter_data::combine::NoMemory;
use std::ops::Range;

pub(super) fn reserve<T>(vector: &mut Vec<T>, more: usize) -> Result<(), NoMemory> {
    vector.try_reserve(more).map_err(|_| NoMemory(more.saturating_mul(size_of::<T>())))
}

/// A cell in one of a field's arrays.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Point {
    pub array: u32,
    pub at: [u32; 3],
}

impl Point {
    fn along(mut self, axis: usize, steps: usize) -> Point {
        self.at[axis] += steps as u32;
        self
    }
}

/// Cells that follow each other along an axis, and their places in the list.
pub(super) struct Line {
    pub first: Point,
    pub axis: usize,
    pub places: Range<usize>,
}

pub(super) enum Points {
    /// Places in the only array, which has one axis.
    Nodes(Vec<u32>),
    Lines(Vec<Line>),
}

impl Points {
    pub fn new(are_nodes: bool, mut all: impl Iterator<Item = Point>) -> Result<Points, NoMemory> {
        let (mut nodes, mut lines) = (Vec::new(), Vec::<Line>::new());
        if are_nodes {
            return all.try_for_each(|point| push(&mut nodes, point.at[0])).map(|()| Points::Nodes(nodes));
        }
        for (place, point) in all.enumerate() {
            if let Some(Line { first, axis, places }) = lines.last_mut()
                && let mut axes = if places.len() == 1 { 0..3 } else { *axis..*axis + 1 }
                && let Some(along) = axes.find(|&axis| first.along(axis, places.len()) == point)
            {
                (*axis, places.end) = (along, place + 1);
            } else {
                push(&mut lines, Line { first: point, axis: 0, places: place..place + 1 })?;
            }
        }
        Ok(Points::Lines(lines))
    }

    pub fn len(&self) -> usize {
        match self {
            Points::Nodes(nodes) => nodes.len(),
            Points::Lines(lines) => lines.last().map_or(0, |last| last.places.end),
        }
    }

    pub fn bytes(&self) -> usize {
        match self {
            Points::Nodes(nodes) => nodes.capacity() * size_of::<u32>(),
            Points::Lines(lines) => lines.capacity() * size_of::<Line>(),
        }
    }
}

/// The parts of the `lines` that have these `places`, which count from the first of them.
#[inline(always)]
pub(super) fn cut(lines: &[Line], places: Range<usize>) -> impl Iterator<Item = Line> + Clone {
    let (Range { start, end }, rest) =
        (places.clone(), lines.partition_point(|it| it.places.end <= places.start));
    lines[rest..].iter().take_while(move |it| it.places.start < end).map(
        move |&Line { first, axis, ref places }| {
            let from = places.start.max(start);
            Line {
                first: first.along(axis, from - places.start),
                axis,
                places: from - start..places.end.min(end) - start,
            }
        },
    )
}

/// Each index of an array of these extents. The last varies fastest.
pub(super) fn product([a, b, c]: [usize; 3]) -> impl Iterator<Item = [usize; 3]> {
    (0..a * b * c).map(move |nth| [nth / c / b, nth / c % b, nth % c])
}
