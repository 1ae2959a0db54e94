  ! A pattern's rounds for one VALUE_TYPE. local.inc includes them.

  subroutine typed_pattern_scatter(pattern, op, values, result, tag, fill, deadline, stat)
    type(coscatter_pattern), intent(in) :: pattern
    integer(c_int32_t), intent(in) :: op
    VALUE_TYPE, intent(in), target :: values(..)
    type(coscatter_result), intent(out) :: result
    integer(c_int64_t), intent(in), optional :: tag
    VALUE_TYPE, intent(in), optional, target :: fill
    real(c_double), intent(in), optional :: deadline
    integer, intent(out), optional :: stat
    type(argument) :: given
    integer(c_int32_t) :: status
    call describe(values, storage_size(values, c_size_t)/8, VALUE_CODE, given)
    status = pattern_scatter(pattern, op, given, options_of(tag, fill, deadline), result)
    call finish_result(status, result, stat)
  end subroutine

  subroutine typed_pattern_gather(pattern, block, values, tag, deadline, stat)
    type(coscatter_pattern), intent(in) :: pattern
    VALUE_TYPE, intent(in), target :: block(..)
    VALUE_TYPE, intent(inout), target :: values(..)
    integer(c_int64_t), intent(in), optional :: tag
    real(c_double), intent(in), optional :: deadline
    integer, intent(out), optional :: stat
    type(argument) :: mine, room
    call describe(block, storage_size(block, c_size_t)/8, VALUE_CODE, mine)
    call describe(values, storage_size(values, c_size_t)/8, VALUE_CODE, room)
    call finish(pattern_gather(pattern, mine, room, options_of(tag=tag, deadline=deadline)), stat)
  end subroutine
