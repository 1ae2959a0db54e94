//! Puts `src/thread_exit.rs` between the unwinder and this module's frames.

fn main() {
    println!("cargo::rustc-link-arg-cdylib=-Wl,--wrap=rust_eh_personality");
}
