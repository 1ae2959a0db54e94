! Checkpoints. Their items are a scalar or an array of any type without pointers or allocatables, whose last axis counts them:
! particles(n) of a derived type, or state(k, n). Items count from 1, in the order of the ranks that gave them.
module coscatter_checkpoints
  use coscatter_arguments
  implicit none

  !> A checkpoint that has committed. `round` is 0 if there is none. This rank gave `count` of its `items`, from `first` on.
  !> coscatter_open takes its `rounds` until the next checkpoint.
  type :: coscatter_saved
    integer(c_int64_t) :: round = 0, tag = 0, items = 0, first = 1, count = 0, item_bytes = 0
    integer :: ranks = 0
    type(coscatter_commit), allocatable :: rounds(:)
  end type

  type, bind(C) :: c_saved
    integer(c_int64_t) :: round = 0, tag = 0, items = 0, first = 0
    integer(c_size_t) :: count = 0, item_bytes = 0
    integer(c_int32_t) :: ranks = 0, round_count = 0
    type(coscatter_commit) :: rounds(64)
  end type

  character(*), parameter :: UNFIT_ITEMS = 'an array is polymorphic, a pointer to a component, or a transpose: '// &
                                           'pass a copy, or within `type is` a section, as in items(:)'

  interface
    ! These two are in descriptors.c.
    type(c_ptr) function address_of(scalar) bind(C, name='coscatter_fortran_address')
      import
      type(*), intent(in), target :: scalar
    end function

    integer(c_size_t) function element_bytes(items) bind(C, name='coscatter_fortran_element_bytes')
      import
      type(*), intent(in), target :: items(..)
    end function

    integer(c_int32_t) function c_checkpoint(world, rounds, round_count, items, count, item_bytes, options) &
      bind(C, name='coscatter_checkpoint')
      import
      type(c_ptr), value :: world, rounds, items
      integer(c_size_t), value :: round_count, count, item_bytes
      type(c_options), intent(in) :: options
    end function

    integer(c_int32_t) function c_last_checkpoint(world, saved) bind(C, name='coscatter_last_checkpoint')
      import
      type(c_ptr), value :: world
      type(c_saved), intent(inout) :: saved
    end function

    integer(c_int32_t) function c_wants_checkpoint(world, wanted) bind(C, name='coscatter_wants_checkpoint')
      import
      type(c_ptr), value :: world
      logical(c_bool), intent(inout) :: wanted
    end function

    integer(c_int32_t) function c_items_of(world, round, rank, first, count) bind(C, name='coscatter_items_of')
      import
      type(c_ptr), value :: world
      integer(c_int64_t), value :: round
      integer(c_int32_t), value :: rank
      integer(c_int64_t), intent(inout) :: first
      integer(c_size_t), intent(inout) :: count
    end function

    integer(c_int32_t) function c_restore(world, round, first, items, count, item_bytes) bind(C, name='coscatter_restore')
      import
      type(c_ptr), value :: world, items
      integer(c_int64_t), value :: round, first
      integer(c_size_t), value :: count, item_bytes
    end function
  end interface

