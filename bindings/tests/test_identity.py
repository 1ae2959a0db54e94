"""A process that can't show which world or store is its own is refused, in each language."""

import re
import subprocess
import sys

import pytest
from tools import DEPOSIT, Mpi, build, job_in, launch, leave_out, need, run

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
    assert "case 1 has 4" in output and "case 10" not in output and output.count("belongs to the job") == 2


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


def test_a_start_without_the_id_takes_no_stores_when_the_machines_have_changed_places(tmp_path):
    (tmp_path / "code").write_text(f"{COUNTER}\n    with coscatter.join() as world: count(world, 1)")
    script = f'export COSCATTER_STORE={tmp_path}/$((COSCATTER_RANK ^ $1)); exec "$0" - <{tmp_path}/code'
    start = "coscatter", "run", "-n2", "--hosts=2", "--", "sh", "-c", script, sys.executable
    run(*start, 0)
    cure = f"COSCATTER_JOB={job_in(tmp_path / '0')}"
    assert cure in run(*start, 1, succeeds=False)
    assert "from round 2" in run("env", cure, *start, 1)


def test_a_communicator_resumes_with_the_id_that_its_world_gave_though_only_one_rank_has_it(
    open_mpi, tmp_path
):
    script = f"""{COUNTER}
    import sys
    from mpi4py import MPI
    job = sys.argv[2] if sys.argv[2:] and MPI.COMM_WORLD.rank == 1 else None
    with coscatter.join(MPI.COMM_WORLD, store={str(tmp_path)!r}, job=job) as world:
        count(world, 1, int(sys.argv[1]))
        os.write(1, f"job {{world.job}}\\n".encode())
    """
    [job] = set(re.findall(r"job (\w+)", open_mpi.run(2, sys.executable, "-c", script, 1)))
    refused = run(open_mpi.launcher, "-n", 2, sys.executable, "-c", script, 3, succeeds=False)
    assert f"set COSCATTER_JOB={job}." in refused
    said = open_mpi.run(2, sys.executable, "-c", script, 3, job)
    assert "from round 1" in said and "case 1 has 6" in said


SOURCES = {
    "id.c": """
        #include <coscatter.h>
        #include <stdio.h>
        int main(void) {
            char made[17], own[17];
            coscatter_config *config;
            coscatter_world *world;
            if (!coscatter_new_job(NULL, made, 16) || coscatter_new_job(NULL, own, 17)) return 1;
            if (coscatter_new_job("results", made, 17) || coscatter_config_new(&config)) return 2;
            if (coscatter_config_set(config, "COSCATTER_JOB", made) || coscatter_join(config, &world)) return 3;
            if (coscatter_job(world, own, 17, NULL) || coscatter_close(world)) return 4;
            printf("%s %s\\n", made, own);
            return !coscatter_new_job("results", made, 17);
        }""",
    "id.f90": """
        use coscatter
        type(coscatter_config) :: config
        type(coscatter_world) :: world
        character(:), allocatable :: made, own
        integer :: stat
        call coscatter_new_job(own)
        call coscatter_new_job(made, 'results')
        call coscatter_config_set(config, 'COSCATTER_JOB', made)
        call coscatter_join(world, config)
        call coscatter_job(world, own)
        call coscatter_close(world)
        print '(a, 1x, a)', made, own
        call coscatter_new_job(made, 'results', stat)
        if (stat == COSCATTER_OK) error stop
        end""",
    "id.py": """if True:
        import coscatter, pytest
        made = coscatter.new_job("results")
        with coscatter.join(job=made) as world:
            print(made, world.job)
        with pytest.raises(coscatter.Error, match=made):
            coscatter.new_job("results")""",
}


@pytest.mark.parametrize("name, compiler", [("id.c", "cc"), ("id.f90", "gfortran"), ("id.py", None)])
def test_a_program_makes_a_job_once_and_its_world_has_that_id(tmp_path, name, compiler):
    (source := tmp_path / name).write_text(SOURCES[name])
    program = [build(compiler, source)] if compiler else [sys.executable, source]
    said = run("env", f"--chdir={tmp_path}", "COSCATTER_STORE=results", *program)
    assert said.split() == [job_in(tmp_path / "results")] * 2


def test_the_copies_that_srun_broadcasts_join_each_other(tmp_path):
    script = f'copy={tmp_path}/slurm_bcast_7.0_node$COSCATTER_RANK; cp "$0" $copy; exec $copy'
    launch(2, "env", "COSCATTER_JOIN_TIMEOUT=60s", "sh", "-c", script, build("cc", DEPOSIT / "deposit.c"))


def test_ranks_that_multiprocessing_spawns_join_each_other(tmp_path):
    (tmp_path / "spawner.py").write_text("""if True:
        import coscatter, multiprocessing, os, sys
        def work(rank, job):
            coscatter.join(rank=rank, size=2, job=job, world="main", join_timeout="60s").close()
        if __name__ == "__main__":
            job = coscatter.new_job(os.environ["COSCATTER_STORE"])
            ranks = [multiprocessing.get_context("spawn").Process(target=work, args=[rank, job]) for rank in (0, 1)]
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
