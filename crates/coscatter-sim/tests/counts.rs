//! A round costs what it moves: the frames, connections and bytes of a host, at 64, 256 and 1,000 hosts.
//!
//! `--nocapture` shows the figures. See journal/ending-an-exchange.md.

use coscatter_base::Policy;
use coscatter_core::node::Cargo;
use coscatter_sim::scenarios::Trial;
use coscatter_sim::scenarios::counts::{Counts, Load, Pattern, Purpose};
use std::sync::Mutex;
use std::time::Duration;

/// A job in which every round is checked for empty messages.
struct Job(Trial);

impl Job {
    fn new((hosts, ranks_each): (usize, usize), policy: Policy) -> Job {
        Job(Trial::for_counting(hosts, ranks_each, policy, 256 << 20).unwrap())
    }

    fn round(&mut self, pattern: Pattern, writes: usize, block_cells: u64) -> Counts {
        let counts = self.0.count(Load { pattern, writes, block_cells }).unwrap();
        println!("{pattern:?}, {writes} writes: {counts}");
        nobody_says_that_it_has_nothing(&counts);
        counts
    }

    /// The first rounds of a job: one with no writes, and one of halo. They leave no connection that they don't need.
    fn local_rounds(&mut self) -> [Counts; 2] {
        self.round(Pattern::Halo, 0, 500);
        let rounds = [0, 1000].map(|writes| self.round(Pattern::Halo, writes, 500));
        only_needed_hosts_are_connected(&rounds[0], 0);
        only_needed_hosts_are_connected(&rounds[1], 1);
        rounds
    }
}

fn share_control(counts: &Counts, a: usize, b: usize) -> bool {
    counts.are_joined_by_tree(a, b) || counts.both_vote(a, b)
}

/// The few hosts with which one works in every round: by the tree, as voters, or for the copies of their blocks.
fn are_always_in_touch(counts: &Counts, a: usize, b: usize) -> bool {
    share_control(counts, a, b) || counts.keeps_copy(a, b) || counts.keeps_copy(b, a)
}

/// Only the copy of a block may be empty, since its partner must store it. Its first index goes there too.
/// All else answers entries, or follows the tree.
fn nobody_says_that_it_has_nothing(counts: &Counts) {
    let sent = |from, to, cargo| counts.traffic.frames.contains_key(&(from, to, Purpose::Exchange(cargo)));
    let has_sent_any = |from, to| counts.traffic.purposes(from, to).any(|it| it != Purpose::Acknowledgement);
    for (&(from, to, purpose), &frames) in &counts.traffic.frames {
        let is_one_for_each_copy = counts.keeps_copy(to, from) && frames <= counts.ranks_each() as u64;
        let has_reason = match purpose {
            Purpose::Exchange(Cargo::Entries | Cargo::Results) => true,
            Purpose::Exchange(Cargo::Nothing) => is_one_for_each_copy,
            Purpose::Exchange(Cargo::Credit) => sent(to, from, Cargo::Entries),
            Purpose::Exchange(Cargo::Ask) => sent(from, to, Cargo::Entries),
            Purpose::Exchange(Cargo::Counts) => counts.are_joined_by_tree(from, to),
            Purpose::Exchange(Cargo::Pages) => false,
            Purpose::Control => share_control(counts, from, to) || is_one_for_each_copy,
            Purpose::Acknowledgement => has_sent_any(to, from) || share_control(counts, from, to),
        };
        assert!(has_reason, "host {from} sent host {to} {frames} frames of {purpose:?}: {counts}");
    }
}

/// Beside those, a host needs the ones within `reach` on which it writes.
fn only_needed_hosts_are_connected(counts: &Counts, reach: usize) {
    let hosts = counts.topology.hosts();
    for (a, b) in (0..hosts).flat_map(|a| counts.connected[a].iter().map(move |&b| (a, b))) {
        let is_needed =
            are_always_in_touch(counts, a, b) || a.abs_diff(b).min(hosts - a.abs_diff(b)) <= reach;
        assert!(is_needed, "host {a} is connected to host {b}: {counts}");
    }
}

/// A parent in the tree has at most the root of the hosts as children, which at 64 hosts is 8. Each further one
/// is sent the plan, the counts, the outcome, and now and then a heartbeat.
fn frames_for_further_children(counts: &Counts) -> f64 {
    let hosts = counts.topology.hosts();
    let children = (1..hosts).filter(|&host| counts.are_joined_by_tree(0, host)).count() as f64;
    assert!(children <= (hosts as f64).sqrt().ceil());
    4.0 * (children - 8.0)
}

/// Two hops over a square of hosts. A host sends one message to each host of its row and of its column, and acknowledges
/// as many. The tree, the log and the copies add up to 40 frames at 64 hosts.
fn few_random_writes_take_few_frames(job: &mut Job) {
    let counts = job.round(Pattern::Calm, 1000, 500);
    let side = (counts.topology.hosts() as f64).sqrt();
    assert!(counts.frames().0 <= 4.0 * side + 40.0 + frames_for_further_children(&counts), "{counts}");
}

