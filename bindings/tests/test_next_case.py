"""A script's next case gets neither the store nor the ranks of the last, under any launcher and after any takeover."""

import re
import sys

import pytest
from machines import Machines
from test_launchers import on_own_loopback, torchrun
from tools import launch, need, run

CASE = """
import os, sys, coscatter
if os.environ.get("DIES"):
    sys.exit(1)
if os.environ.pop("AGAIN", None):
    os.execv(sys.executable, sys.orig_argv)
value = int(os.environ["VALUE"])
with coscatter.join(job="case") as world:
    layout, last = coscatter.Layout.blocks(1, world.size), world.last_committed()
    result = world.open(last, layout) if last else world.scatter(layout, "sum", [0], value)
    if world.rank == 0:
        os.write(1, f"case {value} has {result.local[0]}.\\n".encode())"""
EARLIER_JOIN, NO_VARIABLES = "an earlier join", "has none of its variables"
LOOP = "case_ 1; case_ 10"
CLEARED = 'env -i PYTHONPATH="$PYTHONPATH" VALUE=1 "$0" -c "$CASE"'


def script(text, store):
    """In `text`, `case_ N` runs a case, with any further words as its arguments."""
    case = 'case_() { value=$1; shift; VALUE=$value "$0" -c "$CASE" "$@"; }'
    return (
        "env",
        f"CASE={CASE}",
        f"COSCATTER_STORE={store}",
        "sh",
        "-c",
        f"{case}; {text}; true",
        sys.executable,
    )


def sums(said):
    return [(int(case), int(total)) for case, total in re.findall(r"case (\d+) has (\d+)\.", said)]


@pytest.mark.parametrize("ranks, argument", [(1, ""), (1, "$case"), (2, "$case")])
def test_a_loop_of_tries_does_not_give_the_second_case_the_store_of_the_first(tmp_path, ranks, argument):
    tries = f"for try in 0 1; do COSCATTER_RESTARTS=$try case_ $case {argument} && break; done"
    said = launch(ranks, *script(f"for case in 1 10; do {tries}; done", tmp_path))
    assert (sums(said), said.count(EARLIER_JOIN)) == ([(1, ranks)], 2 * ranks)


def test_a_case_with_fewer_restarts_is_refused_and_the_settings_in_the_error_resume_the_first(tmp_path):
    told = "COSCATTER_WORLD=case COSCATTER_RESTARTS=2"
    said = launch(1, *script(f"COSCATTER_RESTARTS=1 case_ 1; case_ 10; {told} case_ 1", tmp_path))
    assert sums(said) == [(1, 1)] * 2 and told in said


def test_the_only_rank_of_mpirun_does_not_resume_its_last_case(mpi, tmp_path):
    said = mpi.run(1, *script(LOOP, tmp_path))
    assert sums(said) == [(1, 1)] and EARLIER_JOIN in said


def test_a_shell_on_a_terminal_that_srun_has_started_resumes_a_job_again_and_again(tmp_path):
    on_terminal = sys.executable, "-c", "import pty, sys; pty.spawn(sys.argv[1:])"
    step = "env", "SLURM_PROCID=0", "SLURM_STEP_NUM_TASKS=1"
    assert sums(run(*on_terminal, *step, *script("case_ 1; case_ 1 more", tmp_path))) == [(1, 1)] * 2


def test_under_torchrun_a_second_case_is_refused_the_store_and_a_second_launch_resumes_it(tmp_path):
    for _ in range(2):
        said = on_own_loopback(*torchrun("--nproc_per_node=2"), *script("case_ 1 1; case_ 10 10", tmp_path))
        assert (sums(said), said.count(EARLIER_JOIN)) == ([(1, 2)], 2)


def test_under_torchrun_ranks_with_a_cleared_environment_do_not_sum_alone(tmp_path):
    launcher = torchrun("--nproc_per_node=2")
    assert on_own_loopback(*launcher, *script(CLEARED, tmp_path)).count(NO_VARIABLES) == 2
    assert NO_VARIABLES in on_own_loopback(*launcher, *script(f"exec {CLEARED}", tmp_path), succeeds=False)


