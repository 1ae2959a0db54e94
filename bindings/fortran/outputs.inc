! The calls that take `out`, for one BLOCK_RANK too.

! Only one procedure of a generic name may serve the call that leaves it out.
#if BLOCK_RANK == 1
#define OUT_ATTRIBUTES optional, target
#else
#define OUT_ATTRIBUTES target
#endif

#if IN_ROUNDS || VALUE_RANK == 0 && RANK >= 1 && RANK <= 3
GENERIC(coscatter_scatter)
  subroutine SPECIFIC(coscatter_scatter)JOIN(BLOCK_RANK)( &
    world, layout, op, cells, values, result, tag, fill, deadline, first_index, stat, out, stored, skip_outside)
    NAMES
    type(coscatter_world), intent(in) :: world
    type(coscatter_layout), intent(in) :: layout
    integer(c_int32_t), intent(in) :: op
    integer(INDEX_KIND), intent(in), target :: CELLS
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
    type(argument) :: indices, given
    type(argument), allocatable :: mine
    integer(c_int32_t) :: status
    call describe_if_present(out, storage_size(values, c_size_t)/8, VALUE_CODE, mine)
    call describe(cells, storage_size(cells, c_size_t)/8, INDEX_CODE, indices)
    call describe(values, storage_size(values, c_size_t)/8, VALUE_CODE, given)
    status = scatter(c_scatter, world, layout, op, indices, given, &
                     options_of(tag, fill, deadline, first_index, stored, skip_outside), result, mine)
    call finish_result(status, result, stat)
#endif
  end subroutine
END_GENERIC
#endif

#if RANK == 0 && VALUE_RANK == 1
GENERIC(coscatter_scatter_from)
  recursive subroutine SPECIFIC(coscatter_scatter_from)JOIN(BLOCK_RANK)( &
    world, layout, op, type, items, callback, result, tag, fill, deadline, first_index, stat, stored, skip_outside, out)
    NAMES
    type(coscatter_world), intent(in) :: world
    type(coscatter_layout), intent(in) :: layout
    integer(c_int32_t), intent(in) :: op, type
    integer(INDEX_KIND), intent(in) :: items
    procedure(coscatter_callback) :: callback
    type(coscatter_result), intent(out) :: result
    integer(c_int64_t), intent(in), optional :: tag
    VALUE_TYPE, intent(in), optional, target :: fill
    real(c_double), intent(in), optional :: deadline
    integer, intent(in), optional :: first_index
    integer, intent(out), optional :: stat
    logical, intent(in), optional :: stored, skip_outside
    VALUE_TYPE, intent(inout), target :: FIELD(out)
#ifdef BODIES
    type(argument) :: mine
    integer(c_int32_t) :: status
    call describe(out, storage_size(out, c_size_t)/8, VALUE_CODE, mine)
    status = scatter_from_into(world, layout, op, type, int(items, c_int64_t), callback, &
                               options_of(tag, fill, deadline, first_index, stored, skip_outside), result, mine)
    call finish_result(status, result, stat)
#endif
  end subroutine
END_GENERIC
#endif

#if NO_INDICES && VALUE_RANK == 1
GENERIC(coscatter_wait)
  subroutine SPECIFIC(coscatter_wait)JOIN(BLOCK_RANK)(pending, result, deadline, stat, out)
    NAMES
    type(coscatter_pending), intent(inout) :: pending
    type(coscatter_result), intent(out) :: result
    real(c_double), intent(in), optional :: deadline
    integer, intent(out), optional :: stat
    VALUE_TYPE, intent(inout), target :: FIELD(out)
#ifdef BODIES
    type(argument) :: mine
    call describe(out, storage_size(out, c_size_t)/8, VALUE_CODE, mine)
    call finish(wait_into(pending, result, mine, deadline), stat)
#endif
  end subroutine
END_GENERIC
#endif

#if NO_INDICES
GENERIC(coscatter_pattern_scatter)
  subroutine SPECIFIC(coscatter_pattern_scatter)JOIN(BLOCK_RANK)( &
    pattern, op, values, result, tag, fill, deadline, stat, out, stored)
    NAMES
    type(coscatter_pattern), intent(in) :: pattern
    integer(c_int32_t), intent(in) :: op
    VALUE_TYPE, intent(in), target :: VALUES
    type(coscatter_result), intent(out) :: result
    integer(c_int64_t), intent(in), optional :: tag
    VALUE_TYPE, intent(in), optional, target :: fill
    real(c_double), intent(in), optional :: deadline
    integer, intent(out), optional :: stat
    logical, intent(in), optional :: stored
    VALUE_TYPE, intent(inout), OUT_ATTRIBUTES :: FIELD(out)
#ifdef BODIES
    type(argument) :: given
    type(argument), allocatable :: mine
    integer(c_int32_t) :: status
    call describe_if_present(out, storage_size(values, c_size_t)/8, VALUE_CODE, mine)
    call describe(values, storage_size(values, c_size_t)/8, VALUE_CODE, given)
    status = pattern_scatter(pattern, op, given, options_of(tag, fill, deadline, stored=stored), result, mine)
    call finish_result(status, result, stat)
#endif
  end subroutine
END_GENERIC
#endif

#include "particles.inc"

#undef OUT_ATTRIBUTES
