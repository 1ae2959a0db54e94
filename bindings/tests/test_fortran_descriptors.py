"""Why no binding can mend some of gfortran 12's arguments: a procedure gets just what it gets from a valid call.

Each program makes a call that the compiler gets wrong, and then a valid one that means other numbers. The callee,
programs/descriptors.c, prints the descriptor and the items of both, for every way in which its dummy can be declared.
"""

import itertools
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
from tools import PROGRAMS, need, run

# By name: the statement, whose `p` is a pointer dummy, and the twin that it is given beside a pointer to a component.
TWINS = {
    "dummy_for_a_pointer": ("call pass_on(p)", "plain"),
    "dummy_for_a_function": ("call pass_on(f(p))", "plain"),
    "section_of_an_associate_name": ("associate (its => p)\ncall look(its(:, 1:3))\nend associate", "plain"),
    "expression_of_an_associate_name": ("associate (its => p)\ncall look(its + 0)\nend associate", "plain"),
    "expression_of_a_function": ("call look(f(p) + 0)", "plain"),
    "transpose_of_a_function": ("call look(transpose(f(p)))", "plain"),
    "section_of_a_name_for_a_transpose": (
        "if (is_twin) then\nassociate (its => transpose(before))\ncall look(its(1:3, :))\nend associate\n"
        "else\nassociate (its => transpose(structures%item))\ncall look(its(1:3, :))\nend associate\nend if",
        "plain",
    ),
    # The library refuses both of these, since the span shows that they point to a component.
    "section_of_a_pointer": ("call look(p(:, merge(1, 2, is_twin):merge(2, 3, is_twin)))", "shifted"),
}


def dummies():
    yield "real(8), intent(in) :: x(*)", "by_address", ""
    attributes = ["", ", target", ", contiguous", ", pointer", ", target, asynchronous"]
    for kind, attribute, shape in itertools.product(["real(8)", "type(*)", "class(*)"], attributes, ["(..)", "(:, :)"]):
        yield f"{kind}, intent(in){attribute} :: x{shape}", "by_descriptor", ""
        yield f"{kind}, intent(in){attribute} :: x{shape}", "by_c_descriptor", "bind(C)"


def program(statement, twin, dummy, callee, binding):
    return f"""
        module m
          use iso_c_binding
          implicit none
          type, bind(C) :: structure
            real(8) :: before, item, after
          end type
          type(structure), pointer :: structures(:, :), later(:, :)
          real(8), pointer :: numbers(:), before(:, :), plain(:, :), shifted(:, :), items(:, :)
          interface
            type(c_ptr) function the_memory() bind(C)
              import
            end function
            subroutine {callee}(x) {binding}
              {dummy}
            end subroutine
          end interface
        contains
          function f(p)
            real(8), pointer :: p(:, :), f(:, :)
            f => p
          end function
          subroutine pass_on(x)
            real(8), target :: x(:, :)
            call look(x)
          end subroutine
          subroutine try(p, is_twin)
            real(8), pointer :: p(:, :)
            logical :: is_twin
            {statement}
          end subroutine
        end module
        use m
        call c_f_pointer(the_memory(), numbers, [64])
        call c_f_pointer(c_loc(numbers(1)), structures, [2, 3])
        call c_f_pointer(c_loc(numbers(1)), before, [2, 3])
        call c_f_pointer(c_loc(numbers(2)), plain, [2, 3])
        call c_f_pointer(c_loc(numbers(3)), later, [2, 3])
        items => structures%item
        shifted => later%item
        call try(items, .false.)
        call try({twin}, .true.)
        end
    """.replace("call look(", f"call {callee}(")


@pytest.mark.parametrize("name", TWINS)
def test_no_declaration_tells_a_misdescribed_argument_from_a_valid_one(name, tmp_path):
    need("gfortran")
    if not run("gfortran", "-dumpversion").startswith("12"):
        pytest.skip("only gfortran 12 is known to do so")
    run("gfortran", "-c", PROGRAMS / "descriptors.c", "-o", tmp_path / "callee.o")

    def dumps(nth, dummy):
        (folder := tmp_path / str(nth)).mkdir()
        (folder / "twins.f90").write_text(program(*TWINS[name], *dummy))
        # Some declarations are illegal, and a pointer takes no expression, valid or not.
        built = subprocess.run(["gfortran", "twins.f90", "../callee.o"], cwd=folder, capture_output=True)
        return built.returncode == 0 and (dummy[0], *run(folder / "a.out").splitlines())

    with ThreadPoolExecutor(4) as pool:
        compared = [it for it in pool.map(dumps, itertools.count(), dummies()) if it]
    print(*itertools.chain(*compared), sep="\n")
    assert len(compared) >= 30
    telling = [dummy for dummy, wrong, valid in compared if wrong != valid]
    # `contiguous` has such a section copied rightly. But it has `f(p)` copied wrongly, which could then not be refused.
    assert [it for it in telling if not (name == "section_of_a_pointer" and "contiguous" in it)] == []
