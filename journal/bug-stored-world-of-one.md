# Bug: a lone rank committed as stored, and no restart found it

**Found by** a tester of the clients.

**How it showed.** With `COSCATTER_DURABILITY=stored` and neither store nor key, a program committed, was killed, and began again from nothing. Nothing was said.

**Cause.** Its temporary store was named after a random key.

**Fix.** The join is refused, as for [a communicator](bug-stored-communicator.md), and says what to set. A folder named after the program would have let its next run take that history unasked.

**Cost.** Such a program needs a store or a key. `coscatter bench` relied on this when it ran alone, and now makes a key, so it leaves its temporary store if it fails.

**Tests.** `a_world_of_one_is_not_stored_where_no_restart_could_find_it` in `crates/coscatter/tests/end_to_end/jobs.rs`. It failed without the fix.

**A tester of this fix found** that a Rust program which assigns `Stored` to `config.durability` is still made bare. The field holds that value by default, so the assignment leaves no trace, and the program is one that has chosen nothing. Another type for the field would break every program that uses it. Its documentation now says to use `Config::set`, and `known_issue_a_world_of_one_whose_field_was_set_to_stored_is_made_bare` is expected to fail.

## What no fix can lift

There are three cases (stored, bare, not chosen), and the field has two values. Each way to tell them apart breaks programs that are right today:

| way | what it breaks |
|---|---|
| The field lies behind `DerefMut`, which notes an assignment. **Tried.** | A read then borrows the whole `Config`. One after another field has been moved out no longer compiles, as in `config/tests.rs`, nor does a pattern that names the field. |
| A third value of `Durability`, or another type | Every `match` on it. |
| The field begins as `Bare` in a world of one | The store, key and size can be assigned later, and then an assigned `Bare` can't be told from the default. Either a program that names a store is silently bare, or one that asked for bare is stored, and resumes its last run. |
| Refuse every such world, or store it | Every lone program with default settings; or its next run takes that history unasked. |

So as long as it is a plain field of this type, a program that assigns the default has the same bytes at the join as one that does not.
