"""Each way to install coscatter gives a user, outside the checkout, all that a storm needs."""

import os
import re
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
import pytest
from tools import DEPOSIT, HANG_SECONDS, ROOT, Mpi, build, digests, exact_digest, launch, need, run

VERSION = re.search('^version = "(.*)"', (ROOT / "Cargo.toml").read_text(), re.MULTILINE)[1]
CRATES = ["coscatter", *(f"coscatter-{it}" for it in "os base channel data control core cli".split())]
SLEEPER = """
import coscatter, pathlib, time
world = coscatter.join()
world.scatter(coscatter.Layout.blocks(3, world.size), "sum", [1], [2.5], tag=7)
pathlib.Path(f"committed-{world.rank}").touch()
time.sleep(600)
"""


@pytest.fixture(autouse=True)
def prefix(tmp_path, monkeypatch):
    """An empty folder, on a machine that is busy with builds and has a `PROTOC` of no use."""
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("PATH", str(tmp_path / "prefix/bin"), prepend=":")
    monkeypatch.setenv("PROTOC", "false")
    monkeypatch.setenv("COSCATTER_TIMEOUT", f"{HANG_SECONDS}s")
    monkeypatch.setenv("COSCATTER_JOIN_TIMEOUT", f"{HANG_SECONDS}s")
    monkeypatch.delenv("LD_LIBRARY_PATH", raising=False)
    return tmp_path / "prefix"


def slowly(*command, **options):
    subprocess.run([str(word) for word in command], check=True, **options)


def pip_install(prefix, package):
    slowly(sys.executable, "-m", "venv", prefix)
    slowly(prefix / "bin/pip", "install", "--quiet", "--no-cache-dir", package)


def check_storms(prefix, *deposit):
    assert shutil.which("coscatter") == str(prefix / "bin/coscatter")
    assert run("coscatter", "--version").split() == ["coscatter", VERSION]
    launch(4, "coscatter", "bench", "storm", "--writes=5e4", "--steps=2")  # It checks its own answers.
    assert digests(launch(4, *deposit)) == [exact_digest()]


@pytest.fixture
def crates(prefix, tmp_path, monkeypatch):
    monkeypatch.setenv("CARGO_TARGET_DIR", str(tmp_path / "target"))
    slowly("cargo", "package", "--no-verify", "--allow-dirty", *(f"-p{it}" for it in CRATES), cwd=ROOT)
    for crate in CRATES:
        run("tar", "xf", f"target/package/{crate}-{VERSION}.crate")
    # This stands in for the registry.
    patches = (f'patch.crates-io.{it}.path = "{it}-{VERSION}"\n' for it in CRATES)
    Path(".cargo").mkdir()
    Path(".cargo/config.toml").write_text("".join(patches))


@pytest.mark.xfail(reason="no package carries the workspace's [patch]", raises=subprocess.CalledProcessError)
def test_known_issue_the_packages_build_whatever_protoc_names(crates):
    slowly("cargo", "check", "--package=raft-proto", cwd=f"coscatter-control-{VERSION}")


def test_crates(prefix, crates, monkeypatch):
    monkeypatch.delenv("PROTOC")
    slowly("cargo", "install", f"--path=coscatter-cli-{VERSION}", f"--root={prefix}")
    run("cargo", "new", "--vcs=none", "deposit")
    shutil.copy(DEPOSIT / "deposit.rs", "deposit/src/main.rs")
    with open("deposit/Cargo.toml", "a") as manifest:
        manifest.write(f'coscatter = "{VERSION}"\n')
    slowly("cargo", "install", "--path=deposit", f"--root={prefix}")
    check_storms(prefix, "deposit")


def test_git_url(prefix, tmp_path):
    need("git")
    # A repository of the files as they are now, committed or not.
    git = "git", "--git-dir", tmp_path / "repository.git", "--work-tree", ROOT
    alone = os.environ | {"GIT_CONFIG_GLOBAL": os.devnull}
    run("git", "init", "--bare", "repository.git")
    slowly(*git, "add", "--all", cwd=ROOT, env=alone)
    slowly(*git, "-c", "user.name=test", "-c", "user.email=test", "commit", "-qm", "All", env=alone)
    pip_install(prefix, f"git+file://{tmp_path}/repository.git#subdirectory=bindings/python")
    check_storms(prefix, "python", DEPOSIT / "deposit.py")


def test_sdist(prefix, tmp_path):
    pip_install(prefix, "build")
    slowly("python", "-m", "build", "--sdist", "--outdir=.", ROOT / "bindings/python")
    pip_install(prefix, tmp_path / f"coscatter-{VERSION}.tar.gz")
    check_storms(prefix, "python", DEPOSIT / "deposit.py")


def test_wheel(prefix, tmp_path):
    slowly(sys.executable, "-m", "pip", "wheel", "--quiet", "--no-deps", ROOT / "bindings/python")
    [wheel] = tmp_path.glob(f"coscatter-{VERSION}-*.whl")
    pip_install(prefix, wheel)
    check_storms(prefix, "python", DEPOSIT / "deposit.py")

    # It is the native program, so the command's own tests hold for it.
    assert (prefix / "bin/coscatter").read_bytes().startswith(b"\x7fELF")
    assert subprocess.call(["coscatter", "run", "-n2", "--store=failed", "--", "sh", "-c", "exit 7"]) == 7
    job = subprocess.Popen(["coscatter", "run", "-n2", "--store=store", "--", "python", "-c", SLEEPER])
    try:
        while len(list(tmp_path.glob("committed-*"))) < 2:
            assert job.poll() is None
            time.sleep(0.05)
        assert "2 ranks" in run("coscatter", "status", "--job", job.pid, "--timeout=100s")
    finally:
        job.terminate()
    assert job.wait(HANG_SECONDS) == 128 + signal.SIGTERM
    run("coscatter", "export", "--store=store", "--tag=7", "sum.npy")
    assert np.load("sum.npy").tolist() == [0, 5, 0]


def test_c_and_fortran(prefix, monkeypatch):
    mpi = Mpi("openmpi")
    need("cmake", "make", "gfortran", mpi.fortran)
    slowly("cargo", "xtask", "install", "--prefix", prefix, cwd=ROOT)
    run(
        "cmake", "-S", DEPOSIT, "-Bcmake", f"-DCMAKE_PREFIX_PATH={prefix}", "-DMPI_EXECUTABLE_SUFFIX=.openmpi"
    )
    run("cmake", "--build", "cmake")
    monkeypatch.setenv("PKG_CONFIG_PATH", f"{prefix}/lib/pkgconfig")
    assert run("pkg-config", "--modversion", "coscatter").strip() == VERSION
    for setting in ["ALLOW_RUN_AS_ROOT", "ALLOW_RUN_AS_ROOT_CONFIRM", "MCA_rmaps_base_oversubscribe"]:
        monkeypatch.setenv(f"OMPI_{setting}", "1")
    for program in ["cmake/deposit_c", build("cc", DEPOSIT / "deposit.c")]:
        check_storms(prefix, program)
    for program in ["cmake/deposit_fortran", build(mpi.fortran, DEPOSIT / "deposit.f90")]:
        assert digests(mpi.run(4, program)) == [exact_digest()]
