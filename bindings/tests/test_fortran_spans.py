"""Arrays whose span, gfortran's distance between two items, was never set, and pointers that look like them."""

import pytest
from tools import PROGRAMS, build, need, run


@pytest.fixture(scope="module")
def spans(tmp_path_factory):
    need("gfortran")
    run("gfortran", "-c", PROGRAMS / "spans.c", "-o", built := tmp_path_factory.mktemp("spans") / "spans.o")
    return built


@pytest.fixture(scope="module")
def unset_span(spans):
    """The program with the library, and without it."""
    if not run("gfortran", "-dumpversion").startswith("12"):
        pytest.skip("only gfortran 12 is known to do so")
    library = ["-DLIBRARY", *run("pkg-config", "--cflags", "--libs", "coscatter").split()]
    for name, flags in ("with", library), ("without", []):
        run("gfortran", "-O2", f"-J{spans.parent}", PROGRAMS / "unset_span.F90", spans, *flags, "-o", spans.parent / name)
    return spans.parent / "with", spans.parent / "without"


def test_a_pointer_to_a_component_of_a_few_structures_is_not_taken_for_an_allocation_of_its_own(tmp_path):
    source = tmp_path / "few.f90"
    source.write_text("""
        use coscatter
        implicit none
        type link
          integer :: cell, other
        end type
        type(link), allocatable, target :: links(:)
        integer, pointer :: cells(:)
        type(coscatter_world) :: world
        type(coscatter_layout) :: grid
        type(coscatter_result) :: result
        integer :: n, i, stat
        real(8) :: sums(1)
        call coscatter_join(world)
        call coscatter_layout_blocks(world, 2, grid)
        do n = 1, 20
          links = [(link(1, 2), i=1, n)]
          call point(links, cells)
          call coscatter_scatter(world, grid, COSCATTER_SUM, cells, [(1d0, i=1, n)], result, stat=stat)
          if (stat == 0) then
            call coscatter_read(result, [1], sums)
            if (sums(1) /= n) error stop 'wrong'
            call coscatter_free(result)
          end if
          deallocate (links)
        end do
        print '(a)', 'passed'
        contains
          subroutine point(all, view)
            type(link), target :: all(:)
            integer, pointer :: view(:)
            view => all%cell
          end subroutine
        end
    """)
    assert "passed" in run(build("gfortran", source, options=("-w",)))


IS_AMBIGUOUS = pytest.mark.xfail(strict=True, raises=LookupError, reason="known issue: a few packed items are refused")


@pytest.mark.parametrize("may_refuse_a_few", [True, pytest.param(False, marks=IS_AMBIGUOUS)])
def test_an_allocatable_whose_span_was_never_set_is_read_rightly(tmp_path, spans, may_refuse_a_few):
    source = tmp_path / "packed.f90"
    source.write_text("""
        use coscatter
        implicit none
        integer(8), parameter :: litter(7) = [0_8, 1_8, 4_8, 8_8, 24_8, -1_8, 2_8**46]
        integer, parameter :: sizes(7) = [1, 2, 3, 7, 1000, 5000000, 50001]
        type(coscatter_world) :: world
        type(coscatter_layout) :: grid
        integer :: nth, each, i
        call coscatter_join(world)
        call coscatter_layout_blocks(world, 4, grid)
        do each = 1, size(sizes)
          do nth = 1, size(litter)
            call deposit([(mod(i, 4) + 1, i=1, sizes(each))], litter(nth))
          end do
        end do
        print '(a)', 'passed'
        contains
          subroutine deposit(every, span)
            integer, intent(in) :: every(:)
            integer(8), intent(in) :: span
            integer, allocatable :: cells(:)
            real(8), allocatable :: masses(:)
            type(coscatter_result) :: result
            real(8) :: sums(4)
            integer :: stat
            interface
              subroutine litter_cells(a, span)
                integer, allocatable :: a(:)
                integer(8), value :: span
              end subroutine
              subroutine litter_masses(a, span)
                real(8), allocatable :: a(:)
                integer(8), value :: span
              end subroutine
            end interface
            cells = pack(every, every > 0)
            masses = pack(real(every, 8), every > 0)
            call litter_cells(cells, span)
            call litter_masses(masses, span)
            call coscatter_scatter(world, grid, COSCATTER_SUM, cells, masses, result, stat=stat)
            ! These are the very bytes of a pointer to a component of so few structures.
            if (stat /= 0 .and. size(every) > 1 .and. span > 4 .and. span <= 24 .and. (size(every) - 1)*span < 56) then
              print '(a)', 'refused a few'
              return
            end if
            if (stat /= 0) error stop 'refused'
            call coscatter_read(result, [1, 2, 3, 4], sums)
            if (any(sums /= [(i*count(every == i), i=1, 4)])) error stop 'wrong'
            call coscatter_free(result)
          end subroutine
        end
    """)
    said = run(build("gfortran", source, options=("-w", spans)))
    assert "passed" in said
    if "refused a few" in said and not may_refuse_a_few:
        raise LookupError(said)


def test_a_few_packed_items_have_every_byte_of_a_pointer_that_means_others(tmp_path, spans):
    source = tmp_path / "twins.f90"
    source.write_text("""
        use iso_c_binding
        implicit none
        interface
          subroutine litter_cells(a, span)
            integer, allocatable :: a(:)
            integer(8), value :: span
          end subroutine
          subroutine show(a)
            integer :: a(:)
          end subroutine
        end interface
        type link
          integer :: cell, other
        end type
        integer, allocatable :: cells(:)
        integer, pointer :: view(:)
        type(link), pointer :: links(:)
        integer :: every(2) = [1, 2]
        cells = pack(every, every > 0)
        call litter_cells(cells, 8_8)
        call show(cells)
        ! malloc gives two links the same block.
        call c_f_pointer(transfer(loc(cells), c_null_ptr), links, [2])
        call point(links, view)
        call show(view)
        contains
          subroutine point(all, view)
            type(link), target :: all(:)
            integer, pointer :: view(:)
            view => all%cell
          end subroutine
        end
    """)
    run("gfortran", source, spans, "-o", tmp_path / "twins")
    packed, pointer = run(tmp_path / "twins").splitlines()
    assert packed == pointer


@pytest.mark.parametrize("span", [0, 4, 2**46, -(2**46)])
def test_a_packed_array_that_comes_through_a_bind_c_dummy_with_impossible_strides_is_refused(unset_span, span):
    assert run(unset_span[0], "dummy", span).split() == ["refused"]


MISREAD = [("dummy", 16), ("associate", 0)]


@pytest.mark.parametrize("name, span", MISREAD)
def test_a_program_without_the_library_misreads_a_name_for_a_packed_array(unset_span, name, span):
    assert run(unset_span[1], name, span).split() == ["WRONG"]


@pytest.mark.xfail(strict=True, raises=ArithmeticError, reason="gfortran 12 misplaces the items in the caller's own code")
@pytest.mark.parametrize("name, span", MISREAD)
def test_known_issue_a_name_for_a_packed_array_is_read_rightly_or_refused(unset_span, name, span):
    if "WRONG" in (said := run(unset_span[0], name, span)):
        raise ArithmeticError(said)
