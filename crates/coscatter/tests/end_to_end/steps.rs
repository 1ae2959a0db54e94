//! Steps. The simulator checks their values on many meshes and under faults.

use crate::harness::threads::job;
use coscatter::{
    Error, Fault, Halo, Layout, Max, MaxLoc, Min, Options, Rank, Result, Round, Sum, World, Xor,
};
use coscatter_base::mix;
use std::sync::Barrier;
use std::time::Duration;

/// Each rank has one cell, between those of its two neighbours.
fn ring(world: &World) -> Halo {
    world.halo(&Layout::blocks(world.size() as u64, world.size()), [1], [true]).unwrap()
}

fn fault_of<T: std::fmt::Debug>(result: Result<T>) -> Fault {
    match result {
        Err(Error::StepFailed { fault, .. }) => fault,
        other => panic!("{other:?} is no failed step"),
    }
}

#[test]
fn a_step_of_many_calls_is_one_round_and_gives_each_its_values_at_once() {
    job(&[2, 2, 1], |world| {
        let (halo, me, step) = (ring(world), world.rank() as i64, world.step().unwrap());
        for time in 0..50 {
            let mut field = [-1, 10 * time + me, -1];
            halo.fill([&mut field]).unwrap();
            assert_eq!(field.map(|it| it - 10 * time), [(me + 4) % 5, me, (me + 1) % 5]);
            halo.combine(Sum, [&mut field]).unwrap();
            assert_eq!(world.allreduce(Sum, &field[1..2]).unwrap(), [3 * (50 * time + 10)]);
        }
        assert_eq!(world.status().unwrap().decided, Round(0));
        step.commit().unwrap();
        world.step().unwrap().commit().unwrap();
        assert_eq!((world.status().unwrap().decided, world.last_committed()), (Round(2), None));
    });
}

#[test]
fn a_call_in_a_step_waits_only_for_its_neighbours() {
    let barrier = Barrier::new(2);
    job(&[2, 2], |world| {
        let (halo, mut field, step) = (ring(world), [0, world.rank() as u32, 0], world.step().unwrap());
        (world.rank() == 2).then(|| barrier.wait());
        halo.fill([&mut field]).unwrap();
        (world.rank() == 0).then(|| (assert_eq!(field, [3, 0, 1]), barrier.wait()));
        step.commit().unwrap();
    });
}

#[test]
fn an_allreduce_in_a_step_has_the_bits_of_one_outside() {
    for hosts in [&[1][..], &[3, 1, 2]] {
        job(hosts, |world| {
            let rare = [f64::MAX, -f64::MAX, f64::INFINITY, -0.0, -f64::NAN, 5e-324];
            let value = |at: u64| match mix(at << 8 | world.rank() as u64) {
                it if at.is_multiple_of(3) => rare[it as usize % rare.len()],
                it => f64::from_bits(it),
            };
            // The longest has letters of many parts.
            for (op, count) in [(Sum, 0), (Sum, 300_000), (Max, 100), (Min, 100), (MaxLoc, 100)] {
                let doubles = Vec::from_iter((0..count).map(value));
                let singles =
                    Vec::from_iter(doubles.iter().map(|it| f32::from_bits((it.to_bits() >> 32) as u32)));
                let both =
                    || {
                        let doubles = world.allreduce(op, &doubles).unwrap().into_iter().map(f64::to_bits);
                        Vec::from_iter(doubles.chain(
                            world.allreduce(op, &singles).unwrap().iter().map(|it| it.to_bits().into()),
                        ))
                    };
                let (due, step) = (both(), world.step().unwrap());
                assert!(both() == due, "{op:?}");
                step.commit().unwrap();
            }
        });
    }
}

#[test]
fn a_halo_far_beyond_the_window_comes_whole_in_a_step_and_alone() {
    const ROW: usize = 700_000;
    job(&[2, 1], |world| {
        let grid = Layout::even_grid([3, ROW as u64], [3, 1], coscatter::Order::C).unwrap();
        let halo = world.halo(&grid, [1, 0], [true, false]).unwrap();
        let row =
            |rank: usize, time: usize| (0..ROW).map(move |at| mix((at << 8 | (rank % 3) << 2 | time) as u64));
        for time in 0..2 {
            let step = (time == 0).then(|| world.step().unwrap());
            let mut field = Vec::from_iter((0..3).flat_map(|_| row(world.rank(), time)));
            halo.fill([&mut field]).unwrap();
            assert!(field.into_iter().eq((2..5).flat_map(|nth| row(world.rank() + nth, time))));
            step.map(|step| step.commit().unwrap());
        }
    });
}

