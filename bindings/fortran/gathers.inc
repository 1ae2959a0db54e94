! The gathers for one BLOCK_RANK too.

#if IN_ROUNDS
GENERIC(coscatter_gather)
  subroutine SPECIFIC(coscatter_gather)JOIN(BLOCK_RANK)( &
    world, layout, block, cells, values, tag, deadline, first_index, stat, skip_outside)
    NAMES
    type(coscatter_world), intent(in) :: world
    type(coscatter_layout), intent(in) :: layout
    VALUE_TYPE, intent(in), target :: FIELD(block)
    integer(INDEX_KIND), intent(in), target :: CELLS
    VALUE_TYPE, intent(inout), target :: VALUES
    integer(c_int64_t), intent(in), optional :: tag
    real(c_double), intent(in), optional :: deadline
    integer, intent(in), optional :: first_index
    integer, intent(out), optional :: stat
    logical, intent(in), optional :: skip_outside
#ifdef BODIES
    type(argument) :: mine, indices, room
    call describe(block, storage_size(block, c_size_t)/8, VALUE_CODE, mine)
    call describe(cells, storage_size(cells, c_size_t)/8, INDEX_CODE, indices)
    call describe(values, storage_size(values, c_size_t)/8, VALUE_CODE, room)
    call finish(gather(world, layout, mine, indices, room, &
                options_of(tag, deadline=deadline, first_index=first_index, skip_outside=skip_outside)), stat)
#endif
  end subroutine
END_GENERIC
#endif

#if NO_INDICES
GENERIC(coscatter_pattern_gather)
  subroutine SPECIFIC(coscatter_pattern_gather)JOIN(BLOCK_RANK)( &
    pattern, block, values, tag, deadline, stat)
    NAMES
    type(coscatter_pattern), intent(in) :: pattern
    VALUE_TYPE, intent(in), target :: FIELD(block)
    VALUE_TYPE, intent(inout), target :: VALUES
    integer(c_int64_t), intent(in), optional :: tag
    real(c_double), intent(in), optional :: deadline
    integer, intent(out), optional :: stat
#ifdef BODIES
    type(argument) :: mine, room
    call describe(block, storage_size(block, c_size_t)/8, VALUE_CODE, mine)
    call describe(values, storage_size(values, c_size_t)/8, VALUE_CODE, room)
    call finish(pattern_gather(pattern, mine, room, options_of(tag=tag, deadline=deadline)), stat)
#endif
  end subroutine
END_GENERIC
#endif

#if NO_INDICES && VALUE_RANK == 0
#include "halos.inc"
#endif
