  ! coscatter_gather for one VALUE_TYPE and one INDEX_KIND. rounds.inc includes it.
  subroutine gather(world, layout, block, cells, values, tag, deadline, first_index, stat)
    type(coscatter_world), intent(in) :: world
    type(coscatter_layout), intent(in) :: layout
    VALUE_TYPE, intent(in), target :: block(..)
    integer(INDEX_KIND), intent(in), target :: cells(..)
    VALUE_TYPE, intent(inout), target :: values(..)
    integer(c_int64_t), intent(in), optional :: tag
    real(c_double), intent(in), optional :: deadline
    integer, intent(in), optional :: first_index
    integer, intent(out), optional :: stat
    integer(c_int32_t) :: status
    if (is_misshapen(dimensions_of(layout), cells, values)) then
      status = c_refuse(world%handle, c_text(TRANSPOSED))
    else if (is_other_box(view_of(layout, world%rank), block)) then
      status = c_refuse(world%handle, c_text(OTHER_BOX))
    else if (is_contiguous(block)) then
      ! Declaring the arrays contiguous would be shorter, but gfortran then copies some that already are.
      call with_block(block)
    else
      select rank (block)
      rank (1); call with_block(pack(block, .true.))
      rank (2); call with_block(pack(block, .true.))
      rank (3); call with_block(pack(block, .true.))
      rank (4); call with_block(pack(block, .true.))
      rank default; status = c_refuse(world%handle, c_text('only a block of rank 1 to 4 may have strides'))
      end select
    end if
    call finish(status, stat)

  contains

    subroutine with_block(block)
      VALUE_TYPE, intent(in), target :: block(..)
      VALUE_TYPE, allocatable :: row(:)
      if (is_contiguous(cells) .and. is_contiguous(values)) then
        call submit(block, cells, values)
        return
      end if
      allocate (row(size(values, kind=c_size_t)))
      select rank (values)
      rank (1)
        call submit(block, row_of(cells), row)
        values = row
      rank (2)
        call submit(block, row_of(cells), row)
        values = reshape(row, shape(values))
      rank default; status = c_refuse(world%handle, c_text('only arrays of rank 1 or 2 may have strides'))
      end select
    end subroutine

    subroutine submit(block, cells, values)
      VALUE_TYPE, intent(in), target :: block(..)
      integer(INDEX_KIND), intent(in), target :: cells(..)
      VALUE_TYPE, intent(inout), target :: values(..)
      type(c_array) :: room
      room = array_of(values, VALUE_CODE)
      status = c_gather(world%handle, layout%handle, array_of(block, VALUE_CODE), array_of(cells, INDEX_CODE), &
                        room%data, room%count, options_of(tag=tag, deadline=deadline, first_index=first_index))
    end subroutine
  end subroutine
