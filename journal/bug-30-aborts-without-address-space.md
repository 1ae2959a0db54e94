# Bug 30: calls aborted the process when address space ran out

**Found by** the review that opened this round.

**How it showed.** Under `ulimit -v` or `-d`, a streamed scatter, a gather, making a pattern, `scatter_from`, a read or Python's `touched`
died with "memory allocation failed". A rank that ran out after its vote in a scatter had the round fail as *inconsistent*.

**Cause.** Allocations that could not fail and that no allowance covered: the merger's lists, an intermediate's cache, and all that these calls
allocate on the caller's thread. And a rank that had voted yes was not stopped when its room ran out, though it went on passing others' data.

**Fix.** Those allocations are fallible, and fail the round as *out of memory*, or a read as *no memory*. A rank that has voted takes its yes back,
but only while it holds a request or counted entries that another rank still needs: that rank cannot have voted, so no commit can have been proposed.
Sibling, found by the new sweep: the engine aborted on the messages of a long read. Like a round, that now begins only with the room for a turn.

The notes' other suspects (`Thin::add`, results in the outbox, the lists of a hand-over) are unchanged. No sweep made them abort.
A limit that a running program lowers to what it has mapped may still abort an engine that is serving other ranks' long reads:
the engine reads the limits only at a call, or every 100 ms (now every millisecond). An owner under a steady limit was not swept.

**Cost.** Making a pattern tries 2 MiB twice, and sorts by an unstable sort with a longer key.
A read and a chunk check their capacity for each cell or write. Speed was not measured.

**Tests.** In `tests/end_to_end/address_space.rs`, the six whose names end in `gives_the_cause` sweep the limit over each call. All failed without the fix.
Python's `touched` has `test_touched_without_address_space_raises_and_can_be_asked_again`, which was written after the fix.

## An owner under a steady limit aborted while it served long reads

**Found by** a tester of this fix.

**How it showed.** An owner had 0 or 2 MB left under `ulimit -d`, and aborted when 39 ranks each read a million of its cells.

**Cause.** It made a reply for every reader at once, and together they outgrew its reserve.

**Fix.** A reply of over 64 values is charged to the turn's allowance. Beyond that, one is made only while under 256 KiB of replies are under way
(`results/replies.rs`). Other readers hear *not yet*, and ask again or ask the copy's holder. The questions themselves still come out of the reserve.

**Cost.** Reads from an owner without room are slower, and one that gets no turn for three timeouts is *unavailable*. Not measured.

**Tests.** `an_owner_without_address_space_has_only_a_few_long_replies_under_way` in `results/tests/mod.rs`. It failed without the fix.

## New threads, long reads, and the holder in a repair

**Found by** the same tester, who saw the first twice and suspected the last. Sweeps reproduced both.

**How it showed.** With no address space left, a call aborted on a thread for which malloc had no arena. A holder with 1,000 KiB left aborted while four wards fetched their blocks.
And a read of over 4,096 remote values was refused without a sixteenth of the budget free.

**Cause.** Such a thread maps a page for each allocation, and a call makes small ones before the engine hears of it. The holder's store read batches as long as they fitted, and left the engine no room to send them.

**Fix.** The process keeps 1 MiB of address space spare, which a call gives up if a trial allocation fails (`spare.rs`). The heap of the bindings has a reserve of 8 MiB, for the engine and for callers' small allocations.
Python's `read`, which raised `BlockingIOError` without room for its thread, is then made on the caller's.
A read that finds no room begins again, in batches of 4,096 values. A holder that is short of room reads one batch at a time, and puts off one that leaves no room to copy its records.

**Cost.** 1 MiB of address space, and 8 more in the bindings, which is not resident, and a few trial allocations in each call. Wards wait their turn at a holder without room. Not measured.

**Tests.** In `tests/end_to_end/address_space.rs`: `a_call_on_a_thread_that_has_no_arena_gives_the_answer_or_the_cause`, which aborted without the spare;
`a_holder_without_room_serves_the_repairs_of_all_its_wards`, which aborted at one limit of 28; and `a_long_read_without_the_room_for_a_round_goes_in_small_steps`.
In the core, `a_holder_without_address_space_reads_one_batch_at_a_time_for_repairs`; it and the long read fail without the fix. `bindings/tests/test_memory.py` sweeps the limit over ten calls of C, each on a new thread, and failed up to 64 KiB without the fix.
Python has `test_a_read_without_room_for_a_thread_gives_its_values`.

## The holder in a repair, again

**Found by** CI.

