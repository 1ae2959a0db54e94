"""Runs the manual's examples, as they stand in its pages.

Each page is one shell session in a new folder. A block whose first line is a comment with a file's name is
saved as that file, which a command must then use. The other Python blocks form one program. `sh` blocks are
commands, and so are the lines after `$ ` in a `console` block, whose other lines must be in the output.
Rust is left to examples/deposit/documents.rs. Any other block fails, unless it has a test of its own here.
"""

import os
import re
import socket
import subprocess
import sys
import textwrap
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pytest
from tools import DEPOSIT, PROGRAMS, ROOT, Mpi, build, leave_out, need, run

PAGES = ["README.md", "CHANGELOG.md", "SECURITY.md", "bench/README.md"]
PAGES += sorted(f"docs/{page.name}" for page in ROOT.glob("docs/*.md"))


class Block(NamedTuple):
    language: str
    text: str


def blocks(page):
    found = re.findall(r"^( *)```([^\n]*)\n(.*?)^\1```", (ROOT / page).read_text(), re.M | re.S)
    return [Block(language, textwrap.dedent(text)) for _, language, text in found]


def example(page, words):
    [text] = [block.text for block in blocks(page) if words in block.text]
    return text


PETSC = example("docs/porting.md", "VecGetOwnershipRanges")
NEW_JOB = example("docs/running.md", "coscatter new")
MACHINE = example("docs/running.md", "--node $NODE")
SBATCH = example("docs/running.md", "sbatch")
SALLOC = example("docs/running.md", "salloc")
SPARE = example("docs/recovery.md", "--spare")
DRAIN = example("docs/recovery.md", "coscatter drain")
SHARING_OUT = example("docs/recovery.md", "saved.items")
STATUS = example("docs/observing.md", "coscatter status")
WITH_OWN_TESTS = [PETSC, NEW_JOB, MACHINE, SBATCH, SALLOC, SPARE, DRAIN, SHARING_OUT, STATUS]

# These build the project, so they can't run inside its tests. `cargo xtask test` installs in both ways before it
# gets here. Only the demo is run by no test: it needs 32 launchers and a release build of its own.
BUILDS = [
    example("README.md", "pip install"),
    example("README.md", "cargo xtask test"),
    example("docs/porting.md", "cargo xtask install"),
]


@pytest.fixture
def shell(tmp_path):
    """Runs a script where `./app` and the repository's tools are at hand. It ends what it left running."""
    (tmp_path / "app").symlink_to(PROGRAMS / "manual_app.py")
    for folder in ["bench", "examples"]:
        (tmp_path / folder).symlink_to(ROOT / folder)

    def shell(script, under=()):
        need(*re.findall(r"\bmpi(?:cc|fort|run)\b", script))
        path = f"PATH={Path(sys.executable).parent}:{os.environ['PATH']}"
        start = f"cd {tmp_path}; trap 'kill $(jobs -p) 2>/dev/null || true' EXIT\n"
        return run("env", path, *under, "bash", "-euc", start + script)

    return shell


def need_namespaces():
    need("ip", "unshare")
    if os.geteuid() != 0 or subprocess.run(["unshare", "--net", "true"]).returncode != 0:
        leave_out("needs root and network namespaces")


@pytest.mark.parametrize("page", [page for page in PAGES if page != "docs/performance.md"])
def test_a_page_can_be_followed_from_top_to_bottom(page, shell, tmp_path):
    files, program, commands, shown = [], "", "", []
    for language, text in blocks(page):
        if text in WITH_OWN_TESTS + BUILDS:
            continue
        if named := re.match(r"(?:#|//|!) (\w+\.\w+)\n", text):
            (tmp_path / named[1]).write_text(text)
            files.append(named[1])
        elif language == "python":
            program += text
        elif language == "sh":
            commands += text
        elif language == "console":
            commands += "".join(re.findall(r"^\$ (.*\n)", text, re.M))
            shown += [line for line in text.splitlines() if not line.startswith("$ ")]
        else:
            is_doctest = language == "rust" and f'"../../{page}"' in (DEPOSIT / "documents.rs").read_text()
            assert is_doctest, f"no test runs:\n{text}"
    assert [name for name in files if name not in commands] == []
    if program:
        (tmp_path / "page.py").write_text(program)
        commands = "python page.py\ncoscatter run -n 3 --hosts 2 -- python page.py\n" + commands
    if "bench/run" in commands:
        need_namespaces()
        need("mpicc", "mpirun", "tc")
    output = shell(commands)
    assert [line for line in shown if line not in output.splitlines()] == [], output


def test_the_commands_of_the_figures_parse_and_name_tools_that_exist():
    """They need a cluster, or a whole machine for minutes."""
    for language, text in blocks("docs/performance.md"):
        assert language == "sh"
        run("bash", "-nc", text)
        assert all((ROOT / tool).exists() for tool in re.findall(r"\bbench/[\w./]+", text))


def test_the_lines_for_petsc_give_what_its_own_calls_do(tmp_path):
    mpi = Mpi("openmpi")  # Debian builds PETSc on it.
    need(mpi.cc, "pkg-config")
    if subprocess.run(["pkg-config", "PETSc"]).returncode != 0:
        leave_out("needs PETSc")
    (tmp_path / "lines.c").write_text(PETSC)
    lines = f'-DEXAMPLE="{tmp_path}/lines.c"'
    mpi.run(3, build(mpi.cc, PROGRAMS / "manual_petsc.c", "PETSc", options=(lines,)))


