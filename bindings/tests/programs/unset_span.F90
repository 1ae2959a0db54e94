! Passes on an allocatable that `pack` has made, by a name that gfortran derives from its unset span. It means 1 to 9.
! The arguments are the name, and what the stack held for the span. Without LIBRARY, only the program reads the name.
module names
#ifdef LIBRARY
  use coscatter
#endif
  implicit none
  type particle
    real(8) :: x, mass, y
  end type
  interface
    subroutine litter_masses(a, span)
      real(8), allocatable :: a(:)
      integer(8), value :: span
    end subroutine
    subroutine litter_particles(a, span)
      import
      type(particle), allocatable :: a(:)
      integer(8), value :: span
    end subroutine
  end interface
  integer :: i, stat = 0, cells(9) = [(i, i=1, 9)]
  real(8) :: found(9)
#ifdef LIBRARY
  type(coscatter_world) :: world
  type(coscatter_layout) :: grid
  type(coscatter_result) :: result
#define READ(name) call coscatter_scatter(world, grid, COSCATTER_SUM, cells, name, result, stat=stat)
#else
#define READ(name) found = [(name(i), i=1, 9)]
#endif

contains

  subroutine own(masses) bind(C)
    real(8), intent(in) :: masses(:)
    READ(masses)
  end subroutine
end module

program unset_span
  use names
  implicit none
  type(particle), allocatable :: particles(:)
  real(8), allocatable :: masses(:)
  character(20) :: name, word
  integer(8) :: span

  call get_command_argument(1, name)
  call get_command_argument(2, word)
  read (word, *) span
#ifdef LIBRARY
  call coscatter_join(world)
  call coscatter_layout_blocks(world, 9, grid)
#endif
  if (name == 'dummy') then
    masses = pack(real(cells, 8), cells > 0)
    call litter_masses(masses, span)
    call own(masses)
  else
    particles = pack([(particle(0, i, 0), i=1, 9)], cells > 0)
    call litter_particles(particles, span)
    associate (its => particles%mass)
      READ(its)
    end associate
  end if
#ifdef LIBRARY
  if (stat == 0) call coscatter_read(result, cells, found)
#endif
  if (stat /= 0) print '(a)', 'refused'
  if (stat == 0) print '(a)', merge('right', 'WRONG', all(found == cells))
end program
