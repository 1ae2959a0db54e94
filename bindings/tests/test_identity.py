"""A process that can't show which world or store is its own is refused, in each language."""

import subprocess
import sys

import pytest
from tools import DEPOSIT, Mpi, build, launch, leave_out, need, run

# Each rank adds its case's value in each of two steps. It resumes from the last commit.
COUNTER = """if True:
    import os, coscatter
    def count(world, value, last_step=2):
        layout, last = coscatter.Layout.blocks(1, world.size), world.last_committed()
        total = world.open(last, layout).read([0])[0] if last else 0
        for step in range(last.tag + 1 if last else 1, last_step + 1):
            total = world.scatter(layout, "sum", [0], [value + total * (world.rank == 0)], tag=step).read([0])[0]
        if world.rank == 0:
            os.write(1, f"case {value} has {total}\\n".encode())
"""
# Open MPI's singletons race for one temporary folder.
OWN_FOLDER = "sh", "-c", 'export TMPDIR=$(mktemp -d); "$@"; true', "-"
REFUSAL = "MPI takes this one for the only one"


@pytest.fixture
def open_mpi():
    mpi = Mpi("openmpi")
    need(mpi.launcher)
    return mpi


def assert_refused_until_alone(*program):
    assert launch(2, *OWN_FOLDER, *program).count(REFUSAL) == 2
    launch(2, "sh", "-c", 'TMPDIR=$(mktemp -d) COSCATTER_RANK=0 COSCATTER_SIZE=1 "$@"', "-", *program)


def test_c_does_not_sum_alone_under_a_launcher_that_mpi_does_not_know(mpi):
    assert_refused_until_alone(build(mpi.cxx, DEPOSIT / "deposit.cpp"))


def test_fortran_does_not_sum_alone_under_a_launcher_that_mpi_does_not_know(mpi, tmp_path):
    source = tmp_path / "whole.f90"
    source.write_text("""
        use mpi
        use coscatter
        type(coscatter_world) :: world
        integer :: error
        call MPI_Init(error)
        call coscatter_join(MPI_COMM_WORLD, world)
        call coscatter_close(world)
        call MPI_Finalize(error)
        end""")
    assert_refused_until_alone(build(mpi.fortran, source))


def test_python_does_not_sum_alone_under_a_launcher_that_mpi_does_not_know(open_mpi):
    script = "from mpi4py import MPI; import coscatter; coscatter.join(MPI.COMM_{}).close()"
    assert_refused_until_alone(sys.executable, "-c", script.format("WORLD"))
    open_mpi.run(2, sys.executable, "-c", script.format("SELF"))


def test_two_halves_of_a_communicator_do_not_share_a_store(open_mpi, tmp_path):
    script = f"""{COUNTER}
    from mpi4py import MPI
    half = MPI.COMM_WORLD.rank // 2
    comm = MPI.COMM_WORLD.Split(half)
    for turn in 0, 1:
        try:
            if turn == half:
                with coscatter.join(comm, store={str(tmp_path)!r}) as world:
                    count(world, 10**half)
        except coscatter.Error as error:
            os.write(1, f"{{error}}\\n".encode())
        MPI.COMM_WORLD.Barrier()
    """
    output = open_mpi.run(4, sys.executable, "-c", script)
    assert "case 1 has 4" in output and "case 10" not in output and output.count("belongs to the world") == 2


def test_a_communicators_world_does_not_resume_the_crashed_case_before_it(open_mpi):
    script = f"""{COUNTER}
    import sys
    from mpi4py import MPI
    world, value = coscatter.join(MPI.COMM_WORLD), int(sys.argv[1])
    count(world, value, 1 if value == 1 else 2)
    MPI.COMM_WORLD.Barrier()
    """
    cases = f'for value in 1 10; do {open_mpi.launcher} -n 2 "$@" $value; done'
    assert "case 10 has 40" in launch(1, "sh", "-c", cases, "-", sys.executable, "-c", script)


def test_a_subprocess_of_a_rank_that_has_joined_is_alone_without_the_launchers_variables():
    script = """if True:
        import coscatter, os, subprocess, sys
        with coscatter.join():
            tool = [sys.executable, "-c", "import coscatter; print('size', coscatter.join().size)"]
            subprocess.run(tool, env={"PYTHONPATH": os.environ.get("PYTHONPATH", "")}, check=True)
    """
    assert launch(2, sys.executable, "-c", script).count("size 1") == 2


