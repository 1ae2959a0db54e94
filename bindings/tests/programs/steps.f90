! Steps from Fortran, on three ranks. Each owns one cell of a ring.
program steps
  use, intrinsic :: iso_fortran_env, only: real64
  use coscatter
  implicit none

  type(coscatter_world) :: world
  type(coscatter_layout) :: grid
  type(coscatter_halo) :: halo
  type(coscatter_pending_halo) :: pending
  type(coscatter_step) :: step
  real(real64) :: mass(0:2), crest(0:2), depth(0:2), total
  integer :: stat

  call coscatter_join(world)
  call coscatter_layout_even_grid([3], [3], grid)
  call coscatter_halo_new(world, grid, [1], halo, periodic=[.true.])
  mass = 1
  crest = world%rank
  depth = world%rank
  call coscatter_step_begin(world, step)
  call coscatter_step_begin(world, step, stat)
  call expect(stat == COSCATTER_USAGE, 'a second step')
  call coscatter_halo_combine(halo, [COSCATTER_SUM, COSCATTER_MAX, COSCATTER_FILL], mass, crest, depth)
  call expect(nint(mass(1)) == 3 .and. nint(crest(1)) == 2 .and. nint(depth(2)) == mod(world%rank + 1, 3), 'three operations')
  call coscatter_halo_begin(halo, [COSCATTER_SUM, COSCATTER_FILL], pending, mass, crest)
  total = mass(1)
  call coscatter_allreduce(world, COSCATTER_SUM, total)
  call coscatter_halo_wait(pending, mass, crest)
  call expect(nint(total) == 9 .and. nint(mass(1)) == 5 .and. all(nint(crest) == 2), 'a call that was begun')
  call coscatter_step_commit(step)

  call coscatter_step_begin(world, step)
  call coscatter_halo_combine(halo, [COSCATTER_SUM, COSCATTER_MAX], mass, stat=stat)
  call expect(stat == COSCATTER_STEP_FAILED .and. index(coscatter_last_error(), '2 operations') > 0, 'too many operations')
  call coscatter_step_commit(step, stat=stat)
  call expect(stat == COSCATTER_STEP_FAILED .and. nint(mass(1)) == 5, 'the commit of a failed step')

  call coscatter_step_begin(world, step)
  if (world%rank == 1) then
    call coscatter_step_abandon(step, 'the flow is too fast')
  else
    call coscatter_step_commit(step, 60.0_real64, stat)
    call expect(stat == COSCATTER_STEP_FAILED .and. index(coscatter_last_error(), 'too fast') > 0, 'a step that is abandoned')
  end if
  call coscatter_close(world)
  print '(a)', 'passed'

contains

  subroutine expect(truth, what)
    logical, intent(in) :: truth
    character(*), intent(in) :: what
    if (.not. truth) error stop what
  end subroutine
end program
