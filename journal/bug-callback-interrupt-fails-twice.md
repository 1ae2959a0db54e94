# Ctrl-C in a callback gave its round's failure twice

**Found by** a test of the clients.

**How it showed.** A loop left out each step that failed. After Ctrl-C in a callback that rank's next step was cancelled too, and two steps were then summed.

**Cause.** The interruption was meant to count as the news of the failure. But the call does not wait, so its round was in doubt, and its failure came later as if unheard.

**Fix.** The caller tells the node which fault it foresees. The round keeps its input, and if it fails so, it cancels nothing. That also serves a panic, or an exception in an accumulation's block, under a deadline.

**Cost.** None.

**Tests.** `ctrl_c_in_a_callback_is_the_only_news_of_its_failure` in `bindings/tests/programs/outcomes.py`. Seen to fail without the fix.
