! The deposit and the interpolation for one BLOCK_RANK. The kind and the rank of the indices stand for those of the positions.

#if defined(FLOAT_TYPE) && (RANK == 1 || RANK == 2) && VALUE_RANK <= 2
#if RANK == 1
#define POSITIONS SHAPED(positions,(:))
#else
#define POSITIONS SHAPED(positions,(:, :))
#endif

GENERIC(coscatter_deposit)
  subroutine SPECIFIC(coscatter_deposit)JOIN(BLOCK_RANK)( &
    world, layout, order, positions, values, result, tag, fill, deadline, first_index, stat, out, stored, skip_outside)
    NAMES
    type(coscatter_world), intent(in) :: world
    type(coscatter_layout), intent(in) :: layout
    integer, intent(in) :: order
    real(POSITION_KIND), intent(in), target :: POSITIONS
    VALUE_TYPE, intent(in), target :: VALUES
    type(coscatter_result), intent(out) :: result
    integer(c_int64_t), intent(in), optional :: tag
    VALUE_TYPE, intent(in), optional, target :: fill
    real(c_double), intent(in), optional :: deadline
    integer, intent(in), optional :: first_index
    integer, intent(out), optional :: stat
    logical, intent(in), optional :: stored, skip_outside
    VALUE_TYPE, intent(inout), OUT_ATTRIBUTES :: FIELD(out)
#ifdef BODIES
    type(argument) :: places, given
    type(argument), allocatable :: mine
    integer(c_int32_t) :: status
    call describe_if_present(out, storage_size(values, c_size_t)/8, VALUE_CODE, mine)
    call describe(positions, storage_size(positions, c_size_t)/8, POSITION_CODE, places)
    call describe(values, storage_size(values, c_size_t)/8, VALUE_CODE, given)
    status = scatter(c_deposit, world, layout, int(order, c_int32_t), places, given, &
                     options_of(tag, fill, deadline, first_index, stored, skip_outside), result, mine)
    call finish_result(status, result, stat)
#endif
  end subroutine
END_GENERIC

#if VALUE_RANK > 0
GENERIC(coscatter_interpolate)
  subroutine SPECIFIC(coscatter_interpolate)JOIN(BLOCK_RANK)( &
    world, layout, order, block, positions, values, tag, deadline, first_index, stat, skip_outside)
    NAMES
    type(coscatter_world), intent(in) :: world
    type(coscatter_layout), intent(in) :: layout
    integer, intent(in) :: order
    VALUE_TYPE, intent(in), target :: FIELD(block)
    real(POSITION_KIND), intent(in), target :: POSITIONS
    VALUE_TYPE, intent(inout), target :: VALUES
    integer(c_int64_t), intent(in), optional :: tag
    real(c_double), intent(in), optional :: deadline
    integer, intent(in), optional :: first_index
    integer, intent(out), optional :: stat
    logical, intent(in), optional :: skip_outside
#ifdef BODIES
    type(argument) :: mine, places, room
    call describe(block, storage_size(block, c_size_t)/8, VALUE_CODE, mine)
    call describe(positions, storage_size(positions, c_size_t)/8, POSITION_CODE, places)
    call describe(values, storage_size(values, c_size_t)/8, VALUE_CODE, room)
    call finish(gather(world, layout, mine, places, room, &
                options_of(tag, deadline=deadline, first_index=first_index, skip_outside=skip_outside), order), stat)
#endif
  end subroutine
END_GENERIC
#endif

#undef POSITIONS
#endif
