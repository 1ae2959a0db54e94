//! The calls of a rank whose values are an empty list, which has no type. They take that of the other ranks.

use crate::api::item::Item;
use crate::api::options::Options;
use crate::with_element;
use coscatter_base::{
    Cells, Collective, Gathering, Input, Layout, Op, Pairs, Spec, Type, Values, ValuesMut, Writes,
};
use coscatter_core::node::Call;
use coscatter_data::combine::Element;
use coscatter_data::{Intent, Pattern};
use std::sync::{Arc, OnceLock};

fn no_values<T: Element>() -> Values<'static> {
    T::values(&[])
}

#[derive(Clone, Copy)]
struct NoWrites {
    ty: Type,
    first_index: u64,
}

impl Input for NoWrites {
    fn writes(&self) -> Writes<'_> {
        let values = with_element!(self.ty, no_values());
        Writes { cells: Cells::U32(&[]), values, first_index: self.first_index }
    }
}

/// What a scatter without values is, if the other ranks give one kind of item.
#[derive(Clone, Copy)]
pub struct Reading {
    spec: Spec,
    first_index: u64,
}

impl Reading {
    /// That for an `item` of `T`s.
    pub fn new<T: Element>((layout, op): (&Layout, Op), item: Item, options: Options<T>) -> Reading {
        Reading { spec: options.spec(&item.flat_layout(layout), op), first_index: options.first_index }
    }
}

/// The scatter that is whichever of the `others` has the items of the other ranks, or else the `usual` one.
pub(super) fn scatter(
    layout: &Layout,
    patterns: Vec<Arc<Pattern>>,
    (usual, others): (Reading, Vec<Reading>),
) -> Call {
    let layout = layout.clone();
    Call::Deferred(Box::new(move |intent| {
        let fits = |it: &Reading| {
            matches!(intent, Some(Intent::Scatter(theirs) | Intent::Unstored(theirs, _))
                if (theirs.ty, theirs.components) == (it.spec.ty, it.spec.components))
        };
        let Reading { spec, first_index } = others.into_iter().find(fits).unwrap_or(usual);
        let pattern = patterns.into_iter().find(|it| it.layout().components() == spec.components);
        let first_index = pattern.as_ref().map_or(first_index, |pattern| pattern.first_index());
        let input = Box::new(NoWrites { ty: spec.ty, first_index });
        match pattern {
            Some(pattern) => Call::Patterned { spec, pattern, input },
            None => Call::Scatter { spec, layout: layout.with_components(spec.components), input },
        }
    }))
}

/// The item that a gather from an empty block has taken. Its values lie at the start of the output, which has two doubles for each.
#[derive(Clone, Debug)]
pub struct TakenType {
    usual: Item,
    taken: Arc<OnceLock<Item>>,
}

impl TakenType {
    /// It takes the `usual` item if no rank has any.
    pub fn new(usual: Item) -> TakenType {
        TakenType { usual, taken: Arc::default() }
    }

    /// It is known once the gather has committed.
    pub fn get(&self) -> Option<Item> {
        self.taken.get().copied()
    }

    /// The same gather of doubles, with the other ranks' items. A pattern's comes with the one `for_pairs`.
    pub(super) fn defer(&self, call: Call, for_pairs: Option<Arc<Pattern>>) -> Call {
        let TakenType { usual, taken } = self.clone();
        Call::Deferred(Box::new(move |intent| {
            let components = match &call {
                Call::Gather { spec, .. } | Call::PatternedGather { spec, .. } => spec.components,
                _ => unreachable!("it is a gather"),
            };
            let item = *taken.get_or_init(|| gathered_item(intent, components, usual).unwrap_or(usual));
            let spec_in = |layout: &Layout, tag| Spec {
                ty: item.ty(),
                ..Options::<f64>::new().tag(tag).of_items(item).gather_spec(layout)
            };
            match call {
                Call::Gather { spec, layout, input } => {
                    let (layout, input) = (item.flat_layout(&layout), Box::new(Retyped(input, item)));
                    Call::Gather { spec: spec_in(&layout, spec.tag), layout, input }
                }
                Call::PatternedGather { spec, pattern, input } => {
                    let pattern = item.pairs().and(for_pairs).unwrap_or(pattern);
                    let (spec, input) = (spec_in(pattern.layout(), spec.tag), Box::new(Retyped(input, item)));
                    Call::PatternedGather { spec, pattern, input }
                }
                _ => unreachable!("it is a gather"),
            }
        }))
    }
}

/// Pairs go with their parts, so this rank's `components` say which of the two it has.
fn gathered_item(intent: Option<Intent>, components: u32, usual: Item) -> Option<Item> {
    let Intent::Gather(Spec { ty, components: theirs, .. }, purpose) = intent? else { return None };
    Some(match purpose.map(|it| it.call) {
        _ if theirs == components => Item::Plain(ty),
        Some(Collective::GatherOf(Pairs::Complex)) => Item::Complex(ty),
        Some(Collective::GatherOf(Pairs::Located)) => Item::Located(ty),
        _ if usual.ty() == ty => usual,
        _ => Item::Plain(ty),
    })
}

/// The arrays of a gather from an empty block, as those of the item that it has taken.
struct Retyped(Box<dyn Gathering>, Item);

impl Gathering for Retyped {
    fn cells(&self) -> Cells<'_> {
        self.0.cells()
    }

    fn first_index(&self) -> u64 {
        self.0.first_index()
    }

    fn skips_outside(&self) -> bool {
        self.0.skips_outside()
    }

    fn block(&self) -> Values<'_> {
        with_element!(self.1.ty(), no_values())
    }

    fn parts(&mut self) -> (Cells<'_>, Values<'_>, ValuesMut<'_>) {
        fn start_of<T: Element>(doubles: ValuesMut<'_>, parts: usize) -> ValuesMut<'_> {
            let count = doubles.shape().1 / 2 * parts;
            T::values_mut(&mut bytemuck::cast_slice_mut(doubles.bytes())[..count])
        }
        let (cells, _, output) = self.0.parts();
        (
            cells,
            with_element!(self.1.ty(), no_values()),
            with_element!(self.1.ty(), start_of(output, self.1.parts())),
        )
    }
}
