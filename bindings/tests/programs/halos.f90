! Halos from Fortran, on three ranks. Each owns 2 x 3 cells of a grid that wraps along its first axis.
program halos
  use, intrinsic :: iso_fortran_env, only: int64, real64
  use coscatter
  implicit none

  type :: node
    integer :: kind
    complex(real64) :: wave
  end type
  type(coscatter_world) :: world
  type(coscatter_layout) :: grid
  type(coscatter_halo) :: halo
  type(coscatter_pending_halo) :: pending
  type(coscatter_pattern) :: pattern
  type(coscatter_pending) :: open
  type(coscatter_result) :: result
  type(node) :: nodes(3)
  real(real64) :: mass(0:3, 0:4), both(2, 0:3, 0:4), own, below, above, found(1)
  integer :: stat, i, j

  call coscatter_join(world)
  call coscatter_layout_even_grid([6, 3], [3, 1], grid)
  call coscatter_halo_new(world, grid, [1, 1, 1], halo, stat=stat)
  call expect(stat == COSCATTER_USAGE, 'too many axes')
  call coscatter_halo_new(world, grid, [1], halo, periodic=[.true., .false.])
  own = 1 + world%rank
  below = 1 + mod(world%rank + 2, 3)
  above = 1 + mod(world%rank + 1, 3)
  mass = own
  both = reshape([((-1, 10*i + j, i=0, 3), j=0, 4)], shape(both))
  if (world%rank == 1) call coscatter_halo_combine(halo, COSCATTER_SUM, mass(:, 1:), stat=stat)
  if (world%rank /= 1) call coscatter_halo_combine(halo, COSCATTER_SUM, mass, stat=stat)
  call expect(stat == COSCATTER_FAILED .and. index(coscatter_last_error(), 'rank 1') > 0 .and. all(mass == own), 'a wrong shape')
  call coscatter_halo_combine(halo, COSCATTER_SUM, mass, both(2, :, :))
  call expect(all(mass(:, 2) == own + [0d0, below, above, 0d0]) .and. all(mass(:, 0) == own), 'a sum')
  call expect(all(both(2, :, 2) == [2, 44, 24, 32]) .and. all(both(1, :, :) == -1), 'a strided field')
  call coscatter_halo_begin_fill(halo, pending, both)
  call coscatter_halo_wait(pending, both)
  call expect(all(both(2, :, 2) == [24, 44, 24, 44]) .and. all(both(1, :, :) == -1), 'components')
  call coscatter_halo_fill(halo, mass, tag=7_int64)
  call expect(mass(0, 1) == own + below, 'a fill')
  call coscatter_halo_resume(halo, mass, stat=stat)
  call expect(stat == COSCATTER_USAGE, 'nothing to resume')
  call coscatter_free(halo)

  call coscatter_pattern_new(world, grid, [1, 3], pattern)
  call coscatter_pattern_begin(pattern, COSCATTER_SUM, [100d0], open)
  call coscatter_wait(open, result)
  call coscatter_merge_into(result, mass(1:2, 1:3))
  call coscatter_pattern_gather(pattern, mass(1:2, 1:3), found)
  call expect(found(1) == 304, 'the inside of a padded array')

  call coscatter_shared_new(world, [-1_int64, int(world%rank, int64), -1_int64], halo)
  nodes = node(4, cmplx(1, world%rank, real64))
  call coscatter_halo_begin(halo, COSCATTER_SUM, pending, nodes%wave)
  call coscatter_halo_wait(pending, nodes%wave)
  call expect(all(nodes%wave == cmplx([6, 1, 6], [6, world%rank, 6], real64)) .and. all(nodes%kind == 4), 'shared nodes')
  call coscatter_close(world)
  print '(a)', 'passed'

contains

  subroutine expect(truth, what)
    logical, intent(in) :: truth
    character(*), intent(in) :: what
    if (.not. truth) error stop what
  end subroutine
end program
