"""Falsified records of a job with halos, as in doctored.py."""

from doctored_checkpoints import events


def a_wrong_value_in_a_field(history):
    for event in (it for it in events(history, "outcome") if "array" in it):
        event["array"] ^= 1


def a_field_that_a_failed_call_has_changed(history):
    process = history.processes[0]
    process.all.append({"is": "field after an error", "t": process.ended, "call": 1, "given": 0, "left": 1})


DOCTORS = [(a_wrong_value_in_a_field, 30, True), (a_field_that_a_failed_call_has_changed, 30, True)]
