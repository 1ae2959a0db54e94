//! Exchanges of records, allgathers and broadcasts. The simulator checks them on many shapes and under faults.

use crate::harness::threads::{job, job_with};
use coscatter::{Config, Durability, Error, Fault, Layout, Rank, Result, Round, Sum, World};
use coscatter_base::mix;
use std::sync::Barrier;
use std::time::Duration;

/// The records of a rank, and where they go: anywhere, but a third to rank 1.
fn given(rank: usize, size: usize, count: usize) -> (Vec<usize>, Vec<[u32; 3]>) {
    let record = |at: usize| {
        let bits = mix((at << 16 | rank) as u64) as usize;
        (
            if bits.is_multiple_of(3) { 1 % size } else { (bits >> 8) % size },
            [rank as u32, at as u32, bits as u32],
        )
    };
    (0..count * (rank % 3)).map(record).unzip()
}

fn moves_all_kinds(world: &World, count: usize) {
    let (me, size) = (world.rank(), world.size());
    let all = Vec::from_iter((0..size).map(|rank| given(rank, size, count)));
    let due = |(ranks, items): &(Vec<usize>, Vec<_>)| {
        Vec::from_iter(ranks.iter().zip(items).filter(|it| *it.0 == me).map(|it| *it.1))
    };
    let due = Vec::from_iter(all.iter().map(due));
    let arrived = world.exchange(&all[me].0, &all[me].1).unwrap();
    assert!(
        arrived[..] == due.concat()
            && arrived.counts().iter().map(|&it| it as usize).eq(due.iter().map(Vec::len))
    );

    let gathered = world.allgather(&all[me].1).unwrap();
    assert!(gathered.iter().eq(all.iter().flat_map(|it| &it.1)));
    assert!(gathered.counts().iter().map(|&it| it as usize).eq(all.iter().map(|it| it.1.len())));

    let (root, data) = (size - 1, given(2, size, count).1);
    let mut copy = if me == root { data.clone() } else { vec![[9; 3]; data.len()] };
    world.broadcast(root, &mut copy).unwrap();
    assert!(copy == data);
}

#[test]
fn records_of_any_number_arrive_in_the_order_of_their_senders_alone_and_in_a_step() {
    for hosts in [&[1][..], &[3, 1, 2]] {
        job(hosts, |world| {
            for (nth, count) in [0, 5, 300_000].into_iter().enumerate() {
                moves_all_kinds(world, count);
                let step = world.step().unwrap();
                moves_all_kinds(world, count);
                step.commit().unwrap();
                assert_eq!(world.status().unwrap().decided, Round(4 * (nth as u64 + 1)));
            }
            assert_eq!(world.last_committed(), None);
        });
    }
}

#[test]
fn among_many_ranks_the_counts_go_by_a_census() {
    let small = |config: &mut Config| (config.budget_bytes, config.durability) = (16 << 20, Durability::Bare);
    job_with(&[7; 5], small, |world| [1, 2000].map(|count| moves_all_kinds(world, count)));
}

#[test]
fn an_exchange_among_neighbours_waits_only_for_those_and_takes_no_other_rank() {
    let barrier = Barrier::new(2);
    job(&[2, 2], |world| {
        let (halo, me) = (world.halo(&Layout::blocks(4, 4), [1], [true]).unwrap(), world.rank());
        let (near, step) = (world.records().among(&halo), world.step().unwrap());
        (me == 2).then(|| barrier.wait());
        let arrived = near.exchange(&[(me + 1) % 4, me], &[me as u8, 9]).unwrap();
        (me == 0).then(|| (assert_eq!(arrived[..], [9, 3]), barrier.wait()));
        step.commit().unwrap();

        let error = near.exchange(&[if me == 1 { 3 } else { me }], &[0.5]).unwrap_err().to_string();
        assert!(error.contains("rank 1") && error.contains("rank 3, which is not its neighbour"), "{error}");
    });
}