/// What a link of 500 Mbit/s carries in a millisecond.
const MILLISECOND_BYTES: f64 = 62_500.0;

/// The busiest link carries at most 1.15 times the mean, unless its whole excess takes under a millisecond.
///
/// In a round that small, headers and the tree's own messages outweigh 15% of the mean, and a plan takes about as long.
fn links_are_even(counts: &Counts) -> bool {
    let (most, mean) = counts.bytes();
    most <= 1.15 * mean || most - mean <= MILLISECOND_BYTES
}

/// The only hosts and writes a rank at which a jump has that excuse.
const EXCUSED: (usize, usize) = (256, 2000);

/// Each round's hot spot is somewhere new. It comes after a round that needed no plan, or straight after another.
fn jumps_are_caught(job: &mut Job, sizes: &[(usize, u64)]) {
    let rounds_before = [Some(Pattern::Halo), None, Some(Pattern::Calm)].into_iter().cycle();
    for ((nth, &(writes, block_cells)), before) in (0..).zip(sizes).zip(rounds_before) {
        before.map(|pattern| job.round(pattern, 10, block_cells));
        let counts = job.round(Pattern::Storm((11 + 37 * nth) % 100), writes, block_cells);
        let is_excused = (counts.topology.hosts(), writes) == EXCUSED;
        assert!(if is_excused { links_are_even(&counts) } else { counts.skew() <= 1.15 }, "{counts}");
    }
}

fn costs_follow_what_moves((hosts, ranks_each): (usize, usize), storms: &[(usize, u64)]) {
    let at_64 = Job::new((64, ranks_each), Policy::Adaptive).local_rounds();
    let mut job = Job::new((hosts, ranks_each), Policy::Adaptive);
    for (few, many) in at_64.iter().zip(job.local_rounds()) {
        let ((most, mean), (most_at_64, mean_at_64)) = (many.frames(), few.frames());
        assert!(most <= 1.5 * most_at_64 + frames_for_further_children(&many), "{few}\n{many}");
        assert!(mean <= 1.5 * mean_at_64, "{few}\n{many}");
    }
    few_random_writes_take_few_frames(&mut job);
    jumps_are_caught(&mut job, storms);
}

#[test]
fn costs_follow_what_moves_at_64_hosts() {
    costs_follow_what_moves((64, 2), &[(4000, 2000), (10_000, 4000), (40_000, 16_000)]);
    costs_follow_what_moves((64, 2), &[(2000, 1000), (4000, 2000), (10_000, 4000), (40_000, 16_000)]);
}

#[test]
fn costs_follow_what_moves_at_256_hosts() {
    costs_follow_what_moves((256, 2), &[(5000, 500), (10_000, 2000), (2000, 500)]);
}

#[test]
fn costs_follow_what_moves_at_1000_hosts() {
    costs_follow_what_moves((1000, 1), &[]);
}

/// Every rank knows of every other, so such a job takes 10 to 13 GB. Only one runs at a time.
fn costs_follow_what_moves_at_1000_hosts_of_two(storms: &[(usize, u64)]) {
    static ALONE: Mutex<()> = Mutex::new(());
    let _alone = ALONE.lock();
    // glibc keeps what other tests have freed in the arenas of their threads, where this one can't use it.
    #[cfg(target_env = "gnu")]
    // SAFETY: it only gives free memory back to the kernel.
    unsafe {
        libc::malloc_trim(0)
    };
    costs_follow_what_moves((1000, 2), storms);
}

#[test]
fn costs_follow_what_moves_and_jumps_are_caught_at_1000_hosts_of_two() {
    costs_follow_what_moves_at_1000_hosts_of_two(&[(40_000, 5000), (60_000, 10_000)]);
}

#[test]
fn a_jump_is_caught_at_10_000_writes_on_1000_hosts_of_two() {
    costs_follow_what_moves_at_1000_hosts_of_two(&[(10_000, 5000), (40_000, 5000)]);
}

/// What a rank must still send by itself is the copy of its block and that one's first index, each acknowledged.
#[test]
fn a_hosts_messages_do_not_grow_with_its_ranks_but_for_the_copies_of_their_blocks() {
    // Through relays, through gateways, and to the next hosts alone.
    let loads = [(Pattern::Calm, 2000), (Pattern::Calm, 40_000), (Pattern::Halo, 8000)];
    let [two, eight] = [2, 8].map(|ranks_each| {
        let mut job = Job::new((64, ranks_each), Policy::Adaptive);
        loads.map(|(pattern, of_host)| job.round(pattern, of_host / ranks_each, 500))
    });
    for (two, eight) in two.iter().zip(eight) {
        let entries =
            |counts: &Counts| counts.sent(|it| it == Purpose::Exchange(Cargo::Entries)).into_iter().max();
        assert!(entries(&eight) <= entries(two) && entries(two) < Some(64), "{two}\n{eight}");
        assert!(eight.frames().1 <= two.frames().1 + 4.0 * 6.0, "{two}\n{eight}");
    }
}

