"""Promises about outcomes and their order. None of them needs the log of faults."""

import bisect
import itertools

from .forgetting import VETOES
from .checkpoints import names_a_lost_block
from .gathers import spoilt_boxes
from .stores import was_refused

# For each mistake of the client's: what *bad input* must say of it.
BAD_INPUTS = {
    "index": "IndexOutOfRange",
    "outside": "OutsideGrid",
    "part": "PartOfACell",
    "lengths": "UnequalLengths",
    "bitwise": "BitwiseOnFloats",
    "unpaired": "Unpaired",
    "block": "BlockLength",
    "output": "OutputLength",
    "error": "Refused",
    "panic": "Refused",
    "position": "Refused",
    "change": "Changed",
}
# For each field that a *mismatch* may name: the mistakes that change it.
MISMATCHES = {
    "Call": {"call", "tag in a step", "calls in a step"},
    "Operation": {"op", "bitwise", "unpaired"},
    "Layout": {"order"},
    "Tag": {"tag", "tag in a step"},
    "Fill": {"fill"},
}


def one_outcome_everywhere(history):
    for it in history.rounds.values():
        if it.failures and it.claims:
            yield 4, f"round {it.number} committed for {it.claims[0][0]} and failed for {it.failures[0]}"
        if it.gatherers and not it.gathered:
            other = f"failed for {it.failures[0]}" if it.failures else f"a scatter for {it.claims[0][0]}"
            yield 4, f"round {it.number} was a gather that went through for {it.gatherers[0]}, and {other}"
        if len({tag for _, _, tag in it.claims}) > 1:
            yield (
                4,
                f"round {it.number} has several tags: {sorted({(str(p), tag) for p, _, tag in it.claims})}",
            )
        faults = {
            call.outcome["text"]: str(call) for call in it.failures if call.outcome["fault"] != "Forgotten"
        }
        if len(faults) > 1 and not died_with_its_hearers(history, it, [call.outcome for call in it.failures]):
            yield 4, f"round {it.number} failed in several ways: {faults}"


def died_with_its_hearers(history, it, outcomes):
    """Whether these differ only as they may once all have died whose last failure only failing disks took."""
    later = [one for one in outcomes if one["fault"] == "Restarted"]
    first = [call for call in it.failures if call.outcome["fault"] != "Restarted"]
    if len({one["text"] for one in later}) != 1 or len({call.outcome["text"] for call in first}) != 1:
        return False
    called = min(call.made["t"] for call in first)
    dead = (one for one in history.faults or [] if one["kind"] == "dead-disks")
    unwritable = {
        rank for one in dead if one["begin"] < it.heard and called < one["end"] for rank in one["ranks"]
    }
    all_died = max(call.process.replaced for call in first) < min(one["t"] for one in later)
    heard = (told.get("round", 0) for call in first for told in call.process.events["outcome"])
    was_last_veto = max(heard) == it.number and first[0].outcome["fault"] in VETOES
    return was_last_veto and not history.hosts.may_lose_log(unwritable) and all_died


def restarted_ranks_recall_the_same(history):
    """What a process is told, on joining, of the rounds before its own. Their numbers are not used again."""
    for process in history.processes:
        recalled = process.events["recalled"]
        heard = [it.number for it in history.rounds.values() if it.heard < process.started - history.skew]
        if recalled and not history.bare and recalled[0]["decided"] < max(heard, default=0):
            yield (
                4,
                f"round {max(heard)} had an outcome, but {process} joined at round {recalled[0]['decided']}",
            )
        for told in (one for one in recalled if one["asked"] in history.rounds):
            it = history.rounds[told["asked"]]
            history.counts["outcomes recalled"] += 1
            if told.get("error") == "Expired" or told.get("fault") == "Forgotten" and it.failure:
                # It asks only about rounds from its oldest kept one on.
                if not may_be_forgotten(history, it.number, told["decided"], told["t"]):
                    yield 4, f"{process} was told {told}, though under 24 runs of failures had followed"
                continue
            if told.get("error") == "Failed" and it.failure:
                texts = {call.outcome["text"] for call in it.failures if call.outcome["fault"] != "Forgotten"}
                if texts <= {told["text"]}:
                    continue
                if died_with_its_hearers(history, it, [told, *(call.outcome for call in it.failures)]):
                    history.counts["failures recalled as restarted"] += 1
                    continue
            # A gather is recalled as no commit, which the client records as tag 0.
            if it.failure or told.get("tag") != (0 if it.gathered else it.tag):
                yield 4, f"{process} was told {told}, but others had {it.failure or f'tag {it.tag}'}"


