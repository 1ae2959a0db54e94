//! Puts `src/thread_exit.rs` between the unwinder and this module's frames.

fn main() {
    if std::env::var("CARGO_CFG_TARGET_POINTER_WIDTH").is_ok_and(|width| width == "64") {
        println!("cargo::rustc-link-arg-cdylib=-Wl,--wrap=rust_eh_personality");
    }
}
