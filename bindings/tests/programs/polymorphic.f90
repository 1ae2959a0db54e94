! A checkpoint has all components of an item's dynamic type, or is refused.
program polymorphic
  use iso_fortran_env
  use coscatter
  implicit none
  type :: model
    integer(int64) :: time = 0, step = 0
  end type
  type, extends(model) :: tide
    integer(int64) :: level = 0
  end type
  type(coscatter_world) :: world
  type(coscatter_saved) :: saved
  class(model), allocatable :: one, row(:)
  type(tide) :: back
  integer :: stat, count

  call coscatter_join(world)
  allocate (one, source=tide(1, 2, 3))
  call coscatter_checkpoint(world, [integer(int64) ::], one)
  call expect_whole()
  do count = 1, 3
    allocate (row(count), source=tide(1, 2, 3))
    call coscatter_checkpoint(world, [integer(int64) ::], row, stat=stat)
    if (stat == 0) call expect_whole()
    deallocate (row)
  end do
  call coscatter_close(world)
  print '(a)', 'passed'

contains

  subroutine expect_whole()
    call coscatter_last_checkpoint(world, saved)
    if (saved%item_bytes /= 24) error stop 'the items have the size of their declared type'
    call coscatter_restore(world, saved, saved%items, back)
    if (back%level /= 3) error stop 'other numbers'
  end subroutine
end program
