"""Joining from a communicator, in Open MPI and in MPICH. The cases are in programs/beside_mpi.c."""

import sys

import pytest
from tools import PROGRAMS, Mpi, build, need


@pytest.mark.parametrize(
    "case",
    [
        "two_halves_are_worlds_of_their_own",
        "a_stored_and_a_bare_world_share_a_process",
        "messages_and_rounds_pass_each_other",
        "status_finds_a_world_whose_key_nobody_was_given",
        "a_mistake_on_one_rank_fails_the_join_on_all",
    ],
)
def test_mpi(case, mpi):
    assert mpi.run(5, build(mpi.cc, PROGRAMS / "beside_mpi.c"), case).count("passed") == 5


@pytest.mark.parametrize("is_named, stores, warnings", [(False, 0, 1), (True, 3, 0)])
def test_a_world_is_bare_and_leaves_no_store_unless_one_is_asked_for(mpi, tmp_path, is_named, stores, warnings):
    program = build(mpi.cc, PROGRAMS / "beside_mpi.c")
    settings = [f"TMPDIR={tmp_path}", f"COSCATTER_STORE={tmp_path if is_named else ''}"]
    output = mpi.run(3, "env", *settings, program, "a_world_ends_without_closing")
    left = [it.name for it in tmp_path.iterdir() if not it.name.startswith(("ompi.", "pmix", "prte"))]
    assert (sorted(left), output.count("is bare")) == ([f"rank-{rank}" for rank in range(stores)], warnings)


def test_fortran_joins_from_an_integer_sub_communicator(mpi, tmp_path):
    source = tmp_path / "half.f90"
    source.write_text("""
        use mpi
        use coscatter
        type(coscatter_world) :: world
        integer :: rank, half, error
        call MPI_Init(error)
        call MPI_Comm_rank(MPI_COMM_WORLD, rank, error)
        call MPI_Comm_split(MPI_COMM_WORLD, mod(rank, 2), rank, half, error)
        call coscatter_join(half, world)
        if (world%rank == rank/2 .and. world%size == 3 - mod(rank, 2)) print *, 'passed'
        call coscatter_close(world)
        call MPI_Finalize(error)
        end""")
    assert mpi.run(5, build(mpi.fortran, source)).count("passed") == 5


def test_python_joins_from_an_mpi4py_sub_communicator():
    mpi = Mpi("openmpi")
    need(mpi.launcher)
    script = """if True:
        import mpi4py
        mpi4py.rc.thread_level = "single"
        from mpi4py import MPI
        import coscatter
        me = MPI.COMM_WORLD.rank
        half = MPI.COMM_WORLD.Split(me % 2)
        with coscatter.join(half, durability="bare") as world:
            result = world.scatter(coscatter.Layout.blocks(1, world.size), "sum", [0], [me])
            assert (world.rank, result.read([0])[0]) == (half.rank, half.allreduce(me))
        print("passed")
    """
    assert mpi.run(5, sys.executable, "-c", script).count("passed") == 5


def test_fortran_gives_an_error_for_the_null_communicator(mpi, tmp_path):
    source = tmp_path / "null.f90"
    source.write_text("""
        use mpi
        use coscatter
        type(coscatter_world) :: world
        integer :: stat, error
        call MPI_Init(error)
        call coscatter_join(MPI_COMM_NULL, world, stat=stat)
        if (stat == COSCATTER_USAGE) print *, 'passed'
        call MPI_Finalize(error)
        end""")
    assert mpi.run(1, build(mpi.fortran, source)).count("passed") == 1


def test_fortran_gives_an_error_for_the_null_communicator_in_a_process_that_has_a_parent(mpi, tmp_path):
    """Not every build of MPI can spawn, so the program's own MPI_Comm_get_parent stands in for that."""
    source = tmp_path / "child.f90"
    source.write_text("""
        subroutine MPI_Comm_get_parent(parent, error)
          use mpi, only: MPI_COMM_SELF
          integer :: parent, error
          parent = MPI_COMM_SELF
          error = 0
        end subroutine

        use mpi
        use coscatter
        type(coscatter_world) :: world
        integer :: stat, error
        call MPI_Init(error)
        call coscatter_join(MPI_COMM_NULL, world, stat=stat)
        if (stat == COSCATTER_USAGE) print *, 'passed'
        call MPI_Finalize(error)
        end""")
    assert mpi.run(1, build(mpi.fortran, source)).count("passed") == 1


def test_python_refuses_an_intercommunicator():
    mpi = Mpi("openmpi")
    need(mpi.launcher)
    script = """if True:
        from mpi4py import MPI
        import coscatter, pytest
        inter = MPI.COMM_SELF.Create_intercomm(0, MPI.COMM_WORLD, 1 - MPI.COMM_WORLD.rank)
        with pytest.raises(coscatter.UsageError, match="intercommunicator"):
            coscatter.join(inter)
    """
    mpi.run(2, sys.executable, "-c", script)
