! The procedures for one VALUE_TYPE, one INDEX_KIND, one RANK of indices and one VALUE_RANK. coscatter_rounds.F90 explains them.

! Which ranks of values go with these indices, and whether to make the calls that take no indices.
#define FITS (VALUE_RANK <= 3 && RANK <= 3 && (VALUE_RANK > 0 || RANK <= 1) || VALUE_RANK >= RANK - 1 && VALUE_RANK <= RANK + 1)
#define IN_ROUNDS (FITS && RANK >= 1 && RANK <= 3)
#define NO_INDICES (RANK == 0 && INDEX_BITS == 32)

#include "block_ranks.inc"

#if IN_ROUNDS
GENERIC(coscatter_accumulate_add)
  subroutine SPECIFIC(coscatter_accumulate_add)(writes, cells, values, stat)
    NAMES
    type(coscatter_accumulation), intent(in) :: writes
    integer(INDEX_KIND), intent(in), target :: CELLS
    VALUE_TYPE, intent(in), target :: VALUES
    integer, intent(out), optional :: stat
#ifdef BODIES
    type(argument) :: indices, given
    call describe(cells, storage_size(cells, c_size_t)/8, INDEX_CODE, indices)
    call describe(values, storage_size(values, c_size_t)/8, VALUE_CODE, given)
    call finish(add_writes(c_accumulate_add, writes%handle, writes%dimensions, indices, given), stat)
#endif
  end subroutine
END_GENERIC

GENERIC(coscatter_read)
  subroutine SPECIFIC(coscatter_read)(result, cells, values, stat)
    NAMES
    type(coscatter_result), intent(in) :: result
    integer(INDEX_KIND), intent(in), target :: CELLS
    VALUE_TYPE, intent(inout), target :: VALUES
    integer, intent(out), optional :: stat
#ifdef BODIES
    type(argument) :: indices, room
    call describe(cells, storage_size(cells, c_size_t)/8, INDEX_CODE, indices)
    call describe(values, storage_size(values, c_size_t)/8, VALUE_CODE, room)
    call finish(read_cells(result, indices, room), stat)
#endif
  end subroutine
END_GENERIC
#endif

#if FITS
GENERIC(coscatter_chunk_add)
  subroutine SPECIFIC(coscatter_chunk_add)(out, cells, values, stat)
    NAMES
    type(coscatter_chunk), intent(in) :: out
    integer(INDEX_KIND), intent(in), target :: CELLS
    VALUE_TYPE, intent(in), target :: VALUES
    integer, intent(out), optional :: stat
#ifdef BODIES
    type(argument) :: indices, given
    call describe(cells, storage_size(cells, c_size_t)/8, INDEX_CODE, indices)
    call describe(values, storage_size(values, c_size_t)/8, VALUE_CODE, given)
    call finish(add_writes(c_chunk_add, out%handle, out%dimensions, indices, given), stat)
#endif
  end subroutine
END_GENERIC
#endif

#include "checkpoints.inc"

! It takes no values, so one of their types and ranks will do.
#if defined(FIRST_TYPE) && VALUE_RANK == 0
GENERIC(coscatter_pattern_new)
  subroutine SPECIFIC(coscatter_pattern_new)(world, layout, cells, pattern, first_index, stat, skip_outside)
    NAMES
    type(coscatter_world), intent(in) :: world
    type(coscatter_layout), intent(in) :: layout
    integer(INDEX_KIND), intent(in), target :: CELLS
    type(coscatter_pattern), intent(out) :: pattern
    integer, intent(in), optional :: first_index
    integer, intent(out), optional :: stat
    logical, intent(in), optional :: skip_outside
#ifdef BODIES
    type(argument) :: indices
    call describe(cells, storage_size(cells, c_size_t)/8, INDEX_CODE, indices)
    call finish(pattern_new(world, layout, indices, &
                options_of(first_index=first_index, skip_outside=skip_outside), pattern), stat)
#endif
  end subroutine
END_GENERIC
#endif

#if defined(FIRST_TYPE) && VALUE_RANK == 0 && RANK == 1
GENERIC(coscatter_shared_new)
  subroutine SPECIFIC(coscatter_shared_new)(world, ids, halo, stat)
    NAMES
    type(coscatter_world), intent(in) :: world
    integer(INDEX_KIND), intent(in), target :: SHAPED(ids,(:))
    type(coscatter_halo), intent(out) :: halo
    integer, intent(out), optional :: stat
