//! A value keeps its own payload on every way through a round, and the least payload wins a tie.

use crate::harness::reference::{Value, assert_same, bits, noise, skewed_cells};
use crate::harness::threads::{job, job_with};
use coscatter::{
    BadInput, Config, Fault, Layout, Located, Max, MaxLoc, Min, MinLoc, Op, Options, Policy, Round,
    Scattered, Stats, World,
};
use std::collections::BTreeMap;

/// The bits of the pair that wins. As floats, many payloads would be NaNs.
fn winner<T: Value<Payload: Ord>>(op: Op, pairs: &[Located<T>]) -> [u64; 2] {
    let plain = if op == MinLoc { Min } else { Max };
    let best = T::combine(plain, &Vec::from_iter(pairs.iter().map(|pair| pair.value)));
    let ties = pairs.iter().filter(|pair| T::combine(plain, &[pair.value]).bits() == best.bits());
    let payload = ties.map(|pair| pair.payload).min().unwrap_or_else(|| greatest::<T>());
    [best.bits(), bytemuck::cast::<_, T>(payload).bits()]
}

fn greatest<T: Value>() -> T::Payload {
    bytemuck::cast(T::from_raw(u64::MAX >> (65 - 8 * size_of::<T>())))
}

fn pair<T: Value>(seed: u64) -> Located<T> {
    let payload = noise((seed, "payload")) as i64 >> [0, 40, 62][seed as usize % 3];
    Located { value: T::awkward(seed), payload: bytemuck::cast(T::from_raw(payload as u64)) }
}

/// All ranks' writes, and what they must give.
struct Case<T: Value> {
    op: Op,
    layout: Layout,
    cells: Vec<u64>,
    pairs: Vec<Located<T>>,
    /// By the number of the pair in the array.
    winners: BTreeMap<u64, [u64; 2]>,
    pattern_rounds: usize,
}

impl<T: Value<Payload: Ord>> Case<T> {
    fn new(op: Op, layout: Layout, cells: Vec<u64>) -> Case<T> {
        let k = layout.components() as usize / 2;
        let pairs = Vec::from_iter((0..cells.len() * k).map(|at| pair::<T>(noise(at))));
        let mut aimed = BTreeMap::<_, Vec<_>>::new();
        for (at, &pair) in pairs.iter().enumerate() {
            aimed.entry(cells[at / k] * k as u64 + (at % k) as u64).or_default().push(pair);
        }
        let winners = aimed.into_iter().map(|(at, pairs)| (at, winner(op, &pairs))).collect();
        Case { op, layout, cells, pairs, winners, pattern_rounds: 2 }
    }

    fn scatter(&self, world: &World) -> Stats {
        let bound = |rank: usize| self.cells.len() * rank / world.size();
        let (start, end, k) =
            (bound(world.rank()), bound(world.rank() + 1), self.pairs.len() / self.cells.len());
        let values = Located::flat(&self.pairs[k * start..k * end]);
        let result = world.scatter(&self.layout, self.op, &self.cells[start..end], values).unwrap();
        self.check(&result);
        // A pattern's first round fills its dictionary, and the second sends values alone.
        let pattern = world.pattern(&self.layout, &self.cells[start..end]).unwrap();
        (0..self.pattern_rounds).for_each(|_| self.check(&pattern.scatter(self.op, values).unwrap()));
        result.stats().clone()
    }

