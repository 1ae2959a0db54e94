//! Everything that can happen next.

use crate::bounds::Bounds;
use crate::state::{Stage, State};
use crate::tidy::tidy;
use crate::{council, founding, handover, restart};
use std::fmt;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Step {
    Council(council::Step),
    Founding(founding::Step),
    Handover(handover::Step),
    Restart(restart::Step),
}

impl fmt::Display for Step {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Step::Council(step) => write!(f, "{step:?}"),
            Step::Founding(step) => write!(f, "{step:?}"),
            Step::Handover(step) => write!(f, "{step:?}"),
            Step::Restart(step) => write!(f, "{step:?}"),
        }
    }
}

impl State {
    pub fn steps(&self, bounds: &Bounds) -> Vec<Step> {
        let mut steps = Vec::with_capacity(64);
        founding::steps(self, bounds, &mut |step| steps.push(Step::Founding(step)));
        if self.stage == Stage::RollCall {
            return steps;
        }
        restart::steps(self, bounds, &mut |step| steps.push(Step::Restart(step)));
        handover::steps(self, bounds, &mut |step| steps.push(Step::Handover(step)));
        // After the last restart, whatever a log can do before it is asked to hand over, it can do afterwards.
        if self.restarts < bounds.restarts || !matches!(self.stage, Stage::Promise(_, Some(_))) {
            council::steps(self, bounds, &mut |step| steps.push(Step::Council(step)));
        }
        steps
    }

    pub fn after(mut self, bounds: &Bounds, step: Step) -> State {
        match step {
            Step::Council(step) => council::take(&mut self, bounds, step),
            Step::Founding(step) => founding::take(&mut self, bounds, step),
            Step::Handover(step) => handover::take(&mut self, bounds, step),
            Step::Restart(step) => restart::take(&mut self, bounds, step),
        }
        restart::note_recovery(&mut self, bounds);
        tidy(&mut self, bounds);
        self
    }
}
