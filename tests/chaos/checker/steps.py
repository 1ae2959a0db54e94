"""What is promised of the calls within `World::step`. As rounds, steps are held to outcomes.py too."""

import itertools
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field

from .history import Call, History

# No rank's array has this salt, so the values that need such a rank are wrong.
NOT_GIVEN = 1 << 48


@dataclass
class Try:
    """One rank's try of a step, with what its calls were given, and gave, by their numbers."""

    call: Call
    given: dict[int, dict] = field(default_factory=dict)
    got: dict[int, dict] = field(default_factory=dict)
    errors: list[dict] = field(default_factory=list)

    @property
    def is_cancelled(self) -> bool:
        return "behind" in (self.call.outcome or {})


def tries_of(history: History) -> Iterator[Try]:
    for process in history.processes:
        tries = {it.made["call"]: Try(it) for it in process.calls if "calls in step" in it.made}
        for it in process.events["given in step"]:
            tries[it["call"]].given[it["nth"]] = it
        for it in process.events["got in step"]:
            tries[it["call"]].got[it["nth"]] = it
        for it in process.events["error in step"]:
            tries[it["call"]].errors.append(it)
        yield from tries.values()


def values_are_of_that_very_call(history: History) -> Iterator[tuple[int, str]]:
    """Also in a step that fails. A rank has several arrays to choose from only where a round's number has recurred."""
    salts, takers = defaultdict(lambda: defaultdict(list)), defaultdict(list)
    for it in tries_of(history):
        if it.is_cancelled and it.got:
            yield 33, f"{it.call} was begun behind a round that failed, and gave values"
        for nth in (nth for nth, given in it.given.items() if given["sound"] and not it.is_cancelled):
            key = (it.call.made["as"], it.call.made["step"], nth)
            salts[key][it.call.process.rank].append(it.given[nth]["array"])
            takers[key] += [it] * (nth in it.got)
    choices = [
        (key, arrays)
        for key in takers
        if takers[key]
        for arrays in itertools.islice(
            itertools.product(*(salts[key][rank] or [NOT_GIVEN] for rank in range(history.size))), 256
        )
    ]
    questions = [
        {"job": history.job, "step": step, "variants": [], "nth": nth, "arrays": arrays}
        for (_, step, nth), arrays in choices
    ]
    rights = defaultdict(list)
    for (key, _), right in zip(choices, history.oracle.ask(questions), strict=True):
        rights[key].append(right)
    for (number, step, nth), answers in rights.items():
        has_failed = number not in history.rounds or not history.rounds[number].gathered
        for it in takers[number, step, nth]:
            history.counts[f"values checked in steps that {'failed' if has_failed else 'committed'}"] += 1
            if all(it.got[nth]["array"] != right[it.call.process.rank] for right in answers):
                yield (
                    33,
                    f"round {number}: call {nth} ({it.given[nth]['update']}) within {it.call} gave wrong values",
                )


def a_commit_has_every_value(history: History) -> Iterator[tuple[int, str]]:
    for it in (it for it in tries_of(history) if (it.call.outcome or {}).get("gathered")):
        history.counts.update(["steps that committed after a doubt"] * bool(it.call.doubts))
        if lacking := set(range(it.call.made["calls in step"])) - set(it.got):
            yield (
                33,
                f"the step of {it.call} committed, and its calls {sorted(lacking)} gave {it.errors[-1:]}",
            )


def the_first_error_stands(history: History) -> Iterator[tuple[int, str]]:
    """It is *step failed*, unless the step is in doubt or the rank has stopped."""
    for it in (it for it in tries_of(history) if it.errors):
        first, *others = ({key: value for key, value in error.items() if key != "t"} for error in it.errors)
        history.counts[f"steps that ended as {first.get('fault', first['error'])}"] += 1
        if first["error"] not in ("StepFailed", "InDoubt", "Stopped") or any(one != first for one in others):
            yield 33, f"the calls within {it.call} gave {[first, *others]}"
        has_committed = (it.call.outcome or {}).get("gathered") or first["error"] == "InDoubt"
        if not has_committed and any(got["t"] > it.errors[0]["t"] for got in it.got.values()):
            yield 33, f"a call within {it.call} gave values after {first}"


CHECKS = [values_are_of_that_very_call, a_commit_has_every_value, the_first_error_stands]