#[test]
fn calls_that_differ_fail_the_step_everywhere_and_name_the_odd_rank() {
    type Mistake = fn(&World, &Halo) -> Result<()>;
    fn usual(world: &World, halo: &Halo) -> Result<()> {
        halo.combine(Sum, [&mut [1; 3]]).and_then(|_| world.allreduce(Sum, &[1]).map(drop))
    }
    let mistakes: [(&str, Mistake); 8] = [
        ("halo Max", |_, halo| halo.combine(Max, [&mut [1; 3]]).map(drop)),
        ("U64", |_, halo| halo.combine(Sum, [&mut [1_u64; 3]]).map(drop)),
        ("Tag", |_, halo| halo.tag(7).combine(Sum, [&mut [1; 3]]).map(drop)),
        ("step of 0 call", |_, _| Ok(())),
        ("step of 1 call", |_, halo| halo.combine(Sum, [&mut [1; 3]]).map(drop)),
        ("step of 2 call", |world, halo| usual(world, halo).and_then(|()| usual(world, halo))),
        ("call 1", |world, _| world.allreduce(Sum, &[1]).map(drop)),
        ("Xor", |world, halo| {
            halo.combine(Sum, [&mut [1; 3]]).and_then(|_| world.allreduce(Xor, &[1]).map(drop))
        }),
    ];
    let faults = job(&[2, 2, 1], |world| {
        let halo = ring(world);
        let attempt =
            |calls: Mistake| world.step().and_then(|step| calls(world, &halo).and_then(|()| step.commit()));
        let mut faults = Vec::new();
        for (odd, (words, mistake)) in (0..5).flat_map(|odd| mistakes.map(|it| (Rank(odd), it))) {
            let fault = fault_of(attempt(if world.rank() == odd.index() { mistake } else { usual }));
            assert!(
                matches!(fault, Fault::Mismatch { rank, other, .. } if rank == odd || other == odd),
                "{fault}"
            );
            assert!(fault.to_string().contains(words), "{words}: {fault}");
            faults.push(fault);
            attempt(usual).unwrap();
        }
        faults
    });
    assert!(faults.iter().all(|it| *it == faults[0]));
}

#[test]
fn a_round_of_another_kind_beside_a_step_is_a_mismatch() {
    job(&[2, 1], |world| {
        let (halo, layout) = (ring(world), Layout::blocks(3, 3));
        let others: [&dyn Fn() -> Result<()>; 4] = [
            &|| world.scatter(&layout, Sum, &[0], &[1]).map(drop),
            &|| halo.fill([&mut [1; 3]]).map(drop),
            &|| world.allreduce(Sum, &[1]).map(drop),
            &|| world.close(),
        ];
        for (odd, other, kind) in
            (0..3).flat_map(|odd| (0..12).map(move |nth| (odd, others[nth / 3], nth % 3)))
        {
            let fault = if world.rank() == odd {
                other().unwrap_err().fault().unwrap().clone()
            } else {
                let step = world.step().unwrap();
                (kind == 1).then(|| halo.fill([&mut [1; 3]]));
                (kind == 2).then(|| world.allreduce(Sum, &[1]));
                fault_of(step.commit())
            };
            assert!(matches!(fault, Fault::Mismatch { .. }), "{fault}");
        }
        world.step().unwrap().commit().unwrap();
    });
}

#[test]
fn bad_input_fails_the_step_and_every_later_call_of_it_and_changes_no_field() {
    job(&[1, 1], |world| {
        let (halo, mut field, step) = (ring(world), vec![1; 3 + world.rank()], world.step().unwrap());
        let error = halo.combine(Sum, [&mut field]).unwrap_err();
        assert!(matches!(
            &error,
            Error::StepFailed { round: Round(1), fault: Fault::BadInput { rank: Rank(1), .. }, .. }
        ));
        assert!(error.fault().is_none() && field.iter().all(|&it| it == 1));
        assert_eq!(world.allreduce(Sum, &[1]), Err(error.clone()));
        assert_eq!(halo.begin_fill([&mut field[..3]]).unwrap_err(), error);
        assert_eq!(step.commit(), Err(error));

        let step = world.step().unwrap();
        assert!(matches!(fault_of(world.allreduce(Xor, &[1.0])), Fault::BadInput { .. }));
        drop(step);
        assert_eq!(world.allreduce(Sum, &[1]).unwrap(), [2]);
    });
}

