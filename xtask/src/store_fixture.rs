//! `cargo xtask store-fixture`: adds stores of the present format to `crates/coscatter/tests/stores`.

use anyhow::Result;
use xshell::{Shell, cmd};

pub fn run(sh: &Shell) -> Result<()> {
    let test = cmd!(sh, "cargo test --locked -p coscatter --test end_to_end -- --ignored write_the_fixture");
    Ok(test.env("WRITE_STORE_FIXTURE", "1").run()?)
}
