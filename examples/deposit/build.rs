//! Puts the recipe of docs/grids.md into the program of docs/restart.md, for recipe.rs to run under faults.

fn code(page: &str) -> String {
    let path = format!("../../docs/{page}");
    println!("cargo::rerun-if-changed={path}");
    let text = std::fs::read_to_string(path).unwrap();
    text.split("```rust").nth(1).and_then(|rest| rest.split("```").next()).unwrap().to_owned()
}

fn main() {
    let mut program = code("restart.md");
    // The others only let the test see where a rank is, and hold it before its read.
    for (old, new) in [
        ("let grid = &Layout::blocks(1000, world.size());", code("grids.md").as_str()),
        ("use std::{thread::sleep, time::Duration};", "use {super::sleep, std::time::Duration};"),
        ("let mass = last.unwrap();", "let mass = last.unwrap(); super::compute();"),
        ("may_pass(&error) => continue", "may_pass(&error) => super::announce(\"retrying\")"),
        ("fn main()", "pub fn main()"),
    ] {
        assert!(program.contains(old), "docs/restart.md no longer has `{old}`");
        program = program.replace(old, new);
    }
    std::fs::write(std::env::var("OUT_DIR").unwrap() + "/program.rs", program).unwrap();
}
