! The calls of checkpoints, whose items have any type and VALUE_RANK. RANK is that of the rounds.

! A scalar of an assumed type would come without its size.
#if VALUE_RANK == 0
#define ANY_TYPE class(*)
#define ITEMS as_one_item(items)
#else
#define ANY_TYPE type(*)
#define ITEMS items
#endif

#if defined(FIRST_TYPE) && INDEX_BITS == 32 && RANK <= 1
GENERIC(coscatter_checkpoint)
  subroutine SPECIFIC(coscatter_checkpoint)(world, rounds, items, tag, deadline, stat)
    NAMES
    type(coscatter_world), intent(in) :: world
#if RANK == 0
    integer(c_int64_t), intent(in), target :: rounds
#else
    integer(c_int64_t), intent(in), target :: SHAPED(rounds,(:))
#endif
    ANY_TYPE, intent(in), target :: LIKE_VALUES(items)
    integer(c_int64_t), intent(in), optional :: tag
    real(c_double), intent(in), optional :: deadline
    integer, intent(out), optional :: stat
#ifdef BODIES
    call finish(checkpoint(world, rounds, ITEMS, options_of(tag, deadline=deadline)), stat)
#endif
  end subroutine
END_GENERIC
#endif

#if defined(FIRST_TYPE) && NO_INDICES
GENERIC(coscatter_restore)
  subroutine SPECIFIC(coscatter_restore)(world, saved, first, items, stat)
    NAMES
    type(coscatter_world), intent(in) :: world
    type(coscatter_saved), intent(in) :: saved
    integer(c_int64_t), intent(in) :: first
    ANY_TYPE, intent(inout), target :: LIKE_VALUES(items)
    integer, intent(out), optional :: stat
#ifdef BODIES
    call finish(restore(world, saved, first, ITEMS), stat)
#endif
  end subroutine
END_GENERIC
#endif

#include "records.inc"

#undef ANY_TYPE
#undef ITEMS
