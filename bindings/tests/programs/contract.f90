! The contract, as a Fortran program sees it. It is built without MPI, which shows that the module needs none.
program contract
  use, intrinsic :: iso_fortran_env, only: int32, int64, real32, real64
  use coscatter
  implicit none

  type(coscatter_config) :: config
  type(coscatter_world) :: world
  type(coscatter_layout) :: grid
  type(coscatter_result) :: result
  character(80) :: name
  integer :: stat

  call get_command_argument(1, name)
  call coscatter_config_set(config, 'COSCATTER_KEEP', '3')
  call coscatter_join(world, config)
  call coscatter_free(config)
  call coscatter_layout_blocks(world, 10, grid)
  select case (name)
  case ('every_kind_counts_from_one'); call every_kind_counts_from_one
  case ('the_pointer_has_global_bounds_and_components'); call the_pointer_has_global_bounds_and_components
  case ('touched_cells_are_walked_and_merged'); call touched_cells_are_walked_and_merged
  case ('a_huge_array_has_no_dense_block'); call a_huge_array_has_no_dense_block
  case ('strided_arrays_are_never_misread'); call strided_arrays_are_never_misread
  case ('a_transposed_table_is_never_misread'); call a_transposed_table_is_never_misread
  case ('index_zero_fails_the_round_on_all'); call index_zero_fails_the_round_on_all
  case ('open_rounds_can_be_found_again'); call open_rounds_can_be_found_again
  case ('a_complex_sum_is_opened_again'); call a_complex_sum_is_opened_again
  case ('values_must_lie_as_their_cells_do'); call values_must_lie_as_their_cells_do
  case ('a_committed_block_is_no_output'); call a_committed_block_is_no_output
  case ('print_statistics'); call print_statistics
  case ('a_deadline_ends_in_one_outcome'); call a_deadline_ends_in_one_outcome
  case ('a_crashed_rank_resumes'); call a_crashed_rank_resumes
  case ('an_error_without_stat'); call coscatter_scatter(world, grid, COSCATTER_SUM, [11], [1.0], result)
  case default; error stop 'no such case'
  end select
  call coscatter_close(world)
  call coscatter_free(world)
  print '(a)', 'passed'

