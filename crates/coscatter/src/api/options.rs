//! The less common arguments of a scatter.

use crate::api::item::Item;
use coscatter_base::{Collective, Layout, Op, Pairs, Purpose, Spec};
use coscatter_data::combine::{Element, identity};
use std::time::Duration;

/// The less common arguments of a scatter or a gather of `T`s. All ranks must give the same tag, fill and `stored`.
///
/// ```
/// # use std::time::Duration;
/// let options = coscatter::Options::new().tag(42).fill(-1.0).deadline(Duration::from_secs(60));
/// ```
#[derive(Clone, Copy, Debug)]
#[must_use]
pub struct Options<T> {
    pub(crate) tag: u64,
    fill: Option<T>,
    pub(crate) deadline: Option<Duration>,
    pub(crate) first_index: u64,
    pub(crate) ghosts: [u64; 4],
    pub(crate) skips_outside: bool,
    pub(crate) has_single_value: bool,
    pairs: Option<Pairs>,
    is_stored: bool,
    purpose: Option<Purpose>,
}

impl<T: Element> Default for Options<T> {
    fn default() -> Self {
        Options {
            tag: 0,
            fill: None,
            deadline: None,
            first_index: 0,
            ghosts: [0; 4],
            skips_outside: false,
            has_single_value: false,
            pairs: None,
            is_stored: true,
            purpose: None,
        }
    }
}

impl<T: Element> Options<T> {
    /// Tag 0, the operation's identity as fill, the world's deadline, and indices from 0.
    pub fn new() -> Self {
        Self::default()
    }

    /// The caller's name for the round, such as its step and field. It is kept with the result.
    pub fn tag(self, tag: u64) -> Self {
        Options { tag, ..self }
    }

    /// What a cell holds if nothing was written to it. It takes no part in the other cells.
    pub fn fill(self, fill: T) -> Self {
        Options { fill: Some(fill), ..self }
    }

    /// How long to wait for the outcome, counted from the start of `scatter_with` or `wait`.
    ///
    /// When it passes, the call returns [`Error::InDoubt`](crate::Error::InDoubt). A rank that
    /// still needs its input then votes against the round first.
    pub fn deadline(self, deadline: Duration) -> Self {
        Options { deadline: Some(deadline), ..self }
    }

    /// The index that means cell 0 in this rank's input: 1 for Fortran.
    ///
    /// The result counts cells in the same way, also when it is [opened](crate::World::open) again. A [`Layout`]
    /// always counts from 0. Ranks may differ.
    pub fn first_index(self, first: u64) -> Self {
        Options { first_index: first, ..self }
    }

    /// Whether the job keeps the result of a scatter, as it does by default. A gather ignores this.
    ///
    /// An unstored scatter commits or fails everywhere, but has no copy, writes no block to a disk, and expires nothing.
    /// Its result is only this rank's block: [`read`](crate::Scattered::read) refuses it, and no restart finds it.
    ///
    /// ```
    /// # use coscatter::{Config, Layout, Options, Sum, World};
    /// # let world = World::join(Config::default())?;
    /// let flux = world.scatter_with(&Layout::blocks(2, 1), Sum, &[1_u32], &[0.5], Options::new().stored(false))?;
    /// assert_eq!((flux.local(), world.last_committed()), (&[0.0, 0.5][..], None));
    /// # Ok::<(), coscatter::Error>(())
    /// ```
    pub fn stored(self, is_stored: bool) -> Self {
        Options { is_stored, ..self }
    }

    /// Whether an index beyond the array, such as -1, is left out with its values. By default it is bad input. Ranks may differ.
    ///
    /// A gather leaves that part of its output as it is.
    /// A pattern's rounds ignore this: see [`World::pattern_skipping`](crate::World::pattern_skipping).
    ///
    /// ```
    /// # use coscatter::{Config, Layout, Options, Sum, World};
    /// # let world = World::join(Config::default())?;
    /// let options = Options::new().skip_outside(true).single_value(true);
    /// let counts = world.scatter_with(&Layout::blocks(2, 1), Sum, &[1, -1, 1, 2], &[1], options)?;
    /// assert_eq!(counts.local(), [0, 2]);
    /// # Ok::<(), coscatter::Error>(())
    /// ```
    pub fn skip_outside(self, skips_outside: bool) -> Self {
        Options { skips_outside, ..self }
    }

    /// Whether the array of values has only one, or those of one cell, which serve all writes. Ranks may differ.
    pub fn single_value(self, has_single_value: bool) -> Self {
        Options { has_single_value, ..self }
    }

    /// For a round whose indices and layout are the library's own.
    pub(crate) fn serving(self, purpose: Purpose, deadline: Option<Duration>) -> Self {
        let Options { tag, pairs, .. } = self;
        Options { tag, deadline, pairs, is_stored: false, purpose: Some(purpose), ..Options::new() }
    }

    /// The block of a gather is the inside of an array that has so many layers of ghosts on both sides of each axis.
    ///
    /// The gather copies it. A scatter ignores this: see [`merge_into_padded`](crate::Scattered::merge_into_padded).
    pub fn ghosts(self, layers: impl AsRef<[u64]>) -> Self {
        // A fourth is kept to be refused.
        Options {
            ghosts: std::array::from_fn(|axis| layers.as_ref().get(axis).copied().unwrap_or(0)),
            ..self
        }
    }

    /// What the numbers of a round stand for.
    #[doc(hidden)] // For the bindings, which must not open a real sum as a complex one.
    pub fn of_items(self, item: Item) -> Self {
        Options { pairs: item.pairs(), ..self }
    }

    pub(crate) fn gather_spec(&self, layout: &Layout) -> Spec {
        let of_pairs = self.pairs.map(|pairs| Purpose::new(Collective::GatherOf(pairs), []));
        Spec { purpose: self.purpose.or(of_pairs), ..Spec::of_gather(layout, T::TYPE, self.tag) }
    }

    pub(crate) fn spec(&self, layout: &Layout, op: Op) -> Spec {
        let fill = self.fill.map_or_else(|| identity(op, T::TYPE), T::to_raw);
        let spec = Spec {
            is_unstored: !self.is_stored,
            purpose: self.purpose,
            ..Spec::new(layout, op, T::TYPE, self.tag, fill)
        };
        if self.pairs == Some(Pairs::Complex) {
            Spec { layout: Spec::complex_digest(layout.digest()), ..spec }
        } else {
            spec
        }
    }
}
