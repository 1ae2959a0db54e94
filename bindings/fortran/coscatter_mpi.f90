! Joins from a communicator, yet is compiled without MPI, so that one build serves Open MPI and MPICH.
!
! It names only what the MPI standard fixes: the type MPI_Comm, and procedures that need no constants.
! The linker takes this file from the archive only for a program that calls it, which brings its own MPI.
module coscatter_mpi
  use coscatter_base
  implicit none
  private
  public :: join_mpi_f08, join_mpi

  ! Two bind(C) types with the same name and components are one type. So this is mpi_f08's.
  type, bind(C) :: MPI_Comm
    integer(c_int) :: MPI_VAL
  end type

  integer, parameter :: NULL_OF_OPEN_MPI = 2, NULL_OF_MPICH = int(z'04000000')

  external :: MPI_Initialized, MPI_Finalized, MPI_Comm_test_inter, MPI_Comm_rank, MPI_Comm_size
  external :: MPI_Comm_get_parent, MPI_Get_library_version, MPI_Type_create_f90_integer, MPI_Allgather

contains

  subroutine join_mpi_f08(comm, world, config, stat)
    type(MPI_Comm), intent(in) :: comm
    type(coscatter_world), intent(out) :: world
    type(coscatter_config), intent(in), optional :: config
    integer, intent(out), optional :: stat
    call join_mpi(comm%MPI_VAL, world, config, stat)
  end subroutine

  subroutine join_mpi(comm, world, config, stat)
    integer, intent(in), target :: comm
    type(coscatter_world), intent(out) :: world
    type(coscatter_config), intent(in), optional :: config
    integer, intent(out), optional :: stat
    integer :: rank, ranks, error
    integer(c_int32_t) :: status
    logical :: started, finished, usable, inter
    rank = -1
    ranks = 0 ! The library reports this as an error.
    call MPI_Initialized(started, error)
    call MPI_Finalized(finished, error)
    usable = started .and. .not. finished
    if (usable) usable = .not. is_null_or_parent(comm)
    if (usable) then
      call MPI_Comm_test_inter(comm, inter, error)
      call MPI_Comm_rank(comm, rank, error)
      if (.not. inter) call MPI_Comm_size(comm, ranks, error)
    end if
    status = 0
    if (ranks == 1) then
      if (is_singleton()) status = c_check_mpi_singleton(config_or_null(config))
    end if
    if (status == 0) then
      status = c_join_allgather(config_or_null(config), rank, ranks, c_funloc(allgather), c_loc(comm), world%handle)
    end if
    call finish_world(status, world, stat)
  end subroutine

  ! MPI would end the program over MPI_COMM_NULL, which is another number in each MPI. In all of them it is the parent of a
  ! process that was not spawned. Any other parent is an intercommunicator, which is refused too. A spawned process can
  ! get the null handle only from a collective call, so there we go by the numbers that the two families have fixed.
  logical function is_null_or_parent(comm)
    integer, intent(in) :: comm
    integer :: parent, error
    call MPI_Comm_get_parent(parent, error)
    is_null_or_parent = comm == parent .or. comm == NULL_OF_MPICH
    if (comm /= NULL_OF_OPEN_MPI) return
    if (is_library('Open MPI')) is_null_or_parent = .true.
  end function

  ! Whether MPI_COMM_WORLD has one rank. The two families have fixed its number too. MPICH's is known by its null handle.
  logical function is_singleton()
    integer, parameter :: WORLD_OF_OPEN_MPI = 0, WORLD_OF_MPICH = int(z'44000000')
    integer :: parent, ranks, error
    ranks = 0
    call MPI_Comm_get_parent(parent, error)
    if (parent == NULL_OF_MPICH) call MPI_Comm_size(WORLD_OF_MPICH, ranks, error)
    if (is_library('Open MPI')) call MPI_Comm_size(WORLD_OF_OPEN_MPI, ranks, error)
    is_singleton = ranks == 1
  end function

  logical function is_library(name)
    character(*), intent(in) :: name
    character(8192) :: library ! The longest is MPICH's.
    integer :: length, error
    call MPI_Get_library_version(library, length, error)
    is_library = library(1:len(name)) == name
  end function

  integer(c_int) function allgather(comm, mine, all, bytes) result(error) bind(C, name='')
    integer(c_int), intent(in) :: comm
    integer(c_int32_t), intent(in) :: mine(*)
    integer(c_int32_t), intent(out) :: all(*)
    integer(c_size_t), value :: bytes
    integer :: word
    ! MPI_BYTE is another number in each MPI. The type of a 9-digit integer, 4 bytes, can be asked for.
    call MPI_Type_create_f90_integer(9, word, error)
    if (error == 0) call MPI_Allgather(mine, int(bytes/4), word, all, int(bytes/4), word, comm, error)
  end function
end module
