"""Every Fortran procedure with every kind of array, in each place, for several cells, one and none.

A generated program makes each call with plain arrays, and then with one array held in another way.
"""

import re

import pytest
from tools import build, launch, need, run

# The call, whose arrays are in braces, and what must come of it.
PROCEDURES = {
    "scatter": ("scatter(world, grid, COSCATTER_SUM, {cells}, {values}, made, stat=stat)", "sums()"),
    "begin": (
        "begin(world, grid, COSCATTER_SUM, {cells}, {values}, round, stat=stat)\n"
        "if (stat == 0) call coscatter_wait(round, made, stat=stat)",
        "sums()",
    ),
    "chunk_add": ("chunk_add(out, {cells}, {values}, stat)", "sums()"),
    "pattern_new": (
        "pattern_new(world, grid, {cells}, other)\n"
        "call coscatter_pattern_scatter(other, COSCATTER_SUM, values, made, stat=stat)",
        "sums()",
    ),
    "pattern_scatter": ("pattern_scatter(mesh, COSCATTER_SUM, {values}, made, stat=stat)", "sums()"),
    "gather": ("gather(world, grid, {part}, {cells}, {room}, stat=stat)", "[room]"),
    "pattern_gather": ("pattern_gather(mesh, {part}, {room}, stat=stat)", "[room]"),
    "read": ("read(kept, {cells}, {room}, stat)", "[room]"),
    "merge_into": ("merge_into(kept, {field}, stat)", "[field]"),
}
OUTPUTS = {"room", "field"}
# Each layout, and the shapes of the indices, of their values and of a block.
LAYOUTS = {
    "row": ("layout_blocks(world, 3*world%size, grid, components=2)", ["n"], ["2", "n"], ["2", "3"]),
    "grid": ("layout_even_grid([3, 2*world%size], [1, world%size], grid)", ["2", "n"], ["n"], ["3", "2"]),
}


def kinds(shape, is_output):
    """By name: where the items are held, what is passed, and how it gets to the call."""
    every = ", ".join(":" * len(shape))
    strided, component = f"wide(2, {every})", "structures%item"
    ways = {
        "strided": (strided, strided, None),
        "reversed": 2 * (f"same({', '.join(f'{extent}:1:-1' for extent in shape)})",) + (None,),
        "negative_bounds": ("below", "below", None),
        "component": (component, component, None),
        "pointer_to_component": (component, "name", "pointer"),
        "pointer_with_strides": (strided, "name", "pointer"),
        "associated_section": (strided, "name", "associate"),
        "associated_component": (component, "name", "associate"),
        "assumed_shape": (strided, "name", "shape"),
        "selected_rank": (strided, "name", "rank"),
        "assumed_size": ("same", "name", "*"),
        "assumed_size_from_0": ("same", "name", "0:*"),
    }
    if not is_output:
        ways["expression"] = (strided, f"{strided} + 0", None)
        ways["vector_subscript"] = ("same", f"same({':, ' * (len(shape) - 1)}[(i, i=1, {shape[-1]})])", None)
        ways["function_that_points_to_component"] = (component, "name()", "function")
    if len(shape) == 2:
        ways["wrong_way"] = ("turned", "turned", None)
        if not is_output:
            ways["transposed"] = ("turned", "transpose(turned)", None)
            ways["transposed_expression"] = ("turned", "transpose(turned) + 0", None)
            ways["transposed_component"] = ("across%item", "transpose(across%item)", None)
            ways["transposed_component_twice"] = (component, f"transpose(transpose({component}))", None)
            ways["transposed_component_in_brackets"] = ("across%item", "(transpose(across%item))", None)
            ways["transposed_pointer_to_component"] = ("across%item", "transpose(name)", "pointer")
            ways["transposed_associated_component"] = ("across%item", "transpose(name)", "associate")
    return ways


def case(label, call, array, shape, held, passed, way):
    """A subroutine that can also be a callback. It stops the program if anything around the items has changed."""
    number, every = "integer" if array == "cells" else "real(8)", ", ".join(":" * len(shape))
    call = "call coscatter_" + re.sub(r"{(\w+)}", lambda it: passed if it[1] == array else it[1], call)
    turn = "transpose" if held in ("turned", "across%item") else ""
    dummy, use = {
        None: ("", call),
        "function": ("", call),
        "associate": ("", f"associate (name => {held})\n{call}\nend associate"),
        "pointer": (f"pointer :: name({every})", f"view => {held}\ncall inner(view)"),
        "shape": (f"target :: name({every})", f"call inner({held})"),
        "rank": ("target :: name(..)", f"call inner({held})"),
    }.get(way) or (f"target :: name({', '.join([*shape[:-1], way])})", f"call inner({held})")
    if way == "rank":
        call = f"select rank (name)\nrank ({len(shape)})\n{call}\nend select"
    inner = f"contains\nsubroutine inner(name)\n{number}, {dummy}\n{call}\nend subroutine" if dummy else ""
    if way == "function":
        inner = f"contains\nfunction name()\n{number}, pointer :: name({every})\nname => {held}\nend function"
    return f"""
        subroutine {label}(first, last, out, stat)
          integer(8), intent(in) :: first, last
          type(coscatter_chunk), intent(in) :: out
          integer, intent(inout) :: stat
          type structure
            {number} :: before, item, after
          end type
          type(structure), target :: structures({", ".join(shape)}), across({", ".join(shape[::-1])})
          {number}, target :: wide(3, {", ".join(shape)}), same({", ".join(shape)}), turned({", ".join(shape[::-1])})
          {number}, target :: below({", ".join(f"-{extent}:-1" for extent in shape)})
          {number}, pointer :: view({every})
          integer :: i
          structures = structure(1, 1, 1)
          across = structure(1, 1, 1)
          wide = 1
          {held} = {turn}({array})
          {use}
          {array} = {turn}({held})
          if (any(structures%before /= 1) .or. any(structures%after /= 1)) error stop '{label} spoilt a structure'
          if (any(wide(1::2, {every}) /= 1)) error stop '{label} spoilt a neighbour'
        {inner}
        end subroutine"""


