//! Ghost cells and shared nodes. The simulator and the bindings' tests check their answers on many meshes.

use crate::harness::PATIENCE;
use crate::harness::threads::job;
use coscatter::{Error, Fault, FieldMut, Layout, Options, Order, Rank, Sum};
use std::sync::Barrier;
use std::time::Duration;

#[test]
fn a_halo_round_in_doubt_changes_no_field_until_it_is_resumed_and_then_only_once() {
    let barrier = Barrier::new(3);
    let counts = job(&[2, 1], |world| {
        let (halo, mut field) =
            (world.halo(&Layout::blocks(3, 3), [1], [true]).unwrap(), [1e17, 1.0, 16.0 - 1e17]);
        let (mut patience, mut commits, mut resumed) = (Duration::from_micros(10), 0, 0);
        for _ in 0..100 {
            let (before, others) =
                (field, (world.rank() != 1).then(|| halo.begin(Sum, [&mut field]).unwrap()));
            barrier.wait();
            let mut outcome = match others {
                Some(pending) => pending.wait([&mut field]),
                None => halo.deadline(patience).combine(Sum, [&mut field]),
            };
            if let Err(Error::InDoubt { .. }) = outcome {
                assert_eq!(field, before);
                assert!(matches!(halo.resume([&mut [0_i32; 3]]), Err(Error::Usage(_))));
                outcome = halo.resume([&mut field]);
                resumed += u32::from(outcome.is_ok());
            }
            // To give up too soon fails the round, so this homes in on the time between the vote and the outcome.
            patience = patience.mul_f64(if outcome.is_ok() { 0.8 } else { 1.3 });
            commits += u32::from(outcome.is_ok());
            assert!(
                outcome.err().is_none_or(|error| error.fault() == Some(&Fault::GaveUp { rank: Rank(1) }))
            );
            assert!(matches!(halo.resume([&mut field]), Err(Error::Usage(_))));
            assert_eq!((field[1], world.last_committed()), (f64::from(1 + 16 * commits), None));
        }
        println!("{resumed} of {commits} commits were resumed");
        commits
    });
    assert!(counts[0] > 0 && counts == [counts[0]; 3], "{counts:?}");
}

#[test]
fn a_strided_field_that_leaves_its_slice_fails_the_round_everywhere() {
    job(&[1, 1], |world| {
        let (nodes, mut values) = (world.shared(&[7_u32, 8]).unwrap(), [1, 2, 3, 4, 5]);
        let error = nodes.combine(Sum, [FieldMut::strided(&mut values, &[2, 2], &[3 + world.rank(), 1])]);
        assert!(matches!(error.unwrap_err().fault(), Some(Fault::BadInput { rank: Rank(1), .. })));
        nodes.combine(Sum, [FieldMut::strided(&mut values, &[2, 2], &[3, 1])]).unwrap();
        assert_eq!(values, [2, 4, 3, 8, 10]);
    });
}

#[test]
fn shared_nodes_with_the_same_counts_but_other_ids_are_a_mismatch() {
    job(&[2, 1], |world| {
        let both = [7_u32, 8].map(|id| world.shared(&[id]).unwrap());
        let error = both[world.rank() / 2].combine(Sum, [&mut [1]]).unwrap_err();
        assert!(matches!(error.fault(), Some(Fault::Mismatch { rank: Rank(2), .. })), "{error}");
    });
}

