! Ghost cells and shared nodes, once for all types. halos.inc has the typed procedures.
module coscatter_halos
  use coscatter_arguments
  implicit none

  !> The ghost cells of a grid, or the nodes that ranks share.
  type :: coscatter_halo
    type(c_ptr) :: handle = c_null_ptr
    !> The axes of a field without components, and whether they are those of the layout in reverse.
    integer :: dimensions = 1
    logical :: is_reversed = .false.
  end type

  !> An open round of a halo. Only coscatter_halo_wait releases it.
  type :: coscatter_pending_halo
    type(c_ptr) :: handle = c_null_ptr
    type(coscatter_halo) :: halo
  end type

  type, bind(C) :: c_field
    type(c_ptr) :: data = c_null_ptr
    integer(c_int32_t) :: type = 0, dimensions = 0
    integer(c_size_t) :: shape(4) = 0
    integer(c_ptrdiff_t) :: strides(4) = 0
  end type

  interface coscatter_free
    module procedure free_halo
  end interface

  procedure(release), bind(C, name='coscatter_halo_free') :: c_halo_free

  interface
    integer(c_int32_t) function c_halo_new(world, layout, ghosts, periodic, halo) bind(C, name='coscatter_halo_new')
      import
      type(c_ptr), value :: world, layout, periodic
      integer(c_int32_t), intent(in) :: ghosts(*)
      type(c_ptr), intent(out) :: halo
    end function

    integer(c_int32_t) function c_shared_new(world, ids, halo) bind(C, name='coscatter_shared_new')
      import
      type(c_ptr), value :: world
      type(c_array), value :: ids
      type(c_ptr), intent(out) :: halo
    end function

    integer(c_int32_t) function c_halo_combine(halo, ops, op_count, fields, count, options) &
      bind(C, name='coscatter_halo_combine_each')
      import
      type(c_ptr), value :: halo
      integer(c_int32_t), intent(in) :: ops(*)
      integer(c_size_t), value :: op_count
      type(c_field), intent(in) :: fields(*)
      integer(c_size_t), value :: count
      type(c_options), intent(in) :: options
    end function

    integer(c_int32_t) function c_halo_fill(halo, fields, count, options) bind(C, name='coscatter_halo_fill')
      import
      type(c_ptr), value :: halo
      type(c_field), intent(in) :: fields(*)
      integer(c_size_t), value :: count
      type(c_options), intent(in) :: options
    end function

    integer(c_int32_t) function c_halo_begin(halo, ops, op_count, fields, count, options, pending) &
      bind(C, name='coscatter_halo_begin_each')
      import
      type(c_ptr), value :: halo
      integer(c_int32_t), intent(in) :: ops(*)
      integer(c_size_t), value :: op_count
      type(c_field), intent(in) :: fields(*)
      integer(c_size_t), value :: count
      type(c_options), intent(in) :: options
      type(c_ptr), intent(out) :: pending
    end function

    integer(c_int32_t) function c_halo_begin_fill(halo, fields, count, options, pending) &
      bind(C, name='coscatter_halo_begin_fill')
      import
      type(c_ptr), value :: halo
      type(c_field), intent(in) :: fields(*)
      integer(c_size_t), value :: count
      type(c_options), intent(in) :: options
      type(c_ptr), intent(out) :: pending
    end function

    integer(c_int32_t) function c_halo_wait(pending, fields, count, deadline) bind(C, name='coscatter_halo_wait')
      import
      type(c_ptr), intent(inout) :: pending
      type(c_field), intent(in) :: fields(*)
      integer(c_size_t), value :: count
      real(c_double), value :: deadline
    end function

    integer(c_int32_t) function c_halo_resume(halo, fields, count, deadline) bind(C, name='coscatter_halo_resume')
      import
      type(c_ptr), value :: halo
      type(c_field), intent(in) :: fields(*)
      integer(c_size_t), value :: count
      real(c_double), value :: deadline
    end function
  end interface

contains

  !> A single number of `ghosts`, or a single flag, serves all axes. With no flags, they are the layout's.
  integer(c_int32_t) function halo_new(world, layout, ghosts, periodic, halo) result(status)
    type(coscatter_world), intent(in) :: world
    type(coscatter_layout), intent(in) :: layout
    integer, intent(in) :: ghosts(:)
    logical, intent(in) :: periodic(:)
    type(coscatter_halo), intent(inout) :: halo
    type(c_view) :: view
    integer(c_int32_t) :: layers(3)
    logical(c_bool), target :: wraps(3)
    view = view_of(layout, world%rank)
    halo%dimensions = view%dimensions
    halo%is_reversed = view%order /= COSCATTER_ORDER_FORTRAN
    layers = -1 ! The library refuses them if they are left so.
    if (size(ghosts) > 0 .and. any(size(ghosts) == [1, view%dimensions]) .and. any(size(periodic) == [0, 1, view%dimensions])) &
      layers = reshape(ghosts, [3], pad=ghosts)
    if (size(periodic) > 0) wraps = reshape(periodic, [3], pad=periodic)
    status = c_halo_new(world%handle, layout%handle, layers, merge(c_loc(wraps), c_null_ptr, size(periodic) > 0), halo%handle)
  end function

  integer(c_int32_t) function shared_new(world, ids, halo) result(status)
    type(coscatter_world), intent(in) :: world
    type(argument), intent(inout) :: ids
    type(coscatter_halo), intent(inout) :: halo
    call pack_row(ids)
    status = c_shared_new(world%handle, row_of(ids), halo%handle)
    call release_row(ids, INPUT)
  end function

  !> One operation, or a row of them. Any other shape gives codes that the library refuses.
  function codes_of(op) result(codes)
    integer(c_int32_t), intent(in) :: op(..)
    integer(c_int32_t) :: codes(size(op))
    select rank (op)
    rank (0)
      codes = op
    rank (1)
      codes = op
    rank default
      codes = 0
    end select
  end function

  !> Appends an array, if it is present, to the `count` fields so far. Give it the dummy argument itself, as to `describe`.
  subroutine add_field(halo, items, item_bytes, type, fields, count)
    type(coscatter_halo), intent(in) :: halo
    type(*), intent(in), optional, target :: items(..)
    integer(c_size_t), value :: item_bytes
    integer(c_int32_t), value :: type
    type(c_field), intent(inout) :: fields(*)
    integer(c_size_t), intent(inout) :: count
    type(argument) :: it
    integer :: axes(4), first
    if (.not. present(items)) return
    call describe(items, item_bytes, type, it)
    ! The components come first here, and last in the library.
    first = merge(2, 1, it%rank > halo%dimensions)
    axes = [1, 2, 3, 4]
    if (halo%is_reversed) axes(first:it%rank) = axes(it%rank:first:-1)
    axes(:it%rank) = cshift(axes(:it%rank), first - 1)
    count = count + 1
    fields(count) = c_field(merge(c_null_ptr, it%first, logical(it%is_lost)), type, it%rank)
    fields(count)%shape(:it%rank) = it%extents(axes(:it%rank))
    if (it%count > 0) fields(count)%strides(:it%rank) = it%strides(axes(:it%rank))
  end subroutine

  subroutine free_halo(halo)
    type(coscatter_halo), intent(inout) :: halo
    call c_halo_free(halo%handle)
    halo = coscatter_halo()
  end subroutine
end module
