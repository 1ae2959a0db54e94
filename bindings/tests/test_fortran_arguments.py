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
    rest = ":, " * (len(shape) - 1) + "2:"
    strided, component = f"wide(2, {every})", "structures%item"
    ways = {
        "strided": (strided, strided, None),
        "reversed": 2 * (f"same({', '.join(f'{extent}:1:-1' for extent in shape)})",) + (None,),
        "negative_bounds": ("below", "below", None),
        "component": (component, component, None),
        "pointer_to_component": (component, "name", "pointer"),
        "section_of_pointer_to_component": (f"longer({rest})%item", f"name({rest})", "longer"),
        "pointer_with_strides": (strided, "name", "pointer"),
        "associated_section": (strided, "name", "associate"),
        "associated_component": (component, "name", "associate"),
        "associated_pointer_to_component": (component, "its", "associate pointer"),
        "assumed_shape": (strided, "name", "shape"),
        "selected_rank": (strided, "name", "rank"),
        "assumed_size": ("same", "name", "*"),
        "assumed_size_from_0": ("same", "name", "0:*"),
    }
    if not is_output:
        ways["expression"] = (strided, f"{strided} + 0", None)
        ways["vector_subscript"] = ("same", f"same({':, ' * (len(shape) - 1)}[(i, i=1, {shape[-1]})])", None)
        ways["pointer_to_component_in_brackets"] = (component, "(name)", "pointer")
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
            ways["transposed_component_associated"] = ("across%item", "name", "associate transpose")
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
        "associate transpose": ("", f"associate (name => transpose({held}))\n{call}\nend associate"),
        "associate pointer": (f"pointer :: name({every})", f"view => {held}\ncall inner(view)"),
        "longer": (f"pointer :: name({every})", "view => longer%item\ncall inner(view)"),
        "pointer": (f"pointer :: name({every})", f"view => {held}\ncall inner(view)"),
        "shape": (f"target :: name({every})", f"call inner({held})"),
        "rank": ("target :: name(..)", f"call inner({held})"),
    }.get(way) or (f"target :: name({', '.join([*shape[:-1], way])})", f"call inner({held})")
    if way == "associate pointer":
        call = f"associate (its => name)\n{call}\nend associate"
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
          type(structure), target :: longer({", ".join(shape)} + 1)
          {number}, target :: wide(3, {", ".join(shape)}), same({", ".join(shape)}), turned({", ".join(shape[::-1])})
          {number}, target :: below({", ".join(f"-{extent}:-1" for extent in shape)})
          {number}, pointer :: view({every})
          integer :: i
          structures = structure(1, 1, 1)
          across = structure(1, 1, 1)
          longer = structure(1, 1, 1)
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


NO_TARGETS = {"expression", "vector_subscript", "pointer_to_component_in_brackets"}
# gfortran describes these just as it does others whose address is wrong: see test_fortran_descriptors.py.
IN_DOUBT = {
    "transposed_component",
    "transposed_component_twice",
    "transposed_component_associated",
    "pointer_to_component",
    "section_of_pointer_to_component",
    "associated_pointer_to_component",
    "function_that_points_to_component",
}
# So it does these, unless it makes a copy.
COPIED_OR_IN_DOUBT = {"transposed_pointer_to_component", "transposed_associated_component"}


def compiles(procedure, array, kind):
    if procedure == "begin" and (kind in NO_TARGETS or kind.startswith("transposed")):
        return False
    return "assumed_size" not in kind


