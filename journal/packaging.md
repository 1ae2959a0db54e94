# The command in the wheel, and a build without protoc

**Decision.** The wheel holds the native `coscatter` program, which a few lines around maturin's backend build and add.
The workspace patches `protobuf-build` with a parser in Rust. That does not reach Rust programs that depend on the crates.

| for the command | taken? |
|---|---|
| **The native program, in the wheel's `scripts`** | Yes. It is the program that all other tests run, and no rank maps it. With line tables, it doubles the wheel to 38 MB. |
| The command inside `_native`, behind a console script | No. Its code would count towards each rank's bound. `coscatter run` starts its own executable as the supervisor, and prints it in the command that resumes a job: that would be Python. Ranks would inherit Python's ignored signals. |
| A second package, of maturin's `bin` kind | No. Without a registry, the first can't name it as a dependency. |
| setuptools-rust, which builds both | No. Its sdist can't reach the crates above `bindings/python`. |

| for `protoc` | taken? |
|---|---|
| **`[patch]` with `protobuf-codegen-pure`** | Yes. It covers pip, `cargo xtask` and `cargo install --path`. |
| `[env]` in `.cargo/config.toml` | No. It can't unset `PROTOC`, and the bundled program's path differs between machines. |
| raft's `prost-codec` | No. It takes any `protoc`, but needs one. |
| Pin `protobuf-build` 0.14.0, the only other that raft allows | No. It has the same check, and also panics on a newer `protoc` on the `PATH`. |
| Publish a copy of raft with its messages generated | No. It would mend the crates too, but we would keep 11,000 lines of another project's consensus code for the sake of one variable. |
| A log of our own in place of raft | No. It is the real cure, but it changes the commit protocol, and needs its own testing. |

The others were judged by reading, and not built.

## protoc

`raft-proto`'s build script runs `$PROTOC` and panics unless that is 3.x. Without the variable it takes a 3.x on the `PATH`, or else a copy that it brings.
No package can set a variable for another's build script, and Cargo drops `[patch]` from a package. So a Rust user who has set `PROTOC` to a newer one must still unset it for the first build.

Our generated file differs from the original in five lines of code, all in how the protobuf parser treats an unknown enum value. We never run that parser: `commit/wire.rs` has its own encoding.

## One build for all packages

Cargo picks features for each choice of packages. The only differences between the C library, the command and the Python module were `pipe` of rustix, `default` of `once_cell` (which we overlooked at first) and three features of `syn`.
But `syn` is below serde's macros, so all of our crates were compiled again for the wheel. Now the Python package depends on the command's crate, and the C library asks for those features.

## The check

`cargo xtask installs` tries the crates, a wheel, an sdist, a git URL and a prefix, in turn and optimised. CI tries the wheel, and the crates and the git URL without optimisation (460 s of CPU, on a busy machine).
Its step `bindings` already uses a prefix by pkg-config and CMake. The crates find each other by `[patch]`, so no registry has seen them.
