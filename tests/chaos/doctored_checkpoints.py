"""Falsified records of a job with checkpoints, as in doctored.py. Each must break promise 27."""


def events(history, kind):
    return (it for process in history.processes for it in process.events[kind])


def an_item_of_another_call(history):
    next(it for it in events(history, "restore") if it.get("runs") and it["asked"] in history.rounds)["runs"][0][0] ^= 1


def a_checkpoint_that_is_forgotten(history):
    for event in events(history, "last checkpoint"):
        event["saved"] = None


def a_checkpoint_that_expires_too_soon(history):
    for event in events(history, "restore"):
        event["error"] = "Expired"


def a_pinned_round_that_expires(history):
    for event in events(history, "open"):
        event["error"] = "Expired"


DOCTORS = [
    (doctor, 27, True)
    for doctor in (
        an_item_of_another_call,
        a_checkpoint_that_is_forgotten,
        a_checkpoint_that_expires_too_soon,
        a_pinned_round_that_expires,
    )
]
