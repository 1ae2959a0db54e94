! The rounds of short.c from Fortran: `short ROUNDS`.
program short
  use, intrinsic :: iso_fortran_env, only: int64, real64
  use coscatter
  implicit none

  integer, parameter :: writes = 1000, foreign = 50, owned = 3125
  type(coscatter_world) :: world
  type(coscatter_layout) :: layout
  type(coscatter_result) :: result
  integer :: cells(writes), rounds, round
  real(real64) :: values(writes), want(owned), mine(owned)
  real(real64), allocatable :: times(:)
  integer(int64) :: began, ended, ticks
  character(20) :: argument

  call get_command_argument(1, argument)
  read (argument, *) rounds
  allocate (times(rounds))
  call coscatter_join(world)
  call coscatter_layout_blocks(world, world%size*owned, layout)
  do round = 1, rounds
    want = 0
    call make_writes(modulo(world%rank - 1, world%size), 1, foreign)
    call make_writes(world%rank, foreign + 1, writes)
    call system_clock(began, ticks)
    call coscatter_scatter(world, layout, COSCATTER_SUM, cells, values, result, out=mine)
    call coscatter_free(result)
    call system_clock(ended)
    times(round) = 1e6_real64*(ended - began)/ticks
    if (any(mine /= want)) error stop 'a round is wrong'
  end do
  if (world%rank == 0) print '(a, f0.1, a, f0.1, a)', 'round: median ', quantile(0.5), ' us, slowest 1% ', quantile(0.99), ' us'
  call coscatter_close(world)

contains

  !> Makes a rank's writes, and adds those from `first` to `last` to what this rank wants.
  subroutine make_writes(rank, first, last)
    integer, intent(in) :: rank, first, last
    integer(int64) :: state
    integer :: at, place
    state = int(round, int64)*world%size + rank
    do at = 1, writes
      state = mod(state*48271, 2147483647_int64)
      place = int(mod(state, int(owned, int64))) + 1
      cells(at) = mod(rank + merge(1, 0, at <= foreign), world%size)*owned + place
      values(at) = real(state, real64)
      if (first <= at .and. at <= last) want(place) = want(place) + values(at)
    end do
  end subroutine

  real(real64) function quantile(part)
    real, intent(in) :: part
    integer :: at
    quantile = minval(times, [(count(times <= times(at)) > part*rounds, at=1, rounds)])
  end function
end program
