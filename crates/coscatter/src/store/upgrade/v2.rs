//! Format 2, and the step from it to format 4.
//!
//! Its commit states do not say how many of their last rounds went unsaved.

use super::v4;

pub(super) type Memory = v4::Memory<()>;

/// Failing disks acknowledged vetoes unsaved, and nothing else. So any of the vetoes that were heard last may be on no
/// voter's disk, as that release assumed too.
pub(super) fn upgrade(
    Memory { promised, epoch, position, tail: (tail, ()), heard: (heard, ()) }: Memory,
) -> v4::Memory {
    let mut saved = heard.decided.0;
    for (first, last, fault) in heard.history.reasons.iter().rev() {
        if last.0 == saved && fault.is_veto() {
            saved = first.0.saturating_sub(1);
        }
    }
    let unsaved = heard.decided.0.saturating_sub(saved);
    v4::Memory { promised, epoch, position, tail: (tail, 0), heard: (heard, unsaved) }
}
