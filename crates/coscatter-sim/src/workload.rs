//! What callers scatter and gather. A round's number decides what all ranks agree on, and each call draws its own writes.

use crate::agenda::Draw;
use crate::grids;
use crate::halos;
use crate::reference::Batch;
use crate::scenario::{Inputs, Scenario};
use crate::steps::Plan;
use bytemuck::{Pod, cast_slice};
use coscatter_base::{Cells, Input, Layout, Op, Rank, Round, Spec, Type, Values, Writes, mix};
use fastrand::Rng;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

/// A caller holds its block of a gather as a dense array.
const MOST_GATHERED_CELLS: u64 = 1 << 22;

/// Where the writes of a prescribed round land.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Pattern {
    /// Anywhere, evenly.
    Calm,
    /// In the rank's own block, but 5% in a neighbour's.
    Halo,
    /// Like halo, but the ranks form a periodic 3-D grid of so many along two axes, so each has 26 neighbours.
    Bricks(usize, usize),
    /// In the rank's own block, but 5% in that of one rank, the same for all.
    Towards(usize),
    /// Like calm, but 30% on 0.1% of the cells, from so many hundredths of the array on.
    Storm(u64),
}

/// What all ranks' calls of one round share.
#[derive(Clone)]
pub struct Shape {
    pub spec: Spec,
    pub layout: Layout,
    pub is_gather: bool,
    /// If the round is a step or a lone halo.
    pub plan: Option<Arc<Plan>>,
    /// Where some of the writes pile up, and how many in a hundred.
    hot: Range<u64>,
    hot_percent: u32,
    pattern: Pattern,
    /// How many binades the floats span.
    binades: u64,
    writes: Range<usize>,
    /// Whether most calls have far fewer.
    is_lopsided: bool,
    counts: BTreeMap<Rank, usize>,
}

impl Shape {
    /// A sum of doubles, with so many writes for each rank.
    pub fn sum(pattern: Pattern, writes: usize, cells: u64, ranks: usize) -> Shape {
        let layout = Layout::blocks(cells, ranks);
        let (start, hot_percent) =
            if let Pattern::Storm(at) = pattern { (cells * at / 100, 30) } else { (0, 0) };
        Shape {
            spec: Spec::new(&layout, Op::Sum, Type::F64, 0, 0),
            layout,
            is_gather: false,
            hot: start..start + cells.div_ceil(1000),
            hot_percent,
            pattern,
            binades: 4,
            writes: writes..writes + 1,
            is_lopsided: false,
            counts: BTreeMap::new(),
            plan: None,
        }
    }

    pub fn of(scenario: &Scenario, round: Round) -> Shape {
        let mut shape = Shape::stored(scenario, round);
        let kind = scenario.has_steps.then(|| mix(mix(scenario.seed ^ 1) ^ round.0) % 4);
        let plan = match kind {
            Some(0 | 1) => Some(Plan::step(scenario, round, |other| Shape::stored(scenario, other).values())),
            _ if scenario.has_halos || kind == Some(2) => {
                Some(Plan::lone(scenario, round, shape.clone().values()))
            }
            _ => None,
        };
        if let Some(plan) = plan {
            return Shape { is_gather: false, plan: Some(plan.into()), ..shape };
        }
        shape.spec.is_unstored =
            !shape.is_gather && mix(mix(scenario.seed) ^ !round.0) % 100 < scenario.unstored_percent;
        shape
    }

    fn values(self) -> halos::Values {
        (self.spec, self.is_gather, Box::new(move |count, rng| self.with_values(vec![0; count], rng).bits))
    }

    fn stored(scenario: &Scenario, round: Round) -> Shape {
        let own = Shape::of_round(scenario, round);
        if !scenario.has_patterns {
            return own;
        }
        // Indices stay for some rounds, whose operations and values differ.
        let (lasting, Spec { op, ty, tag, fill, .. }) =
            (Shape::of_round(scenario, Round(round.0 / 10)), own.spec);
        let spec = match own.is_gather {
            true if lasting.spec.cells <= MOST_GATHERED_CELLS => Spec::of_gather(&lasting.layout, ty, tag),
            false if !op.takes_pairs() || lasting.spec.components == 2 => {
                Spec::new(&lasting.layout, op, ty, tag, fill)
            }
            _ => return lasting,
        };
        Shape { spec, is_gather: own.is_gather, binades: own.binades, ..lasting }
    }

