! The handles, and the calls that are the same for every type of value.
module coscatter_base
  use coscatter_c
  implicit none

  !> Values with payloads, for COSCATTER_MINLOC and COSCATTER_MAXLOC. An untouched cell's payload is huge(payload).
  type, bind(c) :: coscatter_located_f32
    real(c_float) :: value
    integer(c_int32_t) :: payload
  end type
  type, bind(c) :: coscatter_located_f64
    real(c_double) :: value
    integer(c_int64_t) :: payload
  end type
  type, bind(c) :: coscatter_located_i32
    integer(c_int32_t) :: value
    integer(c_int32_t) :: payload
  end type
  type, bind(c) :: coscatter_located_i64
    integer(c_int64_t) :: value
    integer(c_int64_t) :: payload
  end type

  !> Settings. Without one, a world takes those of the environment.
  type :: coscatter_config
    type(c_ptr) :: handle = c_null_ptr
  end type

  !> The ranks of a job. `restarted` says whether it has a history from before this process.
  type :: coscatter_world
    type(c_ptr) :: handle = c_null_ptr
    integer :: rank = -1, size = 0, hosts = 0
    logical :: restarted = .false.
  end type

  !> Which rank owns which cells.
  type :: coscatter_layout
    type(c_ptr) :: handle = c_null_ptr
  end type

  !> An open round. Only coscatter_wait releases it.
  type :: coscatter_pending
    type(c_ptr) :: handle = c_null_ptr
  end type

  !> The result of a committed round.
  type :: coscatter_result
    type(c_ptr) :: handle = c_null_ptr
    integer(c_int64_t) :: round = 0, tag = 0, first_index = 1
  end type

  !> (world, cells, layout [, components, stat]): blocks of ceil(cells / ranks) cells.
  interface coscatter_layout_blocks
    module procedure layout_blocks32, layout_blocks64
  end interface

  interface coscatter_wait
    module procedure wait_for_result
  end interface

  !> Releases a config, world, layout or result. Never collective.
  interface coscatter_free
    module procedure free_config, free_world, free_layout, free_result
  end interface