    fn check(&self, result: &Scattered<T>) {
        let (k, what) = (u64::from(self.layout.components() / 2), format!("{:?} of {:?}", self.op, T::TYPE));
        let untouched = winner::<T>(self.op, &[]);
        let expected = |at: u64| *self.winners.get(&at).unwrap_or(&untouched);
        let places = k * result.local_cells().start..k * result.local_cells().end;

        let touched =
            self.winners.range(places.clone()).flat_map(|(at, pair)| pair.map(|bits| (at / k, bits)));
        assert!(result.touched().map(|(cell, value)| (cell, value.bits())).eq(touched), "{what}");
        let asked = self.cells.iter().take(500).flat_map(|&cell| [cell, (cell + 1) % self.layout.cells()]);
        let (asked, of_cell) =
            (Vec::from_iter(asked), |&cell: &u64| (k * cell..k * cell + k).flat_map(expected));
        assert_same(
            &bits(&result.read(&asked).unwrap()),
            &Vec::from_iter(asked.iter().flat_map(of_cell)),
            &what,
        );
        if self.layout.cells() > 1 << 24 {
            return;
        }
        let mut mine = Vec::from_iter(places.clone().map(|at| pair::<T>(noise((at, "mine")))));
        let (before, local) = (mine.clone(), Located::pairs(result.local()));
        result.merge_into(Located::flat_mut(&mut mine)).unwrap();
        let merged = places.clone().zip(before).zip(local).flat_map(|((at, old), &new)| {
            let kept = || bits(Located::flat(&[old])).try_into().unwrap();
            if self.winners.contains_key(&at) { winner(self.op, &[old, new]) } else { kept() }
        });
        assert_same(&bits(result.local()), &Vec::from_iter(places.flat_map(expected)), &what);
        assert_same(&bits(Located::flat(&mine)), &Vec::from_iter(merged), &what);
    }
}

fn skewed<T: Value<Payload: Ord>>(op: Op, layout: Layout, writes: usize) -> Case<T> {
    let cells = skewed_cells(1, writes, layout.cells());
    Case::new(op, layout, cells)
}

#[test]
fn pairs_of_every_type_give_the_sequential_winner_in_cells_of_one_pair_or_several() {
    job(&[2, 1], |world| {
        let uneven = Layout::ranges([0..77, 77..77, 77..1001]).unwrap().with_components(6);
        for (op, layout) in [(MinLoc, Layout::blocks(3001, 3).with_components(2)), (MaxLoc, uneven)] {
            for writes in [7, 4001] {
                skewed::<f32>(op, layout.clone(), writes).scatter(world);
                skewed::<f64>(op, layout.clone(), writes).scatter(world);
                skewed::<i32>(op, layout.clone(), writes).scatter(world);
                skewed::<i64>(op, layout.clone(), writes).scatter(world);
                skewed::<u32>(op, layout.clone(), writes).scatter(world);
                skewed::<u64>(op, layout.clone(), writes).scatter(world);
            }
        }
    });
}

/// Runs a case on two hosts under a small budget, and gives the counts of all ranks.
fn counts<T: Value<Payload: Ord>>(policy: Policy, case: &Case<T>) -> Vec<Stats> {
    let adjust = |it: &mut Config| (it.policy, it.budget_bytes) = (policy, 9 << 20);
    job_with(&[2, 1], adjust, |world| case.scatter(world))
}

#[test]
fn pairs_stay_whole_in_several_passes_and_in_buckets_that_a_plan_has_cut() {
    let case = skewed::<f64>(MinLoc, Layout::blocks(300_001, 3).with_components(2), 600_001);
    for policy in [Policy::Adaptive, Policy::Direct, Policy::Dealt] {
        let stats = counts(policy, &case);
        assert!(stats.iter().all(|it| it.passes > 1), "{stats:?}");
        assert!(policy != Policy::Dealt || stats.iter().any(|it| it.entries_forwarded > 0), "{stats:?}");
    }
}

#[test]
fn pairs_stay_whole_when_hot_cells_overflow_the_pool_and_stream() {
    let cells = (0..600_001).map(|at| 40_001 + noise(at) % 3001).collect();
    let case = Case::<f32>::new(MaxLoc, Layout::blocks(90_001, 3).with_components(2), cells);
    let stats = counts(Policy::Adaptive, &case);
    // Rank 1 owns those cells, and needs no pool for them.
    assert!(stats.iter().map(|it| it.entries_streamed > 0).eq([true, false, true]), "{stats:?}");
}

#[test]
fn pairs_stay_whole_when_they_are_partitioned_twice() {
    let cells = (0..300_001).map(|at| noise(at) % 7_000_001).collect();
    let case = Case::<f64>::new(MinLoc, Layout::blocks(7_000_001, 6).with_components(2), cells);
    let adjust = |it: &mut Config| (it.links, it.budget_bytes) = (Some(coscatter::LinkSpeed::Fast), 32 << 20);
    let stats = job_with(&[2, 1, 3], adjust, |world| case.scatter(world));
    assert_eq!(stats.iter().map(|it| it.entries_sorted).sum::<u64>(), 2 * 300_001, "{stats:?}");
}

