//! Ghost cells and shared nodes.

use crate::arrays::{Array, item_of, viewed, with_index};
use crate::errors::{
    add_cause, converted, describe, is_complaint, quoted, raise, reason, unless_unfit, usage,
};
use crate::locking::lock;
use crate::pinned::Pinned;
use crate::round::{Argument, Keywords};
use crate::{convert, grid, waiting};
use coscatter::{FieldMut, Index, Layout, Op, World};
use numpy::npyffi::{_PyArray_GET_ITEM_DATA, NPY_ARRAY_WRITEABLE};
use numpy::prelude::*;
use numpy::{PyArray1, PyUntypedArray};
use pyo3::prelude::*;
use pyo3::types::{PyList, PyString, PyTuple};
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::{Duration, Instant};

/// The ghost cells of a grid, from `World.halo`, or the nodes that ranks share, from `World.shared`.
///
/// A field is a writeable array with any strides. It has the shape of this rank's box with its ghosts, or a row for each id,
/// and then perhaps an axis of components. With several boxes it is a list of such arrays, and with none an array with no items.
/// Each call is one round, or a part of the open step, for any number of fields, and stores nothing.
/// It changes the fields only if it raises nothing, so outside a step a call that failed can be made again.
#[pyclass(frozen, module = "coscatter")]
pub(crate) struct Halo {
    pub halo: coscatter::Halo,
    /// The world's.
    deadline: Option<Duration>,
    left: Arc<Left>,
}

/// The rounds whose blocks an exception has ended since their halo's last call. Locked only with the GIL, and around no Python code.
type Left = Mutex<Vec<Py<PendingHalo>>>;

/// An open round of a halo. As a context manager, it is waited for at the end of the block.
///
/// If an exception ends the block, the round goes on, and the fields stay as they are until its `wait` or the halo's `resume`.
#[pyclass(frozen, module = "coscatter")]
pub(crate) struct PendingHalo {
    /// The round, and once that has been waited for, how it ended. Locked only without the GIL.
    state: Mutex<(Option<coscatter::PendingHalo>, coscatter::Result<()>)>,
    fields: Py<PyTuple>,
    deadline: Option<Duration>,
    process: u32,
    began: Instant,
    left: Weak<Left>,
}

impl Halo {
    pub fn of_grid(
        (world, deadline): (&World, Option<Duration>),
        layout: &Layout,
        ghosts: Argument,
        periodic: Option<Argument>,
    ) -> PyResult<Halo> {
        let axes = layout.dimensions();
        let layers = if ghosts.hasattr("__len__")? {
            ghosts.extract()
        } else {
            ghosts.extract().map(|all| vec![all; axes])
        };
        let Some(layers): Option<Vec<u64>> = unless_unfit(ghosts.py(), layers)? else {
            return Err(usage(format!("ghosts is {}, not a count or one for each axis", quoted(ghosts)?)));
        };
        let periodic =
            if periodic.is_some() { grid::periodic(periodic, axes)? } else { layout.periods().into() };
        let halo = ghosts.py().detach(|| world.halo(layout, layers, periodic)).map_err(raise)?;
        Ok(Halo { halo, deadline, left: Arc::default() })
    }

    /// A complaint about the `ids`, or else how the rounds ended.
    pub fn of_nodes(
        (world, deadline): (&World, Option<Duration>),
        ids: Argument,
    ) -> PyResult<PyResult<Halo>> {
        fn meet<I: Index + numpy::Element>(
            world: &World,
            ids: &Array,
        ) -> PyResult<PyResult<coscatter::Halo>> {
            let lent = ids.lend::<I>()?;
            let numbers = lent.as_ref();
            Ok(waiting::blocking(ids.numbers().py(), || world.shared(numbers)))
        }
        let ids = Array::of_indices(ids)?;
        if ids.shape().len() != 1 {
            return Err(usage(format!("ids has shape {:?}, but must have one dimension", ids.shape())));
        }
        Ok(with_index!(ids.ty, meet(world, &ids))?.map(|halo| Halo { halo, deadline, left: Arc::default() }))
    }

    fn exchange(&self, op: Option<Argument>, fields: &Bound<PyTuple>, keywords: Keywords) -> PyResult<()> {
        let py = fields.py();
        match self.arguments(op, fields, keywords)? {
            Ok((halo, ops, mut all)) => self.call(py, || halo.exchange(&ops, &mut all.0).map(drop)),
            Err(complaint) => {
                let why = reason(py, &complaint)?;
                let halo =
                    keywords.deadline_if_sound().map_or(self.halo.clone(), |it| self.halo.deadline(it));
                self.call(py, || Err(halo.refuse(&why))).inspect_err(|it| add_cause(py, it, complaint))
            }
        }
    }