def program(layout, cases):
    make, cells, values, block = LAYOUTS[layout]
    shapes = dict(cells=cells, values=values, room=values, part=block, field=block)
    declared = lambda name: f"{name}({', '.join(':' * len(shapes[name]))})"
    routines, steps = [], []
    for nth, (procedure, array, kind) in enumerate(cases):
        (call, answer), label = PROCEDURES[procedure], f"case_{nth}"
        ways = {"plain": ("same", "same", None), **kinds(shapes[array], array in OUTPUTS)}
        routines.append(case(label, call, array, shapes[array], *ways[kind]))
        invoke = f"{label}(1_8, 1_8, no_chunk, status)"
        if procedure == "chunk_add":
            invoke = f"coscatter_scatter_from(world, grid, COSCATTER_SUM, COSCATTER_F64, 1, {label}, made, stat=status)"
        steps.append(f"""
            room = -7; field = part; status = 0
            call {invoke}
            {f"due = {answer}" if kind == "plain" else ""}
            verdict = 'refused'
            if (status == 0) verdict = merge('right', 'WRONG', all({answer} == due))
            print '(a, i0, 1x, a)', '{procedure} {array} {kind} ', n, trim(verdict)""")
    return f"""
        module cases
          use coscatter
          implicit none
          type(coscatter_world) :: world
          type(coscatter_layout) :: grid
          type(coscatter_result) :: made, kept
          type(coscatter_pending) :: round
          type(coscatter_pattern) :: mesh, other
          integer, allocatable, target :: {declared("cells")}
          real(8), allocatable, target :: {", ".join(map(declared, ["values", "room", "part", "field"]))}
          integer :: n
        contains
          function sums()
            real(8) :: sums(6)
            real(8), pointer :: row(:)
            call coscatter_local(made, row)
            sums = row
          end function
          {"".join(routines)}
        end module

        program arguments
          use cases
          implicit none
          type(coscatter_chunk) :: no_chunk
          real(8), allocatable :: due(:)
          character(7) :: verdict
          integer :: status, i
          character :: count
          call get_command_argument(1, count)
          read (count, *) n
          call coscatter_join(world)
          call coscatter_{make}
          cells = reshape([3, 2, 1, 4, 2, 3, 2, 1, 1, 3], [{", ".join(cells)}])
          values = reshape([(10d0**i, i=1, 10)], [{", ".join(values)}])
          part = reshape([(i + 0.5d0 + 6*world%rank, i=1, 6)], [{", ".join(block)}])
          room = values
          call coscatter_scatter(world, grid, COSCATTER_SUM, cells, values, kept)
          call coscatter_pattern_new(world, grid, cells, mesh)
          {"".join(steps).replace("room = -7;", "call keep(); room = -7;")}
          call coscatter_close(world)
        contains
          subroutine keep()
            call coscatter_free(kept)
            call coscatter_scatter(world, grid, COSCATTER_SUM, cells, values, kept)
          end subroutine
        end program
    """


def all_cases(layout):
    _, cells, values, block = LAYOUTS[layout]
    shapes = dict(cells=cells, values=values, room=values, part=block, field=block)
    for procedure, (call, _) in PROCEDURES.items():
        for array in re.findall(r"{(\w+)}", call):
            for kind in ["plain", *kinds(shapes[array], array in OUTPUTS)]:
                yield procedure, array, kind


def compiles(procedure, array, kind):
    if procedure == "begin" and (kind in ("expression", "vector_subscript") or kind.startswith("transposed")):
        return False
    return "assumed_size" not in kind or not (procedure == "begin" or array == "cells")


def verdicts(procedure, array, kind, n):
    """Those that are allowed."""
    if n == 0 and array not in ("part", "field"):
        return {"right"}
    if kind == "wrong_way" and n == 1 and array in ("values", "room"):  # Its items lie in the same order.
        return {"refused", "right"}
    if kind in ("wrong_way", "transposed_component", "transposed_component_twice") or "assumed_size" in kind:
        return {"refused"}
    if procedure == "begin" and kind not in ("plain", "negative_bounds"):
        return {"refused"} if n > 1 else {"refused", "right"}
    return {"right"}


