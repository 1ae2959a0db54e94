! The body of a module for one VALUE_TYPE and one INDEX_KIND. coscatter_typed.F90 includes it for each pair.
  use coscatter_grids
  use coscatter_on_demand, only: coscatter_chunk, c_chunk_add
  implicit none
  private
  public :: coscatter_chunk_add, coscatter_gather
  public :: coscatter_scatter, coscatter_begin, coscatter_read

  integer(c_int32_t), parameter :: INDEX_CODE = merge(COSCATTER_I32, COSCATTER_I64, INDEX_KIND == c_int32_t)
  character(*), parameter :: TRANSPOSED = 'a table has the shape (n, k), but must be (k, n) for n cells'

  interface coscatter_scatter
    module procedure scatter
  end interface
  interface coscatter_begin
    module procedure begin
  end interface
  interface coscatter_chunk_add
    module procedure chunk_add
  end interface
  interface coscatter_gather
    module procedure gather
  end interface
  interface coscatter_read
    module procedure read_cells
  end interface

contains

  subroutine scatter(world, layout, op, cells, values, result, tag, fill, deadline, first_index, stat)
    type(coscatter_world), intent(in) :: world
    type(coscatter_layout), intent(in) :: layout
    integer(c_int32_t), intent(in) :: op
    integer(INDEX_KIND), intent(in), target :: cells(..)
    VALUE_TYPE, intent(in), target :: values(..)
    type(coscatter_result), intent(out) :: result
    integer(c_int64_t), intent(in), optional :: tag
    VALUE_TYPE, intent(in), optional, target :: fill
    real(c_double), intent(in), optional :: deadline
    integer, intent(in), optional :: first_index
    integer, intent(out), optional :: stat
    integer(c_int32_t) :: status
    if (is_misshapen(dimensions_of(layout), cells, values)) then
      status = c_refuse(world%handle, c_text(TRANSPOSED))
    else if (is_contiguous(cells) .and. is_contiguous(values)) then
      ! Declaring the arrays contiguous would be shorter, but gfortran then copies some that already are.
      call submit(cells, values)
    else
      select rank (values)
      rank (1); call submit(row_of(cells), pack(values, .true.))
      rank (2); call submit(row_of(cells), pack(values, .true.))
      rank default; status = c_refuse(world%handle, c_text('only arrays of rank 1 or 2 may have strides'))
      end select
    end if
    call finish_result(status, result, stat)

  contains

    subroutine submit(cells, values)
      integer(INDEX_KIND), intent(in), target :: cells(..)
      VALUE_TYPE, intent(in), target :: values(..)
      status = c_scatter(world%handle, layout%handle, op, array_of(cells, INDEX_CODE), &
                         array_of(values, VALUE_CODE), options_of(tag, fill, deadline, first_index), result%handle)
    end subroutine
  end subroutine

  ! The arrays are pointers so that the compiler refuses an expression, which would be gone after this call.
  ! They are read until coscatter_wait. After a change the round may fail, or commit wrong values.
  subroutine begin(world, layout, op, cells, values, pending, tag, fill, deadline, first_index, stat)
    type(coscatter_world), intent(in) :: world
    type(coscatter_layout), intent(in) :: layout
    integer(c_int32_t), intent(in) :: op
    integer(INDEX_KIND), intent(in), pointer :: cells(..)
    VALUE_TYPE, intent(in), pointer :: values(..)
    type(coscatter_pending), intent(out) :: pending
    integer(c_int64_t), intent(in), optional :: tag
    VALUE_TYPE, intent(in), optional, target :: fill
    real(c_double), intent(in), optional :: deadline
    integer, intent(in), optional :: first_index
    integer, intent(out), optional :: stat
    integer(c_int32_t) :: status
    if (is_misshapen(dimensions_of(layout), cells, values)) then
      status = c_refuse(world%handle, c_text(TRANSPOSED))
    else if (is_contiguous(cells) .and. is_contiguous(values)) then
      status = c_begin(world%handle, layout%handle, op, array_of(cells, INDEX_CODE), &
                       array_of(values, VALUE_CODE), options_of(tag, fill, deadline, first_index), pending%handle)
    else
      status = c_refuse(world%handle, c_text('coscatter_begin needs contiguous arrays'))
    end if
    call finish(status, stat)
  end subroutine

  subroutine chunk_add(out, cells, values, stat)
    type(coscatter_chunk), intent(in) :: out
    integer(INDEX_KIND), intent(in), contiguous, target :: cells(..)
    VALUE_TYPE, intent(in), contiguous, target :: values(..)
    integer, intent(out), optional :: stat
    type(c_array) :: given
    given = array_of(values, VALUE_CODE)
    ! The library makes bad input of too few values.
    if (rank(cells) > 0) then
      if (is_transposed(values, size(cells, rank(cells), c_size_t))) given%count = 0
    end if
    call finish(c_chunk_add(out%handle, array_of(cells, INDEX_CODE), given), stat)
  end subroutine

#include "gather.inc"

  subroutine read_cells(result, cells, values, stat)
    type(coscatter_result), intent(in) :: result
    integer(INDEX_KIND), intent(in) :: cells(..)
    VALUE_TYPE, intent(out), contiguous, target :: values(..)
    integer, intent(out), optional :: stat
    type(c_array) :: room
    integer(c_int64_t), allocatable :: indices(:)
    room = array_of(values, VALUE_CODE)
    if (is_misshapen(dimensions_of(result=result), cells, values)) room%count = 0 ! The library makes an error of that.
    indices = row_of(cells)
    call finish(c_read(result%handle, indices, size(indices, kind=c_size_t), VALUE_CODE, room%data, room%count), stat)
  end subroutine

  !> A copy of all indices, in the order of the array's elements.
  function row_of(cells) result(row)
    integer(INDEX_KIND), intent(in) :: cells(..)
    integer(INDEX_KIND), allocatable :: row(:)
    select rank (cells)
    rank (1); row = cells
    rank (2); row = pack(cells, .true.)
    rank (3); row = pack(cells, .true.)
    rank default; allocate (row(1), source=-huge(row)) ! They are misshapen.
    end select
  end function