#[test]
fn a_step_turns_away_every_other_collective_call_without_a_round() {
    job(&[1, 1], |world| {
        let (layout, step) = (Layout::blocks(2, 2), world.step().unwrap());
        let errors = [
            world.step().map(drop),
            world.scatter(&layout, Sum, &[0], &[1]).map(drop),
            world.begin(&layout, Sum, [0], [1], Options::new()).map(drop),
            world.gather(&layout, &[1], &[0]).map(drop),
            world.pattern(&layout, &[0]).unwrap().scatter(Sum, &[1]).map(drop),
            world.accumulate::<f64>(&layout, Sum, Options::new()).map(drop),
            world.shared(&[1]).map(drop),
            world.wants_checkpoint().map(drop),
            world.checkpoint(0, &[], &[1_u8]).map(drop),
            world.close(),
        ];
        for (nth, error) in errors.into_iter().enumerate() {
            assert!(
                matches!(&error, Err(Error::Usage(why)) if why.contains("a step open")),
                "{nth}: {error:?}"
            );
        }
        step.commit().unwrap();
        assert_eq!(world.status().unwrap().decided, Round(1));
    });
}

#[test]
fn a_step_that_is_dropped_abandoned_or_unwound_fails_everywhere_and_all_ranks_stay_in_place() {
    job(&[1, 1], |world| {
        let commit = || world.step().and_then(|step| step.commit());
        let is_refusal = |fault: Fault, words: &str| {
            assert!(
                matches!(fault, Fault::BadInput { rank: Rank(1), .. }) && fault.to_string().contains(words),
                "{fault}"
            );
            assert_eq!(world.allreduce(Sum, &[1]).unwrap(), [2]);
        };
        (world.rank() == 1).then(|| drop(world.step()));
        is_refusal(fault_of(commit()), "without a commit");

        let unwind = || world.step().map(|_step| std::panic::resume_unwind(Box::new(())));
        (world.rank() == 1).then(|| std::panic::catch_unwind(std::panic::AssertUnwindSafe(unwind)).is_err());
        is_refusal(fault_of(commit()), "without a commit");

        if world.rank() == 1 {
            world.step().unwrap().abandon("the flow is too fast");
            assert_eq!(world.allreduce(Sum, &[1]).unwrap(), [2]);
        } else {
            is_refusal(fault_of(commit()), "too fast");
        }
    });
}

#[test]
fn a_deadline_inside_a_step_names_the_late_neighbour_and_fails_the_step() {
    let barrier = Barrier::new(2);
    job(&[1, 1], |world| {
        let (halo, mut field, step) = (ring(world), [1; 3], world.step().unwrap());
        if world.rank() == 0 {
            let doubt = halo.deadline(Duration::from_millis(500)).combine(Sum, [&mut field]).unwrap_err();
            assert!(
                matches!(&doubt, Error::InDoubt { round: Round(1), waiting_for } if waiting_for == &[Rank(1)]),
                "{doubt}"
            );
            assert_eq!((step.commit(), field), (Err(doubt), [1; 3]));
            assert_eq!(
                world.outcome(Round(1), None).unwrap_err().fault(),
                Some(&Fault::GaveUp { rank: Rank(0) })
            );
            barrier.wait();
        } else {
            barrier.wait();
            assert_eq!(fault_of(step.commit()), Fault::GaveUp { rank: Rank(0) });
        }
        world.step().unwrap().commit().unwrap();
    });
}

