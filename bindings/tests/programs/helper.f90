! A procedure of the program's begins a round with a component, of which gfortran frees its copy at the return.
! The arguments are the component, the number of particles, and that of the numbers which are allocated next.
program helper
  use coscatter
  implicit none
  type particle
    integer :: cell
    real(8) :: mass
  end type
  type(particle), allocatable, target :: particles(:)
  type(coscatter_world) :: world
  type(coscatter_layout) :: grid
  type(coscatter_pending) :: earlier, round
  type(coscatter_result) :: result
  integer, allocatable, target :: cells(:), other_cells(:)
  real(8), allocatable, target :: ones(:), work(:)
  real(8) :: total(1)
  integer :: n, later, stat
  character(20) :: word, component
  logical :: has_worked = .false.

  call get_command_argument(1, component)
  call get_command_argument(2, word)
  read (word, *) n
  call get_command_argument(3, word)
  read (word, *) later
  call coscatter_join(world)
  call coscatter_layout_blocks(world, 4, grid)
  allocate (particles(n), source=particle(1, 1))
  allocate (cells(n), source=1)
  allocate (ones(n), source=1d0)
  ! The earlier round waits for rank 1, so rank 0's input is not read before it has gone.
  do while (world%rank == 1 .and. .not. has_worked)
    inquire (file='worked', exist=has_worked)
  end do
  call coscatter_begin(world, grid, COSCATTER_SUM, cells, ones, earlier)
  if (component == 'mass') then
    call start(cells, particles%mass)
    allocate (work(later), source=7d0)
  else
    call start(particles%cell, ones)
    allocate (other_cells(later), source=2)
  end if
  open (10, file='worked')
  close (10)
  call coscatter_wait(earlier, result)
  call coscatter_wait(round, result, stat=stat)
  if (stat == 0) then
    call coscatter_read(result, [1], total)
    print '(a)', merge('right', 'WRONG', nint(total(1)) == 2*n)
  else
    print '(2a)', 'refused: ', coscatter_last_error()
  end if
  call coscatter_close(world)

contains

  subroutine start(some_cells, masses)
    integer, intent(in), target :: some_cells(:)
    real(8), intent(in), target :: masses(:)
    call coscatter_begin(world, grid, COSCATTER_SUM, some_cells, masses, round)
  end subroutine
end program
