! Checkpoints of no items, of no rounds, and of one scalar.
program few_items
  use iso_fortran_env
  use coscatter
  implicit none
  type particle
    integer :: cell, mass
  end type
  type(particle), allocatable :: particles(:)
  type(particle) :: one
  type(coscatter_world) :: world
  type(coscatter_saved) :: saved
  integer :: table(3, 2) = 1, mine
  character(7) :: text

  call coscatter_join(world)
  mine = merge(2, 0, world%rank == 0)
  allocate (particles(mine), source=particle(1, 2))
  call coscatter_checkpoint(world, [integer(int64) ::], pack(particles, particles%mass > 0))
  call expect(2, 8)
  call coscatter_checkpoint(world, [integer(int64) ::], 2*table(:, 1:mine))
  call expect(2, 12)
  call coscatter_checkpoint(world, [integer(int64) ::], particles%mass)
  call expect(2, 4)
  call coscatter_restore(world, saved, saved%first, particles%cell)
  if (any(particles%cell /= 2)) error stop 'a component'

  call coscatter_checkpoint(world, [integer(int64) ::], particle(world%rank, 9))
  call expect(world%size, 8)
  call coscatter_restore(world, saved, 2_int64, one)
  if (one%cell /= 1 .or. one%mass /= 9) error stop 'a structure'
  call coscatter_checkpoint(world, [integer(int64) ::], one%mass)
  call expect(world%size, 4)
  call coscatter_restore(world, saved, 1_int64, one%cell)
  if (one%cell /= 9 .or. one%mass /= 9) error stop 'a number'
  call coscatter_checkpoint(world, [integer(int64) ::], 'a state')
  call expect(world%size, 7)
  call coscatter_restore(world, saved, 1_int64, text)
  if (text /= 'a state') error stop 'a text'
  call coscatter_close(world)
  print '(a)', 'passed'

contains

  subroutine expect(items, item_bytes)
    integer, intent(in) :: items, item_bytes
    call coscatter_last_checkpoint(world, saved)
    if (saved%items /= items .or. saved%item_bytes /= item_bytes) error stop 'other items'
  end subroutine
end program
