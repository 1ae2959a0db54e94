//! The simulated clock, the list of what is due, and the only source of chance.

use coscatter_base::{Rank, Time};
use fastrand::Rng;
use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

/// One start of one rank. Later starts have greater numbers.
pub type Pid = usize;

/// Something that must be looked at. Whoever it is for checks that it is not stale.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Due {
    Turn(Pid),
    Caller(Pid),
    Disk(Pid),
    /// A process that is done sees whether its last frames are out.
    Exit(Pid),
    Dial(Pid, Rank),
    Pipe(usize),
    Post(usize),
    Nemesis,
    Umpire,
}

pub struct Agenda {
    pub now: Time,
    pub rng: Rng,
    /// Nanoseconds, and a count that keeps equal times in order.
    due: BinaryHeap<Reverse<(u128, Due)>>,
    added: u64,
}

impl Agenda {
    pub fn new(seed: u64) -> Agenda {
        Agenda { now: Time::ZERO, rng: Rng::with_seed(seed), due: BinaryHeap::new(), added: 0 }
    }

    pub fn at(&mut self, time: Time, due: Due) {
        self.added += 1;
        self.due.push(Reverse((time.max(self.now).as_nanos() << 64 | u128::from(self.added), due)));
    }

    pub fn after(&mut self, delay: Duration, due: Due) {
        self.at(self.now + delay, due);
    }

    /// Moves the clock to the next thing that is due.
    pub fn advance(&mut self) -> Option<Due> {
        let Reverse((order, due)) = self.due.pop()?;
        self.now = Duration::from_nanos((order >> 64) as u64);
        Some(due)
    }
}

pub const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

pub const fn us(micros: u64) -> Duration {
    Duration::from_micros(micros)
}

/// The draws that a simulation needs most.
pub trait Draw {
    fn one_in(&mut self, times: u32) -> bool;
    fn pick<T: Copy>(&mut self, from: &[T]) -> T;
    fn up_to(&mut self, most: Duration) -> Duration;
    /// Up to `most`, with each of the ten binary orders of magnitude below it about as likely.
    fn any_scale(&mut self, most: Duration) -> Duration;
}

impl Draw for Rng {
    fn one_in(&mut self, times: u32) -> bool {
        self.u32(..times) == 0
    }

    fn pick<T: Copy>(&mut self, from: &[T]) -> T {
        from[self.u32(..from.len() as u32) as usize]
    }

    fn up_to(&mut self, most: Duration) -> Duration {
        Duration::from_nanos(self.u64(..=most.as_nanos() as u64))
    }

    fn any_scale(&mut self, most: Duration) -> Duration {
        let halvings = self.u32(..10);
        self.up_to(most / (1 << halvings))
    }
}
