"""Cases that come beside a job which has resumed, or which tries again."""

from pathlib import Path

import pytest
from machines import Machines
from test_next_case import EARLIER_JOIN, first_verdict, known_issue, script, show_known_issue, sums
from tools import PROGRAMS, launch, run

STALE, OTHER_SITE = "--replace=0123456789abcdef", "another working folder"


def elsewhere(folder: Path) -> list[str]:
    return ["env", "--chdir=/", f"COSCATTER_KEY_FILE={folder}/key"]


def test_a_job_that_resumes_with_replacements_still_refuses_another_folder(tmp_path):
    with Machines(tmp_path) as job:
        job.wrapper = ["env", f"--chdir={tmp_path}"]
        job.start([1, 1, 1], store=f"{tmp_path}/{{}}")
        job.kill("m0", "m1", "m2")
        for rank in range(3):
            job.launch(f"m{rank}", f"--first-rank={rank}", STALE, ranks=1)
            job.wait(job.has_seed, "the first machine has the seed")
        job.goes_on()
        job.kill("m2")
        run("rm", "-r", tmp_path / "m2")
        job.enter = elsewhere(tmp_path)
        job.store = f"{tmp_path}/m2"
        job.launch("next", "--first-rank=2", ranks=1)
        job.wait(lambda: job.commands["next"].poll() or job.events("step", host="next"), "a verdict")
        assert not job.events("step", host="next") and OTHER_SITE in job.said("next")


@pytest.mark.parametrize("has_run", [False, True])
def test_launchers_with_one_stale_id_still_compare_their_folders(tmp_path, has_run):
    with Machines(tmp_path) as job:
        job.wrapper = ["env", f"--chdir={tmp_path}"]
        job.sizes, job.options, job.store = [1, 1, 1], [STALE], f"{tmp_path}/{{}}"
        if has_run:
            job.start(job.sizes, STALE, store=job.store)
            job.kill("m0", "m1", "m2")
        job.boot(0)
        job.wait(job.has_seed, "the first machine has the seed")
        job.boot(1)
        job.enter = elsewhere(tmp_path)
        job.launch("next", "--first-rank=2", STALE, ranks=1)
        job.wait(lambda: OTHER_SITE in job.said("next") or job.events("step", host="next"), "a verdict")
        assert not job.events("step", host="next")


def replace_from_elsewhere(job: Machines, ranks: list[int]) -> str:
    """Starts a job, replaces `ranks` from another folder, and kills all. Gives the replacements' option."""
    job.start([1, 1, 1], store=f"{job.folder}/{{}}")
    job.enter = elsewhere(job.folder)
    for rank in ranks:
        job.kill(f"m{rank}")
        job.launch(f"new{rank}", f"--first-rank={rank}", ranks=1)
        job.launch(f"new{rank}", f"--first-rank={rank}", option := job.way_in(f"new{rank}"), ranks=1)
        job.goes_on()
    job.kill(*(name for name, command in job.commands.items() if command.poll() is None))
    job.enter = []
    return option


def resume(job: Machines, replaced: list[int], option: str) -> None:
    """Runs each machine's command again, and waits until the job goes on or its ranks have not joined."""
    steps = len(job.events("step"))
    for rank in range(3):
        job.enter = elsewhere(job.folder) if rank in replaced else []
        name, options = (f"new{rank}", [option]) if rank in replaced else (f"m{rank}", [])
        job.launch(name, f"--first-rank={rank}", *options, ranks=1)
        job.wait(job.has_seed, "the first machine has the seed")
    job.wait(lambda: job.events("step")[steps:] or OTHER_SITE in job.said("m0"), "a verdict")


def test_a_job_without_blocks_resumes_with_a_replacement_from_another_folder(tmp_path):
    unstored = (PROGRAMS / "mover.py").read_text().replace("tag=step)", "tag=step, stored=False)")
    (tmp_path / "mover.py").write_text(unstored.replace("world.wants_checkpoint() or step == 1", "False"))
    with Machines(tmp_path) as job:
        job.wrapper = ["env", f"--chdir={tmp_path}", "sh", "-c", 'exec "$0" mover.py']
        resume(job, [2], replace_from_elsewhere(job, [2]))
        assert OTHER_SITE not in job.said("m0")


