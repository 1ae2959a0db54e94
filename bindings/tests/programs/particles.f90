! Deposits and interpolations from Fortran, on three ranks, each of which has two columns of a 4 x 6 grid.
program particles
  use coscatter
  implicit none

  type :: particle
    double precision :: x(2), mass
  end type
  type(coscatter_world) :: world
  type(coscatter_layout) :: grid
  type(coscatter_result) :: result
  type(particle) :: all(3)
  double precision :: positions(2, 3), mass(4, 2), back(3)
  real :: counts(4, 2)
  integer :: stat

  call coscatter_join(world)
  call coscatter_layout_even_grid([4, 6], [1, 3], grid, periodic=[.false., .true.])
  positions = reshape([2.5d0, 2*world%rank + 2.25d0, 4d0, 2*world%rank + 1d0, 1d0, 2*world%rank - 4d0], [2, 3])
  all%mass = [8, 5, 7]
  call coscatter_deposit(world, grid, 1, positions, all%mass, result, out=mass)
  if (any(nint(mass) /= reshape([0, 1, 1, 5, 7, 3, 3, 0], [4, 2]))) error stop 'cloud-in-cell'
  call coscatter_interpolate(world, grid, 1, mass, positions, back)
  if (any(nint(2*back) /= [5, 10, 14])) error stop 'interpolation'
  call coscatter_deposit(world, grid, 0, real(positions), 1.0, result, out=counts, stored=.false.)
  if (any(nint(counts) /= reshape([0, 0, 0, 1, 1, 0, 1, 0], [4, 2]))) error stop 'nearest cell'

  call coscatter_deposit(world, grid, 1, transpose(positions), 1d0, result, stat=stat)
  if (stat /= COSCATTER_FAILED .or. index(coscatter_last_error(), 'wrong way') == 0) error stop 'a transposed table'
  if (world%rank == 1) positions(1, 3) = 0.5
  call coscatter_interpolate(world, grid, 1, mass, positions, back, stat=stat)
  if (stat /= COSCATTER_FAILED .or. index(coscatter_last_error(), 'the 4 cells from 1') == 0) error stop 'outside'
  call coscatter_close(world)
  print '(a)', 'passed'
end program
