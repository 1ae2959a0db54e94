! The body of a module for one VALUE_TYPE. coscatter_typed.F90 includes it for each.
  use coscatter_base
  implicit none
  private
  public :: coscatter_local

  interface coscatter_local
    module procedure local_values, local_cells
  end interface

contains

  subroutine local_values(result, values, stat)
    type(coscatter_result), intent(in) :: result
    VALUE_TYPE, pointer, intent(out) :: values(:)
    integer, intent(out), optional :: stat
    type(c_block) :: block
    VALUE_TYPE, pointer :: from_one(:)
    call finish(c_local(result%handle, VALUE_CODE, block), stat)
    nullify (values)
    if (.not. c_associated(block%values)) return
    call c_f_pointer(block%values, from_one, [block%count])
    values((block%start - block%first_index)*block%components + block%first_index:) => from_one
  end subroutine

  subroutine local_cells(result, values, stat)
    type(coscatter_result), intent(in) :: result
    VALUE_TYPE, pointer, intent(out) :: values(:, :)
    integer, intent(out), optional :: stat
    type(c_block) :: block
    VALUE_TYPE, pointer :: from_one(:, :)
    call finish(c_local(result%handle, VALUE_CODE, block), stat)
    nullify (values)
    if (.not. c_associated(block%values)) return
    call c_f_pointer(block%values, from_one, [int(block%components, c_int64_t), block%end - block%start])
    values(1:, block%start:) => from_one
  end subroutine