@pytest.mark.parametrize(
    "rank, others",
    [
        ("JSM_NAMESPACE_RANK", "JSM_NAMESPACE_SIZE=2"),
        ("ALPS_APP_PE", ""),
        ("PALS_RANKID", ""),
        ("PMIX_RANK", ""),
        ("PMI_RANK", "PMI_SIZE=2"),
        ("FLUX_TASK_RANK", "FLUX_JOB_SIZE=2"),
        ("MV2_COMM_WORLD_RANK", "MV2_COMM_WORLD_SIZE=2"),
        ("RANK", "WORLD_SIZE=2 MASTER_ADDR=localhost"),
    ],
)
def test_a_launcher_that_only_its_variables_show_is_guarded_too(tmp_path, rank, others):
    def as_rank(number, text):
        alone = f"{CLEARED}; export COSCATTER_RANK=0 COSCATTER_SIZE=1; {text}"
        return run("env", f"{rank}={number}", *others.split(), *script(alone, tmp_path))

    said = as_rank(0, LOOP) + as_rank(1, "case_ 100") + as_rank(0, "case_ 1")
    assert sums(said) == [(1, 1)] * 2
    assert [said.count(it) for it in (NO_VARIABLES, EARLIER_JOIN, "belongs to the world")] == [3, 1, 1]


@pytest.mark.parametrize("daemon", ["jsmd", "apinit", "pmi_proxy"])
def test_a_cleared_environment_is_refused_right_below_a_daemon(tmp_path, daemon):
    run("cp", "/bin/sh", tmp_path / daemon)
    said = run(tmp_path / daemon, "-c", '"$@"; true', "-", *script(f"exec {CLEARED}", tmp_path))
    assert NO_VARIABLES in said


@pytest.mark.parametrize("successor", ["absorbers", "spare", "replacement", "restarted replacement"])
def test_a_lost_machines_next_case_is_refused_after_its_ranks_have_moved(tmp_path, successor):
    with Machines(tmp_path) as job:
        options = ["--absorb"] if successor == "absorbers" else []
        job.start([1, 1, 1], *options)
        if successor == "spare":
            job.spare("other", ranks=1)
        job.kill("m2")
        if "replacement" in successor:
            job.launch("other", "--first-rank=2", "--replace", ranks=1)
        job.goes_on(lambda hosts: "m2" not in hosts)
        if "restarted" in successor:
            job.kill("m0", "m1", "other")
            job.boot(0)
            job.wait(job.has_seed, "the first machine has the seed")
            job.boot(1)
            job.launch("other", "--first-rank=2", "--replace", ranks=1)
            job.goes_on()
        job.launch("next", "--first-rank=2", *options, ranks=1)

        def has_joined():
            return any("next" in step["hosts"] for step in job.events("step"))

        job.wait(lambda: job.commands["next"].poll() or has_joined(), "it is refused, or joins")
        assert not has_joined() and "--replace" in job.said("next")
        run("rm", "-r", tmp_path / "m2")
        job.boot(2)
        job.goes_on(lambda hosts: "m2" in hosts)


@pytest.mark.xfail(reason="a replacement joins whichever job of its name is running", raises=AssertionError)
def test_known_issue_a_next_case_with_replace_is_refused(tmp_path):
    with Machines(tmp_path) as job:
        job.environment["CASE"] = "1"
        job.start([1, 1, 1])
        job.kill("m2")
        job.environment["CASE"] = "2"
        job.launch("next", "--first-rank=2", "--replace", ranks=1)
        job.wait(lambda: job.commands["next"].poll() or job.events("step", host="next"), "a verdict")
        assert not job.events("step", host="next")


def test_the_tasks_of_an_array_are_refused_the_store_that_a_plain_run_has_made(tmp_path):
    said = run(*script("case_ 1; for task in 1 10; do SLURM_ARRAY_TASK_ID=$task case_ $task; done", tmp_path))
    assert sums(said) == [(1, 1)] and said.count("COSCATTER_WORLD=case@whole") == 2


def test_the_tasks_of_an_array_share_no_store_if_each_has_several_launchers(tmp_path):
    with Machines(tmp_path) as job:
        job.environment["SLURM_ARRAY_TASK_ID"] = "1"
        job.start([1, 1, 1])
        job.kill("m2")
        del job.environment["SLURM_ARRAY_TASK_ID"]
        job.launch("m2", "--first-rank=2", "--replace", ranks=1)
        job.finish()
        job.environment |= dict(SLURM_ARRAY_TASK_ID="10", COSCATTER_JOIN_TIMEOUT="5s")
        for node in 0, 2:
            job.boot(node)
            job.hear(f"m{node}", "@task-1`")


def test_a_case_whose_first_try_dies_before_its_join_does_not_resume_the_last(tmp_path):
    said = launch(2, *script("case_ 1; DIES=1 case_ 10; COSCATTER_RESTARTS=1 case_ 10", tmp_path))
    assert (sums(said), said.count(EARLIER_JOIN)) == ([(1, 2)], 2)


