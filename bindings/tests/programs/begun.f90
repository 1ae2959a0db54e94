! Begins rounds of every size, from those that are copied to those that are read several times, beside blocking ones.
program begun
  use coscatter
  implicit none
  integer, parameter :: sizes(8) = [0, 1, 1000, 1800, 1900, 3000, 100001, 1500000]
  type(coscatter_world) :: world
  type(coscatter_layout) :: row, grid
  integer, allocatable, target :: cells(:), pairs(:, :)
  real(8), allocatable, target :: values(:, :), masses(:)
  type(coscatter_pending) :: rounds(2)
  type(coscatter_result) :: due, found
  real(8), pointer :: due_block(:, :), found_block(:, :)
  integer :: nth, n, i, stat

  call coscatter_join(world)
  call coscatter_layout_blocks(world, 900000, row, components=3)
  call coscatter_layout_even_grid([700, 300*world%size], [1, world%size], grid)
  do nth = 1, size(sizes)
    n = sizes(nth)
    if (nth > 1) deallocate (cells, pairs, values, masses)
    allocate (cells(n), pairs(2, n), values(3, n), masses(n))
    do i = 1, n
      cells(i) = int(mod(7919_8*i, 900000_8)) + 1
      pairs(:, i) = [mod(cells(i), 700), mod(i, 300*world%size)] + 1
      values(:, i) = [1d0, -3d0, 1d9]/(i + world%rank)
      masses(i) = values(1, i)
    end do
    call coscatter_begin(world, row, COSCATTER_SUM, cells, values, rounds(1))
    call coscatter_begin(world, grid, COSCATTER_SUM, pairs, masses, rounds(2))
    call coscatter_scatter(world, row, COSCATTER_SUM, cells, values, due)
    call compare(rounds(1))
    call coscatter_scatter(world, grid, COSCATTER_SUM, pairs, masses, due)
    call compare(rounds(2))
  end do

  if (world%rank == 0) cells(n) = 900001
  call coscatter_begin(world, row, COSCATTER_SUM, cells, values, rounds(1))
  call coscatter_wait(rounds(1), found, stat=stat)
  if (index(coscatter_last_error(), 'index 900001 at position 1499999') == 0) error stop coscatter_last_error()
  call coscatter_begin(world, grid, COSCATTER_SUM, pairs, masses(2:), rounds(1))
  call coscatter_wait(rounds(1), found, stat=stat)
  if (index(coscatter_last_error(), 'there are 1499999 values') == 0) error stop coscatter_last_error()
  call coscatter_close(world)
  print '(a)', 'passed'

contains

  subroutine compare(round)
    type(coscatter_pending), intent(inout) :: round
    call coscatter_wait(round, found)
    call coscatter_local(due, due_block)
    call coscatter_local(found, found_block)
    if (any(transfer(due_block, [0_8]) /= transfer(found_block, [0_8]))) error stop 'other sums'
    call coscatter_free(due)
    call coscatter_free(found)
  end subroutine
end program
