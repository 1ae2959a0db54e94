"""What is promised of gathers alone. As rounds, they are held to all of outcomes.py too."""

import bisect
import re


def gathered_values_are_their_owners(history):
    """Every call has a block of its own, so a value from any other call or try shows."""
    whole = [it for it in history.gathers if sum("salt" in c.made for c in it.calls.values()) == history.size]
    given = lambda it, what: [it.calls[rank].made[what] for rank in range(history.size)]
    questions = [
        {"job": history.job, "step": it.tag, "variants": given(it, "variant"), "salts": given(it, "salt")}
        for it in whole
    ]
    for it, right in zip(whole, history.oracle.ask(questions)):
        history.counts["gathers checked"] += 1
        for call in (call for call in it.gatherers if "values" in call.outcome):
            history.counts.update(["outputs checked after a doubt"] * bool(call.doubts))
            if call.outcome["values"] != right[call.process.rank]:
                yield 23, f"round {it.number} (a gather of step {it.tag}) gave {call} wrong values"


def gathers_leave_the_kept_rounds_alone(history):
    numbers = [commit.number for commit in history.commits]
    for it in history.gathers:
        expected = numbers[: bisect.bisect(numbers, it.number)][-history.keep :]
        for call in it.gatherers:
            kept, last = [number for number, _ in call.outcome["kept"]], (call.outcome["last"] or [])[:1]
            if kept != expected or last != expected[-1:]:
                yield 23, f"after the gather {call}, {kept} were kept and {last} was last, not {expected}"


def spoilt_boxes(history, number):
    """For each rank that named a wrong box in this round, what was wrong with it."""
    calls = (call for process in history.processes for call in process.calls)
    made = ((call.process.rank, call.made) for call in calls if call.made.get("as") == number)
    return {rank: it["box"] for rank, it in made if it.get("box", "right") != "right"}


def ranks_learn_each_others_boxes(history):
    for it in (it for it in history.gathers if any("box" in call.made for call in it.gatherers)):
        boxes = {rank: call.made.get("box") for rank, call in it.calls.items()}
        spoilt = {rank: how for rank, how in boxes.items() if how != "right"}
        history.counts[f"grids with {'a wrong box' if spoilt else 'right boxes'}"] += 1
        last = history.rounds.get(it.number + 1)
        gatherers = it.gatherers + (last.gatherers if last else [])
        for call in (call for call in gatherers if "same layout" in call.outcome):
            if spoilt or not call.outcome["same layout"]:
                yield 26, f"{call} got a layout, and {call.outcome}, from the boxes {boxes}"
        refusal = last and last.failure
        # Nobody can tell whose box should have filled a gap.
        if spoilt and "gap" not in spoilt.values() and refusal and "Refused" in refusal["text"]:
            why = re.findall(r"ranks? (\d+)(?: and (\d+))?", refusal["text"].partition("why")[2])
            if not set(spoilt) & {*refusal["ranks"], *(int(rank) for pair in why for rank in pair if rank)}:
                yield 26, f"round {it.number + 1} failed as {refusal['text']}, for the boxes {spoilt}"


CHECKS = [
    gathered_values_are_their_owners,
    gathers_leave_the_kept_rounds_alone,
    ranks_learn_each_others_boxes,
]
