//! No call depends on its thread's floating-point mode, or changes it.
#![cfg(target_arch = "x86_64")]

use coscatter::{Config, Element, Layout, Max, Min, Op, Options, Sum, World};
use std::arch::asm;
use std::hint::black_box;

/// Values of MXCSR: the default, the three other roundings, subnormals as zero, and every trap.
const MODES: [u32; 6] = [0x1f80, 0x3f80, 0x5f80, 0x7f80, 0x9fc0, 0];

fn swap_mode(mode: u32) -> u32 {
    let mut before = 0;
    // SAFETY: this sets only defined bits, and the only arithmetic under them is what is being tested.
    unsafe { asm!("stmxcsr [{}]", "ldmxcsr [{}]", in(reg) &mut before, in(reg) &mode) };
    before
}

/// Checks that `call` leaves the mode as it was, with no flag raised.
fn in_mode<R>(mode: u32, call: impl FnOnce() -> R) -> R {
    let before = swap_mode(mode);
    let result = black_box(black_box(call)());
    assert_eq!(swap_mode(before), mode);
    result
}

/// Merges `value` into `old`, in a thick span and in a thin one. All other cells hold `untouched`.
fn check_merge<T: Element>(world: &World, op: Op, [old, value, merged, untouched]: [T; 4]) {
    let (layout, cells) =
        (Layout::blocks(200_000, 1), Vec::from_iter((0..60_000).step_by(2).chain([199_999])));
    let field = |touched| {
        let mut field = vec![untouched; 200_000];
        cells.iter().for_each(|&cell: &u32| field[cell as usize] = touched);
        field
    };
    for mode in MODES {
        let (mut mine, values) = (field(old), vec![value; cells.len()]);
        in_mode(mode, || {
            let result = world.scatter_with(&layout, op, &cells, &values, Options::new().fill(untouched));
            let result = result.unwrap();
            result.merge_into(&mut mine).unwrap();
            let seen = [result.local()[0], result.read(&[0]).unwrap()[0], result.touched().next().unwrap().1];
            assert_eq!(seen.map(T::to_raw), [value.to_raw(); 3]);
        });
        let is_right = mine.into_iter().map(T::to_raw).eq(field(merged).into_iter().map(T::to_raw));
        assert!(is_right, "{op:?} of {old:?} and {value:?} in mode {mode:#x}");
    }
}

#[test]
fn a_merge_gives_the_same_bits_in_any_floating_point_mode_and_leaves_the_mode_alone() {
    macro_rules! check {
        ($world:expr, $T:ty) => {
            let (tiny, signalling) = (<$T>::from_bits, <$T>::from_bits(<$T>::INFINITY.to_bits() + 1));
            check_merge($world, Max, [tiny(1), tiny(2), tiny(2), <$T>::NAN]);
            check_merge($world, Min, [tiny(2), tiny(1), tiny(1), <$T>::NAN]);
            check_merge($world, Sum, [tiny(1), tiny(2), tiny(3), signalling]);
            check_merge($world, Sum, [1.0, 1e-30, 1.0, signalling]);
            check_merge($world, Sum, [1.0, -1e-30, 1.0, signalling]);
            check_merge($world, Sum, [<$T>::MAX, <$T>::MAX, <$T>::INFINITY, 0.0]);
            check_merge($world, Sum, [<$T>::INFINITY, <$T>::NEG_INFINITY, <$T>::NAN, 0.0]);
        };
    }
    let world = World::join(Config::default()).unwrap();
    check!(&world, f32);
    check!(&world, f64);
}

#[test]
fn settings_are_read_alike_and_a_job_runs_in_any_floating_point_mode() {
    let settings = || {
        let mut config = Config::default();
        config.set("COSCATTER_DEADLINE", "1234567890.1s").unwrap();
        config.set("COSCATTER_BUDGET", "0.1GiB").unwrap();
        config
    };
    for mode in MODES {
        let (mut config, folder) = (in_mode(mode, settings), tempfile::tempdir().unwrap());
        assert_eq!(format!("{config:?}"), format!("{:?}", settings()));
        (config.store, config.record) =
            (Some(folder.path().join("store")), Some(folder.path().join("record")));
        in_mode(mode, || {
            let world = World::join(config).unwrap();
            world.scatter(&Layout::blocks(1, 1), Sum, &[0_u32; 2], &[0.1, 0.2]).unwrap();
            world.status().unwrap();
            world.close().unwrap();
        });
    }
}
