! Checkpoints, as a Fortran program sees them.
program checkpoints
  use, intrinsic :: iso_fortran_env, only: int64, real64
  use coscatter
  implicit none

  type :: particle
    real(real64) :: x
    integer :: rank, nth
  end type

  type(coscatter_world) :: world
  type(coscatter_saved) :: saved
  integer(int64), parameter :: NONE(0) = 0
  integer :: stat, i, r
  logical :: wanted = .true.

  call coscatter_join(world)
  call coscatter_last_checkpoint(world, saved)
  call expect(saved%round == 0 .and. size(saved%rounds) == 0, 'none at first')
  call structures_come_back_with_their_round
  call columns_sections_and_components_are_items
  call what_cannot_be_read_fails_on_all
  call a_pointer_to_a_component_is_right_or_refused
  call coscatter_wants_checkpoint(world, wanted)
  call expect(.not. wanted, 'no drain')
  call coscatter_close(world)
  print '(a)', 'passed'

contains

  subroutine expect(truth, what)
    logical, intent(in) :: truth
    character(*), intent(in) :: what
    if (.not. truth) error stop what//': '//coscatter_last_error()
  end subroutine

  subroutine structures_come_back_with_their_round
    type(coscatter_layout) :: grid
    type(coscatter_result) :: mass
    type(particle), allocatable :: mine(:), every(:)
    integer(int64) :: first, count
    real(real64) :: total(1)
    mine = [(particle(0.5*i, world%rank, i), i=1, 2*world%rank)]
    call coscatter_layout_blocks(world, 1, grid)
    call coscatter_scatter(world, grid, COSCATTER_SUM, [1], [2.0_real64], mass)
    call coscatter_checkpoint(world, [mass%round], mine, tag=7_int64)
    call coscatter_last_checkpoint(world, saved)
    call expect(saved%tag == 7 .and. saved%item_bytes == 16 .and. saved%count == size(mine), 'its description')
    allocate (every(saved%items))
    call coscatter_restore(world, saved, 1_int64, every)
    call expect(all(every%rank == [((r, i=1, 2*r), r=0, world%size - 1)]) .and. all(every%x == 0.5*every%nth), 'all items')
    call coscatter_items_of(world, saved, world%rank, first, count)
    call expect(first == saved%first .and. all(every(first:first + count - 1)%nth == mine%nth), 'its own')
    call coscatter_open(world, saved%rounds(1), grid, mass)
    call coscatter_read(mass, [1], total)
    call expect(total(1) == 2*world%size, 'its round')
  end subroutine

  subroutine columns_sections_and_components_are_items
    integer :: state(3, 6), back(3, 6)
    type(particle) :: some(4)
    state = reshape([(100*world%rank + i, i=1, 18)], [3, 6])
    back = 0
    call coscatter_checkpoint(world, NONE, state(1:2, 1:merge(0, 6, world%rank == 1):2))
    call coscatter_last_checkpoint(world, saved)
    call expect(saved%item_bytes == 8 .and. saved%count == merge(0, 3, world%rank == 1), 'columns')
    call coscatter_restore(world, saved, 2_int64, back(2:3, 1:2))
    call expect(all(back(:, 1:2) == reshape([0, 7, 8, 0, 13, 14], [3, 2])), 'a section')
    call coscatter_restore(world, saved, 1_int64, back(:, 1:2), stat)
    call expect(stat == COSCATTER_USAGE .and. index(coscatter_last_error(), '8 bytes, not 12') > 0, 'other columns')
    call coscatter_restore(world, saved, 0_int64, back(2:3, 1:2), stat)
    call expect(stat == COSCATTER_USAGE, 'item 0')

    some = [(particle(0, 0, i), i=1, 4)]
    call coscatter_checkpoint(world, NONE, some%nth)
    call coscatter_last_checkpoint(world, saved)
    call coscatter_restore(world, saved, saved%first, some%rank)
    call expect(saved%item_bytes == 4 .and. all(some%rank == [1, 2, 3, 4]) .and. all(some%x == 0), 'a component')
  end subroutine

  subroutine what_cannot_be_read_fails_on_all
    type(particle), target :: table(2, 2)
    integer(int64) :: last
    table = particle(0, 0, 0)
    last = saved%round
    call coscatter_checkpoint(world, NONE, transpose(table%nth), stat=stat)
    call expect(stat == COSCATTER_FAILED .and. index(coscatter_last_error(), 'pass a copy') > 0, 'a transpose')
    call coscatter_last_checkpoint(world, saved)
    call expect(saved%round == last, 'the last one stands')
  end subroutine

  subroutine a_pointer_to_a_component_is_right_or_refused
    type(particle), target :: some(5)
    integer, pointer :: part(:)
    some = [(particle(0, -1, i), i=1, 5)]
    part => some%nth
    call coscatter_checkpoint(world, NONE, part, stat=stat)
    call expect_saved([1, 2, 3, 4, 5])
    call coscatter_checkpoint(world, NONE, part(2:4), stat=stat)
    call expect_saved([2, 3, 4])
  end subroutine

  subroutine expect_saved(due)
    integer, intent(in) :: due(:)
    integer :: back(size(due))
    if (stat == COSCATTER_FAILED .and. index(coscatter_last_error(), 'pass a copy') > 0) return
    call coscatter_last_checkpoint(world, saved)
    call coscatter_restore(world, saved, saved%first, back)
    call expect(stat == COSCATTER_OK .and. all(back == due), 'a pointer')
  end subroutine
end program