#[test]
fn pairs_stay_whole_in_a_sparse_array_whose_writes_are_sorted() {
    // Lone cells that repeat a few times, so many that their lists split. And clusters of tiles that share a bin of the sort.
    let cell = |at: u64| match noise(at) {
        bits if at.is_multiple_of(2) => noise(bits % 5000) >> (24 + bits % 2 * 10),
        bits => ((bits % 40) << 34) + (((bits >> 8) % 30) << 15) + (bits >> 20) % 3,
    };
    let layout = Layout::blocks(1 << 40, 3).with_components(2);
    let stats = counts(Policy::Adaptive, &Case::<f64>::new(MinLoc, layout, (0..30_001).map(cell).collect()));
    assert!(stats.iter().all(|it| it.entries_sorted > 0), "{stats:?}");
}

#[test]
fn pairs_can_be_made_on_demand_and_gathered_with_all_their_bits() {
    fn check<T: Value<Payload: Ord>>(op: Op, writes: usize) {
        let case = skewed::<T>(op, Layout::blocks(50_001, 3).with_components(2), 3 * writes);
        let adjust = |it: &mut Config| it.budget_bytes = 9 << 20;
        job_with(&[2, 1], adjust, |world| {
            let (cells, pairs) = (&case.cells[world.rank() * writes..], &case.pairs[world.rank() * writes..]);
            let result = world.scatter_from(&case.layout, op, writes, |range, out| {
                out.extend(&cells[range.clone()], Located::flat(&pairs[range]));
                Ok::<(), String>(())
            });
            let (result, asked) = (result.unwrap(), &cells[..writes]);
            case.check(&result);
            let gathered = world.gather(&case.layout, result.local(), asked).unwrap();
            assert_same(
                &bits(&gathered),
                &Vec::from_iter(asked.iter().flat_map(|cell| case.winners[cell])),
                "a gather",
            );
        });
    }
    check::<f32>(MaxLoc, 1001);
    check::<f64>(MinLoc, 150_001);
}

#[test]
fn pairs_can_be_opened_after_a_restart_with_an_empty_disk() {
    let (store, layout) = (tempfile::tempdir().unwrap(), Layout::blocks(70_001, 3).with_components(2));
    let adjust = |config: &mut Config| config.store = Some(store.path().into());
    let (wide, narrow) =
        (skewed::<f64>(MinLoc, layout.clone(), 50_001), skewed::<f32>(MaxLoc, layout.clone(), 301));
    let (wide, narrow) = (Case { pattern_rounds: 0, ..wide }, Case { pattern_rounds: 0, ..narrow });
    job_with(&[1, 1, 1], adjust, |world| (wide.scatter(world), narrow.scatter(world)));
    std::fs::remove_dir_all(store.path().join("rank-1")).unwrap();
    job_with(&[1, 1, 1], adjust, |world| {
        wide.check(&world.open(Round(1), &layout).unwrap());
        narrow.check(&world.open(Round(2), &layout).unwrap());
    });
}

#[test]
fn a_fill_is_the_value_of_untouched_pairs_and_an_odd_number_of_components_is_bad_input() {
    job(&[1, 1], |world| {
        // Zero is the fill that fresh pages have already, but not as a payload.
        let layout = Layout::blocks(1 << 20, 2).with_components(2);
        let result = world.scatter_with(&layout, MinLoc, &[1], &[5_i64, -1], Options::new().fill(0)).unwrap();
        assert_eq!(result.read(&[0, 1]).unwrap(), [0, i64::MAX, 5, -1]);
        assert_eq!(result.local()[4..6], [0, i64::MAX]);

        let error = world.scatter(&layout.with_components(3), MinLoc, &[1], &[1, 2, 3]).unwrap_err();
        let unpaired = BadInput::Unpaired { components: 3 };
        assert!(matches!(error.fault(), Some(Fault::BadInput { what, .. }) if *what == unpaired), "{error}");
    });
}
