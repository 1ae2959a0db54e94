! The interfaces of the calls that take arrays: one for each type of value, kind of index and rank of each array.
!
! The arrays have an assumed shape. To a dummy of assumed rank, gfortran describes an `associate` name of a component as
! if it were dense, and cells(0:*) just as it does an empty expression.
! At each `use`, gfortran compares all procedures of a generic name in pairs, so only ranks that go together have one.
! The procedures are external, in coscatter_bodies.F90, which says why.

#define GENERIC(name) interface name
#define END_GENERIC end interface
#define NAMES import
#define SHAPED(name,shape) name shape

module coscatter_rounds
  use coscatter_calls
  implicit none
  private
  public :: coscatter_scatter, coscatter_begin, coscatter_gather, coscatter_read
  public :: coscatter_chunk_add, coscatter_pattern_new, coscatter_pattern_scatter, coscatter_pattern_gather
  public :: coscatter_merge_into, coscatter_layout_ranges, coscatter_layout_grid, coscatter_layout_even_grid
  public :: coscatter_layout_boxes, coscatter_layout_box, coscatter_pattern_begin, coscatter_halo_new, coscatter_shared_new
  public :: coscatter_halo_combine, coscatter_halo_fill, coscatter_halo_begin, coscatter_halo_begin_fill
  public :: coscatter_halo_wait, coscatter_halo_resume, coscatter_allreduce, coscatter_accumulate_add
  public :: coscatter_wait, coscatter_scatter_from, coscatter_checkpoint, coscatter_restore
  public :: coscatter_exchange, coscatter_allgather, coscatter_take, coscatter_broadcast, coscatter_deposit, coscatter_interpolate

#include "layouts.inc"
#define EACH "indices.inc"
#include "types.inc"
end module