contains

  !> Hands a status to the caller. Like `allocate`, a call without `stat` ends the program on an error.
  subroutine finish(status, stat)
    integer(c_int32_t), intent(in) :: status
    integer, intent(out), optional :: stat
    character(:), allocatable :: message
    if (present(stat)) then
      stat = status
    else if (status /= COSCATTER_OK) then
      message = 'coscatter: '//coscatter_last_error()
      error stop message
    end if
  end subroutine

  !> This thread's last error in words.
  function coscatter_last_error() result(message)
    character(:), allocatable :: message
    character(kind=c_char), pointer :: letters(:)
    call c_f_pointer(c_last_error(), letters, [c_strlen(c_last_error())])
    allocate (character(size(letters)) :: message)
    message = transfer(letters, message)
  end function

  !> This thread's last error in numbers.
  type(coscatter_failure) function coscatter_last_failure() result(failure)
    call finish(c_last_failure(failure))
  end function

  !> Sets a setting by its variable's name, as in ('COSCATTER_KEEP', '8'), on top of the environment's.
  subroutine coscatter_config_set(config, name, value, stat)
    type(coscatter_config), intent(inout) :: config
    character(*), intent(in) :: name, value
    integer, intent(out), optional :: stat
    integer(c_int32_t) :: status
    status = COSCATTER_OK
    if (.not. c_associated(config%handle)) status = c_config_new(config%handle)
    if (status == COSCATTER_OK) status = c_config_set(config%handle, c_text(name), c_text(value))
    call finish(status, stat)
  end subroutine

  subroutine join_launched(world, config, stat)
    type(coscatter_world), intent(out) :: world
    type(coscatter_config), intent(in), optional :: config
    integer, intent(out), optional :: stat
    integer(c_int32_t) :: status
    status = c_join(config_or_null(config), world%handle)
    call finish_world(status, world, stat)
  end subroutine

  subroutine finish_world(status, world, stat)
    integer(c_int32_t), value :: status
    type(coscatter_world), intent(inout) :: world
    integer, intent(out), optional :: stat
    type(c_world_info) :: info
    if (status == COSCATTER_OK) status = c_info(world%handle, info)
    world = coscatter_world(world%handle, info%rank, info%size, info%hosts, logical(info%restarted))
    call finish(status, stat)
  end subroutine

  !> Collective: ends the job. After a failure the world is still open.
  subroutine coscatter_close(world, stat)
    type(coscatter_world), intent(in) :: world
    integer, intent(out), optional :: stat
    call finish(c_close(world%handle), stat)
  end subroutine

  !> The host of a rank. Both count from 0.
  subroutine coscatter_host_of(world, rank, host, stat)
    type(coscatter_world), intent(in) :: world
    integer, intent(in) :: rank
    integer, intent(out) :: host
    integer, intent(out), optional :: stat
    call finish(c_host_of(world%handle, rank, host), stat)
  end subroutine

  !> The name of a rank's host.
  subroutine coscatter_host_name(world, rank, name, stat)
    type(coscatter_world), intent(in) :: world
    integer, intent(in) :: rank
    character(:), allocatable, intent(out) :: name
    integer, intent(out), optional :: stat
    call fetch_text(world%handle, name, stat, host_of=rank)
  end subroutine

  !> The job's id, which resumes it as COSCATTER_JOB.
  subroutine coscatter_job(world, id, stat)
    type(coscatter_world), intent(in) :: world
    character(:), allocatable, intent(out) :: id
    integer, intent(out), optional :: stat
    call fetch_text(world%handle, id, stat, json_by=c_job)
  end subroutine

  !> Draws the id of a new job. A stored one can begin once, with rank 0's store in the folder `store`.
  subroutine coscatter_new_job(id, store, stat)
    character(:), allocatable, intent(out) :: id
    character(*), intent(in), optional :: store
    integer, intent(out), optional :: stat
    character(32, c_char) :: text
    integer(c_int32_t) :: status
    text = c_null_char
    if (present(store)) then
      status = c_new_job(c_text(store), text, len(text, c_size_t))
    else
      status = c_new_job(id=text, capacity=len(text, c_size_t))
    end if
    id = text(:index(text, c_null_char) - 1)
    call finish(status, stat)
  end subroutine

  subroutine layout_blocks64(world, cells, layout, components, stat)
    type(coscatter_world), intent(in) :: world
    integer(c_int64_t), intent(in) :: cells
    type(coscatter_layout), intent(out) :: layout
    integer, intent(in), optional :: components
    integer, intent(out), optional :: stat
    call finish(c_layout_blocks(world%handle, cells, components_or_one(components), layout%handle), stat)
  end subroutine

  subroutine layout_blocks32(world, cells, layout, components, stat)
    type(coscatter_world), intent(in) :: world
    integer(c_int32_t), intent(in) :: cells
    type(coscatter_layout), intent(out) :: layout
    integer, intent(in), optional :: components
    integer, intent(out), optional :: stat
    call layout_blocks64(world, int(cells, c_int64_t), layout, components, stat)
  end subroutine

  !> Explicit blocks: `starts` has the first cell of each rank's, from 1, and then the cell after the last.
  subroutine layout_ranges(starts, layout, components, stat)
    integer(c_int64_t), intent(in) :: starts(:)
    type(coscatter_layout), intent(out) :: layout
    integer, intent(in), optional :: components
    integer, intent(out), optional :: stat
    call finish(c_layout_ranges(starts - 1, size(starts) - 1, components_or_one(components), layout%handle), stat)
  end subroutine

  !> The first and the last cell of a rank's block.
  subroutine coscatter_layout_block(layout, rank, first, last, stat)
    type(coscatter_layout), intent(in) :: layout
    integer, intent(in) :: rank
    integer(c_int64_t), intent(out) :: first, last
    integer, intent(out), optional :: stat
    call finish(c_layout_block(layout%handle, rank, first, last), stat)
    first = first + 1
  end subroutine

  !> The rank that owns a cell, or -1 if there is no such cell.
  subroutine coscatter_layout_owner(layout, cell, rank, stat)
    type(coscatter_layout), intent(in) :: layout
    integer(c_int64_t), intent(in) :: cell
    integer, intent(out) :: rank
    integer, intent(out), optional :: stat
    call finish(c_layout_owner(layout%handle, cell - 1, rank), stat)
  end subroutine

  !> The most memory that this rank uses, if no round has larger blocks than these.
  subroutine coscatter_memory_bound(world, layout, bytes, stat)
    type(coscatter_world), intent(in) :: world
    type(coscatter_layout), intent(in) :: layout
    integer(c_int64_t), intent(out) :: bytes
    integer, intent(out), optional :: stat
    call finish(c_memory_bound(world%handle, layout%handle, bytes), stat)
  end subroutine

  !> Waits at most `patience` seconds, and says whether coscatter_wait would now return at once.
  subroutine coscatter_ready(pending, patience, ready, stat)
    type(coscatter_pending), intent(in) :: pending
    real(c_double), intent(in) :: patience
    logical, intent(out) :: ready
    integer, intent(out), optional :: stat
    logical(c_bool) :: answer
    answer = .false.
    call finish(c_ready(pending%handle, patience, answer), stat)
    ready = answer
  end subroutine

  !> Waits for an open round and releases it. Its arrays are then the caller's again.
  subroutine wait_for_result(pending, result, deadline, stat)
    type(coscatter_pending), intent(inout) :: pending
    type(coscatter_result), intent(out) :: result
    real(c_double), intent(in), optional :: deadline
    integer, intent(out), optional :: stat
    integer(c_int32_t) :: status
    status = c_wait(pending%handle, seconds_or_zero(deadline), result%handle)
    call finish_result(status, result, stat)
  end subroutine

  subroutine finish_result(status, result, stat)
    integer(c_int32_t), value :: status
    type(coscatter_result), intent(inout) :: result
    integer, intent(out), optional :: stat
    type(c_block) :: block
    if (status == COSCATTER_OK) status = c_describe(result%handle, block)
    result = coscatter_result(result%handle, block%round, block%tag, block%first_index)
    call finish(status, stat)
  end subroutine

  !> Collective: takes this rank's place in the next round, and fails it everywhere as bad input.
  subroutine coscatter_refuse(world, why, stat)
    type(coscatter_world), intent(in) :: world
    character(*), intent(in) :: why
    integer, intent(out), optional :: stat
    call finish(c_refuse(world%handle, c_text(why)), stat)
  end subroutine

  !> Waits for the outcome of a round, such as one in doubt. It is no error if that committed.
  !> For a close that went through, commit%round is 0.
  subroutine coscatter_outcome(world, round, commit, deadline, stat)
    type(coscatter_world), intent(in) :: world
    integer(c_int64_t), intent(in) :: round
    type(coscatter_commit), intent(out) :: commit
    real(c_double), intent(in), optional :: deadline
    integer, intent(out), optional :: stat
    call finish(c_outcome(world%handle, round, seconds_or_zero(deadline), commit), stat)
  end subroutine

  subroutine coscatter_last_committed(world, commit, stat)
    type(coscatter_world), intent(in) :: world
    type(coscatter_commit), intent(out) :: commit
    integer, intent(out), optional :: stat
    call finish(c_last_committed(world%handle, commit), stat)
  end subroutine

  !> The committed rounds that can still be opened, oldest first.
  subroutine coscatter_kept(world, commits, stat)
    type(coscatter_world), intent(in) :: world
    type(coscatter_commit), allocatable, intent(out) :: commits(:)
    integer, intent(out), optional :: stat
    type(coscatter_commit) :: room(64) ! The most that COSCATTER_KEEP allows.
    integer(c_size_t) :: count
    count = 0
    call finish(c_kept(world%handle, room, size(room, kind=c_size_t), count), stat)
    commits = room(:min(count, size(room, kind=c_size_t)))
  end subroutine

  !> Opens the result of a kept round, which had this layout.
  subroutine coscatter_open(world, commit, layout, result, stat)
    type(coscatter_world), intent(in) :: world
    type(coscatter_commit), intent(in) :: commit
    type(coscatter_layout), intent(in) :: layout
    type(coscatter_result), intent(out) :: result
    integer, intent(out), optional :: stat
    integer(c_int32_t) :: status
    status = c_open(world%handle, commit%round, layout%handle, commit%type, 1_c_int64_t, result%handle)
    ! A commit shows a complex sum as one of floats. Only the layout tells, and the library checks the guess.
    if (status == COSCATTER_USAGE .and. commit%op == COSCATTER_SUM) then
      if (commit%type == COSCATTER_F32) status = c_open(world%handle, commit%round, layout%handle, &
                                                        COSCATTER_F32_COMPLEX, 1_c_int64_t, result%handle)
      if (commit%type == COSCATTER_F64) status = c_open(world%handle, commit%round, layout%handle, &
                                                        COSCATTER_F64_COMPLEX, 1_c_int64_t, result%handle)
    end if
    call finish_result(status, result, stat)
  end subroutine

  !> One figure of what this rank did in a result's round, such as 'bytes_sent'. Times are in seconds.
  subroutine coscatter_stat(result, name, value, stat)
    type(coscatter_result), intent(in) :: result
    character(*), intent(in) :: name
    real(c_double), intent(out) :: value
    integer, intent(out), optional :: stat
    call finish(c_stat(result%handle, c_text(name), value), stat)
  end subroutine

  !> All figures of a result's round, and the hot ranges of this rank's block.
  subroutine coscatter_stats_json(result, json, stat)
    type(coscatter_result), intent(in) :: result
    character(:), allocatable, intent(out) :: json
    integer, intent(out), optional :: stat
    call fetch_text(result%handle, json, stat, json_by=c_stats_json)
  end subroutine

  !> What this rank is doing, and whom it waits for.
  subroutine coscatter_status_json(world, json, stat)
    type(coscatter_world), intent(in) :: world
    character(:), allocatable, intent(out) :: json
    integer, intent(out), optional :: stat
    call fetch_text(world%handle, json, stat, json_by=c_status_json)
  end subroutine

  !> JSON, or else a host's name. It asks until the text fits, since that can grow between two calls.
  subroutine fetch_text(handle, text, stat, json_by, host_of)
    type(c_ptr), intent(in) :: handle
    character(:), allocatable, intent(out) :: text
    integer, intent(out), optional :: stat
    procedure(json_call), optional :: json_by
    integer, intent(in), optional :: host_of
    integer(c_size_t) :: length
    integer(c_int32_t) :: status
    length = 0
    do
      text = repeat(' ', length + 1)
      if (present(json_by)) then
        status = json_by(handle, text, len(text, c_size_t), length)
      else
        status = c_host_name(handle, host_of, text, len(text, c_size_t), length)
      end if
      if (status /= COSCATTER_OK .or. length < len(text)) exit
    end do
    text = text(:merge(length, 0_c_size_t, status == COSCATTER_OK))
    call finish(status, stat)
  end subroutine

  subroutine free_config(config)
    type(coscatter_config), intent(inout) :: config
    call c_config_free(config%handle)
    config = coscatter_config()
  end subroutine

  subroutine free_world(world)
    type(coscatter_world), intent(inout) :: world
    call c_world_free(world%handle)
    world = coscatter_world()
  end subroutine

  subroutine free_layout(layout)
    type(coscatter_layout), intent(inout) :: layout
    call c_layout_free(layout%handle)
    layout = coscatter_layout()
  end subroutine

  subroutine free_result(result)
    type(coscatter_result), intent(inout) :: result
    call c_result_free(result%handle)
    result = coscatter_result()
  end subroutine

  type(c_options) function options_of(tag, fill, deadline, first_index, stored, skip_outside) result(options)
    integer(c_int64_t), intent(in), optional :: tag
    type(*), intent(in), optional, target :: fill
    real(c_double), intent(in), optional :: deadline
    integer, intent(in), optional :: first_index
    logical, intent(in), optional :: stored, skip_outside
    options = c_options(deadline_s=seconds_or_zero(deadline))
    if (present(tag)) options%tag = tag
    if (present(fill)) options%fill = c_loc(fill)
    if (present(first_index)) options%first_index = first_index
    if (present(stored)) options%unstored = .not. stored
    if (present(skip_outside)) options%skip_outside = skip_outside
  end function

  type(c_ptr) function config_or_null(config)
    type(coscatter_config), intent(in), optional :: config
    config_or_null = c_null_ptr
    if (present(config)) config_or_null = config%handle
  end function

  integer(c_int32_t) function components_or_one(components)
    integer, intent(in), optional :: components
    components_or_one = 1
    if (present(components)) components_or_one = components
  end function

  real(c_double) function seconds_or_zero(seconds)
    real(c_double), intent(in), optional :: seconds
    seconds_or_zero = 0
    if (present(seconds)) seconds_or_zero = seconds
  end function

  function c_text(text)
    character(*), intent(in) :: text
    character(len_trim(text) + 1, c_char) :: c_text
    c_text = trim(text)//c_null_char
  end function
end module
