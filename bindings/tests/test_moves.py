"""A drain, a takeover or an absorption ends, loses no block, and leaves every rank with one launcher."""

import pytest
from machines import Machines


@pytest.fixture
def job(tmp_path):
    with Machines(tmp_path) as machines:
        yield machines


def test_a_host_that_returns_after_its_ranks_were_absorbed_loses_no_block(job):
    # Its two ranks have become each other's partners, and their blocks take a while to fetch.
    job.environment["ITEMS"] = "2000000"
    job.start([2, 2, 2], "--absorb", "--max-restarts=3")
    job.kill("m0")
    assert sorted(job.goes_on()[:2]) == ["m1", "m2"]
    job.boot(0)
    assert job.code("m0") == 1 and "both copies" in job.said("m0")
    job.finish()
