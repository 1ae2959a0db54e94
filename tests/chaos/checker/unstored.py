"""What is promised of halos, `allreduce`, records and `interpolate`. As rounds, they are held to outcomes.py too."""

from collections.abc import Iterator

from .history import History

PROMISES = {"exchange": 34, "allgather": 34, "broadcast": 34, "interpolate": 35}


def arrays_are_exact(history: History) -> Iterator[tuple[int, str]]:
    """Every call has an array of its own, so a value from any other call or try shows."""
    whole = [
        it for it in history.gathers if sum("array" in c.made for c in it.calls.values()) == history.size
    ]
    questions = [
        {"job": history.job, "step": it.tag, "variants": []}
        | {"arrays": [it.calls[rank].made["array"] for rank in range(history.size)]}
        for it in whole
    ]
    for it, right in zip(whole, history.oracle.ask(questions), strict=True):
        kind = it.calls[0].made["update"]
        # Only the last of an interpolation's rounds gives values.
        if kind == "interpolate" and not any("array" in call.outcome for call in it.gatherers):
            history.counts["earlier rounds of interpolations"] += 1
            continue
        history.counts.update([f"calls checked: {kind}", "unstored calls checked"])
        for call in (call for call in it.gatherers if "array" in call.outcome):
            history.counts["halos resumed after a doubt"] += bool(call.doubts)
            if call.outcome["array"] != right[call.process.rank]:
                promise = PROMISES.get(kind, 30)
                yield promise, f"round {it.number} (the {kind} of step {it.tag}) gave {call} wrong values"


def an_error_changes_no_field(history: History) -> Iterator[tuple[int, str]]:
    for process in history.processes:
        for it in process.events["field after an error"]:
            history.counts["fields checked after an error"] += 1
            if it["left"] != it["given"]:
                yield 30, f"call {it['call']} of {process} gave an error, and changed its field"


CHECKS = [arrays_are_exact, an_error_changes_no_field]
