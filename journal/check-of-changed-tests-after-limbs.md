# The check of changed tests, after limbs, own writes, laps, spares and checkpoints

Two things are weaker than before: one count of frames, on purpose, and the cover of faults in a tree of three levels. A model that wrote none of the changes read each one.
Rows marked * were in no author's list.

| change | why | verdict |
|---|---|---|
| the combiner's three tests; two in `scatter/tests/local.rs` | deleted mechanism | Stricter: no entry at all, every operation and form of input. They no longer run under each set of instructions. |
| two tests of streaming, and one of an only pass that overflows | own writes need no pool | as strict |
| the counts of passes, for arrays and on demand | other windows | as strict or stricter |
| `checksum/tests.rs`, `source/tests.rs`*, `routing.rs`* | new signatures | stricter: both lanes, and cuts at every 4 bytes |
| `settings.rs`*: credit is doubled at 512 peers, not 256 | a constant changed | the bound on memory is the same |
| two tests in `gateways.rs`, loosened after they failed | new, and wrong | Fair: a pass can end within a lap, and the upper bound on memory stands. |
| `counts.rs`: 4 more frames for each child beyond 8 | a flatter tree | Looser, as decided. It now bounds the children by the root of the hosts, and the mean's limit stands. |
| fault tests of 10 to 17 hosts*, unchanged | a tree of one level left them no middle host | Weaker, and mended: the tree is as it was up to 73 hosts, and `cuts.rs` asserts its victim's child on 18. |
| fault tests of 80 to 200 hosts*, unchanged | two levels now, not three | The kill at 80 still strikes a middle host. **Open:** no simulated fault test that was found has three levels, which need 274 hosts. |
| `at_scale.rs`: the planted lack of credit runs on 24 hosts, not 6 | the control no longer overflowed | stricter: the sound build keeps its bound on both |
| `topology.rs`*: the table of depths | a flatter tree | as strict |
| `vetoes.rs`: 16 draws, of which 4 must hear the veto | its staging was a coin toss | stricter: all 16 must be shut out |
| a generator for each simulated call | inputs moved with timing | as strict |
| `known_issue_` tests that became plain ones (that of a hung joiner*) | they pass | Stricter. That of a deep queue only compares two counts, and that of distant hosts passes by chance. |
| `resuming.rs`: a barrier before a script's restart | wrong staging: the restart joined the old job, as it may | the same assertions |
| the handshake's checksum | a new word | as strict |
| *lost* and *unavailable* excused while a checkpoint was refetched; a nemesis that spared its last holder | they had failed | Weaker: they hid a real loss. Replacements now fetch first, and the excuses are gone. |
| no new restores after the audit; a chaos client that stops naming a lost block | wrong tests | as strict |
| chaos: a round that any checkpoint call had named need never expire | pins | Weaker, and mended. Ten recorded jobs pass, and in the five with such reads, doctored answers are caught. |
| `coscatter bench`*: `correct` stays true with lost blocks | a loss is no wrong answer | Older tests also check the exit code. The Slurm test of a lost node did not, and now demands no lost block. |

## What reading the code found

| finding | state |
|---|---|
| `Tiles::split` read a value twice, so one that its caller changed meanwhile could add nonsense | fixed |
| A stray copy was removed on a holder's old yes, which left one copy. A simulated job showed it | [fixed](bug-stray-copies-fill-a-disk.md) |
| `export` writes 65,536 values from each touched cell on, so a sparse array takes up to 512 KiB of disk for each | fixed; `test_export.py` counts the file's pages |
| After its disk has once refused a block, a join's fetching no longer counts as progress against `COSCATTER_JOIN_TIMEOUT` | open; not run. It costs only time |
