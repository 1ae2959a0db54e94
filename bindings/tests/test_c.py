"""The C interface. The cases themselves are in programs/contract.c."""

import re

import pytest
from tools import PROGRAMS, build, launch, need, run


def contract():
    return build("cc", PROGRAMS / "contract.c")


@pytest.mark.parametrize("ranks", [1, 4])
@pytest.mark.parametrize(
    "case",
    [
        "every_operation_type_and_index_gives_the_right_cells",
        "ranges_components_fill_tag_and_first_index_hold",
        "touched_cells_are_walked_and_merged",
        "a_huge_array_has_no_dense_block",
        "open_rounds_commit_in_order_and_old_ones_expire",
        "a_begin_with_bad_arguments_is_an_open_round_that_cancels_the_next",
        "bad_arguments_on_one_rank_fail_the_round_on_all",
        "null_and_nonsense_get_errors",
        "statistics_count_the_writes",
        "no_signal_handler_or_mask_changes",
        "a_forked_child_is_refused",
        "the_outcome_of_a_close_is_no_commit",
    ],
)
def test_c(case, ranks):
    assert launch(ranks, contract(), case).count("passed") == ranks


def test_a_rank_in_doubt_later_hears_the_same_outcome_as_the_others():
    assert launch(3, contract(), "doubt_ends").count("passed") == 3


def test_a_killed_rank_is_named_and_resumes_from_what_committed_last():
    assert launch(3, contract(), "a_killed_rank_resumes", options=["--max-restarts", 1]).count("passed") == 3


def test_no_call_is_a_cancellation_point():
    assert launch(2, build("cc", PROGRAMS / "cancelled.c", options=("-pthread",))).count("passed") == 2


def test_the_library_exports_just_what_the_header_declares_and_links_no_mpi(prefix):
    declared = re.findall(r"^\w[\w *]*\b(coscatter_\w+)\(", (prefix / "include/coscatter.h").read_text(), re.M)
    library = prefix / "lib/libcoscatter.so"
    exported = run("nm", "--dynamic", "--defined-only", "--format=just-symbols", library).split()
    assert sorted(exported) == sorted(declared)
    assert "mpi" not in run("ldd", library).lower()


def test_the_last_failure_is_known_in_an_atexit_handler():
    assert run(build("cc", PROGRAMS / "at_exit.c")).split() == ["passed"] * 2


@pytest.mark.parametrize("standard", ["c++11", "c++20"])
@pytest.mark.parametrize(
    "kind, compiles",
    [("std::vector<double>", True), ("std::array<double, 3>", True), ("Strided", False), ("Iterable", False)],
)
def test_cpp_takes_no_array_that_may_have_strides(standard, kind, compiles, tmp_path, prefix):
    need("c++")
    source = tmp_path / "view.cpp"
    source.write_text(f"""
        #include <array>
        #include <coscatter.h>
        #include <deque>
        #include <vector>
        struct Strided {{ const double *data() const; size_t size() const; size_t stride; }};
        struct Iterable : Strided {{ std::deque<double>::iterator begin() const; }};
        coscatter_array of(const {kind} &all) {{ return coscatter_array_of(all); }}""")
    said = run("c++", f"-std={standard}", "-fsyntax-only", f"-I{prefix}/include", source, succeeds=compiles)
    assert ("may have strides" in said) != compiles
