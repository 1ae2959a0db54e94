"""Cases that come beside a job which has resumed, or which tries again."""

from machines import Machines
from test_next_case import EARLIER_JOIN, first_verdict, known_issue, script, show_known_issue, sums
from tools import run


def test_a_job_that_resumes_with_replacements_still_refuses_another_folder(tmp_path):
    stale = "--replace=0123456789abcdef"
    with Machines(tmp_path) as job:
        job.wrapper = ["env", f"--chdir={tmp_path}"]
        job.start([1, 1, 1], store=f"{tmp_path}/{{}}")
        job.kill("m0", "m1", "m2")
        for rank in range(3):
            job.launch(f"m{rank}", f"--first-rank={rank}", stale, ranks=1)
            job.wait(job.has_seed, "the first machine has the seed")
        job.goes_on()
        job.kill("m2")
        run("rm", "-r", tmp_path / "m2")
        job.enter = ["env", "--chdir=/", f"COSCATTER_KEY_FILE={tmp_path}/key"]
        job.store = f"{tmp_path}/m2"
        job.launch("next", "--first-rank=2", ranks=1)
        job.wait(lambda: job.commands["next"].poll() or job.events("step", host="next"), "a verdict")
        assert not job.events("step", host="next") and "another working folder" in job.said("next")


def test_the_variable_prefix_tells_cases_apart(tmp_path):
    assert "have set other variables" in first_verdict("export PREFIX=$COSCATTER_RANK; case_ 1", tmp_path)


@known_issue("bug-last-try-after-a-check")
def test_known_issue_a_last_try_by_exec_resumes_after_checks(tmp_path):
    text = 'DIES=1 case_ 1; case_ 1; DIES=1 case_ 1; COSCATTER_RESTARTS=1 VALUE=1 exec "$0" -c "$CASE"'
    said = run("sh", "-c", 'coscatter run -n 1 -- "$@"; true', "-", *script(text, tmp_path))
    show_known_issue(is_seen=sums(said) == [(1, 1)] and EARLIER_JOIN in said)
    assert sums(said) == [(1, 1)] * 2
