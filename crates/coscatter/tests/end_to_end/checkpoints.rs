//! A checkpoint commits everywhere or nowhere, on two hosts, and lasts with its rounds until the next has committed.

use crate::harness::processes::Job;
use crate::harness::rank::{Got, Order};
use crate::harness::saving::{Saving, items};
use crate::harness::threads::{job, job_with};
use crate::harness::wait_until;
use coscatter::{Durability, Error, Fault, Field, Layout, Options, Rank, Round, Sum, World};
use rustix::process::Resource;
use std::fs;
use std::time::Duration;

/// Of 24 bytes: several records.
const ITEMS: u64 = 50_000;

fn scatter(world: &World, tag: u64) -> Round {
    let layout = Layout::blocks(8, world.size());
    world.scatter_with(&layout, Sum, &[0, 7], &[tag, 1], Options::new().tag(tag)).unwrap().round()
}

#[test]
fn any_rank_restores_any_range_of_what_all_gave_though_some_gave_nothing() {
    let counts = [ITEMS, 0, 7, 3 * ITEMS, 0];
    let all = Vec::from_iter(counts.iter().enumerate().flat_map(|(rank, &count)| items(9, rank, count)));
    job(&[2, 1, 2], |world| {
        assert_eq!(world.last_checkpoint(), Ok(None));
        let own = Vec::from_iter(items(9, world.rank(), counts[world.rank()]));
        world.checkpoint(9, &[], &own).unwrap();
        let saved = world.last_checkpoint().unwrap().unwrap();
        assert_eq!((saved.round(), saved.tag(), saved.item_bytes(), saved.ranks()), (Round(1), 9, 24, 5));
        assert!(world.restore(&saved, saved.own_items()) == Ok(own));
        for range in [0..saved.items(), 5..5, ITEMS - 1..ITEMS + 9, 5461..5462, saved.items()..saved.items()]
        {
            let words: Vec<u64> = world.restore(&saved, range.clone()).unwrap();
            assert!(words == all[range.start as usize..range.end as usize].as_flattened(), "{range:?}");
        }
        assert_eq!((saved.items(), world.outcome(Round(1), None)), (all.len() as u64, Ok(None)));
    });
}

#[test]
fn the_bytes_cross_the_link_once() {
    let bytes = vec![7_u8; 20 << 20];
    for stats in job(&[1, 1, 1], |world| world.checkpoint(1, &[], &bytes).unwrap()) {
        assert!(
            (1.0..1.01).contains(&(stats.bytes_sent as f64 / bytes.len() as f64))
                || stats.resends + stats.detours > 0
        );
    }
}

#[test]
fn named_rounds_outlast_keep_and_go_with_the_items_when_a_checkpoint_no_longer_names_them() {
    job_with(
        &[1, 2],
        |config| config.keep = 2,
        |world| {
            let layout = Layout::blocks(8, world.size());
            let read = |round| world.open::<u64>(round, &layout)?.read(&[0, 7]);
            let [first, second] = [1, 2].map(|tag| scatter(world, tag));
            world.checkpoint(1, &[second, first], &[1_u8]).unwrap();
            let saved = world.last_checkpoint().unwrap().unwrap();
            let third = scatter(world, 3);
            (4..80).for_each(|tag| _ = scatter(world, tag));
            assert_eq!(Vec::from_iter(saved.rounds().iter().map(|commit| commit.tag)), [2, 1]);
            assert_eq!(
                [first, second, third].map(read),
                [Ok(vec![3, 3]), Ok(vec![6, 3]), Err(Error::Expired { round: third })]
            );
            assert_eq!((world.kept().len(), world.restore::<u8>(&saved, 0..3)), (2, Ok(vec![1; 3])));

            world.checkpoint(2, &[second], &[2_u8]).unwrap();
            assert_eq!([first, second].map(read), [Err(Error::Expired { round: first }), Ok(vec![6, 3])]);
            assert_eq!(world.restore::<u8>(&saved, 0..3), Err(Error::Expired { round: saved.round() }));
        },
    );
}

