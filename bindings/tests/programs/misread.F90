! Arguments that gfortran misplaces, in a program without the library. A macro chooses one, and `look` stands for any procedure.
module forms
  implicit none
  type structure
    real(8) :: before, item, after
  end type
  real(8), parameter :: meant(2, 3) = reshape([1, 2, 3, 4, 5, 6], [2, 3])
  real(8) :: plain(2, 3) = meant
  type(structure), target :: structures(2, 3)
  type(structure), allocatable :: packed(:)
  real(8), allocatable :: numbers(:)
contains
  subroutine look(x, due)
    real(8), intent(in) :: x(:, :), due(:, :)
    print '(a)', merge('right', 'WRONG', all(x == due))
  end subroutine

  subroutine look_at_row(x) bind(C)
    real(8), intent(in) :: x(:)
    print '(a)', merge('right', 'WRONG', all(x == [meant]))
  end subroutine

  subroutine look_at_names(x)
    character(*), intent(in) :: x(:)
    print '(a)', merge('right', 'WRONG', all(x == ['two', 'six']))
  end subroutine

  function f(p)
    real(8), pointer :: p(:, :), f(:, :)
    f => p
  end function

  subroutine pass_on(x)
    real(8), target :: x(:, :)
    call look(x, meant)
  end subroutine

  subroutine try(p)
    real(8), pointer :: p(:, :)
    character(:), allocatable, save :: names(:)
#ifdef control
    names = ['two', 'six']
    numbers = [plain]
    call look(structures%item, meant)
    call look_at_row(numbers)
    call look_at_names(names)
#elif defined(dummy_for_a_pointer)
    call pass_on(p)
#elif defined(dummy_for_a_function)
    call pass_on(f(p))
#elif defined(section_of_an_associate_name)
    associate (its => p)
      call look(its(:, 1:3), meant)
    end associate
#elif defined(expression_of_an_associate_name)
    associate (its => p)
      call look(its + 0, meant)
    end associate
#elif defined(expression_of_a_function)
    call look(f(p) + 0, meant)
#elif defined(transpose_of_a_function)
    call look(transpose(f(p)), transpose(meant))
#elif defined(section_of_a_name_for_a_transpose)
    associate (its => transpose(structures%item))
      call look(its(1:3, :), transpose(meant))
    end associate
#elif defined(name_for_a_packed_component)
    packed = pack(structures, .true.)
    associate (its => packed%item)
      call look_at_row([its(1), its(2), its(3), its(4), its(5), its(6)])
    end associate
#elif defined(bind_c_dummy_for_a_packed_array)
    numbers = pack(plain, .true.)
    call look_at_row(numbers)
#elif defined(section_of_names)
    names = ['one', 'two', 'six']
    call look_at_names(names(2:3))
#endif
  end subroutine
end module

program misread
  use forms
  implicit none
  real(8), pointer :: items(:, :)
  structures = structure(-1, 0, -2)
  structures%item = meant
  items => structures%item
  call try(items)
end program
