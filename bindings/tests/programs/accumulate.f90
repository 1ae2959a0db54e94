! Accumulations from Fortran, on three ranks.
program accumulate
  use coscatter
  implicit none

  type(coscatter_world) :: world
  type(coscatter_layout) :: grid
  type(coscatter_accumulation) :: writes
  type(coscatter_result) :: result
  integer :: cells(2, 3), found(2), i, stat

  call coscatter_join(world)
  call coscatter_layout_even_grid([3, 2], [3, 1], grid)
  cells = reshape([3, 2, 1, 1, 3, 2], [2, 3])
  call coscatter_accumulate(world, grid, COSCATTER_SUM, COSCATTER_I32, writes, fill=-1)
  do i = 1, world%rank
    call coscatter_accumulate_add(writes, cells(:, ::2), [1, 10])
  end do
  call coscatter_accumulate_finish(writes, result)
  call coscatter_read(result, cells(:, :2), found)
  if (any(found /= [33, -1])) error stop 'sums'

  call coscatter_accumulate(world, grid, COSCATTER_SUM, COSCATTER_I32, writes)
  if (world%rank == 1) call coscatter_accumulate_add(writes, transpose(cells), [1, 2, 3], stat)
  call coscatter_accumulate_finish(writes, result, stat)
  if (stat /= COSCATTER_FAILED .or. index(coscatter_last_error(), 'rank 1') == 0) error stop 'a transposed table'
  call coscatter_accumulate(world, grid, COSCATTER_SUM, COSCATTER_I32, writes)
  call coscatter_accumulate_refuse(writes, 'no file', stat)
  if (stat /= COSCATTER_FAILED .or. index(coscatter_last_error(), 'no file') == 0) error stop 'a refusal'

  call coscatter_accumulate(world, grid, COSCATTER_SUM, COSCATTER_I32, writes)
  !$omp parallel do num_threads(4)
  do i = 1, 100000
    call coscatter_accumulate_add(writes, cells(:, ::2), [1, 10])
  end do
  call coscatter_accumulate_finish(writes, result)
  call coscatter_read(result, cells(:, :2), found)
  if (any(found /= [3300000, 0])) error stop 'threads'
  call coscatter_close(world)
  print '(a)', 'passed'
end program
