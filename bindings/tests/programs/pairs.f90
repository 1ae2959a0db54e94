! Values of two numbers, complex and located, through a pattern and through a callback, on three ranks.
module writers
  use, intrinsic :: iso_fortran_env, only: int64, real64
  use coscatter
  implicit none
  !> Item i is for the cell 1 + mod(i, 5), so the last cell stays untouched.
  integer, parameter :: CELLS = 6, ITEMS = 1000
  type(coscatter_world) :: world

contains

  elemental integer function cell_of(item)
    integer, intent(in) :: item
    cell_of = 1 + mod(item, CELLS - 1)
  end function

  elemental complex(real64) function wave(rank, item)
    integer, intent(in) :: rank, item
    wave = cmplx(item, -1 - rank, real64)
  end function

  !> Many tie, within a rank and between ranks.
  elemental type(coscatter_located_f64) function distance(rank, item)
    integer, intent(in) :: rank, item
    distance = coscatter_located_f64(mod(item + rank, 7) + 0.5d0*cell_of(item), 3*(ITEMS - item) + rank)
  end function

  subroutine make_waves(first, last, out, stat)
    integer(int64), intent(in) :: first, last
    type(coscatter_chunk), intent(in) :: out
    integer, intent(inout) :: stat
    integer :: i
    call coscatter_chunk_add(out, [(cell_of(i), i=int(first), int(last))], &
                             [(wave(world%rank, i), i=int(first), int(last))], stat)
  end subroutine

  subroutine make_distances(first, last, out, stat)
    integer(int64), intent(in) :: first, last
    type(coscatter_chunk), intent(in) :: out
    integer, intent(inout) :: stat
    integer :: i
    call coscatter_chunk_add(out, [(cell_of(i), i=int(first), int(last))], &
                             [(distance(world%rank, i), i=int(first), int(last))], stat)
  end subroutine
end module

program pairs
  use writers
  implicit none
  type(coscatter_layout) :: row
  type(coscatter_pattern) :: pattern
  type(coscatter_result) :: result
  complex(real64), parameter :: FILL = (7, 7)
  type(coscatter_located_f64), parameter :: FAR = coscatter_located_f64(99, huge(0_int64))
  complex(real64) :: sums(CELLS), gathered_sums(ITEMS)
  complex(real64), pointer :: my_sums(:)
  type(coscatter_located_f64) :: least(CELLS), gathered_least(ITEMS)
  type(coscatter_located_f64), pointer :: my_least(:)
  integer :: all_items(ITEMS), item, stat

  call coscatter_join(world)
  call coscatter_layout_blocks(world, CELLS, row)
  all_items = [(item, item=1, ITEMS)]
  call merge_by_hand
  call coscatter_pattern_new(world, row, cell_of(all_items), pattern)

  call coscatter_pattern_scatter(pattern, COSCATTER_SUM, wave(world%rank, all_items), result, fill=FILL)
  call check_sums('complex values through a pattern')
  call coscatter_scatter_from(world, row, COSCATTER_SUM, COSCATTER_F64_COMPLEX, ITEMS, make_waves, result, fill=FILL)
  call check_sums('complex values on demand')
  call coscatter_pattern_scatter(pattern, COSCATTER_MINLOC, distance(world%rank, all_items), result, fill=FAR)
  call check_least('located values through a pattern')
  call coscatter_scatter_from(world, row, COSCATTER_MINLOC, COSCATTER_F64_LOCATED, ITEMS, make_distances, result, fill=FAR)
  call check_least('located values on demand')
  call coscatter_scatter_from(world, row, COSCATTER_MINLOC, COSCATTER_F64_LOCATED, ITEMS, make_distances, result, &
                              fill=coscatter_located_i64(99, huge(0_int64)), stat=stat)
  if (stat /= COSCATTER_FAILED .or. index(coscatter_last_error(), 'fill') == 0) error stop 'a fill of another type'
  call coscatter_close(world)
  print '(a)', 'passed'

contains

  subroutine merge_by_hand
    type(coscatter_located_f64) :: it
    integer :: rank, item
    sums = 0
    sums(CELLS) = FILL
    least = FAR
    ! The payloads rise, so the first of a tie has the least.
    do item = ITEMS, 1, -1
      do rank = 0, world%size - 1
        sums(cell_of(item)) = sums(cell_of(item)) + wave(rank, item)
        it = distance(rank, item)
        if (it%value < least(cell_of(item))%value) least(cell_of(item)) = it
      end do
    end do
  end subroutine

  !> Checks this rank's block, and then every written cell by the pattern's gather.
  subroutine check_sums(what)
    character(*), intent(in) :: what
    call coscatter_local(result, my_sums)
    if (any(my_sums /= sums(2*world%rank + 1:2*world%rank + 2))) error stop what
    gathered_sums = 0
    call coscatter_pattern_gather(pattern, my_sums, gathered_sums)
    if (any(gathered_sums /= sums(cell_of(all_items)))) error stop what
    call coscatter_free(result)
  end subroutine

  subroutine check_least(what)
    character(*), intent(in) :: what
    call coscatter_local(result, my_least)
    if (any(my_least%value /= least(2*world%rank + 1:2*world%rank + 2)%value)) error stop what
    gathered_least = coscatter_located_f64(-1, -1)
    call coscatter_pattern_gather(pattern, my_least, gathered_least)
    if (any(gathered_least%value /= least(cell_of(all_items))%value)) error stop what
    if (any(gathered_least%payload /= least(cell_of(all_items))%payload)) error stop what
    call coscatter_free(result)
  end subroutine
end program
