//! Writes a committed result as one array, from the stores alone: `coscatter export`.
//!
//! It takes no lock and changes no store. Saved states say which round has the tag, since a block on a disk may be of a
//! round that failed. Labels say where each block lies, and the round's digest confirms that. Blocks then pass through a piece at a time.

mod npy;
mod sources;

use super::block;
use crate::error::{Error, Result};
use coscatter_base::codec::decode;
use coscatter_base::{GridError, Layout, Order, Rank, Record, Round, Spec, name_ranks};
use coscatter_core::Label;
use coscatter_data::combine::{Block, Piece, Recycler, Run};
use npy::Npy;
use sources::{BlockFile, Stores};
use std::fs::File;
use std::io;
use std::path::Path;

/// How many values are held at a time, beside one stored piece.
const CHUNK_VALUES: u64 = 1 << 16;
/// Fewer untouched values fill no page of the file, so they are written with their neighbours.
const LEAST_HOLE_VALUES: u64 = 256;

/// A committed result, with a file for each of its blocks.
pub struct Export {
    record: Record,
    layout: Layout,
    is_complex: bool,
    /// By owner: its block and the copies.
    files: Vec<Vec<BlockFile>>,
}

impl Export {
    /// Finds the newest kept scatter with `tag` that a store in `folders` knows to have committed. No job need be running.
    ///
    /// Each folder is a job's [`Config::store`](crate::Config::store), or one `rank-R` in that. A grid that was stored before
    /// format 6 needs a `layout` with its shape and boxes. Its order, periods and components are found.
    ///
    /// # Errors
    /// If there is no such round, a later one with that tag may have committed, the stores are of different runs or lack a block,
    /// or the layout is not the round's.
    pub fn find(folders: &[impl AsRef<Path>], tag: u64, layout: Option<&Layout>) -> Result<Export> {
        let stores = Stores::read(folders)?;
        let record = stores.newest_with(tag)?;
        let files = Vec::from_iter((0..record.ranks).map(|owner| stores.files_of(record.block(Rank(owner)))));
        let label = |files: &Vec<BlockFile>| {
            files.iter().find_map(|it| it.label().filter(|it| it.spec == record.spec))
        };
        let labels = Vec::from_iter(files.iter().map(label));
        let missing = Vec::from_iter((0..).map(Rank).zip(&labels).filter(|it| it.1.is_none()).map(|it| it.0));
        if !missing.is_empty() {
            return Err(lacking(&record, &missing, "give the other machines' stores too"));
        }
        let labels = Vec::from_iter(labels.into_iter().flatten());
        let boxes =
            layout.map_or_else(|| layout_in(&labels, record.spec.components), |it| Ok(Some(it.clone())))?;
        let Some((layout, is_complex)) = boxes.map_or(Ok(None), |boxes| confirmed(&boxes, &record.spec))?
        else {
            let problem = match layout {
                Some(_) => "had another layout than the one given",
                None => {
                    "is of a grid, and an earlier release has stored it without its boxes; give its --shape, and --parts or --box"
                }
            };
            let Record { round, ranks, spec: Spec { cells, .. }, .. } = record;
            return Err(Error::Usage(format!(
                "round {round}, with {cells} cells on {ranks} ranks, {problem}"
            )));
        };
        Ok(Export { record, layout, is_complex, files })
    }

    /// The round that was found.
    pub fn round(&self) -> Round {
        self.record.round
    }