def may_be_forgotten(history, number, stands_at, time):
    """Nothing commits while a rank lags, so the 24 runs of failures must come before the next commit after where it stands."""
    numbers = [commit.number for commit in history.successes] + [max(stands_at, *history.rounds) + 1]
    behind = range(number + 1, numbers[bisect.bisect_right(numbers, stands_at)])
    reasons = [None if it in numbers else reason_of(history, it) for it in behind]
    ruins = (it for it in history.faults or [] if it.get("ruin") and it["begin"] < time)
    return (
        sum(reason is not None for reason, _ in itertools.groupby(reasons)) >= 24
        or any(not history.hosts.may_lose_log(it["ranks"]) for it in ruins)
        or (history.bare and any(str(reason).startswith("HistoryLost") for reason in reasons))
    )


def only_laggards_hear_forgotten(history):
    for it in history.rounds.values():
        for call in (call for call in it.failures if call.outcome["fault"] == "Forgotten"):
            if not may_be_forgotten(history, it.number, it.number, call.outcome["t"]):
                yield 4, f"{call} heard round {it.number} as forgotten, under 24 runs of failures behind"


def reason_of(history, number):
    """Why a round failed. If nobody heard why, its number, which is like no other reason."""
    failures = history.rounds[number].failures if number in history.rounds else []
    return next((it.outcome["text"] for it in failures if it.outcome["fault"] != "Forgotten"), number)


def rounds_come_in_order(history):
    for process in history.processes:
        heard = [call.outcome["round"] for call in process.calls if call.outcome and "round" in call.outcome]
        for before, after in zip(heard, heard[1:]):
            if after != before + 1:
                yield 4, f"{process} heard round {after} after round {before}"
    step = 0
    for commit in history.commits:
        if commit.tag != step + 1:
            yield 4, f"round {commit.number} committed step {commit.tag} after step {step}"
        step = commit.tag


def no_commit_without_every_rank(history):
    for commit in history.successes:
        for rank in set(range(history.size)) - set(commit.calls) - history.lost_records:
            yield 5, f"round {commit.number} committed, but rank {rank} had made no call for it"
        for call in commit.calls.values():
            if call.made.get("step") != commit.tag:
                yield 5, f"round {commit.number} has tag {commit.tag}, which is not that of {call}"
            if ("as" in call.made) != commit.gathered:
                yield 5, f"round {commit.number} committed, but {call} was another kind of call"
            if call.made["t"] > commit.heard + history.skew:
                yield (
                    5,
                    f"round {commit.number} was seen committed at {history.at(commit.heard)}, before {call}",
                )
            if call.mistakes:
                yield 8, f"round {commit.number} committed with the mistake {call.mistakes} of {call}"
            if call.made["t"] > call.process.superseded + history.skew:
                yield 11, f"round {commit.number} committed with {call}, which had been superseded"


def failures_cancel_what_is_behind(history):
    numbers = [commit.number for commit in history.commits]
    for process in history.processes:
        failure = None
        for call in (call for call in process.calls if call.outcome):
            outcome = call.outcome
            behind = failure["round"] if failure and call.made["t"] < failure["t"] else None
            if outcome.get("behind") != behind:
                yield 6, f"{call} was begun behind failed round {behind}, and got {outcome}"
            elif behind is None and "error" in outcome:
                failure = outcome
                earlier = bisect.bisect_left(numbers, outcome["round"])
                last = numbers[earlier - 1] if earlier else None
                if (outcome["last"] or [None])[0] != last:
                    yield (
                        6,
                        f"after {call} failed, its last commit was {outcome['last']}, not {last}",
                    )