    /// Makes a collective call. Unless that is turned away, it replaces the rounds that were left.
    fn call<T: Send>(
        &self,
        py: Python<'_>,
        call: impl FnOnce() -> coscatter::Result<T> + Send,
    ) -> PyResult<T> {
        let (ended, interrupt) = waiting::until_interrupted(py, call);
        if !matches!(ended, Err(coscatter::Error::Usage(_))) {
            let _replaced = std::mem::take(&mut *lock(&self.left));
        }
        interrupt.map_or_else(|| ended.map_err(raise), Err)
    }

    /// The oldest round that was left and is still open, of these very `fields`.
    fn oldest_left(&self, fields: &Bound<PyTuple>) -> PyResult<Option<Py<PendingHalo>>> {
        // This turns a forked child away before the lock.
        self.halo.has_doubt().map_err(raise)?;
        let py = fields.py();
        let left = Vec::from_iter(lock(&self.left).iter().map(|it| it.clone_ref(py)));
        let (given, mut due) = (Fields::or_complaint(fields)?.ok(), Vec::new());
        for round in left.into_iter().filter(|it| it.get().is_open(py)) {
            let its = round.get().fields.bind(py);
            // Only this tells empty fields apart, or knows those that were refused.
            let has_objects = its.len() == fields.len() && its.iter().zip(fields).all(|(a, b)| a.is(&b));
            let begun = Fields::or_complaint(its)?.ok();
            let has_items = given.as_ref().zip(begun).is_some_and(|(given, begun)| given.is_same(&begun));
            due.extend((has_objects || has_items).then(|| ((!has_objects, round.get().began), round)));
        }
        Ok(due.into_iter().min_by_key(|it| it.0).map(|it| it.1))
    }

    fn begin_exchange(
        &self,
        op: Option<Argument>,
        fields: &Bound<PyTuple>,
        keywords: Keywords,
    ) -> PyResult<PendingHalo> {
        let (py, deadline) = (fields.py(), keywords.deadline_if_sound().or(self.deadline));
        let open = match self.arguments(op, fields, keywords)? {
            Ok((halo, ops, mut all)) => self.call(py, || halo.begin_exchange(Ok((&ops, &mut all.0)))),
            Err(complaint) => {
                let why = reason(py, &complaint)?;
                self.call(py, || self.halo.begin_exchange(Err(why)))
            }
        };
        let (state, fields) = (Mutex::new((Some(open?), Ok(()))), fields.clone().unbind());
        let (began, left) = (Instant::now(), Arc::downgrade(&self.left));
        Ok(PendingHalo { state, fields, deadline, process: std::process::id(), began, left })
    }

    /// The inner error is about the arguments: see [`converted`].
    fn arguments<'py>(
        &self,
        op: Option<Argument>,
        fields: &Bound<'py, PyTuple>,
        keywords: Keywords,
    ) -> PyResult<PyResult<Arguments<'py>>> {
        let convert = || {
            let halo = self.halo.tag(keywords.tag()?);
            let halo = keywords.deadline()?.map(|deadline| halo.deadline(deadline)).unwrap_or(halo);
            Ok((halo, op.map_or(Ok(vec![None]), |op| ops_of(op, fields))?, Fields::new(fields)?))
        };
        // Such arguments run no Python code, and so no signal handler. Listing those would take longer than a small round.
        let is_plain = keywords.tag.or(keywords.deadline).is_none()
            && op.is_none_or(|op| op.is_exact_instance_of::<PyString>())
            && fields.iter().all(|field| field.is_exact_instance_of::<PyUntypedArray>());
        match is_plain.then(convert) {
            Some(Ok(arguments)) => Ok(Ok(arguments)),
            _ => converted(fields.py(), convert),
        }
    }
}

/// The halo with a call's tag and deadline, the operation of all arrays or of each, and those arrays.
type Arguments<'py> = (coscatter::Halo, Vec<Option<Op>>, Fields<'py>);

/// One operation for all `fields`, or a list or a tuple with one for each. Each array of a field gets that field's.
fn ops_of(op: Argument, fields: &Bound<PyTuple>) -> PyResult<Vec<Option<Op>>> {
    let named = |name: Argument| match &*name.str()?.to_cow()? {
        "fill" => Ok(None),
        name => convert::op(name).map(Some),
    };
    if !op.is_instance_of::<PyList>() && !op.is_instance_of::<PyTuple>() {
        return Ok(vec![named(op)?]);
    } else if op.len()? != fields.len() {
        return Err(usage(format!("it gave {} operations for {} fields", op.len()?, fields.len())));
    }
    let mut ops = Vec::new();
    for (name, field) in op.try_iter()?.zip(fields) {
        let arrays = field.cast::<PyList>().map_or(1, |list| list.len().max(1));
        ops.extend(std::iter::repeat_n(named(&name?)?, arrays));
    }
    Ok(ops)
}

