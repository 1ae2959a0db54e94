! Scatters into an array of the caller's, on three ranks.
program into
  use, intrinsic :: iso_fortran_env, only: int64, real64
  use coscatter
  implicit none

  type(coscatter_world) :: world
  type(coscatter_layout) :: grid
  type(coscatter_pattern) :: mesh
  type(coscatter_result) :: result
  real(real64) :: field(0:4, 0:3), box(3, 2), turned(2, 3), expected(3, 2)
  real(real64), pointer :: kept(:, :)
  type(coscatter_pending) :: pending
  integer(int64) :: whole(3, 2) = 7
  integer, target :: cells(2, 3) = reshape([2, 1, 2, 3, 2, 5], [2, 3]), stat
  real(real64), target :: masses(3) = [1, 2, 3]

  call coscatter_join(world)
  call coscatter_layout_grid(world, [3, 6], [1, 1 + 2*world%rank], [3, 2 + 2*world%rank], grid)
  call coscatter_pattern_new(world, grid, cells, mesh)
  expected = 0
  expected(2, 1) = 3*(world%rank + 1)
  box = 7
  field = 7

  if (world%rank == 1) call coscatter_scatter(world, grid, COSCATTER_SUM, cells, masses, result, out=turned, stat=stat)
  if (world%rank /= 1) call coscatter_scatter(world, grid, COSCATTER_SUM, cells, masses, result, out=box, stat=stat)
  call expect(stat == COSCATTER_FAILED .and. index(coscatter_last_error(), 'out has not') > 0, 'a transposed box')
  call coscatter_pattern_scatter(mesh, COSCATTER_SUM, masses, result, out=field(1:3, 1:min(2, world%rank*2)), stat=stat)
  call expect(stat == COSCATTER_FAILED .and. index(coscatter_last_error(), 'rank 0') > 0, 'an empty output')
  call expect(all(box == 7) .and. all(field == 7), 'a failed round writes nothing')

  call coscatter_pattern_scatter(mesh, COSCATTER_SUM, masses, result, out=box)
  call expect(all(box == expected), 'a whole array')
  call coscatter_free(result)
  call coscatter_scatter(world, grid, COSCATTER_SUM, cells, masses, result, out=field(1:3, 1:2))
  call expect(all(field(1:3, 1:2) == expected) .and. count(field == 7) == 14, 'the inside of a field with ghost cells')
  field = 0
  call coscatter_local(result, kept)
  call expect(all(kept == expected), 'the result has its own values')
  call coscatter_free(result)

  field = 7
  call coscatter_begin(world, grid, COSCATTER_SUM, cells, masses, pending)
  call coscatter_wait(pending, result, out=field(1:3, 1:2))
  call expect(all(field(1:3, 1:2) == expected) .and. count(field == 7) == 14, 'a round that was begun')
  call coscatter_free(result)
  turned = 7
  call coscatter_begin(world, grid, COSCATTER_SUM, cells, masses, pending)
  if (world%rank == 0) call coscatter_wait(pending, result, out=turned, stat=stat)
  if (world%rank == 1) call coscatter_wait(pending, result, out=turned(1, :), stat=stat)
  if (world%rank == 2) call coscatter_wait(pending, result, out=whole, stat=stat)
  call expect(stat == COSCATTER_USAGE .and. all(turned == 7) .and. all(whole == 7), 'a wait with a wrong output')
  call coscatter_local(result, kept)
  call expect(all(kept == expected), 'such a wait gives the result')
  call coscatter_free(result)

  box = 7
  call coscatter_scatter_from(world, grid, COSCATTER_SUM, COSCATTER_F64, 3, deposit, result, out=whole, stat=stat)
  call expect(stat == COSCATTER_FAILED .and. index(coscatter_last_error(), 'out must') > 0, 'an output of another type')
  call coscatter_scatter_from(world, grid, COSCATTER_SUM, COSCATTER_F64, 3_int64, deposit, result, out=box)
  call expect(all(box == expected) .and. all(whole == 7), 'writes on demand')
  call coscatter_close(world)
  print '(a)', 'passed'

contains

  subroutine deposit(first, last, out, stat)
    integer(int64), intent(in) :: first, last
    type(coscatter_chunk), intent(in) :: out
    integer, intent(inout) :: stat
    call coscatter_chunk_add(out, cells(:, first:last), masses(first:last), stat)
  end subroutine

  subroutine expect(truth, what)
    logical, intent(in) :: truth
    character(*), intent(in) :: what
    if (.not. truth) error stop what
  end subroutine
end program
