# Bug 15: two changes cancelled in the passes' checksum

**Found by** the review that opened this round.

**How it showed.** An input that changed in two places between its readings committed with a write lost or doubled: a million ones added up to 999,999.

**Cause.** Each lane rotated, xored and added. For small values that is linear over bits, so a flipped bit came back to its place after 1,024 entries, where a second flip undid it.

**Fix.** A lane mixes all its bits after each index and again after each value. No other checksum of the library has such a step: frames and files use a CRC, and digests `mix`.

**Cost.** Four multiplications for each entry of each pass, in inputs that take several passes or are made on demand. An input of one pass has no checksum. See [the costs](costs-of-the-fixes.md). [A cheaper checksum](pass-checksum.md) has since replaced this one.

**Tests.** `two_flipped_bits_never_cancel_in_the_checksum`, now in `source/checksum/tests.rs`, tries all 8,448 flips of a lane against each other. It failed without the fix.
