! Calls that move records and merge none. Their items are like those of a checkpoint. records.inc has a procedure for each rank.
module coscatter_records
  use coscatter_checkpoints
  use coscatter_halos, only: coscatter_halo
  implicit none

  type, bind(C) :: c_records
    type(c_ptr) :: items = c_null_ptr
    integer(c_size_t) :: count = 0
    type(c_ptr) :: counts = c_null_ptr, owner = c_null_ptr
  end type

  !> The `count` records that a call has brought, and in counts(0:size-1) how many came from each rank.
  !> The library holds them until coscatter_take or coscatter_free, or until this serves another call.
  type :: coscatter_arrived
    integer(c_int64_t) :: count = 0, item_bytes = 0
    integer(c_int64_t), allocatable :: counts(:)
    type(c_records) :: held
  end type

  interface coscatter_free
    module procedure free_arrived
  end interface

  interface
    integer(c_int32_t) function c_exchange(world, among, ranks, items, item_bytes, options, arrived) &
      bind(C, name='coscatter_exchange')
      import
      type(c_ptr), value :: world, among, items
      type(c_array), value :: ranks
      integer(c_size_t), value :: item_bytes
      type(c_options), intent(in) :: options
      type(c_records), intent(inout) :: arrived
    end function

    integer(c_int32_t) function c_allgather_items(world, items, count, item_bytes, options, arrived) &
      bind(C, name='coscatter_allgather_items')
      import
      type(c_ptr), value :: world, items
      integer(c_size_t), value :: count, item_bytes
      type(c_options), intent(in) :: options
      type(c_records), intent(inout) :: arrived
    end function

    integer(c_int32_t) function c_broadcast(world, root, data, bytes, options) bind(C, name='coscatter_broadcast')
      import
      type(c_ptr), value :: world, data
      integer(c_int32_t), value :: root
      integer(c_size_t), value :: bytes
      type(c_options), intent(in) :: options
    end function

    subroutine c_records_free(records) bind(C, name='coscatter_records_free')
      import
      type(c_records), intent(inout) :: records
    end subroutine

    logical(c_bool) function is_in_result(place) bind(C, name='coscatter_is_in_result')
      import
      type(c_ptr), value :: place
    end function

    ! This is in descriptors.c.
    subroutine fill_from(it, row) bind(C, name='coscatter_fortran_fill')
      import
      type(argument), intent(in) :: it
      type(c_ptr), value :: row
    end subroutine
  end interface

contains

  integer(c_int32_t) function exchange_records(world, ranks, items, arrived, among, options) result(status)
    type(coscatter_world), intent(in) :: world
    type(argument), intent(inout) :: ranks
    type(*), intent(in), target :: items(..)
    type(coscatter_arrived), intent(inout) :: arrived
    type(coscatter_halo), intent(in), optional :: among
    type(c_options), intent(in) :: options
    type(argument) :: given
    type(c_ptr) :: halo
    integer(c_size_t) :: count, item_bytes
    character(80) :: why
    call free_arrived(arrived)
    call describe_items(items, given, count, item_bytes)
    halo = c_null_ptr
    if (present(among)) halo = among%handle
    if (ranks%is_lost .or. given%is_lost) then
      status = c_refuse_with(world%handle, c_null_ptr, c_text(UNFIT_ITEMS), options)
    else if (present(among) .neqv. c_associated(halo)) then
      status = c_refuse_with(world%handle, c_null_ptr, c_text('`among` is no halo yet, or has been released'), options)
    else if (ranks%count /= count) then
      write (why, '(a, i0, a, i0, a)') 'it gave ', ranks%count, ' ranks for ', count, ' records'
      status = c_refuse_with(world%handle, c_null_ptr, c_text(trim(why)), options)
    else
      call pack_row(ranks)
      call pack_row(given)
      status = c_exchange(world%handle, halo, row_of(ranks), given%row, item_bytes, options, arrived%held)
      call release_row(ranks, INPUT)
      call release_row(given, INPUT)
      call count_arrived(world, item_bytes, arrived)
    end if
  end function

  integer(c_int32_t) function allgather_records(world, items, arrived, options) result(status)
    type(coscatter_world), intent(in) :: world
    type(*), intent(in), target :: items(..)
    type(coscatter_arrived), intent(inout) :: arrived
    type(c_options), intent(in) :: options
    type(argument) :: given
    integer(c_size_t) :: count, item_bytes
    call free_arrived(arrived)
    call describe_items(items, given, count, item_bytes)
    if (given%is_lost) then
      status = c_refuse_with(world%handle, c_null_ptr, c_text(UNFIT_ITEMS), options)
      return
    end if
    call pack_row(given)
    status = c_allgather_items(world%handle, given%row, count, item_bytes, options, arrived%held)
    call release_row(given, INPUT)
    call count_arrived(world, item_bytes, arrived)
  end function

  subroutine count_arrived(world, item_bytes, arrived)
    type(coscatter_world), intent(in) :: world
    integer(c_size_t), intent(in) :: item_bytes
    type(coscatter_arrived), intent(inout) :: arrived
    integer(c_int64_t), pointer :: counts(:)
    if (.not. c_associated(arrived%held%owner)) return
    call c_f_pointer(arrived%held%counts, counts, [world%size])
    allocate (arrived%counts(0:world%size - 1), source=counts)
    arrived%count = arrived%held%count
    arrived%item_bytes = item_bytes
  end subroutine

  integer(c_int32_t) function take_records(arrived, items) result(status)
    type(coscatter_arrived), intent(inout) :: arrived
    type(*), intent(inout), target :: items(..)
    type(argument) :: room
    integer(c_size_t) :: count, item_bytes
    character(160) :: why
    call describe_items(items, room, count, item_bytes)
    if (.not. c_associated(arrived%held%owner)) then
      why = 'no records have arrived, or they have been taken already'
    else if (room%is_lost) then
      why = UNFIT_ITEMS
    else if (count /= arrived%count .or. (count > 0 .and. item_bytes /= arrived%item_bytes)) then
      write (why, '(4(i0, a))') arrived%count, ' records of ', arrived%item_bytes, ' bytes have arrived, but there is room for ', &
        count, ' of ', item_bytes, ' bytes'
    else if (count > 0 .and. is_in_result(room%first)) then
      why = '`items` is a result''s own block, which is read-only'
    else
      call fill_from(room, arrived%held%items)
      call c_records_free(arrived%held)
      status = 0
      return
    end if
    status = c_usage_error(c_text(trim(why)))
  end function

  integer(c_int32_t) function broadcast_bytes(world, root, items, options) result(status)
    type(coscatter_world), intent(in) :: world
    integer, intent(in) :: root
    type(*), intent(inout), target :: items(..)
    type(c_options), intent(in) :: options
    type(argument) :: data
    integer(c_size_t) :: count, item_bytes
    call describe_items(items, data, count, item_bytes)
    if (data%is_lost) then
      status = c_refuse_with(world%handle, c_null_ptr, c_text(UNFIT_ITEMS), options)
      return
    end if
    if (root == world%rank) call pack_row(data)
    if (root /= world%rank) call pack_output(data)
    status = c_broadcast(world%handle, int(root, c_int32_t), data%row, count*item_bytes, options)
    call release_row(data, logical(root /= world%rank, c_bool))
  end function

  subroutine free_arrived(arrived)
    type(coscatter_arrived), intent(inout) :: arrived
    call c_records_free(arrived%held)
    arrived = coscatter_arrived()
  end subroutine
end module
