! Rows that do not fit a grid's axes, and boxes that do not fit the default integers.
program axes
  use iso_fortran_env
  use coscatter
  implicit none
  type(coscatter_world) :: world
  type(coscatter_layout) :: grid
  type(coscatter_result) :: result
  integer, pointer :: row(:)
  integer :: stat, first(1), last(1), table(2, 6), across(6, 2)

  call coscatter_join(world)
  call coscatter_layout_grid(world, [4, 6], [1, 1], [4, 6], grid, periodic=[.true.], stat=stat)
  call refused('each axis')
  call coscatter_layout_boxes([4, 6], reshape([1, 1], [2, 1]), reshape([4, 6], [2, 1]), grid, periodic=[.true.], stat=stat)
  call refused('each axis')
  call coscatter_layout_even_grid([4, 6], [1, 1], grid, periodic=[.true.], stat=stat)
  call refused('each axis')
  call coscatter_layout_even_grid([4, 6], [1, 1], grid, periodic=[.true., .true., .true.], stat=stat)
  call refused('each axis')
  call coscatter_layout_even_grid([4, 6], [1, 1, 2], grid, stat=stat)
  call refused('each axis')
  call coscatter_layout_even_grid([4, 6], [1, 1, 1], grid, periodic=[.true., .true., .false.])

  call coscatter_layout_boxes([9], reshape([1, 6], [1, 2]), reshape([2, 9], [1, 2]), grid, components=2, counts=[2], gaps=.true.)
  call coscatter_scatter(world, grid, COSCATTER_SUM, [6], [3, 4], result, out=table)
  if (any(table(:, 3) /= [3, 4])) error stop 'several boxes'
  call coscatter_local(result, row, stat)
  call refused('several boxes')
  call coscatter_merge_into(result, across, stat)
  call refused('')
  call coscatter_scatter(world, grid, COSCATTER_SUM, [6], [3, 4], result, out=across, stat=stat)
  call refused('has not the shape')

  call coscatter_layout_blocks(world, 2_int64**32 + 5, grid)
  call coscatter_layout_box(grid, 0, first, last, stat)
  call refused('default integers')
  call coscatter_close(world)
  print '(a)', 'passed'

contains

  subroutine refused(words)
    character(*), intent(in) :: words
    if (stat == 0) error stop 'not refused: '//words
    if (index(coscatter_last_error(), words) == 0) error stop coscatter_last_error()
  end subroutine
end program
