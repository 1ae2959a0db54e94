"""A script's next case gets neither the store nor the ranks of the last, under any launcher and after any takeover."""

import re
import shlex
import sys
from pathlib import Path

import pytest
from machines import Machines
from test_launchers import on_own_loopback, on_slurm, torchrun
from tools import PROGRAMS, job_in, launch, need, run

CASE = """
import os, sys, coscatter
if os.environ.get("DIES"):
    sys.exit(1)
value = int(os.environ["VALUE"])
with coscatter.join() as world:
    layout, last = coscatter.Layout.blocks(1, world.size), world.last_committed()
    result = world.open(last, layout) if last else world.scatter(layout, "sum", [0], value)
    if world.rank == 0:
        os.write(1, f"case {value} has {result.local[0]}.\\n".encode())"""
NO_ID, NO_NAME, USED_NAME = "set COSCATTER_JOB=", "COSCATTER_WORLD=main", "has used this world's name"
NO_VARIABLES = "has none of its variables"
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


def in_main(text):
    return f"export COSCATTER_WORLD=main; {text}"


def in_job(text, store):
    return f"export COSCATTER_JOB={job_in(store)}; {text}"


@pytest.mark.parametrize("ranks", [1, 2])
def test_a_loop_of_tries_does_not_give_the_second_case_the_store_of_the_first(tmp_path, ranks):
    tries = "for try in 0 1; do COSCATTER_RESTARTS=$try case_ $case && break; done"
    said = launch(ranks, *script(in_main(f"for case in 1 10; do {tries}; done"), tmp_path))
    assert (sums(said), said.count(USED_NAME)) == ([(1, ranks)], 2 * ranks)


def test_the_only_rank_of_mpirun_does_not_resume_its_last_case(mpi, tmp_path):
    said = mpi.run(1, *script(LOOP, tmp_path))
    assert sums(said) == [(1, 1)] and NO_ID in said
    said = mpi.run(1, *script(in_job(LOOP, tmp_path / "given"), tmp_path / "given"))
    assert (sums(said), said.count(NO_NAME)) == ([], 2)


def test_a_shell_on_a_terminal_that_srun_has_started_resumes_a_job_again_and_again(tmp_path):
    on_terminal = sys.executable, "-c", "import pty, sys; pty.spawn(sys.argv[1:])"
    step = "env", "SLURM_PROCID=0", "SLURM_STEP_NUM_TASKS=1"
    text = in_job("case_ 1; case_ 1 more", tmp_path)
    assert sums(run(*on_terminal, *step, *script(text, tmp_path))) == [(1, 1)] * 2


def test_under_torchrun_a_second_case_is_refused_the_store_and_a_second_launch_resumes_it(tmp_path):
    text = in_job("COSCATTER_WORLD=1 case_ 1; COSCATTER_WORLD=10 case_ 10; case_ 100", tmp_path)
    for _ in range(2):
        said = on_own_loopback(*torchrun("--nproc_per_node=2"), *script(text, tmp_path))
        assert (sums(said), said.count("belongs to the world"), said.count(NO_NAME)) == ([(1, 2)], 2, 2)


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
    assert sums(said) == [(1, 1)]
    assert [said.count(it) for it in (NO_VARIABLES, NO_ID)] == [3, 3]


@pytest.mark.parametrize("daemon", ["jsmd", "apinit", "pmi_proxy"])
def test_a_cleared_environment_is_refused_right_below_a_daemon(tmp_path, daemon):
    run("cp", "/bin/sh", tmp_path / daemon)
    said = run(tmp_path / daemon, "-c", '"$@"; true', "-", *script(f"exec {CLEARED}", tmp_path))
    assert NO_VARIABLES in said


def next_case(job):
    """The option of a job that differs from the running one in nothing but its id."""
    return f"--job={job_in(job.folder / 'next-case')}"


@pytest.mark.parametrize(
    "successor", ["nobody", "absorbers", "spare", "replacement", "restarted replacement"]
)
def test_a_lost_machines_next_case_is_refused_wherever_its_ranks_are(tmp_path, successor):
    with Machines(tmp_path) as job:
        options = ["--absorb"] if successor == "absorbers" else []
        job.start([1, 1, 1], *options)
        if successor == "spare":
            job.spare("other", ranks=1)
        job.kill("m2")
        if "replacement" in successor:
            job.launch("other", "--first-rank=2", ranks=1)
        if successor != "nobody":
            job.goes_on(lambda hosts: "m2" not in hosts)
        if "restarted" in successor:
            job.kill("m0", "m1", "other")
            job.boot(0)
            job.wait(job.has_seed, "the first machine has the seed")
            job.boot(1)
            job.launch("other", "--first-rank=2", ranks=1)
            job.goes_on()
        job.launch("next", "--first-rank=2", next_case(job), *options, ranks=1)

        def has_joined():
            return any("next" in step["hosts"] for step in job.events("step"))

        job.wait(lambda: job.commands["next"].poll() or has_joined(), "it is refused, or joins")
        assert not has_joined() and "of another job" in job.said("next")
        run("rm", "-r", tmp_path / "m2")
        job.boot(2)
        job.goes_on(lambda hosts: "m2" in hosts)


