! The caller's arrays. Every one goes through `describe`, and is then known only by its description.
module coscatter_arguments
  use coscatter_patterns
  implicit none

  !> Where an array's items are. If they are dense, `row` is the array itself. If they are lost, nothing can find them.
  type, bind(C) :: argument
    type(c_ptr) :: first, row
    integer(c_size_t) :: count, item_bytes
    integer(c_int32_t) :: type, rank
    logical(c_bool) :: is_dense, is_lost
    integer(c_int64_t) :: extents(15), strides(15)
  end type

  ! These are in descriptors.c.
  interface
    subroutine c_describe_array(items, native, item_bytes, type, it) bind(C, name='coscatter_fortran_describe')
      import
      type(*), intent(in), target :: items(..)
      type(c_ptr), value :: native
      integer(c_size_t), value :: item_bytes
      integer(c_int32_t), value :: type
      type(argument), intent(out) :: it
    end subroutine

    ! Without bind(C) it gets gfortran's own descriptor.
    type(c_ptr) function coscatter_fortran_native(items)
      import
      type(*), intent(in), target :: items(..)
    end function

    subroutine pack_row(it) bind(C, name='coscatter_fortran_pack')
      import
      type(argument), intent(inout) :: it
    end subroutine

    subroutine pack_output(it) bind(C, name='coscatter_fortran_pack_output')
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

  !> Give it the dummy argument itself. Passed on to an assumed-shape one, an array may lose its strides.
  !> The items have no type here, so C gets their size as the caller's descriptor has it, and not as it was declared.
  subroutine describe(items, item_bytes, type, it)
    type(*), intent(in), target :: items(..)
    integer(c_size_t), value :: item_bytes
    integer(c_int32_t), value :: type
    type(argument), intent(out) :: it
#ifdef __GFORTRAN__
    call c_describe_array(items, coscatter_fortran_native(items), item_bytes, type, it)
#else
    call c_describe_array(items, c_null_ptr, item_bytes, type, it)
#endif
  end subroutine

  subroutine describe_if_present(items, item_bytes, type, it)
    type(*), intent(in), optional, target :: items(..)
    integer(c_size_t), value :: item_bytes
    integer(c_int32_t), value :: type
    type(argument), allocatable, intent(out) :: it
    if (.not. present(items)) return
    allocate (it)
    call describe(items, item_bytes, type, it)
  end subroutine

  !> A copy of a small array's items. It is empty if they are lost.
  function bytes_of(items, item_bits) result(bytes)
    type(*), intent(in), target :: items(..)
    integer, intent(in) :: item_bits
    integer(c_int8_t), allocatable :: bytes(:)
    integer(c_int8_t), pointer :: row(:)
    type(argument) :: it
    call describe(items, int(item_bits/8, c_size_t), COSCATTER_I32, it)
    call pack_row(it)
    allocate (bytes(0))
    if (c_associated(it%row)) then
      call c_f_pointer(it%row, row, [it%count*it%item_bytes])
      bytes = row
    end if
    call release_row(it, INPUT)
  end function

  logical function is_lost(items, item_bits)
    type(*), intent(in), optional, target :: items(..)
    integer, intent(in) :: item_bits
    type(argument) :: it
    is_lost = .false.
    if (.not. present(items)) return
    call describe(items, int(item_bits/8, c_size_t), COSCATTER_I32, it)
    is_lost = it%is_lost
  end function

  !> The shape of a grid. It is empty, which the library refuses, if one of the grid's other rows is lost.
  function shape_of(shape, periodic, parts)
    integer, intent(in), target :: shape(..)
    logical, intent(in), optional, target :: periodic(..)
    integer, intent(in), optional, target :: parts(..)
    integer, allocatable :: shape_of(:)
    shape_of = numbers(shape)
    if (is_lost(periodic, storage_size(.true.)) .or. is_lost(parts, storage_size(0))) shape_of = [integer ::]
  end function

  function numbers(given)
    integer, intent(in), target :: given(..)
    integer, allocatable :: numbers(:)
    numbers = transfer(bytes_of(given, storage_size(given)), [0])
  end function

  function flags(given)
    logical, intent(in), optional, target :: given(..)
    logical, allocatable :: flags(:)
    allocate (flags(0))
    if (present(given)) flags = transfer(bytes_of(given, storage_size(given)), [.false.])
  end function

  !> One that can't be read gives an empty one. The library refuses boxes that do not cover the grid.
  function table(given)
    integer, intent(in), target :: given(..)
    integer, allocatable :: table(:, :)
    associate (items => numbers(given))
      table = reshape(items, [size(given, 1), size(items)/max(size(given, 1), 1)])
    end associate
  end function

  !> Copies a few numbers into a caller's array of as many.
  subroutine give_numbers(from, room)
    integer, intent(in) :: from(:)
    integer, intent(inout), target :: room(..)
    integer, pointer :: row(:)
    type(argument) :: it
    call describe(room, storage_size(room, c_size_t)/8, COSCATTER_I32, it)
    call pack_row(it)
    if (.not. c_associated(it%row)) return
    call c_f_pointer(it%row, row, [it%count])
    row = from
    call release_row(it, OUTPUT)
  end subroutine

  type(c_array) function row_of(it)
    type(argument), intent(in) :: it
    row_of = c_array(it%row, it%count, it%type)
  end function

  !> The numbers of items after which an axis of an array begins again, in order, and filled up with 1.
  function cuts_of(it) result(cuts)
    type(argument), intent(in) :: it
    integer(c_int64_t) :: cuts(MOST_CUTS)
    integer :: axis
    cuts = 1
    do axis = 1, min(it%rank - 1, MOST_CUTS)
      cuts(axis) = product(it%extents(:axis))
    end do
  end function

  !> Whether values have a shape that does not fit so many cells, such as (n, k) for (k, n). The library sees only sizes.
  !> `cell_cuts` are those of the indices, counted in cells. The values may join some axes of the shape (k, cells), or
  !> split some, but not both.
  logical function is_transposed(values, cells, cell_cuts)
    type(argument), intent(in) :: values
    integer(c_size_t), intent(in) :: cells
    integer(c_int64_t), intent(in), optional :: cell_cuts(MOST_CUTS)
    integer(c_int64_t) :: k, due(MOST_CUTS + 1), found(MOST_CUTS)
    is_transposed = .false.
    if (values%rank < 2 .or. values%count == 0 .or. cells == 0) return
    if (mod(values%count, cells) /= 0) return
    k = values%count/cells
    due = k
    if (present(cell_cuts)) due(2:) = k*cell_cuts
    found = cuts_of(values)
    ! A cell's components may have any shape, as those of a tensor do.
    if (any(found == k)) found = max(found, k)
    is_transposed = .not. (are_among(found, due) .or. are_among(due, found))

  contains

    logical function are_among(some, others)
      integer(c_int64_t), intent(in) :: some(:), others(:)
      integer :: i
      are_among = all([(some(i) == 1 .or. some(i) == values%count .or. any(others == some(i)), i=1, size(some))])
    end function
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
    is_misshapen = splits_cells(dimensions, cells)
    if (is_misshapen .or. values%rank < 2) return
    is_misshapen = is_transposed(values, cells%count/dimensions, max(cuts_of(cells)/dimensions, 1_c_int64_t))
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