#[test]
fn bad_input_and_calls_that_differ_fail_everywhere_and_leave_the_last_checkpoint() {
    job(&[2, 2], |world| {
        let (round, is_odd, bytes) = (scatter(world, 1), world.rank() == 2, [5_u8; 8]);
        world.checkpoint_bytes(1, &[round], &bytes, 4, None).unwrap();
        let saved = world.last_checkpoint().unwrap().unwrap();
        let fault_if = |tag, rounds: &[Round], item_bytes| {
            let (tag, rounds, item_bytes) =
                if is_odd { (tag, rounds, item_bytes) } else { (2, &[round][..], 4) };
            let fault = world
                .checkpoint_bytes(tag, rounds, &bytes, item_bytes, None)
                .unwrap_err()
                .fault()
                .unwrap()
                .clone();
            assert_eq!(fault.ranks(), [Rank(2)]);
            fault.to_string()
        };
        for (fault, words) in [
            (fault_if(3, &[round], 4), "Tag 3, but rank 0 with 2"),
            (fault_if(2, &[round], 8), "items of 8 bytes, but rank 0 with items of 4 bytes"),
            (fault_if(2, &[], 4), "checkpoint of no rounds, but rank 0 with checkpoint of round 1"),
            (fault_if(2, &[round], 3), "8 bytes are no whole number of items of 3 bytes"),
            (fault_if(2, &[round], 0), "items of 0 bytes"),
            (fault_if(2, &[saved.round()], 4), "names round 2, which is no stored scatter"),
            (fault_if(2, &[Round(99)], 4), "names round 99"),
            (fault_if(2, &[round; 65], 4), "can name 64 rounds, not 65"),
        ] {
            assert!(fault.contains(words), "{fault}");
        }
        let error =
            if is_odd { world.close().unwrap_err() } else { world.checkpoint(2, &[], &bytes).unwrap_err() };
        assert!(
            matches!(error.fault(), Some(Fault::Mismatch { rank: Rank(2), field: Field::Call, .. })),
            "{error}"
        );

        assert_eq!(world.last_checkpoint().unwrap().as_ref(), Some(&saved));
        assert_eq!(world.restore::<u8>(&saved, 0..8), Ok(vec![5; 32]));
        let (later, earlier) = (3, 2);
        for error in [
            world.restore::<u8>(&saved, 0..9).err(),
            world.restore::<u8>(&saved, later..earlier).err(),
            world.restore::<u64>(&saved, 0..2).err(),
            world.restore_into(&saved, 0..2, &mut [0_u8; 7]).err(),
        ] {
            assert!(matches!(error, Some(Error::Usage(_))), "{error:?}");
        }
    });
}

#[test]
fn a_bare_world_refuses_a_checkpoint_and_says_what_to_set() {
    let make_bare =
        |config: &mut coscatter::Config| (config.store, config.durability) = (None, Durability::Bare);
    job_with(&[1, 1], make_bare, |world| {
        assert!(world.checkpoint(1, &[], &[0_u8]).unwrap_err().to_string().contains("set COSCATTER_STORE"));
        assert_eq!(world.last_checkpoint(), Ok(None));
    });
}

#[test]
fn a_deadline_gives_the_items_back_and_the_round_fails() {
    let has_given_up = std::sync::Barrier::new(2);
    job(&[1, 1], |world| {
        if world.rank() == 1 {
            let error = world.checkpoint_bytes(1, &[], &[1], 1, Some(Duration::from_millis(50))).unwrap_err();
            assert!(matches!(error, Error::InDoubt { round: Round(1), .. }), "{error}");
        }
        has_given_up.wait();
        let error = match world.rank() {
            0 => world.checkpoint(1, &[], &[1_u8]).unwrap_err(),
            _ => world.outcome(Round(1), None).unwrap_err(),
        };
        assert_eq!(
            (error.fault(), world.last_checkpoint()),
            (Some(&Fault::GaveUp { rank: Rank(1) }), Ok(None))
        );
    });
}

