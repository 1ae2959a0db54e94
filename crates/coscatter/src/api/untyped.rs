//! The calls of a rank whose values are an empty list, which has no type. They take that of the other ranks.

use crate::api::item::Item;
use crate::api::options::Options;
use crate::with_element;
use coscatter_base::{Cells, Gathering, Input, Layout, Op, Spec, Type, Values, ValuesMut, Writes};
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

/// The type that a gather from an empty block has taken. Its values lie at the start of the output, which is of doubles.
#[derive(Clone, Debug, Default)]
pub struct TakenType(Arc<OnceLock<Type>>);

impl TakenType {
    /// It is known once the gather has committed.
    pub fn get(&self) -> Option<Type> {
        self.0.get().copied()
    }

    /// The same gather, with the other ranks' type.
    pub(super) fn defer(&self, call: Call) -> Call {
        let taken = self.0.clone();
        Call::Deferred(Box::new(move |intent| {
            let theirs = if let Some(Intent::Gather(theirs, _)) = intent { theirs.ty } else { Type::F64 };
            let ty = *taken.get_or_init(|| theirs);
            match call {
                Call::Gather { spec, layout, input } => {
                    Call::Gather { spec: Spec { ty, ..spec }, layout, input: Box::new(Retyped(input, ty)) }
                }
                Call::PatternedGather { spec, pattern, input } => Call::PatternedGather {
                    spec: Spec { ty, ..spec },
                    pattern,
                    input: Box::new(Retyped(input, ty)),
                },
                _ => unreachable!("it is a gather"),
            }
        }))
    }
}

/// The arrays of a gather of doubles from an empty block, as those of another type.
struct Retyped(Box<dyn Gathering>, Type);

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
        with_element!(self.1, no_values())
    }

    fn parts(&mut self) -> (Cells<'_>, Values<'_>, ValuesMut<'_>) {
        fn start_of<T: Element>(doubles: ValuesMut<'_>) -> ValuesMut<'_> {
            let count = doubles.shape().1;
            T::values_mut(&mut bytemuck::cast_slice_mut(doubles.bytes())[..count])
        }
        let (cells, _, output) = self.0.parts();
        (cells, with_element!(self.1, no_values()), with_element!(self.1, start_of(output)))
    }
}
