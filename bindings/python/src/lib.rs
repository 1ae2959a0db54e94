//! coscatter for Python. It converts arguments and errors, and holds no logic of its own.
//!
//! The doc comments of classes and methods are their docstrings. Their types are in `coscatter/_native.pyi`.

mod arrays;
mod convert;
mod errors;
mod gather;
mod grid;
mod join;
mod layout;
mod locking;
mod on_demand;
mod pattern;
mod pending;
mod read_only;
mod results;
mod round;
mod waiting;
mod world;

#[pyo3::pymodule]
mod _native {
    #[pymodule_export]
    use crate::{
        join::join,
        layout::Layout,
        pattern::Pattern,
        pending::Pending,
        results::{Commit, Scattered},
        world::World,
    };
}
