! Rounds whose writes a callback makes. The module `coscatter` describes the calls.
module coscatter_on_demand
  use coscatter_grids
  implicit none
  private
  public :: coscatter_chunk, coscatter_callback, coscatter_scatter_from, c_chunk_add, address_if, scatter_from

  !> Takes the writes of a callback, through coscatter_chunk_add.
  type :: coscatter_chunk
    type(c_ptr) :: handle = c_null_ptr
    !> The number of indices that name a cell.
    integer :: dimensions = 1
  end type

  abstract interface
    !> Gives `out` the writes of the items first to last, which count from 1. `stat` is 0; anything else fails the round.
    subroutine coscatter_callback(first, last, out, stat)
      import
      integer(c_int64_t), intent(in) :: first, last
      type(coscatter_chunk), intent(in) :: out
      integer, intent(inout) :: stat
    end subroutine
  end interface

  type :: context
    procedure(coscatter_callback), pointer, nopass :: callback
    integer :: dimensions
  end type

  interface coscatter_scatter_from
    module procedure scatter_from32, scatter_from64
  end interface

  interface
    integer(c_int32_t) function c_scatter_from(world, layout, op, type, items, callback, context, options, result) &
        bind(C, name='coscatter_scatter_from')
      import
      type(c_ptr), value :: world, layout, context
      integer(c_int32_t), value :: op, type
      integer(c_size_t), value :: items
      type(c_funptr), value :: callback
      type(c_options), intent(in) :: options
      type(c_ptr), intent(out) :: result
    end function

    integer(c_int32_t) function c_chunk_add(out, cells, values) bind(C, name='coscatter_chunk_add')
      import
      type(c_ptr), value :: out
      type(c_array), value :: cells, values
    end function
  end interface

contains

  integer(c_int) function call_back(held, start, end, out) bind(C, name='')
    type(c_ptr), value :: held, out
    integer(c_size_t), value :: start, end
    type(context), pointer :: given
    integer :: stat
    call c_f_pointer(held, given)
    stat = 0
    call given%callback(int(start + 1, c_int64_t), int(end, c_int64_t), coscatter_chunk(out, given%dimensions), stat)
    call_back = stat
  end function

  recursive integer(c_int32_t) function scatter_from(world, layout, op, type, items, callback, options, result) &
    result(status)
    type(coscatter_world), intent(in) :: world
    type(coscatter_layout), intent(in) :: layout
    integer(c_int32_t), intent(in) :: op, type
    integer(c_int64_t), intent(in) :: items
    procedure(coscatter_callback) :: callback
    type(c_options), intent(in) :: options
    type(coscatter_result), intent(inout) :: result
    type(context), target :: held
    held%callback => callback
    held%dimensions = dimensions_of(layout)
    status = c_scatter_from(world%handle, layout%handle, op, type, int(items, c_size_t), c_funloc(call_back), &
                            c_loc(held), options, result%handle)
  end function

  recursive subroutine scatter_from64(world, layout, op, type, items, callback, result, tag, fill, deadline, &
                                      first_index, stat, stored, skip_outside)
    type(coscatter_world), intent(in) :: world
    type(coscatter_layout), intent(in) :: layout
    integer(c_int32_t), intent(in) :: op, type
    integer(c_int64_t), intent(in) :: items
    procedure(coscatter_callback) :: callback
    type(coscatter_result), intent(out) :: result
    integer(c_int64_t), intent(in), optional :: tag
    class(*), intent(in), optional, target :: fill
    real(c_double), intent(in), optional :: deadline
    integer, intent(in), optional :: first_index
    integer, intent(out), optional :: stat
    logical, intent(in), optional :: stored, skip_outside
    type(c_options) :: options
    integer(c_int32_t) :: status
    options = options_of(tag, deadline=deadline, first_index=first_index, stored=stored, skip_outside=skip_outside)
    if (present(fill)) options%fill = address_if(type, fill)
    if (present(fill) .and. .not. c_associated(options%fill)) then
      status = c_refuse_with(world%handle, c_null_ptr, c_text('fill must be a number of the type of the values'), options)
    else
      status = scatter_from(world, layout, op, type, items, callback, options, result)
    end if
    call finish_result(status, result, stat)
  end subroutine

  recursive subroutine scatter_from32(world, layout, op, type, items, callback, result, tag, fill, deadline, &
                                      first_index, stat, stored, skip_outside)
    type(coscatter_world), intent(in) :: world
    type(coscatter_layout), intent(in) :: layout
    integer(c_int32_t), intent(in) :: op, type, items
    procedure(coscatter_callback) :: callback
    type(coscatter_result), intent(out) :: result
    integer(c_int64_t), intent(in), optional :: tag
    class(*), intent(in), optional, target :: fill
    real(c_double), intent(in), optional :: deadline
    integer, intent(in), optional :: first_index
    integer, intent(out), optional :: stat
    logical, intent(in), optional :: stored, skip_outside
    call scatter_from64(world, layout, op, type, int(items, c_int64_t), callback, result, tag, fill, deadline, &
                        first_index, stat, stored, skip_outside)
  end subroutine

  !> Null unless `fill` has that type.
  type(c_ptr) function address_if(type, fill) result(address)
    integer(c_int32_t), intent(in) :: type
    class(*), intent(in), target :: fill
    address = c_null_ptr
    select type (fill)
    type is (real(c_float)); if (type == COSCATTER_F32) address = c_loc(fill)
    type is (real(c_double)); if (type == COSCATTER_F64) address = c_loc(fill)
    type is (integer(c_int32_t)); if (type == COSCATTER_I32) address = c_loc(fill)
    type is (integer(c_int64_t)); if (type == COSCATTER_I64) address = c_loc(fill)
    type is (complex(c_float_complex)); if (type == COSCATTER_F32_COMPLEX) address = c_loc(fill)
    type is (complex(c_double_complex)); if (type == COSCATTER_F64_COMPLEX) address = c_loc(fill)
    class default
      ! No `type is` may name an interoperable type.
      if (type == COSCATTER_F32_LOCATED) address = address_if_like(coscatter_located_f32(0, 0), fill)
      if (type == COSCATTER_F64_LOCATED) address = address_if_like(coscatter_located_f64(0, 0), fill)
      if (type == COSCATTER_I32_LOCATED) address = address_if_like(coscatter_located_i32(0, 0), fill)
      if (type == COSCATTER_I64_LOCATED) address = address_if_like(coscatter_located_i64(0, 0), fill)
    end select
  end function

  type(c_ptr) function address_if_like(model, fill) result(address)
    class(*), intent(in) :: model
    class(*), intent(in), target :: fill
    type(c_options) :: options
    options = options_of(fill=fill)
    address = merge(options%fill, c_null_ptr, same_type_as(fill, model))
  end function
end module
