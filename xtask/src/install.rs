//! `cargo xtask install`: all that a C, C++ or Fortran program needs, under one prefix.

use crate::workspace::{on_path, target_dir};
use anyhow::{Context, Result};
use std::path::{Path, PathBuf};
use xshell::{Shell, cmd};

/// In the order in which they use each other. The Fortran compiler also gets the C file, which needs its own header.
const FORTRAN_SOURCES: [&str; 18] = [
    "descriptors.c",
    "coscatter_c.f90",
    "coscatter_base.f90",
    "coscatter_grids.f90",
    "coscatter_on_demand.f90",
    "coscatter_accumulations.f90",
    "coscatter_steps.f90",
    "coscatter_patterns.f90",
    "coscatter_arguments.F90",
    "coscatter_halos.f90",
    "coscatter_checkpoints.f90",
    "coscatter_records.f90",
    "coscatter_calls.f90",
    "coscatter_rounds.F90",
    "coscatter_bodies.F90",
    "coscatter_typed.F90",
    "coscatter_mpi.f90",
    "coscatter.f90",
];

#[derive(clap::Args)]
pub struct Args {
    /// The folder that gets bin, include, lib and share
    #[arg(long, value_name = "DIR")]
    pub prefix: PathBuf,
    /// The Fortran compiler of your programs, whose module files suit no other [default: FC, or gfortran]
    #[arg(long, value_name = "COMPILER")]
    pub fortran: Option<String>,
    /// Installs a debug build, with the Python package in DIR/python. Quick, but too large for the memory bound
    #[arg(long)]
    pub debug: bool,
}

pub fn run(sh: &Shell, args: Args) -> Result<()> {
    let prefix = std::path::absolute(&args.prefix)?;
    let built = target_dir()?.join(if args.debug { "debug" } else { "release" });
    let compiler = args.fortran.or(sh.var("FC").ok()).or(on_path("gfortran").then(|| "gfortran".into()));
    // The module takes one core for as long as the library takes all the others.
    std::thread::scope(|threads| {
        let (its, prefix) = (sh.clone(), &prefix);
        let fortran = compiler.as_ref().map(|it| threads.spawn(move || build_fortran(&its, it, prefix)));
        if args.debug { build_debug(sh) } else { build_release(sh) }?;
        fortran.map_or(Ok(()), |thread| thread.join().expect("it does not panic"))
    })?;
    if compiler.is_none() {
        println!("Left out the Fortran module: there is no gfortran, and --fortran names no other.");
    }
    if args.debug {
        let package = prefix.join("python/coscatter");
        place_all(sh, "bindings/python/coscatter", &package)?;
        place(sh, &built.join("libcoscatter_python.so"), &package.join("_native.abi3.so"))?;
    }

    let shared =
        concat!("libcoscatter.so.", env!("CARGO_PKG_VERSION_MAJOR"), ".", env!("CARGO_PKG_VERSION_MINOR"));
    place(sh, &built.join("coscatter"), &prefix.join("bin/coscatter"))?;
    place(sh, &built.join("libcoscatter_c.a"), &prefix.join("lib/libcoscatter.a"))?;
    place(sh, &built.join("libcoscatter_c.so"), &prefix.join("lib").join(shared))?;
    cmd!(sh, "ln -sf {shared} {prefix}/lib/libcoscatter.so").quiet().run()?;
    place_all(sh, "bindings/c/include", &prefix.join("include"))?;

    for (folder, file) in [
        ("pkgconfig", "coscatter.pc"),
        ("cmake/coscatter", "coscatter-config.cmake"),
        ("cmake/coscatter", "coscatter-config-version.cmake"),
    ] {
        let text = sh
            .read_file(format!("bindings/c/package/{file}.in"))?
            .replace("@PREFIX@", &prefix.to_string_lossy().replace(' ', "\\ "))
            .replace("@VERSION@", env!("CARGO_PKG_VERSION"))
            .replace("@FORTRAN@", if compiler.is_some() { "-lcoscatter_fortran " } else { "" });
        sh.write_file(prefix.join("lib").join(folder).join(file), text)?;
    }

    let prefix = prefix.display();
    println!("Installed in {prefix}. To use it:");
    println!(
        "  export PATH={prefix}/bin:$PATH PKG_CONFIG_PATH={prefix}/lib/pkgconfig CMAKE_PREFIX_PATH={prefix}"
    );
    Ok(())
}

fn build_debug(sh: &Shell) -> Result<()> {
    Ok(cmd!(sh, "cargo build --locked -p coscatter-c -p coscatter-cli -p coscatter-python").run()?)
}

fn build_release(sh: &Shell) -> Result<()> {
    Ok(cmd!(sh, "cargo build --release --locked --package coscatter-c --package coscatter-cli").run()?)
}

fn build_fortran(sh: &Shell, compiler: &str, prefix: &Path) -> Result<()> {
    let sources = FORTRAN_SOURCES.map(|file| sh.current_dir().join("bindings/fortran").join(file));
    let objects = FORTRAN_SOURCES.map(|file| Path::new(file).with_extension("o"));
    let scratch = sh.create_temp_dir()?;
    let _inside = sh.push_dir(scratch.path());
    cmd!(sh, "{compiler} -O2 -fPIC -c {sources...}").quiet().run()?;
    cmd!(sh, "ar rcs libcoscatter_fortran.a {objects...}").quiet().run()?;
    sh.copy_file("libcoscatter_fortran.a", sh.create_dir(prefix.join("lib"))?)?;
    // gfortran needs only coscatter.mod, but other compilers follow it to the modules that it uses.
    for module in sh.read_dir(".")?.iter().filter(|file| file.extension().is_some_and(|it| it == "mod")) {
        sh.copy_file(module, sh.create_dir(prefix.join("include"))?)?;
    }
    Ok(())
}

fn place_all(sh: &Shell, from: &str, to: &Path) -> Result<()> {
    for file in sh.read_dir(from)?.into_iter().filter(|it| it.is_file()) {
        place(sh, &file, &to.join(file.file_name().context("a file without a name")?))?;
    }
    Ok(())
}

/// Replaces the file rather than its contents, which a running job may have mapped.
fn place(sh: &Shell, from: &Path, to: &Path) -> Result<()> {
    sh.create_dir(to.parent().context("a file without a folder")?)?;
    sh.remove_path(to)?;
    Ok(sh.copy_file(from, to)?)
}
