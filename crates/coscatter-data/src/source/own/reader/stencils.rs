//! Before its first reading, a reader takes the stencils of an input that has any. The input then leaves those out.
//!
//! Invariant: the tiles that stencils have opened are open from the start of every reading, so all readings leave the same writes.

use super::Reader;
use crate::flow::accumulators::Accumulators;
use crate::flow::context::{Context, QUANTUM};
use crate::flow::error::ExchangeError;
use coscatter_base::Input;
use coscatter_os::Shared;

impl Reader {
    /// Takes a quantum of them. False if there were none left.
    pub(super) fn take_stencils(
        &mut self,
        context: &Context,
        input: &mut dyn Input,
        accumulators: &Shared<&mut Accumulators>,
    ) -> Result<bool, ExchangeError> {
        let mut closed = Vec::new();
        while self.has_stencils && self.effort < 4 * QUANTUM {
            let Some(stencils) = input.next_stencils()? else {
                self.has_stencils = false;
                for (opening, _) in self.opening_writes.iter_mut().zip(&self.lacking).filter(|it| *it.1 == 0)
                {
                    *opening = 0;
                }
                self.lacking.clear();
                break;
            };
            self.begin_reading(context, accumulators)?;
            let writes = stencils.rows.len() * stencils.width;
            self.effort += stencils.terms.shape().1 + 64;
            self.stencil_writes += writes * self.tiles.add_stencils(stencils, &mut closed)?;
            for tile in closed.drain(..) {
                if self.lacking[tile] > 0 {
                    self.open_if_due(context, tile, accumulators)?;
                }
            }
        }
        Ok(self.effort > 0)
    }
}
