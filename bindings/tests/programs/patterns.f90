! Patterns from Fortran, on three ranks.
program patterns
  use, intrinsic :: iso_fortran_env, only: int64, real64
  use coscatter
  implicit none

  type(coscatter_world) :: world
  type(coscatter_layout) :: nodes, grid
  type(coscatter_pattern) :: mesh
  type(coscatter_result) :: result
  real(real64) :: forces(2, 3), wide(4, 3), moved(2, 3)
  real(real64), pointer :: block(:, :)
  complex(real64) :: waves(3)
  complex(real64), pointer :: box(:, :)
  integer :: step, stat

  call coscatter_join(world)
  call coscatter_layout_blocks(world, 6, nodes, components=2)
  call coscatter_pattern_new(world, nodes, [6, 1 + world%rank, 6], mesh)
  call expect(coscatter_pattern_bytes(mesh) > 0, 'a size')
  do step = 1, 3
    forces = step*reshape([1, 2, 10, 20, 100, 200], [2, 3])
    wide = -1
    wide(::2, :) = forces
    if (step < 3) call coscatter_pattern_scatter(mesh, COSCATTER_SUM, forces, result, tag=int(step, int64))
    if (step == 3) call coscatter_pattern_scatter(mesh, COSCATTER_SUM, wide(::2, :), result, tag=3_int64)
    call coscatter_local(result, block)
    call coscatter_pattern_gather(mesh, block, moved)
    call coscatter_pattern_gather(mesh, block, wide(2::2, :))
    call expect(all(moved == step*reshape([303, 606, 10, 20, 303, 606], [2, 3])) .and. result%tag == step, 'sums')
    call expect(all(wide(2::2, :) == moved) .and. all(wide(::2, :) == forces), 'a strided output')
    call coscatter_free(result)
  end do
  if (world%rank == 1) call coscatter_pattern_scatter(mesh, COSCATTER_SUM, transpose(forces), result, stat=stat)
  if (world%rank /= 1) call coscatter_pattern_scatter(mesh, COSCATTER_SUM, forces, result, stat=stat)
  call expect(stat == COSCATTER_FAILED .and. index(coscatter_last_error(), 'rank 1') > 0, 'a transposed table')
  call coscatter_free(mesh)

  call coscatter_layout_grid(world, [2, 3], [1, 1 + world%rank], [2, 1 + world%rank], grid)
  call coscatter_pattern_new(world, grid, reshape([2, 3, 1, 1, 2, 3]*1_int64, [2, 3]), mesh)
  call coscatter_pattern_scatter(mesh, COSCATTER_SUM, cmplx([1, 2, 4], 1, real64), result)
  call coscatter_local(result, box)
  call coscatter_pattern_gather(mesh, box, waves)
  call expect(all(waves == cmplx([15, 6, 15], [6, 3, 6], real64)), 'complex values on a grid')
  if (world%rank == 1) call coscatter_pattern_gather(mesh, transpose(box), waves, stat=stat)
  if (world%rank /= 1) call coscatter_pattern_gather(mesh, box, waves, stat=stat)
  call expect(stat == COSCATTER_FAILED .and. index(coscatter_last_error(), 'rank 1 gave') > 0, 'a transposed box')
  call coscatter_pattern_gather(mesh, [box], waves)
  call expect(all(waves == cmplx([15, 6, 15], [6, 3, 6], real64)), 'a box as one row')
  call coscatter_pattern_new(world, grid, reshape([1, 1, 1, 1, 1, 1], [3, 2]), mesh)
  call coscatter_pattern_scatter(mesh, COSCATTER_SUM, [1, 2, 3], result, stat=stat)
  call expect(stat == COSCATTER_FAILED, 'transposed indices')
  call coscatter_close(world)
  print '(a)', 'passed'

contains

  subroutine expect(truth, what)
    logical, intent(in) :: truth
    character(*), intent(in) :: what
    if (.not. truth) error stop what
  end subroutine
end program
