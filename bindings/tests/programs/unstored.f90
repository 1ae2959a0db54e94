! Scatters that ask not to be stored, on three ranks.
program unstored
  use, intrinsic :: iso_fortran_env, only: int64, real64
  use coscatter
  implicit none

  type(coscatter_world) :: world
  type(coscatter_layout) :: layout
  type(coscatter_pattern) :: mesh
  type(coscatter_pending) :: pending
  type(coscatter_result) :: result
  integer, target, asynchronous, save :: cells(3) = [1, 2, 3]
  real(real64), target, asynchronous, save :: masses(3) = 0.5
  real(real64), pointer :: mine(:)
  real(real64) :: values(3)
  integer :: way, stat
  logical :: stored

  call coscatter_join(world)
  call coscatter_layout_blocks(world, 3, layout)
  call coscatter_pattern_new(world, layout, cells, mesh)
  do way = 0, 7
    stored = way >= 4
    select case (mod(way, 4))
    case (0); call coscatter_scatter(world, layout, COSCATTER_SUM, cells, masses, result, stored=stored)
    case (1); call coscatter_pattern_scatter(mesh, COSCATTER_SUM, masses, result, stored=stored)
    case (2); call coscatter_scatter_from(world, layout, COSCATTER_SUM, COSCATTER_F64, 3, make, result, stored=stored)
    case (3)
      call coscatter_begin(world, layout, COSCATTER_SUM, cells, masses, pending, stored=stored)
      call coscatter_wait(pending, result)
    end select
    call coscatter_local(result, mine)
    if (any(mine /= [1.5])) error stop 'the block'
    call coscatter_read(result, cells, values, stat)
    if (stat /= merge(COSCATTER_OK, COSCATTER_USAGE, stored)) error stop 'the read'
    call coscatter_free(result)
  end do
  call coscatter_close(world)
  print '(a)', 'passed'

contains

  subroutine make(first, last, out, status)
    integer(int64), intent(in) :: first, last
    type(coscatter_chunk), intent(in) :: out
    integer, intent(inout) :: status
    call coscatter_chunk_add(out, cells(first:last), masses(first:last), status)
  end subroutine
end program
