! Gathers, as a Fortran program sees them.
program gather
  use, intrinsic :: iso_fortran_env, only: int64, real32, real64
  use coscatter
  implicit none

  type(coscatter_world) :: world
  integer :: stat

  call coscatter_join(world)
  call cells_count_from_one_and_have_components
  call a_box_within_its_ghost_cells_is_read_rightly
  call coscatter_close(world)
  print '(a)', 'passed'

contains

  subroutine expect(truth, what)
    logical, intent(in) :: truth
    character(*), intent(in) :: what
    if (.not. truth) error stop what
  end subroutine

  subroutine cells_count_from_one_and_have_components
    type(coscatter_layout) :: row, pairs
    real(real32) :: singles(2)
    integer(int64) :: block(2, 3), got(2, 1), wide(4)
    complex(real64) :: waves(1)
    integer :: i, last
    last = 3*world%size
    call coscatter_layout_blocks(world, last, row)
    call coscatter_gather(world, row, [(real(3*world%rank + i), i=1, 3)], [last, 1], singles)
    call expect(all(nint(singles) == [last, 1]), 'cells count from 1')
    call coscatter_gather(world, row, [(cmplx(world%rank, i, real64), i=1, 3)], [0_int64], waves, first_index=0)
    call expect(nint(waves(1)%re) == 0 .and. nint(waves(1)%im) == 1, 'a complex value, from index 0')

    call coscatter_layout_blocks(world, last, pairs, components=2)
    block = reshape([(6*world%rank + i, i=1, 6)], [2, 3])
    call coscatter_gather(world, pairs, block, [last], got)
    call expect(all(got(:, 1) == [2*last - 1, 2*last]), 'components')
    wide = 0
    call coscatter_gather(world, pairs, block, [2], wide(::2))
    call expect(all(wide == [3, 0, 4, 0]), 'an output with strides')

    call coscatter_gather(world, pairs, transpose(block), [1], got, stat=stat)
    call expect(stat /= COSCATTER_OK .and. index(coscatter_last_error(), 'shape') > 0, 'a transposed block')
    call coscatter_gather(world, pairs, block, [merge(0, 1, world%rank == 0)], got, stat=stat)
    call expect(stat /= COSCATTER_OK .and. index(coscatter_last_error(), 'rank 0 gave') > 0, 'index 0')
  end subroutine

  subroutine a_box_within_its_ghost_cells_is_read_rightly
    type(coscatter_layout) :: grid
    integer :: field(0:4, 0:3), got(2), i, j
    call coscatter_layout_even_grid([3, 2*world%size], [1, world%size], grid, periodic=[.true., .true.])
    field = -1
    field(1:3, 1:2) = reshape([((100*i + 2*world%rank + j, i=1, 3), j=1, 2)], [3, 2])
    call coscatter_gather(world, grid, field(1:3, 1:2), reshape([2, 1, 4, 0], [2, 2]), got)
    call expect(all(got == [201, 100 + 2*world%size]), 'cells of a periodic grid')
    call coscatter_gather(world, grid, transpose(field(1:3, 1:2)), reshape([2, 1, 4, 0], [2, 2]), got, stat=stat)
    call expect(stat /= COSCATTER_OK, 'a transposed box')
  end subroutine
end program
