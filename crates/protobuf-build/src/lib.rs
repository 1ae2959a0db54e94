//! Stands in for the crate of this name, as far as the build script of `raft-proto` uses it.
//!
//! That crate runs the machine's `protoc`, and panics if `PROTOC` names any version but 3. This one parses in Rust.

use protobuf_codegen_pure::{Codegen, Customize};
use std::path::PathBuf;

/// Turns `eraftpb.proto` into the module that `raft-proto` includes.
#[derive(Default)]
pub struct Builder {
    folder: PathBuf,
}

impl Builder {
    /// One that has no folder yet.
    pub fn new() -> Builder {
        Builder::default()
    }

    /// Names the folder that holds the file.
    pub fn search_dir_for_protos(self, folder: &str) -> Builder {
        Builder { folder: folder.into() }
    }

    /// The file's only import, `rustproto.proto`, is built into the parser.
    pub fn includes(self, _: &[String]) -> Builder {
        self
    }

    /// So are Google's.
    pub fn include_google_protos(self) -> Builder {
        self
    }

    /// Writes the module under `OUT_DIR`.
    pub fn generate(self) {
        let out = PathBuf::from(std::env::var_os("OUT_DIR").expect("Cargo sets it")).join("protos");
        std::fs::create_dir_all(&out).expect("cannot write to OUT_DIR");
        // The lite runtime has no reflection, whose code would be part of the memory bound.
        let options = Customize { gen_mod_rs: Some(true), lite_runtime: Some(true), ..Default::default() };
        Codegen::new()
            .include(&self.folder)
            .input(self.folder.join("eraftpb.proto"))
            .customize(options)
            .out_dir(out)
            .run()
            .expect("cannot generate raft's messages");
    }
}
