"""A launcher keeps a default store that the job's other machines count on, though nothing has committed."""

import re
import signal
import sys

from machines import Machines


def test_the_first_of_two_machines_can_be_started_again_before_any_commit(tmp_path):
    with Machines(tmp_path) as job:
        idle = (
            "import coscatter, signal; world = coscatter.join(); print('is in', flush=True); signal.pause()"
        )
        job.wrapper = [sys.executable, "-c", idle]
        job.sizes, job.options, job.store = [2, 2], (), None
        job.environment["TMPDIR"] = str(tmp_path)
        job.boot(0)
        job.wait(job.has_seed, "the first machine has the seed")
        job.boot(1)
        job.wait(lambda: (job.said("m0") + job.said("m1")).count("is in") == 4, "all join")
        job.commands["m0"].send_signal(signal.SIGTERM)
        job.code("m0")
        job.store = re.search(r"stay in (\S+) until", job.said("m0"))[1]
        job.environment["TEMPORARY_COSCATTER_STORE"] = job.store
        job.boot(0)
        job.hear("m0", "] is in")