def test_the_batch_script_runs_the_program(shell, tmp_path):
    need("slurmctld", "slurmd", "sbatch", "munged")
    need_namespaces()
    shell(SBATCH, under=[ROOT / "examples/slurm/pretend-cluster"])
    assert (tmp_path / "running").exists()


def test_the_launcher_for_mpi_runs_the_program_in_an_allocation(shell, tmp_path):
    need("slurmctld", "slurmd", "salloc", "munged")
    need_namespaces()
    shell(SALLOC, under=["env", "NODES=4", ROOT / "examples/slurm/pretend-cluster"])
    assert (tmp_path / "running").exists()


def test_three_machines_run_a_job_and_one_is_drained_to_a_spare(shell):
    script = f"""
        coscatter key job.key
        touch busy
        {NEW_JOB.strip().replace("of-storm", "of-n0")}
        for NODE in 0 1 2; do
            COSCATTER_HOST=n$NODE {MACHINE.strip().replace("of-storm", "of-n$NODE")} &
            launchers[NODE]=$!
        done
        until [ -e running ]; do sleep 0.01; done
        COSCATTER_HOST=n3 {SPARE.strip().replace("of-storm", "of-n3")} &
        spare=$!
        {DRAIN.strip()} --job ${{launchers[0]}}
        rm busy
        wait ${{launchers[0]}}; wait ${{launchers[1]}}; wait $spare"""
    # A loopback address that no other test has stands for the machines.
    address = socket.inet_ntoa((0x7F80_0000 | os.getpid()).to_bytes(4, "big"))
    assert "taking over ranks 4, 5" in shell(re.sub(r"\bn(\d):7000", rf"{address}:700\1", script))


def test_status_names_a_late_rank_in_lines_like_those_shown(shell):
    command, *shown = STATUS.removeprefix("$ ").splitlines()
    output = shell(f"""
        touch late
        coscatter run -n 4 --hosts 2 -- ./app >log 2>&1 &
        until [ -e running ]; do sleep 0.01; done
        until {command} --job $! >status && grep -q "waits for rank 3 .*not called yet" status &&
            grep -q ^last status; do sleep 0.1; done
        rm late
        wait $!
        cat status""")
    assert {line[:10] for line in shown} <= {line[:10] for line in output.splitlines()}, output
    assert output.startswith(shown[0].partition(", as rank")[0])


FLAKY = """
class Flaky:
    def __init__(self, world): self.world, self.failing = world, {"last_checkpoint", "restore"}
    def __getattr__(self, name):
        def read(*args, **keywords):
            if name in self.failing: raise coscatter.Unavailable(self.failing.remove(name))
            return getattr(self.world, name)(*args, **keywords)
        return read if name in self.failing and self.world.rank == 0 else getattr(self.world, name)
world = Flaky(coscatter.join())
"""


def test_the_program_that_resumes_stays_in_step_when_one_ranks_read_is_unavailable(shell, tmp_path):
    program, start = example("docs/recovery.md", "# tide.py"), "def run(world):\n"
    program = program.replace(start, start + "    world.shared([0])\n").replace(
        "world = coscatter.join()\n", FLAKY
    )
    assert "Flaky" in program and "shared" in program
    (tmp_path / "tide.py").write_text(program)
    new, command = example("docs/recovery.md", "--max-restarts").splitlines(keepends=True)
    shell(new + 2 * command)


def test_the_c_program_that_resumes_ends_with_the_same_bits_after_a_kill(shell, tmp_path):
    program, step = example("docs/porting.md", "// tide.c"), "        coscatter_result *mass;\n"
    kill = 'if (step == 25 && rank == 1 && !mkdir("killed", 0700)) raise(SIGKILL);\n'
    assert step in program
    (tmp_path / "tide.c").write_text(
        "#include <signal.h>\n#include <sys/stat.h>\n" + program.replace(step, step + kill)
    )
    commands = example("docs/porting.md", "cc tide.c")
    assert "SIGKILL" in shell(commands + "coscatter export --store tide-results --tag 40 mass.npy")

    cells = np.array([[rank, 17] for rank in range(4)]).ravel()
    for number in range(1, 41):
        cells = (cells * cells + number) % 1000
    assert np.array_equal(np.load(tmp_path / "mass.npy"), np.bincount(cells, [0.5, 0.25] * 4, 1000))


@pytest.mark.parametrize("resizes", [False, True])
def test_the_program_that_resumes_ends_with_the_same_bits_after_a_kill(resizes, shell, tmp_path):
    program, step = example("docs/recovery.md", "# tide.py"), "        step += 1\n"
    kill = "if (step, world.rank, world.restarted) == (25, 1, False): os.kill(os.getpid(), 9)\n"
    program = "import os\n" + program.replace(step, step + " " * 8 + kill)
    commands = example("docs/recovery.md", "--max-restarts")
    if resizes:
        program, count = re.subn(r".*world\.restore.*\n", textwrap.indent(SHARING_OUT, " " * 8), program)
        assert count == 1
        commands = commands.replace("coscatter run", "! coscatter run").replace(
            "--max-restarts 3", "--grace 0s"
        )
        commands += example("docs/recovery.md", "--resize")
    (tmp_path / "tide.py").write_text(program)
    assert "SIGKILL" in shell(commands + "coscatter export --store results --tag 40 mass.npy")

    particles = np.arange(10_000)
    for number in range(1, 41):
        particles = (particles * particles + number) % 1000
    assert np.array_equal(np.load(tmp_path / "mass.npy"), np.bincount(particles, minlength=1000) / 2)