#[test]
fn bad_input_and_calls_that_differ_fail_everywhere_and_name_the_rank() {
    type Call = fn(&World) -> Result<()>;
    let exchange: Call = |world| world.exchange(&[1], &[7_u32]).map(drop);
    let broadcast: Call = |world| world.broadcast(1, &mut [7_u32; 100_000]);
    let allgather: Call = |world| world.allgather(&[7_u32]).map(drop);
    let cases: [(Call, Call, &str); 12] = [
        (exchange, |world| world.exchange(&[0, 5], &[7_u32; 2]).map(drop), "record 1 (from 0) is for rank 5"),
        (exchange, |world| world.exchange(&[-1], &[7_u32]).map(drop), "rank -1"),
        (exchange, |world| world.exchange(&[0], &[7_u32; 2]).map(drop), "1 ranks for 2 records"),
        (exchange, |world| world.exchange(&[0], &[()]).map(drop), "at least one byte"),
        (exchange, |world| world.exchange(&[0], &[7_u64]).map(drop), "records of 8 bytes"),
        (exchange, |world| world.records().tag(3).exchange(&[0], &[7_u32]).map(drop), "Tag"),
        (exchange, allgather, "allgather"),
        (allgather, broadcast, "broadcast"),
        (allgather, |world| world.allreduce(Sum, &[1]).map(drop), "allreduce"),
        (broadcast, |world| world.broadcast(5, &mut [7_u32]), "no rank 5"),
        (broadcast, |world| world.broadcast(1, &mut [7_u32]), "of 4 bytes"),
        (broadcast, |world| world.broadcast(3, &mut [7_u32; 100_000]), "from rank 3"),
    ];
    let faults = job(&[2, 2, 1], |world| {
        let mut faults = Vec::new();
        for (odd, is_in_step) in
            [0, 1, 3, 4].into_iter().flat_map(|odd| [(Rank(odd), false), (Rank(odd), true)])
        {
            for (usual, mistake, words) in cases {
                let step = is_in_step.then(|| world.step().unwrap());
                let made = if world.rank() == odd.index() { mistake(world) } else { usual(world) };
                let error = step.map_or(made, |step| step.commit().map(drop)).unwrap_err();
                assert_eq!(matches!(error, Error::StepFailed { .. }), is_in_step, "{error}");
                let fault = error.cause().unwrap().clone();
                let is_named = match &fault {
                    Fault::Mismatch { rank, other, .. } => *rank == odd || (is_in_step && *other == odd),
                    other => matches!(other, Fault::BadInput { rank, .. } if *rank == odd),
                };
                // In a step, the first letter that is not answered may be found by a rank that has gone on.
                let is_told = fault.to_string().contains(words)
                    || (is_in_step && matches!(fault, Fault::Mismatch { .. }));
                assert!(is_named && is_told, "{words}: {fault}");
                faults.push(fault);
            }
        }
        moves_all_kinds(world, 5);
        faults
    });
    assert!(faults.iter().all(|it| *it == faults[0]));
}

#[test]
fn a_call_that_is_given_up_lets_go_of_its_records_and_fails_everywhere() {
    let barrier = Barrier::new(2);
    job(&[1, 1], |world| {
        let (ranks, items) = (vec![1 - world.rank(); 1 << 20], vec![world.rank() as u64; 1 << 20]);
        if world.rank() == 0 {
            let doubt =
                world.records().deadline(Duration::from_millis(300)).exchange(&ranks, &items).unwrap_err();
            assert!(
                matches!(&doubt, Error::InDoubt { waiting_for, .. } if waiting_for == &[Rank(1)]),
                "{doubt}"
            );
        }
        barrier.wait();
        assert_eq!(
            world.exchange(&ranks, &items).unwrap_err().fault(),
            Some(&Fault::GaveUp { rank: Rank(0) })
        );
        assert!(world.exchange(&ranks, &items).unwrap()[..] == [1 - world.rank() as u64; 1].repeat(1 << 20));
    });
}

#[test]
fn an_exchange_that_is_in_doubt_and_then_commits_gives_its_records_when_it_is_made_again() {
    let barrier = Barrier::new(2);
    // Rank 3 has all its records and has voted, while rank 1 is late.
    job(&[1; 4], |world| {
        let (halo, me) = (world.halo(&Layout::blocks(4, 4), [1], [true]).unwrap(), world.rank());
        let (near, next) = (world.records().among(&halo), [(me + 1) % 4]);
        if me == 3 {
            let doubt = near.deadline(Duration::from_secs(5)).exchange(&next, &[me]).unwrap_err();
            assert!(matches!(doubt, Error::InDoubt { round: Round(1), .. }), "{doubt}");
        }
        (me % 2 == 1).then(|| barrier.wait());
        assert_eq!(near.exchange(&next, &[me]).unwrap()[..], [(me + 3) % 4]);
        assert_eq!(near.exchange(&next, &[10 + me]).unwrap()[..], [10 + (me + 3) % 4]);
    });
}