/// A call's arrays, and what keeps them in place.
struct Fields<'py>(Vec<FieldMut<'py>>, Vec<Pinned>);

impl<'py> Fields<'py> {
    /// A copy would take the values and then be dropped, so nothing is converted.
    fn new(given: &Bound<'py, PyTuple>) -> PyResult<Self> {
        let mut fields = Fields(Vec::new(), Vec::new());
        let arrays = |(nth, field): (usize, Bound<'py, PyAny>)| match field.cast::<PyList>() {
            // As in NumPy, an empty list is an empty array of doubles.
            Ok(list) if list.is_empty() => {
                vec![(nth, PyArray1::<f64>::zeros(given.py(), 0, false).into_any())]
            }
            Ok(list) => list.iter().map(|array| (nth, array)).collect(),
            Err(_) => vec![(nth, field)],
        };
        for (nth, field) in given.iter().enumerate().flat_map(arrays) {
            let field = viewed(&field, "a field")?;
            let unfit =
                || usage(format!("field {nth} (from 0) is no writeable, unmasked array of 32 or 64 bits"));
            let array = field.cast::<PyUntypedArray>().map_err(|_| unfit())?;
            let is_masked = !field.is_exact_instance_of::<PyUntypedArray>() && field.hasattr("mask")?;
            fields.1.push(Pinned::new(array)?);
            // SAFETY: it is a live array, and we hold the GIL.
            let object = unsafe { &*_PyArray_GET_ITEM_DATA(array.as_array_ptr()) };
            let item =
                item_of(&array.dtype()).filter(|_| object.flags & NPY_ARRAY_WRITEABLE != 0 && !is_masked);
            let item = item.ok_or_else(unfit)?;
            let axes = array.shape().iter().copied().zip(array.strides().iter().copied()).collect();
            // SAFETY: the array is pinned.
            let array = unsafe { item.field(object.data.cast(), axes) };
            fields.0.push(array.whole(!given.get_item(nth)?.is_instance_of::<PyList>()));
        }
        Ok(fields)
    }

    fn is_same(&self, other: &Fields) -> bool {
        self.0.len() == other.0.len()
            && self.0.iter().zip(&other.0).all(|(ours, theirs)| ours.is_same(theirs))
    }

    /// For the fields that are to take an outcome, which a round that was refused does not look at.
    fn or_complaint(given: &Bound<'py, PyTuple>) -> PyResult<Result<Self, String>> {
        let py = given.py();
        match Fields::new(given) {
            Err(why) if is_complaint(py, &why) => describe(py, || why.value(py).str()).map(Err),
            fields => fields.map(Ok),
        }
    }
}

#[pymethods]
impl Halo {
    /// Collective: merges each ghost into the cell that it stands for, or gives each copy of a shared node the total of all.
    ///
    /// A cell's own value is one of the terms, and a float sum is exact and rounded once. Ghosts stay as they are.
    /// `op` may also be a list such as ["sum", "max", "fill"], with one for each field. The fields of one operation have one dtype.
    /// After `deadline` seconds it raises InDoubt, and Ctrl-C gives the round up in the same way: see `resume`.
    #[pyo3(signature = (op, *fields, tag = None, deadline = None))]
    fn combine<'py>(
        &self,
        op: Argument<'_, 'py>,
        fields: &Bound<'py, PyTuple>,
        tag: Option<Argument<'_, 'py>>,
        deadline: Option<Argument<'_, 'py>>,
    ) -> PyResult<()> {
        self.exchange(Some(op), fields, Keywords { tag, deadline, ..Keywords::default() })
    }

    /// Collective: copies into each ghost the bits of the cell that it stands for.
    #[pyo3(signature = (*fields, tag = None, deadline = None))]
    fn fill<'py>(
        &self,
        fields: &Bound<'py, PyTuple>,
        tag: Option<Argument<'_, 'py>>,
        deadline: Option<Argument<'_, 'py>>,
    ) -> PyResult<()> {
        self.exchange(None, fields, Keywords { tag, deadline, ..Keywords::default() })
    }

    /// Collective: like `combine`, but returns at once. Bad arguments open a round too, whose `wait` raises RoundFailed,
    /// but they fail a step at once. Any number of calls may be open.
    ///
    /// It copies the values that leave, and `wait` merges them with those that the fields hold by then.
    /// So the caller may work on every cell meanwhile, but for nodes that other ranks hold too.
    #[pyo3(signature = (op, *fields, tag = None, deadline = None))]
    fn begin<'py>(
        &self,
        op: Argument<'_, 'py>,
        fields: &Bound<'py, PyTuple>,
        tag: Option<Argument<'_, 'py>>,
        deadline: Option<Argument<'_, 'py>>,
    ) -> PyResult<PendingHalo> {
        self.begin_exchange(Some(op), fields, Keywords { tag, deadline, ..Keywords::default() })
    }

    /// Collective: like `begin`, for a `fill`.
    #[pyo3(signature = (*fields, tag = None, deadline = None))]
    fn begin_fill<'py>(
        &self,
        fields: &Bound<'py, PyTuple>,
        tag: Option<Argument<'_, 'py>>,
        deadline: Option<Argument<'_, 'py>>,
    ) -> PyResult<PendingHalo> {
        self.begin_exchange(None, fields, Keywords { tag, deadline, ..Keywords::default() })
    }

    /// Waits again for this halo's oldest round that was left in doubt, and changes the fields if it committed.
    /// A round whose `with` block an exception has ended goes first, but only if it was begun with these arrays or equal views.
    ///
    /// Call it before any other collective call. If it raises RoundFailed, the next call is the retry.
    #[pyo3(signature = (*fields, deadline = None))]
    fn resume(&self, fields: &Bound<'_, PyTuple>, deadline: Option<f64>) -> PyResult<()> {
        let deadline = deadline.map(convert::duration).transpose()?;
        let py = fields.py();
        if let Some(left) = self.oldest_left(fields)? {
            return left.get().wait_with(fields, deadline.or(self.deadline));
        }
        let halo = deadline.map_or(self.halo.clone(), |it| self.halo.deadline(it));
        let mut fields = Fields::or_complaint(fields)?;
        let all = fields.as_mut().map(|it| &mut it.0[..]).map_err(|why| why.clone());
        waiting::blocking(py, || halo.resume_with(all).map(drop))
    }

    /// The memory that it holds between rounds. It is the program's own, outside the budget.
    #[getter]
    fn bytes(&self) -> usize {
        self.halo.bytes()
    }
}

