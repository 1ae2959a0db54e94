# Bug 66: builds that could not talk joined one job

**Found by** a tester of the operator's tools.

**How it showed.** A rank of an older build was let in. Every round then failed as *inconsistent*, and reads were *unavailable*.

**Cause.** Messages had changed, and nothing made anybody raise the wire's version.

**Fix.** The version is 11, and lives in the core (`model/wire/`). Each module that has messages pins them to a line of `digests.txt`.
The samples are made from the types' own `Deserialize`, so a new variant or field changes the digest without anybody writing a sample.
Frames, runs and the handshake have samples written by hand. The handshake's tags cover that file, so two builds with different
digests refuse each other even if the version was forgotten. A failing test says how to renew it.

The digests see neither a change of meaning alone, nor the raw spans, sets and answers behind a record's header. Those still need the version raised by hand.

**Cost.** Earlier builds are refused. Renaming a field of a message changes its digest too. About 200 more bytes are hashed for each handshake message; not measured.

**Tests.** The tests of `coscatter-core` whose names end in `wires_digest`, and `the_handshake_is_that_of_the_wires_version` in `net/handshake.rs`.
With a field of `RaftMessage` widened, the council's failed.

**The false *lost* that was suspected of builds between a518a6c and ff2198e** is of this kind. The second changed how a read's places and values are encoded and kept the wire's version, 10, so a holder could misread a question and say that it lacked the block.
That was read from the two commits, and not run. No build since this fix talks to either.

The digest of frames at first could not fail: it was a CRC of headers that end in their own. A developer of the slow links noticed, and it is now a plain hash.
