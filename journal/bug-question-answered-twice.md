# `wants_checkpoint` gave the last answer again after `outcome`

**Found by** a reading of [the fix that resumes such calls](bug-allreduce-left-halfway.md), and then shown on two ranks.

**How it showed.** A rank's question was in doubt. It asked `outcome`, heard of the commit, and went on, as release 0.2.0 says to. If its next collective call was again `wants_checkpoint`, that made no round. The rank was then one question ahead of the others.

**Cause.** The second question was taken for the first, made again. They have no arguments to differ in.

**Fix.** Once `outcome` has given the commit, the call is over. `grid` and `shared` still resume after that, since no caller can go on without their result.

**Cost.** A caller that wants the answer must ask again in place of `outcome`, and not after it. Nothing can tell the two intentions apart, so the released rule holds.

**Tests.** `a_question_is_a_new_one_once_outcome_has_given_the_commit_of_the_last` in `bindings/tests/programs/outcomes.py`, which fails without the fix.
Beside it, two cases hold a grid in real doubt to its commit and to its failure, and one holds an allreduce to a single deadline.