impl PendingHalo {
    /// A thread that waited at a fork has left the child's lock held for good.
    fn state(&self) -> Option<MutexGuard<'_, (Option<coscatter::PendingHalo>, coscatter::Result<()>)>> {
        (std::process::id() == self.process).then(|| lock(&self.state))
    }

    fn poll(&self, py: Python<'_>, patience: Option<Duration>) -> PyResult<bool> {
        waiting::poll(py, patience, |slice| {
            self.state().is_none_or(|state| state.0.as_ref().is_none_or(|open| open.ready_within(slice)))
        })
    }

    fn is_open(&self, py: Python<'_>) -> bool {
        py.detach(|| self.state().is_some_and(|state| state.0.is_some()))
    }

    fn wait_with(&self, fields: &Bound<'_, PyTuple>, deadline: Option<Duration>) -> PyResult<()> {
        let py = fields.py();
        coscatter::check_not_in_callback().map_err(raise)?;
        self.poll(py, deadline)?;
        let mut fields = Fields::or_complaint(fields)?;
        let all = fields.as_mut().map(|it| &mut it.0[..]).map_err(|why| why.clone());
        let ended = py.detach(|| {
            let (open, outcome) = &mut *self.state()?;
            if open.is_some() {
                *outcome = coscatter::PendingHalo::wait_in(open, all, Some(Duration::ZERO)).map(drop);
            }
            Some(outcome.clone())
        });
        ended.ok_or_else(|| usage("this round belongs to the process that began it"))?.map_err(raise)
    }
}

#[pymethods]
impl PendingHalo {
    /// Waits at most `patience` seconds, and says whether `wait` would now return at once.
    #[pyo3(signature = (patience = 0.0))]
    fn ready(&self, py: Python<'_>, patience: f64) -> PyResult<bool> {
        self.poll(py, Some(convert::duration(patience)?))
    }

    /// Changes the fields, once, if the round commits, or in a step when the values have come. Raises RoundFailed, or InDoubt after `deadline` seconds.
    ///
    /// After Ctrl-C the round is still open, and can be waited for again.
    #[pyo3(signature = (deadline = None))]
    fn wait(&self, py: Python<'_>, deadline: Option<f64>) -> PyResult<()> {
        self.wait_with(self.fields.bind(py), deadline.map(convert::duration).transpose()?.or(self.deadline))
    }

    fn __enter__(this: Py<Self>) -> Py<Self> {
        this
    }

    fn __exit__(this: Py<Self>, kind: Argument, _error: Argument, _traceback: Argument) -> PyResult<()> {
        let (py, round) = (kind.py(), this.get());
        let waited = if kind.is_none() && round.is_open(py) { round.wait(py, None) } else { Ok(()) };
        if !round.is_open(py) {
            return waited;
        }
        if let Some(left) = round.left.upgrade() {
            lock(&left).push(this);
        }
        waited
    }
}
