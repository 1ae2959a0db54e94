"""Falsified records of a job with checkpoints, as in doctored.py."""


def events(history, kind):
    return (it for process in history.processes for it in process.events[kind])


def an_item_of_another_call(history):
    next(it for it in events(history, "restore") if it.get("runs") and it["asked"] in history.rounds)["runs"][
        0
    ][0] ^= 1


def a_checkpoint_that_is_forgotten(history):
    for event in events(history, "last checkpoint"):
        event["saved"] = None


def a_checkpoint_that_expires_too_soon(history):
    for event in events(history, "restore"):
        event["error"] = "Expired"


def items_that_are_lost_though_no_disk_was(history):
    for fault in history.faults:
        fault.pop("disks", None)
    for event in events(history, "restore"):
        event.update(error="Lost", owner=0)


def a_pinned_round_that_expires(history):
    for event in events(history, "open"):
        event["error"] = "Expired"


DOCTORS = [
    (an_item_of_another_call, 27, True),
    (a_checkpoint_that_is_forgotten, 27, True),
    (a_checkpoint_that_expires_too_soon, 27, True),
    (items_that_are_lost_though_no_disk_was, 13, True),
    (a_pinned_round_that_expires, 27, True),
]
