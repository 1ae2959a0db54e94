  ! A pattern's rounds for one VALUE_TYPE. local.inc includes them.
  ! Declaring the arrays contiguous would be shorter, but gfortran then copies some that already are.

  subroutine pattern_scatter(pattern, op, values, result, tag, fill, deadline, stat)
    type(coscatter_pattern), intent(in) :: pattern
    integer(c_int32_t), intent(in) :: op
    VALUE_TYPE, intent(in), target :: values(..)
    type(coscatter_result), intent(out) :: result
    integer(c_int64_t), intent(in), optional :: tag
    VALUE_TYPE, intent(in), optional, target :: fill
    real(c_double), intent(in), optional :: deadline
    integer, intent(out), optional :: stat
    VALUE_TYPE, allocatable, target :: copy(:)
    type(c_array) :: given
    integer(c_int32_t) :: status
    call lend(values, given, copy)
    if (is_transposed(values, pattern%cells)) then
      status = c_pattern_refuse(pattern%handle, c_text(TRANSPOSED))
    else
      status = c_pattern_scatter(pattern%handle, op, given, options_of(tag, fill, deadline), result%handle)
    end if
    call finish_result(status, result, stat)
  end subroutine

  subroutine pattern_gather(pattern, block, values, tag, deadline, stat)
    type(coscatter_pattern), intent(in) :: pattern
    VALUE_TYPE, intent(in), target :: block(..)
    VALUE_TYPE, intent(inout), target :: values(..)
    integer(c_int64_t), intent(in), optional :: tag
    real(c_double), intent(in), optional :: deadline
    integer, intent(out), optional :: stat
    VALUE_TYPE, allocatable, target :: copy(:), row(:)
    type(c_array) :: given, room
    integer(c_int32_t) :: status
    call lend(block, given, copy)
    call lend(values, room, row)
    if (is_transposed(values, pattern%cells)) then
      status = c_pattern_refuse(pattern%handle, c_text(TRANSPOSED))
    else if (is_other_box(pattern%view, block)) then
      status = c_pattern_refuse(pattern%handle, c_text(OTHER_BOX))
    else
      status = c_pattern_gather(pattern%handle, given, room%data, room%count, options_of(tag=tag, deadline=deadline))
    end if
    if (allocated(row)) then
      select rank (values)
      rank (1); values = row
      rank (2); values = reshape(row, shape(values))
      rank (3); values = reshape(row, shape(values))
      rank (4); values = reshape(row, shape(values))
      end select
    end if
    call finish(status, stat)
  end subroutine

  !> Where the items are: in place, or in a copy if they have strides. Beyond rank 4 that gives none, which is bad input.
  subroutine lend(items, array, copy)
    VALUE_TYPE, intent(in), target :: items(..)
    type(c_array), intent(out) :: array
    VALUE_TYPE, allocatable, target, intent(out) :: copy(:)
    if (is_contiguous(items)) then
      array = array_of(items, VALUE_CODE)
      return
    end if
    select rank (items)
    rank (1); copy = items
    rank (2); copy = pack(items, .true.)
    rank (3); copy = pack(items, .true.)
    rank (4); copy = pack(items, .true.)
    rank default; allocate (copy(0))
    end select
    array = array_of(copy, VALUE_CODE)
  end subroutine
