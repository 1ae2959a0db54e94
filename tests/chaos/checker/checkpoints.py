"""What is promised of checkpoints alone. As rounds they are recorded like gathers, and held to all of outcomes.py too."""

import itertools

from .answers import attempts, errors_are_justified, may_be_lost


def taken(history):
    return [it for it in history.gathers if any("pins" in call.made for call in it.gatherers)]


def given(history, checkpoint):
    """Each rank's first item and their count, or None if a record is lost."""
    if len(checkpoint.calls) == history.size:
        return [checkpoint.calls[rank].made.get("items", [0, 0]) for rank in range(history.size)]
    return None


def may_be_last(history, process, began, ended):
    """The numbers of the checkpoints that a process may take for the last between two times. 0 is none."""
    heard = [it.outcome for it in process.calls if it.outcome and it.outcome["t"] < began]
    known = max([it.get("round", 0) for it in heard] + (process.joined["last"] or [0])[:1])
    before = [
        it.number for it in taken(history) if it.number <= known or it.heard + history.skew < process.started
    ]
    least = max(before, default=0)
    return {least} | {it for it in called_by_all(history, ended + history.skew) if it > least}


def called_by_all(history, time):
    """Those that have not failed. One may have committed though all who called it died before they heard so."""
    return {
        number
        for number, calls in history.checkpoint_calls.items()
        if len({it.process.rank for it in calls if it.made["t"] < time} | history.lost_records)
        == history.size
        and not getattr(history.rounds.get(number), "failure", None)
    }


def the_last_checkpoint_is_the_one_that_committed_last(history):
    for process in history.processes:
        for got in process.events["last checkpoint"]:
            if "error" in got:
                yield from errors_are_justified(history, [(process, None, got["began"], got)])
                continue
            saved, allowed = (
                got["saved"] or {"round": 0},
                may_be_last(history, process, got["began"], got["t"]),
            )
            if saved["round"] not in allowed:
                yield (
                    27,
                    f"{process} had {saved} as the last checkpoint at {history.at(got['t'])}, not one of {allowed}",
                )
            elif (it := history.rounds.get(saved["round"])) and (parts := given(history, it)):
                ends = list(itertools.accumulate(count for _, count in parts))
                if saved != {
                    "round": it.number,
                    "step": it.tag,
                    "rounds": it.calls[0].made["pins"],
                    "ends": ends,
                }:
                    yield 27, f"{process} had {saved}, which the calls of round {it.number} do not explain"


def names_a_lost_block(history, number, failure):
    """Whether a checkpoint was rightly refused for a round of which the blamed rank's block is lost."""
    pins = {pin for call in history.checkpoint_calls.get(number, []) for pin in call.made["pins"]}
    return "block is lost" in failure["text"] and any(
        may_be_lost(history, history.rounds.get(pin), failure["ranks"][0], failure["t"]) for pin in pins
    )


def runs_of(parts, first, end):
    runs, start = [], 0
    for item, count in parts:
        low, high = max(first, start), min(end, start + count)
        runs += [[item + low - start, high - low]] * (low < high)
        start += count
    return runs


def restores_give_what_the_ranks_saved(history):
    for process in history.processes:
        for got in process.events["restore"]:
            number, what = got["asked"], f"{process} restored {got}"
            yield from errors_are_justified(history, [(process, number, got["began"], got)])
            if (
                got.get("error") == "Expired"
                and max(may_be_last(history, process, got["began"], got["t"])) <= number
            ):
                yield 27, f"{what}, before the next checkpoint"
            if (
                "runs" in got
                and number in history.rounds
                and (parts := given(history, history.rounds[number]))
            ):
                history.counts["restores checked"] += 1
                history.counts.update(
                    ["restores by a successor"] * (process.started > history.rounds[number].heard)
                )
                if got["runs"] != runs_of(parts, *got["items"]):
                    yield 27, f"{what}, but the ranks gave {parts}"


def named_rounds_last_until_the_next_checkpoint(history):
    pinner = {pin: it.number for it in taken(history) for pin in it.gatherers[0].made["pins"]}
    for process, number, began, got in attempts(history):
        is_gone = got.get("error") == "Expired" and number in pinner
        if is_gone and max(may_be_last(history, process, began, got["t"])) <= pinner[number]:
            yield (
                27,
                f"{process} was told at {history.at(got['t'])} that the pinned round {number} had expired",
            )


CHECKS = [
    the_last_checkpoint_is_the_one_that_committed_last,
    restores_give_what_the_ranks_saved,
    named_rounds_last_until_the_next_checkpoint,
]
