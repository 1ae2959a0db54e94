"""Tests of the installed library, from outside. `cargo xtask bindings` installs it and runs them."""

import os
from pathlib import Path

import pytest
from tools import MPIS, Mpi, need


def pytest_addoption(parser):
    parser.addoption("--prefix", required=True, type=Path, help="where `cargo xtask install` put the library")
    parser.addoption("--programs", required=True, type=Path, help="where Cargo put the Rust examples")


@pytest.fixture(scope="session", autouse=True)
def prefix(request, tmp_path_factory):
    """Gives programs a user's environment: the installation, and an empty home."""
    prefix = request.config.getoption("--prefix")
    os.environ["PATH"] = f"{prefix}/bin:{os.environ['PATH']}:/usr/sbin"
    os.environ["PKG_CONFIG_PATH"] = f"{prefix}/lib/pkgconfig"
    os.environ["OMPI_ALLOW_RUN_AS_ROOT"] = os.environ["OMPI_ALLOW_RUN_AS_ROOT_CONFIRM"] = "1"
    os.environ["OMPI_MCA_rmaps_base_oversubscribe"] = "1"
    os.environ["HOME"] = str(tmp_path_factory.mktemp("home"))
    os.environ["TMPDIR"] = str(tmp_path_factory.mktemp("tmp"))  # Jobs that don't close leave their stores.
    os.environ.pop("LD_LIBRARY_PATH", None)  # Cargo's, which holds the uninstalled library.
    os.chdir(tmp_path_factory.mktemp("built"))
    return prefix


@pytest.fixture(scope="session")
def programs(request):
    return request.config.getoption("--programs")


@pytest.fixture(scope="session", params=MPIS)
def mpi(request):
    """Each of the two MPIs in turn, with the one installation."""
    mpi = Mpi(request.param)
    need(mpi.cc, mpi.launcher)
    return mpi
