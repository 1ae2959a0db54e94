//! Which of a rank's pages its source takes. One that can do with the front half leaves the back to other stages: to the
//! [`unbundler`](super::unbundler) if the round has zones, and else to the sums or values that the aggregator holds from lot to lot.

use super::passes::{Passes, Supply};
use super::pool::{Part, Pool};
use super::{Order, replay, zoning};
use crate::flow::context::Context;
use crate::plan::{Bundling, LinkSpeed};

/// An input of less than one part in so many of the pool takes the front, and need not wait for a plan to know that.
const SHORT_RATIO: usize = 16;

/// What a source remembers for the choice.
#[derive(Clone, Copy, Default)]
pub(super) struct Experience {
    pub link_is_slow: bool,
    /// The values of the last input that could be read only once.
    pub last_read_once: usize,
}

/// What a source has of the pool.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Claim {
    Whole,
    Front,
    /// Nothing, until the plan has come.
    Undecided,
    /// All, until its first pass has counted the writes that are made on demand.
    Uncounted,
    /// They were many. It takes the front once all its pages have come back.
    Retreating,
}

impl Claim {
    pub fn bundling(self) -> Bundling {
        match self {
            Claim::Front => Bundling::Allowed,
            Claim::Undecided => Bundling::Wanted,
            Claim::Whole | Claim::Uncounted | Claim::Retreating => Bundling::Refused,
        }
    }
}

fn entries(context: &Context) -> usize {
    Pool::capacity(context.pool_bytes())
}

/// That of a source of so many `values`, before it has read them.
pub(super) fn claim(context: &Context, (values, supply): (usize, Supply), past: Experience) -> Claim {
    let (all, fits) = (entries(context), Passes::one_pass);
    let is_long = values > Passes::most_passes(all);
    let may_gain = || values > fits(all) || zoning::pays_for_one_lot(context);
    match supply {
        _ if context.topology().hosts() == 1 => Claim::Whole,
        Supply::Arrays if values < all / SHORT_RATIO => Claim::Front,
        Supply::Arrays if is_long || (!past.link_is_slow && may_gain()) => Claim::Undecided,
        Supply::Once if !(fits(all / 2)..=fits(all)).contains(&past.last_read_once) => Claim::Front,
        Supply::OnDemand => Claim::Uncounted,
        _ => Claim::Whole,
    }
}

/// The part of a gather's source or a pattern's, which no plan changes: the front if its `values` are few, or must stream.
pub(super) fn fixed(context: &Context, values: usize, pattern: Option<&Order>) -> Part {
    let all = entries(context);
    let streams = || match pattern {
        Some(order) => replay::streams(context, order, all),
        None => values > Passes::most_passes(all).min(context.sweeps() as usize * Passes::one_pass(all)),
    };
    let leaves_back = context.topology().hosts() > 1 && (values < all / SHORT_RATIO || streams());
    if leaves_back { Part::Front } else { Part::Whole }
}

/// The part of a source that knows the plan and its input's size. It leaves the back if it will stream, and there is a use for that.
pub(super) fn planned(context: &Context, passes: &Passes) -> Part {
    let (all, bands) = (entries(context), context.sweeps().div_ceil(context.budget.band) as usize);
    let saves_passes = context.link == Some(LinkSpeed::Fast)
        && !context.repeats_all_over()
        && passes.written > bands * Passes::one_pass(all);
    let streams = saves_passes || passes.written > Passes::most_passes(all);
    let holds_sums = streams && !passes.is_coarse() && context.may_hold_sums();
    if context.zones.is_some() || holds_sums { Part::Front } else { Part::Whole }
}
