//! Bad input on one rank fails the round everywhere, naming the rank and the fault. The world stays usable.

use crate::harness::threads::{configs, each, job};
use coscatter::{
    And, BadInput, Error, Fault, Field, Key, Layout, Max, Options, Or, Rank, Round, Stop, Sum, World, Xor,
};
use std::time::Duration;

const CULPRIT: Rank = Rank(3);

fn grid() -> Layout {
    Layout::blocks(100, 4)
}

fn good_call(world: &World) -> Option<Error> {
    world.scatter(&grid(), Sum, &[1, 99], &[1.0, 2.0]).err()
}

/// The one fault that all ranks hear when each makes `call`. The round after it must commit.
fn fault_when_all(call: impl Fn(&World) -> Option<Error> + Sync) -> Fault {
    let errors = job(&[2, 2], |world| {
        let error = call(world).expect("the round fails");
        assert_eq!(world.last_committed(), None);
        let next = world.scatter(&grid(), Sum, &[1], &[1.0]).unwrap();
        assert_eq!((next.round(), next.read(&[1, 99]).unwrap()), (Round(2), vec![4.0, 0.0]));
        // After a commit, small inputs set off before their calls have been compared.
        assert_eq!(call(world).expect("the round fails again").fault(), error.fault());
        assert_eq!(world.scatter(&grid(), Sum, &[1], &[2.0]).unwrap().read(&[1, 99]).unwrap(), [8.0, 0.0]);
        error
    });
    assert_eq!(errors, vec![errors[0].clone(); 4]);
    let Error::Failed { round: Round(1), fault, host } = errors[0].clone() else { panic!("{errors:?}") };
    assert_eq!(host, format!("host{}", fault.ranks()[0].0 / 2));
    fault
}

fn fault_when_one(call: impl Fn(&World) -> Option<Error> + Sync) -> Fault {
    fault_when_all(|world| if world.rank() == CULPRIT.index() { call(world) } else { good_call(world) })
}

fn blamed(what: BadInput) -> Fault {
    Fault::BadInput { rank: CULPRIT, what }
}

#[test]
fn an_index_out_of_range_is_named_with_its_position() {
    let outside = |index| blamed(BadInput::IndexOutOfRange { position: 1, index, cells: 100 });
    for index in [100, -1, i64::MAX, 1 << 32] {
        let fault = fault_when_one(|world| world.scatter(&grid(), Sum, &[5, index], &[1.0; 2]).err());
        assert_eq!(fault, outside(index.into()));
    }
    let from_one = Options::new().first_index(1);
    let fault =
        fault_when_one(|world| world.scatter_with(&grid(), Sum, &[100, 0], &[1.0; 2], from_one).err());
    assert_eq!(fault, outside(0));
}

#[test]
fn unequal_lengths_are_named() {
    let fault = fault_when_one(|world| world.scatter(&grid(), Sum, &[1, 2], &[1.0]).err());
    assert_eq!(fault, blamed(BadInput::UnequalLengths { indices: 2, values: 1, components: 1 }));
}

#[test]
fn a_rank_can_refuse_its_own_arguments() {
    let fault = fault_when_one(|world| Some(world.refuse("a null pointer")));
    assert_eq!(fault, blamed(BadInput::Refused { why: "a null pointer".into() }));
}

#[test]
fn a_call_that_makes_no_sense_fails_even_if_all_ranks_agree_on_it() {
    let what = |layout: Layout, op| match fault_when_all(|world| {
        world.scatter::<u32, f32>(&layout, op, &[], &[]).err()
    }) {
        Fault::BadInput { what, .. } => what,
        other => panic!("{other:?}"),
    };
    for op in [Or, And, Xor] {
        assert_eq!(what(grid(), op), BadInput::BitwiseOnFloats);
    }
    for blocks in [0, 3, 5] {
        assert_eq!(
            what(Layout::blocks(9, blocks), Sum),
            BadInput::LayoutRanks { blocks: blocks as u64, ranks: 4 }
        );
    }
    for components in [0, 65_537, u32::MAX] {
        assert_eq!(what(grid().with_components(components), Sum), BadInput::Components { components });
    }
}