#[test]
fn a_merge_and_a_gather_take_the_inside_of_a_padded_array_in_either_order() {
    job(&[1, 1], |world| {
        for (order, strides) in [(Order::C, [3 * 8, 8, 1]), (Order::Fortran, [1, 4, 4 * 3])] {
            let grid = Layout::even_grid([4, 3, 4], [2, 1, 1], order).unwrap().with_components(2);
            let (cell, ghosts) = ([3 - 2 * world.rank(), 2, 1], [1, 0, 2]);
            let (mut padded, mut due, mut out) = (vec![1; 4 * 3 * 8 * 2], vec![1; 4 * 3 * 8 * 2], [0; 2]);
            world
                .scatter(&grid, Sum, &cell, &[5, 6])
                .unwrap()
                .merge_into_padded(&mut padded, ghosts)
                .unwrap();
            due[2 * (2 * strides[0] + 2 * strides[1] + 3 * strides[2])..][..2].copy_from_slice(&[6, 7]);
            let options = Options::new().ghosts(ghosts);
            world.gather_into(&grid, &padded, &cell, &mut out, options).unwrap();
            assert_eq!((&padded, out), (&due, [6, 7]));
            let error =
                world.gather_into(&grid, &padded[world.rank()..], &cell, &mut out, options).unwrap_err();
            assert!(matches!(error.fault(), Some(Fault::BadInput { rank: Rank(1), .. })));
        }
    });
}

#[test]
fn resume_gives_the_failure_of_a_refusal_and_of_a_begun_round_that_were_in_doubt() {
    let barrier = Barrier::new(2);
    job(&[1, 1], |world| {
        let (nodes, layout, is_early) =
            (world.shared(&[7]).unwrap(), Layout::blocks(2, 2), world.rank() == 1);
        let hasty = nodes.deadline(Duration::ZERO);
        let failure = |call: &dyn Fn() -> Error, dropped_rounds| {
            (!is_early).then(|| barrier.wait());
            (0..dropped_rounds).for_each(|_| drop(world.begin(&layout, Sum, [0], [1], Options::new())));
            if !is_early {
                return nodes.combine(Sum, [&mut [1]]).unwrap_err();
            }
            let doubt = call();
            barrier.wait();
            assert!(matches!(doubt, Error::InDoubt { .. }), "{doubt}");
            nodes.resume([&mut [1]]).unwrap_err()
        };
        let error = failure(&|| hasty.combine(Sum, [&mut [1, 1]]).unwrap_err(), 0);
        assert!(matches!(error.fault(), Some(Fault::BadInput { rank: Rank(1), .. })), "{error}");
        let error = failure(&|| hasty.begin(Sum, [&mut [1]]).unwrap().wait([&mut [1]]).unwrap_err(), 3);
        assert_eq!(error.fault(), Some(&Fault::GaveUp { rank: Rank(1) }), "{error}");
    });
}

#[test]
fn a_commit_outlasts_a_wait_with_unfit_fields_and_a_call_that_is_turned_away() {
    job(&[1, 1], |world| {
        let (nodes, mut field) = (world.shared(&[7]).unwrap(), [1]);
        let pending = nodes.begin(Sum, [&mut field]).unwrap();
        assert!(pending.ready_within(PATIENCE));
        assert!(matches!(pending.wait([&mut [1.0]]), Err(Error::Usage(_))));
        let writes = world.accumulate::<f64>(&Layout::blocks(2, 2), Sum, Options::new()).unwrap();
        assert!(matches!(nodes.combine(Sum, [&mut field]), Err(Error::Usage(_))));
        assert!(matches!(nodes.begin(Sum, [&mut field]), Err(Error::Usage(_))));
        nodes.resume([&mut field]).unwrap();
        assert_eq!(field, [2]);
        writes.finish().unwrap();
    });
}

#[test]
fn an_empty_box_has_no_ghosts_and_a_flat_field_of_such_boxes_no_items() {
    job(&[1, 1], |world| {
        let boxes = [[[0..2, 0..1], [2..2, 0..1]], [[2..2, 0..1], [0..0, 0..0]]];
        let grid = Layout::from_boxes([2, 1], boxes, Order::C, false).unwrap();
        let halo = world.halo(&grid, [1, 0], [true; 2]).unwrap();
        let mut field = vec![1; [4, 0][world.rank()]];
        let error = halo.combine(Sum, [&mut field, &mut vec![1; [2, 0][world.rank()]]]).unwrap_err();
        assert!(error.fault().is_some() && error.to_string().contains("an empty box"), "{error}");
        halo.combine(Sum, [&mut field]).unwrap();
        world.scatter(&grid, Sum, &[1, 0], &[5]).unwrap().merge_into_padded(&mut field, [1, 0]).unwrap();
        assert_eq!(field, [1, 2, 12, 1][..field.len()]);
    });
}