    fn of_round(scenario: &Scenario, round: Round) -> Shape {
        let rng = &mut Rng::with_seed(mix(mix(scenario.seed) ^ round.0));
        let (size, writes) = (scenario.size(), scenario.writes);
        if scenario.inputs == Inputs::Shoreline {
            let hot = scenario.cells / 3..scenario.cells / 3 + scenario.cells / 1000;
            return Shape { hot, ..Shape::sum(Pattern::Storm(0), writes, scenario.cells, size) };
        }
        // Callers that are timed hardly think, and so make many more rounds.
        let large_one_in = if scenario.fault_mix.is_timed() { 12 } else { 2 };
        let is_brief = scenario.inputs == Inputs::BeyondBudget && !rng.one_in(large_one_in);
        let (most_cells, writes) = if is_brief { (1000, 60) } else { (scenario.cells, writes) };
        let is_gather = mix(mix(!scenario.seed) ^ round.0) % 100 < scenario.gather_percent;
        let most_cells = if is_gather { most_cells.min(MOST_GATHERED_CELLS) } else { most_cells };
        let is_large = matches!(scenario.inputs, Inputs::ManyBuckets | Inputs::BeyondBudget) && !is_brief;
        let cells = rng.u64(if is_large { most_cells * 3 / 4 } else { 1 }..=most_cells);
        let is_uneven = !is_large && rng.one_in(3);
        let layout = if is_uneven { uneven(rng, cells, size) } else { Layout::blocks(cells, size) };
        let layout = if scenario.grids && !rng.one_in(4) { grids::layout(rng, cells, size) } else { layout };
        let has_several = scenario.several_boxes && !rng.one_in(4);
        let layout = if has_several { grids::with_several_boxes(rng, cells, size) } else { layout };
        let cells = layout.cells();
        let layout = layout.with_components(if is_large { 1 } else { rng.pick(&[1, 1, 1, 1, 2, 3]) });
        let ty = rng.pick(&[Type::F64, Type::F64, Type::F32, Type::I32, Type::I64, Type::U32, Type::U64]);
        let op =
            rng.pick(&[Op::Sum, Op::Sum, Op::Max, Op::Min, if ty.is_float() { Op::Sum } else { Op::Or }]);
        let op = if scenario.more_operations { another_operation(rng, ty) } else { op };
        // A pattern's layout serves later rounds too, whatever their operations.
        let needs_pairs = op.takes_pairs() || (scenario.more_operations && scenario.has_patterns);
        let layout = if needs_pairs { layout.with_components(2) } else { layout };
        // Below 2^20 in either width, so never a NaN, whose bits need not survive.
        let fill = if rng.bool() { 0 } else { rng.u64(..1 << 20) };
        let start = rng.u64(..cells);
        let tag = rng.u64(..);
        Shape {
            spec: if is_gather {
                Spec::of_gather(&layout, ty, tag)
            } else {
                Spec::new(&layout, op, ty, tag, fill)
            },
            layout,
            is_gather,
            hot: start..cells.min(start + 1 + cells / rng.pick(&[4, 20, 1000])),
            hot_percent: rng.pick(if is_large { &[0, 0, 10, 30] } else { &[0, 30, 90, 100] }),
            pattern: Pattern::Calm,
            binades: rng.pick(&[1, 20, 200, 3000]),
            writes: if is_large { writes / 2 } else { 0 }..writes + 1,
            is_lopsided: scenario.inputs == Inputs::Lopsided,
            counts: BTreeMap::new(),
            plan: None,
        }
    }

    /// The same, but with so many writes for each rank that has a count.
    pub fn with_counts(&self, counts: BTreeMap<Rank, usize>) -> Shape {
        Shape { counts, ..self.clone() }
    }