@known_issue("bug-replaced-job-never-resumes")
def test_known_issue_a_job_resumes_whose_only_machine_at_its_site_has_lost_its_disk(tmp_path):
    with Machines(tmp_path) as job:
        job.wrapper = ["env", f"--chdir={tmp_path}"]
        option = replace_from_elsewhere(job, [1, 2])
        run("rm", "-r", tmp_path / "m0")
        resume(job, [1, 2], option)
        show_known_issue(is_seen=OTHER_SITE in job.said("m0"))


@known_issue("bug-replaced-job-never-resumes")
def test_known_issue_a_job_resumes_whose_replacement_from_another_folder_has_lost_its_disk(tmp_path):
    with Machines(tmp_path) as job:
        job.wrapper = ["env", f"--chdir={tmp_path}"]
        option = replace_from_elsewhere(job, [2])
        run("rm", "-r", tmp_path / "new2")
        resume(job, [2], option)
        show_known_issue(is_seen=OTHER_SITE in job.said("m0"))


@pytest.mark.parametrize("replaced, lost", [([1, 2], "m0"), ([2], "new2")])
def test_such_a_job_resumes_under_its_name(tmp_path, replaced, lost):
    with Machines(tmp_path) as job:
        job.wrapper = ["env", f"--chdir={tmp_path}"]
        option = replace_from_elsewhere(job, replaced)
        run("rm", "-r", tmp_path / lost)
        job.environment["COSCATTER_WORLD"] = "mover.py"
        resume(job, replaced, option)
        job.finish()


def test_the_variable_prefix_tells_cases_apart(tmp_path):
    assert "have set other variables" in first_verdict("export PREFIX=$COSCATTER_RANK; case_ 1", tmp_path)


def test_a_rank_under_perf_counts_with_the_prefix_that_perf_was_given(tmp_path):
    perf = """sh -c 'PERF_BUILDID_DIR=/perf PREFIX=/usr "$@"; true' -"""
    text = f'[ $COSCATTER_RANK = 1 ] || exec {perf} "$0" -c "$CASE"; exec "$0" -c "$CASE"'
    assert sums(first_verdict(text, tmp_path, "env", "VALUE=1", "PREFIX=/opt")) == [(1, 2)]
    text = f'PREFIX=$COSCATTER_RANK {perf} "$0" -c "$CASE"'
    assert "have set other variables" in first_verdict(text, tmp_path / "other", "env", "VALUE=1")


def test_a_last_try_by_exec_resumes_after_checks(tmp_path):
    text = 'DIES=1 case_ 1; case_ 1; DIES=1 case_ 1; COSCATTER_RESTARTS=1 VALUE=1 exec "$0" -c "$CASE"'
    assert sums(launch(2, *script(text, tmp_path))) == [(1, 2)] * 2


def test_a_last_try_by_exec_of_another_case_is_refused(tmp_path):
    text = 'case_ 1; DIES=1 case_ 1; COSCATTER_RESTARTS=1 VALUE=10 exec "$0" -c "$CASE"'
    said = run("coscatter", "run", "-n1", *script(text, tmp_path), succeeds=False)
    assert sums(said) == [(1, 1)] and EARLIER_JOIN in said


def test_only_its_user_can_read_the_salt_of_a_scripts_notes_and_it_ends_with_the_launch(tmp_path):
    text = "umask 0; DIES=1 case_ 1; stat -c '%A %n' /dev/shm/coscatter-id-*-$(stat -Lc%i /proc/self/ns/pid)-$$-salt-*"
    *_, mode, folder = launch(1, *script(text, tmp_path)).split()
    assert (mode, Path(folder).exists()) == ("drwx------", False)


def test_a_run_that_looks_like_a_check_may_be_the_first_try_of_the_next_case(tmp_path):
    reads = "CASE=\"import os, coscatter\nos.environ['VALUE'] = input() or exit()$CASE\""
    tries = "echo | case_ 1; echo 1 | case_ 1; echo | case_ 1; echo 10 | COSCATTER_RESTARTS=1 case_ 1"
    said = launch(1, *script(f"{reads}; {tries}", tmp_path))
    assert sums(said) == [(1, 1)] and EARLIER_JOIN in said
