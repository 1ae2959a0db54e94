//! Grids: learning the boxes of all ranks, and a result in the terms of its grid.

use crate::api::chain::{Chain, Progress};
use crate::api::options::Options;
use crate::api::scattered::Scattered;
use crate::api::world::World;
use crate::error::{Error, Result};
use coscatter_base::{BoxList, Cells, Collective, GridError, Layout, NoMemory, Order, mix, try_collect};
use coscatter_data::combine::Element;
use std::ops::Range;

/// What a rank says of one axis: its extent, whether it wraps, and where the rank's box starts and ends.
type Axis = [u64; 4];

/// What a rank says of a grid: the number of dimensions, the order, the components, and whether gaps are allowed; then each axis,
/// with its first box; and then how many further boxes it has.
type Claim = [Axis; 5];

/// Grids.
impl World {
    /// The layout of a grid of `shape` in which this rank owns `my_box`, a range along each axis from 0. Collective.
    ///
    /// It is [`Layout::grid`] with the boxes of all ranks, which it learns in one [gather](World::gather), and then
    /// [`Layout::periodic`]. A last round confirms that every rank has the layout.
    /// A rank that is restarted alone cannot call it, since the others don't. Either all ranks call it
    /// again after a restart, or each makes the layout by itself, with [`Layout::grid`] or [`Layout::even_grid`].
    ///
    /// # Errors
    /// Those of a gather. It is bad input, on every rank, if boxes overlap, leave a gap or stick out, or if ranks
    /// differ in the other arguments. It is the last round that then fails. After [`Error::InDoubt`], call it again at once:
    /// it then waits for the same round, and goes on from there. If that call gives [`Error::NoMemoryForLayout`], it is still in doubt.
    ///
    /// ```
    /// # use coscatter::{Config, Order, World};
    /// # let world = World::join(Config::from_env()?)?;
    /// let (rows, rank) = (10 * world.size() as u64, world.rank() as u64);
    /// let slabs = world.grid([rows, 64], [10 * rank..10 * (rank + 1), 0..64], Order::C, [true, false])?;
    /// assert_eq!(slabs.box_of(0), [0..10, 0..64]);
    /// # world.close()?;
    /// # Ok::<(), coscatter::Error>(())
    /// ```
    pub fn grid(
        &self,
        shape: impl AsRef<[u64]>,
        my_box: impl AsRef<[Range<u64>]>,
        order: Order,
        periodic: impl AsRef<[bool]>,
    ) -> Result<Layout> {
        self.grid_from_boxes(shape, [my_box], order, periodic, false)
    }

    /// Like [`grid`](World::grid), with any number of boxes: see [`Layout::from_boxes`]. Collective.
    ///
    /// If any rank has several, it is one more gather.
    pub fn grid_from_boxes(
        &self,
        shape: impl AsRef<[u64]>,
        my_boxes: impl IntoIterator<Item: AsRef<[Range<u64>]>>,
        order: Order,
        periodic: impl AsRef<[bool]>,
        gaps: bool,
    ) -> Result<Layout> {
        let mine = BoxList::from_iter(my_boxes);
        self.grid_with_components((shape.as_ref(), &mine, gaps), order, periodic.as_ref(), 1)
    }

