//! A voter's store is moved by copying it, and its original stays where it was.

use super::halves::empty;
use super::*;
use crate::disk::Image;

fn goes_on(stores: [&Image; 3]) -> bool {
    let mut trial = job(&[0, 1, 2], 0);
    trial.power_off();
    let pids = trial.start_all_on(&stores.map(Image::clone));
    (0..3).for_each(|rank| trial.job.lose_disk(Rank(rank), true));
    trial.pass(ms(3000));
    trial.job.processes[pids[0]].roster.is_some()
}

#[test]
fn a_copy_and_its_original_never_both_count_as_one_voter() {
    let mut starts = [0; 2];
    for moment in 0..40 {
        let mut trial = job(&[0, 1, 2], 0);
        trial.pass(ms(100));
        let first = trial.power_off();
        let pids = trial.start_all_on(&[first[0].clone(), first[1].clone(), first[2].copied()]);
        trial.step_until(|job| job.processes[pids[1]].disk.image.saved != first[1].saved);
        trial.pass_time(us(200) * moment).unwrap();
        trial.job.set_paused(pids[1], true);
        trial.pass(ms(200));
        let stores = trial.power_off();
        let sides =
            [goes_on([&stores[0], &empty(1), &stores[2]]), goes_on([&empty(2), &stores[1], &first[2]])];
        assert_ne!(sides, [true; 2], "the job has split at moment {moment}");
        (0..2).for_each(|side| starts[side] += u32::from(sides[side]));
    }
    assert!(starts.iter().all(|&it| it > 0), "{starts:?}");
}
