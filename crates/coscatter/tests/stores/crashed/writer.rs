//! The program with which each release has written its folder here, as `crates/coscatter/examples/writer.rs`.
//!
//! It ran as `writer FOLDER 3 300 LIFE` for the lives 1, 2 and 3, with `--cfg names` from format 2 on, `--cfg grids`
//! from 4 and `--cfg marks` from 5. The second life closes, and the others crash. `answers` has what the last one read.
//! From 0.3 on, first write `fixture` into `FOLDER/job-id`, and keep only `answers` and the ranks' folders.

use coscatter::*;
use std::fmt::Write;

fn layout(kind: u64, cells: u64, ranks: u64) -> Layout {
    let bound = |rank: u64| cells * rank * rank / (ranks * ranks);
    match kind {
        1 | 5 => Layout::blocks(cells, ranks as usize).with_components(2),
        2 => Layout::blocks(cells, ranks as usize),
        3 => Layout::ranges((0..ranks).map(|rank| bound(rank)..bound(rank + 1))).unwrap(),
        #[cfg(grids)]
        4 => Layout::even_grid([10, cells / 10], [ranks as usize, 1], Order::Fortran).unwrap().periodic([true]).with_components(2),
        _ => unreachable!(),
    }
}

fn live(world: &World, cells: u64, life: u64) {
    let (rank, layout) = (world.rank() as u64, |kind| layout(kind, cells, world.size() as u64));
    let at = Vec::from_iter((0..cells / 2).map(|it| (it * it + 7 * life + rank) % cells));
    let pairs = || (0..2 * at.len() as u64).map(|it| ((it * 31 + rank) % 97) as f64 / (it as f64 + 0.3) - life as f64);
    world.scatter_with(&layout(1), Sum, &at, &Vec::from_iter(pairs()), Options::new().tag(1)).unwrap();
    world.scatter(&layout(2), Sum, &[cells + rank], &[1.0]).unwrap_err();
    let options = Options::new().tag(2).first_index(1).fill(-7.5_f32);
    world.scatter_with(&layout(2), Max, &[1 + rank, cells - life], &[0.1, rank as f32], options).unwrap();
    let values = Vec::from_iter(at.iter().map(|&it| life as i64 - (it * it) as i64));
    world.scatter_with(&layout(3), Min, &at, &values, Options::new().tag(3)).unwrap();
    #[cfg(grids)]
    {
        world.gather(&layout(3), &vec![rank; layout(3).block(world.rank()).count()], &at).unwrap();
        let points = Vec::from_iter(at.iter().flat_map(|&it| [it % 13, it / 10]));
        let located = Vec::from_iter(at.iter().flat_map(|&it| [((it + rank) % 5) as u32, rank as u32]));
        world.scatter_with(&layout(4), MinLoc, &points, &located, Options::new().tag(4)).unwrap();
        let options = Options::new().tag(5);
        #[cfg(marks)]
        let options = options.of_items(Item::Complex(Type::F64));
        world.scatter_with(&layout(5), Sum, &at, &Vec::from_iter(pairs().rev()), options).unwrap();
    }
}

/// A line for each kept round, and in it all values.
fn answers(world: &World, cells: u64) -> String {
    let mut text = String::new();
    for Commit { round, tag, .. } in world.kept() {
        let (layout, first) = (layout(tag, cells, world.size() as u64), u64::from(cfg!(names) && tag == 2));
        let all = Vec::from_iter((0..cells).flat_map(|it| if tag == 4 { vec![it % 10, it / 10] } else { vec![first + it] }));
        let values = match tag {
            2 => format!("{:?}", world.open::<f32>(round, &layout).unwrap().read(&all).unwrap()),
            3 => format!("{:?}", world.open::<i64>(round, &layout).unwrap().read(&all).unwrap()),
            4 => format!("{:?}", world.open::<u32>(round, &layout).unwrap().read(&all).unwrap()),
            _ => format!("{:?}", world.open::<f64>(round, &layout).unwrap().read(&all).unwrap()),
        };
        writeln!(text, "round {round}, tag {tag}, from {first}: {values}").unwrap();
    }
    text
}

fn main() {
    let arguments = Vec::from_iter(std::env::args());
    let (folder, key) = (std::path::Path::new(&arguments[1]), Key::random());
    let [size, cells, life] = [2, 3, 4].map(|at| arguments[at].parse::<u64>().unwrap());
    std::thread::scope(|scope| {
        for rank in 0..size as usize {
            let mut config = Config::default();
            (config.rank, config.size, config.host) = (rank, size as usize, Some(format!("host{}", rank % 3)));
            (config.seeds, config.key) = (vec!["127.0.0.1:14999".parse().unwrap()], Some(key.clone()));
            (config.store, config.keep) = (Some(folder.into()), 6);
            #[cfg(names)]
            (config.job = "fixture".into());
            scope.spawn(move || {
                let world = World::join(config).unwrap();
                live(&world, cells, life);
                if rank == 0 {
                    std::fs::write(folder.join("answers"), answers(&world, cells)).unwrap();
                    (life != 2).then(|| std::process::abort());
                }
                // The others wait here for the crash.
                world.close().unwrap();
            });
        }
    });
}
