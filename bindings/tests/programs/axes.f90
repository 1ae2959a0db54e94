! Rows that do not fit a grid's axes, and boxes that do not fit the default integers.
program axes
  use iso_fortran_env
  use coscatter
  implicit none
  type(coscatter_world) :: world
  type(coscatter_layout) :: grid
  integer :: stat, first(1), last(1)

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
