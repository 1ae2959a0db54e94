# After a resize, the report had none of the earlier rounds

**Found by** a test of the operator's tools.

**How it showed.** `coscatter report --rounds 1-3` said "the recording holds no such round" once three ranks had become two.

**Cause.** A history was known by its name and its job's size, which once never changed.

**Fix.** Its name alone counts, if it has one. Each step is judged by the size that the job had then.

**Test.** `the_rounds_before_a_resize_are_shown_as_they_were`. Two older tests had made another job by changing only the size, and now change the name too.
