//! A job's default name. Programs under one interpreter must not share it, or they would resume each other.

use crate::store::MAX_NAME_BYTES;
use std::path::{Path, PathBuf};

/// Without their versions. These may have the library linked in, or load it for all to see.
const INTERPRETERS: &str = "bash bun deno dotnet erl gdl ghci guile idl ipython java jruby julia lua luajit maple matlab \
    mono node nodejs ocaml octave perl php pvbatch pvpython pypy python r racket root rscript ruby sbcl scilab tclsh wish";

/// It is empty if nothing names the program.
pub(super) fn name() -> String {
    let mut words = std::env::args_os().map(PathBuf::from);
    // Unlike `current_exe`, this outlasts a rebuild of a running program.
    let program = words.next().unwrap_or_default();
    if is_broadcast_copy(&program) {
        return String::new();
    }
    let is_host = is_interpreter(&program)
        || std::env::current_exe().is_ok_and(|it| is_interpreter(&it))
        || has_loaded_the_c_library();
    let name = if is_host { script_name(&program, words.next()) } else { file_name(&program) };
    name[..name.floor_char_boundary(MAX_NAME_BYTES)].trim().to_owned()
}

/// `srun --bcast` calls its copies `slurm_bcast_JOB.STEP_NODE`, which says nothing about the program.
pub(crate) fn is_broadcast_copy(program: &Path) -> bool {
    file_name(program).starts_with("slurm_bcast_")
}

fn file_name(path: &Path) -> String {
    path.file_name().unwrap_or_default().to_string_lossy().into_owned()
}

/// The letters with which a file name begins: `python` for `/usr/bin/python3.12`.
fn stem(program: &Path) -> String {
    file_name(program).chars().take_while(char::is_ascii_alphabetic).collect::<String>().to_lowercase()
}

fn is_interpreter(program: &Path) -> bool {
    let (name, stem) = (file_name(program), stem(program));
    // `python3.13t` and `octave-cli` are, and `root_finder` and `mono3d` are not.
    let version = name[stem.len()..].trim_end_matches(|c| stem == "python" && "dmt".contains(c));
    let version = ["-cli", "-gui", ".exe"].iter().find_map(|it| version.strip_prefix(it)).unwrap_or(version);
    INTERPRETERS.split_whitespace().any(|known| known == stem)
        && version.chars().all(|c| c.is_ascii_digit() || ".-".contains(c))
}

/// Whether the C library came by `dlopen`, as it does into an interpreter of any name: we see it, and the program does not.
fn has_loaded_the_c_library() -> bool {
    let symbol = c"coscatter_join".as_ptr();
    // SAFETY: the name is a C string, a null path gives the program itself, and no address is used.
    unsafe {
        !libc::dlsym(libc::RTLD_DEFAULT, symbol).is_null()
            && libc::dlsym(libc::dlopen(std::ptr::null(), libc::RTLD_LAZY), symbol).is_null()
    }
}

/// Only a first argument is surely the script. After an option, a file may be one that many programs share.
fn script_name(interpreter: &Path, first: Option<PathBuf>) -> String {
    let is_script = |it: &PathBuf| {
        it.is_file() && it.extension().is_some() && it.file_stem().is_some_and(|stem| stem != "__main__")
    };
    first
        .filter(is_script)
        .map_or(String::new(), |it| format!("{}:{}", file_name(interpreter), file_name(&it)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn interpreters_are_known_in_any_version() {
        let all = |names: &str, expected| {
            names.split(' ').for_each(|it| assert_eq!(is_interpreter(it.as_ref()), expected, "{it}"))
        };
        all("/usr/bin/python3.12 python3.13t R julia perl5.36.0 octave-cli-8.4.0 MATLAB root.exe", true);
        all("root_finder r2d2 r3d mono3d pythonic tidewater node-solver é ", false);
    }

    #[test]
    fn a_program_under_an_interpreter_is_named_after_its_script_or_not_at_all() {
        let name = |first: &str| script_name("/bin/julia".as_ref(), Some(first.into()));
        assert_eq!(name(concat!(env!("CARGO_MANIFEST_DIR"), "/Cargo.toml")), "julia:Cargo.toml");
        assert_eq!(["-e", "-", ".", "missing.jl", "/dev/stdin"].map(name), [""; 5]);
    }
}
