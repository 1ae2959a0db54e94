! Grids: layouts whose blocks are boxes. A box runs from its `first` cell to its `last`, counted from 1.
! Programs call layout_grid as coscatter_layout_grid, and so on: see layouts.inc.
module coscatter_grids
  use coscatter_base
  implicit none

  type, bind(C) :: c_grid
    integer(c_int32_t) :: dimensions = 0
    integer(c_int64_t) :: shape(3) = 0
    integer(c_int32_t) :: order = COSCATTER_ORDER_FORTRAN, components = 1
    logical(c_bool) :: periodic(3) = .false.
  end type

  type, bind(C) :: c_box
    integer(c_int64_t) :: start(3) = -1, end(3) = -1 ! The library refuses an axis that is left so.
  end type

  type, bind(C) :: c_view
    integer(c_int32_t) :: dimensions = 1, order = 0
    integer(c_int64_t) :: start(3) = 0, end(3) = 0, strides(3) = 0
  end type

  character(*), parameter, private :: OTHER_AXES = 'periodic and parts must have one entry for each axis of the shape'

  interface
    integer(c_int32_t) function c_layout_grid(world, grid, mine, count, gaps, layout) &
      bind(C, name='coscatter_layout_grid_boxes')
      import
      type(c_ptr), value :: world
      type(c_grid), intent(in) :: grid
      type(c_box), intent(in) :: mine(*)
      integer(c_size_t), value :: count
      logical(c_bool), value :: gaps
      type(c_ptr), intent(out) :: layout
    end function

    integer(c_int32_t) function c_layout_boxes(grid, boxes, counts, ranks, gaps, layout) &
      bind(C, name='coscatter_layout_counted_boxes')
      import
      type(c_grid), intent(in) :: grid
      type(c_box), intent(in) :: boxes(*)
      integer(c_int32_t), intent(in) :: counts(*)
      integer(c_int32_t), value :: ranks
      logical(c_bool), value :: gaps
      type(c_ptr), intent(out) :: layout
    end function

    integer(c_int32_t) function c_layout_even_grid(grid, parts, layout) bind(C, name='coscatter_layout_even_grid')
      import
      type(c_grid), intent(in) :: grid
      integer(c_int32_t), intent(in) :: parts(*)
      type(c_ptr), intent(out) :: layout
    end function

    integer(c_int32_t) function c_layout_view(layout, rank, view) bind(C, name='coscatter_layout_view')
      import
      type(c_ptr), value :: layout
      integer(c_int32_t), value :: rank
      type(c_view), intent(inout) :: view
    end function

    integer(c_int32_t) function c_local_view(result, view) bind(C, name='coscatter_local_view')
      import
      type(c_ptr), value :: result
      type(c_view), intent(inout) :: view
    end function

    integer(c_int32_t) function c_block_shape(layout, rank, result, view) bind(C, name='coscatter_block_shape')
      import
      type(c_ptr), value :: layout, result
      integer(c_int32_t), value :: rank
      type(c_view), intent(inout) :: view
    end function

    integer(c_int32_t) function c_local_bounds(result, dimensions, lower, upper) bind(C, name='coscatter_local_bounds')
      import
      type(c_ptr), value :: result
      integer(c_size_t), value :: dimensions
      integer(c_int64_t), intent(out) :: lower(*), upper(*)
    end function
  end interface