    /// Whether the digits of the exact sums alone may exceed a merger's least room. It may have the longest, of up to two blocks.
    pub fn has_sums_beyond_the_bound<'a>(&self, batches: impl Iterator<Item = &'a Batch>) -> bool {
        const WORD_BYTES: u64 = 9;
        const LEAST_BYTES_A_VALUE: u64 = 25;
        if self.spec.op != Op::Sum || !self.spec.ty.is_float() || self.binades < 200 {
            return false;
        }
        let (digits, top) = if self.spec.ty == Type::F32 { (23, 255) } else { (52, 2047) };
        let (width, mut terms) = (u64::from(self.spec.components), Vec::new());
        for batch in batches {
            let values = batch.cells.iter().flat_map(|cell| cell * width..(cell + 1) * width);
            terms.extend(values.zip(batch.bits.iter().map(|bits| bits >> digits & top)));
        }
        terms.sort_unstable();
        let words = |all: &[(u64, u64)]| (all.len() as u64).min((all[all.len() - 1].1 - all[0].1) / 53 + 2);
        let mut sums = Vec::from_iter(terms.chunk_by(|a, b| a.0 == b.0).map(words));
        sums.sort_unstable();
        let block = self.layout.largest_block() * width;
        WORD_BYTES * sums.iter().rev().take(2 * block as usize).sum::<u64>() / LEAST_BYTES_A_VALUE > block
    }

    /// One rank's writes.
    pub fn draw(&self, rank: Rank, rng: &mut Rng) -> Batch {
        let count = rng.u64(self.writes.start as u64..self.writes.end as u64) as usize;
        let count = if self.is_lopsided && !rng.one_in(8) { count % 40 } else { count };
        let count = self.counts.get(&rank).copied().unwrap_or(count);
        let cell = |_| {
            let (percent, ranks) = (rng.u32(..100), self.layout.ranks());
            let range = match self.pattern {
                Pattern::Calm | Pattern::Storm(_) if percent < self.hot_percent => self.hot.clone(),
                Pattern::Calm | Pattern::Storm(_) => 0..self.spec.cells,
                _ if percent >= 5 => self.layout.block(rank.index()),
                Pattern::Halo => self.layout.block((rank.index() + rng.pick(&[1, ranks - 1])) % ranks),
                Pattern::Towards(hot) => self.layout.block(hot),
                Pattern::Bricks(nx, ny) => {
                    // A digit in base 3 for each axis. 13 would be straight home.
                    let way = (14 + rng.usize(..26)) % 27;
                    let step = |stride: usize, digit: usize, side: usize| {
                        (rank.index() / stride + side + digit % 3 - 1) % side * stride
                    };
                    self.layout.block(
                        step(1, way, nx) + step(nx, way / 3, ny) + step(nx * ny, way / 9, ranks / nx / ny),
                    )
                }
            };
            rng.u64(range)
        };
        let cells = (0..count).map(cell).collect();
        self.with_values(cells, rng)
    }

    /// Writes to these cells.
    pub fn with_values(&self, cells: Vec<u64>, rng: &mut Rng) -> Batch {
        let bits =
            (0..cells.len() * self.spec.components as usize).map(|at| self.component(at, rng)).collect();
        Batch { cells, bits, first_index: 0 }
    }

    /// One rank's block for a gather. Each call draws its own, so a value from any other shows.
    pub fn draw_block(&self, rank: Rank, rng: &mut Rng) -> Vec<u64> {
        let values = self.layout.block(rank.index()).count() * self.spec.components as usize;
        (0..values).map(|_| self.value(rng)).collect()
    }

    fn component(&self, at: usize, rng: &mut Rng) -> u64 {
        let (op, unused_bits) = (self.spec.op, 64 - 8 * self.spec.ty.bytes());
        match (op.takes_pairs(), at % 2) {
            // A small negative payload has the bits of a NaN.
            (true, 1) => ((rng.i64(..) >> rng.pick(&[0, 40, 62])) as u64) << unused_bits >> unused_bits,
            (true, _) if rng.bool() => rng.u64(..2),
            // Random words would soon leave no ones.
            _ if op == Op::And => !(1 << rng.u32(..64)) >> unused_bits,
            _ => self.value(rng),
        }
    }

    fn value(&self, rng: &mut Rng) -> u64 {
        let (digits, top): (u32, u64) = match self.spec.ty {
            Type::F32 => (23, 255),
            Type::F64 => (52, 2047),
            ty => return rng.u64(..) >> (64 - 8 * ty.bytes()) >> rng.pick(&[0, 0, 7, 28]),
        };
        let span = self.binades.min(top);
        let special = span == top && rng.one_in(64);
        let exponent = if special { rng.pick(&[0, top]) } else { (top - span) / 2 + rng.u64(..span) };
        // Short fractions make ties, and sums that cancel.
        let fraction = if rng.one_in(3) { rng.u64(..2) } else { rng.u64(..1 << digits) };
        (rng.u64(..2) * (top + 1) + exponent) << digits | fraction
    }
}

