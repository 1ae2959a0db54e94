"""`coscatter run --mpi` under Open MPI, MPICH and a real Slurm, with ranks that die and machines that are lost."""

import re
from collections.abc import Iterator
from pathlib import Path

import pytest
from test_launchers import on_slurm
from tools import PROGRAMS, Mpi, build, need, run

# The MPIs have to be told the network, as the nodes have a decoy.
NET = "198.18.0.0/24"
LAUNCHERS = {
    "openmpi": f"mpirun.openmpi --mca oob_tcp_if_include {NET} --mca btl_tcp_if_include {NET} --bind-to none",
    "mpich": "mpirun.mpich -iface switch",
    "slurm": "srun --mpi=pmi2",
}
SHELL = """
    own_disks() {
        mkdir results
        for pid in /run/pretend/node*.pid; do nsenter -t $(cat $pid) -m mount -t tmpfs -o mode=700 none $PWD/results; done
    }
    holds() { until [ "$(grep -c "start $1 holds" out)" = 6 ]; do kill -0 $job || exit; sleep 0.1; done; }
    crash() {
        kill -KILL $(for node in ${1//,/ }; do ip netns pids $node; done)
        scontrol update nodename=$1 state=down reason=test
    }
    hang() { kill -STOP $(ip netns pids $1); ip link set port${1#node} down; }
    touch out
"""


