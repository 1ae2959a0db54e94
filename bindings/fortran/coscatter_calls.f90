! The calls that take arrays, once for all types. The typed procedures only describe their arrays, and come here.
module coscatter_calls
  use coscatter_accumulations, only: coscatter_accumulation, c_accumulate_add
  use coscatter_arguments
  use coscatter_checkpoints, only: coscatter_saved, checkpoint, restore, as_one_item
  use coscatter_halos
  use coscatter_on_demand, only: coscatter_chunk, coscatter_callback, scatter_from, c_chunk_add
  use coscatter_patterns
  use coscatter_records, only: coscatter_arrived, exchange_records, allgather_records, take_records, broadcast_bytes
  implicit none

  procedure(c_scatter), bind(C, name='coscatter_deposit') :: c_deposit

  character(*), parameter, private :: TRANSPOSED = 'a table lies the wrong way: it must be (k, n) for n cells, as they lie'
  character(*), parameter, private :: OTHER_BOX = 'block has not the shape of this rank''s part of the layout'
  character(*), parameter, private :: NO_SIZE = 'an array is empty, or has an assumed size: pass a section such as a(1:n)'
  character(*), parameter, private :: LOST = 'gfortran may misplace a pointer to a component, or its transpose: pass a copy'

contains

  !> What is wrong with the values, or the room, for some cells. It is blank if only the library could tell.
  function complaint(dimensions, cells, values)
    integer, intent(in) :: dimensions
    type(argument), intent(in) :: cells, values
    character(max(len(TRANSPOSED), len(NO_SIZE), len(LOST))) :: complaint
    complaint = ''
    if (is_misshapen(dimensions, cells, values)) complaint = TRANSPOSED
    if (cells%count > 0 .and. values%count == 0) complaint = NO_SIZE
    if (cells%is_lost .or. values%is_lost) complaint = LOST
  end function

  !> What is wrong with the array that is to take the block of a `view`. It is blank if only the library could tell.
  function output_complaint(view, out) result(why)
    type(c_view), intent(in) :: view
    type(argument), intent(in) :: out
    character(len(LOST)) :: why
    why = ''
    if (is_other_block(view, out)) why = 'out has not the shape of this rank''s part of the layout'
    if (out%is_lost) why = LOST
  end function

  logical function is_other_block(view, values)
    type(c_view), intent(in) :: view
    type(argument), intent(in) :: values
    ! A row of cells says nothing of the shape of the field that the caller has numbered so.
    is_other_block = is_transposed(values, view%end(1) - view%start(1))
    if (view%dimensions > 1) is_other_block = is_other_box(view, values)
    is_other_block = (is_other_block .or. values%count == 0) .and. all(view%end > view%start)
  end function

  !> A scalar serves all writes.
  type(c_options) function for_values(options, values) result(whole)
    type(c_options), intent(in) :: options
    type(argument), intent(in) :: values
    whole = options
    whole%single_value = values%rank == 0
  end function

  !> Packs the output, if there is one. The caller releases it.
  type(c_options) function with_output(options, out) result(whole)
    type(c_options), intent(in) :: options
    type(argument), intent(inout), optional :: out
    whole = options
    if (.not. present(out)) return
    call pack_output(out)
    whole%out = out%row
    whole%out_count = out%count
  end function

  !> It `makes` a scatter, or a deposit, whose order and positions stand for `op` and `cells`.
  integer(c_int32_t) function scatter(makes, world, layout, op, cells, values, options, result, out) result(status)
    procedure(c_scatter) :: makes
    type(coscatter_world), intent(in) :: world
    type(coscatter_layout), intent(in) :: layout
    integer(c_int32_t), intent(in) :: op
    type(argument), intent(inout) :: cells, values
    type(c_options), intent(in) :: options
    type(coscatter_result), intent(inout) :: result
    type(argument), intent(inout), optional :: out
    character(:), allocatable :: why
    why = complaint(dimensions_of(layout), cells, values)
    if (present(out) .and. why == '') why = output_complaint(block_shape(layout, world%rank), out)
    if (why /= '') then
      status = c_refuse_with(world%handle, c_null_ptr, c_text(why), options)
      return
    end if
    call pack_row(cells)
    call pack_row(values)
    status = makes(world%handle, layout%handle, op, row_of(cells), row_of(values), &
                   with_output(for_values(options, values), out), result%handle)
    if (present(out)) call release_row(out, OUTPUT)
    call release_row(cells, INPUT)
    call release_row(values, INPUT)
  end function

  !> It cannot copy, since the description of a component that is passed as a pointer has a wrong address.
  integer(c_int32_t) function begin(world, layout, op, cells, values, options, pending) result(status)
    type(coscatter_world), intent(in) :: world
    type(coscatter_layout), intent(in) :: layout
    integer(c_int32_t), intent(in) :: op
    type(argument), intent(in) :: cells, values
    type(c_options), intent(in) :: options
    type(coscatter_pending), intent(inout) :: pending
    character(:), allocatable :: why
    why = complaint(dimensions_of(layout), cells, values)
    if (.not. (cells%is_dense .and. values%is_dense)) why = 'coscatter_begin needs contiguous arrays'
    if (why /= '') then
      status = c_begin_refusal(world%handle, c_text(why), options, pending%handle)
    else
      status = c_begin(world%handle, layout%handle, op, row_of(cells), row_of(values), for_values(options, values), pending%handle)
    end if
  end function

  !> The output is given here and not to `begin`, for which gfortran may make a copy that it frees at once.
  integer(c_int32_t) function wait_into(pending, result, out, deadline) result(status)
    type(coscatter_pending), intent(inout) :: pending
    type(coscatter_result), intent(inout) :: result
    type(argument), intent(inout) :: out
    real(c_double), intent(in), optional :: deadline
    type(c_view) :: view
    integer :: stat
    call coscatter_wait(pending, result, deadline, stat)
    status = stat
    if (status == COSCATTER_OK) status = c_block_shape(c_null_ptr, 0, result%handle, view)
    if (status /= COSCATTER_OK) return
    if (output_complaint(view, out) /= '') then
      status = c_usage_error(c_text(output_complaint(view, out)))
    else
      call pack_output(out)
      status = c_copy_into(result%handle, out%type, out%row, out%count)
      call release_row(out, OUTPUT)
    end if
  end function

  recursive integer(c_int32_t) function scatter_from_into(world, layout, op, type, items, callback, options, result, out) &
    result(status)
    type(coscatter_world), intent(in) :: world
    type(coscatter_layout), intent(in) :: layout
    integer(c_int32_t), intent(in) :: op, type
    integer(c_int64_t), intent(in) :: items
    procedure(coscatter_callback) :: callback
    type(c_options), intent(in) :: options
    type(coscatter_result), intent(inout) :: result
    type(argument), intent(inout) :: out
    character(:), allocatable :: why
    why = output_complaint(block_shape(layout, world%rank), out)
    if (out%type /= type) why = 'out must have the type of the values'
    if (why /= '') then
      status = c_refuse_with(world%handle, c_null_ptr, c_text(why), options)
    else
      status = scatter_from(world, layout, op, type, items, callback, with_output(options, out), result)
      call release_row(out, OUTPUT)
    end if
  end function

  !> With an `order` it is an interpolation, and `cells` are positions.
  integer(c_int32_t) function gather(world, layout, block, cells, values, options, order) result(status)
    type(coscatter_world), intent(in) :: world
    type(coscatter_layout), intent(in) :: layout
    type(argument), intent(inout) :: block, cells, values
    type(c_options), intent(in) :: options
    integer, intent(in), optional :: order
    character(:), allocatable :: why
    why = complaint(dimensions_of(layout), cells, values)
    if (is_other_box(block_shape(layout, world%rank), block)) why = OTHER_BOX
    if (block%is_lost) why = LOST
    if (why /= '') then
      status = c_refuse_with(world%handle, c_null_ptr, c_text(why), options)
      return
    end if
    call pack_row(block)
    call pack_row(cells)
    call pack_output(values)
    if (present(order)) then
      status = c_interpolate(world%handle, layout%handle, int(order, c_int32_t), row_of(block), row_of(cells), &
                             values%row, values%count, options)
    else
      status = c_gather(world%handle, layout%handle, row_of(block), row_of(cells), values%row, values%count, options)
    end if
    call release_row(block, INPUT)
    call release_row(cells, INPUT)
    call release_row(values, OUTPUT)
  end function

  integer(c_int32_t) function allreduce(world, op, values, options) result(status)
    type(coscatter_world), intent(in) :: world
    integer(c_int32_t), intent(in) :: op
    type(argument), intent(inout) :: values
    type(c_options), intent(in) :: options
    if (values%is_lost) then
      status = c_refuse_with(world%handle, c_null_ptr, c_text(LOST), options)
      return
    end if
    call pack_output(values)
    status = c_allreduce(world%handle, op, row_of(values), int(values%extents(values%rank:1:-1), c_size_t), &
                         int(values%rank, c_size_t), values%row, options)
    call release_row(values, OUTPUT)
  end function

  !> Gives writes to a chunk or to an accumulation, whose cells have so many `dimensions`.
  integer(c_int32_t) function add_writes(add, handle, dimensions, cells, values) result(status)
    procedure(c_chunk_add) :: add
    type(c_ptr), intent(in) :: handle
    integer, intent(in) :: dimensions
    type(argument), intent(inout) :: cells, values
    type(c_array) :: given
    call pack_row(cells)
    call pack_row(values)
    given = row_of(values)
    if (is_misshapen(dimensions, cells, values)) given%count = 0 ! The library makes bad input of too few values.
    status = add(handle, row_of(cells), given)
    call release_row(cells, INPUT)
    call release_row(values, INPUT)
  end function

  integer(c_int32_t) function read_cells(result, cells, values) result(status)
    type(coscatter_result), intent(in) :: result
    type(argument), intent(inout) :: cells, values
    type(c_block) :: block
    integer(c_size_t) :: room
    integer :: dimensions
    logical :: misfits
    dimensions = dimensions_of(result=result)
    misfits = is_misshapen(dimensions, cells, values)
    ! A table with room to spare cannot have the shape of the cells, but must still have the components first.
    if (c_describe(result%handle, block) == COSCATTER_OK .and. values%rank > 1) then
      if (values%count > block%components*(cells%count/dimensions)) &
        misfits = splits_cells(dimensions, cells) .or. (block%components > 1 .and. all(cuts_of(values) /= block%components))
    end if
    room = merge(0_c_size_t, values%count, misfits) ! The library makes an error of too little.
    call pack_row(cells)
    call pack_output(values)
    status = c_read_array(result%handle, row_of(cells), values%type, values%row, room)
    call release_row(cells, INPUT)
    call release_row(values, OUTPUT)
  end function

  integer(c_int32_t) function merge_into(result, values) result(status)
    type(coscatter_result), intent(in) :: result
    type(argument), intent(inout) :: values
    type(c_view) :: view
    logical :: misfits
    misfits = .false.
    if (c_block_shape(c_null_ptr, 0, result%handle, view) == COSCATTER_OK) misfits = is_other_block(view, values)
    call pack_output(values)
    ! The library makes an error of a count that is not its block's.
    status = c_merge_into(result%handle, values%type, values%row, merge(0_c_size_t, values%count, misfits))
    call release_row(values, OUTPUT)
  end function

  integer(c_int32_t) function pattern_new(world, layout, cells, options, pattern) result(status)
    type(coscatter_world), intent(in) :: world
    type(coscatter_layout), intent(in) :: layout
    type(argument), intent(inout) :: cells
    type(c_options), intent(in) :: options
    type(coscatter_pattern), intent(inout) :: pattern
    type(c_array) :: given
    call pack_row(cells)
    given = row_of(cells)
    ! A table of (n, D) fails every round: the library finds that an index is left over.
    if (splits_cells(dimensions_of(layout), cells)) given%count = 1
    ! Other ranks may have a pattern, and must not wait for this one's rounds.
    pattern%is_lost = cells%is_lost
    if (cells%is_lost) given%count = 0
    pattern%cells = given%count/dimensions_of(layout)
    pattern%cuts = max(cuts_of(cells)/dimensions_of(layout), 1_c_int64_t)
    pattern%view = block_shape(layout, world%rank)
    if (options%skip_outside) then
      status = c_pattern_new_skipping(world%handle, layout%handle, given, options%first_index, pattern%handle)
    else
      status = c_pattern_new(world%handle, layout%handle, given, options%first_index, pattern%handle)
    end if
    call release_row(cells, INPUT)
  end function

  integer(c_int32_t) function pattern_scatter(pattern, op, values, options, result, out) result(status)
    type(coscatter_pattern), intent(in) :: pattern
    integer(c_int32_t), intent(in) :: op
    type(argument), intent(inout) :: values
    type(c_options), intent(in) :: options
    type(coscatter_result), intent(inout) :: result
    type(argument), intent(inout), optional :: out
    character(:), allocatable :: why
    why = ''
    if (present(out)) why = output_complaint(pattern%view, out)
    if (is_transposed(values, pattern%cells, pattern%cuts)) why = TRANSPOSED
    if (pattern%is_lost .or. values%is_lost) why = LOST
    if (why /= '') then
      status = c_refuse_with(c_null_ptr, pattern%handle, c_text(why), options)
      return
    end if
    call pack_row(values)
    status = c_pattern_scatter(pattern%handle, op, row_of(values), with_output(for_values(options, values), out), result%handle)
    if (present(out)) call release_row(out, OUTPUT)
    call release_row(values, INPUT)
  end function

  integer(c_int32_t) function pattern_begin(pattern, op, values, options, pending) result(status)
    type(coscatter_pattern), intent(in) :: pattern
    integer(c_int32_t), intent(in) :: op
    type(argument), intent(inout) :: values
    type(c_options), intent(in) :: options
    type(coscatter_pending), intent(inout) :: pending
    character(:), allocatable :: why
    why = ''
    if (is_transposed(values, pattern%cells, pattern%cuts)) why = TRANSPOSED
    if (pattern%is_lost .or. values%is_lost) why = LOST
    call pack_row(values)
    status = c_pattern_begin(pattern%handle, op, row_of(values), for_values(options, values), c_text(why), pending%handle)
    call release_row(values, INPUT)
  end function

  integer(c_int32_t) function pattern_gather(pattern, block, values, options) result(status)
    type(coscatter_pattern), intent(in) :: pattern
    type(argument), intent(inout) :: block, values
    type(c_options), intent(in) :: options
    if (pattern%is_lost .or. block%is_lost .or. values%is_lost) then
      status = c_refuse_with(c_null_ptr, pattern%handle, c_text(LOST), options)
    else if (is_transposed(values, pattern%cells, pattern%cuts)) then
      status = c_refuse_with(c_null_ptr, pattern%handle, c_text(TRANSPOSED), options)
    else if (is_other_box(pattern%view, block)) then
      status = c_refuse_with(c_null_ptr, pattern%handle, c_text(OTHER_BOX), options)
    else
      call pack_row(block)
      call pack_output(values)
      status = c_pattern_gather(pattern%handle, row_of(block), values%row, values%count, options)
      call release_row(block, INPUT)
      call release_row(values, OUTPUT)
    end if
  end function
end module