#[test]
fn a_begun_call_gives_its_values_after_a_commit_that_was_in_doubt_and_went_through() {
    let barrier = Barrier::new(2);
    job(&[1, 1], |world| {
        let (halo, mut field, step) = (ring(world), [1; 3], world.step().unwrap());
        let pending = halo.begin(Sum, [&mut field]).unwrap();
        assert!(pending.ready_within(crate::harness::PATIENCE));
        if world.rank() == 1 {
            let doubt = step.commit_within(Some(Duration::from_millis(500))).unwrap_err();
            barrier.wait();
            assert!(matches!(doubt, Error::InDoubt { round: Round(1), .. }), "{doubt}");
            world.outcome(Round(1), None).unwrap();
        } else {
            barrier.wait();
            step.commit().unwrap();
        }
        pending.wait([&mut field]).unwrap();
        assert_eq!(field, [1, 3, 1]);
    });
}

#[test]
fn many_calls_may_be_open_and_are_waited_for_in_any_order_even_after_the_commit() {
    job(&[2, 1], |world| {
        let halo = ring(world);
        for is_in_step in [true, false] {
            let (mut fields, step) =
                (Vec::from_iter((0..300).map(|it| [it; 3])), is_in_step.then(|| world.step().unwrap()));
            let mut open =
                Vec::from_iter(fields.iter_mut().map(|it| (halo.begin(Sum, [&mut *it]).unwrap(), it)));
            (world.rank() == 1).then(|| open.reverse());
            open.drain(..200).for_each(|(pending, field)| drop(pending.wait([field]).unwrap()));
            step.map(|step| step.commit().unwrap());
            open.into_iter().for_each(|(pending, field)| drop(pending.wait([field]).unwrap()));
            assert!(fields.into_iter().zip(0..).all(|(field, it)| field == [it, 3 * it, it]));
        }
    });
}

#[test]
fn a_call_of_a_failed_step_changes_no_field_though_its_values_had_come() {
    job(&[1, 1], |world| {
        let (halo, mut field, step) = (ring(world), [1; 3], world.step().unwrap());
        let pending = halo.begin(Sum, [&mut field]).unwrap();
        assert!(pending.ready_within(crate::harness::PATIENCE));
        (world.rank() == 1).then(|| halo.fill([&mut [1; 3]]));
        assert_eq!(fault_of(step.commit()), fault_of(pending.wait([&mut field])));
        assert_eq!(field, [1; 3]);
    });
}

#[test]
fn each_field_of_a_call_may_have_an_operation_and_a_type_of_its_own() {
    job(&[2, 1], |world| {
        let (halo, me) = (ring(world), world.rank() as i32);
        let (mut crest, mut mass, mut depth, mut charge) = ([me; 3], [0.5; 3], [9, me, 9], [2.0; 3]);
        let fields = [(&mut crest).into(), (&mut mass).into(), (&mut depth).into(), (&mut charge).into()];
        halo.combine_each(&[Some(Max), Some(Sum), None, Some(Sum)], fields as [coscatter::FieldMut; 4])
            .unwrap();
        assert_eq!((crest[1], mass[1], depth, charge[1]), (2, 1.5, [(me + 2) % 3, me, (me + 1) % 3], 6.0));

        let ops = if me == 2 { [None, Some(Sum), None] } else { [None, Some(Sum), Some(Sum)] };
        let error = halo.combine_each(&ops, &mut [[1; 3]; 3]).unwrap_err();
        assert!(matches!(error.fault(), Some(Fault::Mismatch { rank: Rank(2), .. })), "{error}");
        let error = halo.combine_each(&ops[..2], &mut [[1; 3]; 3]).unwrap_err();
        assert!(error.to_string().contains("2 operations for 3 arrays"), "{error}");
    });
}

#[test]
fn a_rank_without_items_needs_no_type_in_a_step() {
    job(&[1, 2], |world| {
        let halo = world.halo(&Layout::ranges([0..0, 0..1, 1..2]).unwrap(), [1], [true]).unwrap();
        let (mut field, step) = ([1; 3], world.step().unwrap());
        match world.rank() {
            0 => drop(halo.combine(Sum, [&mut [0.0; 0], &mut [0.0; 0]]).unwrap()),
            _ => (halo.combine(Sum, [&mut field]).unwrap(), assert_eq!(field, [1, 3, 1])).1,
        }
        step.commit().unwrap();

        // Only the end of the step can show that it has made another call.
        let step = world.step().unwrap();
        _ = halo.combine([Max, Sum, Sum][world.rank()], [&mut field[..3 * world.rank().min(1)]]);
        assert!(matches!(fault_of(step.commit()), Fault::Mismatch { rank: Rank(0), .. }));
    });
}
