//! Which rank owns which cells.

use crate::convert;
use crate::errors::{raise, shown, usage};
use crate::grid;
use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyTuple};
use std::cell::OnceCell;

fn no_memory(lack: coscatter::NoMemory) -> PyErr {
    raise(coscatter::Error::of_layout(lack))
}

/// Gives `items` until any has raised, so that they need no list. The exception is left in `raised`.
fn until_raised<T>(
    raised: &OnceCell<PyErr>,
    mut items: impl Iterator<Item = PyResult<T>>,
) -> impl Iterator<Item = T> {
    std::iter::from_fn(move || {
        raised.get().is_none().then(|| items.next())??.map_err(|it| raised.set(it)).ok()
    })
}

/// How a distributed array is cut into blocks, one for each rank, in rank order.
#[pyclass(frozen, eq, module = "coscatter")]
#[derive(PartialEq)]
pub(crate) struct Layout(pub coscatter::Layout);

impl Layout {
    fn finish(
        made: Result<coscatter::Layout, coscatter::GridError>,
        periodic: Option<&Bound<'_, PyAny>>,
        components: u32,
    ) -> PyResult<Layout> {
        let made = coscatter::GridError::split(made).map_err(no_memory)?;
        let layout = made.map_err(|error| usage(error.to_string()))?;
        let periodic = grid::periodic(periodic, layout.dimensions())?;
        Ok(Layout(layout.periodic(periodic).with_components(components)))
    }
}

#[pymethods]
impl Layout {
    /// Blocks of ceil(cells / ranks) cells. A cell holds `components` values under its one index.
    #[staticmethod]
    #[pyo3(signature = (cells, ranks, components = 1))]
    fn blocks(cells: u128, ranks: usize, components: u32) -> PyResult<Layout> {
        let Ok(cells) = u64::try_from(cells) else {
            return Err(usage(format!(
                "an array cannot have {cells} cells; its values must stay below 99% of 2^63"
            )));
        };
        if ranks > coscatter::Layout::MAX_RANKS {
            return Err(usage(format!("a job cannot have {ranks} ranks; cells come first, then ranks")));
        }
        Ok(Layout(
            coscatter::Layout::try_blocks(cells, ranks).map_err(no_memory)?.with_components(components),
        ))
    }