def test_a_spare_of_another_job_gets_no_ranks_and_one_with_the_id_may_differ_in_all_else(tmp_path):
    with Machines(tmp_path) as job:
        job.environment |= dict(CASE="1", SLURM_JOB_ID="1")
        job.wrapper = ["env", f"--chdir={tmp_path}"]
        job.start([1, 1, 1], store=f"{tmp_path}/{{}}")
        job.kill("m2")
        job.launch("next", "--spare", next_case(job), ranks=1)
        job.hear("next", "of another job")
        job.environment |= dict(CASE="2", SLURM_JOB_ID="2")
        job.enter = ["env", "--chdir=/", f"COSCATTER_KEY_FILE={tmp_path}/key"]
        job.spare("other", ranks=1)
        job.finish()
        assert not job.events("start", host="next")


@pytest.mark.parametrize("replaced, lost", [([2], None), ([1, 2], "m0"), ([2], "new2")])
def test_a_job_resumes_with_replacements_from_another_folder_though_a_disk_is_lost(tmp_path, replaced, lost):
    def launch_rank(rank, is_replaced):
        job.enter = ["env", "--chdir=/", f"COSCATTER_KEY_FILE={tmp_path}/key"] if is_replaced else []
        job.launch(f"new{rank}" if is_replaced else f"m{rank}", f"--first-rank={rank}", ranks=1)

    with Machines(tmp_path) as job:
        job.wrapper = ["env", f"--chdir={tmp_path}"]
        job.start([1, 1, 1], store=f"{tmp_path}/{{}}")
        for rank in replaced:
            job.kill(f"m{rank}")
            launch_rank(rank, True)
            job.goes_on()
        job.kill(*job.commands)
        if lost:
            run("rm", "-r", tmp_path / lost)
        for rank in range(3):
            launch_rank(rank, rank in replaced)
            job.wait(job.has_seed, "the first machine has the seed")
        job.finish()


def test_a_spare_whose_store_has_another_job_says_so_at_once(tmp_path):
    with Machines(tmp_path) as job:
        job.start([1, 1, 1])
        job.kill("m2")
        job.launch("m2", "--spare", next_case(job), ranks=1)
        assert job.code("m2") == 1 and f"--job {job.environment['COSCATTER_JOB']}" in job.said("m2")


def test_the_tasks_of_an_array_are_refused_the_store_that_a_plain_run_has_made(tmp_path):
    said = run(*script("case_ 1; for task in 1 10; do SLURM_ARRAY_TASK_ID=$task case_ $task; done", tmp_path))
    assert sums(said) == [(1, 1)] and said.count(NO_ID) == 2


def test_a_case_whose_first_try_dies_before_its_join_does_not_resume_the_last(tmp_path):
    text = (
        "COSCATTER_WORLD=1 case_ 1; export COSCATTER_WORLD=10; DIES=1 case_ 10; COSCATTER_RESTARTS=1 case_ 10"
    )
    said = launch(2, *script(text, tmp_path))
    assert (sums(said), said.count("belongs to the world")) == ([(1, 2)], 2)


def test_a_rank_that_repeats_a_case_which_died_before_its_join_has_missed_none(tmp_path):
    assert sums(launch(2, *script(in_main("DIES=${COSCATTER_RANK#0} case_ 1 || case_ 1"), tmp_path))) == [
        (1, 2)
    ]


def test_the_torchruns_of_two_ranks_do_not_share_a_store(tmp_path):
    def as_rank(rank):
        outer = "env", f"OMPI_COMM_WORLD_RANK={rank}", "OMPI_COMM_WORLD_SIZE=2"
        text = in_main(f"case_ {10**rank}")
        return on_own_loopback(*outer, *torchrun("--nproc_per_node=2"), *script(text, tmp_path))

    said = as_rank(0) + as_rank(1)
    assert sums(said) == [(1, 2)] and NO_ID in said


@pytest.mark.parametrize("outer", ["mpirun.mpich -n 2", "coscatter run -n 2"])
def test_the_mpiruns_of_two_real_ranks_do_not_share_a_store(mpi, tmp_path, outer):
    need(outer.split()[0])
    in_turn = f"""export TASK=${{PMI_RANK:-$COSCATTER_RANK}}; unset COSCATTER_RANK COSCATTER_SIZE PMI_FD
        until [ $TASK = 0 -o -e {tmp_path}/done ]; do sleep 0.05; done; "$@"; touch {tmp_path}/done"""
    inner = mpi.launcher, "-n", 2, *script(in_main("case_ $((1 + 9 * TASK))"), tmp_path / "store")
    said = run(*outer.split(), "sh", "-c", in_turn, "-", *inner)
    assert sums(said) == [(1, 2)] and NO_ID in said


def nested(outer, inner, store):
    in_turn = f"""export TASK=${{PMI_RANK:-$SLURM_PROCID}}
        until [ $TASK = 0 ] || rm {store}.done 2>&-; do sleep 0.05; done
        "$@"; [ $TASK = 1 ] || touch {store}.done"""
    words = "sh", "-c", in_turn, "-", *inner.split(), *script(in_main("case_ $((1 + 9 * TASK))"), store)
    return f"{outer} {shlex.join(words)}"


