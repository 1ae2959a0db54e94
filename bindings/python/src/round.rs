//! From the arguments of `scatter` or `begin` to an open round.

use crate::arrays::{Array, with_index};
use crate::cells;
use crate::convert;
use crate::errors::{quoted, unless_unfit, usage};
use crate::layout::Layout;
use crate::output::Output;
use crate::pending::Pending;
use coscatter::{
    Element, Index, Item, Op, Options, Reading, Stay, Type, World, with_default_floats, with_element,
};
use numpy::PyUntypedArrayMethods;
use pyo3::prelude::*;
use std::cmp::Reverse;
use std::time::Duration;

pub(crate) type Argument<'a, 'py> = &'a Bound<'py, PyAny>;

/// The arguments, unchecked. Were pyo3 to refuse one, it would leave the other ranks waiting.
pub(crate) struct Call<'a, 'py> {
    pub layout: Argument<'a, 'py>,
    pub op: Argument<'a, 'py>,
    pub cells: Argument<'a, 'py>,
    pub values: Argument<'a, 'py>,
    pub keywords: Keywords<'a, 'py>,
}

/// The keyword arguments that rounds have in common, as unchecked. A call that lacks one has `None` for it.
#[derive(Clone, Copy, Default)]
pub(crate) struct Keywords<'a, 'py> {
    pub tag: Option<Argument<'a, 'py>>,
    pub fill: Option<Argument<'a, 'py>>,
    pub deadline: Option<Argument<'a, 'py>>,
    pub first_index: Option<Argument<'a, 'py>>,
    pub stored: Option<Argument<'a, 'py>>,
    pub outside: Option<Argument<'a, 'py>>,
    /// That of a scatter.
    pub out: Option<Argument<'a, 'py>>,
}

impl Keywords<'_, '_> {
    pub fn options<T: Value>(&self, item: Item) -> PyResult<Options<T>> {
        let options = self.untimed_options(item)?;
        Ok(self.deadline()?.map_or(options, |deadline| options.deadline(deadline)))
    }

    /// Without the deadline, for a call that minds it itself.
    pub fn untimed_options<T: Value>(&self, item: Item) -> PyResult<Options<T>> {
        let options = Options::new()
            .of_items(item)
            .stored(extract(self.stored, "stored")?.unwrap_or(true))
            .skip_outside(self.skips_outside()?)
            .tag(self.tag()?)
            .first_index(extract(self.first_index, "first_index")?.unwrap_or(0));
        Ok(fill(self.fill, item)?.map_or(options, |fill| options.fill(fill)))
    }

