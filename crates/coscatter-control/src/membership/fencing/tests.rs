use super::*;
use coscatter_base::{Durability, HostName, JobConfig, Policy, Rank};

const fn at(seconds: u64) -> Time {
    Duration::from_secs(seconds)
}

fn process(wall_clock: u16) -> Contender {
    let (durability, policy) = (Durability::Bare, Policy::Direct);
    let job_config = JobConfig { size: 2, budget_bytes: 0, durability, keep: 1, policy };
    let (address, host) =
        (([10, 0, 0, 1], wall_clock).into(), HostName { name: String::new(), machine: 0, domain: None });
    let incarnation = Incarnation(wall_clock.into());
    Contender::new(MemberInfo {
        rank: Rank(1),
        incarnation,
        address,
        host,
        networks: Vec::new(),
        store: 0,
        job_config,
    })
}

fn epoch(number: u64) -> Epoch {
    Epoch {
        history: EpochId(1),
        number,
        id: EpochId(number),
        size: 2,
        voters: Vec::new(),
        ancestors: Vec::new(),
        joint: Vec::new(),
    }
}

/// What a rank knows that has seen `member` join at the age of 0.
fn seat_of(member: &Contender) -> MemberSlot {
    let mut seat = MemberSlot::new(at(0), member.claim(at(0)));
    seat.join(at(0), member.claim(at(0)), &epoch(1));
    seat
}

#[test]
fn a_restart_takes_the_seat_once_it_has_seen_that_its_predecessor_is_older() {
    let (mut seat, mut restart) = (seat_of(&process(9)), process(1));
    let Change::Refused(rival) = seat.offer(at(60), restart.claim(at(0))) else { panic!("not refused") };
    assert_eq!(restart.meet(at(1), &rival, at(0)), Verdict::Prevails);
    restart.rename(Incarnation(10));
    assert!(matches!(seat.offer(at(61), restart.claim(at(1))), Change::Replaced));
}

#[test]
fn an_older_process_that_never_joined_yields_whatever_its_clock_says() {
    for wall_clock in [1, 9] {
        let (mut seat, mut older) = (seat_of(&process(5)), process(wall_clock));
        let verdict = |now: u64| {
            let Change::Refused(rival) = seat.offer(at(now), older.claim(at(now + 30))) else { panic!() };
            older.meet(at(now + 30), &rival, at(now + 30))
        };
        assert_eq!([10, 11, 12].map(verdict), [Verdict::Undecided, Verdict::Undecided, Verdict::Yields]);
    }
}

#[test]
fn a_dead_predecessors_late_post_does_not_take_the_seat() {
    let mut seat = seat_of(&process(1));
    assert!(matches!(seat.offer(at(60), process(9).claim(at(0))), Change::Refused(_)));
    assert_eq!(seat.member_info().incarnation, Incarnation(1));
}

#[test]
fn a_seat_that_goes_back_to_a_member_keeps_the_greatest_name_that_it_has_had() {
    let (member, mut restart) = (process(1), process(5));
    let mut seat = MemberSlot::new(at(0), process(9).claim(at(0)));
    (1..3).for_each(|number| seat.join(at(1), member.claim(at(9)), &epoch(number)));
    for name in [1, 9] {
        let Change::Refused(rival) = seat.offer(at(60), restart.claim(at(1))) else { panic!("not refused") };
        assert_eq!(
            (rival.name(), restart.meet(at(1), &rival, at(1))),
            (Incarnation(name), Verdict::Prevails)
        );
    }
    restart.rename(Incarnation(10));
    assert!(matches!(seat.offer(at(61), restart.claim(at(2))), Change::Replaced));
    assert_eq!(seat.claims(at(61)).count(), 1);
}

#[test]
fn a_winner_by_wall_clock_is_beaten_only_by_one_that_beats_the_loser_too() {
    // The member started 0.2 s after the winner, which then meets more rivals than it can remember.
    let (ms, mut winner) = (Duration::from_millis, process(7));
    let member = seat_of(&process(5));
    for now in (10..20).map(at) {
        winner.meet(now, &member.claim(now - ms(200)), now);
    }
    (100..120).for_each(|name| winner.rename(Incarnation(name)));
    let seat = seat_of(&winner);
    for (later_by, wall_clock, expected) in
        [(100, 1, Verdict::Yields), (100, 9, Verdict::Prevails), (300, 1, Verdict::Prevails)]
    {
        let mut third = process(wall_clock);
        let mut verdicts = (30..50).map(at).map(|now| third.meet(now, &seat.claim(now + ms(later_by)), now));
        assert_eq!(verdicts.find(|&verdict| verdict != Verdict::Undecided), Some(expected));
    }
}

#[test]
fn stale_news_of_a_rival_decides_nothing() {
    let (rival, mut restart) = (seat_of(&process(9)).claim(at(5)), process(1));
    assert!([20, 40, 60].iter().all(|&now| restart.meet(at(now), &rival, at(0)) == Verdict::Undecided));
}

#[test]
fn late_posts_do_not_let_wall_clocks_decide_between_starts_that_are_far_apart() {
    // The member started 5 s later, and each post of the older process takes as long to arrive.
    let (seat, mut older) = (seat_of(&process(1)), process(9));
    let mut verdicts = (10..40).map(|now| older.meet(at(now), &seat.claim(at(now - 5)), at(now - 5)));
    assert_eq!(verdicts.find(|&verdict| verdict != Verdict::Undecided), Some(Verdict::Yields));
}

#[test]
fn a_rival_that_could_not_be_asked_has_not_been_silent() {
    // The two start 0.4 s apart with clocks the wrong way round, and a partition comes between their posts.
    let (seat, mut older) = (seat_of(&process(1)), process(9));
    for now in [at(1), at(8)] {
        let rival = seat.claim(now - Duration::from_millis(400));
        assert_eq!(older.meet(now, &rival, now), Verdict::Undecided);
    }
}

#[test]
fn an_answer_for_a_predecessor_at_the_same_address_is_no_fresh_news() {
    let (predecessor, restart) = (process(1), process(2));
    assert_eq!(restart.date(predecessor.claim(at(60)).stamp()), at(0));
    assert_eq!(restart.date(restart.claim(at(3)).stamp()), at(3));
}

#[test]
fn silence_does_not_count_against_a_process_that_has_joined_since() {
    let (newer, mut older) = (process(1), process(9));
    older.meet(at(30), &newer.claim(at(0)), at(30));
    older.meet(at(31), &newer.claim(at(1)), at(31));
    assert_eq!(older.meet(at(32), &newer.claim(at(2)), at(32)), Verdict::Prevails);
    assert!(matches!(seat_of(&newer).offer(at(9), older.claim(at(39))), Change::Refused(_)));
}

#[test]
fn a_member_of_an_earlier_epoch_yields_even_if_its_own_age_has_stood_still() {
    let (mut frozen, mut successor) = (process(9), process(1));
    frozen.begin(&epoch(1));
    successor.begin(&epoch(2));
    assert_eq!(frozen.meet(at(1), &successor.claim(at(500)), at(0)), Verdict::Yields);
}