fn another_operation(rng: &mut Rng, ty: Type) -> Op {
    rng.pick(&[Op::MinLoc, Op::MaxLoc, Op::And, Op::Xor][..if ty.is_float() { 2 } else { 4 }])
}

fn uneven(rng: &mut Rng, cells: u64, ranks: usize) -> Layout {
    let cut = |_| if rng.one_in(4) { cells / 2 } else { rng.u64(..=cells) };
    let mut bounds: Vec<u64> = (1..ranks).map(cut).chain([0, cells]).collect();
    bounds.sort();
    Layout::ranges(bounds.windows(2).map(|pair| pair[0]..pair[1])).expect("sorted bounds make a layout")
}

/// A batch in the types in which a caller might hold it.
pub struct Loan {
    /// The judge has it too. What differs from it is copied, and the rest is lent as it is.
    batch: Arc<Batch>,
    cells: Column,
    values: Column,
    are_cells_signed: bool,
    ty: Type,
    /// Its count tells the lender whether the loan has been dropped.
    _receipt: Arc<()>,
}

/// A batch's cells or values, as they are lent.
enum Column {
    Narrow(Vec<u32>),
    Wide(Vec<u64>),
    Unchanged,
}

impl Column {
    fn of(numbers: &[u64], plus: u64, is_narrow: bool) -> Column {
        let numbers = numbers.iter().map(|number| number.wrapping_add(plus));
        match (is_narrow, plus) {
            (true, _) => Column::Narrow(numbers.map(|number| number as u32).collect()),
            (false, 0) => Column::Unchanged,
            (false, _) => Column::Wide(numbers.collect()),
        }
    }

    /// The indices that name `cells` in `layout`.
    fn of_cells(
        rng: &mut Rng,
        layout: &Layout,
        cells: &[u64],
        first: u64,
        [is_narrow, is_signed]: [bool; 2],
    ) -> Column {
        if !layout.is_grid() {
            return Column::of(cells, first, is_narrow);
        }
        let indices = grids::indices(rng, layout, cells, is_signed);
        match Column::of(&indices, first, is_narrow) {
            Column::Unchanged => Column::Wide(indices),
            changed => changed,
        }
    }

    fn lend<'a, T: Pod>(&'a self, original: &'a [u64]) -> &'a [T] {
        match self {
            Column::Narrow(numbers) => cast_slice(numbers),
            Column::Wide(numbers) => cast_slice(numbers),
            Column::Unchanged => cast_slice(original),
        }
    }
}

impl Loan {
    /// Also gives the batch back, with its first index.
    pub fn new(
        rng: &mut Rng,
        batch: Batch,
        (layout, ty): (&Layout, Type),
        receipt: Arc<()>,
    ) -> (Loan, Arc<Batch>) {
        let (batch, index_type) = (Arc::new(Batch { first_index: rng.u64(..2), ..batch }), rng.u32(..4));
        let are_cells_signed = index_type % 2 == 1;
        let cells = Column::of_cells(
            rng,
            layout,
            &batch.cells,
            batch.first_index,
            [index_type < 2, are_cells_signed],
        );
        let values = Column::of(&batch.bits, 0, ty.bytes() == 4);
        (Loan { batch: batch.clone(), cells, values, are_cells_signed, ty, _receipt: receipt }, batch)
    }
}

impl Input for Loan {
    fn writes(&self) -> Writes<'_> {
        let Batch { cells, bits, first_index } = &*self.batch;
        let cells = match (&self.cells, self.are_cells_signed) {
            (Column::Narrow(_), false) => Cells::U32(self.cells.lend(cells)),
            (Column::Narrow(_), true) => Cells::I32(self.cells.lend(cells)),
            (_, false) => Cells::U64(self.cells.lend(cells)),
            (_, true) => Cells::I64(self.cells.lend(cells)),
        };
        let values = match self.ty {
            Type::F32 => Values::F32(self.values.lend(bits)),
            Type::I32 => Values::I32(self.values.lend(bits)),
            Type::U32 => Values::U32(self.values.lend(bits)),
            Type::F64 => Values::F64(self.values.lend(bits)),
            Type::I64 => Values::I64(self.values.lend(bits)),
            Type::U64 => Values::U64(self.values.lend(bits)),
        };
        Writes { cells, values, first_index: *first_index }
    }
}