    /// Like [`grid_from_boxes`](World::grid_from_boxes), with components, on which the ranks must agree too.
    #[doc(hidden)] // For the bindings, which take them in the same call.
    pub fn grid_with_components(
        &self,
        (shape, mine, gaps): (&[u64], &BoxList, bool),
        order: Order,
        periodic: &[bool],
        components: u32,
    ) -> Result<Layout> {
        let chain = self.chain(Collective::Grid, &[], None)?;
        let empty = vec![0..0; shape.len()];
        let mine = chain.need(mine.boxes())?;
        let shown =
            mine.clone().find(|its| its.len() != shape.len()).or(mine.clone().next()).unwrap_or(&empty);
        if !(1..=3).contains(&shape.len()) || shown.len() != shape.len() || periodic.len() != shape.len() {
            return Err(chain.refuse(&format!(
                "the shape {shape:?}, the box {shown:?} and the periods {periodic:?} must all have the same 1 to 3 dimensions"
            )));
        }
        let (mut claim, further) = (Claim::default(), mine.skip(1));
        (claim[0], claim[4][0]) =
            ([shape.len() as u64, order as u64, components.into(), gaps.into()], further.len() as u64);
        for (axis, range) in shown.iter().enumerate() {
            claim[1 + axis] = [shape[axis], periodic[axis].into(), range.start, range.end];
        }
        let (claim, ranks) = (claim.as_flattened(), self.size());
        let table = || {
            chain
                .need(Layout::try_blocks(ranks as u64, ranks))
                .map(|it| it.with_components(claim.len() as u32))
        };
        let ends =
            |its: &[Range<u64>]| [0, 1, 2].map(|axis| its.get(axis).map_or([0; 2], |it| [it.start, it.end]));
        let further = further.flat_map(ends).flatten();
        let arguments = digest(claim.iter().copied().chain(further.clone()));
        let is_same =
            |it: &Progress| matches!(it, Progress::Grid { arguments: earlier, .. } if *earlier == arguments);
        let mut outputs = match chain.resume(is_same)? {
            Some((Progress::Grid { made: Some(grid), .. }, _)) => return Ok(grid),
            Some((Progress::Grid { outputs, .. }, _)) => outputs,
            _ => Vec::new(),
        };
        if outputs.is_empty() {
            self.gather_all((&chain, arguments), &table()?, claim, &mut outputs)?;
        }
        let claims: &[Claim] = bytemuck::cast_slice(&outputs[0]);
        if outputs.len() == 1 && claims.iter().any(|claim| claim[4][0] > 0) {
            let blocks =
                claims.iter().scan(0, |end, claim| Some(std::mem::replace(end, *end + claim[4][0])..*end));
            let list = chain
                .need(Layout::try_ranges(blocks))?
                .expect("the blocks follow each other")
                .with_components(6);
            self.gather_all((&chain, arguments), &list, &chain.need(try_collect(further))?, &mut outputs)?;
        }
        let further = outputs.get(1).map_or(&[][..], |it| bytemuck::cast_slice(it));
        // All ranks come to the same verdict. A refusal makes it a failed round's, which names the rank as any bad input does.
        match chain.need(judge(bytemuck::cast_slice(&outputs[0]), further))? {
            Ok(grid) => {
                match self.confirm(&chain) {
                    Ok(()) => Ok(grid),
                    Err(error) => Err(chain
                        .suspend(error, Progress::Grid { arguments, outputs: Vec::new(), made: Some(grid) })),
                }
            }
            Err((culprit, why)) if culprit == self.rank() => Err(chain.refuse(&why)),
            Err((_, why)) => self.confirm(&chain).and(Err(Error::Usage(why))),
        }
    }

    /// The last round, which commits only if every rank has made the layout. It gathers nothing.
    fn confirm(&self, chain: &Chain) -> Result<()> {
        let ranks = chain.need(Layout::try_blocks(self.size() as u64, self.size()))?;
        self.gather_into(&ranks, &[0_u64], &[0_u64; 0], &mut [], chain.options(Options::new())).map(drop)
    }

    /// Gathers a whole array as the next of the `outputs`.
    fn gather_all(
        &self,
        (chain, arguments): (&Chain, u64),
        layout: &Layout,
        block: &[u64],
        outputs: &mut Vec<Vec<u64>>,
    ) -> Result<()> {
        let nth = outputs.len();
        let cells = chain.need(try_collect(0..layout.cells()))?;
        outputs.push(chain.array(cells.len() * layout.components() as usize)?);
        let gathered =
            self.gather_into(layout, block, &cells, &mut outputs[nth], chain.options(Options::new()));
        gathered.map(drop).map_err(|error| {
            chain.suspend(error, Progress::Grid { arguments, outputs: std::mem::take(outputs), made: None })
        })
    }
}

fn digest(words: impl IntoIterator<Item = u64>) -> u64 {
    words.into_iter().fold(1, |digest, word| mix(digest.wrapping_add(1) ^ word))
}

