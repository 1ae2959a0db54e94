"""Cases that come beside a job which has resumed, or which tries again."""

import re

import pytest
from machines import Machines
from test_next_case import first_verdict, script, sums
from tools import launch, run


def test_a_job_that_resumes_with_replacements_still_refuses_another_folder(tmp_path):
    stale = "--replace=0123456789abcdef"
    with Machines(tmp_path) as job:
        job.wrapper = ["env", f"--chdir={tmp_path}"]
        job.start([1, 1, 1], store=f"{tmp_path}/{{}}")
        job.kill("m0", "m1", "m2")
        for rank in range(3):
            job.launch(f"m{rank}", f"--first-rank={rank}", stale, ranks=1)
        job.goes_on()
        job.kill("m2")
        run("rm", "-r", tmp_path / "m2")
        job.enter = ["env", "--chdir=/", f"COSCATTER_KEY_FILE={tmp_path}/key"]
        job.launch("m2", "--first-rank=2", ranks=1)
        job.way_in("m2")
        assert "another working folder" in job.said("m2")


def test_the_variable_prefix_tells_cases_apart(tmp_path):
    assert "have set other variables" in first_verdict("export PREFIX=$COSCATTER_RANK; case_ 1", tmp_path)


@pytest.mark.xfail(reason="journal/bug-last-try-after-a-check.md", raises=AssertionError)
def test_known_issue_a_last_try_by_exec_resumes_after_checks(tmp_path):
    text = 'DIES=1 case_ 1; case_ 1; DIES=1 case_ 1; COSCATTER_RESTARTS=1 VALUE=1 exec "$0" -c "$CASE"'
    command = [word.replace("\nimport os,", "\nimport atexit, os,") for word in script(text, tmp_path)]
    command[1] = command[1].replace("\nvalue =", "\natexit.register(os._exit, 0)\nvalue =")
    command[1] += "\n    os._exit(0)"
    said = launch(1, *command)
    if len(sums(said)) < 2 and not re.search("an earlier join", said):
        pytest.fail(said)
    assert sums(said) == [(1, 1), (1, 1)]