/// The first round writes to every neighbour. In the second each gets ten writes, too many if 1,000 ranks shared its link.
#[test]
fn a_halo_of_26_neighbours_costs_no_more_on_more_hosts_and_needs_a_plan_only_at_first() {
    let [few, many] = [(8, 4, 256), (10, 10, 1000)].map(|(nx, ny, hosts)| {
        let mut job = Job::new((hosts, 1), Policy::Adaptive);
        job.round(Pattern::Halo, 0, 500);
        assert!(job.round(Pattern::Bricks(nx, ny), 20_000, 5000).had_plan);
        let counts = job.round(Pattern::Bricks(nx, ny), 5000, 5000);
        assert!(!counts.had_plan, "{counts}");
        counts
    });
    let peers = |counts: &Counts| counts.connected.iter().map(|hosts| hosts.len()).max().unwrap() as f64;
    let ((most, mean), (most_before, mean_before)) = (many.frames(), few.frames());
    assert!(most <= 1.5 * most_before && mean <= 1.5 * mean_before, "{few}\n{many}");
    assert!(peers(&many) <= 1.5 * peers(&few), "{few}\n{many}");
}

/// To each rank it looks like a halo with one neighbour, and the hot host is some ranks' neighbour indeed.
#[test]
fn ranks_that_all_stray_to_one_host_do_not_pass_for_its_neighbours() {
    let mut job = Job::new((64, 2), Policy::Adaptive);
    for writes in [10, 10_000, 10_000] {
        job.round(Pattern::Halo, writes, 4000);
    }
    for writes in [10, 100, 10_000, 10_000, 10_000] {
        let counts = job.round(Pattern::Towards(41), writes, 4000);
        assert_eq!(counts.had_plan, writes == 10_000, "{counts}");
    }
    assert!(!job.round(Pattern::Halo, 10_000, 4000).had_plan, "the halo's neighbours are remembered");
}

/// That saves one hop of six under a tree of one level, and three of ten under two.
#[test]
fn after_a_wide_round_counts_go_beside_the_entries_and_take_fewer_hops() {
    for (hosts, ranks_each, most) in [(8, 2, 0.94), (16, 3, 0.87)] {
        let mut trial = Trial::for_counting_hops(hosts, ranks_each, Duration::from_millis(10)).unwrap();
        let mut time =
            |pattern, writes| trial.count(Load { pattern, writes, block_cells: 500 }).unwrap().time;
        // These open the connections.
        (0..3).for_each(|_| _ = time(Pattern::Calm, 300));
        let (mut by_tree, mut beside) = (Duration::ZERO, Duration::ZERO);
        for _ in 0..4 {
            time(Pattern::Halo, 0);
            by_tree += time(Pattern::Calm, 300);
            beside += time(Pattern::Calm, 300);
        }
        assert!(beside <= by_tree.mul_f64(most), "{beside:?} and {by_tree:?} on {hosts} hosts");
    }
}

/// A rank has 16 writes for the mean host, which is its share of the link, and so more for many.
#[test]
fn a_tiny_even_round_of_many_ranks_needs_no_plan_but_a_hot_spot_or_a_larger_one_does() {
    let mut job = Job::new((64, 8), Policy::Adaptive);
    job.round(Pattern::Halo, 0, 500);
    let loads = [(Pattern::Calm, 1000), (Pattern::Storm(11), 1000), (Pattern::Calm, 5000)];
    assert_eq!(loads.map(|(pattern, writes)| job.round(pattern, writes, 500).had_plan), [false, true, true]);
}

#[test]
fn a_hot_spot_is_not_caught_without_a_plan() {
    let counts = Job::new((64, 2), Policy::Direct).round(Pattern::Storm(11), 4000, 2000);
    assert!(counts.skew() > 2.0 && !links_are_even(&counts), "{counts}");
}

#[test]
fn a_hot_spot_in_a_small_round_costs_the_busiest_link_under_a_millisecond() {
    let mut job = Job::new((64, 2), Policy::Adaptive);
    for (nth, writes) in (0..).zip([10, 30, 100, 250, 1000, 2000]) {
        job.round([Pattern::Halo, Pattern::Calm][nth % 2], 10, 500);
        let counts = job.round(Pattern::Storm(11 + 15 * nth as u64), writes, 500);
        let (most, mean) = counts.bytes();
        assert!(most - mean <= MILLISECOND_BYTES, "{counts}");
    }
}

#[test]
fn the_merger_of_a_moved_range_that_nobody_wrote_says_nothing() {
    let mut job = Job::new((64, 2), Policy::Dealt);
    for (pattern, writes) in [(Pattern::Halo, 0), (Pattern::Calm, 10), (Pattern::Storm(50), 10)] {
        job.round(pattern, writes, 500);
    }
}

#[test]
fn credit_goes_only_to_those_who_sent_entries() {
    let mut job = Job(Trial::for_counting(64, 2, Policy::Direct, 16 << 20).unwrap());
    let counts = job.round(Pattern::Storm(11), 10_000, 50_000);
    assert!(counts.sent(|it| it == Purpose::Exchange(Cargo::Credit)).iter().any(|&frames| frames > 0));
}