#ifdef BODIES
    type(argument) :: given
    call describe(ids, storage_size(ids, c_size_t)/8, INDEX_CODE, given)
    call finish(shared_new(world, given, halo), stat)
#endif
  end subroutine
END_GENERIC
#endif

! The arrays are pointers so that the compiler refuses an expression, which would be gone after this call, and an
! assumed size. So one procedure serves all ranks. They are asynchronous so that it refuses a vector subscript too.
#if RANK == 1 && VALUE_RANK == 1
GENERIC(coscatter_begin)
  subroutine SPECIFIC(coscatter_begin)( &
    world, layout, op, cells, values, pending, tag, fill, deadline, first_index, stat, stored, skip_outside)
    NAMES
    type(coscatter_world), intent(in) :: world
    type(coscatter_layout), intent(in) :: layout
    integer(c_int32_t), intent(in) :: op
    integer(INDEX_KIND), intent(in), pointer, asynchronous :: cells(..)
    VALUE_TYPE, intent(in), pointer, asynchronous :: values(..)
    type(coscatter_pending), intent(out) :: pending
    integer(c_int64_t), intent(in), optional :: tag
    VALUE_TYPE, intent(in), optional, target :: fill
    real(c_double), intent(in), optional :: deadline
    integer, intent(in), optional :: first_index
    integer, intent(out), optional :: stat
    logical, intent(in), optional :: stored, skip_outside
#ifdef BODIES
    type(argument) :: indices, given
    call describe(cells, storage_size(cells, c_size_t)/8, INDEX_CODE, indices)
    call describe(values, storage_size(values, c_size_t)/8, VALUE_CODE, given)
    call finish(begin(world, layout, op, indices, given, options_of(tag, fill, deadline, first_index, stored, skip_outside), &
                      pending), stat)
#endif
  end subroutine
END_GENERIC
#endif

#if NO_INDICES
GENERIC(coscatter_pattern_begin)
  subroutine SPECIFIC(coscatter_pattern_begin)( &
    pattern, op, values, pending, tag, fill, deadline, stat, stored)
    NAMES
    type(coscatter_pattern), intent(in) :: pattern
    integer(c_int32_t), intent(in) :: op
    VALUE_TYPE, intent(in), target :: VALUES
    type(coscatter_pending), intent(out) :: pending
    integer(c_int64_t), intent(in), optional :: tag
    VALUE_TYPE, intent(in), optional, target :: fill
    real(c_double), intent(in), optional :: deadline
    integer, intent(out), optional :: stat
    logical, intent(in), optional :: stored
#ifdef BODIES
    type(argument) :: given
    call describe(values, storage_size(values, c_size_t)/8, VALUE_CODE, given)
    call finish(pattern_begin(pattern, op, given, options_of(tag, fill, deadline, stored=stored), pending), stat)
#endif
  end subroutine
END_GENERIC

GENERIC(coscatter_allreduce)
  subroutine SPECIFIC(coscatter_allreduce)( &
    world, op, values, tag, deadline, stat)
    NAMES
    type(coscatter_world), intent(in) :: world
    integer(c_int32_t), intent(in) :: op
    VALUE_TYPE, intent(inout), target :: VALUES
    integer(c_int64_t), intent(in), optional :: tag
    real(c_double), intent(in), optional :: deadline
    integer, intent(out), optional :: stat
#ifdef BODIES
    type(argument) :: mine
    call describe(values, storage_size(values, c_size_t)/8, VALUE_CODE, mine)
    call finish(allreduce(world, op, mine, options_of(tag, deadline=deadline)), stat)
#endif
  end subroutine
END_GENERIC

GENERIC(coscatter_merge_into)
  subroutine SPECIFIC(coscatter_merge_into)( &
    result, values, stat)
    NAMES
    type(coscatter_result), intent(in) :: result
    VALUE_TYPE, intent(inout), target :: VALUES
    integer, intent(out), optional :: stat
#ifdef BODIES
    type(argument) :: mine
    call describe(values, storage_size(values, c_size_t)/8, VALUE_CODE, mine)
    call finish(merge_into(result, mine), stat)
#endif
  end subroutine
END_GENERIC
#endif