**How it showed.** `a_holder_without_room_serves_the_repairs_of_all_its_wards` failed, with the wards waiting for good. Under load a third of its runs did not end in 14 s. With the limit lifted after 5 s, 2 of 48 runs still failed:
in one the holder had aborted on an allocation of 53 kB. For one release the test was left out of CI, with a laxer one in its place.

**Cause.** Serving did not fit the engine's reserve of 4 MiB, and so depended on what the heap happened to have free. A batch took 2 MiB, and its copies in the channels as much again for each ward, which nothing counted.
A new limit went unnoticed for 100 ms, in which the reserve was not given up. And under a small budget it was never given up for a batch, since a turn needs less than one.

**Fix.** With under 8 MiB free the store reads batches of 128 KiB, and with under 4 the reserve is given up first (`engine/headroom.rs`). The next batch is read only while under 256 KiB of records are unacknowledged.
Fetches wait in line for that, and no longer for a timer. Limits are read every millisecond. The test is back in CI as it was, and the laxer one is gone.

Sibling: a running rank without room aborted as it fetched copies that had been deleted from its own store. It now puts that off until it has room, and fails rounds as *out of memory* meanwhile, a close too.
A rank that has little room fetches from one holder at a time.

| that test, many copies at once on a busy machine | before | after |
|---|---|---|
| as it is, 4 to 32 copies | 0 of 312 failed | 0 of 160, with 32 copies |
| with the limit lowered by another 3,500 KiB once the reserve is free, 12 copies | 18 of 24 stalled | 0 of 24 |

So the failures of CI did not come back at the test's own limits, and their cause comes from reading and from that lower limit. **The run that hung after its limit was lifted was not traced:** 168 more such runs before the fix all passed.
Not swept: a rank without room that must write its own deleted block again at once, for a close or another rank; and a limit that is lowered to what is mapped in the middle of a turn.

**Cost.** Two system calls in each millisecond of turns. A holder without room serves in more round trips, and a ward that stops acknowledging can hold up the others until it is back.
A rank without room stays a copy short for longer. A file's index has an entry for each 128 KiB, in memory only. Not measured.

**Tests.** In `tests/end_to_end/address_space.rs`: `a_holder_with_room_for_the_rounds_of_a_small_budget_but_for_no_batch_serves_its_wards`, which stalled without the fix, and
`a_rank_without_room_whose_copies_are_deleted_gives_the_cause_and_gets_them_back_once_it_has_some`, which aborted. Also `a_short_batch_ends_with_the_record_that_fills_it_wherever_it_begins` in the store,
and `a_holder_without_address_space_reads_the_next_batch_as_soon_as_the_last_is_no_longer_under_way` in the core, which fails without the bound.

## A read aborted as it gave up its seat

**Found by** `a_call_on_a_thread_that_has_no_arena_gives_the_answer_or_the_cause`, once another change had moved an allocation. A read that had run out of memory allocated once more, to leave its buffers to the next.
That room is now reserved when the read begins. The test is unchanged, and failed every time without this.
A sweep of that test's four calls in steps of 4 KiB then found a callback's buffer that left no room for its round's queue. The spare is now given up there too, and the sweep passes up to 500 KiB.
`a_callback_whose_buffer_takes_the_last_bytes_fails_its_round` keeps the part of it that failed.

## A rank's own blocks

**Found by** a tester of the fix above.

**How it showed.** A rank with 24 MiB to spare aborted as it fetched a deleted copy while its disk stalled. And a restarted rank without room for its kept blocks tried until its join timed out, and named no cause.

**Cause.** A fetch asked for the next batch once the last was decoded, so a whole block could wait for the disk. And a block without memory was only tried again.

**Fix.** Short of address space, a fetch waits while 1.25 MiB of it are unwritten. A joining rank that has lacked the memory for a whole timeout stops as *cannot join*, with the cause. The others then see a death, and not that cause.

**Cost.** Such a fetch no longer overlaps with its writes. Not measured.

**Tests.** In the core, `a_rank_without_address_space_fetches_no_faster_than_its_disk_writes` and `a_rank_gives_up_on_a_block_that_it_has_had_no_memory_for_in_a_whole_timeout`. Each fails without its fix. The tester's two scripts now pass.

## Two short shortages stopped a join

**Found by** a tester of the stop for a join without room: they counted as one long one. A gap of 2 s now begins a new one (`two_short_shortages_are_not_one_long_one`, which fails without that).
**Cost.** One shortage that outlasts `COSCATTER_TIMEOUT` still stops the joining rank, where it used to wait until the join's timeout, with no word of the cause.