contains

  !> Collective: the grid in which this rank owns the boxes from firsts(:, b) to lasts(:, b). Its order is Fortran's by default.
  !> For a single box, programs may pass rows.
  subroutine layout_grid(world, shape, firsts, lasts, layout, periodic, components, order, stat, gaps)
    type(coscatter_world), intent(in) :: world
    integer, intent(in) :: shape(:), firsts(:, :), lasts(:, :)
    type(coscatter_layout), intent(out) :: layout
    logical, intent(in), optional :: periodic(:), gaps
    integer, intent(in), optional :: components, order
    integer, intent(out), optional :: stat
    if (flags_misfit(shape, periodic)) then
      call coscatter_refuse(world, OTHER_AXES, stat)
      return
    end if
    associate (mine => boxes_of(firsts, lasts))
      call finish(c_layout_grid(world%handle, grid_of(shape, periodic, components, order), mine, size(mine, kind=c_size_t), &
                                is_true(gaps), layout%handle), stat)
    end associate
  end subroutine

  !> The grid of those boxes, of which rank r owns the next counts(r + 1), or else one. Not collective.
  subroutine layout_boxes(shape, firsts, lasts, layout, periodic, components, order, stat, counts, gaps)
    integer, intent(in) :: shape(:), firsts(:, :), lasts(:, :)
    type(coscatter_layout), intent(out) :: layout
    logical, intent(in), optional :: periodic(:), gaps
    integer, intent(in), optional :: components, order, counts(:)
    integer, intent(out), optional :: stat
    integer, allocatable :: owned(:)
    if (flags_misfit(shape, periodic)) then
      call finish(c_usage_error(c_text(OTHER_AXES)), stat)
      return
    end if
    associate (boxes => boxes_of(firsts, lasts))
      allocate (owned(size(boxes)), source=1)
      if (present(counts)) owned = counts
      if (sum(int(owned, c_int64_t)) /= size(boxes)) owned = [-1] ! The library refuses that.
      call finish(c_layout_boxes(grid_of(shape, periodic, components, order), boxes, owned, size(owned), is_true(gaps), &
                                 layout%handle), stat)
    end associate
  end subroutine

  function boxes_of(firsts, lasts) result(boxes)
    integer, intent(in) :: firsts(:, :), lasts(:, :)
    type(c_box) :: boxes(max(size(firsts, 2), size(lasts, 2)))
    integer :: b
    boxes = c_box()
    do b = 1, min(size(firsts, 2), size(lasts, 2))
      boxes(b) = box_of(firsts(:, b), lasts(:, b))
    end do
  end function

  logical(c_bool) function is_true(flag)
    logical, intent(in), optional :: flag
    is_true = .false.
    if (present(flag)) is_true = flag
  end function

  !> The grid that is cut evenly into so many `parts` along each axis, as a DMDA is. Not collective.
  subroutine layout_even_grid(shape, parts, layout, periodic, components, order, stat)
    integer, intent(in) :: shape(:), parts(:)
    type(coscatter_layout), intent(out) :: layout
    logical, intent(in), optional :: periodic(:)
    integer, intent(in), optional :: components, order
    integer, intent(out), optional :: stat
    if (flags_misfit(shape, periodic) .or. (size(shape) > 0 .and. any(parts(size(shape) + 1:) > 1))) then
      call finish(c_usage_error(c_text(OTHER_AXES)), stat)
      return
    end if
    call finish(c_layout_even_grid(grid_of(shape, periodic, components, order), [parts, 0, 0, 0], layout%handle), stat)
  end subroutine

  !> The first and the last cell of a rank's box, as far as the arrays have room.
  subroutine layout_box(layout, rank, first, last, stat)
    type(coscatter_layout), intent(in) :: layout
    integer, intent(in) :: rank
    integer, intent(out) :: first(:), last(:)
    integer, intent(out), optional :: stat
    type(c_view) :: view
    integer(c_int32_t) :: status
    status = c_layout_view(layout%handle, rank, view)
    if (any(view%start >= huge(first)) .or. any(view%end > huge(last))) then
      status = c_usage_error(c_text('this box has cells beyond the default integers: use coscatter_layout_block'))
      view = c_view()
    end if
    call finish(status, stat)
    first = reshape(int(view%start) + 1, [size(first)], pad=[1])
    last = reshape(int(view%end), [size(last)], pad=[1])
  end subroutine

  !> Whether `periodic` leaves out an axis of the shape, or wraps one that the shape lacks.
  logical function flags_misfit(shape, periodic)
    integer, intent(in) :: shape(:)
    logical, intent(in), optional :: periodic(:)
    flags_misfit = .false.
    if (.not. present(periodic) .or. size(shape) == 0) return
    flags_misfit = (size(periodic) > 0 .and. size(periodic) < size(shape)) .or. any(periodic(size(shape) + 1:))
  end function

  type(c_grid) function grid_of(shape, periodic, components, order) result(grid)
    integer, intent(in) :: shape(:)
    logical, intent(in), optional :: periodic(:)
    integer, intent(in), optional :: components, order
    grid = c_grid(dimensions=size(shape), shape=reshape(shape, [3], pad=[0]), components=components_or_one(components))
    if (present(periodic)) grid%periodic = reshape(periodic, [3], pad=[.false.])
    if (present(order)) grid%order = order
  end function

  type(c_box) function box_of(first, last) result(box)
    integer, intent(in) :: first(:), last(:)
    integer :: axes
    box = c_box()
    axes = min(size(first), size(last), 3)
    box%start(:axes) = first(:axes) - 1_c_int64_t
    box%end(:axes) = max(int(last(:axes), c_int64_t), box%start(:axes))
  end function

  !> The number of indices that name a cell of a layout, or else of a result. It is 1 for a handle that is neither.
  integer function dimensions_of(layout, result) result(dimensions)
    type(coscatter_layout), intent(in), optional :: layout
    type(coscatter_result), intent(in), optional :: result
    type(c_view) :: view
    integer(c_int32_t) :: ignored
    if (present(layout)) ignored = c_layout_view(layout%handle, 0, view)
    if (present(result)) ignored = c_local_view(result%handle, view)
    dimensions = view%dimensions
  end function

  !> The shape of an array for `owner`'s block, whatever its boxes. It has no axes if the handle is no layout.
  type(c_view) function block_shape(layout, owner) result(view)
    type(coscatter_layout), intent(in) :: layout
    integer, intent(in) :: owner
    if (c_block_shape(layout%handle, owner, c_null_ptr, view) /= COSCATTER_OK) view = c_view(dimensions=0)
  end function

  !> The first box of `owner`'s block. It has no axes, so any array fits it, if the handle is no layout: the library says that.
  type(c_view) function view_of(layout, owner) result(view)
    type(coscatter_layout), intent(in) :: layout
    integer, intent(in) :: owner
    if (c_layout_view(layout%handle, owner, view) /= COSCATTER_OK) view = c_view(dimensions=0)
  end function
end module
