//! coscatter for Python. It converts arguments and errors, and holds no logic of its own.
//!
//! The doc comments of classes and methods are their docstrings. Their types are in `coscatter/_native.pyi`.

mod accumulation;
mod allreduce;
mod arrays;
mod cancelled;
mod cells;
mod checkpoint;
mod convert;
mod errors;
mod gather;
mod grid;
mod halo;
mod join;
mod layout;
mod locking;
mod on_demand;
mod output;
mod particles;
mod pattern;
mod pending;
mod pinned;
mod read_only;
mod records;
mod results;
mod round;
mod single_value;
mod step;
#[cfg(not(target_arch = "arm"))]
mod thread_exit;
mod turns;
mod waiting;
mod world;

/// The engine must not wait for malloc, whose lock a signal handler of the program's can keep.
#[global_allocator]
static ALLOCATOR: coscatter::Allocator = coscatter::Allocator;

// Only the GIL keeps other threads from an array's flags and memory while `read_only` and `arrays` take hold of them.
#[pyo3::pymodule(gil_used = true)]
mod _native {
    #[pymodule_export]
    use crate::{
        accumulation::Accumulation,
        checkpoint::Checkpoint,
        halo::{Halo, PendingHalo},
        join::{join, new_job},
        layout::Layout,
        pattern::Pattern,
        pending::Pending,
        results::{Commit, Scattered},
        step::Step,
        world::World,
    };

    #[pymodule_init]
    fn prepare(module: &pyo3::Bound<'_, pyo3::types::PyModule>) -> pyo3::PyResult<()> {
        #[cfg(not(target_arch = "arm"))]
        crate::thread_exit::install();
        // NumPy's interface is loaded at its first use, which parses a version and so raises the *inexact* flag.
        coscatter::with_default_floats(|| drop(numpy::dtype::<f64>(module.py())));
        Ok(())
    }
}