/// The grid of all ranks' claims and `further` boxes, or the rank to blame, and why.
fn judge(claims: &[Claim], further: &[[[u64; 2]; 3]]) -> Result<Result<Layout, (usize, String)>, NoMemory> {
    fn axes(claim: &Claim) -> impl Iterator<Item = &Axis> {
        claim[1..].iter().take(claim[0][0] as usize)
    }
    let grid_of = |claim: &Claim| {
        let order = if claim[0][1] == Order::C as u64 { Order::C } else { Order::Fortran };
        let (shape, periodic): (Vec<u64>, Vec<bool>) =
            axes(claim).map(|axis| (axis[0], axis[1] != 0)).unzip();
        (shape, order, periodic, claim[0][2] as u32, claim[0][3] != 0)
    };
    let agreed = grid_of(&claims[0]);
    if let Some((rank, its)) = claims.iter().map(grid_of).enumerate().find(|(_, its)| *its != agreed) {
        return Ok(Err((
            rank,
            format!(
                "its grid's shape, order, periods, components and gaps are {its:?}, but rank 0's are {agreed:?}"
            ),
        )));
    }
    let ((shape, order, periodic, components, gaps), mut further) = (agreed, further);
    let ranges = |ends: &[[u64; 2]; 3]| ends[..shape.len()].iter().map(|it| it[0]..it[1]).collect();
    let boxes_of = |claim: &Claim| {
        let first = Vec::from_iter(axes(claim).map(|axis| axis[2]..axis[3]));
        [first].into_iter().chain(further.split_off(..claim[4][0] as usize).into_iter().flatten().map(ranges))
    };
    let grid = GridError::split(Layout::from_boxes(&shape, claims.iter().map(boxes_of), order, gaps))?;
    Ok(grid.map(|grid| grid.periodic(periodic).with_components(components)).map_err(|error| match error {
        GridError::Outside { rank, .. }
        | GridError::Overlap { other: rank, .. }
        | GridError::Gap { nearest: Some(rank), .. } => (rank, error.to_string()),
        _ => (0, error.to_string()),
    }))
}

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
    /// The box that [`local`](Self::local) holds, or the first of [several](Layout::boxes_of), as a range of indices along each axis.
    pub fn local_box(&self) -> Vec<Range<i64>> {
        let ranges = self.layout().box_of(self.rank()).into_iter();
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
        let block = layout.block(self.rank());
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

#[test]
fn a_grid_that_was_in_doubt_and_committed_is_given_again_without_a_round() {
    use coscatter_base::Round;
    use coscatter_core::node::Answer;
    let world = World::join(crate::Config::default()).unwrap();
    let make = || world.grid([4, 2], [0..4, 0..2], Order::C, [false; 2]).unwrap();
    // No real doubt can be made to end in a commit every time, so this stages one after the last round.
    let layout = make();
    let doubt = world.engine.requests.hand_over(Answer::InDoubt(Round(2), Vec::new()));
    let claim = [[2, Order::C as u64, 1, 0], [4, 0, 0, 4], [2, 0, 0, 2], [0; 4], [0; 4]];
    let progress =
        Progress::Grid { arguments: digest(claim.concat()), outputs: Vec::new(), made: Some(layout.clone()) };
    world.chain(Collective::Grid, &[], None).unwrap().suspend(doubt, progress);
    for rounds in [2, 4] {
        assert_eq!(
            (make(), world.engine.requests.commit_state().unwrap().decided()),
            (layout.clone(), Round(rounds))
        );
    }
}

#[test]
fn a_grid_in_doubt_is_given_again_though_the_next_round_has_failed_without_this_rank() {
    use coscatter_base::Round;
    use coscatter_base::{Fault, Outcome};
    use coscatter_core::node::{Answer, Call, Request};
    let world = World::join(crate::Config::default()).unwrap();
    world.grid([4], std::slice::from_ref(&(0..4)), Order::C, [false]).unwrap();
    // A request queue of its own, whose commit state no engine replaces.
    let (poll, mut commit_state) =
        (mio::Poll::new().unwrap(), (*world.engine.requests.commit_state().unwrap()).clone());
    let requests = crate::progress::requests::RequestQueue::new(
        mio::Waker::new(poll.registry(), mio::Token(0)).unwrap().into(),
        None,
    );
    commit_state.push(Outcome::Failed(Fault::Forgotten), 4);
    requests.set_commit_state(commit_state.into());
    requests.hand_over(Answer::InDoubt(Round(1), Vec::new()));
    assert!(requests.is_last_in_doubt(Round(1)));
    requests.open(|ticket| Request::Begin(ticket, Call::Close)).unwrap();
    assert!(!requests.is_last_in_doubt(Round(1)));
}