    pub fn skips_outside(&self) -> PyResult<bool> {
        let Some(given) = self.outside else { return Ok(false) };
        match &*given.str()?.to_cow()? {
            "error" => Ok(false),
            "skip" => Ok(true),
            _ => Err(usage(format!(r#"outside is {}, not "error" or "skip""#, quoted(given)?))),
        }
    }

    pub fn tag(&self) -> PyResult<u64> {
        Ok(extract(self.tag, "tag")?.unwrap_or(0))
    }

    /// For the refusal that takes a call's place. A deadline that is no number of seconds counts as none.
    pub fn deadline_if_sound(&self) -> Option<Duration> {
        // It words no complaint, which would run signal handlers.
        with_default_floats(|| Duration::try_from_secs_f64(self.deadline?.extract().ok()?).ok())
    }

    pub fn deadline(&self) -> PyResult<Option<Duration>> {
        extract(self.deadline, "deadline")?.map(convert::duration).transpose()
    }
}

/// A complaint about the arguments, or else what the library said.
type Begun = PyResult<coscatter::Result<Pending>>;

/// A value that both NumPy and the library know.
pub(crate) trait Value: Element + numpy::Element + for<'py> FromPyObjectOwned<'py> {}
impl<T: Element + numpy::Element + for<'py> FromPyObjectOwned<'py>> Value for T {}

impl Call<'_, '_> {
    pub fn begin(&self, world: &World, default_deadline: Option<Duration>, stay: Stay) -> Begun {
        let layout = &self.layout.cast::<Layout>()?.get().0;
        let (cells, values) =
            (cells::table(self.cells, layout)?, Array::of_values(self.values, self.keywords.out)?);
        let (cells, values) =
            if stay != Stay::Brief { (cells.guarded()?, values.guarded()?) } else { (cells, values) };
        values.check_rows(cells.shape()[0], layout)?;
        let deadline = self.keywords.deadline()?.or(default_deadline);
        if values.is_untyped && cells.numbers().is_empty() {
            let readings = readings((layout, world.rank()), self.op, &self.keywords)?;
            let _call = coscatter::OneCall::enter();
            return Ok(world
                .begin_untyped(stay, layout, readings)
                .map(|open| Pending::untyped(open, deadline)));
        }
        let checked = Checked { call: self, world, layout, cells, values, deadline, stay };
        with_element!(checked.values.ty, begin_with_values(&checked))
    }
}

struct Checked<'a, 'py> {
    call: &'a Call<'a, 'py>,
    world: &'a World,
    layout: &'a coscatter::Layout,
    cells: Array<'py>,
    values: Array<'py>,
    deadline: Option<Duration>,
    stay: Stay,
}

fn begin_with_values<T: Value>(checked: &Checked) -> Begun {
    with_index!(checked.cells.ty, begin_typed::<_, T>(checked))
}

fn begin_typed<I: Index + numpy::Element, T: Value>(checked: &Checked) -> Begun {
    let Checked { call, world, layout, cells, values, deadline, stay } = checked;
    let options = call.keywords.untimed_options(values.item)?.single_value(values.is_scalar());
    let op = convert::op(&call.op.str()?.to_cow()?)?;
    values.item.check(op).map_err(usage)?;
    if *stay != Stay::Brief {
        cells.check_open_input("cells")?;
        values.check_open_input("values")?;
    }
    let out = Output::new(call.keywords.out, values.item, layout, world.rank())?;
    let (cells, lent) = (cells.lend::<I>()?, values.lend::<T>()?);
    let _call = coscatter::OneCall::enter();
    let begun = world.begin_scatter(*stay, (&values.item.flat_layout(layout), op), cells, lent, options);
    Ok(begun.map(|open| Pending::new((open, out), values.item, *deadline).watched(call.op.py())))
}

/// What a scatter of an empty list is if no rank has values, and what it is for each other item that its arguments allow.
pub(crate) fn readings(
    (layout, rank): (&coscatter::Layout, usize),
    op: Argument,
    keywords: &Keywords,
) -> PyResult<(Reading, Vec<Reading>)> {
    fn reading<T: Value>(
        call: (&coscatter::Layout, Op),
        item: Item,
        keywords: &Keywords,
    ) -> PyResult<Reading> {
        Ok(Reading::new(call, item, keywords.untimed_options::<T>(item)?))
    }
    let (py, op) = (op.py(), convert::op(&op.str()?.to_cow()?)?);
    Output::<f64>::new(keywords.out, Item::Plain(Type::F64), layout, rank)?;
    let suits = |item: &Item| item.check(op).is_ok() && !(op.is_bitwise() && item.ty().is_float());
    let mut items = Vec::from_iter(Item::all().filter(suits));
    items.sort_by_key(|item| Reverse(item.ty().bytes()));
    let read = |&item: &Item| with_element!(item.ty(), reading((layout, op), item, keywords));
    let sound = items.iter().filter_map(|item| unless_unfit(py, read(item)).transpose());
    let sound = sound.collect::<PyResult<Vec<_>>>()?;
    Ok((sound.first().copied().map_or_else(|| read(&items[0]), Ok)?, sound))
}

/// That of located values is a value alone.
fn fill<T: Value>(given: Option<Argument>, item: Item) -> PyResult<Option<T>> {
    let Some(given) = given else { return Ok(None) };
    let Item::Complex(_) = item else { return narrowed(given, "fill").map(Some) };
    let part = |name| narrowed::<T>(&given.getattr(name)?, "fill");
    item.fill(&[part("real")?, part("imag")?]).map(Some).map_err(usage)
}

/// Narrowing may round a number, but neither wrap it nor make it infinite.
pub(crate) fn narrowed<T: Value>(given: Argument, name: &str) -> PyResult<T> {
    let wanted = std::any::type_name::<T>();
    // NumPy's complex numbers let themselves be taken as real, by dropping the imaginary part.
    if given.py().import("numpy")?.call_method1("iscomplexobj", (given,))?.is_truthy()? {
        return Err(usage(format!("{name} is {}, which is no {wanted}", quoted(given)?)));
    }
    let number = extract::<T>(Some(given), name)?.expect("it is given");
    let is_infinite = match T::TYPE {
        Type::F32 => f32::from_bits(number.to_raw() as u32).is_infinite(),
        Type::F64 => f64::from_bits(number.to_raw()).is_infinite(),
        _ => false,
    };
    if is_infinite && given.ne(f64::INFINITY)? && given.ne(f64::NEG_INFINITY)? {
        return Err(usage(format!("{name} is {}, which is too large for {wanted}", quoted(given)?)));
    }
    Ok(number)
}

pub(crate) fn extract<'py, T: FromPyObjectOwned<'py>>(
    given: Option<Argument<'_, 'py>>,
    name: &str,
) -> PyResult<Option<T>> {
    let expected = std::any::type_name::<T>();
    let convert = |it: Argument<'_, 'py>| match unless_unfit(it.py(), it.extract().map_err(Into::into))? {
        Some(extracted) => Ok(extracted),
        None => Err(usage(format!("{name} is {}, which is no {expected}", quoted(it)?))),
    };
    // Narrowing a fill to 32 bits rounds it.
    given.map(|it| with_default_floats(|| convert(it))).transpose()
}
