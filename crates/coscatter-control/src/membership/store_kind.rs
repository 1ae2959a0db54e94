//! All ranks of a job have the default store of `coscatter run`, or none does. A close would keep the named ones only.

use serde::{Deserialize, Serialize};

/// What a rank tells the seeds of its store. It is not on its member info, which is saved.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum StoreKind {
    Named,
    Temporary,
    /// The job runs on temporary stores, so a rank that comes back can do no harm with either kind.
    Either,
}

impl StoreKind {
    /// Like [`JobConfig::difference`](coscatter_base::JobConfig::difference).
    pub fn difference(self, other: StoreKind) -> Option<[String; 2]> {
        let words = |kind| match kind {
            StoreKind::Named => Some("a named store (COSCATTER_STORE)".to_owned()),
            StoreKind::Temporary => {
                Some("the default store of `coscatter run` (no COSCATTER_STORE)".to_owned())
            }
            StoreKind::Either => None,
        };
        if self == other { None } else { Some([words(self)?, words(other)?]) }
    }

    /// An epoch has begun.
    pub fn begin(&mut self) {
        if *self == StoreKind::Temporary {
            *self = StoreKind::Either;
        }
    }

    /// Another rank of the job has `its`.
    pub fn follow(&mut self, its: StoreKind) {
        if its == StoreKind::Either {
            *self = its;
        }
    }
}
