//! Puts the recipe for grids into the program before it on its page, for recipe.rs to run under faults.

const PAGE: &str = "../../crates/coscatter/src/reference/faults.md";

/// One of the page's examples, without the lines that rustdoc hides.
fn code(number: usize) -> String {
    println!("cargo::rerun-if-changed={PAGE}");
    let text = std::fs::read_to_string(PAGE).unwrap();
    let example = text.split("```rust").nth(number).and_then(|rest| rest.split("```").next()).unwrap();
    example.split_inclusive('\n').filter(|line| !line.starts_with("# ")).collect()
}

fn main() {
    let mut program = code(1);
    // The others only let the test see where a rank is, and hold it before its read.
    for (old, new) in [
        ("let grid = &Layout::blocks(1000, world.size());", code(2).as_str()),
        ("use std::{thread::sleep, time::Duration};", "use {super::sleep, std::time::Duration};"),
        ("let mass = last.unwrap();", "let mass = last.unwrap(); super::compute();"),
        ("may_pass(&error) => continue", "may_pass(&error) => super::announce(\"retrying\")"),
        ("fn main()", "pub fn main()"),
    ] {
        assert!(program.contains(old), "{PAGE} no longer has `{old}`");
        program = program.replace(old, new);
    }
    std::fs::write(std::env::var("OUT_DIR").unwrap() + "/program.rs", program).unwrap();
}