def doubt_needs_a_deadline(history):
    for call in (call for process in history.processes for call in process.calls if call.wait):
        deadline, began = call.wait.get("deadline"), call.wait.get("since", call.wait["t"])
        back = call.doubts[0]["t"] if call.doubts else (call.outcome or {"t": began})["t"]
        if call.doubts and (deadline is None or back < began + deadline - 0.002):
            yield 7, f"{call} was in doubt after {back - began:.3f} s, with the deadline {deadline}"
        if call.doubts and call.outcome and call.outcome.get("round") != call.doubts[0]["round"]:
            yield 7, f"{call} was in doubt as round {call.doubts[0]['round']}, and then got {call.outcome}"
        if deadline and back > began + deadline + 1:
            stalls = call.process.events["stall"]
            stalled = sum(max(0, min(back, it["ended"]) - max(began, it["began"])) for it in stalls)
            # A deadline that passes while a callback runs takes effect when that returns.
            stalled += call.napped(began + deadline, back)
            if back > began + deadline + 1 + stalled:
                yield 7, f"{call} came back after {back - began:.3f} s, with the deadline {deadline}"


def is_bad_input(call, text):
    said = [BAD_INPUTS[it] for it in call.mistakes if it in BAD_INPUTS]
    # Of a callback's slices it is only said that their lengths must match. With a spare index they don't.
    said += ["UnequalLengths"] * (call.made.get("bad") == "part" and call.made.get("on demand", False))
    return any(f"what: {what}" in text for what in said)


def is_mismatch(call, text):
    mistakes = {"call"} if call.made.get("close") else set(call.mistakes)
    return any(f"field: {field}" in text and mistakes & them for field, them in MISMATCHES.items())


def callers_are_blamed_rightly(history):
    guilty = {
        "BadInput": (8, is_bad_input),
        "Mismatch": (8, is_mismatch),
        "GaveUp": (7, lambda call, _: call.wait and call.wait.get("deadline")),
    }
    unanswered = [call for process in history.processes for call in process.calls if not call.outcome]
    for it in (it for it in history.rounds.values() if it.failure):
        fault, ranks = it.failure["fault"], set(it.failure["ranks"])
        if fault == "BadInput" and "Refused" in it.failure["text"] and spoilt_boxes(history, it.number - 1):
            continue  # gathers.py judges whom it names.
        if names_a_lost_block(history, it.number, it.failure):
            continue
        if fault in guilty and not ranks & history.lost_records:
            promise, did_it = guilty[fault]
            heard = {call.process.rank for call in it.hearers}
            unheard = [
                call
                for call in unanswered
                if call.process.rank not in heard and call.made["t"] < it.heard + history.skew
            ]
            named = (call for call in it.hearers + unheard if call.process.rank in ranks)
            culprit = next((call for call in named if did_it(call, it.failure["text"])), None)
            if culprit and promise == 8:
                history.counts.update(f"mistakes named: {mistake}" for mistake in set(culprit.mistakes))
            if not culprit:
                yield promise, f"round {it.number} failed as {it.failure['text']}, but no such call was made"
        elif fault in ("Inconsistent", "OutOfMemory") or fault == "HistoryLost" and not history.bare:
            yield "F1", f"round {it.number} failed as {it.failure['text']}"