@pytest.mark.parametrize(
    "text",
    [
        "AGAIN=${COSCATTER_RANK#0} case_ 1",
        "export COSCATTER_WORLD=one; DIES=${COSCATTER_RANK#0} case_ 1 || case_ 1",
    ],
)
def test_a_rank_that_executes_itself_again_or_repeats_a_named_case_has_missed_none(tmp_path, text):
    assert sums(launch(2, *script(text, tmp_path))) == [(1, 2)]


def test_the_torchruns_of_two_ranks_do_not_share_a_store(tmp_path):
    def as_rank(rank):
        outer = "env", f"OMPI_COMM_WORLD_RANK={rank}", "OMPI_COMM_WORLD_SIZE=2"
        return on_own_loopback(
            *outer, *torchrun("--nproc_per_node=2"), *script(f"case_ {10**rank}", tmp_path)
        )

    said = as_rank(0) + as_rank(1)
    assert sums(said) == [(1, 2)] and "@rank-0`" in said


def test_the_mpiruns_of_two_tasks_do_not_share_a_store(mpi, tmp_path):
    def as_task(task):
        outer = "env", f"SLURM_PROCID={task}", "SLURM_STEP_NUM_TASKS=2"
        return run(*outer, mpi.launcher, "-n", 2, *script(f"case_ {10**task}", tmp_path))

    said = as_task(0) + as_task(1) + as_task(0)
    assert sums(said) == [(1, 2)] * 2 and "@rank-0`" in said


@pytest.mark.parametrize("outer", ["mpirun.mpich -n 2", "coscatter run -n 2"])
def test_the_mpiruns_of_two_real_ranks_do_not_share_a_store(mpi, tmp_path, outer):
    need(outer.split()[0])
    in_turn = f"""export TASK=${{PMI_RANK:-$COSCATTER_RANK}}; unset COSCATTER_RANK COSCATTER_SIZE PMI_FD
        until [ $TASK = 0 -o -e {tmp_path}/done ]; do sleep 0.05; done; "$@"; touch {tmp_path}/done"""
    inner = mpi.launcher, "-n", 2, *script("case_ $((1 + 9 * TASK))", tmp_path / "store")
    said = run(*outer.split(), "sh", "-c", in_turn, "-", *inner)
    assert sums(said) == [(1, 2)] and "@rank-0`" in said


@pytest.mark.parametrize("launcher", ["mpirun.openmpi", "mpirun.mpich", "coscatter run"])
@pytest.mark.parametrize("text", ["case_ 1; detached 10", "detached 1; case_ 10"])
def test_a_case_that_has_lost_its_ancestors_shares_no_store_with_another(tmp_path, launcher, text):
    need(launcher.split()[0])
    wait = f"wait_for() {{ until [ -e {tmp_path}/$1 ]; do sleep 0.05; done; }}"
    detached = f"( (wait_for go; case_ $1; touch {tmp_path}/done) & ); touch {tmp_path}/go; wait_for done"
    text = f"{wait}; detached() {{ {detached}; }}; {text}"
    said = run(*launcher.split(), "-n", 1, *script(text, tmp_path / "store"))
    assert sums(said) == [(1, 1)] and EARLIER_JOIN in said


@pytest.mark.parametrize(
    "options",
    [
        ["--replace"],
        pytest.param([], marks=pytest.mark.xfail(reason="the rank keeps the last job's command")),
    ],
)
def test_a_resumed_job_takes_a_new_disk_on_a_machine_that_it_began_with_replace(tmp_path, options):
    with Machines(tmp_path) as job:
        job.environment["SLURM_JOB_ID"] = "1"
        job.start([1, 1, 1])
        job.kill("m0", "m1", "m2")
        job.environment["SLURM_JOB_ID"] = "2"
        job.boot(0)
        job.wait(job.has_seed, "the first machine has the seed")
        job.boot(1)
        for given in ["--replace"], options:
            run("rm", "-r", tmp_path / "m2")
            steps = len(job.events("step", host="m2"))
            job.launch("m2", "--first-rank=2", *given, ranks=1)
            job.wait(
                lambda n=steps: job.commands["m2"].poll() or job.events("step", host="m2")[n:], "a verdict"
            )
            assert job.commands["m2"].poll() is None, job.said("m2")
            job.kill("m2")


@pytest.mark.xfail(reason="a run without a join looks like a case that died early")
def test_known_issue_a_case_is_tried_again_after_a_run_that_never_joins(tmp_path):
    tries = "for try in 0 1; do DIES=1 case_ 1; COSCATTER_RESTARTS=$try case_ 1; done"
    assert sums(launch(2, *script(tries, tmp_path))) == [(1, 2), (1, 2)]
