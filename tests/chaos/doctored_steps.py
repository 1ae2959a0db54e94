"""Falsified records of a job with calls within `World::step`, as in doctored.py."""

from checker.history import History
from checker.steps import Try, tries_of


def a_committed_try(history: History) -> Try:
    return next(it for it in tries_of(history) if it.got and (it.call.outcome or {}).get("gathered"))


def fail_a_step(history: History) -> Try:
    """Turns a step that committed into one that failed after its last call, and gives one rank's try of it."""
    it = a_committed_try(history)
    for call in history.rounds[it.call.outcome["round"]].hearers:
        del call.outcome["gathered"]
        call.outcome.update(error="Failed", fault="Forgotten", ranks=[], text="Forgotten")
    return it


def a_wrong_value_in_a_step(history: History) -> None:
    a_committed_try(history).got[0]["array"] ^= 1


def a_wrong_value_in_a_failed_step(history: History) -> None:
    fail_a_step(history).got[0]["array"] ^= 1


def right_values_in_a_failed_step(history: History) -> None:
    fail_a_step(history)


def values_from_calls_that_one_rank_never_made(history: History) -> None:
    for given in history.processes[0].events["given in step"]:
        given["sound"] = False


def a_committed_step_with_a_call_that_gave_nothing(history: History) -> None:
    it = a_committed_try(history)
    it.call.process.all.remove(it.got[0])


def a_step_that_fails_as_a_single_call_does(history: History) -> None:
    it = fail_a_step(history)
    it.call.process.all.append(it.call.outcome | {"is": "error in step"})


DOCTORS = [
    (a_wrong_value_in_a_step, 33, True),
    (a_wrong_value_in_a_failed_step, 33, True),
    (right_values_in_a_failed_step, 33, False),
    (values_from_calls_that_one_rank_never_made, 33, True),
    (a_committed_step_with_a_call_that_gave_nothing, 33, True),
    (a_step_that_fails_as_a_single_call_does, 33, True),
]
