//! A rank that gives no values has no say in their type, yet merges and owns some. So it learns the others' call before it begins.
//!
//! It takes that from a child's report. If all its children ask instead, it asks its parent, which answers once it knows.
//! So nothing goes down the tree unasked, to a rank that may still be in the round before.
//!
//! Invariant: a subtree in which some rank has a say reports without a word from above.

use super::planning::Message;
use super::{Current, Parts, Stage};
use coscatter_base::Rank;
use coscatter_data::Intent;
use std::collections::BTreeSet;

/// What a rank knows of the round's call.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum Knowledge {
    #[default]
    Nothing,
    /// It has asked its parent.
    Asked,
    /// Its own call, or none if that was refused.
    Called(Option<Intent>),
}

#[derive(Default)]
pub(super) struct Inquiry {
    pub knowledge: Knowledge,
    /// This rank has taken the very call of another.
    pub has_followed: bool,
    /// The children that wait for an answer.
    pub askers: BTreeSet<Rank>,
}

impl Current {
    /// Asks and answers what can be. True if anything was.
    pub(super) fn inquire(&mut self, parts: &mut Parts, can_report: bool) -> bool {
        let before = self.inquiry.knowledge;
        if matches!(self.stage, Stage::Deferred(_)) && before == Knowledge::Nothing {
            let (me, topology) = (self.settings.rank, self.roster.topology());
            if self.awaited.len() < topology.children(me).len() {
                self.resolve(parts, self.report.commonest_intent());
            } else if self.inquiry.askers == self.awaited && can_report {
                self.inquiry.knowledge = Knowledge::Asked;
                match topology.parent(me) {
                    Some(parent) => self.send(parts.mail, parent, &Message::Question),
                    None => self.resolve(parts, None),
                }
            }
        }
        let mut has_worked = self.inquiry.knowledge != before;
        while let Knowledge::Called(intent) = self.inquiry.knowledge
            && let Some(child) = self.inquiry.askers.pop_first()
        {
            self.send(parts.mail, child, &Message::Answer(intent));
            has_worked = true;
        }
        has_worked
    }

    /// Makes a deferred call, unless it has been given up.
    pub(super) fn resolve(&mut self, parts: &mut Parts, others: Option<Intent>) {
        match std::mem::replace(&mut self.stage, Stage::Waiting) {
            Stage::Deferred(make) => {
                let call = make(others);
                self.inquiry.has_followed = others.is_some() && call.intent() == others;
                self.begin(parts, call, None)
            }
            stage => self.stage = stage,
        }
    }
}
