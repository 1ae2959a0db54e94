! No call writes to a section of a result's own block.
program own_block
  use iso_fortran_env
  use coscatter
  implicit none
  type(coscatter_world) :: world
  type(coscatter_layout) :: wide, narrow
  type(coscatter_result) :: result, small, other
  type(coscatter_pending) :: pending
  type(coscatter_pattern) :: pattern
  type(coscatter_saved) :: saved
  integer, pointer :: mass(:)
  integer, target :: cells(2) = [1, 2], values(2) = [7, 8]
  integer :: stat, step

  call coscatter_join(world)
  call coscatter_layout_blocks(world, 4, wide)
  call coscatter_layout_blocks(world, 2, narrow)
  call coscatter_pattern_new(world, narrow, cells, pattern)
  call coscatter_scatter(world, wide, COSCATTER_SUM, [1, 2, 3, 4], 2, result)
  call coscatter_scatter(world, narrow, COSCATTER_SUM, cells, values, small)
  call coscatter_checkpoint(world, [result%round, small%round], values)
  call coscatter_last_checkpoint(world, saved)
  call coscatter_local(result, mass)
  do step = 2, 1, -1
    associate (part => mass(1:1 + step:step))
      call coscatter_allreduce(world, COSCATTER_SUM, part, stat=stat)
      call refused('allreduce')
      call coscatter_scatter(world, narrow, COSCATTER_SUM, cells, values, other, out=part, stat=stat)
      call refused('out')
      call coscatter_gather(world, narrow, values, cells, part, stat=stat)
      call refused('gather')
      call coscatter_pattern_gather(pattern, values, part, stat=stat)
      call refused('pattern')
      call coscatter_read(small, cells, part, stat)
      call refused('read')
      call coscatter_merge_into(small, part, stat)
      call refused('merge_into')
      call coscatter_restore(world, saved, 1_int64, part, stat)
      call refused('restore')
      call coscatter_begin(world, narrow, COSCATTER_SUM, cells, values, pending)
      call coscatter_wait(pending, other, out=part, stat=stat)
      call refused('wait')
    end associate
  end do
  call coscatter_close(world)
  print '(a)', 'passed'

contains

  subroutine refused(what)
    character(*), intent(in) :: what
    if (stat == 0 .or. any(mass /= 2)) error stop what//' took the block'
    if (index(coscatter_last_error(), 'read-only') == 0) error stop what//': '//coscatter_last_error()
  end subroutine
end program