impl Job {
    /// Makes a step and its checkpoint. Gives the step's round.
    fn save(&self, step: u64, items: u64) -> Round {
        let round = self.commit(step);
        assert_eq!(self.ask(&self.all(), Order::Saving(Saving::Save(step, items, vec![round]))), Got::Done);
        round
    }

    /// The tag of the checkpoint, all of whose items these ranks have restored and found right.
    #[track_caller]
    fn restored_tag(&self, ranks: &[usize]) -> u64 {
        match self.ask(ranks, Order::Saving(Saving::Restore(self.all()))) {
            Got::Commit { tag, .. } => tag,
            other => panic!("a restore gave {other:?}"),
        }
    }

    fn lose_machines(&mut self, ranks: &[usize]) {
        self.kill(ranks);
        ranks.iter().for_each(|&rank| fs::remove_dir_all(self.store(rank)).unwrap());
    }

    fn stored_bytes(&self, rank: usize) -> u64 {
        let entries = fs::read_dir(self.store(rank)).unwrap().flatten();
        entries.filter_map(|entry| Some(entry.metadata().ok()?.len())).sum()
    }
}

#[test]
fn every_host_in_turn_can_be_lost_since_its_replacement_gets_all_its_copies_back() {
    let mut job = Job::start(&[2, 2, 2], &[("COSCATTER_KEEP", "2")]);
    let round = job.save(1, ITEMS);
    (2..6).for_each(|step| _ = job.commit(step));
    for ranks in [[2, 3], [4, 5], [0, 1]] {
        job.lose_machines(&ranks);
        assert_eq!(job.restored_tag(&job.running()), 1);
        ranks.iter().for_each(|&rank| job.hosts[rank] += "-spare");
        job.restart(&ranks);
    }
    job.kill(&job.all());
    job.restart(&job.all());
    assert_eq!(job.restored_tag(&job.all()), 1);
    job.check_kept(round, 1);
}

#[test]
fn a_host_lost_in_the_midst_of_a_checkpoint_leaves_the_one_before() {
    let mut job = Job::start(&[1, 1, 1], &[("COSCATTER_KEEP", "2"), ("COSCATTER_BUDGET", "16MiB")]);
    let round = job.save(1, ITEMS);
    let (later, before) = ([2, 3, 4].map(|step| job.commit(step))[2], job.stored_bytes(1));
    // Rank 2 has called and is paused, so rank 1 gets the whole of rank 0's block, and the round can't commit.
    let order = || Order::Saving(Saving::Save(4, 4 * ITEMS, vec![later]));
    job.order(&[1, 2], order());
    wait_until(|| job.ask(&[0], Order::Late) == Got::Ranks(vec![Rank(0)]));
    job.pause(2);
    job.order(&[0], order());
    wait_until(|| job.stored_bytes(1) > before + 3 * 24 * ITEMS);
    job.lose_machines(&[2]);
    assert!(matches!(job.agreed(&[0, 1]), Got::Failed { fault: Fault::Unreachable { rank: Rank(2) }, .. }));
    job.restart(&[2]);
    assert_eq!(job.restored_tag(&job.all()), 1);
    job.check_kept(round, 1);
    wait_until(|| job.stored_bytes(1) < before + 24 * ITEMS);
}

#[test]
fn a_full_disk_fails_a_checkpoint_and_the_retry_replaces_the_one_before() {
    let job = Job::start(&[1, 1, 1], &[]);
    job.save(1, 10 * ITEMS);
    job.limit(&[1], Resource::Fsize, Some(1 << 20));
    let got = job.ask(&job.all(), Order::Saving(Saving::Save(2, 10 * ITEMS, Vec::new())));
    assert!(matches!(got, Got::Failed { fault: Fault::Disk { rank: Rank(1), .. }, .. }), "{got:?}");
    assert_eq!(job.restored_tag(&job.all()), 1);
    job.limit(&[1], Resource::Fsize, None);
    job.save(3, ITEMS);
    assert_eq!(job.restored_tag(&job.all()), 3);
    wait_until(|| job.all().into_iter().all(|rank| job.stored_bytes(rank) < 10 * 24 * ITEMS));
}