#[test]
fn a_call_that_differs_from_the_others_is_named_with_its_field() {
    let with = |world: &World, options| world.scatter_with(&grid(), Sum, &[1], &[1.0], options).err();
    let uneven = Layout::ranges([0..1, 1..2, 2..3, 3..100]).unwrap();
    for (expected, fault) in [
        (Field::Operation, fault_when_one(|world| world.scatter(&grid(), Max, &[1], &[1.0]).err())),
        (Field::Type, fault_when_one(|world| world.scatter(&grid(), Sum, &[1], &[1_f32]).err())),
        (Field::Layout, fault_when_one(|world| world.scatter(&uneven, Sum, &[1], &[1.0]).err())),
        (Field::Tag, fault_when_one(|world| with(world, Options::new().tag(8)))),
        (Field::Fill, fault_when_one(|world| with(world, Options::new().fill(8.0)))),
        (Field::Call, fault_when_one(|world| world.close().err())),
    ] {
        let Fault::Mismatch { rank, other, field, .. } = fault else { panic!("{expected:?}: {fault:?}") };
        assert_eq!(field, expected);
        assert!(rank == CULPRIT || other == CULPRIT, "{fault}");
    }
}

#[test]
fn an_array_of_more_tiles_than_can_be_numbered_is_blamed_on_the_owner_of_its_largest_block() {
    let layout = Layout::ranges([0..1, 1..2, 2..3, 3..u64::MAX]).unwrap();
    let fault = fault_when_all(|world| world.scatter(&layout, Sum, &[0, u64::MAX - 1], &[1.0; 2]).err());
    assert_eq!(fault, Fault::BadInput { rank: CULPRIT, what: BadInput::layout_too_large() });
}

#[test]
fn a_layout_that_differs_is_a_mismatch_even_if_no_memory_could_hold_it() {
    let vast = Layout::ranges([
        0..u64::MAX - 3,
        u64::MAX - 3..u64::MAX - 2,
        u64::MAX - 2..u64::MAX - 1,
        u64::MAX - 1..u64::MAX,
    ]);
    for layout in [Layout::blocks(u64::MAX, 4), vast.unwrap()] {
        let fault = fault_when_one(|world| world.scatter(&layout, Sum, &[1], &[1.0]).err());
        assert!(matches!(fault, Fault::Mismatch { rank: CULPRIT, field: Field::Layout, .. }), "{fault:?}");
    }
}

#[test]
fn join_checks_settings_that_did_not_come_from_the_environment() {
    let config = configs(&[1], |config| config.budget_bytes = 4096).remove(0);
    assert!(
        matches!(World::join(config), Err(Error::Config { setting, .. }) if setting == "COSCATTER_BUDGET")
    );
}

#[test]
fn a_rank_with_another_key_is_named_as_missing() {
    let mut configs = configs(&[1, 1, 1], |config| config.join_timeout = Duration::from_secs(5));
    // A stranger on the seed's address would keep all apart, so it comes when that is taken.
    configs[2].key = Some(Key::random());
    configs[2].join_timeout = Duration::from_secs(1);
    let errors = each(configs, |config| {
        std::thread::sleep(Duration::from_secs(config.rank as u64));
        World::join(config).unwrap_err()
    });
    assert_eq!(errors[0], Error::JoinTimeout { missing: vec![Rank(2)] });
    assert!(errors.iter().all(|error| matches!(error, Error::JoinTimeout { .. })), "{errors:?}");
}

#[test]
fn ranks_with_different_settings_are_told_so() {
    let mut configs = configs(&[1, 1], |config| config.join_timeout = Duration::from_secs(5));
    configs[1].keep = 7;
    let errors = each(configs, |config| World::join(config).unwrap_err());
    assert!(
        errors.iter().any(|error| matches!(error, Error::Stopped(Stop::Disagreement { .. }))),
        "{errors:?}"
    );
}
