! Many halos and allreduces as one round. The module `coscatter` describes the calls.
module coscatter_steps
  use coscatter_grids
  implicit none
  private
  public :: coscatter_step, coscatter_step_begin, coscatter_step_commit, coscatter_step_abandon

  !> An open step. Only coscatter_step_commit and coscatter_step_abandon release it.
  type :: coscatter_step
    type(c_ptr) :: handle = c_null_ptr
  end type

  interface
    integer(c_int32_t) function c_step_begin(world, step) bind(C, name='coscatter_step_begin')
      import
      type(c_ptr), value :: world
      type(c_ptr), intent(out) :: step
    end function

    integer(c_int32_t) function c_step_commit(step, deadline) bind(C, name='coscatter_step_commit')
      import
      type(c_ptr), intent(inout) :: step
      real(c_double), value :: deadline
    end function

    integer(c_int32_t) function c_step_abandon(step, why) bind(C, name='coscatter_step_abandon')
      import
      type(c_ptr), intent(inout) :: step
      character(kind=c_char), intent(in) :: why(*)
    end function
  end interface

contains

  subroutine coscatter_step_begin(world, step, stat)
    type(coscatter_world), intent(in) :: world
    type(coscatter_step), intent(inout) :: step
    integer, intent(out), optional :: stat
    type(c_ptr) :: handle
    integer(c_int32_t) :: status
    ! A step that is open already turns this call away, and must keep its handle.
    status = c_step_begin(world%handle, handle)
    if (c_associated(handle)) step%handle = handle
    call finish(status, stat)
  end subroutine

  subroutine coscatter_step_commit(step, deadline, stat)
    type(coscatter_step), intent(inout) :: step
    real(c_double), intent(in), optional :: deadline
    integer, intent(out), optional :: stat
    call finish(c_step_commit(step%handle, seconds_or_zero(deadline)), stat)
  end subroutine

  subroutine coscatter_step_abandon(step, why, stat)
    type(coscatter_step), intent(inout) :: step
    character(*), intent(in) :: why
    integer, intent(out), optional :: stat
    call finish(c_step_abandon(step%handle, c_text(why)), stat)
  end subroutine
end module
