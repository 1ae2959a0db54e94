! coscatter.h, word for word. Programs use the module `coscatter`, which wraps this one.
module coscatter_c
  use, intrinsic :: iso_c_binding
  implicit none

  include 'constants.inc'

  type, bind(C) :: c_array
    type(c_ptr) :: data = c_null_ptr
    integer(c_size_t) :: count = 0
    integer(c_int32_t) :: type = 0
  end type

  type, bind(C) :: c_options
    integer(c_int64_t) :: tag = 0, first_index = 1
    type(c_ptr) :: fill = c_null_ptr
    real(c_double) :: deadline_s = 0
    type(c_ptr) :: out = c_null_ptr
    integer(c_size_t) :: out_count = 0
    logical(c_bool) :: unstored = .false.
    integer(c_int32_t) :: ghosts(3) = 0
    logical(c_bool) :: skip_outside = .false., single_value = .false.
  end type

  type, bind(C) :: c_block
    type(c_ptr) :: values = c_null_ptr
    integer(c_size_t) :: count = 0
    integer(c_int64_t) :: start = 0, end = 0, round = 0, tag = 0
    integer(c_int32_t) :: components = 0
    integer(c_int64_t) :: first_index = 0
  end type

  type, bind(C) :: c_world_info
    integer(c_int32_t) :: rank = -1, size = 0, hosts = 0
    logical(c_bool) :: restarted = .false.
  end type

  !> A committed round. `round` is 0 if there is none.
  type, bind(C) :: coscatter_commit
    integer(c_int64_t) :: round = 0, tag = 0, cells = 0
    integer(c_int32_t) :: components = 0, op = 0, type = 0
  end type

  !> An error in numbers: its round or 0, its status, its COSCATTER_FAULT_*, and the rank to blame or -1.
  type, bind(C) :: coscatter_failure
    integer(c_int64_t) :: round = 0
    integer(c_int32_t) :: status = 0, fault = 0, rank = -1
  end type

  abstract interface
    subroutine release(handle) bind(C)
      import
      type(c_ptr), value :: handle
    end subroutine

    !> coscatter_scatter makes a result, and coscatter_begin an open round.
    integer(c_int32_t) function round_call(world, layout, op, cells, values, options, made) bind(C)
      import
      type(c_ptr), value :: world, layout
      integer(c_int32_t), value :: op
      type(c_array), value :: cells, values
      type(c_options), intent(in) :: options
      type(c_ptr), intent(out) :: made
    end function

    integer(c_int32_t) function json_call(handle, text, capacity, length) bind(C)
      import
      type(c_ptr), value :: handle
      character(kind=c_char), intent(out) :: text(*)
      integer(c_size_t), value :: capacity
      integer(c_size_t), intent(out) :: length
    end function
  end interface

  procedure(release), bind(C, name='coscatter_config_free') :: c_config_free
  procedure(release), bind(C, name='coscatter_world_free') :: c_world_free
  procedure(release), bind(C, name='coscatter_layout_free') :: c_layout_free
  procedure(release), bind(C, name='coscatter_result_free') :: c_result_free
  procedure(round_call), bind(C, name='coscatter_scatter') :: c_scatter
  procedure(round_call), bind(C, name='coscatter_begin_checked') :: c_begin
  procedure(json_call), bind(C, name='coscatter_status_json') :: c_status_json
  procedure(json_call), bind(C, name='coscatter_job') :: c_job
  procedure(json_call), bind(C, name='coscatter_stats_json') :: c_stats_json

  interface
    integer(c_int32_t) function c_allreduce(world, op, values, shape, dimensions, out, options) &
      bind(C, name='coscatter_allreduce_shaped')
      import
      integer(c_size_t), intent(in) :: shape(*)
      integer(c_size_t), value :: dimensions
      type(c_ptr), value :: world, out
      integer(c_int32_t), value :: op
      type(c_array), value :: values
      type(c_options), intent(in) :: options
    end function

    integer(c_size_t) function c_strlen(text) bind(C, name='strlen')
      import
      type(c_ptr), value :: text
    end function

    integer(c_int32_t) function c_gather(world, layout, block, cells, values, count, options) &
      bind(C, name='coscatter_gather')
      import
      type(c_ptr), value :: world, layout, values
      type(c_array), value :: block, cells
      integer(c_size_t), value :: count
      type(c_options), intent(in) :: options
    end function

    integer(c_int32_t) function c_interpolate(world, layout, order, block, positions, values, count, options) &
      bind(C, name='coscatter_interpolate')
      import
      type(c_ptr), value :: world, layout, values
      integer(c_int32_t), value :: order
      type(c_array), value :: block, positions
      integer(c_size_t), value :: count
      type(c_options), intent(in) :: options
    end function

    type(c_ptr) function c_last_error() bind(C, name='coscatter_last_error')
      import
    end function

    integer(c_int32_t) function c_last_failure(failure) bind(C, name='coscatter_last_failure')
      import
      type(coscatter_failure), intent(out) :: failure
    end function

    integer(c_int32_t) function c_config_new(config) bind(C, name='coscatter_config_new')
      import
      type(c_ptr), intent(out) :: config
    end function

    integer(c_int32_t) function c_config_set(config, name, value) bind(C, name='coscatter_config_set')
      import
      type(c_ptr), value :: config
      character(kind=c_char), intent(in) :: name(*), value(*)
    end function

    integer(c_int32_t) function c_new_job(store, id, capacity) bind(C, name='coscatter_new_job')
      import
      character(kind=c_char), intent(in), optional :: store(*)
      character(kind=c_char), intent(out) :: id(*)
      integer(c_size_t), value :: capacity
    end function

    integer(c_int32_t) function c_join(config, world) bind(C, name='coscatter_join')
      import
      type(c_ptr), value :: config
      type(c_ptr), intent(out) :: world
    end function

    integer(c_int32_t) function c_check_mpi_singleton(config) bind(C, name='coscatter_check_mpi_singleton')
      import
      type(c_ptr), value :: config
    end function

    integer(c_int32_t) function c_join_allgather(config, rank, size, allgather, context, world) &
        bind(C, name='coscatter_join_allgather')
      import
      type(c_ptr), value :: config, context
      integer(c_int32_t), value :: rank, size
      type(c_funptr), value :: allgather
      type(c_ptr), intent(out) :: world
    end function

    integer(c_int32_t) function c_info(world, info) bind(C, name='coscatter_info')
      import
      type(c_ptr), value :: world
      type(c_world_info), intent(out) :: info
    end function

    integer(c_int32_t) function c_host_of(world, rank, host) bind(C, name='coscatter_host_of')
      import
      type(c_ptr), value :: world
      integer(c_int32_t), value :: rank
      integer(c_int32_t), intent(out) :: host
    end function

    integer(c_int32_t) function c_host_name(world, rank, text, capacity, length) &
        bind(C, name='coscatter_host_name')
      import
      type(c_ptr), value :: world
      integer(c_int32_t), value :: rank
      character(kind=c_char), intent(out) :: text(*)
      integer(c_size_t), value :: capacity
      integer(c_size_t), intent(out) :: length
    end function

    integer(c_int32_t) function c_close(world) bind(C, name='coscatter_close')
      import
      type(c_ptr), value :: world
    end function

    integer(c_int32_t) function c_layout_blocks(world, cells, components, layout) &
        bind(C, name='coscatter_layout_blocks')
      import
      type(c_ptr), value :: world
      integer(c_int64_t), value :: cells
      integer(c_int32_t), value :: components
      type(c_ptr), intent(out) :: layout
    end function

    integer(c_int32_t) function c_layout_ranges(bounds, ranks, components, layout) &
        bind(C, name='coscatter_layout_ranges')
      import
      integer(c_int64_t), intent(in) :: bounds(*)
      integer(c_int32_t), value :: ranks, components
      type(c_ptr), intent(out) :: layout
    end function

    integer(c_int32_t) function c_layout_block(layout, rank, start, end) &
        bind(C, name='coscatter_layout_block')
      import
      type(c_ptr), value :: layout
      integer(c_int32_t), value :: rank
      integer(c_int64_t), intent(out) :: start, end
    end function

    integer(c_int32_t) function c_layout_owner(layout, cell, rank) bind(C, name='coscatter_layout_owner')
      import
      type(c_ptr), value :: layout
      integer(c_int64_t), value :: cell
      integer(c_int32_t), intent(out) :: rank
    end function

    integer(c_int32_t) function c_memory_bound(world, layout, bytes) bind(C, name='coscatter_memory_bound')
      import
      type(c_ptr), value :: world, layout
      integer(c_int64_t), intent(out) :: bytes
    end function

    integer(c_int32_t) function c_ready(pending, patience_s, ready) bind(C, name='coscatter_ready')
      import
      type(c_ptr), value :: pending
      real(c_double), value :: patience_s
      logical(c_bool), intent(out) :: ready
    end function

    integer(c_int32_t) function c_wait(pending, deadline_s, result) bind(C, name='coscatter_wait')
      import
      type(c_ptr), intent(inout) :: pending
      real(c_double), value :: deadline_s
      type(c_ptr), intent(out) :: result
    end function

    integer(c_int32_t) function c_refuse(world, why) bind(C, name='coscatter_refuse')
      import
      type(c_ptr), value :: world
      character(kind=c_char), intent(in) :: why(*)
    end function

    integer(c_int32_t) function c_refuse_with(world, pattern, why, options) bind(C, name='coscatter_refuse_with')
      import
      type(c_ptr), value :: world, pattern
      character(kind=c_char), intent(in) :: why(*)
      type(c_options), intent(in) :: options
    end function

    integer(c_int32_t) function c_begin_refusal(world, why, options, pending) bind(C, name='coscatter_begin_refusal')
      import
      type(c_ptr), value :: world
      character(kind=c_char), intent(in) :: why(*)
      type(c_options), intent(in) :: options
      type(c_ptr), intent(out) :: pending
    end function

    integer(c_int32_t) function c_local(result, type, block) bind(C, name='coscatter_local')
      import
      type(c_ptr), value :: result
      integer(c_int32_t), value :: type
      type(c_block), intent(out) :: block
    end function

    integer(c_int32_t) function c_describe(result, block) bind(C, name='coscatter_describe')
      import
      type(c_ptr), value :: result
      type(c_block), intent(inout) :: block
    end function

    integer(c_int32_t) function c_touched_count(result, count) bind(C, name='coscatter_touched_count')
      import
      type(c_ptr), value :: result
      integer(c_size_t), intent(inout) :: count
    end function

    integer(c_int32_t) function c_touched(result, cursor, cells, type, values, capacity, count) &
        bind(C, name='coscatter_touched')
      import
      type(c_ptr), value :: result, values
      integer(c_int64_t), intent(inout) :: cursor
      integer(c_int64_t), intent(out) :: cells(*)
      integer(c_int32_t), value :: type
      integer(c_size_t), value :: capacity
      integer(c_size_t), intent(out) :: count
    end function

    integer(c_int32_t) function c_merge_into(result, type, values, count) bind(C, name='coscatter_merge_into')
      import
      type(c_ptr), value :: result, values
      integer(c_int32_t), value :: type
      integer(c_size_t), value :: count
    end function

    integer(c_int32_t) function c_copy_into(result, type, values, count) bind(C, name='coscatter_copy_into')
      import
      type(c_ptr), value :: result, values
      integer(c_int32_t), value :: type
      integer(c_size_t), value :: count
    end function

    integer(c_int32_t) function c_usage_error(why) bind(C, name='coscatter_usage_error')
      import
      character(kind=c_char), intent(in) :: why(*)
    end function

    integer(c_int32_t) function c_read_array(result, cells, type, values, capacity) &
        bind(C, name='coscatter_read_array')
      import
      type(c_ptr), value :: result, values
      type(c_array), value :: cells
      integer(c_int32_t), value :: type
      integer(c_size_t), value :: capacity
    end function

    integer(c_int32_t) function c_stat(result, name, value) bind(C, name='coscatter_stat')
      import
      type(c_ptr), value :: result
      character(kind=c_char), intent(in) :: name(*)
      real(c_double), intent(out) :: value
    end function

    integer(c_int32_t) function c_outcome(world, round, deadline_s, commit) bind(C, name='coscatter_outcome')
      import
      type(c_ptr), value :: world
      integer(c_int64_t), value :: round
      real(c_double), value :: deadline_s
      type(coscatter_commit), intent(out) :: commit
    end function

    integer(c_int32_t) function c_last_committed(world, commit) bind(C, name='coscatter_last_committed')
      import
      type(c_ptr), value :: world
      type(coscatter_commit), intent(out) :: commit
    end function

    integer(c_int32_t) function c_kept(world, commits, capacity, count) bind(C, name='coscatter_kept')
      import
      type(c_ptr), value :: world
      type(coscatter_commit), intent(inout) :: commits(*)
      integer(c_size_t), value :: capacity
      integer(c_size_t), intent(out) :: count
    end function

    integer(c_int32_t) function c_open(world, round, layout, type, first_index, result) &
        bind(C, name='coscatter_open_counting')
      import
      type(c_ptr), value :: world, layout
      integer(c_int64_t), value :: round, first_index
      integer(c_int32_t), value :: type
      type(c_ptr), intent(out) :: result
    end function
  end interface
end module
