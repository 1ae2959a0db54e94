# The packaged crates do not build under a foreign `PROTOC`

**Found by** the tests of installing. It is open.

**How it showed.** `raft-proto` stops with "PROTOC version not usable".

**Cause.** Its build script runs `$PROTOC`, and Cargo drops the workspace's `[patch]` from a package.

**Fix.** None. [The options](packaging.md#protoc) that would work are a published copy of raft, or a log of our own.

**Test.** `test_known_issue_the_packages_build_whatever_protoc_names`, in `cargo xtask installs`.
