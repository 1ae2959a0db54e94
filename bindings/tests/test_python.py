"""The Python package, as pip installed it. Most cases are in programs/contract.py."""

import sys

import pytest
from tools import DEPOSIT, PROGRAMS, launch, run

import coscatter

CONTRACT = [sys.executable, PROGRAMS / "contract.py"]


@pytest.mark.parametrize("ranks", [1, 4])
@pytest.mark.parametrize(
    "case",
    [
        "operations_agree_with_numpy",
        "float_sums_are_those_of_fsum",
        "ranges_components_fill_tag_and_first_index_hold",
        "touched_cells_are_walked_and_merged",
        "a_huge_array_has_no_dense_block",
        "awkward_arrays_are_read_rightly",
        "bad_arguments_on_one_rank_fail_the_round_on_all",
        "arrays_go_in_and_out_without_a_copy",
        "writing_to_a_result_changes_nothing_that_is_read",
        "a_child_keeps_its_results_while_the_parent_goes_on",
        "the_rounding_mode_changes_no_bit",
        "arrays_are_read_only_while_a_round_has_them",
        "writing_by_another_view_crashes_no_rank",
        "open_rounds_cancel_expire_and_reopen",
    ],
)
def test_python(case, ranks):
    output = run(*CONTRACT, case) if ranks == 1 else launch(ranks, *CONTRACT, case)
    assert output.count("passed") == ranks


@pytest.mark.parametrize("case", ["doubt_ends", "ctrl_c_ends_a_wait_during_which_other_threads_run"])
def test_giving_up(case):
    assert launch(3, *CONTRACT, case).count("passed") == 3


@pytest.mark.parametrize(
    "case", ["large_blocks_share_their_pages_with_local", "many_held_results_keep_their_values_and_few_descriptors"]
)
def test_the_cost_of_local(case):
    assert "passed" in run(*CONTRACT, case)


@pytest.mark.parametrize(
    "case, ranks",
    [
        ("a_callback_is_refused_every_call_that_waits", 2),
        ("a_call_that_is_refused_keeps_its_deadline", 2),
        ("every_thread_that_waits_gets_the_outcome", 1),
        ("a_rank_leaves_after_ctrl_c_in_outcome", 3),
        ("a_rank_leaves_though_another_thread_is_in_a_call", 3),
        ("bad_input_behind_an_interruption_is_given_by_the_next_call", 2),
        ("a_failure_behind_an_interruption_is_given_by_the_next_call", 2),
    ],
)
def test_waits(case, ranks, tmp_path):
    assert launch(ranks, sys.executable, PROGRAMS / "waits.py", case, tmp_path).count("passed") == ranks


def test_a_child_is_refused_a_round_that_a_thread_waits_for():
    assert launch(2, *CONTRACT, "a_child_is_refused_a_round_that_a_thread_waits_for").count("passed") == 2


def test_a_killed_rank_is_named_and_resumes_from_what_committed_last():
    assert launch(3, *CONTRACT, "a_killed_rank_resumes", options=["--max-restarts", 1]).count("passed") == 3


def test_a_killed_rank_is_restarted_though_its_worker_lives_on():
    output = launch(3, *CONTRACT, "a_killed_rank_with_a_worker_resumes", options=["--max-restarts", 1])
    assert output.count("passed") == 3


def test_ctrl_c_ends_a_join_that_waits_for_a_missing_rank():
    script = """if True:
        import coscatter, signal
        signal.signal(signal.SIGALRM, signal.default_int_handler)
        signal.alarm(1)
        coscatter.join(rank=0, size=2, job="any", key="secret", seeds="127.0.0.1:19999", durability="bare")
    """
    assert "KeyboardInterrupt" in run(sys.executable, "-c", script, succeeds=False)


def test_an_exception_leaves_the_world_without_a_collective():
    with pytest.raises(ZeroDivisionError), coscatter.join(durability="bare") as world:
        1 / 0
    with pytest.raises(coscatter.UsageError, match="leave"):
        world.close()


def test_a_misspelt_setting_is_an_error():
    with pytest.raises(coscatter.ConfigError, match="COSCATTER_BUDGET"):
        coscatter.join(budgte="1GiB")


def test_a_setting_of_none_is_not_taken_for_a_name(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    coscatter.join(store=None, record=None).close()
    assert not list(tmp_path.iterdir())


def test_a_store_belongs_to_its_job_and_any_script_resumes_it_with_the_id(tmp_path):
    first, second = tmp_path / "first.py", tmp_path / "second.py"
    for script in first, second:
        script.write_text(f"""if True:
            import coscatter
            with coscatter.join(store={str(tmp_path)!r}) as world:
                world.scatter(coscatter.Layout.blocks(1, 1), "sum", [0], [1])
                print(world.job)
        """)
    [job] = run(sys.executable, first).split()
    for script in first, second:
        assert f"set COSCATTER_JOB={job}." in run(sys.executable, script, succeeds=False)
    assert "from round 1" in run("env", f"COSCATTER_JOB={job}", sys.executable, second)


def test_the_stubs_match_the_module_and_the_example():
    run(sys.executable, "-m", "mypy.stubtest", "coscatter")
    run(sys.executable, "-m", "mypy", "--strict", DEPOSIT / "deposit.py")


def test_a_refusal_is_a_round_whatever_its_reason():
    script = """if True:
        import coscatter, pytest
        class Mute:
            def __str__(self):
                raise ValueError("no words")
        reasons = {"no particles": OSError("no particles"), "bad name": "bad name \\udcff", "no words": Mute(), "None": None}
        with coscatter.join(durability="bare", deadline="60s") as world:
            scatter = lambda: world.scatter(coscatter.Layout.blocks(2, 2), "sum", [0], [1.0])
            for text, why in reasons.items():
                with pytest.raises(coscatter.RoundFailed, match=text):
                    world.refuse(why) if world.rank else scatter()
            assert scatter().round == 5
    """
    launch(2, sys.executable, "-c", script)


def test_a_store_may_be_any_path_and_one_that_is_no_text_is_refused(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    folder = type("Folder", (), dict(__fspath__=lambda _: "store"))
    job = coscatter.new_job(folder())
    for rounds, store in enumerate([folder(), folder(), b"store", "store"], 1):
        with coscatter.join(store=store, job=job) as world:
            assert world.scatter(coscatter.Layout.blocks(1, 1), "sum", [0], [1]).round >= rounds
        assert [it.name for it in tmp_path.iterdir()] == ["store"]
    with pytest.raises(coscatter.UsageError, match="store cannot be read as text"):
        coscatter.join(store="store\udcff").close()
