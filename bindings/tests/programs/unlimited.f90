! Saves and restores polymorphic arrays, and prints what became of each.
program unlimited
  use coscatter
  implicit none
  type model
    real(8) :: time
  end type
  type, extends(model) :: tide
    real(8) :: level
  end type
  type(coscatter_world) :: world
  type(coscatter_saved) :: saved
  class(model), allocatable :: state(:)
  integer(8) :: none(0)
  real(4) :: narrow(8) = 1
  real(8) :: wide(4) = 1
  integer :: stat

  call coscatter_join(world)
  call save(narrow(:4))
  call say('saving narrow items', saved%item_bytes == 4)
  call save(wide)
  call say('saving wide items', saved%item_bytes == 8)
  wide = 0
  call load(wide)
  call say('restoring wide items', all(wide > 0))
  call load(narrow(:4))
  call say('restoring them as narrow ones', .false.)

  allocate (tide :: state(100))
  select type (state)
  type is (tide)
    state = tide(1, 2)
    call coscatter_checkpoint(world, none, state, stat=stat)
    call coscatter_last_checkpoint(world, saved)
    call say('a whole array within type is', saved%item_bytes == 16)
    call coscatter_checkpoint(world, none, state(:))
    call coscatter_last_checkpoint(world, saved)
    state = tide(0, 0)
    call coscatter_restore(world, saved, 1_8, state(:), stat)
    call say('a section within type is', state(100)%level > 1)
  end select
  call coscatter_close(world)
contains
  subroutine save(items)
    class(*), intent(in) :: items(:)
    call coscatter_checkpoint(world, none, items, stat=stat)
    call coscatter_last_checkpoint(world, saved)
  end subroutine

  subroutine load(items)
    class(*), intent(inout) :: items(:)
    call coscatter_restore(world, saved, 1_8, items, stat)
  end subroutine

  subroutine say(what, is_right)
    character(*), intent(in) :: what
    logical, intent(in) :: is_right
    if (stat /= 0) print '(2a)', what, ': refused'
    if (stat == 0) print '(2a)', what, merge(': right', ': WRONG', is_right)
  end subroutine
end program
