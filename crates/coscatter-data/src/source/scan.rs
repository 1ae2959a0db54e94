//! What the plan needs to know of arrays beyond the pool, found before they are partitioned. So it is made while the first pass runs.
//!
//! All indices are checked and sampled, since only all of them show which cells repeat. Of the values, one in each
//! *stride* is looked at, at a random place. Those beyond the exponents that all ranks have seen are *outliers*, which
//! an accumulator lists. The chance that a whole round has over `n` strides of them, at either end, is below `e^-n`.

use super::input::{self, Observer};
use crate::flow::context::{Context, QUANTUM};
use crate::plan::Exponents;
use coscatter_base::{BadInput, Round, Values, Writes, mix};

/// A stride has a value for so much of the budget. The outliers of a round then fit one rank's slack, however they fall.
const BUDGET_BYTES_A_VALUE: u64 = 128 << 10;
/// A short input has shorter strides, since an outlier costs as much as dozens of other values.
const FEWEST_STRIDES: usize = 1024;
const GLANCED_VALUES: usize = 32;

fn longest_stride(context: &Context) -> u64 {
    context.settings.job_config.budget_bytes / BUDGET_BYTES_A_VALUE
}

/// If a pass finds more beyond the exponents of its rank's own scan, the caller has changed the values since.
pub(super) fn most_outliers(context: &Context) -> usize {
    (128 * longest_stride(context) as usize).saturating_mul(Exponents::PARTS_AN_OUTLIER)
}

fn float(values: Values, at: usize) -> Option<f64> {
    match values {
        Values::F32(all) => all.get(at).map(|&value| value.into()),
        Values::F64(all) => all.get(at).copied(),
        _ => None,
    }
}

/// Exponents that have taken in none of these values, but know from a few of them which are usual.
pub(super) fn glance(values: Values) -> Exponents {
    let (mut exponents, count) = (Exponents::default(), values.shape().1);
    let word = |nth: usize| float(values, nth * (count / GLANCED_VALUES).max(1)).map_or(0, f64::to_bits);
    exponents.expect(&mut std::array::from_fn::<_, GLANCED_VALUES, _>(word));
    exponents
}

/// Shows each of the `observers` a quantum of the writes, from `first` on. Gives the first of the rest, if any is left.
pub(super) fn scan(
    (context, round): (&Context, Round),
    (writes, first): (&Writes, usize),
    observers: &mut [Observer],
) -> Result<Option<usize>, BadInput> {
    let (tiling, count) = (&context.routes.tiling, context.routes.tiling.layout().count(writes.cells));
    let end = count.min(first + 2 * QUANTUM * observers.len());
    let part = (end - first).div_ceil(observers.len());
    let mut jobs =
        Vec::from_iter((0..).zip(&mut *observers).map(|(nth, it)| (first + nth * part, it, Ok(()))));
    context.crew.each(&mut jobs, |(start, observer, outcome)| {
        *outcome = input::sample((writes, *start..end.min(*start + part)), tiling, observer.sampler.as_mut());
    });
    jobs.into_iter().try_for_each(|(_, _, outcome)| outcome)?;
    if let Some(exponents) = observers[0].exponents.as_mut().filter(|_| end == count) {
        let (values, salt) = (writes.values.shape().1, mix(mix(round.0) ^ u64::from(context.me().0)));
        let stride = longest_stride(context).min((values / FEWEST_STRIDES) as u64).max(1);
        let places =
            (0..values).step_by(stride as usize).map(|at| at + (mix(salt ^ at as u64) % stride) as usize);
        // An infinity or a NaN takes no digits.
        places
            .filter_map(|at| float(writes.values, at))
            .filter(|it| it.is_finite())
            .for_each(|it| exponents.add_all(&[it.to_bits()]));
        exponents.extrapolate(stride);
    }
    Ok((end < count).then_some(end))
}
