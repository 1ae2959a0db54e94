//! The `coscatter` command.

fn main() -> std::process::ExitCode {
    coscatter_cli::main()
}
