! Reads the last round with the tag 2 of a job in crates/coscatter/tests/stores/crashed.
program upgraded
  use coscatter
  implicit none
  type(coscatter_world) :: world
  type(coscatter_layout) :: row
  type(coscatter_commit), allocatable :: kept(:)
  type(coscatter_result) :: result
  real(4) :: got(4)

  call coscatter_join(world)
  call coscatter_layout_blocks(world, 300, row)
  call coscatter_kept(world, kept)
  call coscatter_open(world, kept(findloc(kept%tag, 2, dim=1, back=.true.)), row, result)
  call coscatter_read(result, [1, 3, 4, 297], got)
  print '(a, 4f5.1)', 'read', got
  call coscatter_close(world)
end program
