! Exchanges of records, broadcasts and allgathers from Fortran, on three ranks.
program records
  use, intrinsic :: iso_fortran_env, only: int64, real64
  use coscatter
  implicit none

  type :: particle
    real(real64) :: x
    integer :: id
  end type

  type(coscatter_world) :: world
  type(coscatter_layout) :: grid
  type(coscatter_halo) :: halo, unmade
  type(coscatter_step) :: step
  type(coscatter_arrived) :: arrived
  type(particle) :: mine(3), all_mine(9), one
  real(real64) :: state(2, 6), table(2, 9)
  character(8) :: deck
  integer :: stat, me, n, numbers(5)

  call coscatter_join(world)
  me = world%rank
  call coscatter_layout_even_grid([3], [3], grid)
  call coscatter_halo_new(world, grid, [1], halo, periodic=[.true.])

  mine = [(particle(n, me), n=1, 3)]
  call coscatter_exchange(world, [1, me, 1], mine, arrived)
  call expect(arrived%count == merge(7, 1, me == 1) .and. arrived%counts(me) == merge(3, 1, me == 1), 'the counts')
  call coscatter_take(arrived, all_mine, stat)
  call expect(stat == COSCATTER_USAGE .and. index(coscatter_last_error(), 'room for 9 of 16 bytes') > 0, 'too much room')
  call coscatter_take(arrived, all_mine(2:1 + arrived%count))
  call expect(all_mine(2)%id == merge(0, me, me == 1) .and. nint(all_mine(2)%x) == merge(1, 2, me == 1), 'structures')
  call coscatter_take(arrived, all_mine(:arrived%count), stat)
  call expect(stat == COSCATTER_USAGE .and. index(coscatter_last_error(), 'taken already') > 0, 'a second take')

  call coscatter_step_begin(world, step)
  state = reshape([(100*me + n, n=1, 12)], [2, 6])
  table = 0
  call coscatter_exchange(world, [2_int64, 1_int64, 0_int64], state(:, ::2), arrived, among=halo)
  call coscatter_take(arrived, table(:, 1:5:2))
  call expect(all(nint(table(2, :5)) == [10, 4*me, 110, 4*me, 210] - 4*me), 'sections of tables')
  call coscatter_allgather(world, 10*me, arrived)
  call coscatter_take(arrived, numbers(:3))
  call expect(all(numbers(:3) == [0, 10, 20]), 'a scalar from each')
  call coscatter_allgather(world, mine(:me), arrived, tag=7_int64)
  call expect(all(arrived%counts == [0, 1, 2]) .and. lbound(arrived%counts, 1) == 0, 'uneven counts')
  call coscatter_free(arrived)
  deck = merge('dt = 0.5', 'nothing ', me == 2)
  one = mine(2)
  numbers = me
  call coscatter_broadcast(world, 2, deck)
  call coscatter_broadcast(world, 1, one)
  call coscatter_broadcast(world, 1, numbers(::2))
  call expect(deck == 'dt = 0.5' .and. one%id == 1 .and. all(numbers == [1, me, 1, me, 1]), 'broadcasts')
  call coscatter_step_commit(step)

  call coscatter_exchange(world, [0, 0, 0], mine(:3 - me/2), arrived, stat=stat)
  call expect(stat == COSCATTER_FAILED .and. index(coscatter_last_error(), '3 ranks for 2 records') > 0, 'too few records')
  call coscatter_exchange(world, [0, 0, 3], mine, arrived, stat=stat)
  call expect(stat == COSCATTER_FAILED .and. arrived%count == 0 .and. index(coscatter_last_error(), 'rank 3') > 0, 'no rank')
  call coscatter_exchange(world, [0, 0, 0], mine, arrived, among=unmade, stat=stat)
  call expect(stat == COSCATTER_FAILED .and. index(coscatter_last_error(), 'no halo') > 0, 'a halo that was never made')
  call coscatter_broadcast(world, 0, numbers(:1 + me/2), stat=stat)
  call expect(stat == COSCATTER_FAILED .and. index(coscatter_last_error(), 'broadcast of 8 bytes') > 0, 'other lengths')
  call coscatter_close(world)
  print '(a)', 'passed'

contains

  subroutine expect(truth, what)
    logical, intent(in) :: truth
    character(*), intent(in) :: what
    if (.not. truth) error stop what
  end subroutine
end program