#[test]
fn a_replacement_without_room_for_the_checkpoint_fails_rounds_and_joins_once_it_has_stored_it() {
    let mut job = Job::start(&[1, 1, 1], &[]);
    let round = job.save(1, 4 * ITEMS);
    job.lose_machines(&[1]);
    job.pause(0);
    job.spawn(1);
    job.limit(&[1], Resource::Fsize, Some(1 << 20));
    job.resume(0);
    wait_until(|| job.log(1).contains("cannot store them: File too large"));
    wait_until(|| job.ask(&[0], Order::Shortage) == Got::Ranks(vec![Rank(1)]));
    wait_until(|| matches!(job.fail(&[0, 2], 2), Fault::Disk { rank: Rank(1), .. }));
    assert_eq!(job.restored_tag(&[0, 2]), 1);
    assert!(!job.has_answered(1));

    job.limit(&[1], Resource::Fsize, None);
    assert_eq!(job.got(1), Got::Joined { restarted: true });
    job.lose_machines(&[0, 2]);
    assert_eq!(
        job.ask(&[1], Order::Saving(Saving::Restore(vec![0, 1]))),
        Got::Commit { round: round.next(), tag: 1 }
    );
    assert_eq!(job.ask(&[1], Order::Saving(Saving::Restore(vec![2]))), Got::Unavailable(Rank(2)));
}

#[test]
fn items_whose_two_disks_are_gone_are_lost_and_the_others_can_still_be_restored() {
    let mut job = Job::start(&[1; 5], &[]);
    let round = job.save(1, ITEMS).next();
    job.lose_machines(&[1, 2]);
    job.restart_declaring(&[1, 2]);
    assert_eq!(
        job.ask(&job.all(), Order::Saving(Saving::Restore(vec![0, 2, 3, 4]))),
        Got::Commit { round, tag: 1 }
    );
    assert_eq!(job.ask(&job.all(), Order::Saving(Saving::Restore(vec![1]))), Got::Lost(Rank(1)));
}

#[test]
fn a_restore_that_finds_a_block_damaged_takes_the_copy_and_the_block_is_made_again() {
    let mut job = Job::start(&[1, 1, 1], &[]);
    job.save(1, ITEMS);
    let large = Vec::from_iter(job.files(1).into_iter().filter(|(_, bytes)| bytes.len() as u64 > 24 * ITEMS));
    assert_eq!(large.len(), 2);
    for (path, mut bytes) in large {
        bytes[12 * ITEMS as usize] ^= 1;
        fs::write(path, bytes).unwrap();
    }
    assert_eq!(job.restored_tag(&job.all()), 1);
    wait_until(|| job.log(1).matches("is unusable").count() == 2);
    job.commit(2);
    job.lose_machines(&[2]);
    assert_eq!(job.restored_tag(&[0, 1]), 1);
}

#[test]
fn saving_and_restoring_many_budgets_stays_within_the_bound_and_64_mib_by_resident_size() {
    const COUNT: u64 = 6_000_000;
    for budget in ["9MiB", "4GiB"] {
        let job = Job::start(&[1; 3], &[("COSCATTER_BUDGET", budget)]);
        job.order(&job.all(), Order::Saving(Saving::Measure(COUNT)));
        for got in job.all().into_iter().map(|rank| job.got(rank)) {
            println!("{budget}: {got:?}");
            let Got::Memory { grown_bytes, bound_bytes, sum } = got else { panic!("{got:?}") };
            assert!(grown_bytes <= bound_bytes.min(64 << 20) && sum == 3 * COUNT, "{got:?}");
        }
        job.close();
    }
}
