//! An input that is read once is planned when only its first lot has been seen. The last such input stands in for its rest.

use crate::plan::Sampler;
use coscatter_base::{Layout, Round};

/// Such inputs are all sampled with the hash of this round, so that their samples can be joined.
pub(super) const ROUND: Round = Round(0);

/// The sample of the last one that was read to its end, and the number of its layout's cells.
#[derive(Default)]
pub(super) struct Forecast(Option<Box<(u64, Sampler)>>);

impl Forecast {
    pub fn note(&mut self, layout: &Layout, whole: Sampler) {
        self.0 = Some(Box::new((layout.cells(), whole)));
    }

    /// What the whole input is expected to write, of which so much has been `seen`.
    pub fn complete(&self, layout: &Layout, seen: Sampler) -> Sampler {
        match self.0.as_deref() {
            Some((cells, last)) if *cells == layout.cells() => last.clone().or(seen),
            _ => seen,
        }
    }
}