contains

  !> coscatter_checkpoint(world, rounds, items [, tag, deadline, stat])
  !> Collective: commits this rank's items together with the scatters in `rounds`, such as [mass%round, heat%round].
  !> Contiguous items are not copied.
  integer(c_int32_t) function checkpoint(world, rounds, items, options) result(status)
    type(coscatter_world), intent(in) :: world
    integer(c_int64_t), intent(in), target :: rounds(..)
    type(*), intent(in), target :: items(..)
    type(c_options), intent(in) :: options
    type(argument) :: named, given
    integer(c_size_t) :: count, item_bytes
    call describe(rounds, storage_size(rounds, c_size_t)/8, COSCATTER_I64, named)
    call describe_items(items, given, count, item_bytes)
    if (named%is_lost .or. given%is_lost) then
      status = c_refuse_with(world%handle, c_null_ptr, c_text(UNFIT_ITEMS), options)
    else
      call pack_row(named)
      call pack_row(given)
      status = c_checkpoint(world%handle, named%row, named%count, given%row, count, item_bytes, options)
      call release_row(named, INPUT)
      call release_row(given, INPUT)
    end if
  end function

  !> Collective: whether the job wants a checkpoint now, because a host is to be drained. It is the same on all ranks.
  subroutine coscatter_wants_checkpoint(world, wanted, stat)
    type(coscatter_world), intent(in) :: world
    logical, intent(out) :: wanted
    integer, intent(out), optional :: stat
    logical(c_bool) :: it
    it = .false.
    call finish(c_wants_checkpoint(world%handle, it), stat)
    wanted = it
  end subroutine

  !> The last checkpoint. Not collective. After COSCATTER_FAULT_RESTARTED it is the same on all ranks.
  subroutine coscatter_last_checkpoint(world, saved, stat)
    type(coscatter_world), intent(in) :: world
    type(coscatter_saved), intent(out) :: saved
    integer, intent(out), optional :: stat
    type(c_saved) :: it
    call finish(c_last_checkpoint(world%handle, it), stat)
    saved = coscatter_saved(it%round, it%tag, it%items, it%first + 1, it%count, it%item_bytes, it%ranks)
    saved%rounds = it%rounds(:it%round_count)
  end subroutine

  !> The `count` items that `rank` gave, from `first` on.
  subroutine coscatter_items_of(world, saved, rank, first, count, stat)
    type(coscatter_world), intent(in) :: world
    type(coscatter_saved), intent(in) :: saved
    integer, intent(in) :: rank
    integer(c_int64_t), intent(out) :: first, count
    integer, intent(out), optional :: stat
    type(c_saved) :: it
    call finish(c_items_of(world%handle, saved%round, int(rank, c_int32_t), it%first, it%count), stat)
    first = it%first + 1
    count = it%count
  end subroutine

  !> coscatter_restore(world, saved, first, items [, stat])
  !> Fills `items` from the checkpoint's item `first` on, whichever ranks gave them. Not collective.
  integer(c_int32_t) function restore(world, saved, first, items) result(status)
    type(coscatter_world), intent(in) :: world
    type(coscatter_saved), intent(in) :: saved
    integer(c_int64_t), intent(in) :: first
    type(*), intent(inout), target :: items(..)
    type(argument) :: room
    integer(c_size_t) :: count, item_bytes
    call describe_items(items, room, count, item_bytes)
    if (room%is_lost) then
      status = c_usage_error(c_text(UNFIT_ITEMS))
      return
    end if
    call pack_output(room)
    status = c_restore(world%handle, saved%round, first - 1, room%row, count, item_bytes)
    call release_row(room, OUTPUT)
  end function

  subroutine describe_items(items, it, count, item_bytes)
    type(*), intent(in), target :: items(..)
    type(argument), intent(out) :: it
    integer(c_size_t), intent(out) :: count, item_bytes
    integer(c_int32_t), parameter :: ANY_TYPE = 0
    integer :: axis
    item_bytes = element_bytes(items)
    call describe(items, item_bytes, ANY_TYPE, it)
    count = 1
    do axis = 1, rank(items)
      item_bytes = item_bytes*count
      count = max(size(items, axis, c_size_t), 0_c_size_t)
    end do
    ! Without a declared type, nothing tells the transpose of a component from that of its structures.
    if (it%rank == 2 .and. it%count > 0) it%is_lost = it%is_lost .or. abs(it%strides(1)) > abs(it%strides(2))
  end subroutine

  !> The bytes of a scalar, as a table with one item.
  function as_one_item(scalar) result(bytes)
    class(*), target :: scalar
    integer(c_int8_t), pointer :: bytes(:, :)
    integer(c_size_t) :: bits
    ! gfortran leaves the length out of the size of a text whose type is not declared.
    select type (scalar)
    type is (character(*))
      bits = storage_size(scalar, c_size_t)
    type is (character(*, selected_char_kind('ISO_10646')))
      bits = storage_size(scalar, c_size_t)
    class default
      bits = storage_size(scalar, c_size_t)
    end select
    call c_f_pointer(address_of(scalar), bytes, [bits/8, 1_c_size_t])
  end function
end module
