! As resized.c.
program resized
  use, intrinsic :: iso_fortran_env, only: int64, real64
  use coscatter
  implicit none

  integer, parameter :: CELLS = 100
  type(coscatter_world) :: world
  type(coscatter_saved) :: saved
  type(coscatter_layout) :: layout
  type(coscatter_result) :: field
  real(real64) :: items(CELLS), values(CELLS)
  integer :: i, first, last

  call coscatter_join(world)
  call coscatter_layout_blocks(world, CELLS, layout)
  call coscatter_last_checkpoint(world, saved)
  items = [(i, i=1, CELLS)]
  if (saved%round /= 0) then
    call coscatter_restore(world, saved, 1_int64, items)
    call coscatter_open(world, saved%rounds(1), layout, field)
    call coscatter_read(field, [(i, i=1, CELLS)], values)
    if (any(values /= [(i + saved%tag, i=1, CELLS)] .or. items /= values)) error stop 'other values'
  end if
  items = items + 1
  first = CELLS*world%rank/world%size + 1
  last = CELLS*(world%rank + 1)/world%size
  call coscatter_scatter(world, layout, COSCATTER_SUM, [(i, i=first, last)], items(first:last), field)
  call coscatter_checkpoint(world, [field%round], items(first:last), tag=saved%tag + 1)
  call coscatter_close(world)
  print '(a,i0)', 'after step ', saved%tag
end program
