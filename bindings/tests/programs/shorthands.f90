! Skipped indices, single values and allreduce from Fortran, on three ranks.
program shorthands
  use, intrinsic :: iso_fortran_env, only: real64
  use coscatter
  implicit none

  type(coscatter_world) :: world
  type(coscatter_layout) :: layout
  type(coscatter_pattern) :: pattern
  type(coscatter_pending) :: pending
  type(coscatter_result) :: result
  integer, allocatable, target :: many(:)
  integer, target :: one = 1
  integer :: cells(2, 2), counts(3), found(4), i
  real(real64) :: terms(3), mass

  call coscatter_join(world)
  call coscatter_layout_blocks(world, 3, layout)
  cells = reshape([0, 3, 4, 3], [2, 2])
  call coscatter_scatter(world, layout, COSCATTER_SUM, cells, 1, result, skip_outside=.true.)
  call coscatter_read(result, [1, 2, 3], counts)
  if (any(counts /= [0, 0, 6])) error stop 'a scatter'
  call coscatter_pattern_new(world, layout, cells, pattern, skip_outside=.true.)
  call coscatter_pattern_scatter(pattern, COSCATTER_SUM, 2, result)
  call coscatter_read(result, [1, 2, 3], counts)
  if (any(counts /= [0, 0, 12])) error stop 'a pattern'
  found = -1
  call coscatter_gather(world, layout, [world%rank], [cells], found, skip_outside=.true.)
  if (any(found /= [-1, 2, -1, 2])) error stop 'a gather'

  ! Too many for the begin to copy.
  allocate (many(3000000))
  do i = 1, size(many)
    many(i) = mod(i, 3)
  end do
  call coscatter_begin(world, layout, COSCATTER_SUM, many, one, pending, skip_outside=.true.)
  call coscatter_wait(pending, result)
  call coscatter_read(result, [1, 2, 3], counts)
  if (any(counts /= [3000000, 3000000, 0])) error stop 'a begin'

  terms = [1d16, 1d0, -1d16]
  mass = terms(1 + world%rank)
  call coscatter_allreduce(world, COSCATTER_SUM, mass)
  call coscatter_allreduce(world, COSCATTER_SUM, terms(::2))
  if (mass /= 1 .or. any(terms /= [3d16, 1d0, -3d16])) error stop 'an allreduce'
  block
    integer :: table(2 + world%rank/2, 3 - world%rank/2), status
    table = 1
    call coscatter_allreduce(world, COSCATTER_SUM, table, stat=status)
    if (status /= COSCATTER_FAILED .or. any(table /= 1)) error stop 'an allreduce of two shapes'
  end block
  call coscatter_close(world)
  print '(a)', 'passed'
end program