    /// Replaces what `file` holds by the array, for `numpy.load`.
    ///
    /// # Errors
    /// If the file can't be written, or all copies of a block turn out to be damaged. It then has no header.
    pub fn write_npy(&self, file: &File) -> Result<()> {
        let failed = |error| Error::from_io("writing the array", error);
        let mut npy = Npy::begin(file, &self.layout, &self.record.spec, self.is_complex).map_err(failed)?;
        'blocks: for (owner, files) in (0..).map(Rank).zip(&self.files) {
            let mut causes = Vec::new();
            for source in files {
                match self.copy(owner, source, &mut npy) {
                    Ok(()) => continue 'blocks,
                    Err(Failure::Output(error)) => return Err(failed(error)),
                    Err(Failure::Input(error)) => causes.push(format!("{source}: {error}")),
                }
            }
            return Err(lacking(&self.record, &[owner], &causes.join("; ")));
        }
        npy.finish().map_err(failed)
    }

    fn copy(&self, owner: Rank, source: &BlockFile, npy: &mut Npy) -> Result<(), Failure> {
        let (spec, values, mut run) = (&self.record.spec, self.layout.values_of(owner), Run::default());
        let mut records = source.records()?;
        let label: Label = decode(&records.next().ok_or_else(block::damaged)??)?;
        if (label.spec, label.values) != (*spec, values) {
            return Err(block::damaged().into());
        }
        let mut whole = Block::of(spec, values, &Recycler::default());
        while !whole.is_covered() {
            let record = records.next().ok_or_else(block::damaged)??;
            let Piece { offset, width } = Piece::decode(spec.ty, &record, &mut run)?;
            whole.skip(offset, width, &run)?;
            // A block of this piece alone gives the very bits that a read does.
            let mut piece = Block::of(spec, values, &Recycler::default());
            piece.insert(offset, width, &run)?;
            let (mut at, end) = (offset, offset + width);
            while at < end {
                let mut until = end;
                // A hole in the file reads as zeros.
                if spec.fill == 0 && !spec.op.takes_pairs() {
                    let next = |at: u64| run.next_place(at - offset).map(|place| offset + place);
                    let Some(first) = next(at) else { break };
                    let is_hole = |&start: &u64| next(start).is_none_or(|it| it >= start + LEAST_HOLE_VALUES);
                    let mut starts =
                        (first..end.min(first + CHUNK_VALUES)).step_by(LEAST_HOLE_VALUES as usize);
                    (at, until) = (first, starts.find(is_hole).unwrap_or(end));
                }
                let mut chunk = Vec::from_iter(at..until.min(at + CHUNK_VALUES));
                if !piece.look_up(&mut chunk) {
                    return Err(block::damaged().into());
                }
                npy.write(owner, at, &chunk).map_err(Failure::Output)?;
                at += chunk.len() as u64;
            }
        }
        Ok(())
    }
}

/// Only a failure of the input is a reason to try another copy.
enum Failure {
    Input(String),
    Output(io::Error),
}

impl<E: std::error::Error> From<E> for Failure {
    fn from(error: E) -> Failure {
        Failure::Input(error.to_string())
    }
}

fn lacking(record: &Record, owners: &[Rank], more: &str) -> Error {
    let problem = format!("these stores have no intact block of {}, nor a copy; {more}", name_ranks(owners));
    Error::from_io(format_args!("exporting round {}", record.round), problem)
}

/// Labels before format 6 have only their blocks' lengths, which are all of a linear layout.
pub(crate) fn layout_in(labels: &[Label], components: u32) -> Result<Option<Layout>> {
    if let Some(subarrays) = labels.iter().map(|it| it.subarray.as_ref()).collect::<Option<Vec<_>>>()
        && let Some(first) = subarrays.first()
    {
        let boxes = subarrays.iter().map(|it| it.ranges.chunks(first.shape.len().max(1)));
        // A linear layout may have more cells than any grid.
        let made = Layout::from_boxes(&first.shape, boxes, first.order, true);
        if let Ok(grid) = GridError::split(made).map_err(Error::of_layout)? {
            return Ok(Some(grid));
        }
    }
    let cells = labels.iter().map(|it| it.values / u64::from(components.max(1)));
    let blocks = cells.scan(0u64, |end, cells| Some(std::mem::replace(end, end.saturating_add(cells))..*end));
    Layout::try_ranges(blocks).map(Result::ok).map_err(Error::of_layout)
}

/// The layout with these `boxes` that has the digest in `spec`, and whether that marks its values as complex.
pub(crate) fn confirmed(boxes: &Layout, spec: &Spec) -> Result<Option<(Layout, bool)>> {
    let boxes_of = || (0..boxes.ranks()).map(|rank| boxes.boxes_of(rank));
    let linear = Layout::try_ranges(boxes_of().flatten().flatten()).map_err(Error::of_layout)?;
    let linear = linear.ok().filter(|_| boxes.dimensions() == 1);
    let grid = |order| {
        GridError::split(Layout::from_boxes(boxes.shape(), boxes_of(), order, true)).map_err(Error::of_layout)
    };
    let grids = [grid(Order::C)?, grid(Order::Fortran)?].into_iter().flatten();
    let periodic = grids
        .flat_map(|grid| (0..8).map(move |bits| grid.clone().periodic([1, 2, 4].map(|it| bits & it != 0))));
    Ok(linear.into_iter().chain(periodic).map(|it| it.with_components(spec.components)).find_map(|layout| {
        let is_real = [layout.digest(), Spec::unmarked_digest(layout.digest())].contains(&spec.layout);
        (is_real || spec.layout == Spec::complex_digest(layout.digest())).then_some((layout, !is_real))
    }))
}