@pytest.mark.parametrize("layout", LAYOUTS)
def test_every_procedure_reads_every_kind_of_array_rightly_or_refuses_it(layout, tmp_path):
    cases, source = [it for it in all_cases(layout) if compiles(*it)], tmp_path / f"{layout}.f90"
    source.write_text(program(layout, cases))
    built = build("gfortran", source, options=("-w", "-ffree-line-length-none"))
    for n in 5, 1, 0:
        said = launch(2, "env", "COSCATTER_DURABILITY=bare", built, n)
        found = re.findall(r"(\w+) (\w+) (\w+) \d (right|WRONG|refused)", said)
        assert len(found) == 2 * len(cases), said
        assert {it for it in found if it[3] not in verdicts(*it[:3], n)} == set(), f"for {n} cells"


def test_the_compiler_refuses_what_no_call_could_judge(tmp_path, prefix):
    need("gfortran")
    source = tmp_path / "refused.f90"
    for refused in (it for it in all_cases("grid") if not compiles(*it)):
        source.write_text(program("grid", [refused]))
        flags = "-fsyntax-only", "-ffree-line-length-none", f"-I{prefix}/include", f"-J{tmp_path}"
        assert "no specific subroutine" in run("gfortran", *flags, source, succeeds=False), refused


def test_the_boxes_of_a_layout_are_read_rightly_or_refused(tmp_path):
    source = tmp_path / "boxes.f90"
    source.write_text("""
        program boxes
          use coscatter
          implicit none
          type corner
            integer :: other, at
          end type
          type(corner) :: corners(2, 1)
          type(coscatter_layout) :: grid
          integer :: lasts(1, 2) = 4, wide(2, 2), stat, first(1), last(1)
          ! Rank 0 owns all four cells. By the numbers that lie between the right ones, rank 1 would.
          corners(:, 1) = [corner(5, 1), corner(1, 5)]
          wide = reshape([5, 1, 1, 5], [2, 2])
          call coscatter_layout_boxes([4], transpose(corners%at), lasts, grid, stat=stat); call show()
          call coscatter_layout_boxes([4], (transpose(corners%at)), lasts, grid, stat=stat); call show()
          associate (name => wide(2:2, :))
            call coscatter_layout_boxes([4], name, lasts, grid, stat=stat); call show()
          end associate
          call coscatter_layout_boxes([4], [1, 5], lasts, grid, stat=stat); call show()
          call coscatter_layout_boxes([4], [1, 5], [4, 4], grid, stat=stat); call show()
        contains
          subroutine show()
            if (stat /= 0) print '(a)', 'refused'
            if (stat /= 0) return
            call coscatter_layout_box(grid, 0, first, last)
            print '(i0, a, i0)', first, '-', last
          end subroutine
        end program
    """)
    assert run(build("gfortran", source)).split() == ["refused", "1-4", "1-4", "refused", "refused"]


@pytest.mark.xfail(strict=True, reason="gfortran 12 loses the stride in the caller's own code")
def test_known_issue_an_associate_name_of_a_pointer_dummy_to_a_component_is_read_rightly(tmp_path):
    need("gfortran")
    if not run("gfortran", "-dumpversion").startswith("12"):
        pytest.skip("only gfortran 12 is known to do so")
    source = tmp_path / "name.f90"
    source.write_text(
        program("row", [("scatter", "values", "plain"), ("scatter", "values", "pointer_to_component")]).replace(
            "call coscatter_scatter(world, grid, COSCATTER_SUM, cells, name, made, stat=stat)",
            "associate (its => name)\n"
            "call coscatter_scatter(world, grid, COSCATTER_SUM, cells, its, made, stat=stat)\n"
            "end associate",
        )
    )
    assert "WRONG" not in launch(2, build("gfortran", source, options=("-w", "-ffree-line-length-none")), 5)


@pytest.mark.xfail(strict=True, reason="gfortran 12 loses the component in the caller's own code")
def test_known_issue_an_associate_name_of_a_transposed_component_is_read_rightly_or_refused(tmp_path):
    need("gfortran")
    if not run("gfortran", "-dumpversion").startswith("12"):
        pytest.skip("only gfortran 12 is known to do so")
    source = tmp_path / "name.f90"
    source.write_text(
        program("row", [("scatter", "values", "plain"), ("scatter", "values", "transposed_component")]).replace(
            "call coscatter_scatter(world, grid, COSCATTER_SUM, cells, transpose(across%item), made, stat=stat)",
            "associate (its => transpose(across%item))\n"
            "call coscatter_scatter(world, grid, COSCATTER_SUM, cells, its, made, stat=stat)\n"
            "end associate",
        )
    )
    assert "WRONG" not in launch(2, build("gfortran", source, options=("-w", "-ffree-line-length-none")), 5)
