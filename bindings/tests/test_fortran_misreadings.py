"""Arrays that gfortran describes wrongly: what the library refuses, and what is wrong before any library is called."""

import re

import pytest
from tools import PROGRAMS, build, launch, need, run

MISREAD = PROGRAMS / "misread.F90"


def need_misreading_compiler():
    need("gfortran")
    if not run("gfortran", "-dumpversion").startswith("12"):
        pytest.skip("what is misread depends on the version")


@pytest.fixture(scope="module")
def unlimited():
    return launch(1, build("gfortran", PROGRAMS / "unlimited.f90"))


def test_unlimited_polymorphic_items_keep_their_size_or_are_refused(unlimited):
    assert "WRONG" not in unlimited
    assert "restoring wide items: right" in unlimited
    assert "a section within type is: right" in unlimited


@pytest.mark.xfail(raises=AssertionError, reason="it is described just as a pointer to a component is")
def test_known_issue_a_whole_array_is_saved_within_type_is(unlimited):
    assert "a whole array within type is: right" in unlimited


@pytest.mark.parametrize("form", ["control", *re.findall(r"defined\((\w+)\)", MISREAD.read_text())])
def test_a_program_without_the_library_gets_the_wrong_items_too(form, tmp_path):
    need_misreading_compiler()
    run("gfortran", "-w", f"-D{form}", f"-J{tmp_path}", MISREAD, "-o", tmp_path / "misread")
    assert set(run(tmp_path / "misread").split()) == {"right" if form == "control" else "WRONG"}


@pytest.mark.xfail(strict=True, raises=ArithmeticError, reason="gfortran passes names(1:2) for names(2:3)")
def test_known_issue_a_section_of_texts_of_deferred_length_is_saved_rightly_or_refused(tmp_path):
    need_misreading_compiler()
    (source := tmp_path / "texts.f90").write_text("""
        use coscatter
        type(coscatter_world) :: world
        type(coscatter_saved) :: saved
        character(:), allocatable, save :: names(:)
        character(3) :: found(2)
        integer :: stat
        names = ['one', 'two', 'six']
        call coscatter_join(world)
        call coscatter_checkpoint(world, [integer(8) ::], names(2:3), stat=stat)
        call coscatter_last_checkpoint(world, saved)
        if (stat == 0) call coscatter_restore(world, saved, 1_8, found)
        if (stat == 0 .and. any(found /= ['two', 'six'])) print *, 'WRONG'
        call coscatter_close(world)
        end
    """)
    if "WRONG" in (said := launch(1, build("gfortran", source, options=("-w",)))):
        raise ArithmeticError(said)
