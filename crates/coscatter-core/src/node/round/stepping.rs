//! A round that is a step. Its letters need no plan, so its survey only compares the calls, beside the votes.

use super::{Current, Parts, Stage, Survey};
use crate::step::{Post, Step};
use coscatter_base::{Fault, Rank, Time};
use coscatter_data::{Report, SourceReport};

impl Current {
    pub fn step(&self) -> Option<&Step> {
        if let Stage::Stepping(step) = &self.stage { Some(step) } else { None }
    }

    pub fn step_mut(&mut self) -> Option<&mut Step> {
        if let Stage::Stepping(step) = &mut self.stage { Some(step) } else { None }
    }

    pub(super) fn begin_step(&mut self, now: Time, step: Box<Step>) {
        (self.meter.sampled, self.meter.planned) = (Some(now), Some(now));
        self.stage = Stage::Stepping(step);
    }

    /// Moves the letters of a step, and reports once that has ended. Any other call vetoes them.
    pub fn trade_letters(&mut self, parts: &mut Parts) {
        let (me, round) = (self.settings.rank, (self.epoch, self.round));
        let fault = match &mut self.stage {
            Stage::Uncalled => None,
            Stage::Stepping(step) => {
                let (topology, part_bytes) =
                    (self.roster.topology(), self.settings.job_config.letter_part_bytes());
                let is_link_prompt = parts.gauge.is_prompt(&parts.mail.channels);
                step.advance(
                    &mut Post { mail: parts.mail, round, topology, part_bytes, is_link_prompt },
                    parts.letters,
                )
                .err()
            }
            _ => parts.letters.stray(me, round),
        };
        if let Some(fault) = fault {
            // The rank that differs waits for a letter that will never come, so it cannot vote.
            if matches!(fault, Fault::Mismatch { .. }) {
                parts.control.retract(fault.clone());
            }
            self.refuse(parts, fault);
        } else if let Some(intent) =
            self.step().and_then(Step::intent).filter(|_| self.survey == Survey::Reading)
        {
            self.report_own(Report::called(me, intent, SourceReport::default()));
        }
    }

    /// A rank that has all its letters votes. Rank 0 also waits until the survey has shown that all calls are alike.
    pub(super) fn vote_on_step(&mut self, parts: &mut Parts) {
        let is_whole = self.step().is_some_and(|it| it.intent().is_some() && !it.is_exchanging());
        let is_surveyed = self.survey == Survey::Over && self.held_for_move.is_none();
        if is_whole && !self.has_voted() && (self.settings.rank != Rank(0) || is_surveyed) {
            self.meter.whole = Some(parts.mail.now);
            self.vote_yes(parts, None, 0);
        }
    }

    /// Since when a step's oldest exchange is open, and some ranks that have yet to call it.
    pub fn awaited_in_step(&self) -> Option<(Time, Vec<Rank>)> {
        let (since, ranks) = self.step()?.awaited(self.roster.topology().parent(self.settings.rank))?;
        Some((since, ranks.take(Fault::MAX_LISTED).collect()))
    }
}
