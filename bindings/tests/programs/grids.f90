! Grids from Fortran, on four ranks.
program grids
  use, intrinsic :: iso_fortran_env, only: int64, real64
  use coscatter
  implicit none

  type(coscatter_world) :: world
  type(coscatter_layout) :: grid
  type(coscatter_result) :: result
  integer :: stat

  call coscatter_join(world)
  call a_pointer_has_the_bounds_of_the_box
  call components_come_first_and_c_order_reverses_the_axes
  call a_line_has_the_bounds_of_its_box_in_any_order_of_the_ranks
  call coscatter_close(world)
  print '(a)', 'passed'

contains

  subroutine expect(truth, what)
    logical, intent(in) :: truth
    character(*), intent(in) :: what
    if (.not. truth) error stop what
  end subroutine

  subroutine a_pointer_has_the_bounds_of_the_box
    ! Rank 2 owns nothing.
    integer, parameter :: firsts(2, 4) = reshape([2, 3, 1, 1, 1, 1, 1, 3], [2, 4])
    integer, parameter :: lasts(2, 4) = reshape([4, 6, 4, 2, 0, 0, 1, 6], [2, 4])
    integer :: first(2), last(2), cells(2, 24), wide(3, 24), values(24), got(24), i, j, n
    integer, pointer :: box(:, :), too_many(:, :, :, :)
    integer, allocatable :: field(:, :), sums(:)
    integer(int64), allocatable :: points(:, :)
    first = firsts(:, world%rank + 1)
    last = lasts(:, world%rank + 1)
    call coscatter_layout_grid(world, [4, 6], first, merge(last + 1, last, world%rank == 3), grid, stat=stat)
    call expect(stat == COSCATTER_FAILED .and. index(coscatter_last_error(), 'rank 3') > 0, 'a bad box')
    call coscatter_layout_grid(world, [4, 6], first, last, grid, periodic=[.true., .false.])
    if (world%rank == 1) call coscatter_layout_boxes([4, 6], firsts, lasts, grid, periodic=[.true., .false.])

    cells = reshape([((i + 4*(j - 3), j, i=1, 4), j=1, 6)], [2, 24])
    values = [((10*i + j, i=1, 4), j=1, 6)]
    call coscatter_scatter(world, grid, COSCATTER_SUM, transpose(cells), values, result, stat=stat)
    call expect(stat == COSCATTER_FAILED .and. index(coscatter_last_error(), '(k, n)') > 0, 'a transposed table')
    wide = 99
    wide(:2, :) = cells
    if (world%rank == 0) call coscatter_scatter(world, grid, COSCATTER_SUM, wide(:2, :), values, result)
    if (world%rank /= 0) call coscatter_scatter(world, grid, COSCATTER_SUM, cells, values, result)

    call coscatter_local(result, box)
    allocate (field(first(1):last(1), first(2):last(2)), source=1)
    call expect(all(lbound(box) == lbound(field) .and. ubound(box) == ubound(field)), 'the bounds')
    call coscatter_merge_into(result, field)
    call coscatter_touched(result, points, sums)
    call expect(all(shape(points) == [2, size(box)]), 'all are touched')
    do n = 1, size(sums)
      i = int(points(1, n))
      j = int(points(2, n))
      call expect(all([sums(n), box(i, j), field(i, j) - 1] == 4*(10*i + j)), 'a value of the box')
    end do
    field = transpose(field)
    field = 1
    call coscatter_merge_into(result, field, stat)
    call expect(stat == merge(COSCATTER_OK, COSCATTER_USAGE, size(box) == 0) .and. all(field == 1), 'a transposed box')
    call coscatter_read(result, wide(:2, :), got)
    call expect(all(got == 4*values), 'a read')
    call coscatter_local(result, too_many, stat)
    call expect(stat == COSCATTER_USAGE .and. .not. associated(too_many), 'a pointer of another rank')
  end subroutine

  subroutine components_come_first_and_c_order_reverses_the_axes
    real(real64), pointer :: pairs(:, :, :, :), box(:, :, :)
    real(real64), target :: values(2, 1)
    integer(int64), target :: cells(3, 1)
    type(coscatter_pending) :: round
    integer :: first(3), last(3)
    call coscatter_layout_even_grid([5, 3, 4], [2, 1, 2], grid, components=2)
    call coscatter_layout_box(grid, world%rank, first, last)
    if (world%rank == 1) call expect(all([first, last] == [4, 1, 1, 5, 3, 2]), 'the first axis has the nearest ranks')
    cells(:, 1) = [last(1), 2, first(3)]
    values(:, 1) = [1, 2]
    call coscatter_begin(world, grid, COSCATTER_SUM, cells, values, round)
    call coscatter_wait(round, result)
    call coscatter_local(result, pairs)
    call expect(all(lbound(pairs) == [1, first] .and. ubound(pairs) == [2, last]), 'the bounds with components')
    call expect(all(nint(pairs(:, last(1), 2, first(3))) == [1, 2]) .and. nint(sum(pairs)) == 3, 'both components')

    call coscatter_layout_even_grid([5, 3, 4], [2, 1, 2], grid, order=COSCATTER_ORDER_C)
    call coscatter_layout_box(grid, world%rank, first, last)
    call coscatter_scatter(world, grid, COSCATTER_SUM, [last(1), 2, first(3)], [7.0_real64], result)
    call coscatter_local(result, box)
    call expect(all(lbound(box) == first(3:1:-1)) .and. nint(box(first(3), 2, last(1))) == 7, 'C order')
  end subroutine

  subroutine a_line_has_the_bounds_of_its_box_in_any_order_of_the_ranks
    integer, pointer :: line(:)
    integer :: first, i
    first = 10 - 3*world%rank
    call coscatter_layout_grid(world, [12], [first], [first + 2], grid)
    call coscatter_scatter(world, grid, COSCATTER_MAX, [(i, i=1, 12)], [(i, i=1, 12)], result)
    call coscatter_local(result, line)
    call expect(lbound(line, 1) == first .and. all(line == [(i, i=first, first + 2)]), 'the bounds of a line')
  end subroutine
end program
