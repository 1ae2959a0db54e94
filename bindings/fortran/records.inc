! The calls that move records of VALUE_RANK. checkpoints.inc defines ANY_TYPE and ITEMS.

#if defined(FIRST_TYPE) && RANK == 1
GENERIC(coscatter_exchange)
  subroutine SPECIFIC(coscatter_exchange)(world, ranks, items, arrived, among, tag, deadline, stat)
    NAMES
    type(coscatter_world), intent(in) :: world
    integer(INDEX_KIND), intent(in), target :: SHAPED(ranks,(:))
    ANY_TYPE, intent(in), target :: LIKE_VALUES(items)
    type(coscatter_arrived), intent(inout) :: arrived
    type(coscatter_halo), intent(in), optional :: among
    integer(c_int64_t), intent(in), optional :: tag
    real(c_double), intent(in), optional :: deadline
    integer, intent(out), optional :: stat
#ifdef BODIES
    type(argument) :: to
    call describe(ranks, storage_size(ranks, c_size_t)/8, INDEX_CODE, to)
    call finish(exchange_records(world, to, ITEMS, arrived, among, options_of(tag, deadline=deadline)), stat)
#endif
  end subroutine
END_GENERIC
#endif

#if defined(FIRST_TYPE) && NO_INDICES
GENERIC(coscatter_allgather)
  subroutine SPECIFIC(coscatter_allgather)(world, items, arrived, tag, deadline, stat)
    NAMES
    type(coscatter_world), intent(in) :: world
    ANY_TYPE, intent(in), target :: LIKE_VALUES(items)
    type(coscatter_arrived), intent(inout) :: arrived
    integer(c_int64_t), intent(in), optional :: tag
    real(c_double), intent(in), optional :: deadline
    integer, intent(out), optional :: stat
#ifdef BODIES
    call finish(allgather_records(world, ITEMS, arrived, options_of(tag, deadline=deadline)), stat)
#endif
  end subroutine
END_GENERIC

GENERIC(coscatter_take)
  subroutine SPECIFIC(coscatter_take)(arrived, items, stat)
    NAMES
    type(coscatter_arrived), intent(inout) :: arrived
    ANY_TYPE, intent(inout), target :: LIKE_VALUES(items)
    integer, intent(out), optional :: stat
#ifdef BODIES
    call finish(take_records(arrived, ITEMS), stat)
#endif
  end subroutine
END_GENERIC

GENERIC(coscatter_broadcast)
  subroutine SPECIFIC(coscatter_broadcast)(world, root, items, tag, deadline, stat)
    NAMES
    type(coscatter_world), intent(in) :: world
    integer, intent(in) :: root
    ANY_TYPE, intent(inout), target :: LIKE_VALUES(items)
    integer(c_int64_t), intent(in), optional :: tag
    real(c_double), intent(in), optional :: deadline
    integer, intent(out), optional :: stat
#ifdef BODIES
    call finish(broadcast_bytes(world, root, ITEMS, options_of(tag, deadline=deadline)), stat)
#endif
  end subroutine
END_GENERIC
#endif
