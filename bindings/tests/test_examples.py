"""The examples, against the installation."""

import re
import subprocess
import sys

import pytest
from tools import DEPOSIT, ROOT, Mpi, build, digests, exact_digest, launch, leave_out, need, run

PORTING = ROOT / "examples/porting"
STEPS = ROOT / "examples/steps"


def test_every_language_gives_the_same_exact_bits_at_its_own_rank_count(mpi, programs):
    outputs = {
        "Rust": launch(7, programs / "deposit"),
        "C": launch(5, build("cc", DEPOSIT / "deposit.c")),
        "C++": mpi.run(4, build(mpi.cxx, DEPOSIT / "deposit.cpp")),
        "Fortran": mpi.run(3, build(mpi.fortran, DEPOSIT / "deposit.f90")),
        "Python": launch(2, sys.executable, DEPOSIT / "deposit.py"),
        "Python with no launcher": run(sys.executable, DEPOSIT / "deposit.py"),
    }
    found = {language: digests(output) for language, output in outputs.items()}
    assert found == dict.fromkeys(outputs, [exact_digest()])


def test_cmake_finds_the_package_for_three_languages_and_both_libraries(tmp_path, prefix):
    mpi = Mpi("openmpi")
    need("cmake", "make", "gfortran", mpi.cc)
    run("cmake", "-S", DEPOSIT, "-B", tmp_path, f"-DCMAKE_PREFIX_PATH={prefix}", "-DMPI_EXECUTABLE_SUFFIX=.openmpi")
    run("cmake", "--build", tmp_path)
    assert "libcoscatter" not in run("ldd", tmp_path / "deposit_c")
    assert f"{prefix}/lib/libcoscatter.so" in run("ldd", tmp_path / "deposit_cpp")
    for program in ["deposit_c", "deposit_cpp", "deposit_fortran"]:
        assert digests(mpi.run(2, tmp_path / program)) == [exact_digest()]


@pytest.mark.parametrize("ranks", [1, 5])
def test_the_particle_mesh_step_agrees_with_numpy(ranks):
    assert launch(ranks, sys.executable, STEPS / "particle_mesh.py").count("agree") == ranks


def test_the_particle_in_cell_steps_have_the_same_digest_for_any_ranks():
    [alone], [four], [eight] = (digests(launch(ranks, sys.executable, STEPS / "particle_in_cell.py")) for ranks in [1, 4, 8])
    assert alone == four == eight


def test_the_finite_elements_pass_the_patch_test_with_the_same_bits_for_any_ranks():
    program = build("cc", STEPS / "finite_elements.c")
    outputs = [run(program), launch(4, "env", "COSCATTER_DURABILITY=bare", program)]
    [alone], [four] = (re.findall("the patch test passes.*", output) for output in outputs)
    assert alone == four


def test_the_ported_alltoallv_deposit_agrees_with_the_old(mpi):
    assert mpi.run(3, build(mpi.cc, PORTING / "alltoallv.c")).count("agree") == 3


def test_the_ported_petsc_deposit_agrees_with_the_old():
    mpi = Mpi("openmpi")  # Debian builds PETSc on it.
    need(mpi.cc, "pkg-config")
    if subprocess.run(["pkg-config", "PETSc"]).returncode != 0:
        leave_out("needs PETSc")
    assert mpi.run(3, build(mpi.cc, PORTING / "petsc.c", "PETSc")).count("agree") == 3