def refusals_name_a_rank(history):
    for it in (it for it in history.rounds.values() if it.failure):
        fault, named = it.failure["fault"], set(it.failure["ranks"])
        if fault in ("Unreachable", "Restarted", "Disk") and not named:
            yield "F1", f"round {it.number} failed as {it.failure['text']}, and named nobody"
        # Promise 36: the move of a slow host is rehearsed before its ranks restart.
        moves = (one for one in history.faults or [] if one.get("is rehearsed"))
        named -= {rank for one in moves if one["begin"] < it.heard < one["end"] for rank in one["ranks"]}
        for rank in named - history.lost_records if fault == "Restarted" else []:
            if not any(process.replaced < it.heard + history.skew for process in history.by_rank[rank]):
                yield 10, f"round {it.number} failed as {it.failure['text']}, but {rank} had not restarted"


def restarted_ranks_catch_up(history):
    for process in (it for it in history.processes if it.joined):
        joined = process.joined
        last = (joined["last"] or [0])[0]
        known = max(
            (it.number for it in history.commits if it.heard < process.started - history.skew), default=0
        )
        if last < known:
            yield (
                13,
                f"round {known} had committed, but {process} joined with round {last} as the last commit",
            )
        expected = [it.number for it in history.commits if it.number <= last][-history.keep :]
        if [number for number, _ in joined["kept"]] != expected:
            yield 9, f"{process} joined keeping {joined['kept']}, not rounds {expected}"
        if last and not joined["restarted"]:
            yield 9, f"{process} joined after round {last}, and was not told that it had restarted"


def survivors_are_told(history):
    for before, after in zip(history.successes, history.successes[1:]):
        both = set(before.calls) & set(after.calls)
        restarted = {rank for rank in both if before.calls[rank].process is not after.calls[rank].process}
        between = [history.rounds[n] for n in range(before.number + 1, after.number) if n in history.rounds]
        for rank in both - restarted:
            survivor = after.calls[rank].process
            heard = [call.outcome for it in between for call in it.failures if call.process is survivor]
            told = [it["ranks"] for it in heard if it["fault"] in ("Restarted", "HistoryLost")]
            if not restarted <= {rank for ranks in told for rank in ranks} and all(
                len(it) < 16 for it in told
            ):
                yield (
                    10,
                    f"{restarted} restarted before round {after.number}, but {survivor} heard of {told}",
                )


def could_not_join(history, process, stop):
    """Whether it was started in order to time out, or on a dead disk."""
    for fault in [] if process.joined else history.faults or []:
        if stop.get("error") == "JoinTimeout" and process.name in fault.get("joiners", []):
            return True
        dead = fault["kind"] == "dead-disks" and process.rank in fault["ranks"]
        if stop.get("error") == "Io" and dead and fault["begin"] < stop["t"] < fault["end"] + 0.1:
            return True
    return False


def all_ends_well(history):
    if not history.commits:
        yield "L1", "no round committed"
    lost = history.log_is_lost()
    for process in history.processes:
        for stop in process.events["stop"]:
            superseded = stop.get("superseded") and process.replaced < stop["t"] + history.skew
            if could_not_join(history, process, stop) or was_refused(history, process):
                continue
            if not superseded and not (lost and stop.get("log lost")):
                yield "L2", f"{process} stopped at {history.at(stop['t'])}: {stop}"
    end = "stop" if lost else "closed"
    left = [rank for rank, them in enumerate(history.by_rank) if not them or not them[-1].events[end]]
    if left:
        yield "L1", f"ranks {left} never {'stopped, though the log was lost' if lost else 'closed'}"


def nothing_panics(history):
    for process in history.processes:
        yield from ((17, f"{process} logged: {it['text']}") for it in process.events["panic"])


CHECKS = [
    one_outcome_everywhere,
    restarted_ranks_recall_the_same,
    only_laggards_hear_forgotten,
    rounds_come_in_order,
    no_commit_without_every_rank,
    failures_cancel_what_is_behind,
    doubt_needs_a_deadline,
    callers_are_blamed_rightly,
    refusals_name_a_rank,
    restarted_ranks_catch_up,
    survivors_are_told,
    all_ends_well,
    nothing_panics,
]