#[test]
fn an_empty_box_may_be_padded_while_its_ghosts_hold_no_term() {
    job(&[1, 1], |world| {
        let halo = world.halo(&Layout::blocks(1, 2), [1], [true]).unwrap();
        let mut field = [vec![1.0, 2.0, 4.0], vec![0.0, -0.0]][world.rank()].clone();
        halo.combine(Sum, [&mut field]).unwrap();
        halo.fill([&mut field]).unwrap();
        assert_eq!(field, [&[7.0; 3][..], &[0.0; 2]][world.rank()]);
        field[1] = 1.0;
        let error = halo.combine(Sum, [&mut field]).unwrap_err();
        assert!(error.fault().is_some() && error.to_string().contains("an empty box"), "{error}");

        let boxes = [[[0..0, 0..1], [0..1, 0..1]], [[1..1, 0..1], [1..1, 0..1]]];
        let grid = Layout::from_boxes([1, 1], boxes, Order::C, false).unwrap();
        let mut flat = [vec![0, 0, 1, 2, 4], vec![0; 4]][world.rank()].clone();
        world.halo(&grid, [1, 0], [true; 2]).unwrap().combine(Sum, [&mut flat]).unwrap();
        assert_eq!(flat[3], [7, 0][world.rank()]);
    });
}

#[test]
fn as_many_flat_fields_as_empty_boxes_count_as_whole_fields() {
    let results = job(&[1, 1], |world| {
        let boxes = [[[0..1, 0..1], [1..2, 0..1]], [[0..0, 0..0], [0..0, 0..0]]];
        let grid = Layout::from_boxes([2, 1], boxes, Order::C, false).unwrap();
        let mut fields = vec![vec![1; [6, 0][world.rank()]]; 2];
        world.halo(&grid, [1, 0], [true; 2]).unwrap().fill(&mut fields)
    });
    results.into_iter().for_each(|result| drop(result.unwrap()));
}

#[test]
fn a_rank_without_items_takes_the_number_and_type_of_the_fields_from_the_others_but_no_more() {
    job(&[1, 1], |world| {
        let boxes = [[[0..0, 0..0], [0..0, 0..0]], [[0..1, 0..1], [1..2, 0..1]]];
        let grid = Layout::from_boxes([2, 1], boxes, Order::C, false).unwrap();
        let halo = world.halo(&grid, [1, 0], [true; 2]).unwrap();
        for count in [1, 2, 2, 3, 1] {
            let (mut fields, mut empty) = (vec![vec![1; 6]; count], vec![Vec::<f64>::new(); 2]);
            if world.rank() == 0 {
                halo.begin(Sum, &mut empty).unwrap().wait(&mut empty).unwrap();
            } else {
                halo.combine(Sum, &mut fields).unwrap();
                assert_eq!(fields, vec![[1, 3, 1, 1, 3, 1]; count]);
            }
        }
        let mut field = vec![1; 6 * world.rank()];
        let error = halo.combine([Sum, coscatter::Max][world.rank()], [&mut field]).unwrap_err();
        assert!(matches!(error.fault(), Some(coscatter::Fault::Mismatch { .. })), "{error}");
    });
}

#[test]
fn a_padded_empty_box_that_could_be_a_second_field_is_refused() {
    job(&[1], |world| {
        let grid = Layout::from_boxes([1, 2], [[[0..1, 0..2], [0..0, 0..4]]], Order::C, false).unwrap();
        let halo = world.halo(&grid, [1, 1], [true; 2]).unwrap();
        let error = halo.fill(&mut vec![vec![0; 12]; 2]).unwrap_err();
        assert!(error.to_string().contains("fit both"), "{error}");
        halo.fill([&mut vec![0; 12], &mut Vec::new()]).unwrap();
        halo.fill(&mut vec![vec![0; 24]; 2]).unwrap();
    });
}
