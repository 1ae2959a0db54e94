//! Many halos and allreduces as one round.

use crate::errors::{describe, usage};
use crate::locking::lock;
use crate::round::Argument;
use crate::waiting;
use pyo3::exceptions::PyException;
use pyo3::prelude::*;
use std::sync::Mutex;
use std::time::Duration;

/// An open step, from `World.step`.
///
/// As a context manager it is committed at the end of the block. If an exception ends the block, the step fails on all ranks.
#[pyclass(frozen, module = "coscatter")]
pub(crate) struct Step {
    /// `None` once it has been ended. Locked only with the GIL, and around no Python code.
    open: Mutex<Option<coscatter::Step>>,
    deadline: Option<Duration>,
}

impl Step {
    pub fn new(step: coscatter::Step, deadline: Option<Duration>) -> Step {
        Step { open: Mutex::new(Some(step)), deadline }
    }
}

#[pymethods]
impl Step {
    /// Collective: ends the step, and waits until it has committed on all ranks, or raises StepFailed.
    /// After InDoubt, `World.outcome` tells how the step has ended.
    fn commit(&self, py: Python<'_>) -> PyResult<()> {
        let open = lock(&self.open).take();
        let step = open.ok_or_else(|| usage("this step has ended"))?;
        waiting::blocking(py, || step.commit_within(self.deadline).map(drop))
    }

    fn __enter__(this: Py<Self>) -> Py<Self> {
        this
    }

    fn __exit__(&self, kind: Argument, error: Argument, _traceback: Argument) -> PyResult<()> {
        let (py, open) = (kind.py(), lock(&self.open).take());
        match open {
            Some(step) if kind.is_none() => {
                waiting::blocking(py, || step.commit_within(self.deadline).map(drop))
            }
            Some(step) if error.is_instance_of::<PyException>() => {
                let why = describe(py, || error.repr())?;
                waiting::blocking(py, || {
                    step.abandon(&why);
                    Ok(())
                })
            }
            // After Ctrl-C it is only dropped, which fails it without a wait.
            _ => Ok(()),
        }
    }
}