    /// One `range` for each rank. They follow each other from cell 0, and may be empty.
    #[staticmethod]
    #[pyo3(signature = (blocks, components = 1))]
    fn ranges(blocks: &Bound<'_, PyAny>, components: u32) -> PyResult<Layout> {
        let bounds = |block: Bound<'_, PyAny>| {
            if block.getattr("step")?.ne(1)? {
                return Err(usage(format!("{} has a step, but a block has no gaps", shown(&block)?)));
            }
            Ok(block.getattr("start")?.extract()?..block.getattr("stop")?.extract()?)
        };
        let (blocks, raised) = (blocks.try_iter()?.map(|block| bounds(block?)), OnceCell::new());
        let made = coscatter::Layout::try_ranges(until_raised(&raised, blocks));
        let made = raised.into_inner().map_or(Ok(made), Err)?;
        let layout = made.map_err(no_memory)?.map_err(|error| usage(error.to_string()))?;
        Ok(Layout(layout.with_components(components)))
    }

    /// A grid of up to three dimensions, with a box for each rank, or a list of any number. A box is a slice, range or pair for each axis, from 0.
    ///
    /// Any boxes will do that have each cell once. A block holds its box in `order`, "C" or "F". `periodic` says, for
    /// all axes or for each, whether indices wrap around. Calls then take cells as an array of shape (n, dimensions),
    /// or as a tuple with a NumPy array for each axis. With `gaps`, a cell may be in no box, and then counts as outside.
    #[staticmethod]
    #[pyo3(signature = (shape, boxes, *, order = "C", periodic = None, components = 1, gaps = false))]
    fn grid(
        shape: Vec<u64>,
        boxes: &Bound<'_, PyAny>,
        order: &str,
        periodic: Option<&Bound<'_, PyAny>>,
        components: u32,
        gaps: bool,
    ) -> PyResult<Layout> {
        let (by_rank, raised) = (boxes.try_iter()?.map(|its| grid::boxes(&its?, &shape)), OnceCell::new());
        let by_rank = until_raised(&raised, by_rank).map(|boxes| until_raised(&raised, boxes));
        let made = coscatter::Layout::from_boxes(&shape, by_rank, grid::order(order)?, gaps);
        Layout::finish(raised.into_inner().map_or(Ok(made), Err)?, periodic, components)
    }

    /// A grid that is cut evenly into so many `parts` along each axis, as mpi4py-fft cuts it, or in order "F" a DMDA.
    #[staticmethod]
    #[pyo3(signature = (shape, parts, *, order = "C", periodic = None, components = 1))]
    fn even_grid(
        shape: Vec<u64>,
        parts: Vec<usize>,
        order: &str,
        periodic: Option<&Bound<'_, PyAny>>,
        components: u32,
    ) -> PyResult<Layout> {
        if parts.iter().fold(1, |ranks: usize, &count| ranks.saturating_mul(count))
            > coscatter::Layout::MAX_RANKS
        {
            return Err(usage(format!(
                "a job cannot have {parts:?} ranks; the shape comes first, then the parts"
            )));
        }
        Layout::finish(coscatter::Layout::even_grid(shape, parts, grid::order(order)?), periodic, components)
    }

    /// The number of cells along each axis.
    #[getter]
    fn shape<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyTuple>> {
        PyTuple::new(py, self.0.shape())
    }

    /// How a block holds its box: "C" or "F".
    #[getter]
    fn order(&self) -> &'static str {
        if self.0.order() == coscatter::Order::C { "C" } else { "F" }
    }

    /// For each axis, whether indices wrap around.
    #[getter]
    fn periodic<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyTuple>> {
        PyTuple::new(py, self.0.periods())
    }

    /// The box that a rank owns, as a slice for each axis.
    #[pyo3(name = "box")]
    fn box_of<'py>(&self, py: Python<'py>, rank: usize) -> PyResult<Bound<'py, PyTuple>> {
        grid::slices(py, grid::only_box(&self.0, rank)?, 0)
    }

    /// All boxes of a rank, in the order in which its block holds them. One that named none has an empty one.
    fn boxes<'py>(&self, py: Python<'py>, rank: usize) -> PyResult<Bound<'py, PyAny>> {
        // Python makes the objects, since PyO3 panics where one has no memory.
        let (boxes, axes) = (self.0.boxes_of(rank), self.0.dimensions());
        let packed = PyBytes::new_with(py, boxes.len() * axes * size_of::<[u64; 2]>(), |bytes| {
            let ends = boxes.flatten().flat_map(|range| [range.start, range.end]);
            bytes.as_chunks_mut().0.iter_mut().zip(ends).for_each(|(place, end)| *place = end.to_ne_bytes());
            Ok(())
        })?;
        py.import("coscatter._boxes")?.call_method1("unpacked", (packed, axes))
    }

    /// The number of the cell that these indices name, as `owner` takes it, or None if there is no such cell.
    fn cell_at(&self, indices: Vec<i64>) -> Option<u64> {
        self.0.cell_at(indices)
    }

    /// The number of cells in the array.
    #[getter]
    fn cells(&self) -> u64 {
        self.0.cells()
    }

    /// The number of blocks.
    #[getter]
    fn ranks(&self) -> usize {
        self.0.ranks()
    }

    /// The number of values in a cell.
    #[getter]
    fn components(&self) -> u32 {
        self.0.components()
    }

    /// The cells that a rank owns.
    fn block<'py>(&self, py: Python<'py>, rank: usize) -> PyResult<Bound<'py, PyAny>> {
        convert::range(py, self.0.block(rank))
    }

    /// The rank that owns a cell, or None if there is no such cell.
    fn owner(&self, cell: u64) -> Option<usize> {
        self.0.owner(cell)
    }

    fn __repr__(&self) -> String {
        format!("<Layout: {} cells of {} on {} ranks>", self.cells(), self.components(), self.ranks())
    }
}
