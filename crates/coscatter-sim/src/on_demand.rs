//! A caller that makes its writes on demand: a chunk at a time, after delays, and with a guess of their number that may be far off.

use crate::agenda::{Draw, ms};
use crate::workload::Loan;
use coscatter_base::{BadInput, Cells, Input, Layout, Next, Time, Values, Writes};
use fastrand::Rng;
use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::Duration;

/// What a process shares with its callbacks.
#[derive(Default)]
pub struct Alarm {
    pub now: Time,
    /// When the chunk that is being made is ready, and the node gets a turn.
    pub ready_at: Option<Time>,
}

pub struct OnDemand {
    loan: Loan,
    /// The indices and the values of a write.
    width: (usize, usize),
    /// Where each chunk begins, and the one in hand. Between readings there is none.
    starts: Vec<usize>,
    in_hand: Option<usize>,
    expected_values: usize,
    /// Whether the callback fails in place of ending.
    pub fails: bool,
    pub is_read_once: bool,
    /// How long one of its calls is blocked.
    blocked: Duration,
    is_making: bool,
    alarm: Arc<Mutex<Alarm>>,
    rng: Rng,
}

impl OnDemand {
    pub fn new(
        rng: &mut Rng,
        (loan, layout): (Loan, &Layout),
        (fails, blocked): (bool, Duration),
        alarm: Arc<Mutex<Alarm>>,
    ) -> OnDemand {
        let (writes, values) = (layout.count(loan.writes().cells), loan.writes().values.shape().1);
        let mut starts = Vec::from_iter((0..rng.usize(..8)).map(|_| rng.usize(..=writes)).chain([0]));
        starts.sort();
        OnDemand {
            loan,
            width: (layout.dimensions(), layout.components() as usize),
            starts,
            in_hand: Some(0),
            expected_values: rng.pick(&[values, values, values / 2, values / 50, values * 50]),
            fails,
            is_read_once: false,
            blocked,
            is_making: false,
            alarm,
            rng: rng.fork(),
        }
    }

    /// The part in hand of an array with `width` items for each write. The last chunk has any that are left over.
    fn part<'a, T>(&self, all: &'a [T], width: usize) -> &'a [T] {
        let start = |nth: usize| self.starts.get(nth).map_or(all.len(), |start| start * width);
        &all[self.in_hand.map_or(Range::default(), |nth| start(nth)..start(nth + 1))]
    }
}

impl Input for OnDemand {
    fn writes(&self) -> Writes<'_> {
        let (Writes { cells, values, first_index }, (indices, components)) = (self.loan.writes(), self.width);
        let cells = match cells {
            Cells::U32(all) => Cells::U32(self.part(all, indices)),
            Cells::U64(all) => Cells::U64(self.part(all, indices)),
            Cells::I32(all) => Cells::I32(self.part(all, indices)),
            Cells::I64(all) => Cells::I64(self.part(all, indices)),
        };
        let values = match values {
            Values::F32(all) => Values::F32(self.part(all, components)),
            Values::F64(all) => Values::F64(self.part(all, components)),
            Values::I32(all) => Values::I32(self.part(all, components)),
            Values::I64(all) => Values::I64(self.part(all, components)),
            Values::U32(all) => Values::U32(self.part(all, components)),
            Values::U64(all) => Values::U64(self.part(all, components)),
        };
        Writes { cells, values, first_index }
    }

    fn expected_values(&self) -> Option<usize> {
        Some(self.expected_values)
    }

    fn is_read_once(&self) -> bool {
        self.is_read_once
    }

    fn next_chunk(&mut self) -> Result<Next, BadInput> {
        assert!(self.in_hand.is_some() || !self.is_read_once, "promise 32: the writes are asked for again");
        let mut alarm = self.alarm.lock().expect("a job has one thread");
        if !std::mem::replace(&mut self.is_making, true) {
            let blocked = if self.rng.one_in(4) { std::mem::take(&mut self.blocked) } else { Duration::ZERO };
            let takes = if self.rng.bool() { self.rng.any_scale(ms(4)) } else { Duration::ZERO };
            alarm.ready_at = Some(alarm.now + takes + blocked);
        }
        if alarm.ready_at.is_some_and(|at| at > alarm.now) {
            return Ok(Next::NotYet);
        }
        self.is_making = false;
        self.in_hand = Some(self.in_hand.map_or(0, |nth| nth + 1)).filter(|&nth| nth < self.starts.len());
        match self.in_hand {
            Some(_) => Ok(Next::Chunk),
            None if self.fails => Err(BadInput::Refused { why: "its callback failed".into() }),
            None => Ok(Next::End),
        }
    }
}
