//! Gives the shared library the name under which it is installed, and keeps it loaded.

fn main() {
    // A minor version may add to the header's structures.
    let version = concat!(env!("CARGO_PKG_VERSION_MAJOR"), ".", env!("CARGO_PKG_VERSION_MINOR"));
    println!("cargo::rustc-link-arg-cdylib=-Wl,-soname,libcoscatter.so.{version}");
    // Its heap and its spare address space would outlast a `dlclose`, and each new load would add to them.
    println!("cargo::rustc-link-arg-cdylib=-Wl,-z,nodelete");
}
