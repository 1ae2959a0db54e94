! Writes that the caller adds as it goes. The module `coscatter` describes the calls.
module coscatter_accumulations
  use coscatter_grids
  use coscatter_on_demand, only: address_if, c_chunk_add
  implicit none
  private
  public :: coscatter_accumulation, coscatter_accumulate, coscatter_accumulate_finish, coscatter_accumulate_refuse
  public :: c_accumulate_add

  !> A scatter whose writes are being added.
  type :: coscatter_accumulation
    type(c_ptr) :: handle = c_null_ptr
    !> The number of indices that name a cell.
    integer :: dimensions = 1
  end type

  procedure(c_chunk_add), bind(C, name='coscatter_accumulate_add') :: c_accumulate_add

  interface
    integer(c_int32_t) function c_accumulate(world, layout, op, type, options, writes) bind(C, name='coscatter_accumulate')
      import
      type(c_ptr), value :: world, layout
      integer(c_int32_t), value :: op, type
      type(c_options), intent(in) :: options
      type(c_ptr), intent(out) :: writes
    end function

    integer(c_int32_t) function c_finish(writes, result) bind(C, name='coscatter_accumulate_finish')
      import
      type(c_ptr), intent(inout) :: writes
      type(c_ptr), intent(out) :: result
    end function

    integer(c_int32_t) function c_accumulate_refuse(writes, why) bind(C, name='coscatter_accumulate_refuse')
      import
      type(c_ptr), intent(inout) :: writes
      character(kind=c_char), intent(in) :: why(*)
    end function
  end interface

contains

  subroutine coscatter_accumulate(world, layout, op, type, writes, tag, fill, deadline, first_index, stat, stored, skip_outside)
    type(coscatter_world), intent(in) :: world
    type(coscatter_layout), intent(in) :: layout
    integer(c_int32_t), intent(in) :: op, type
    type(coscatter_accumulation), intent(out) :: writes
    integer(c_int64_t), intent(in), optional :: tag
    class(*), intent(in), optional, target :: fill
    real(c_double), intent(in), optional :: deadline
    integer, intent(in), optional :: first_index
    integer, intent(out), optional :: stat
    logical, intent(in), optional :: stored, skip_outside
    type(c_options) :: options
    writes%dimensions = dimensions_of(layout)
    options = options_of(tag, deadline=deadline, first_index=first_index, stored=stored, skip_outside=skip_outside)
    if (present(fill)) options%fill = address_if(type, fill)
    if (present(fill) .and. .not. c_associated(options%fill)) then
      call finish(c_refuse_with(world%handle, c_null_ptr, c_text('fill has not the type of the values'), options), stat)
    else
      call finish(c_accumulate(world%handle, layout%handle, op, type, options, writes%handle), stat)
    end if
  end subroutine

  subroutine coscatter_accumulate_finish(writes, result, stat)
    type(coscatter_accumulation), intent(inout) :: writes
    type(coscatter_result), intent(out) :: result
    integer, intent(out), optional :: stat
    integer(c_int32_t) :: status
    status = c_finish(writes%handle, result%handle)
    call finish_result(status, result, stat)
  end subroutine

  subroutine coscatter_accumulate_refuse(writes, why, stat)
    type(coscatter_accumulation), intent(inout) :: writes
    character(*), intent(in) :: why
    integer, intent(out), optional :: stat
    call finish(c_accumulate_refuse(writes%handle, c_text(why)), stat)
  end subroutine
end module
