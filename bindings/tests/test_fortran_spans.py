"""Arrays whose span, gfortran's distance between two items, was never set, and pointers that look like them."""

import pytest
from tools import build, need, run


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
def test_an_allocatable_whose_span_was_never_set_is_read_rightly(tmp_path, may_refuse_a_few):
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
    # What the stack held, put there on purpose.
    (tmp_path / "litter.c").write_text("""
        void litter_cells_(long *descriptor, long span) { descriptor[4] = span; }
        void litter_masses_(long *descriptor, long span) { descriptor[4] = span; }
    """)
    need("gfortran")
    run("gfortran", "-c", tmp_path / "litter.c", "-o", tmp_path / "litter.o")
    said = run(build("gfortran", source, options=("-w", tmp_path / "litter.o")))
    assert "passed" in said
    if "refused a few" in said and not may_refuse_a_few:
        raise LookupError(said)
