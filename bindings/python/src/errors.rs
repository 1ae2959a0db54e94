//! The library's errors as the exceptions of `coscatter/_errors.py`.

use coscatter::{Error, Fault, Rank, Round};
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::{PyString, PyTuple};

pub(crate) fn raise(error: Error) -> PyErr {
    Python::attach(|py| {
        if error.cause().is_some() {
            crate::cancelled::release(py);
        }
        exception(py, &error).map_or_else(|trouble| trouble, PyErr::from_value)
    })
}

pub(crate) fn usage(mistake: impl Into<String>) -> PyErr {
    raise(Error::Usage(mistake.into()))
}

fn exception<'py>(py: Python<'py>, error: &Error) -> PyResult<Bound<'py, PyAny>> {
    let (class, round, ranks): (&str, Option<&Round>, &[Rank]) = match error {
        Error::Failed { round, fault, .. } => ("RoundFailed", Some(round), fault.ranks()),
        Error::Cancelled { behind, fault } => ("Cancelled", Some(behind), fault.ranks()),
        Error::StepFailed { round, fault, .. } => ("StepFailed", Some(round), fault.ranks()),
        Error::InDoubt { round, waiting_for } => ("InDoubt", Some(round), waiting_for),
        Error::Expired { round } => ("Expired", Some(round), &[]),
        Error::Lost { round, owner } => ("Lost", Some(round), &[*owner]),
        Error::Unavailable { round, owner, .. } => ("Unavailable", Some(round), &[*owner]),
        Error::NoMemory { round, .. } => ("NoMemory", Some(round), &[]),
        Error::NoMemoryForHalo { .. } | Error::NoMemoryForLayout { .. } => ("NoMemory", None, &[]),
        Error::Usage(_) => ("UsageError", None, &[]),
        Error::Config { .. } => ("ConfigError", None, &[]),
        Error::JoinTimeout { missing } => ("JoinTimeout", None, missing),
        Error::Stopped(_) => ("Stopped", None, &[]),
        _ => ("Error", None, &[]),
    };
    let exception = py.import("coscatter._errors")?.call_method1(class, (error.to_string(),))?;
    exception.setattr("round", round.map_or(0, |round| round.0))?;
    exception.setattr("ranks", PyTuple::new(py, ranks.iter().map(|rank| rank.0))?)?;
    if let Some(fault) = error.cause() {
        exception.setattr("fault", fault_name(fault))?;
        exception.setattr("is_restart", fault.is_restart())?;
    }
    Ok(exception)
}

fn fault_name(fault: &Fault) -> &'static str {
    match fault {
        Fault::BadInput { .. } => "bad_input",
        Fault::Mismatch { .. } => "mismatch",
        Fault::Unreachable { .. } => "unreachable",
        Fault::Restarted { .. } => "restarted",
        Fault::HistoryLost { .. } => "history_lost",
        Fault::GaveUp { .. } => "gave_up",
        Fault::Disk { .. } => "disk",
        Fault::OutOfMemory { .. } => "out_of_memory",
        Fault::Forgotten => "forgotten",
        _ => "other",
    }
}

/// Converts arguments. The inner error is about them. The outer one is Ctrl-C, or what a signal handler has raised.
///
/// An outer error makes no round. So only the handlers that are installed now count: one that an argument installs for
/// itself, as a timeout, is a part of that argument.
pub(crate) fn converted<T>(py: Python<'_>, convert: impl FnOnce() -> PyResult<T>) -> PyResult<PyResult<T>> {
    static HANDLERS: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
    let handlers = HANDLERS.import(py, "coscatter._errors", "_handlers")?.call0()?;
    let error = match convert() {
        Ok(it) => return Ok(Ok(it)),
        Err(error) => error,
    };
    match is_interrupt(py, &error, Some(&handlers)) {
        Ok(true) => Err(error),
        Err(meanwhile) if is_interrupt(py, &meanwhile, Some(&handlers)).unwrap_or(false) => Err(meanwhile),
        _ => Ok(Err(error)),
    }
}

/// Whether an exception may be reworded. One that could be a signal handler's is left for [`converted`] to judge.
pub(crate) fn is_complaint(py: Python<'_>, error: &PyErr) -> bool {
    !is_interrupt(py, error, None).unwrap_or(false)
}

/// Whether an exception tells of a round that has failed or is in doubt.
pub(crate) fn is_outcome(py: Python<'_>, error: &PyErr) -> PyResult<bool> {
    let errors = py.import("coscatter._errors")?;
    Ok([errors.getattr("RoundFailed")?, errors.getattr("InDoubt")?]
        .iter()
        .any(|class| error.is_instance(py, class)))
}

/// What a conversion gives, or none if it complains.
pub(crate) fn unless_unfit<T>(py: Python<'_>, converted: PyResult<T>) -> PyResult<Option<T>> {
    converted.map(Some).or_else(|error| if is_complaint(py, &error) { Ok(None) } else { Err(error) })
}

/// It runs Python code, in which a handler may raise another exception.
fn is_interrupt(py: Python<'_>, error: &PyErr, handlers: Option<&Bound<'_, PyAny>>) -> PyResult<bool> {
    if !error.is_instance_of::<pyo3::exceptions::PyException>(py) {
        return Ok(true);
    }
    py.import("coscatter._errors")?.call_method1("_has_handler", (error.traceback(py), handlers))?.is_truthy()
}

/// Chains an argument's own exception to the failure of its round. A complaint of ours is all in that one's text.
pub(crate) fn add_cause(py: Python<'_>, error: &PyErr, complaint: PyErr) {
    if !complaint.is_instance(py, &usage("").get_type(py)) {
        error.set_cause(py, Some(complaint));
    }
}

/// An object's `str`, for a complaint. Formatting the object itself would drop what a signal handler raises meanwhile.
pub(crate) fn shown(object: &Bound<'_, PyAny>) -> PyResult<String> {
    Ok(object.str()?.to_string_lossy().into_owned())
}

/// The same for its `repr`.
pub(crate) fn quoted(object: &Bound<'_, PyAny>) -> PyResult<String> {
    Ok(object.repr()?.to_string_lossy().into_owned())
}

/// The text that `show` makes of an exception. Python runs signal handlers meanwhile, and what they raise is the error.
pub(crate) fn describe<'py>(
    py: Python<'py>,
    show: impl FnOnce() -> PyResult<Bound<'py, PyString>>,
) -> PyResult<String> {
    let text = converted(py, show)?;
    Ok(text.map_or("an exception that cannot be shown".into(), |text| text.to_string_lossy().into_owned()))
}

/// The same for a complaint about arguments.
pub(crate) fn reason(py: Python<'_>, complaint: &PyErr) -> PyResult<String> {
    describe(py, || complaint.value(py).str())
}
