"""The Fortran arrays that a call writes to or saves, and the rows that describe a grid."""

from tools import PROGRAMS, build, launch, need, run


def passes(program, ranks=1):
    return launch(ranks, build("gfortran", PROGRAMS / program)).count("passed") == ranks


def test_a_name_for_a_pointer_to_a_component_is_saved_and_written_rightly_or_refused():
    assert passes("names.f90")


def test_a_checkpoint_takes_no_items_no_rounds_and_a_scalar():
    assert passes("few_items.f90", ranks=2)


def test_a_polymorphic_item_is_saved_whole_or_refused():
    assert passes("polymorphic.f90")


def test_the_compiler_refuses_a_checkpoint_of_an_assumed_size(tmp_path):
    need("gfortran", "pkg-config")
    source = tmp_path / "save.f90"
    flags = run("pkg-config", "--cflags", "coscatter").split()
    for items, compiles in [("items(1:3)", True), ("items", False)]:
        source.write_text(f"""subroutine save(world, items)
            use coscatter
            type(coscatter_world) :: world
            integer :: items(*)
            call coscatter_checkpoint(world, 1_8, {items})
            end subroutine""")
        run("gfortran", "-fsyntax-only", source, *flags, succeeds=compiles)


def test_no_call_writes_to_a_section_of_a_results_own_block():
    assert passes("own_block.f90")


def test_rows_that_do_not_fit_a_grids_axes_are_refused():
    assert passes("axes.f90")
