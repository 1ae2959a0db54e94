//! Between the survey and the plan, rank 0 may hold a round while a slow host is replaced.

use super::{Current, Parts};
use coscatter_base::codec::{checksum, encode};
use coscatter_control::{Hold, Survey};
use coscatter_data::{Intent, Report};

/// What calls have in common that stand at one place in a program. Its layout and its tag may change from step to step.
fn kind_of(intent: Intent) -> Option<u64> {
    let (way, spec, purpose) = match intent {
        Intent::Scatter(spec) => (0u8, spec, None),
        Intent::Gather(spec, purpose) => (1, spec, purpose),
        Intent::Unstored(spec, purpose) => (2, spec, purpose),
        Intent::Close | Intent::Checkpoint(_) => return None,
    };
    let call = purpose.map(|it| encode(&it.call)[0]);
    Some(checksum(&encode(&(way, spec.op, spec.ty, spec.components, call))).into())
}

impl Current {
    /// On rank 0, with the `report` of all ranks, which agree in their `intent`.
    pub(super) fn review_hosts(&mut self, parts: &mut Parts, intent: Intent, report: Report) {
        let (paces, mobility, is_whole) = (&report.paces, report.mobility, parts.is_whole);
        parts.control.review_hosts(parts.mail, &Survey { paces, mobility, call: kind_of(intent), is_whole });
        match parts.control.hold(parts.mail) {
            Hold::Wait => self.held_for_move = Some(Box::new((intent, report))),
            Hold::GoOn => self.go_on(parts, intent, report),
            Hold::Fail(fault) => self.refuse(parts, fault),
        }
    }

    /// True if a hold has ended.
    pub(super) fn drive_hold(&mut self, parts: &mut Parts) -> bool {
        let Some(held) = self.held_for_move.take() else { return false };
        match parts.control.hold(parts.mail) {
            Hold::Wait => self.held_for_move = Some(held),
            Hold::GoOn => self.go_on(parts, held.0, held.1),
            Hold::Fail(fault) => self.refuse(parts, fault),
        }
        self.held_for_move.is_none()
    }
}
