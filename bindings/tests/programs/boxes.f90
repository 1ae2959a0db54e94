! Several boxes a rank from Fortran, on three ranks.
program boxes
  use coscatter
  implicit none

  type(coscatter_world) :: world
  type(coscatter_layout) :: learnt, known
  integer :: firsts(2, 3), lasts(2, 3), counts(0:2), owned(0:2), block(3), found(3), me, stat

  call coscatter_join(world)
  me = world%rank
  firsts = reshape([6, 1, 1, 1, 3, 1], [2, 3])
  lasts = reshape([6, 2, 1, 1, 3, 2], [2, 3])
  counts = [2, 0, 1]
  owned = [3, 0, 2]
  block = [1, 2, 3]
  call coscatter_layout_boxes([6, 2], firsts, lasts, known, counts=[2, 2, 0], gaps=.true., stat=stat)
  if (stat /= COSCATTER_USAGE) error stop 'too few boxes'
  call coscatter_layout_boxes([6, 2], firsts, lasts, known, counts=counts, gaps=.true.)
  call coscatter_layout_grid(world, [6, 2], firsts(:, me + 1:me + counts(me)), lasts(:, me + 1:me + counts(me)), learnt, &
                             gaps=.true.)
  call coscatter_gather(world, merge(known, learnt, me > 0), block(:owned(me)), reshape([1, 1, 3, 2, 6, 1], [2, 3]), found)
  if (any(found /= [3, 2, 1])) error stop 'a gather'
  call coscatter_close(world)
  print '(a)', 'passed'
end program
