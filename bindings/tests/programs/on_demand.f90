! Writes that a callback makes.
module particles
  use coscatter
  use, intrinsic :: iso_fortran_env
  implicit none
  integer, parameter :: CELLS = 1000, ITEMS = 100000
  logical :: fails = .false.

contains

  !> Each item gives (1, item) to two cells, of which the last is never one.
  subroutine deposit(first, last, out, stat)
    integer(int64), intent(in) :: first, last
    type(coscatter_chunk), intent(in) :: out
    integer, intent(inout) :: stat
    integer(int64) :: item
    do item = first, last
      call coscatter_chunk_add(out, [1_int64, 2 + mod(item, 100_int64)], reshape([1d0, dble(item), 1d0, 0d0], [2, 2]))
    end do
    if (fails .and. last == ITEMS) stat = 3
  end subroutine
end module

program on_demand
  use particles
  implicit none
  type(coscatter_world) :: world
  type(coscatter_layout) :: grid
  type(coscatter_result) :: result
  real(real64) :: values(2, 3)
  integer :: stat

  call coscatter_join(world)
  call coscatter_layout_blocks(world, CELLS, grid, components=2)
  fails = world%rank == world%size - 1
  call coscatter_scatter_from(world, grid, COSCATTER_SUM, COSCATTER_F64, ITEMS, deposit, result, stat=stat)
  if (stat /= COSCATTER_FAILED .or. index(coscatter_last_error(), 'it returned 3') == 0) error stop 'no failure'
  fails = .false.
  call coscatter_scatter_from(world, grid, COSCATTER_SUM, COSCATTER_F64, ITEMS, deposit, result, fill=-1, stat=stat)
  if (stat /= COSCATTER_FAILED .or. index(coscatter_last_error(), 'fill') == 0) error stop 'an integer fill'
  call coscatter_scatter_from(world, grid, COSCATTER_SUM, COSCATTER_F64, ITEMS, deposit, result, fill=-1d0)
  call coscatter_read(result, [1, 101, CELLS], values)
  if (any(values(:, 1) /= world%size*[dble(ITEMS), dble(ITEMS)*(ITEMS + 1)/2])) error stop 'the first cell'
  if (any(values(:, 2) /= [world%size*ITEMS/100, 0]) .or. any(values(:, 3) /= -1)) error stop 'other cells'
  call coscatter_close(world)
  print *, 'passed'
end program
