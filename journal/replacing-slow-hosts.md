# Replacing a slow host

**Decision.** Rank 0 drains a host once its cores or its link have cost the job more than a move would.
