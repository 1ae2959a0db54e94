"""Programs under mpirun, torchrun and a real Slurm, with nothing configured."""

import os
import re
import subprocess
import sys

import pytest
from tools import DEPOSIT, PROGRAMS, ROOT, Mpi, build, digests, exact_digest, job_in, leave_out, need, run

SLURM = ROOT / "examples/slurm"


def deposit():
    return build("cc", DEPOSIT / "deposit.c")


def ranks_heard(output):
    return sorted(int(rank) for rank in re.findall(r"rank (\d+) holds", output))


def on_slurm(*command, succeeds=True, nodes=2):
    need("slurmctld", "slurmd", "srun", "munged", "ip", "unshare")
    if os.geteuid() != 0 or subprocess.run(["unshare", "--net", "true"]).returncode != 0:
        leave_out("Slurm's nodes need root and network namespaces")
    return run("env", f"NODES={nodes}", SLURM / "pretend-cluster", *command, succeeds=succeeds)


def torchrun(*options):
    need("torchrun")
    # PyTorch 1.13 on Python 3.11 fails to parse the defaults of these two. There is no local rank 9.
    return ["torchrun", "--redirects=9:1", "--tee=9:1", "--monitor_interval=0.1", "--no_python", *options]


def on_own_loopback(*command, succeeds=True):
    """torchrun takes a fixed port."""
    need("ip", "unshare")
    if subprocess.run(["unshare", "--net", "true"]).returncode != 0:
        leave_out("needs network namespaces")
    return run("unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "-", *command, succeeds=succeeds)


def test_a_program_without_mpi_starts_under_mpirun(mpi):
    output = mpi.run(4, deposit())
    assert (ranks_heard(output), digests(output)) == ([0, 1, 2, 3], [exact_digest()])


def test_errno_is_0_as_main_begins(mpi):
    assert re.findall(r"errno (\d+)", mpi.run(2, build("cc", PROGRAMS / "errno.c"))) == ["0", "0"]


def test_two_jobs_of_one_user_do_not_meet(mpi, tmp_path):
    # One of two launchers of Open MPI can fail if both make the same folder of theirs. The ranks still share TMPDIR.
    jobs = [f"OMPI_MCA_orte_tmpdir_base={tmp_path / it} {mpi.launcher} -n 3 {deposit()}" for it in "ab"]
    for it in "ab":
        (tmp_path / it).mkdir()
    assert digests(run("sh", "-c", f"{jobs[0]} & {jobs[1]} && wait $!")) == [exact_digest()] * 2


def test_mpirun_ends_the_job_when_a_rank_dies_and_the_store_keeps_what_committed(mpi, tmp_path):
    program = ["env", f"COSCATTER_STORE={tmp_path}", f"COSCATTER_JOB={job_in(tmp_path)}", build("cc", PROGRAMS / "contract.c")]
    assert "passed" not in run(mpi.launcher, "-n", 3, *program, "a_killed_rank_resumes", succeeds=False)
    assert mpi.run(3, *program, "what_committed_before_the_kill_can_be_opened").count("passed") == 3


@pytest.mark.parametrize("shape", [["--nodes=1"], ["--nodes=2"], ["--nodes=2", "--mpi=pmi2"]], ids=" ".join)
def test_a_program_without_mpi_starts_under_srun(shape):
    output = on_slurm("srun", *shape, "--ntasks=4", deposit())
    assert (ranks_heard(output), digests(output)) == ([0, 1, 2, 3], [exact_digest()])


def test_the_steps_of_a_heterogeneous_job_need_no_settings():
    steps = f"srun --het-group=1 {deposit()} && srun --het-group=0,1 {deposit()}"
    output = on_slurm("salloc", "-N1", ":", "-N2", "sh", "-c", steps, nodes=3)
    assert (ranks_heard(output), digests(output)) == ([0, 0, 1, 1, 2], [exact_digest()] * 2)


def test_a_program_starts_under_torchrun():
    output = on_own_loopback(*torchrun("--nproc_per_node=2"), deposit())
    assert (ranks_heard(output), digests(output)) == ([0, 1], [exact_digest()])


def test_two_torchruns_of_one_user_do_not_meet():
    jobs = [" ".join(torchrun("--nproc_per_node=2", f"--master_port={port}", str(deposit()))) for port in [7001, 7002]]
    assert digests(on_own_loopback("sh", "-c", f"{jobs[0]} & {jobs[1]} && wait $!")) == [exact_digest()] * 2


def test_torchrun_restarts_all_ranks_and_the_store_keeps_what_committed(tmp_path):
    cases = "a_killed_rank_resumes", "what_committed_before_the_kill_can_be_opened"
    script = f'shift $TORCHELASTIC_RESTART_COUNT; COSCATTER_JOB={job_in(tmp_path)} COSCATTER_STORE={tmp_path} exec "$0" $1'
    launcher = torchrun("--nproc_per_node=3", "--max_restarts=1")
    output = on_own_loopback(*launcher, "sh", "-c", script, build("cc", PROGRAMS / "contract.c"), *cases)
    assert output.count("passed") == 3


def test_torchrun_inside_srun_gives_the_ranks():
    agent = " ".join(torchrun("--nnodes=2", "--nproc_per_node=2", "--node_rank=$SLURM_PROCID"))
    master = "--master_addr=$(scontrol show hostnames $SLURM_STEP_NODELIST | head -1)"
    output = on_slurm("srun", "--nodes=2", "--ntasks=2", "sh", "-c", f"{agent} {master} {deposit()}")
    assert (ranks_heard(output), digests(output)) == ([0, 1, 2, 3], [exact_digest()])


def test_ranks_whose_launcher_tells_no_size_are_refused_until_it_is_set():
    # Open MPI's PMIx server, without the variables that Open MPI adds.
    mpi = Mpi("openmpi")
    need(mpi.launcher)
    program = "env", "-u", "OMPI_COMM_WORLD_RANK", "-u", "OMPI_COMM_WORLD_SIZE", deposit()
    assert mpi.run(2, "sh", "-c", '! "$@"', "-", *program).count("COSCATTER_SIZE: is needed") == 2
    settings = "env", "COSCATTER_SIZE=2", "COSCATTER_SEEDS=127.0.0.1:7000"
    output = on_own_loopback(*settings, mpi.launcher, "-n", 2, *program)
    assert (ranks_heard(output), digests(output)) == ([0, 1], [exact_digest()])


def test_an_mpi_program_that_nothing_launched_is_a_world_of_one(mpi):
    assert "1 rank" in run(build(mpi.cc, PROGRAMS / "singleton.c"))


def test_a_job_that_a_rank_submits_does_not_take_that_ranks_place_for_its_own():
    mpi = Mpi("openmpi")
    submit = ["sbatch", "--wait", "--nodes=2", "--ntasks=4", "--output=nested.out", f"--wrap=srun {deposit()}"]
    on_slurm(mpi.launcher, "-n", 1, *submit)
    assert ranks_heard(open("nested.out").read()) == [0, 1, 2, 3]


def test_an_mpi_program_joins_across_nodes_that_have_a_decoy_interface():
    mpi = Mpi("openmpi")
    program = build(mpi.cxx, DEPOSIT / "deposit.cpp")
    # Open MPI has to be told the interface. coscatter is not.
    mpirun = f"{mpi.launcher} --mca oob_tcp_if_include link0 --mca btl_tcp_if_include link0 --bind-to none"
    on_slurm("sbatch", "--wait", "--nodes=2", "--ntasks=6", "--output=mpi.out", f"--wrap={mpirun} {program}")
    assert digests(open("mpi.out").read()) == [exact_digest()]


def test_the_batch_script_restarts_a_killed_rank():
    program = [build("cc", PROGRAMS / "contract.c"), "a_killed_rank_resumes"]
    on_slurm("sbatch", "--wait", "--nodes=2", "--output=restart.out", SLURM / "job.sbatch", 2, *program)
    assert open("restart.out").read().count("passed") == 4


def test_the_batch_script_survives_a_lost_node():
    bench = "coscatter bench storm --writes 5e4 --steps 60 --patience 300s --json"
    # The node's daemon and ranks die, and then Slurm hears that it is down.
    strike = f"""
        SPARES=1 sbatch --nodes=4 --output=lost.out {SLURM}/job.sbatch 2 {bench} --record lost.jsonl
        until grep -qs '"kind":"step"' lost.jsonl; do squeue --noheader | grep -q . || exit; sleep 0.01; done
        kill -KILL $(ip netns pids node2)
        scontrol update nodename=node2 state=down reason=test
        while squeue --noheader --states=running | grep -q .; do sleep 0.1; done"""
    on_slurm("bash", "-c", strike, nodes=4)
    calm = run("coscatter", "run", "-n", 6, "--no-labels", "--", *bench.split())
    last_digest = lambda text: re.findall(r'"kind":"step".*"digest":"(\w+)"', text)[-1]
    assert '"correct":true' in open("lost.jsonl").read()
    assert re.search(r'"kind":"summary".*"lost_blocks":0\b', open("lost.jsonl").read())
    assert "taking over ranks 2, 3" in open("lost.out").read()
    assert last_digest(open("lost.jsonl").read()) == last_digest(calm)


def test_the_batch_script_runs_tidewater_to_the_same_bits_as_one_process(programs):
    tidewater = [programs / "tidewater", "--width=96", "--particles=5000", "--steps=8"]
    on_slurm("sbatch", "--wait", "--nodes=2", "--output=flood.out", SLURM / "job.sbatch", 3, *tidewater)
    [alone] = digests(run(*tidewater))
    assert digests(open("flood.out").read()) == [alone]


@pytest.mark.parametrize("when", ["before", "after"])
def test_what_a_program_prints_to_a_closed_output_does_not_reach_its_store(tmp_path, when):
    program = ["env", f"COSCATTER_STORE={tmp_path}", f"COSCATTER_JOB={job_in(tmp_path)}", build("cc", PROGRAMS / "closed_streams.c")]
    run(*program, when)
    assert "round 3\n" in run(*program)


def test_two_mpich_jobs_on_several_machines_get_different_keys():
    need("mpiexec.hydra")
    # A rank's key is in the file that it holds for `coscatter status`.
    script = """if True:
        import contextlib, coscatter, glob, os
        def is_badge(file):
            with contextlib.suppress(FileNotFoundError):  # The library's threads close sockets meanwhile.
                return "coscatter-badge" in os.readlink(file)
        with coscatter.join():
            [badge] = filter(is_badge, glob.glob("/proc/self/fd/*"))
            os.write(1, b"key " + open(badge, "rb").read(32).hex().encode() + b"\\n")
    """
    # Below the ports that the kernel and the launchers hand out.
    seeds = f"COSCATTER_SEEDS=127.0.0.1:{10_000 + os.getpid() % 10_000}"
    machines = "mpiexec.hydra", "-launcher", "fork", "-hosts", "localhost,127.0.0.1", "-n", 2
    keys = [re.findall(r"key (\w+)", run("env", seeds, *machines, sys.executable, "-c", script)) for _ in range(2)]
    assert len(set(keys[0])) == len(set(keys[1])) == 1 and keys[0] != keys[1]


def test_a_script_under_mpirun_runs_cases_that_have_names_and_is_refused_one_that_has_not(mpi):
    script = 'for name in first second "" second; do COSCATTER_WORLD=$name "$0"; done; true'
    output = run(mpi.launcher, "-n", 2, "sh", "-c", script, deposit())
    refusals = [output.count(it) for it in ("COSCATTER_WORLD=main", "has used this world's name")]
    assert (digests(output), refusals) == ([exact_digest()] * 2, [2, 2])
