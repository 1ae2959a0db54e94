//! The way into a world.

use crate::errors::{raise, usage};
use crate::waiting;
use crate::world::World;
use coscatter::Config;
use pyo3::prelude::*;
use pyo3::types::{PyByteArray, PyBytes, PyDict};

/// Collective: joins the ranks that a launcher started, or those of the mpi4py communicator `comm`.
/// With neither, it makes a world of one. A communicator's world is bare, unless a store or a durability is named.
///
/// Keywords override the environment's settings: `durability="bare"` is COSCATTER_DURABILITY=bare.
/// One that is None counts as not given.
#[pyfunction]
#[pyo3(signature = (comm = None, **settings))]
pub(crate) fn join(
    py: Python<'_>,
    comm: Option<&Bound<'_, PyAny>>,
    settings: Option<&Bound<'_, PyDict>>,
) -> PyResult<World> {
    coscatter::expect_copies();
    let config = Config::partly_from_env().and_then(|mut config| {
        if std::env::var_os("COSCATTER_JOB").is_none_or(|name| name.is_empty()) {
            config.job = default_job_name(py).unwrap_or_default();
        }
        for (name, value) in settings.into_iter().flatten().filter(|(_, value)| !value.is_none()) {
            config.set(&format!("COSCATTER_{}", name.to_string().to_uppercase()), &value.to_string())?;
        }
        Ok(config)
    });
    let config = match comm {
        Some(comm) => introduce(config, comm)?,
        None => config.map_err(raise)?,
    };
    let deadline = config.deadline;
    Ok(World::new(waiting::aside(py, || coscatter::World::join(config))?, deadline))
}

fn default_job_name(py: Python<'_>) -> Option<String> {
    py.import("coscatter._job").ok()?.call_method0("default_name").ok()?.extract().ok()
}

/// MPI is used only here, on the caller's thread, so any threading level will do.
fn introduce(config: coscatter::Result<Config>, comm: &Bound<'_, PyAny>) -> PyResult<Config> {
    if comm.hasattr("Is_inter")? && comm.call_method0("Is_inter")?.is_truthy()? {
        return Err(usage(
            "comm is an intercommunicator, whose two groups cannot make one world; merge it first",
        ));
    }
    let (rank, size) = (comm.call_method0("Get_rank")?.extract()?, comm.call_method0("Get_size")?.extract()?);
    let allgather = |mine: &[u8], all: &mut [u8]| {
        let received = PyByteArray::new(comm.py(), all);
        comm.call_method1("Allgather", (PyBytes::new(comm.py(), mine), &received))?;
        all.iter_mut().zip(received.to_vec()).for_each(|(place, byte)| *place = byte);
        Ok(())
    };
    Config::introduce(config, rank, size, allgather).map_err(raise)
}
