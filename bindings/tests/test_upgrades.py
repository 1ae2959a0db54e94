"""Stores of earlier releases, where a binding's calls have changed since."""

import shutil

import pytest
from tools import PROGRAMS, ROOT, build, launch

STORES = ROOT / "crates/coscatter/tests/stores/crashed"


def resume(release, folder, *command):
    shutil.copytree(STORES / release, folder / "store")
    settings = ["env", "COSCATTER_JOB=fixture", "COSCATTER_KEEP=6"]
    return launch(3, *settings, *command, options=("--store", folder / "store"))


@pytest.mark.parametrize("release", ["0.1.0", "state-2-block-2-job-1"])
def test_fortran_counts_from_1_even_where_the_store_has_no_first_index(release, tmp_path):
    said = resume(release, tmp_path, build("gfortran", PROGRAMS / "upgraded.f90"))
    assert said.count("read  0.1  0.1 -7.5  2.0") == 3