def test_under_slurm_the_launches_of_two_tasks_do_not_share_a_store(tmp_path):
    need("mpirun.mpich")
    mpirun, srun = "mpirun.mpich -n 2 -ppn 2", "srun -N1 -n2"
    launches = [nested(f"srun -N{nodes} -n2", mpirun, tmp_path / nodes) for nodes in "12"]
    launches += [nested(mpirun, srun, tmp_path / "b"), nested("srun -N2 -n2", srun, tmp_path / "c")]
    said = on_slurm("salloc", "-N2", "--exclusive", "env", "SLURM_OVERLAP=1", "sh", "-c", ";".join(launches))
    assert (sums(said), said.count(NO_ID)) == ([(1, 2)] * 4, 8), said


def detaching(folder: Path) -> str:
    """Defines `detached N`, which runs a case in place of a process whose parent has ended, and waits for it."""
    folder = f"{folder}/$$"
    wait = f"wait_for() {{ until [ -e {folder}-$1 ]; do sleep 0.05; done; rm {folder}-$1; }}"
    case = f'(wait_for go; VALUE=$1 exec setsid -w "$0" -c "$CASE") 2>&1 | (cat; touch {folder}-done)'
    return f"{wait}; detached() {{ ( {case} & ); touch {folder}-go; wait_for done; }}"


@pytest.mark.parametrize(
    "launcher", ["mpirun.openmpi -n 1", "mpirun.mpich -n 1", "env PMI_RANK=0 PMI_SIZE=1"]
)
@pytest.mark.parametrize("text", ["case_ 1; detached 10", "detached 1; case_ 10", "detached 1; detached 10"])
def test_a_case_that_has_lost_its_ancestors_shares_no_store_with_another(tmp_path, launcher, text):
    need(launcher.split()[0])
    said = run(*launcher.split(), *script(f"{detaching(tmp_path)}; {text}", tmp_path / "store"))
    assert sums(said) == [(1, 1)] and NO_ID in said


@pytest.mark.parametrize("launcher", ["mpirun.openmpi", "mpirun.mpich", "coscatter run"])
def test_a_script_that_passes_over_an_unnamed_case_is_refused_even_if_that_is_detached(tmp_path, launcher):
    need(launcher.split()[0])
    for case in "case_", "detached":
        text = f'{detaching(tmp_path)}; [ "$PMIX_RANK$PMI_RANK$COSCATTER_RANK" = 1 ] || {case} 1; {case} 10'
        said = run(*launcher.split(), "-n", 2, *script(text, tmp_path / "store"))
        assert sums(said) == [] and said.count("ConfigError") == 3, said


@pytest.mark.parametrize("successor", ["replacement", "absorbers"])
def test_a_job_that_has_resumed_as_another_of_the_scheduler_takes_its_machine_on_a_new_disk(
    tmp_path, successor
):
    with Machines(tmp_path) as job:
        job.environment |= dict(SLURM_JOB_ID="1", COSCATTER_WORLD="named")
        job.start([1, 1, 1], *["--absorb"] * (successor == "absorbers"))
        job.kill("m2")
        if successor == "absorbers":
            job.goes_on(lambda hosts: "m2" not in hosts)
        job.kill("m0", "m1")
        job.environment["SLURM_JOB_ID"] = "2"
        job.boot(0)
        job.wait(job.has_seed, "the first machine has the seed")
        job.boot(1)
        if successor == "replacement":
            run("rm", "-r", tmp_path / "m2")
            job.boot(2)
        job.goes_on()
        job.kill("m2")
        run("rm", "-r", tmp_path / "m2")
        job.boot(2)
        job.goes_on(lambda hosts: "m2" in hosts)


def test_a_case_is_tried_again_after_runs_that_never_join(tmp_path):
    text = "for try in 0 1 2; do DIES=1 case_ 1; COSCATTER_RESTARTS=$try case_ 1; done"
    assert sums(launch(2, *script(in_main(text), tmp_path))) == [(1, 2)] * 3


def test_each_rank_may_have_its_own_variables_and_folder_with_a_wrapper_on_only_one(tmp_path):
    wrapped = f"cd {tmp_path}; COSCATTER_WORLD=main case_ 1"
    text = f'[ $COSCATTER_RANK = 0 ] || VALUE=10 exec "$0" -c "$CASE"; {wrapped}'
    assert sums(launch(2, *script(text, tmp_path))) == [(1, 11)]


def test_a_spare_serves_ranks_that_were_started_by_hand(tmp_path):
    with Machines(tmp_path) as job:
        job.sizes, job.store = [1, 1, 1], "{}"
        job.new_job()
        for rank in range(3):
            settings = f"COSCATTER_RANK={rank}", "COSCATTER_SIZE=3", f"COSCATTER_STORE=m{rank}"
            job.spawn(f"m{rank}", "env", *settings, sys.executable, PROGRAMS / "mover.py")
        job.goes_on()
        job.spare("other", ranks=1)
