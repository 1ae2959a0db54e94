"""examples/slurm/job.sbatch on a real Slurm: with other options, a node that hangs, and no spare left."""

import sys

import pytest
from test_launchers import SLURM, on_slurm
from tools import PROGRAMS

RANK = f"COSCATTER_HOST=$(hostname) exec {sys.executable} {PROGRAMS}/mover.py <input"
SCRIPT = f"{SLURM}/job.sbatch 1 sh -c 'echo $PPID >supervisor-$(hostname); {RANK}'"
SHELL = """
    is_there() { squeue --noheader --states=pending,running | grep -q .; }
    until_step_on() { until grep -q "step.*$1" events; do is_there || exit; sleep 0.1; done; }
    touch events; printf parameters >input
"""


@pytest.fixture(autouse=True)
def folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    yield
    print(*(it.read_text() for it in tmp_path.glob("out")))


def test_it_runs_with_a_list_of_exports_and_several_tasks_on_a_node():
    options = "--export=PATH,TMPDIR,PYTHONPATH --ntasks-per-node=2"
    on_slurm("bash", "-c", f"{SHELL} touch finish; sbatch --wait -o out --nodes=2 {options} {SCRIPT}")
    assert open("events").read().count('"start"') == 2


def test_a_spare_takes_over_a_node_that_hangs_with_its_locks_on_the_shared_store():
    story = f"""
        COSCATTER_TIMEOUT=5s COSCATTER_STORE=$PWD/results SPARES=1 sbatch -o out --nodes=4 {SCRIPT}
        until_step_on node2
        kill -STOP $(ip netns pids node2)
        until_step_on node4"""
    on_slurm("bash", "-c", SHELL + story, nodes=4)
    assert '"lost"' not in open("events").read()


def test_the_job_ends_once_no_spare_is_left_for_a_lost_rank():
    story = f"""
        COSCATTER_JOIN_TIMEOUT=25s SPARES=1 sbatch -o out --nodes=4 {SCRIPT}
        for node in node2 node4; do until_step_on $node; kill $(cat supervisor-$node); done
        while is_there; do sleep 0.1; done"""
    on_slurm("bash", "-c", SHELL + story, nodes=4)
    assert open("out").read().count("longer than --max-absence") == 2


@pytest.mark.parametrize("failing, is_completed", [("none", True), ("node4", False)])
def test_a_job_is_recorded_as_completed_after_a_takeover_if_all_its_ranks_end_well(failing, is_completed):
    script = SCRIPT.replace("exec ", "COSCATTER_WORLD=main ").replace(
        "<input", f"<input && test $(hostname) != {failing}"
    )
    story = f"""
        (until grep -q step events; do sleep 0.1; done; kill $(cat supervisor-node2)
        until_step_on node4; touch finish) &
        SPARES=1 sbatch --wait -o out --nodes=4 {script}; echo $? >code"""
    on_slurm("bash", "-c", SHELL + story, nodes=4)
    assert (int(open("code").read()) == 0) == is_completed
    assert "taking over rank 1" in open("out").read()


def test_a_job_resumes_when_it_is_requeued_or_given_its_id_and_a_new_submission_is_refused():
    # A requeue takes minutes, so the script is run again as Slurm would: with the same number, and a count.
    submit = "COSCATTER_STORE=$PWD/results sbatch --wait --nodes=2"
    story = f"""
        touch finish
        {submit} -o first {SCRIPT}
        {submit} -o new {SCRIPT}
        COSCATTER_JOB=$(cat results/job-id) {submit} -o given {SCRIPT}
        COSCATTER_STORE=$PWD/results salloc --nodes=2 bash -c '
            cp slurm-1.id slurm-$SLURM_JOB_ID.id; SLURM_RESTART_COUNT=1 "$@"' - {SCRIPT} >requeued 2>&1"""
    on_slurm("bash", "-c", SHELL + story)
    said = {name: open(name).read() for name in ["first", "new", "given", "requeued"]}
    assert ["resuming the job" in it for it in said.values()] == [False, False, True, True], said
    assert f"set COSCATTER_JOB={open('results/job-id').read().strip()}." in said["new"]
