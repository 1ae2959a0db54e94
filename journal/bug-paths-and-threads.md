# A store was named after a path's `repr`, and two faults where no thread can start

**Found by** a tester of the clients.

| how it showed | cause | fix | test |
|---|---|---|---|
| In Python, `join(store=path)` began afresh at each start, in a folder such as `<Folder object at 0x7f...>`. | It took `str` of the path, which only `pathlib` defines. | Paths and bytes go through `os.fsdecode`, but for a key's bytes. A text that is no UTF-8 is refused, as in the environment. | `test_a_store_may_be_any_path_and_one_that_is_no_text_is_refused` |
| A rank closed a bare world at its `ulimit -u`, and the joins of the script's next case timed out. | The close is noted on a new thread, and was dropped for want of one. | The engine then notes it itself. | `test_a_bare_close_with_no_thread_to_spare_is_noted_for_the_scripts_next_case` |
| Under `ulimit -v` a join aborted, in a window of up to 16 KiB for each of its threads. | The stack fitted, but not what the C library allocates as the thread begins. | No thread is started that would leave under 320 KiB. | `test_a_join_whose_first_thread_only_just_fits_gives_an_error` |

Each test failed without its fix.

**Cost.** A store that was given as bytes is now at that path, and one that was made under their `repr` must be moved there. A disk that hangs holds a bare close which has no thread to spare for as long as it hangs.
Starting a thread maps its stack's size once more, for a moment. Not measured. Another thread that takes that room just then can still cause the abort.

## A handler's exception beside a bad argument

Python code runs while a bad argument's error is worded, and while it is told from a handler's. An exception that a handler raises there is dropped, and the round fails as *bad input*, as it would have.
It is now raised, and no round is made, if it comes while the call's error is judged or worded. The two tests `test_no_signal_is_lost_while_...` show that.
The same holds while a complaint quotes the argument or its dtype, where PyO3's formatting used to drop it. `test_no_signal_is_lost_while_a_bad_argument_is_quoted` was an expected failure.
