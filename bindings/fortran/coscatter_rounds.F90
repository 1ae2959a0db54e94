! The interfaces of the calls that take indices: one for each type of value, kind of index and rank of the indices.
!
! The indices have an assumed shape, so that the compiler refuses an assumed size. At run time gfortran describes
! cells(0:*) just as it does an empty expression. All other arrays must fit the indices, so they may have any rank.
! The procedures are external, in coscatter_bodies.F90, which says why.

#define GENERIC(name) interface name
#define END_GENERIC end interface
#define NAMES import
#define SHAPED(shape) cells shape

module coscatter_rounds
  use coscatter_calls
  implicit none
  private
  public :: coscatter_scatter, coscatter_begin, coscatter_gather, coscatter_read
  public :: coscatter_chunk_add, coscatter_pattern_new

#define EACH "indices.inc"
#include "types.inc"
end module