def verdicts(procedure, array, kind, n):
    """Those that are allowed."""
    if n == 0 and array not in ("part", "field"):
        return {"right"}
    if kind == "wrong_way" and n == 1 and array in ("values", "room"):  # Its items lie in the same order.
        return {"refused", "right"}
    if kind in COPIED_OR_IN_DOUBT:
        return {"refused", "right"}
    if kind == "wrong_way" or kind in IN_DOUBT:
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
    # Each case has one call with that array, so each must give one error.
    refused = [it for it in all_cases("grid") if not compiles(*it)]
    source.write_text(program("grid", refused))
    flags = "-fsyntax-only", "-ffree-line-length-none", "-fmax-errors=0", f"-I{prefix}/include", f"-J{tmp_path}"
    said = run("gfortran", *flags, source, succeeds=False)
    named = re.findall(r"no specific subroutine for the generic .coscatter_(\w+)", said)
    assert sorted(named) == sorted(procedure for procedure, _, _ in refused)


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
          associate (name => transpose(corners%at))
            call coscatter_layout_boxes([4], name, lasts, grid, stat=stat); call show()
          end associate
        contains
          subroutine show()
            if (stat /= 0) print '(a)', 'refused'
            if (stat /= 0) return
            call coscatter_layout_box(grid, 0, first, last)
            print '(i0, a, i0)', first, '-', last
          end subroutine
        end program
    """)
    assert run(build("gfortran", source)).split() == ["refused", "1-4", "1-4", "refused"]


def test_the_compiler_refuses_boxes_that_are_no_table(tmp_path, prefix):
    need("gfortran")
    source = tmp_path / "refused.f90"
    for tables in "[1, 5], lasts", "[1, 5], [4, 4]":
        call = f"call coscatter_layout_boxes([4], {tables}, grid)"
        source.write_text(f"use coscatter\ntype(coscatter_layout) :: grid\ninteger :: lasts(1, 2)\n{call}\nend")
        assert "no specific" in run("gfortran", "-fsyntax-only", f"-I{prefix}/include", source, succeeds=False)


def test_the_rows_of_a_layout_are_read_rightly_or_refused(tmp_path):
    source = tmp_path / "rows.f90"
    source.write_text("""
        program rows
          use coscatter
          implicit none
          type axis
            integer :: cells, other, parts, last
            logical :: wraps
            integer(8) :: start, after
          end type
          type(axis), target :: axes(2) = [axis(4, 9, 1, 0, .true., 1, 3), axis(6, 9, 2, 0, .true., 8, 3)]
          type(coscatter_layout) :: grid
          integer :: stat, first(2), last(2), wide(2, 2) = reshape([4, 9, 6, 9], [2, 2])
          call coscatter_layout_even_grid(axes%cells, axes%parts, grid, axes%wraps, stat=stat); call show()
          call coscatter_layout_box(grid, 0, first, axes%last)
          print '(i0, a, i0)', axes(1)%last, '-', axes(2)%last
          associate (name => wide(1, :))
            call coscatter_layout_even_grid(name, [1, 2], grid, stat=stat); call show()
          end associate
          call through(axes%cells, axes%parts, axes%wraps, axes%start)
        contains
          subroutine through(cells, parts, wraps, starts)
            integer, pointer, intent(in) :: cells(:), parts(:)
            logical, pointer, intent(in) :: wraps(:)
            integer(8), pointer, intent(in) :: starts(:)
            call coscatter_layout_box(grid, 0, first, cells, stat); call show()
            call coscatter_layout_even_grid(cells, [1, 2], grid, stat=stat); call show()
            call coscatter_layout_even_grid([4, 6], parts, grid, stat=stat); call show()
            call coscatter_layout_even_grid([4, 6], [1, 2], grid, wraps, stat=stat); call show()
            call coscatter_layout_ranges(starts, grid, stat=stat); call show()
          end subroutine
          subroutine show()
            if (stat /= 0) print '(a)', 'refused'
            if (stat /= 0) return
            call coscatter_layout_box(grid, 0, first, last)
            print '(i0, a, i0)', last(1), '-', last(2)
          end subroutine
        end program
    """)
    assert run(build("gfortran", source, options=("-w", "-fcheck=no-array-temps"))).split() == 3 * ["4-3"] + 5 * ["refused"]


def named(kind, passed, name):
    """What a scatter makes of values that are passed as `its`, which stands for `name`."""
    scatter = "call coscatter_scatter(world, grid, COSCATTER_SUM, cells, {}, made, stat=stat)".format
    return program("row", [("scatter", "values", "plain"), ("scatter", "values", kind)]).replace(
        scatter(name), f"associate (its => {name})\n{scatter(passed)}\nend associate"
    )


@pytest.mark.parametrize(
    "kind, name", [("pointer_to_component", "name"), ("transposed_component", "transpose(across%item)")]
)
def test_an_associate_name_of_a_pointer_dummy_or_a_transposed_component_is_read_rightly_or_refused(kind, name, tmp_path):
    source = tmp_path / f"{kind}.f90"
    source.write_text(named(kind, "its", name))
    assert "WRONG" not in launch(2, build("gfortran", source, options=("-w", "-ffree-line-length-none")), 5)


@pytest.mark.xfail(strict=True, reason="gfortran 12 loses the component in the caller's own code")
def test_known_issue_a_section_of_an_associate_name_of_a_pointer_to_a_component_is_read_rightly_or_refused(tmp_path):
    need("gfortran")
    if not run("gfortran", "-dumpversion").startswith("12"):
        pytest.skip("only gfortran 12 is known to do so")
    source = tmp_path / "name.f90"
    source.write_text(named("pointer_to_component", "its(:, 1:n)", "name"))
    assert "WRONG" not in launch(2, build("gfortran", source, options=("-w", "-ffree-line-length-none")), 5)
