//! Whether a round can be partitioned twice within the budget, and the pages that it then has.

use super::pool::{Part, Pool};
use super::radix::{BUFFER_ENTRIES, MOST_CACHED_BUFFERS, MOST_PAGE_ENTRIES, PARTITION_BYTES};
use super::slices;
use crate::flow::budget;
use crate::flow::context::Context;
use crate::plan::ZoneShape;

/// The pages that are not full take at most one part in so many of their half of the pool.
const OPEN_PAGES_RATIO: usize = 8;

/// An input that fits the pool makes one lot, with which each table is filled once. So one partition serves it for more tiles.
pub(super) fn pays_for_one_lot(context: &Context) -> bool {
    let partitions = context.settings.job_config.partition_bytes() / PARTITION_BYTES;
    context.routes.tiling.tiles() > (3 * MOST_CACHED_BUFFERS).min(partitions / 8) as u64
        && shape(context).is_some()
}

/// That of the zones, if the tiles are too many for one partition.
pub(crate) fn shape(context: &Context) -> Option<ZoneShape> {
    let (tiling, job_config) = (&context.routes.tiling, &context.settings.job_config);
    let partitions = job_config.partition_bytes() / PARTITION_BYTES;
    let are_many = tiling.tiles() > MOST_CACHED_BUFFERS.min(partitions / 8) as u64;
    if context.topology().hosts() == 1 || !are_many || budget::is_vast(job_config, tiling.layout()) {
        return None;
    }
    let shape = ZoneShape::of(tiling, context.topology(), partitions / 4 * 3)?;
    let open_pages = (shape.most + shape.width).max(shape.most_own * shape.width);
    (room_a_page(context, open_pages) >= BUFFER_ENTRIES).then_some(shape)
}

/// How many threads put so many `values` into so many `partitions` in half of the pool, and the size of its pages.
pub(super) fn threads_and_page_entries(
    context: &Context,
    values: usize,
    partitions: usize,
) -> (usize, usize) {
    let room = room_a_page(context, partitions);
    let threads = slices::threads(context, values, partitions * PARTITION_BYTES, room);
    (threads, 1 << (room / threads).clamp(BUFFER_ENTRIES, MOST_PAGE_ENTRIES).ilog2())
}

/// Each reader's stripe may lose a page too.
fn room_a_page(context: &Context, partitions: usize) -> usize {
    let half = Pool::capacity(Part::Front.of(context.settings.job_config.staging_bytes()).len());
    half / OPEN_PAGES_RATIO / (partitions + context.topology().most_ranks_a_host())
}
