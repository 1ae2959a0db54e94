//! The way into a world.

use crate::errors::{is_complaint, raise, usage};
use crate::waiting;
use crate::world::World;
use coscatter::{Config, Error};
use pyo3::prelude::*;
use pyo3::types::{PyBool, PyByteArray, PyBytes, PyDict};

/// Collective: joins the ranks that a launcher started, or those of the mpi4py communicator `comm`.
/// With neither, it makes a world of one. A communicator's world is bare, unless a store is named.
///
/// Keywords override the environment's settings: `durability="bare"` is COSCATTER_DURABILITY=bare.
/// One that is None counts as not given.
///
/// After Ctrl-C the join goes on in the background. If it succeeds this rank leaves at once, which to the others is a crash.
#[pyfunction]
#[pyo3(signature = (comm = None, **settings))]
pub(crate) fn join(
    py: Python<'_>,
    comm: Option<&Bound<'_, PyAny>>,
    settings: Option<&Bound<'_, PyDict>>,
) -> PyResult<World> {
    coscatter::expect_copies();
    let config = config(py, settings)?;
    if let Some(comm) = comm {
        return join_by(config, comm);
    }
    let config = config.map_err(raise)?;
    let deadline = config.deadline;
    Ok(World::new(waiting::aside(py, || coscatter::World::join(config))?, deadline))
}

/// Draws the id of a new job, for ranks that no single launcher starts. Give it to each as `join(job=...)`.
///
/// A stored job can begin once, with rank 0's store in the folder `store`.
#[pyfunction]
#[pyo3(signature = (store = None))]
pub(crate) fn new_job(py: Python<'_>, store: Option<std::path::PathBuf>) -> PyResult<String> {
    py.detach(|| coscatter::new_job(store.as_deref())).map_err(raise)
}

/// The outer error is a signal handler's, and is raised at once. The inner one is told to the ranks of a communicator.
fn config(py: Python<'_>, settings: Option<&Bound<'_, PyDict>>) -> PyResult<coscatter::Result<Config>> {
    let unless_signalled = |text: PyResult<String>| match text {
        Err(error) if !is_complaint(py, &error) => Err(error),
        text => Ok(text),
    };
    let mut config = Config::partly_from_env();
    for (name, value) in settings.into_iter().flatten().filter(|(_, value)| !value.is_none()) {
        let name = name.str()?.to_string_lossy().into_owned();
        let value = unless_signalled(text(&name, value))?;
        config = config.and_then(|mut config| {
            let value = value.map_err(|why| Error::Usage(format!("{name} cannot be read as text: {why}")))?;
            config.set(&format!("COSCATTER_{}", name.to_uppercase()), &value)?;
            Ok(config)
        });
    }
    Ok(config)
}

/// Never a stand-in, such as a `repr` or the "<unprintable ...>" of `to_string`, which would pass for a store or a name.
fn text(name: &str, value: Bound<'_, PyAny>) -> PyResult<String> {
    if let Ok(flag) = value.cast::<PyBool>()
        && name.eq_ignore_ascii_case("resize")
    {
        return Ok(if flag.is_true() { "yes" } else { "no" }.into());
    }
    // The `repr` of a key's bytes is as good a key, and they need not be text.
    let is_path = value.get_type().hasattr("__fspath__")?
        || (value.is_instance_of::<PyBytes>() && !name.eq_ignore_ascii_case("key"));
    let value = if is_path { value.py().import("os")?.call_method1("fsdecode", (value,))? } else { value };
    Ok(value.str()?.to_cow()?.into_owned())
}

/// MPI is used only here, on the caller's thread, so any threading level will do.
fn join_by(config: coscatter::Result<Config>, comm: &Bound<'_, PyAny>) -> PyResult<World> {
    if comm.hasattr("Is_inter")? && comm.call_method0("Is_inter")?.is_truthy()? {
        return Err(usage(
            "comm is an intercommunicator, whose two groups cannot make one world; merge it first",
        ));
    }
    let (rank, size) = (comm.call_method0("Get_rank")?.extract()?, comm.call_method0("Get_size")?.extract()?);
    let mpi = comm.py().import("sys")?.getattr("modules")?.call_method1("get", ("mpi4py.MPI",))?;
    let is_singleton = !mpi.is_none()
        && comm.is_instance(&mpi.getattr("Comm")?)?
        && mpi.getattr("COMM_WORLD")?.call_method0("Get_size")?.eq(1)?;
    let config = if is_singleton { config.and_then(Config::for_mpi_singleton) } else { config };
    let allgather = |mine: &[u8], all: &mut [u8]| {
        let received = PyByteArray::new(comm.py(), all);
        comm.call_method1("Allgather", (PyBytes::new(comm.py(), mine), &received))?;
        all.iter_mut().zip(received.to_vec()).for_each(|(place, byte)| *place = byte);
        Ok(())
    };
    let config = Config::introduce(config, rank, size, allgather).map_err(raise)?;
    let (deadline, its) = (config.deadline, config.clone());
    // The others must hear of Ctrl-C too, or they would wait in the allgather for ever.
    let started =
        waiting::aside(comm.py(), move || Ok(coscatter::World::start_join(&its))).inspect_err(|_| {
            drop(Config::share_start::<()>(Err(Error::Usage("it was interrupted".into())), size, allgather))
        })?;
    let started = Config::share_start(started, size, allgather).map_err(raise)?;
    Ok(World::new(
        waiting::aside(comm.py(), move || coscatter::World::finish_join(&config, started))?,
        deadline,
    ))
}
