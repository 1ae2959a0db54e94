//! What the stages of a scatter and a gather share: their context, messages, queues, credit and counts.

pub(crate) mod accumulators;
pub(crate) mod admission;
pub(crate) mod budget;
pub(crate) mod cargo;
pub(crate) mod conditions;
pub(crate) mod conservation;
pub(crate) mod context;
pub(crate) mod counts;
pub(crate) mod credit;
pub(crate) mod dictionary;
pub(crate) mod error;
pub(crate) mod gateway;
pub(crate) mod inbox;
pub(crate) mod keys;
pub(crate) mod message;
pub(crate) mod outbox;
pub(crate) mod pace;
pub(crate) mod pattern_version;
pub(crate) mod slim;
mod stream;
pub(crate) mod tally;
pub(crate) mod threads;
pub(crate) mod units;
