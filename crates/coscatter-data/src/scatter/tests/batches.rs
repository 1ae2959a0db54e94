//! Jobs whose budgets are large enough for a slow link's work to be done in batches.

use super::USUAL;
use super::harness::{Job, Link, Running};
use crate::flow::message::{Message, Stage};
use bytes::Bytes;

#[test]
fn an_aggregator_returns_pages_in_batches_and_all_of_them_before_it_waits_for_a_source() {
    const WRITES: u64 = 4_000_000;
    let writes = |rank| if rank < 2 { WRITES } else { 0 };
    let job = Job { ranks: 4, writes, cells: 1 << 25, budget_bytes: 48 << 20, link: Link::Slow, ..USUAL };
    let (mut running, mut returns) = (job.start(), Vec::new());
    let mut look = |_: &mut Running, message: &mut Bytes| {
        if let Ok((Message::Return(spans), _)) = Message::read(message) {
            returns.extend((spans[Stage::Merger as usize] == 0).then_some(spans[Stage::Gateway as usize]));
        }
    };
    // The outbox fills, and must take entries again later.
    running.stalled = Some(coscatter_base::Rank(0));
    running.settle(&mut look).unwrap();
    assert!(running.members[0].exchange.routed.outbox.is_full());
    (running.stalled, running.members[0].is_idle) = (None, false);
    running.settle(&mut look).unwrap();
    assert!(running.finish().0[0].passes > 1);
    returns.sort_unstable();
    // One quantum reads about 48 spans of each source.
    assert!(returns[returns.len() / 2] >= 64, "{returns:?}");
}
