! The sums of halo.c from Fortran, on 8 ranks and without the rivals.
program halo_sums
  use, intrinsic :: iso_fortran_env, only: int64, real64
  use coscatter
  implicit none

  integer, parameter :: ROUNDS = 201
  type(coscatter_world) :: world
  type(coscatter_layout) :: grid
  type(coscatter_halo) :: halo
  integer(int64) :: corner(3), i, j, k

  call coscatter_join(world)
  call coscatter_layout_even_grid([128, 128, 128], [2, 2, 2], grid, components=3)
  call coscatter_halo_new(world, grid, [1], halo, periodic=[.true.])
  call time_sums('ghosts', 3*66**3)
  corner = 30*ibits(world%rank, [0, 1, 2], 1)
  call coscatter_shared_new(world, [(((sum(ishft(corner + [i, j, k], [0, 20, 40])), i=0, 30), j=0, 30), k=0, 30)], halo)
  call time_sums('shared', 31**3)
  call coscatter_close(world)

contains

  subroutine time_sums(name, values)
    character(*), intent(in) :: name
    integer, intent(in) :: values
    real(real64), allocatable :: field(:)
    integer(int64) :: times(ROUNDS), began, rate
    integer :: step, same
    allocate (field(values))
    do step = 1, ROUNDS
      field = step
      same = step
      call coscatter_allreduce(world, COSCATTER_MAX, same)
      call system_clock(began, rate)
      call coscatter_halo_combine(halo, COSCATTER_SUM, field)
      call system_clock(times(step))
      times(step) = times(step) - began
      if (maxval(field) /= 8*step) error stop 'a sum is wrong'
    end do
    call coscatter_allreduce(world, COSCATTER_MAX, times)
    began = minval(times, [(2*count(times <= times(step)) > ROUNDS, step=1, ROUNDS)])
    if (world%rank == 0) print '(a, ": median ", f0.1, " us")', name, 1d6*began/rate
    call coscatter_free(halo)
  end subroutine
end program
