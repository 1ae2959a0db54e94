//! What every operation offers to the exchange.

use crate::combine::packing::Packing;
use crate::combine::run::Run;
use crate::model::Malformed;
use std::ops::Range;

pub(super) const OUTSIDE: Malformed = Malformed("a slot lies outside its lot");

/// Merges the writes to one lot. It is meant to be reused: emptying it costs only what was touched.
///
/// After an error it holds some of the refused entries, and should be dropped.
pub trait OldAccumulator: Send {
    /// Adds packed entries, in any order.
    fn add_packed(&mut self, packing: Packing, packed: &[u8]) -> Result<(), Malformed>;

    /// Adds a run, extras included.
    fn add_run(&mut self, run: &Run) -> Result<(), Malformed>;

    /// Replaces `run` with the lowest touched slots, and clears them. Returns whether nothing is left.
    ///
    /// The entries are merged but not rounded: adding them elsewhere preserves the exact sum. There are
    /// at most `max_entries`, which must be 64 or more so that any one slot fits. A slot that was
    /// written once gives one entry.
    fn drain(&mut self, max_entries: usize, run: &mut Run) -> bool;

    /// Replaces `run` with the final words of the touched slots in `span`, and clears them.
    ///
    /// The run's slots count from the start of `span`, and it has no extras.
    fn finish(&mut self, span: Range<u32>, run: &mut Run);

    /// Brings all slots into the cache, in order. That is quicker than missing each of them at random.
    fn warm(&self);

    /// The memory held now.
    fn bytes(&self) -> usize;
}
