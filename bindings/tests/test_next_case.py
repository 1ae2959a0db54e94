"""A script's next case gets neither the store nor the ranks of the last, under any launcher and after any takeover."""

import re
import shlex
import subprocess
import sys
from pathlib import Path

import pytest
from machines import Machines
from test_launchers import on_own_loopback, on_slurm, torchrun
from tools import PROGRAMS, launch, need, run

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


class KnownIssueError(Exception):
    """The very bug that a test is about. No other failure is expected of it."""


def known_issue(page: str) -> pytest.MarkDecorator:
    return pytest.mark.xfail(reason=f"journal/{page}.md", raises=KnownIssueError, strict=True)


def show_known_issue(*, is_seen: bool) -> None:
    if is_seen:
        raise KnownIssueError


def first_verdict(text, store, *before):
    """The first sum of two ranks, or their first warning that they wait for each other."""
    pipes = dict(stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    with subprocess.Popen(
        ["coscatter", "run", "-n2", *before, *script(text, store)], text=True, **pipes
    ) as job:
        verdict = next(line for line in job.stdout if sums(line) or "another world" in line)
        job.terminate()
    return verdict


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
            job.launch("other", "--first-rank=2", ranks=1)
            job.launch("other", "--first-rank=2", way_in := job.way_in("other"), ranks=1)
        job.goes_on(lambda hosts: "m2" not in hosts)
        if "restarted" in successor:
            job.kill("m0", "m1", "other")
            job.boot(0)
            job.wait(job.has_seed, "the first machine has the seed")
            job.boot(1)
            job.launch("other", "--first-rank=2", way_in, ranks=1)
            job.goes_on()
        job.launch("next", "--first-rank=2", *options, ranks=1)

        def has_joined():
            return any("next" in step["hosts"] for step in job.events("step"))

        job.wait(lambda: job.commands["next"].poll() or has_joined(), "it is refused, or joins")
        assert not has_joined() and "--replace" in job.said("next")
        run("rm", "-r", tmp_path / "m2")
        job.boot(2)
        job.goes_on(lambda hosts: "m2" in hosts)


def test_a_replacement_joins_only_the_job_that_it_names(tmp_path):
    with Machines(tmp_path) as job:
        option = "--replace"
        for case in "12":
            job.start([1, 1, 1], store=case + "/{}")
            job.kill("m2")
            job.launch(f"next{case}", "--first-rank=2", option, ranks=1)
            job.launch(f"next{case}", "--first-rank=2", option := job.way_in(f"next{case}"), ranks=1)
            job.finish()
            job.events()
            job.seen.clear()


def test_without_a_store_a_lost_machines_next_case_is_known_by_its_variables(tmp_path):
    with Machines(tmp_path) as job:
        job.environment["CASE"] = "1"
        job.start([2, 2], store=None)
        job.kill("m1")
        job.environment["CASE"] = "2"
        job.launch("next", "--first-rank=2")
        job.way_in("next")
        job.environment |= dict(CASE="1", SSH_TTY="/dev/pts/9")
        job.boot(1)
        job.finish()


def test_a_replacement_that_names_the_job_may_run_in_another_folder(tmp_path):
    with Machines(tmp_path) as job:
        job.wrapper = ["env", f"--chdir={tmp_path}"]
        job.start([1, 1, 1], store=f"{tmp_path}/{{}}")
        job.enter = ["env", "--chdir=/", f"COSCATTER_KEY_FILE={tmp_path}/key"]
        job.kill("m0")
        job.launch("new", "--first-rank=0", ranks=1)
        job.launch("new", "--first-rank=0", way_in := job.way_in("new"), ranks=1)
        job.goes_on()
        job.kill("new", "m1", "m2")
        job.launch("new", "--first-rank=0", way_in, ranks=1)
        job.enter = []
        job.boot(1)
        job.boot(2)
        job.finish()


@known_issue("bug-spare-of-the-next-case")
def test_known_issue_a_next_case_that_differs_only_in_a_file_is_refused(tmp_path):
    with Machines(tmp_path) as job:
        job.start([1, 1, 1])
        job.kill("m2")
        (tmp_path / "input").write_text("other parameters")
        job.launch("next", "--spare", ranks=1)
        job.wait(lambda: job.commands["next"].poll() or job.events("step", host="next"), "a verdict")
        show_known_issue(is_seen=bool(job.events("step", host="next")))
        job.way_in("next")


def test_the_name_of_a_world_serves_a_replacement_and_a_spare_in_place_of_the_id(tmp_path):
    with Machines(tmp_path) as job:
        job.environment["COSCATTER_WORLD"] = "first"
        job.start([1, 1, 1])
        job.environment["SESSION"] = "another"
        for lost, name, options in (
            ("m2", "new", ["--first-rank=2", "--replace"]),
            ("m1", "spare", ["--spare"]),
        ):
            job.kill(lost)
            job.launch(name, *options, ranks=1)
            job.goes_on(lambda hosts, name=name: name in hosts)


@pytest.mark.parametrize("difference", ["variable CASE", "variable FINE", "lacks", "store", "scheduler"])
def test_a_spare_that_may_be_of_another_case_is_refused_until_it_names_the_job(tmp_path, difference):
    changes = {
        "variable CASE": dict(CASE="2"),
        "variable FINE": dict(FINE="1"),
        "lacks": dict(CASE=""),
        "scheduler": dict(SLURM_JOB_ID="2"),
    }
    with Machines(tmp_path) as job:
        job.environment |= dict(CASE="1", SLURM_JOB_ID="1")
        job.start([1, 1, 1], store="1/{}")
        job.environment |= changes.get(difference, {})
        job.store = "2/{}" if difference == "store" else job.store
        job.kill("m2")
        job.launch("next", "--spare", ranks=1)
        option = job.way_in("next")
        assert difference in job.said("next")
        job.spare("next", option, ranks=1)
        job.finish()


def test_a_spare_may_differ_where_the_jobs_machines_do(tmp_path):
    with Machines(tmp_path) as job:
        job.enter = ["sh", "-c", 'SCRATCH=/$COSCATTER_HOST exec "$@"', "-"]
        job.start([1, 1, 1])
        job.environment["SSH_TTY"] = "/dev/pts/9"
        job.kill("m2")
        job.spare("other", ranks=1)
        job.finish()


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


def nested(outer, inner, store):
    in_turn = f"""export TASK=${{PMI_RANK:-$SLURM_PROCID}}
        until [ $TASK = 0 ] || rm {store}.done 2>&-; do sleep 0.05; done
        "$@"; [ $TASK = 1 ] || touch {store}.done"""
    words = "sh", "-c", in_turn, "-", *inner.split(), *script("case_ $((1 + 9 * TASK))", store)
    return f"{outer} {shlex.join(words)}"


def in_allocation(*launches):
    return on_slurm("salloc", "-N2", "--exclusive", "env", "SLURM_OVERLAP=1", "sh", "-c", ";".join(launches))


def test_under_slurm_only_the_launches_of_tasks_are_parts(tmp_path):
    need("mpirun.mpich")

    mpirun, srun = "mpirun.mpich -n 2 -ppn 2", "srun -N1 -n2"
    launches = [f"{it} {shlex.join(script('case_ 1', tmp_path / 'plain'))}" for it in (srun, mpirun)]
    launches += [nested(f"srun -N{nodes} -n2", mpirun, tmp_path / nodes) for nodes in "12"]
    launches += [nested(mpirun, srun, tmp_path / "b")]
    said = in_allocation(*launches)
    assert (sums(said), said.count("belongs to the world")) == ([(1, 2)] * 5, 6), said


@known_issue("bug-inner-launches-share-a-store")
def test_known_issue_the_sruns_of_two_tasks_do_not_share_a_store(tmp_path):
    said = in_allocation(nested("srun -N2 -n2", "srun -N1 -n2", tmp_path / "store"))
    show_known_issue(is_seen=sums(said) == [(1, 2), (10, 2)])
    assert sums(said) == [(1, 2)]


def detaching(folder: Path) -> str:
    """Defines `detached N`, which runs a case once its parent has ended, and waits for it."""
    wait = f"wait_for() {{ until [ -e {folder}/$1 ]; do sleep 0.05; done; rm {folder}/$1; }}"
    detached = f"( (wait_for go; case_ $1; touch {folder}/done) & ); touch {folder}/go; wait_for done"
    return f"{wait}; detached() {{ {detached}; }}"


@pytest.mark.parametrize("launcher", ["mpirun.openmpi", "mpirun.mpich", "coscatter run"])
@pytest.mark.parametrize("text", ["case_ 1; detached 10", "detached 1; case_ 10"])
def test_a_case_that_has_lost_its_ancestors_shares_no_store_with_another(tmp_path, launcher, text):
    need(launcher.split()[0])
    said = run(*launcher.split(), "-n", 1, *script(f"{detaching(tmp_path)}; {text}", tmp_path / "store"))
    assert sums(said) == [(1, 1)] and EARLIER_JOIN in said


@pytest.mark.parametrize(
    "successor, world",
    [
        ("replacement", ""),
        ("absorbers", ""),
        pytest.param("absorbers", "named", marks=known_issue("bug-resumed-job-refuses-own-machine")),
    ],
)
def test_a_job_that_has_resumed_as_another_of_the_scheduler_takes_its_machine_on_a_new_disk(
    tmp_path, successor, world
):
    with Machines(tmp_path) as job:
        job.environment |= dict(SLURM_JOB_ID="1", COSCATTER_WORLD=world)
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
            job.launch("m2", "--first-rank=2", "--replace", ranks=1)
        job.goes_on()
        job.kill("m2")
        run("rm", "-r", tmp_path / "m2")
        steps = len(job.events("step", host="m2"))
        job.boot(2)
        job.wait(lambda: job.commands["m2"].poll() or job.events("step", host="m2")[steps:], "a verdict")
        show_known_issue(is_seen="--replace" in job.said("m2"))
        assert job.commands["m2"].poll() is None, job.said("m2")


@pytest.mark.parametrize(
    "before, between, tries", [("true", "DIES=1 case_ 1", 2), ("DIES=1 case_ 1", "true", 19)]
)
def test_a_case_is_tried_again_after_a_run_that_never_joins(tmp_path, before, between, tries):
    text = f"{before}; for try in $(seq 0 {tries - 1}); do {between}; COSCATTER_RESTARTS=$try case_ 1; done"
    assert sums(launch(2, *script(text, tmp_path))) == [(1, 2)] * tries


@pytest.mark.parametrize(
    "second", ["case_ 10", "COSCATTER_RESTARTS=1 case_ 10", 'VALUE=10 exec "$0" -c "$CASE"']
)
def test_a_rank_whose_script_passes_over_its_very_first_case_is_not_summed_with_the_others(tmp_path, second):
    text = f"if [ $COSCATTER_RANK = 0 ]; then case_ 1; else {second}; fi"
    assert "have set other variables" in first_verdict(text, tmp_path)


@known_issue("bug-ranks-that-never-meet")
def test_known_issue_ranks_meet_that_change_folder_with_a_wrapper_on_only_some(tmp_path):
    text = f'cd {tmp_path}; [ $COSCATTER_RANK = 0 ] || VALUE=1 exec "$0" -c "$CASE"; case_ 1'
    verdict = first_verdict(text, tmp_path)
    show_known_issue(is_seen="theirs has another name" in verdict)
    assert sums(verdict) == [(1, 2)]


@pytest.mark.parametrize(
    "wrapper",
    [
        "CUDA_VISIBLE_DEVICES=$COSCATTER_RANK",
        "PERF_BUILDID_DIR=$$ PREFIX=$$ DEBUGINFOD_URLS=$$",
        "COSCATTER_WORLD=one SEED=$COSCATTER_RANK",
    ],
)
def test_a_wrapper_may_place_each_rank_and_in_a_named_world_set_anything(tmp_path, wrapper):
    assert sums(launch(2, *script(f"export {wrapper}; case_ 1", tmp_path))) == [(1, 2)]


def test_ranks_with_the_same_variables_meet_though_only_one_script_executes_the_program(tmp_path):
    text = '[ $COSCATTER_RANK = 0 ] || VALUE=1 exec "$0" -c "$CASE"; case_ 1'
    assert sums(launch(2, *script(text, tmp_path))) == [(1, 2)]


def test_ranks_meet_though_one_had_the_wrappers_variable_before(tmp_path):
    machine = "sh", "-c", '[ $COSCATTER_RANK = 1 ] || export VALUE=1 SESSION=login; exec "$@"', "-"
    assert sums(first_verdict("case_ 1", tmp_path, *machine)) == [(1, 2)]


def test_a_variable_that_a_script_unsets_tells_its_cases_apart(tmp_path):
    text = "[ $COSCATTER_RANK = 0 ] || unset FINE; case_ 1"
    assert "have set other variables" in first_verdict(text, tmp_path, "env", "FINE=1")


def test_the_notes_of_a_run_do_not_follow_from_its_command_and_variables(tmp_path):
    command = script(
        "DIES=1 case_ 1; ls /dev/shm/coscatter-id-*-$(stat -Lc%i /proc/self/ns/pid)-$$-runs-*", tmp_path
    )
    first, second = ({line[-16:] for line in launch(1, *command).splitlines()} for _ in range(2))
    assert (len(first), len(first & second)) == (4, 1), "only the count of all runs, which has no variables"


def test_a_spare_serves_ranks_that_were_started_by_hand(tmp_path):
    with Machines(tmp_path) as job:
        job.sizes, job.store = [1, 1, 1], "{}"
        for rank in range(3):
            settings = f"COSCATTER_RANK={rank}", "COSCATTER_SIZE=3", f"COSCATTER_STORE=m{rank}"
            job.spawn(f"m{rank}", "env", *settings, sys.executable, PROGRAMS / "mover.py")
        job.goes_on()
        job.spare("other", ranks=1)


def test_the_id_of_an_earlier_job_waives_nothing(tmp_path):
    options = "--nodes=1", "--node=0", "--replace=1234"
    assert "have set other variables" in first_verdict("case_ 1$COSCATTER_RANK", tmp_path, *options)


def test_a_users_own_error_file_does_not_make_two_launches_one(tmp_path):
    rank = "env", "RANK=0", "WORLD_SIZE=2", "MASTER_ADDR=localhost", "TORCHELASTIC_ERROR_FILE=errors.json"
    command = script("COSCATTER_RANK=0 COSCATTER_SIZE=1 case_ 1", tmp_path)
    assert sums(run(*rank, *command) + run(*rank, *command)) == [(1, 1)] * 2


@known_issue("bug-variable-of-the-last-command")
def test_known_issue_under_mpirun_a_variable_of_only_the_last_command_tells_its_case_apart(tmp_path):
    need("mpirun.openmpi")
    text = '[ $PMIX_RANK = 1 ] || { case_ 1; exit; }; VALUE=10 exec "$0" -c "$CASE"'
    said = run("mpirun.openmpi", "-n", 2, "env", "VALUE=1", *script(text, tmp_path))
    show_known_issue(is_seen=sums(said) == [(1, 11)])
    assert "have set other variables" in said


@pytest.mark.parametrize(
    "first, last",
    [
        ("case_ 1", 'VALUE=10 exec "$0" -c "$CASE"'),
        ("case_ 1", 'exec env -u FINE "$0" -c "$CASE"'),
        ('timeout 100 "$0" -c "$CASE"', 'VALUE=10 exec timeout 100 "$0" -c "$CASE"'),
        ("case_ 1", 'VALUE=10 exec timeout 100 "$0" -c "$CASE"'),
    ],
)
def test_a_variable_of_only_the_last_command_tells_its_case_apart(tmp_path, monkeypatch, first, last):
    monkeypatch.setenv("FINE", "1")
    text = f"[ $COSCATTER_RANK = 1 ] || {first}; {last}"
    assert "have set other variables" in first_verdict(text, tmp_path, "env", "VALUE=1")


@pytest.mark.parametrize("wrapper", ["", "timeout 100"])
def test_each_rank_may_have_its_own_variables_if_all_scripts_execute_their_command(tmp_path, wrapper):
    text = f'VALUE=1$COSCATTER_RANK exec {wrapper} "$0" -c "$CASE"'
    assert sums(launch(2, *script(text, tmp_path))) == [(10, 21)]


def with_a_tool_on_rank_0(tool: str, variables: str) -> str:
    return f'[ $COSCATTER_RANK = 1 ] || exec {tool} "$0" -c "$CASE"; {variables} exec "$0" -c "$CASE"'


@pytest.mark.parametrize("variables, total", [("VALUE=10", 11), ("QUIET=1", 2)])
def test_each_rank_may_have_its_own_variables_with_a_tool_on_only_one(tmp_path, variables, total):
    text = with_a_tool_on_rank_0("timeout 100", variables)
    assert sums(first_verdict(text, tmp_path, "env", "VALUE=1")) == [(1, total)]


UNKNOWN_TOOL = """sh -c '"$@"; true' -"""


@known_issue("bug-own-variables-under-a-tool")
def test_known_issue_each_rank_may_have_its_own_variables_with_an_unknown_tool_on_only_one(tmp_path):
    verdict = first_verdict(with_a_tool_on_rank_0(UNKNOWN_TOOL, "VALUE=10"), tmp_path, "env", "VALUE=1")
    show_known_issue(is_seen="have set other variables" in verdict)
    assert sums(verdict) == [(1, 11)]


@known_issue("bug-variable-of-the-last-command")
def test_known_issue_a_variable_of_a_last_command_under_an_unknown_tool_tells_its_case_apart(tmp_path):
    text = f'[ $COSCATTER_RANK = 1 ] || case_ 1; VALUE=10 exec {UNKNOWN_TOOL} "$0" -c "$CASE"'
    verdict = first_verdict(text, tmp_path, "env", "VALUE=1")
    show_known_issue(is_seen=sums(verdict) == [(1, 11)])
    assert "have set other variables" in verdict


def without_an_id(text: str, folder: Path, *launcher: str) -> str:
    return run(*launcher, "env", "PMI_RANK=0", "PMI_SIZE=1", *script(text, folder / "store"))


@pytest.mark.parametrize(
    "launcher", [(), ("bash", "-c", 'set -m; "$@" & wait', "-")], ids=["session", "group"]
)
@pytest.mark.parametrize("text", ["case_ 1; detached 10", "detached 1; case_ 10", "detached 1; detached 10"])
def test_a_detached_case_shares_no_store_under_a_launcher_without_an_id(tmp_path, launcher, text):
    said = without_an_id(f"{detaching(tmp_path)}; {text}", tmp_path, *launcher)
    assert sums(said) == [(1, 1)] and EARLIER_JOIN in said
    assert sums(without_an_id(f"{detaching(tmp_path)}; detached 1", tmp_path, *launcher)) == [(1, 1)]


def test_the_first_command_of_a_pipeline_is_not_taken_for_the_script(tmp_path):
    cases = """set -m; for value in 1 10; do yes | VALUE=$value "$0" -c "$CASE"; done; true"""
    rank = "env", "PMI_RANK=0", "PMI_SIZE=1", f"CASE={CASE}", f"COSCATTER_STORE={tmp_path}"
    said = run("sh", "-c", '"$@"; true', "-", *rank, "bash", "-c", cases, sys.executable)
    assert sums(said) == [(1, 1)] and EARLIER_JOIN in said


def test_a_detached_case_shares_no_store_under_mpich_with_its_socket_closed(tmp_path):
    need("mpirun.mpich")
    text = f"{detaching(tmp_path)}; case_ 1; unset PMI_FD; detached 10"
    said = run("mpirun.mpich", "-n", 1, *script(text, tmp_path / "store"))
    assert sums(said) == [(1, 1)] and EARLIER_JOIN in said


def test_ranks_that_one_shell_starts_in_the_background_resume_again_and_again(tmp_path):
    start = "PMI_RANK=0 PMI_SIZE=1 detached 1"
    text = f"{detaching(tmp_path)}; {start}; {start}"
    assert sums(run(*script(text, tmp_path / "store"))) == [(1, 1)] * 2


@known_issue("bug-detached-case-resumes-the-last")
def test_known_issue_a_case_in_its_own_session_shares_no_store_under_a_launcher_without_an_id(tmp_path):
    case = 'case_() { VALUE=$1 setsid -w "$0" -c "$CASE"; }'
    said = without_an_id(f"{detaching(tmp_path)}; case_ 1; {case}; detached 10", tmp_path)
    show_known_issue(is_seen=sums(said) == [(1, 1), (10, 1)])
    assert sums(said) == [(1, 1)] and EARLIER_JOIN in said


@known_issue("bug-check-run-stops-retries")
def test_known_issue_a_case_is_tried_again_after_a_check_with_its_very_variables(tmp_path):
    reads = "CASE=\"import coscatter\nif input() == 'check': raise SystemExit$CASE\""
    tries = "for try in 0 1; do echo check | case_ 1; echo join | COSCATTER_RESTARTS=$try case_ 1; done"
    said = launch(1, *script(f"{reads}; {tries}", tmp_path))
    show_known_issue(is_seen=sums(said) == [(1, 1)] and EARLIER_JOIN in said)
    assert sums(said) == [(1, 1)] * 2


@known_issue("bug-first-join-of-unnamed-cases")
def test_known_issue_cases_of_one_name_stay_apart_if_the_first_dies_before_its_join(tmp_path):
    text = "export COSCATTER_WORLD=one; DIES=${COSCATTER_RANK#0} case_ 1; case_ 10"
    verdict = first_verdict(text, tmp_path)
    show_known_issue(is_seen=sums(verdict) == [(1, 11)])
    assert "another world" in verdict
