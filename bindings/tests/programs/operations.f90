! Complex sums, minloc and maxloc, and the bitwise operations, as a Fortran program sees them.
program operations
  use, intrinsic :: iso_fortran_env, only: int32, int64, real32, real64
  use coscatter
  implicit none

  type(coscatter_world) :: world
  type(coscatter_layout) :: grid
  type(coscatter_result) :: result

  call coscatter_join(world)
  call coscatter_layout_blocks(world, 2*world%size, grid)
  call complex_values_are_summed
  call the_winner_keeps_its_payload
  call bits_are_combined
  call coscatter_close(world)
  call coscatter_free(world)
  print '(a)', 'passed'

contains

  subroutine expect(truth, what)
    logical, intent(in) :: truth
    character(*), intent(in) :: what
    if (.not. truth) error stop what
  end subroutine

  subroutine complex_values_are_summed
    type(coscatter_layout) :: spinors
    complex(real64) :: table(3, 2), got(3, 1), mine(3, 2)
    complex(real64), pointer :: local(:, :)
    complex(real32) :: narrow(2)
    integer :: stat
    call coscatter_layout_blocks(world, 2*world%size, spinors, components=3)
    table = reshape(cmplx([1, 2, 3, 4, 5, 6], -1, real64), [3, 2])
    call coscatter_scatter(world, spinors, COSCATTER_SUM, [2, 2], table, result)
    call coscatter_read(result, [2], got)
    call expect(all(abs(got(:, 1) - world%size*sum(table, 2)) <= 0), 'a read of complex cells')
    call coscatter_local(result, local)
    call expect(all(shape(local) == [3, 2]) .and. lbound(local, 2) == 2*world%rank + 1, 'the bounds of a block')
    if (world%rank == 0) call expect(all(abs(local(:, 2) - got(:, 1)) <= 0), 'the block')
    mine = (0, 1)
    call coscatter_merge_into(result, mine)
    call expect(all(abs(mine - (0, 1) - local) <= 0), 'a merge')
    call coscatter_free(result)

    call coscatter_scatter(world, grid, COSCATTER_SUM, [1_int64], [(0.5, -2.0)], result)
    call coscatter_read(result, [1, 2], narrow)
    call expect(all(abs(narrow - [world%size*(0.5, -2.0), (0.0, 0.0)]) <= 0), 'a narrow sum')
    call coscatter_free(result)
    call coscatter_scatter(world, grid, COSCATTER_MAX, [1], [(0.5, -2.0)], result, stat=stat)
    call expect(stat == COSCATTER_FAILED, 'complex values have no max')
  end subroutine

  subroutine the_winner_keeps_its_payload
    type(coscatter_located_f64) :: pairs(2), got(2)
    type(coscatter_located_f64), pointer :: local(:)
    type(coscatter_located_i32), allocatable :: winners(:)
    integer(int64), allocatable :: cells(:)
    pairs = [coscatter_located_f64(0.5, -1 - world%rank), coscatter_located_f64(0.75, -99)]
    call coscatter_scatter(world, grid, COSCATTER_MINLOC, [2, 2], pairs, result)
    call coscatter_read(result, [2, 1], got)
    call expect(abs(got(1)%value - 0.5) <= 0 .and. got(1)%payload == -world%size, 'the least payload of a tie')
    call expect(got(2)%value > huge(0.0_real64) .and. got(2)%payload == huge(0_int64), 'an untouched cell')
    call coscatter_local(result, local)
    call expect(lbound(local, 1) == 2*world%rank + 1 .and. size(local) == 2, 'the bounds of a block')
    call coscatter_free(result)

    call coscatter_scatter(world, grid, COSCATTER_MAXLOC, [1], [coscatter_located_i32(world%rank, 7 + world%rank)], result)
    call coscatter_touched(result, cells, winners)
    call expect(size(winners) == merge(1, 0, world%rank == 0), 'the touched cells')
    call expect(all(winners%value == world%size - 1 .and. winners%payload == 6 + world%size), 'the greatest value')
    call coscatter_free(result)
  end subroutine

  subroutine bits_are_combined
    integer(int32) :: got(2)
    call coscatter_scatter(world, grid, COSCATTER_AND, [1], [not(ishft(1, world%rank))], result)
    call coscatter_read(result, [1, 2], got)
    call expect(all(got == [ishft(-1, world%size), -1]), 'and')
    call coscatter_free(result)
    call coscatter_scatter(world, grid, COSCATTER_XOR, [1, 1], [64, 64 + ishft(1, world%rank)], result)
    call coscatter_read(result, [1, 2], got)
    call expect(all(got == [2**world%size - 1, 0]), 'xor')
    call coscatter_free(result)
  end subroutine
end program
