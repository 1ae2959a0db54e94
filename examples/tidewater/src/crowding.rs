//! The skew of one step's writes, from the number of particles over each cell.

use coscatter::Layout;
use std::cmp::Reverse;

/// The hot cells are the most crowded, and just under one in so many.
const HOT_RATIO: usize = 1000;

pub fn print(crowds: &[u32], grid: &Layout) {
    let mut cells: Vec<i64> = (0..crowds.len() as i64).collect();
    let (hot, ranks, columns) = ((crowds.len() - 1) / HOT_RATIO, grid.ranks(), grid.shape()[1] as i64);
    cells.select_nth_unstable_by_key(hot, |&cell| Reverse(crowds[cell as usize]));
    let mut by_owner = vec![0; ranks];
    for &cell in &cells[..hot] {
        let owner = grid.cell_at([cell / columns, cell % columns]).and_then(|cell| grid.owner(cell));
        by_owner[owner.expect("a cell of the grid")] += u64::from(crowds[cell as usize]);
    }
    by_owner.sort_unstable_by_key(|&writes| Reverse(writes));
    let (on_hot, on_all) =
        (by_owner.iter().sum::<u64>(), crowds.iter().map(|&it| u64::from(it)).sum::<u64>());
    let has_most = |&owners: &usize| by_owner[..owners].iter().sum::<u64>() * 10 >= on_hot * 9;
    println!(
        "skew: {:.1}% of the last step's {on_all} writes hit {hot} of {} cells (under 0.1%); \
         {} of {ranks} ranks own nine tenths of those",
        100.0 * on_hot as f64 / on_all.max(1) as f64,
        crowds.len(),
        (1..ranks).find(has_most).unwrap_or(ranks),
    );
}
