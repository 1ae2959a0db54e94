! The calls of halos, for fields of one VALUE_TYPE and one BLOCK_RANK. fields.inc declares and describes the fields.

GENERIC(coscatter_halo_combine)
  subroutine SPECIFIC(coscatter_halo_combine)JOIN(BLOCK_RANK)( &
    halo, op, field, field2, field3, field4, field5, field6, field7, field8, field9, tag, deadline, stat)
    NAMES
    type(coscatter_halo), intent(in) :: halo
    integer(c_int32_t), intent(in) :: op(..)
    integer(c_int64_t), intent(in), optional :: tag
#include "fields.inc"
#ifdef BODIES
    call finish(c_halo_combine(halo%handle, codes_of(op), size(op, kind=c_size_t), fields, count, &
                               options_of(tag, deadline=deadline)), stat)
#endif
  end subroutine
END_GENERIC

GENERIC(coscatter_halo_fill)
  subroutine SPECIFIC(coscatter_halo_fill)JOIN(BLOCK_RANK)( &
    halo, field, field2, field3, field4, field5, field6, field7, field8, field9, tag, deadline, stat)
    NAMES
    type(coscatter_halo), intent(in) :: halo
    integer(c_int64_t), intent(in), optional :: tag
#include "fields.inc"
#ifdef BODIES
    call finish(c_halo_fill(halo%handle, fields, count, options_of(tag, deadline=deadline)), stat)
#endif
  end subroutine
END_GENERIC

GENERIC(coscatter_halo_begin)
  subroutine SPECIFIC(coscatter_halo_begin)JOIN(BLOCK_RANK)( &
    halo, op, pending, field, field2, field3, field4, field5, field6, field7, field8, field9, tag, deadline, stat)
    NAMES
    type(coscatter_halo), intent(in) :: halo
    integer(c_int32_t), intent(in) :: op(..)
    type(coscatter_pending_halo), intent(out) :: pending
    integer(c_int64_t), intent(in), optional :: tag
#include "fields.inc"
#ifdef BODIES
    pending%halo = halo
    call finish(c_halo_begin(halo%handle, codes_of(op), size(op, kind=c_size_t), fields, count, &
                             options_of(tag, deadline=deadline), pending%handle), stat)
#endif
  end subroutine
END_GENERIC

GENERIC(coscatter_halo_begin_fill)
  subroutine SPECIFIC(coscatter_halo_begin_fill)JOIN(BLOCK_RANK)( &
    halo, pending, field, field2, field3, field4, field5, field6, field7, field8, field9, tag, deadline, stat)
    NAMES
    type(coscatter_halo), intent(in) :: halo
    type(coscatter_pending_halo), intent(out) :: pending
    integer(c_int64_t), intent(in), optional :: tag
#include "fields.inc"
#ifdef BODIES
    pending%halo = halo
    call finish(c_halo_begin_fill(halo%handle, fields, count, options_of(tag, deadline=deadline), pending%handle), stat)
#endif
  end subroutine
END_GENERIC

GENERIC(coscatter_halo_wait)
  subroutine SPECIFIC(coscatter_halo_wait)JOIN(BLOCK_RANK)( &
    pending, field, field2, field3, field4, field5, field6, field7, field8, field9, deadline, stat)
    NAMES
    type(coscatter_pending_halo), intent(inout) :: pending
#define FIELDS_HALO pending%halo
#include "fields.inc"
#ifdef BODIES
    call finish(c_halo_wait(pending%handle, fields, count, seconds_or_zero(deadline)), stat)
#endif
  end subroutine
END_GENERIC

GENERIC(coscatter_halo_resume)
  subroutine SPECIFIC(coscatter_halo_resume)JOIN(BLOCK_RANK)( &
    halo, field, field2, field3, field4, field5, field6, field7, field8, field9, deadline, stat)
    NAMES
    type(coscatter_halo), intent(in) :: halo
#include "fields.inc"
#ifdef BODIES
    call finish(c_halo_resume(halo%handle, fields, count, seconds_or_zero(deadline)), stat)
#endif
  end subroutine
END_GENERIC
