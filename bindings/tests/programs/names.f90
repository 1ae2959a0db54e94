! Names that hide how far apart their items lie, as a checkpoint's arrays and as `out`. Each is used rightly, or refused.
module model
  use iso_fortran_env
  implicit none
  type particle
    real(real64) :: x = 0, mass = 0
    integer(int64) :: round = 0
  end type
  type(particle), target :: particles(4), table(2, 2)
  real(real64), pointer :: masses(:), plane(:, :)
  integer(int64), pointer :: rounds(:)
contains
  subroutine point()
    masses => particles%mass
    rounds => particles(1:2)%round
    plane => table%mass
  end subroutine
end module

program names
  use model
  use coscatter
  implicit none
  type(coscatter_world) :: world
  type(coscatter_layout) :: layout
  type(coscatter_result) :: result, other
  type(coscatter_pattern) :: pattern
  type(coscatter_pending) :: pending
  type(coscatter_saved) :: saved
  real(real64), target :: back(4), new(4) = [-1, -2, -3, -4]
  integer, target :: cells(4) = [1, 2, 3, 4]
  integer :: stat

  call coscatter_join(world)
  call coscatter_layout_blocks(world, 4, layout)
  call coscatter_pattern_new(world, layout, cells, pattern)
  call coscatter_scatter(world, layout, COSCATTER_SUM, cells, new, result)
  call coscatter_scatter(world, layout, COSCATTER_SUM, cells, new, other)
  call point()
  call reset()
  associate (mass => masses, flat => plane, named => rounds)
    call coscatter_checkpoint(world, result%round, mass, stat=stat)
    if (stat == 0) then
      call coscatter_last_checkpoint(world, saved)
      call coscatter_restore(world, saved, 1_int64, back)
      if (any(nint(back) /= [10, 20, 30, 40])) error stop 'the checkpoint has other numbers'
    end if

    particles(1:2)%round = [result%round, other%round]
    call coscatter_checkpoint(world, named, new, stat=stat)
    if (stat /= 0) then
      if (index(coscatter_last_error(), 'pass a copy') == 0) error stop 'the rounds were misread'
    end if

    call coscatter_checkpoint(world, particles(1:2)%round, new)
    call coscatter_last_checkpoint(world, saved)
    call coscatter_restore(world, saved, 1_int64, mass, stat=stat)
    call judge('restore')
    call coscatter_scatter(world, layout, COSCATTER_SUM, cells, new, result, out=mass, stat=stat)
    call judge('scatter')
    call coscatter_scatter(world, layout, COSCATTER_SUM, cells, new, result, out=flat, stat=stat)
    particles = reshape(table, [4])
    call judge('a table')
    call coscatter_pattern_scatter(pattern, COSCATTER_SUM, new, result, out=mass, stat=stat)
    call judge('pattern')
    call coscatter_begin(world, layout, COSCATTER_SUM, cells, new, pending)
    call coscatter_wait(pending, result, out=mass, stat=stat)
    call judge('wait')
    call coscatter_scatter_from(world, layout, COSCATTER_SUM, COSCATTER_F64, 4, make, result, out=mass, stat=stat)
    call judge('scatter_from')
  end associate
  call coscatter_scatter(world, layout, COSCATTER_SUM, cells, new, result, out=particles%mass)
  stat = 0
  call judge('the component itself')
  call coscatter_close(world)
  print '(a)', 'passed'

contains

  subroutine reset()
    integer :: j
    particles = [(particle(j, 10*j), j=1, 4)]
    table = reshape(particles, [2, 2])
  end subroutine

  subroutine judge(what)
    character(*), intent(in) :: what
    if (any(nint(particles%x) /= cells)) error stop what//' changed another component'
    if (any(nint(particles%mass) /= merge(-cells, 10*cells, stat == 0))) error stop what//' left other numbers'
    call reset()
  end subroutine

  subroutine make(first, last, out, stat)
    integer(int64), intent(in) :: first, last
    type(coscatter_chunk), intent(in) :: out
    integer, intent(inout) :: stat
    call coscatter_chunk_add(out, cells(first:last), new(first:last), stat)
  end subroutine
end program
