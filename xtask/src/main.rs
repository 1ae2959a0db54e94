//! The project's own tasks, one to a file. `cargo xtask help` lists them.

mod bindings;
mod chaos;
mod demo;
mod install;
mod installs;
mod model;
mod nextest;
mod packages;
mod python;
mod scale;
mod sim;
mod steps;
mod store_fixture;
mod test;
mod workspace;

use clap::Parser;

/// Builds, tests and shows coscatter.
#[derive(Parser)]
#[command(bin_name = "cargo xtask")]
enum Task {
    /// Tests the installed library from C, C++, Fortran and Python, under MPI and Slurm
    Bindings(bindings::Args),
    /// Strikes real jobs with faults, and holds what their clients saw against every promise
    Chaos(chaos::Args),
    /// Floods a coast with Tidewater, on pretend hosts of which it loses one, and draws the result
    Demo,
    /// Installs the libraries, headers, Fortran module and the coscatter command
    Install(install::Args),
    /// Installs from the crates, a wheel, an sdist, a git URL and a prefix, and runs storms with each
    Installs,
    /// Runs ruff on the Python files, and mypy on those that are not tests
    LintPython,
    /// Checks commit and epoch founding in every run of a small job
    #[command(disable_help_flag = true)]
    Model(model::Args),
    /// Runs 128, 512 and 2,048 real ranks on this machine, and shows how cost grows
    Scale(scale::Args),
    /// Runs the protocol under a seeded clock, network and disk, with faults
    #[command(disable_help_flag = true)]
    Sim(sim::Args),
    /// Adds stores of the present format to the tests, after a file's version has been raised
    StoreFixture,
    /// Checks format, lints and documentation, and runs every test
    Test(test::Args),
}

fn main() -> anyhow::Result<()> {
    let task = Task::parse();
    let sh = workspace::shell()?;
    match task {
        Task::Bindings(args) => bindings::run(&sh, args),
        Task::Chaos(args) => chaos::run(&sh, args),
        Task::Demo => demo::run(&sh),
        Task::Install(args) => install::run(&sh, args),
        Task::Installs => installs::run(&sh),
        Task::LintPython => python::install_tools(&sh).and_then(|()| python::lint(&sh)),
        Task::Model(args) => model::run(&sh, args),
        Task::Scale(args) => scale::run(&sh, args),
        Task::Sim(args) => sim::run(&sh, args),
        Task::StoreFixture => store_fixture::run(&sh),
        Task::Test(args) => test::run(&sh, args),
    }
}
