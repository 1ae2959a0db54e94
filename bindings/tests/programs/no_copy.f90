! Stands in for the library's two round calls, to see which addresses the module hands them.
module spy
  use coscatter_c, only: c_array
  use, intrinsic :: iso_c_binding
  implicit none
  type(c_ptr) :: cells_seen, values_seen

contains

  integer(c_int32_t) function scatter(world, layout, op, cells, values) bind(C, name='coscatter_scatter')
    type(c_ptr), value :: world, layout
    integer(c_int32_t), value :: op
    type(c_array), value :: cells, values
    cells_seen = cells%data
    values_seen = values%data
    scatter = merge(op, op, c_associated(world, layout)) ! Some error. This uses every argument, for -Werror.
  end function

  integer(c_int32_t) function begin(world, layout, op, cells, values) bind(C, name='coscatter_begin_checked')
    type(c_ptr), value :: world, layout
    integer(c_int32_t), value :: op
    type(c_array), value :: cells, values
    begin = scatter(world, layout, op, cells, values)
  end function
end module

program no_copy
  use coscatter
  use spy
  implicit none
  type(coscatter_world) :: world
  type(coscatter_layout) :: grid
  type(coscatter_result) :: result
  type(coscatter_pending) :: round
  integer, allocatable, target :: cells(:)
  real(c_double), allocatable, target :: values(:, :)
  integer :: stat

  allocate (cells(100), source=1)
  allocate (values(2, 100), source=1d0)
  call coscatter_scatter(world, grid, COSCATTER_SUM, cells, values, result, stat=stat)
  call report(1)
  call coscatter_begin(world, grid, COSCATTER_SUM, cells(11:), values(:, 11:), round, stat=stat)
  call report(11)
  call through_assumed_shape(cells(21:), values(:, 21:))
  call report(21)

contains

  subroutine through_assumed_shape(some_cells, some_values)
    integer, intent(in) :: some_cells(:)
    real(c_double), intent(in) :: some_values(:, :)
    call coscatter_scatter(world, grid, COSCATTER_SUM, some_cells, some_values, result, stat=stat)
  end subroutine

  subroutine report(first)
    integer, intent(in) :: first
    logical :: same
    same = c_associated(cells_seen, c_loc(cells(first))) .and. c_associated(values_seen, c_loc(values(1, first)))
    print *, merge("the caller's own", "a copy          ", same)
  end subroutine
end program
