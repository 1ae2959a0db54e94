! Patterns: indices that are given once, for many rounds. coscatter_calls.f90 has the calls that take arrays.
module coscatter_patterns
  use coscatter_grids
  implicit none

  integer, parameter :: MOST_CUTS = 14

  !> One rank's indices, prepared for any number of rounds of any operation and type.
  type :: coscatter_pattern
    type(c_ptr) :: handle = c_null_ptr
    !> How many cells it names, with their repeats.
    integer(c_size_t) :: cells = 0
    !> The shape that they had, which values must fit: see is_transposed.
    integer(c_int64_t) :: cuts(MOST_CUTS) = 1
    !> This rank's box, which a gather's block must fit.
    type(c_view) :: view = c_view(dimensions=0)
    !> Whether its indices could not be read, so that each of its rounds must fail.
    logical :: is_lost = .false.
  end type

  interface coscatter_free
    module procedure free_pattern
  end interface

  procedure(release), bind(C, name='coscatter_pattern_free') :: c_pattern_free

  interface
    integer(c_int32_t) function c_pattern_new(world, layout, cells, first_index, pattern) &
      bind(C, name='coscatter_pattern_new')
      import
      type(c_ptr), value :: world, layout
      type(c_array), value :: cells
      integer(c_int64_t), value :: first_index
      type(c_ptr), intent(out) :: pattern
    end function

    integer(c_int32_t) function c_pattern_scatter(pattern, op, values, options, result) &
      bind(C, name='coscatter_pattern_scatter')
      import
      type(c_ptr), value :: pattern
      integer(c_int32_t), value :: op
      type(c_array), value :: values
      type(c_options), intent(in) :: options
      type(c_ptr), intent(out) :: result
    end function

    integer(c_int32_t) function c_pattern_begin(pattern, op, values, options, complaint, pending) &
      bind(C, name='coscatter_pattern_begin_copy')
      import
      type(c_ptr), value :: pattern
      integer(c_int32_t), value :: op
      type(c_array), value :: values
      type(c_options), intent(in) :: options
      character(kind=c_char), intent(in) :: complaint(*)
      type(c_ptr), intent(out) :: pending
    end function

    integer(c_int32_t) function c_pattern_gather(pattern, block, values, count, options) &
      bind(C, name='coscatter_pattern_gather')
      import
      type(c_ptr), value :: pattern, values
      type(c_array), value :: block
      integer(c_size_t), value :: count
      type(c_options), intent(in) :: options
    end function

    integer(c_int32_t) function c_pattern_bytes(pattern, bytes) bind(C, name='coscatter_pattern_bytes')
      import
      type(c_ptr), value :: pattern
      integer(c_size_t), intent(inout) :: bytes
    end function
  end interface

  procedure(c_pattern_new), bind(C, name='coscatter_pattern_new_skipping') :: c_pattern_new_skipping

contains

  !> The memory that a pattern holds between rounds.
  integer(c_size_t) function coscatter_pattern_bytes(pattern, stat) result(bytes)
    type(coscatter_pattern), intent(in) :: pattern
    integer, intent(out), optional :: stat
    bytes = 0
    call finish(c_pattern_bytes(pattern%handle, bytes), stat)
  end function

  subroutine free_pattern(pattern)
    type(coscatter_pattern), intent(inout) :: pattern
    call c_pattern_free(pattern%handle)
    pattern = coscatter_pattern()
  end subroutine
end module