contains

  subroutine expect(truth, what)
    logical, intent(in) :: truth
    character(*), intent(in) :: what
    if (.not. truth) error stop what
  end subroutine

  subroutine every_kind_counts_from_one
    real(real32) :: f32(2)
    real(real64) :: f64(2)
    integer(int32) :: i32(2)
    integer(int64) :: i64(2)
    integer, pointer :: mine(:)
    integer :: cell
    type(coscatter_commit) :: last
    call coscatter_scatter(world, grid, COSCATTER_SUM, [1, 10, 10], [1.0, 2.0, 3.0], result)
    call coscatter_read(result, [1_int64, 10_int64], f32)
    call expect(all(nint(f32) == [1, 5]*world%size), 'sum')
    call coscatter_scatter(world, grid, COSCATTER_MAX, [1_int64], [1d0*world%rank], result, fill=-4d0)
    call coscatter_read(result, [1, 2], f64)
    call expect(all(nint(f64) == [world%size - 1, -4]), 'max')
    call coscatter_scatter(world, grid, COSCATTER_MIN, [0], [-world%rank], result, first_index=0)
    call coscatter_read(result, [0, 1], i32)
    call expect(all(i32 == [1 - world%size, huge(1)]), 'min')
    call coscatter_scatter(world, grid, COSCATTER_MAX, [(cell, cell=-3, 6)], [(cell, cell=-3, 6)], result, first_index=-3)
    call coscatter_last_committed(world, last)
    call coscatter_open(world, last, grid, result)
    call coscatter_read(result, [-3, 6], i32)
    call coscatter_local(result, mine)
    call expect(all(i32 == [-3, 6]) .and. result%first_index == -3, 'an opened result counts as its scatter did')
    call expect(all(mine == [(cell, cell=lbound(mine, 1), ubound(mine, 1))]), 'and so do its bounds')
    call coscatter_scatter(world, grid, COSCATTER_OR, [10_int64], [ishft(1_int64, 40 + world%rank)], result)
    call coscatter_read(result, [9, 10], i64)
    call expect(all(i64 == [0_int64, ishft(2_int64**world%size - 1, 40)]), 'or')
  end subroutine

  subroutine the_pointer_has_global_bounds_and_components
    type(coscatter_layout) :: pairs
    integer, pointer :: mine(:, :), flat(:)
    real, pointer :: wrong(:)
    integer(int64) :: first, last
    integer :: cell, owner, r, got(2, 1), cells
    cells = world%size*(world%size - 1)/2 + 1 ! Rank r has r cells, and the last one more.
    call coscatter_layout_ranges([(r*(r - 1_int64)/2 + 1, r=0, world%size - 1), cells + 1_int64], pairs, components=2)
    call coscatter_scatter(world, pairs, COSCATTER_MAX, [(cell, cell=1, cells)], &
                           reshape([(cell, -cell, cell=1, cells)], [2, cells]), result)
    call coscatter_local(result, mine)
    call coscatter_local(result, flat)
    call coscatter_layout_block(pairs, world%rank, first, last)
    call expect(size(mine, 2) == last - first + 1 .and. size(flat) == size(mine), 'size')
    do cell = int(first), int(last)
      call coscatter_layout_owner(pairs, int(cell, int64), owner)
      call expect(all(mine(:, cell) == [cell, -cell]) .and. flat(2*cell) == -cell .and. owner == world%rank, 'cell')
    end do
    call coscatter_read(result, [cells], got)
    call expect(all(got(:, 1) == [cells, -cells]), 'read')
    call coscatter_local(result, wrong, stat)
    call expect(stat == COSCATTER_USAGE .and. .not. associated(wrong), 'a pointer of another type')
  end subroutine

  subroutine touched_cells_are_walked_and_merged
    type(coscatter_layout) :: pairs
    integer(int64), allocatable :: cells(:)
    integer, allocatable :: flat(:), table(:, :)
    real, allocatable :: reals(:)
    integer :: mine(2, 5), wide(4, 5), transposed(5, 2), next
    next = 5*mod(world%rank + 1, world%size)
    call coscatter_layout_blocks(world, 5*world%size, pairs, components=2)
    call coscatter_scatter(world, pairs, COSCATTER_MAX, next + [5, 1], reshape([7, 8, 1, 4], [2, 2]), result, fill=9)
    call coscatter_touched(result, cells, table)
    call expect(all(shape(table) == 2) .and. all(cells == 5*world%rank + [1, 5]), 'cells count from 1')
    call coscatter_touched(result, cells, flat)
    call expect(all(flat == [1, 4, 7, 8]) .and. all([table] == flat), 'values')
    call coscatter_touched(result, cells, reals, stat)
    call expect(stat == COSCATTER_USAGE, 'another type')
    mine = 3
    wide = 3
    transposed = 3
    call coscatter_merge_into(result, mine)
    call expect(all([mine] == [3, 4, 3, 3, 3, 3, 3, 3, 7, 8]), 'merge')
    call coscatter_merge_into(result, wide(1::2, :))
    call expect(all(wide(1::2, :) == mine) .and. all(wide(2::2, :) == 3), 'merge with strides')
    call coscatter_merge_into(result, transposed, stat)
    call expect(stat == COSCATTER_USAGE .and. all(transposed == 3), 'a transposed block')
    call coscatter_scatter(world, grid, COSCATTER_SUM, [integer ::], [real ::], result)
    call coscatter_touched(result, cells, reals)
    call expect(size(cells) == 0 .and. size(reals) == 0, 'no writes')
  end subroutine

  subroutine a_huge_array_has_no_dense_block
    integer(int64), allocatable :: cells(:)
    integer, allocatable :: values(:)
    integer, pointer :: mine(:)
    call coscatter_layout_blocks(world, 2_int64**50, grid)
    call coscatter_scatter(world, grid, COSCATTER_SUM, [2_int64**50], [1], result)
    call coscatter_local(result, mine, stat)
    call expect(stat == COSCATTER_NO_MEMORY .and. .not. associated(mine), 'no dense block')
    call coscatter_touched(result, cells, values)
    call expect(size(cells) == merge(1, 0, world%rank == world%size - 1), 'the last rank has the cell')
    call expect(all(cells == 2_int64**50) .and. all(values == world%size), 'its value')
  end subroutine

  subroutine strided_arrays_are_never_misread
    integer, target :: cells(4), values(4)
    integer :: got(4), table(2, 3)
    type(coscatter_pending) :: round, behind
    cells = [1, 2, 3, 4]
    values = [10, 20, 30, 40]
    got = -1
    call coscatter_scatter(world, grid, COSCATTER_MAX, cells(1:4:2), values(4:1:-2), result, fill=0)
    call coscatter_read(result, cells(1:4:2), got(2:4:2))
    call expect(all(got == [-1, 40, -1, 20]), 'scatter and read')
    table = reshape([1, 2, 3, 4, 5, 6], [2, 3])
    call coscatter_scatter(world, grid, COSCATTER_MAX, cells(4:2:-1), table(2:2, :), result, fill=0)
    call coscatter_read(result, cells, got)
    call expect(all(got == [0, 6, 4, 2]), 'a row of a table')
    call coscatter_begin(world, grid, COSCATTER_MAX, cells(1:2), values(1:4:2), round)
    call coscatter_begin(world, grid, COSCATTER_MAX, cells, values, behind)
    call coscatter_wait(behind, result, stat=stat)
    call expect(stat == COSCATTER_CANCELLED, 'a round behind a refused begin')
    call coscatter_wait(round, result, stat=stat)
    call expect(stat == COSCATTER_FAILED .and. index(coscatter_last_error(), 'contiguous') > 0, 'begin')
    call coscatter_scatter(world, grid, COSCATTER_SUM, cells(1:0), values(1:0), result)
  end subroutine

  subroutine a_transposed_table_is_never_misread
    type(coscatter_layout) :: pairs
    type(coscatter_pending) :: round
    integer, target :: cells(3), by_cell(2, 3), by_component(3, 2)
    cells = [1, 2, 3]
    by_cell = reshape([1, 2, 3, 4, 5, 6], [2, 3])
    by_component = transpose(by_cell)
    call coscatter_layout_blocks(world, 3, pairs, components=2)
    call coscatter_scatter(world, pairs, COSCATTER_MAX, cells, by_component, result, stat=stat)
    call expect(stat == COSCATTER_FAILED .and. index(coscatter_last_error(), '(k, n)') > 0, 'scatter')
    call coscatter_begin(world, pairs, COSCATTER_MAX, cells, by_component, round)
    call coscatter_wait(round, result, stat=stat)
    call expect(stat == COSCATTER_FAILED, 'begin')
    call coscatter_scatter(world, pairs, COSCATTER_MAX, cells, by_cell, result)
    call coscatter_read(result, cells, by_component, stat)
    call expect(stat == COSCATTER_USAGE, 'read')
  end subroutine

  subroutine values_must_lie_as_their_cells_do
    type(coscatter_layout) :: fours
    type(coscatter_pattern) :: mesh
    integer :: cells(2, 3), ones(24), spare(4, 12)
    cells = 1
    ones = 1
    call coscatter_scatter(world, grid, COSCATTER_SUM, cells(:0, :), cells(:0, :), result)
    call coscatter_scatter(world, grid, COSCATTER_SUM, [cells], transpose(cells), result)
    call coscatter_scatter(world, grid, COSCATTER_SUM, cells, transpose(cells), result, stat=stat)
    call expect(stat == COSCATTER_FAILED, 'values across their cells')
    call coscatter_layout_blocks(world, 10, fours, components=4)
    call coscatter_pattern_new(world, fours, cells, mesh)
    call coscatter_pattern_scatter(mesh, COSCATTER_SUM, reshape(ones, [4, 3, 2]), result, stat=stat)
    call expect(stat == COSCATTER_FAILED, 'values across the cells of a pattern')
    call coscatter_scatter(world, fours, COSCATTER_SUM, cells, reshape(ones, [2, 3, 4]), result, stat=stat)
    call expect(stat == COSCATTER_FAILED, 'the components last')
    call coscatter_pattern_scatter(mesh, COSCATTER_SUM, reshape(ones, [4, 2, 3]), result)
    call coscatter_scatter(world, fours, COSCATTER_SUM, cells, reshape(ones, [8, 3]), result)
    call coscatter_scatter(world, fours, COSCATTER_SUM, cells, reshape(ones, [2, 2, 6]), result)
    call coscatter_read(result, cells, spare)
    call expect(all(spare(:, :6) == 6*world%size), 'room to spare')
  end subroutine

  subroutine a_committed_block_is_no_output
    integer, pointer :: mine(:)
    integer :: i
    call coscatter_scatter(world, grid, COSCATTER_MAX, [(i, i=1, 10)], [(i, i=1, 10)], result)
    call coscatter_local(result, mine)
    call coscatter_merge_into(result, mine, stat)
    call expect(stat == COSCATTER_USAGE, 'a merge')
    call coscatter_read(result, [5], mine, stat)
    call expect(stat == COSCATTER_USAGE, 'a read')
    call coscatter_gather(world, grid, -mine, [(1, i=1, size(mine))], mine, stat=stat)
    call expect(stat == COSCATTER_FAILED .and. all(mine == [(i, i=lbound(mine, 1), ubound(mine, 1))]), 'a gather')
  end subroutine

  subroutine index_zero_fails_the_round_on_all
    type(coscatter_failure) :: failure
    call coscatter_scatter(world, grid, COSCATTER_SUM, [world%rank], [1.0], result, stat=stat)
    failure = coscatter_last_failure()
    call expect(stat == COSCATTER_FAILED .and. failure%fault == COSCATTER_FAULT_BAD_INPUT, 'status')
    call expect(failure%rank == 0 .and. index(coscatter_last_error(), 'index 0') > 0, 'blame')
  end subroutine

  !> As in contract.c.
  subroutine print_statistics
    integer, parameter :: writes = 50000
    type(coscatter_layout) :: wide
    character(:), allocatable :: host, json
    real(real64) :: sent, waiting
    integer :: i
    call coscatter_layout_blocks(world, writes*world%size, wide)
    if (world%rank == 1) call execute_command_line('sleep 1')
    call coscatter_scatter(world, wide, COSCATTER_SUM, [(i, i=1, writes)], [(1d0/i, i=1, writes)], result)
    call coscatter_host_name(world, world%rank, host)
    call coscatter_stat(result, 'bytes_sent', sent)
    call coscatter_stat(result, 'waiting', waiting)
    call coscatter_stats_json(result, json)
    print '(*(g0, :, 1x))', 'stats', world%rank, host, nint(sent), waiting, json
  end subroutine

  subroutine open_rounds_can_be_found_again
    integer, allocatable, target :: cells(:)
    real(real64), allocatable, target :: values(:)
    real(real64) :: got(1), writes
    type(coscatter_pending) :: rounds(2)
    type(coscatter_commit) :: last
    type(coscatter_commit), allocatable :: kept(:)
    character(:), allocatable :: json
    logical :: ready
    allocate (cells(3), source=4)
    allocate (values(3), source=[1d30, 1d0, -1d30])
    call coscatter_begin(world, grid, COSCATTER_SUM, cells, values, rounds(1), tag=7_int64)
    call coscatter_begin(world, grid, COSCATTER_MAX, cells, values, rounds(2), tag=8_int64)
    call coscatter_ready(rounds(2), 100d0, ready)
    call coscatter_wait(rounds(1), result)
    call coscatter_wait(rounds(2), result, deadline=100d0)
    call coscatter_stat(result, 'writes', writes)
    call coscatter_stats_json(result, json)
    call expect(ready .and. result%tag == 8 .and. nint(writes) == 3 .and. json(len(json):) == '}', 'result')

    call coscatter_last_committed(world, last)
    call coscatter_kept(world, kept)
    call expect(last%round == result%round .and. all(kept%tag == [7, 8]), 'history')
    call coscatter_outcome(world, kept(1)%round, last)
    call coscatter_open(world, last, grid, result)
    call coscatter_read(result, [4], got)
    call expect(nint(got(1)) == world%size, 'the exact sum')
  end subroutine

  subroutine a_complex_sum_is_opened_again
    type(coscatter_layout) :: pairs
    type(coscatter_commit) :: last
    complex :: got(1)
    call coscatter_scatter(world, grid, COSCATTER_SUM, [3], [(1.0, 2.0)], result)
    call coscatter_last_committed(world, last)
    call coscatter_open(world, last, grid, result)
    call coscatter_read(result, [3], got)
    call expect(nint(got(1)%re) == world%size .and. nint(got(1)%im) == 2*world%size, 'both parts')
    call coscatter_layout_blocks(world, 10, pairs, components=2)
    call coscatter_scatter(world, pairs, COSCATTER_SUM, [3], [1.0, 2.0], result)
    call coscatter_last_committed(world, last)
    call coscatter_open(world, last, grid, result, stat)
    call expect(stat == COSCATTER_USAGE, 'a real sum of two components')
  end subroutine

  subroutine a_deadline_ends_in_one_outcome
    type(coscatter_failure) :: failure
    type(coscatter_commit) :: commit
    character(80) :: file
    logical :: in_doubt
    integer :: committed(1)
    call get_command_argument(2, file) ! The others call only once rank 0 has made it.
    if (world%rank == 0) then
      call coscatter_scatter(world, grid, COSCATTER_SUM, [1], [1], result, deadline=0.2d0, stat=stat)
      call expect(stat == COSCATTER_IN_DOUBT, 'doubt')
      open (10, file=file)
      failure = coscatter_last_failure()
      call coscatter_outcome(world, failure%round, commit, stat=stat)
    else
      do
        inquire (file=file, exist=in_doubt)
        if (in_doubt) exit
      end do
      call coscatter_scatter(world, grid, COSCATTER_SUM, [1], [1], result, stat=stat)
    end if
    call coscatter_scatter(world, grid, COSCATTER_SUM, [1], [merge(1, 0, stat == COSCATTER_OK)], result)
    call coscatter_read(result, [1], committed)
    call expect(any(committed(1) == [0, world%size]), 'one outcome')
  end subroutine

  subroutine a_crashed_rank_resumes
    type(coscatter_commit) :: last
    integer :: got(1)
    if (world%restarted) then
      call coscatter_last_committed(world, last)
      call coscatter_open(world, last, grid, result)
      call coscatter_read(result, [5], got)
      call expect(got(1) == 7*world%size, 'what committed last')
    else
      call coscatter_scatter(world, grid, COSCATTER_SUM, [5], [7], result)
      if (world%rank == 1) error stop 'a crash'
    end if
    stat = COSCATTER_FAILED
    do while (stat == COSCATTER_FAILED)
      call coscatter_scatter(world, grid, COSCATTER_SUM, [5], [8], result, stat=stat)
    end do
    call expect(stat == COSCATTER_OK, 'the retry')
  end subroutine
end program
