//! A mostly local pattern's values for the crowded tiles of its rank's block. They are added before its first lot, which leaves those tiles out.
//!
//! No single value can be left for the pool, whose spans have fixed sizes. So if wide ones make the tables outgrow their room, all are given up.

use super::{Own, Room, SLOTS_A_WRITE};
use crate::combine::{Accumulator, Element};
use crate::flow::accumulators::{Accumulators, Use};
use crate::flow::context::{Context, QUANTUM};
use crate::flow::error::ExchangeError;
use crate::source::order::Order;
use crate::source::words::{Deposit, Words};
use coscatter_base::Policy;
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

#[derive(Default)]
pub(in crate::source) struct Picked {
    /// Their numbers among the order's tiles, in order, and how many values they have.
    tiles: Vec<usize>,
    values: usize,
    /// By where they begin in the block. A round's tile may be several of the order's.
    tables: BTreeMap<u64, Accumulator>,
    /// What is left of their room.
    spare_bytes: i64,
    /// The chunks that have been added.
    chunks: usize,
}

impl Picked {
    /// It takes no tile unless it can take half of the values, since the chunks are read again for the rest.
    pub fn new(context: &Context, order: &Order, room: &Room) -> Picked {
        let (job_config, tiling) = (&context.settings.job_config, &context.routes.tiling);
        let is_crowded = |&tile: &usize| {
            order.tiles[tile].1 >= tiling.slots() / SLOTS_A_WRITE && order.place(tile).0 == context.me()
        };
        let tiles = Vec::from_iter((0..order.tiles.len()).filter(is_crowded).take(room.tables()));
        let values = tiles.iter().map(|&tile| order.tiles[tile].1).sum();
        if job_config.policy == Policy::Dealt || 2 * values < order.values() {
            return Picked::default();
        }
        let spare_bytes = (room.spared_bytes + room.bytes_from_pool(tiles.len())) as i64;
        Picked { tiles, values, spare_bytes, ..Picked::default() }
    }

    pub fn most_tables(&self) -> usize {
        self.tiles.len()
    }

    pub fn values(&self) -> usize {
        self.values
    }

    /// Whether it takes the values of one of the order's tiles.
    pub fn takes(&self, tile: usize) -> bool {
        self.tiles.binary_search(&tile).is_ok()
    }

    /// Adds one quantum of chunks. After the last, `own` has the tables.
    pub fn work<T: Element>(
        &mut self,
        (context, order): (&Context, &Order),
        deposit: &mut Deposit<T>,
        (own, accumulators): (&mut Own, &mut Accumulators),
    ) -> Result<(), ExchangeError> {
        let (slots, mut effort) = (context.routes.tiling.slots(), 0);
        while self.chunks < order.firsts.len() && self.spare_bytes >= 0 {
            if effort >= 4 * QUANTUM {
                return Ok(());
            }
            let (chunk, stretches) = order.chunk(self.chunks);
            let (values, mut picks) = (&deposit.all[chunk.clone()], &order.picks[chunk.clone()]);
            coscatter_os::cpu::at_full_speed(
                #[inline(always)]
                || deposit.look_over(chunk, true),
            );
            for stretch in &order.stretches[stretches] {
                let picks =
                    picks.split_off(..stretch.picks as usize).expect("a chunk's stretches hold its picks");
                if self.takes(stretch.tile as usize) && self.spare_bytes >= 0 {
                    let (before, table) =
                        match self.tables.entry(order.place(stretch.tile as usize).1 & !(slots as u64 - 1)) {
                            Entry::Occupied(it) => (it.get().bytes(), it.into_mut()),
                            Entry::Vacant(it) => {
                                let table = it.insert(accumulators.take(context, slots, Use::Own)?);
                                table.zero();
                                (0, table)
                            }
                        };
                    table.add_picked(
                        picks,
                        values,
                        deposit.exponents.as_ref().is_some_and(|it| it.has_special()),
                    )?;
                    accumulators.notice_growth(context, table);
                    self.spare_bytes -= table.bytes() as i64 - before as i64;
                }
            }
            (self.chunks, effort) = (self.chunks + 1, effort + values.len());
        }
        if self.spare_bytes < 0 {
            for mut table in std::mem::take(self).tables.into_values() {
                table.clear();
                accumulators.put(context, table, Use::Own, false);
            }
        }
        own.hold(context, std::mem::take(&mut self.tables).into_iter(), self.values);
        Ok(())
    }
}
