! The caller's arrays. Every one goes through `describe`, and is then known only by its description.
module coscatter_arguments
  use coscatter_grids
  implicit none

  !> Where an array's items are. If they are dense, `row` is the array itself.
  type, bind(C) :: argument
    type(c_ptr) :: first, row
    integer(c_size_t) :: count, item_bytes
    integer(c_int32_t) :: type, rank
    logical(c_bool) :: is_dense
    integer(c_int64_t) :: extents(15), strides(15)
  end type

  ! These are in descriptors.c.
  interface
    !> Give it the dummy argument itself. Passed on to an assumed-shape one, an array may lose its strides.
    subroutine describe(items, item_bytes, type, it) bind(C, name='coscatter_fortran_describe')
      import
      type(*), intent(in), target :: items(..)
      integer(c_size_t), value :: item_bytes
      integer(c_int32_t), value :: type
      type(argument), intent(out) :: it
    end subroutine

    subroutine pack_row(it) bind(C, name='coscatter_fortran_pack')
      import
      type(argument), intent(inout) :: it
    end subroutine

    subroutine release_row(it, is_output) bind(C, name='coscatter_fortran_release')
      import
      type(argument), intent(inout) :: it
      logical(c_bool), value :: is_output
    end subroutine
  end interface

  logical(c_bool), parameter :: INPUT = .false., OUTPUT = .true.

contains

  type(c_array) function row_of(it)
    type(argument), intent(in) :: it
    row_of = c_array(it%row, it%count, it%type)
  end function

  !> Whether a table for `cells` cells has their k values last, and not first. The library sees only its size.
  logical function is_transposed(values, cells)
    type(argument), intent(in) :: values
    integer(c_size_t), intent(in) :: cells
    integer(c_int64_t) :: k
    is_transposed = .false.
    if (values%rank < 2 .or. values%count == 0) return
    k = values%extents(values%rank)
    if (k == 1 .or. values%count /= k*cells) return
    is_transposed = values%extents(1) /= k .and. (values%rank == 2 .or. mod(values%extents(1), k) /= 0)
  end function

  !> Whether a table of a grid's indices has not those of a cell first.
  logical function splits_cells(dimensions, cells)
    integer, intent(in) :: dimensions
    type(argument), intent(in) :: cells
    splits_cells = .false.
    if (dimensions > 1 .and. cells%rank > 1 .and. cells%count > 0) splits_cells = cells%extents(1) /= dimensions
  end function

  !> Whether the indices, or the values for them, are a table that lies the wrong way.
  logical function is_misshapen(dimensions, cells, values)
    integer, intent(in) :: dimensions
    type(argument), intent(in) :: cells, values
    integer :: last
    is_misshapen = splits_cells(dimensions, cells) .or. is_transposed(values, cells%count/dimensions)
    ! Values of (n, 8) for cells of (8, n), or of (D, 8, n).
    last = cells%rank
    if (values%rank /= 2 .or. last /= merge(2, 3, dimensions == 1) .or. values%count == 0) return
    if (any(values%extents(:2) == 1) .or. values%extents(1) == values%extents(2)) return
    is_misshapen = is_misshapen .or. all(values%extents(:2) == cells%extents([last, last - 1]))
  end function

  !> Whether an array has not the shape of a box. The library sees only its size, which is all that a row has.
  logical function is_other_box(view, block)
    type(c_view), intent(in) :: view
    type(argument), intent(in) :: block
    integer(c_int64_t), allocatable :: extents(:)
    is_other_box = .false.
    if (block%rank < 2 .or. block%count == 0) return
    extents = view%end(:view%dimensions) - view%start(:view%dimensions)
    if (view%order /= COSCATTER_ORDER_FORTRAN) extents = extents(size(extents):1:-1)
    ! The components come first.
    if (block%rank >= size(extents)) then
      is_other_box = any(block%extents(block%rank - size(extents) + 1:block%rank) /= extents)
    else
      is_other_box = is_transposed(block, product(extents))
    end if
  end function
end module
