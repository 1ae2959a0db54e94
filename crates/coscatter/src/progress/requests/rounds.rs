//! What the collective calls of a world and of a pattern have in common.

use super::RequestQueue;
use crate::error::{Error, Result};
use crate::os::spare;
use coscatter_base::{Fault, JobConfig, Layout, Stats};
use coscatter_core::node::{Answer, Call, Refusal, Request};
use coscatter_data::combine::Element;
use std::time::Duration;

impl RequestQueue {
    /// Says how many values the next round has. Callers don't drive large ones: the allocator would keep
    /// a second set of the round's buffers, for their thread.
    pub fn expect_scatter(&self, job_config: &JobConfig, layout: &Layout, values: usize) {
        let block_values = layout.largest_block().saturating_mul(layout.components().into());
        self.expect_values(job_config, block_values.saturating_add(values as u64));
    }

    pub fn expect_values(&self, job_config: &JobConfig, values: u64) {
        self.expect_round(values > job_config.light_values());
    }

    fn expect_round(&self, is_large: bool) {
        spare::make_room();
        let Ok(mut state) = self.enter() else { return };
        state.is_heavy =
            is_large || (state.is_heavy && state.slots.values().any(|slot| slot.answer.is_none()));
    }

    /// The same for letters, whose memory is the caller's however large they are.
    pub fn expect_light_round(&self) {
        self.expect_round(false);
    }

    /// Makes a round, and waits for its answer. It gives up at the deadline, or when `go_on` says no.
    pub fn call(
        &self,
        call: Call,
        deadline: Option<Duration>,
        go_on: Option<&mut dyn FnMut() -> bool>,
    ) -> Result<Answer> {
        self.check_may_call()?;
        let request = |ticket| Request::Begin(ticket, call);
        match go_on {
            Some(go_on) => self.ask_while(deadline, go_on, request),
            None => self.ask(deadline, request),
        }
    }

    /// Takes this rank's place in the next round, and fails it as bad input.
    pub fn refuse(&self, why: &str) -> Error {
        self.refuse_within(why, None)
    }

    pub fn refuse_within(&self, why: &str, deadline: Option<Duration>) -> Error {
        spare::make_room();
        self.fail(Refusal::BadInput(Fault::brief(why)), deadline)
    }

    /// Makes a call that can only fail its round. In a step it fails that.
    pub fn fail(&self, refusal: Refusal, deadline: Option<Duration>) -> Error {
        spare::make_room();
        if let Ok(Some(step)) = self.step() {
            return self.fail_step(&step, refusal, deadline);
        }
        match self.call(refusal.into(), deadline, None) {
            Ok(answer) => self.hand_over(answer),
            Err(error) => error,
        }
    }

    /// A gather's output. Without the memory for it, the round fails.
    pub fn output<T: Element>(&self, values: usize) -> Result<Vec<T>> {
        self.output_within(values, None)
    }

    pub fn output_within<T: Element>(&self, values: usize, deadline: Option<Duration>) -> Result<Vec<T>> {
        let output = bytemuck::allocation::try_zeroed_vec(values);
        spare::make_room();
        output.map_err(|()| self.fail(Refusal::NoMemory(values.saturating_mul(size_of::<T>())), deadline))
    }

    /// What a gather's caller gets for its answer.
    pub fn gathered(&self, answer: Answer) -> Result<Stats> {
        match answer {
            Answer::Gathered(_, stats) => Ok(*stats),
            other => Err(self.hand_over(other)),
        }
    }
}
