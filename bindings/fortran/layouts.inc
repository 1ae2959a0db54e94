! The calls of layouts that take arrays. Each gives plain copies to the procedure of its name without `coscatter_`.

GENERIC(coscatter_layout_ranges)
  subroutine coscatter_layout_ranges_row(starts, layout, components, stat)
    NAMES
    integer(c_int64_t), intent(in), target :: SHAPED(starts,(:))
    type(coscatter_layout), intent(out) :: layout
    integer, intent(in), optional :: components
    integer, intent(out), optional :: stat
#ifdef BODIES
    call layout_ranges(transfer(bytes_of(starts, storage_size(starts)), [0_c_int64_t]), layout, components, stat)
#endif
  end subroutine
END_GENERIC

GENERIC(coscatter_layout_grid)
  subroutine coscatter_layout_grid_rows(world, shape, first, last, layout, periodic, components, order, stat)
    NAMES
    type(coscatter_world), intent(in) :: world
    integer, intent(in), target :: SHAPED(shape,(:)), SHAPED(first,(:)), SHAPED(last,(:))
    type(coscatter_layout), intent(out) :: layout
    logical, intent(in), optional, target :: SHAPED(periodic,(:))
    integer, intent(in), optional :: components, order
    integer, intent(out), optional :: stat
#ifdef BODIES
    call layout_grid(world, shape_of(shape, periodic), spread(numbers(first), 2, 1), spread(numbers(last), 2, 1), layout, &
                     flags(periodic), components, order, stat)
#endif
  end subroutine

  subroutine coscatter_layout_grid_tables(world, shape, firsts, lasts, layout, periodic, components, order, stat, gaps)
    NAMES
    type(coscatter_world), intent(in) :: world
    integer, intent(in), target :: SHAPED(shape,(:)), SHAPED(firsts,(:, :)), SHAPED(lasts,(:, :))
    type(coscatter_layout), intent(out) :: layout
    logical, intent(in), optional, target :: SHAPED(periodic,(:))
    integer, intent(in), optional :: components, order
    integer, intent(out), optional :: stat
    logical, intent(in), optional :: gaps
#ifdef BODIES
    if (is_lost(firsts, storage_size(0)) .or. is_lost(lasts, storage_size(0))) then
      call coscatter_refuse(world, 'gfortran may misplace its boxes: pass a copy', stat)
    else
      call layout_grid(world, shape_of(shape, periodic), table(firsts), table(lasts), layout, flags(periodic), &
                       components, order, stat, gaps)
    end if
#endif
  end subroutine
END_GENERIC

GENERIC(coscatter_layout_even_grid)
  subroutine coscatter_layout_even_grid_rows(shape, parts, layout, periodic, components, order, stat)
    NAMES
    integer, intent(in), target :: SHAPED(shape,(:)), SHAPED(parts,(:))
    type(coscatter_layout), intent(out) :: layout
    logical, intent(in), optional, target :: SHAPED(periodic,(:))
    integer, intent(in), optional :: components, order
    integer, intent(out), optional :: stat
#ifdef BODIES
    call layout_even_grid(shape_of(shape, periodic, parts), numbers(parts), layout, flags(periodic), components, order, stat)
#endif
  end subroutine
END_GENERIC

GENERIC(coscatter_layout_boxes)
  subroutine coscatter_layout_boxes_tables(shape, firsts, lasts, layout, periodic, components, order, stat, counts, gaps)
    NAMES
    integer, intent(in), target :: SHAPED(shape,(:)), SHAPED(firsts,(:, :)), SHAPED(lasts,(:, :))
    type(coscatter_layout), intent(out) :: layout
    logical, intent(in), optional, target :: SHAPED(periodic,(:))
    integer, intent(in), optional :: components, order
    integer, intent(out), optional :: stat
    integer, intent(in), optional, target :: SHAPED(counts,(:))
    logical, intent(in), optional :: gaps
#ifdef BODIES
    integer, allocatable :: owned(:)
    if (present(counts)) owned = numbers(counts)
    call layout_boxes(shape_of(shape, periodic), table(firsts), table(lasts), layout, flags(periodic), components, order, &
                      stat, owned, gaps)
#endif
  end subroutine
END_GENERIC

GENERIC(coscatter_layout_box)
  subroutine coscatter_layout_box_rows(layout, rank, first, last, stat)
    NAMES
    type(coscatter_layout), intent(in) :: layout
    integer, intent(in) :: rank
    integer, intent(inout), target :: SHAPED(first,(:)), SHAPED(last,(:))
    integer, intent(out), optional :: stat
#ifdef BODIES
    integer :: from(size(first)), to(size(last))
    type(coscatter_layout) :: asked
    ! Arrays that are lost get the refusal of a handle that is no layout.
    if (.not. (is_lost(first, storage_size(0)) .or. is_lost(last, storage_size(0)))) asked = layout
    call layout_box(asked, rank, from, to, stat)
    call give_numbers(from, first)
    call give_numbers(to, last)
#endif
  end subroutine
END_GENERIC

GENERIC(coscatter_halo_new)
  subroutine coscatter_halo_new_rows(world, layout, ghosts, halo, periodic, stat)
    NAMES
    type(coscatter_world), intent(in) :: world
    type(coscatter_layout), intent(in) :: layout
    integer, intent(in), target :: SHAPED(ghosts,(:))
    type(coscatter_halo), intent(out) :: halo
    logical, intent(in), optional, target :: SHAPED(periodic,(:))
    integer, intent(out), optional :: stat
#ifdef BODIES
    call finish(halo_new(world, layout, shape_of(ghosts, periodic), flags(periodic), halo), stat)
#endif
  end subroutine
END_GENERIC