@pytest.fixture(autouse=True)
def folder(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[None]:
    monkeypatch.chdir(tmp_path)
    yield
    # A story that hangs is killed before it can print this.
    if (out := tmp_path / "out").exists():
        print(out.read_text())


def program(mpi: Mpi) -> Path:
    return build(mpi.cc, PROGRAMS / "mpi_resumes.c")


def result(ranks: int) -> list[str]:
    values = range(1, ranks + 1)
    for _ in range(5):
        values = [(it * it + sum(values)) % 1000003 for it in values]
    return [str(sum(values))]


def results(said: str) -> list[str]:
    return re.findall(r"result (\d+)", said)


def steps(said: str) -> list[tuple[int, int]]:
    """Each start, and the step from which it went on."""
    return sorted(
        {(int(start), int(step)) for start, step in re.findall(r"start (\d+) rank.* after step (\d+)", said)}
    )


def places(said: str, start: int) -> str:
    """The number of each rank's node."""
    return "".join(node for _, node in sorted(re.findall(rf"start {start} rank (\d) on node(\d)", said)))


def launch(mpi: Mpi, *options: object, arguments: tuple[str, ...] = (), succeeds: bool = True) -> str:
    words = "coscatter", "run", f"--mpi={mpi.launcher}", "-n", 3, *options, "--", program(mpi), *arguments
    return run("sh", "-c", 'echo parameters | "$@"', "-", *words, succeeds=succeeds)


@pytest.mark.parametrize("arguments", [(), ("without-communicator",)], ids=["communicator", "plain"])
@pytest.mark.parametrize("store", [(), ("--store", "results")], ids=["temporary", "named"])
def test_all_ranks_start_again_with_their_input_and_resume(mpi, store, arguments):
    Path("hold-0").write_text("2")
    Path("hold-1").write_text("0")
    said = launch(mpi, "--max-restarts", 2, *store, arguments=arguments)
    assert (steps(said), results(said)) == ([(0, 0), (1, 1), (2, 2)], result(3)), said
    assert said.count("input parameters") == 3 and "to resume" not in said.lower()


def test_no_start_is_made_beyond_max_restarts_and_only_the_printed_id_resumes(mpi):
    Path("hold-0").write_text("1")
    Path("hold-1").write_text("1")
    said = launch(mpi, "--max-restarts", 1, "--store", "results", succeeds=False)
    assert steps(said) == [(0, 0), (1, 1)] and "--max-restarts is 1" in said
    [job] = re.findall(r"run it with --job (\w+)", said)
    refused = launch(mpi, "--max-restarts", 1, "--store", "results", succeeds=False)
    assert steps(refused) == [] and f"COSCATTER_JOB={job}" in refused
    said = launch(mpi, "--job", job, "--store", "results")
    assert (steps(said), results(said)) == ([(0, 2)], result(3))


def test_the_printed_command_resumes_from_the_temporary_store(mpi):
    Path("hold-0").write_text("1")
    _, command = launch(mpi, succeeds=False).split("To resume:")
    said = run("sh", "-c", command)
    assert (steps(said), results(said)) == ([(0, 1)], result(3))


def test_a_restart_on_a_deleted_store_does_not_begin_again(mpi):
    Path("hold-0").write_text("1")
    clears = "sh", "-c", '[ $COSCATTER_RESTARTS = 0 ] || rm -rf results/*-*; sleep 1; exec "$0"', program(mpi)
    options = f"--mpi={mpi.launcher}", "-n", 3, "--max-restarts", 1, "--store", "results"
    said = run("coscatter", "run", *options, "--", *clears, succeeds=False)
    assert steps(said) == [(0, 0)] and "begins only once" in said


@pytest.mark.parametrize(
    "store, second", [((), "begins"), (("--store", "results"), "is refused")], ids=["temporary", "named"]
)
def test_a_second_case_of_one_start_does_not_resume_the_first(mpi, store, second):
    words = "-n", 2, *store, "--", build(mpi.cc, PROGRAMS / "mpi_two_cases.c")
    said = run("coscatter", "run", f"--mpi={mpi.launcher}", *words)
    assert "case 0 begins" in said and f"case 1 {second}" in said, said


def test_open_mpi_starts_the_program_only_once_the_heartbeats_run():
    Path("launcher").write_text("""
        case "$*" in *coscatter-beat*) sleep 1; touch watched;; *mpi_resumes*) [ -e watched ] || exit 9;; esac
        exec mpirun.openmpi "$@"
    """)
    options = "--mpi=sh launcher", "-n", 3, "--machines", "localhost", "--store", "results"
    said = run("env", "COSCATTER_TIMEOUT=60s", "coscatter", "run", *options, "--", program(Mpi("openmpi")))
    assert results(said) == result(3), said


@pytest.mark.parametrize("signal", ["TERM", "KILL"])
def test_a_signal_ends_all_ranks_and_leads_to_no_restart(mpi, signal):
    need("pgrep")
    story = f"""
        touch hold-0 out
        coscatter run --mpi={mpi.launcher} -n 3 --max-restarts 3 --store results -- {program(mpi)} $PWD >out 2>&1 &
        until [ $(grep -c holds out) = 3 ]; do sleep 0.1; done
        kill -{signal} $!; wait $!; code=$?
        while pgrep -f "resumes.c-{mpi.cc} $PWD\\$" >/dev/null; do sleep 0.1; done
        cat out; exit $code"""
    said = run("bash", "-c", story, succeeds=False)
    assert steps(said) == [(0, 0)] and "restart 1" not in said


@pytest.mark.parametrize(
    "options, cure",
    [
        ("--mpi=no-such-launcher", "--mpi=COMMAND"),
        ("--mpi=echo --machines a,b --store s", "give it its own option"),
        ("--mpi=mpirun.mpich --machines a,b", "needs --store"),
        ("--mpi=mpirun.mpich --machines a,b,a --store s", "twice"),
        ("--mpi=mpirun.mpich --machines a:2,b:2 --store s", "plain names"),
        ("--mpi=mpirun.mpich --machines a,b,c --spares 1 --store s", "three other machines"),
        ("--mpi --nodes 2 --node 0", "cannot be used with"),
        ("--spares 1", "--mpi"),
    ],
)
def test_options_that_cannot_work_are_refused_before_anything_starts(options, cure):
    need("mpirun.mpich")
    assert cure in run(
        "coscatter", "run", "-n", 4, *options.split(), "--", "touch", "started", succeeds=False
    )
    assert list(Path().iterdir()) == []


def on_nodes(launcher: str, nodes: int, options: str, before: str, story: str, succeeds: bool = True) -> str:
    """Runs six ranks in an allocation. The launcher is on the login node."""
    mpi = Mpi("openmpi" if launcher == "openmpi" else "mpich")
    command = f"coscatter run --mpi='{LAUNCHERS[launcher]}' -n 6 --store results {options} -- {program(mpi)}"
    script = f"""{SHELL}
        {before}
        UCX_NET_DEVICES=link0 salloc --no-kill --exclusive --nodes={nodes} {command} >out 2>&1 & job=$!
        trap 'cat out' EXIT
        {story}
        wait $job"""
    return on_slurm("bash", "-c", script, nodes=nodes, succeeds=succeeds)


@pytest.mark.parametrize("launcher", LAUNCHERS)
def test_spares_take_over_from_a_node_that_crashes_and_from_rank_0s_that_hangs(launcher):
    story = "holds 0; crash node2; holds 1; hang node1"
    said = on_nodes(launcher, 5, "--spares 2 --max-restarts 2", "own_disks; touch hold-0 hold-1", story)
    assert (steps(said), results(said)) == ([(0, 0), (1, 1), (2, 2)], result(6)), said
    # Under Slurm, the MPIs' own launchers sort the nodes.
    expected = ["112233", "114433", "554433"] if launcher == "slurm" else ["112233", "113344", "334455"]
    assert [places(said, start) for start in range(3)] == expected, said
    assert "--machines node5,node4,node3,node2,node1 --spares 2" in said


@pytest.mark.parametrize("launcher", LAUNCHERS)
def test_without_a_spare_the_other_nodes_share_the_ranks_of_a_lost_one(launcher):
    said = on_nodes(launcher, 3, "--max-restarts 1", "own_disks; touch hold-0", "holds 0; crash node1")
    assert (steps(said), results(said), places(said, 1)) == ([(0, 0), (1, 1)], result(6), "222333"), said


@pytest.mark.parametrize("launcher", LAUNCHERS)
def test_a_job_begins_though_its_first_node_is_down_from_the_start(launcher):
    said = on_nodes(launcher, 4, "--spares 1", "own_disks; hang node1", "")
    assert (steps(said), results(said), set(places(said, 0))) == ([(0, 0)], result(6), set("234")), said


def test_a_spare_takes_over_from_a_node_that_hangs_with_its_locks_on_the_shared_store():
    said = on_nodes("openmpi", 4, "--spares 1 --max-restarts 1", "touch hold-0", "holds 0; hang node3")
    assert (steps(said), results(said), places(said, 1)) == ([(0, 0), (1, 1)], result(6), "112244"), said


def test_a_node_that_hangs_ends_a_job_that_has_no_restart_left():
    said = on_nodes("mpich", 3, "", "touch hold-0", "holds 0; hang node2", succeeds=False)
    assert "node2 fell silent, and --max-restarts is 0" in said and steps(said) == [(0, 0)]


def test_a_job_that_has_lost_both_copies_of_a_block_stops_and_does_not_begin_again():
    story = "holds 0; crash node2,node3"
    said = on_nodes(
        "slurm", 5, "--spares 2 --max-restarts 1", "own_disks; touch hold-0", story, succeeds=False
    )
    assert steps(said) == [(0, 0)] and "are lost or old" in said, said


@pytest.mark.parametrize("launcher", ["openmpi", "slurm"])
def test_a_batch_script_with_several_tasks_on_a_node_outlives_another_node(launcher):
    mpi = Mpi("openmpi" if launcher == "openmpi" else "mpich")
    options = f"--mpi='{LAUNCHERS[launcher]}' -n 6 --spares 1 --max-restarts 1 --store results"
    Path("job").write_text(f"""#!/bin/sh
        UCX_NET_DEVICES=link0 coscatter run {options} -- {program(mpi)}
        echo "the script has ended with $?"
    """)
    # Only the launcher's end says that every rank's lines are there. `sbatch` takes long to notice it.
    story = f"""{SHELL}
        own_disks; touch hold-0
        sbatch --wait --no-kill --nodes=4 --ntasks-per-node=2 -o out job & job=$!
        trap 'cat out' EXIT
        holds 0; crash node3
        while kill -0 $job && ! grep -q 'the script has ended' out; do sleep 0.1; done"""
    said = on_slurm("bash", "-c", story, nodes=4)
    assert "the script has ended with 0" in said, said
    assert (steps(said), results(said), places(said, 1)) == ([(0, 0), (1, 1)], result(6), "112244"), said


LOGIN = """#!/bin/sh
# Stands for ssh, which passes on no variable. It fails for a node whose daemon is dead.
# In /tmp, Open MPI would name its folders as it does in any other such cluster.
while [ "${1#-}" != "$1" ]; do shift; done
pid=$(cat /run/pretend/$1.pid); shift
exec env -i PATH=/usr/bin:/bin TMPDIR=${0%/*} UCX_NET_DEVICES=link0 \\
    nsenter -t $pid --net --uts --mount sh -c "$*"
"""


@pytest.mark.parametrize(
    "mpi_name, by_login", [("openmpi", "--mca plm_rsh_agent"), ("mpich", "-launcher-exec")]
)
def test_named_machines_without_a_scheduler_get_the_settings_and_keep_their_ranks(mpi_name, by_login):
    Path("login").write_text(LOGIN)
    Path("login").chmod(0o755)
    launcher = f"{LAUNCHERS[mpi_name]} {by_login} {Path.cwd()}/login"
    options = "-n 6 --machines node3,node1,node2,node4 --spares 1 --max-restarts 1 --store results"
    story = f"""{SHELL}
        own_disks; touch hold-0
        coscatter run --mpi='{launcher}' {options} -- {program(Mpi(mpi_name))} >out 2>&1 & job=$!
        trap 'cat out' EXIT
        holds 0; crash node3
        wait $job"""
    said = on_slurm("bash", "-c", story, nodes=4)
    assert (steps(said), results(said)) == ([(0, 0), (1, 1)], result(6)), said
    assert [places(said, start) for start in range(2)] == ["331122", "441122"], said