@pytest.mark.parametrize("path", ["/dev/stdin", "/dev/fd/0", "/proc/self/fd/0"])
def test_programs_that_come_by_a_descriptor_do_not_resume_each_other(tmp_path, path):
    (tmp_path / "code").write_text(f"{COUNTER}\n    count(coscatter.join(store={str(tmp_path)!r}), 1)")
    start = "sh", "-c", f'"$0" {path} <{tmp_path}/code', sys.executable
    run(*start)
    assert "COSCATTER_JOB=unnamed" in run(*start, succeeds=False)


def test_a_program_without_a_name_takes_no_stores_when_the_machines_have_changed_places(tmp_path):
    (tmp_path / "code").write_text(f"{COUNTER}\n    with coscatter.join() as world: count(world, 1)")
    script = f'export COSCATTER_STORE={tmp_path}/$((COSCATTER_RANK ^ $1)); exec "$0" - <{tmp_path}/code'
    start = "coscatter", "run", "-n2", "--hosts=2", "--", "sh", "-c", script, sys.executable
    run(*start, 0)
    assert "COSCATTER_JOB=unnamed" in run(*start, 1, succeeds=False)
    assert "from round 2" in run("env", "COSCATTER_JOB=unnamed", *start, 1)


def test_the_copies_that_srun_broadcasts_join_each_other(tmp_path):
    script = f'copy={tmp_path}/slurm_bcast_7.0_node$COSCATTER_RANK; cp "$0" $copy; exec $copy'
    launch(2, "env", "COSCATTER_JOIN_TIMEOUT=60s", "sh", "-c", script, build("cc", DEPOSIT / "deposit.c"))


def test_ranks_that_multiprocessing_spawns_join_each_other(tmp_path):
    (tmp_path / "spawner.py").write_text("""if True:
        import coscatter, multiprocessing, sys
        def work(rank):
            coscatter.join(rank=rank, size=2, join_timeout="60s").close()
        if __name__ == "__main__":
            ranks = [multiprocessing.get_context("spawn").Process(target=work, args=[rank]) for rank in (0, 1)]
            [rank.start() for rank in ranks]
            sys.exit(any([rank.join() or rank.exitcode for rank in ranks]))
    """)
    launch(1, sys.executable, tmp_path / "spawner.py")


@pytest.mark.parametrize("language", ["c++", "python"])
def test_one_unusable_store_fails_a_communicators_join_on_all_ranks(open_mpi, tmp_path, language):
    (tmp_path / "rank-1").write_text("no folder")
    python = sys.executable, "-c", "from mpi4py import MPI; import coscatter; coscatter.join(MPI.COMM_WORLD)"
    source = tmp_path / "refused.cpp"
    source.write_text("""
        #include <coscatter_mpi.h>
        #include <cstdio>
        int main() {
            coscatter_world *world;
            MPI_Init(nullptr, nullptr);
            if (coscatter_join_mpi(MPI_COMM_WORLD, nullptr, &world)) std::puts(coscatter_last_error());
            MPI_Finalize();
        }""")
    program = python if language == "python" else [build(open_mpi.cxx, source)]
    settings = "env", f"COSCATTER_STORE={tmp_path}", "COSCATTER_JOIN_TIMEOUT=60s"
    assert (
        open_mpi.run(3, *settings, "sh", "-c", '"$@"; true', "-", *program).count("rank 1 cannot join") == 2
    )


@pytest.mark.parametrize("own_name, addresses", [("127.0.0.1", 1), ("127.0.1.1", 2)])
def test_a_seed_that_is_the_loopback_by_name_is_served_outwards_or_refused(tmp_path, own_name, addresses):
    need("ip", "unshare")
    if subprocess.run(["unshare", "--net", "--mount", "true"]).returncode != 0:
        leave_out("needs namespaces")
    (tmp_path / "hosts").write_text(f"{own_name} n0\n")
    machine = f"""set -e; mount --bind {tmp_path}/hosts /etc/hosts; ip link add link1 type veth peer name link2
        for link in lo link1 link2; do ip link set $link up; done
        for n in $(seq {addresses}); do ip address add 198.18.$n.1/24 dev link$n; done; exec "$@" """
    script = """if True:
        import coscatter, socket
        with coscatter.join(seeds="n0:7000", key="secret", durability="bare"):
            socket.create_connection(("198.18.1.1", 7000))
    """
    command = "unshare", "--net", "--mount", "sh", "-c", machine, "-", sys.executable, "-c", script
    assert ("COSCATTER_INTERFACE: is needed" in run(*command, succeeds=addresses == 1)) == (addresses > 1)
