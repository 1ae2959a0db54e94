//! Everything that can happen next.

use crate::bounds::Bounds;
use crate::state::{Stage, State};
use crate::tidy::tidy;
use crate::{coordinator, handover, recovery, restart};
use std::fmt;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Step {
    Coordinator(coordinator::Step),
    Recovery(recovery::Step),
    Handover(handover::Step),
    Restart(restart::Step),
}

impl fmt::Display for Step {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Step::Coordinator(step) => write!(f, "{step:?}"),
            Step::Recovery(step) => write!(f, "{step:?}"),
            Step::Handover(step) => write!(f, "{step:?}"),
            Step::Restart(step) => write!(f, "{step:?}"),
        }
    }
}

impl State {
    pub fn steps(&self, bounds: &Bounds) -> Vec<Step> {
        let mut steps = Vec::with_capacity(64);
        recovery::steps(self, bounds, &mut |step| steps.push(Step::Recovery(step)));
        if self.stage == Stage::MembershipCheck {
            return steps;
        }
        restart::steps(self, bounds, &mut |step| steps.push(Step::Restart(step)));
        handover::steps(self, bounds, &mut |step| steps.push(Step::Handover(step)));
        // After the last restart, whatever a log can do before it is asked to hand over, it can do afterwards.
        if self.restarts < bounds.restarts || !matches!(self.stage, Stage::Promise(_, Some(_))) {
            coordinator::steps(self, bounds, &mut |step| steps.push(Step::Coordinator(step)));
        }
        steps
    }

    pub fn after(mut self, bounds: &Bounds, step: Step) -> State {
        match step {
            Step::Coordinator(step) => coordinator::take(&mut self, bounds, step),
            Step::Recovery(step) => recovery::take(&mut self, bounds, step),
            Step::Handover(step) => handover::take(&mut self, bounds, step),
            Step::Restart(step) => restart::take(&mut self, bounds, step),
        }
        restart::note_recovery(&mut self, bounds);
        tidy(&mut self, bounds);
        self
    }
}
