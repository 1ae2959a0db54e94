"""Promises about values, and about the errors that a read may give."""

import bisect
import itertools
import json
import os
import subprocess
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor

from .faults import CAUSES, LINGER_SECONDS, RESTARTS, is_short_pause

HANGING_UP = 0.1
DELAYS = ("pause", "cut", "damage", "slow-link")


class Oracle:
    """Asks chaos-oracle for the right digests."""

    def __init__(self, program):
        self.program, self.known = program, {}

    def ask(self, questions):
        lines = [json.dumps(question) + "\n" for question in questions]
        new = [line for line in lines if line not in self.known]
        # Making every input again is nearly all of a check's time, so each core takes a share.
        cores = len(os.sched_getaffinity(0))
        shares = [new[first::cores] for first in range(min(cores, len(new)))]
        with ThreadPoolExecutor(cores) as pool:
            for share, answers in zip(shares, pool.map(self._run, shares)):
                self.known.update(zip(share, answers))
        return [self.known[line] for line in lines]

    def _run(self, lines):
        done = subprocess.run(
            [self.program], input="".join(lines), stdout=subprocess.PIPE, text=True, check=True
        )
        return [json.loads(answer) for answer in done.stdout.splitlines()]


def possible_inputs(history, commit):
    """Which variant each rank submitted. There are several choices only where a record was lost."""
    recent = [
        history.rounds.get(number) for number in range(max(1, commit.number - history.keep), commit.number)
    ]
    retried = not all(it and it.committed for it in recent)
    unknown = lambda rank: (0, 1) if retried and (rank + commit.tag) % 4 == 0 else (0,)
    known = {rank: (call.made.get("variant", 0),) for rank, call in commit.calls.items()}
    return itertools.islice(
        itertools.product(*(known.get(r) or unknown(r) for r in range(history.size))), 256
    )


def values_are_exact(history):
    blocks, reads = defaultdict(list), defaultdict(list)
    for process in history.processes:
        for event in process.events["outcome"] + process.events["open"] + process.events["held"]:
            if "block" in event:
                blocks[event["round"]].append((process, event))
            if "block" in event and event.get("asked", event["round"]) != event["round"]:
                yield 3, f"{process} opened round {event['asked']} and got round {event['round']}"
        for read, answer in process.reads:
            if answer and "digest" in answer:
                reads[read["asked"]].append((process, read, answer))
    for number in sorted({*blocks, *reads} - {commit.number for commit in history.commits}):
        yield (
            3,
            f"round {number} did not commit, but {(blocks[number] or reads[number])[0][0]} saw its values",
        )

    tries = [
        (commit, variants) for commit in history.commits for variants in possible_inputs(history, commit)
    ]
    seeds = lambda commit: [read["seed"] for _, read, _ in reads[commit.number]]
    questions = [
        {"job": history.job, "step": it.tag, "variants": inputs, "reads": seeds(it)} for it, inputs in tries
    ]
    verdicts = defaultdict(list)
    for (commit, _), right in zip(tries, history.oracle.ask(questions)):
        what = f"round {commit.number} (step {commit.tag}, {right['op']} of {right['type']})"
        wrong = []
        for process, event in blocks[commit.number]:
            if event["block"] != right["blocks"][process.rank]:
                promise = "1-2" if event["is"] == "outcome" else 3
                wrong.append(
                    (
                        promise,
                        f"{what}: {process} has a wrong block ({event['is']} at {history.at(event['t'])})",
                    )
                )
        for (process, read, answer), digest in zip(reads[commit.number], right["reads"]):
            if answer["digest"] != digest:
                wrong.append((3, f"{what}: {process} read wrong values at {history.at(read['t'])}"))
        verdicts[commit.number].append(wrong)
    for number, choices in verdicts.items():
        history.counts["blocks checked"] += len(blocks[number])
        history.counts["reads checked"] += len(reads[number])
        calls = history.rounds[number].calls.values()
        history.counts["accumulations checked"] += sum(it.made.get("accumulated", False) for it in calls)
        history.counts["deposits checked"] += sum(it.made.get("deposited", False) for it in calls)
        yield from min(choices, key=len)


def attempts(history):
    """Every open and every read that came back, as (process, round, when it began, what it gave)."""
    for process in history.processes:
        yield from ((process, it["asked"], it["began"], it) for it in process.events["open"])
        yield from ((process, read["asked"], read["t"], answer) for read, answer in process.reads if answer)


def may_be_pinned(history, process, number, time):
    """Whether the last checkpoint that a process had heard commit by then names a round, or a later call does."""
    calls = [call for calls in history.checkpoint_calls.values() for call in calls]
    own = [it for it in calls if it.process is process and it.outcome and it.outcome["t"] < time]
    last = max((it.made["as"] for it in own if it.outcome.get("gathered")), default=0)
    return any(it.made["as"] >= last and number in it.made["pins"] for it in calls)


def rounds_expire_on_time(history):
    numbers = [commit.number for commit in history.commits]
    for process, number, began, got in attempts(history):
        place = bisect.bisect_right(numbers, number) + history.keep - 1
        expirer = history.commits[place] if place < len(numbers) else None
        if got.get("error") == "Expired":
            if not expirer or expirer.called() > got["t"] + history.skew:
                yield (
                    13,
                    f"{process} was told at {history.at(got['t'])} that round {number} had expired, too soon",
                )
        elif expirer and "error" not in got and not may_be_pinned(history, process, number, began):
            if any(call.process is process and call.outcome["t"] < began for call in expirer.hearers):
                yield 13, f"{process} had heard of round {expirer.number}, but round {number} had not expired"


def read_errors_are_justified(history):
    return errors_are_justified(history, attempts(history))


def errors_are_justified(history, tries):
    for process, number, began, got in tries:
        error, what = (
            got.get("error"),
            f"{process} asked for round {number} at {history.at(began)}, and got {got}",
        )
        if error in (None, "Expired") or process.replaced < got["t"] + history.skew:
            continue
        if error in ("Lost", "Unavailable"):
            history.counts[f"reads {error.lower()}"] += 1
        if error == "Lost":
            if not may_be_lost(history, history.rounds.get(number), got["owner"], got["t"] + history.skew):
                yield 13, what
        elif error == "Unavailable":
            episodes = history.episodes_between(began, got["t"])
            excused = any(
                out_of_reach(history, it.single, process, got["owner"])
                and is_felt(history, it.single, began, got["t"])
                and not is_short_pause(history, it.single)
                for it in episodes
                if it.single
            )
            if not all(it.single for it in episodes):
                faults = [fault for it in episodes for fault in it.faults]
                felt = [it for it in faults if is_felt(history, it, began, got["t"])]
                excused |= together_out_of_reach(history, felt, process, got["owner"])
                excused |= any(met_its_deadline(process, began, got, it) for it in faults)
            excused |= any(met_its_deadline(process, began, got, it.single) for it in episodes if it.single)
            excused |= have_closed(history, got["owner"], got["t"])
            if history.faults is not None and not excused and not history.starved(got["t"]):
                yield 14, f"{what}, during {[it.single for it in episodes]}"
        elif got.get("log lost"):
            if not history.log_is_lost():
                yield 13, what
        elif error != "Usage" or got["t"] < process.closing:
            yield 3, what


def met_its_deadline(reader, began, got, fault):
    """Whether a job's deadline passed during a fault that may delay any read."""
    deadline = reader.settings.get("deadline")
    return bool(deadline) and fault["kind"] in DELAYS and got["t"] >= began + deadline


def have_closed(history, owner, time):
    """Whether both a block and its copy had gone with the job. A close returns a moment after it hangs up."""
    holders = {owner} if history.bare else {owner, history.hosts.partner(owner)}
    closed = {
        process.rank
        for process in history.processes
        if process.closing < time + history.skew
        and any(it["t"] < time + HANGING_UP + history.skew for it in process.events["closed"])
    }
    return holders <= closed


def may_be_lost(history, commit, owner, time):
    call = commit and commit.calls.get(owner)
    if call and min(call.process.ended, call.process.replaced) > time:
        return False
    ruined = history.ruined(time)
    return history.bare or owner in ruined and history.hosts.partner(owner) in ruined


def out_of_reach(history, fault, reader, owner):
    """Whether this one fault can keep both a block and its copy from the reader."""
    if fault["kind"] not in CAUSES["Unreachable"] | {"stalled-disk"}:
        return False
    down = set(fault["ranks"])
    return reader.rank in down or owner in down and (history.bare or history.hosts.partner(owner) in down)


def is_felt(history, fault, began, ended):
    """Whether a fault can bear on a read between these times. A restart can until the next commit."""
    if ended + history.skew < fault["begin"]:
        return False
    over = fault["end"] + LINGER_SECONDS + history.skew
    return fault["kind"] in RESTARTS or began < over or began < over + history.stalled(fault["end"], began)


def together_out_of_reach(history, faults, reader, owner):
    """The same as `out_of_reach` for faults that overlap. Any may add to the silence of a rank that it strikes."""
    # A rank that visits another host changes the partners, until the fault after that has brought it home.
    order = sorted(history.faults, key=lambda it: it["begin"])
    if any("visits" in it and (it in faults or after in faults) for it, after in zip(order, order[1:] + [None])):
        return True
    ends = {host for it in faults for way in it.get("ways", []) for host in way}
    struck = [rank for it in faults for rank in it["ranks"]] + [it for end in ends for it in history.hosts.ranks[end]]
    return out_of_reach(history, {"kind": "pause", "ranks": struck}, reader, owner)


def reads_are_served_while_owners_are_down(history):
    limit = history.timeout + 4
    for fault in (it.single for it in history.episodes if it.single and "struck" in it.single):
        for process in history.processes:
            if any(out_of_reach(history, fault, process, owner) for owner in fault["ranks"]):
                continue
            for read, answer in process.reads:
                begin = max(read["t"], fault["struck"])
                end = min(answer["t"] if answer else process.ended, fault["healing"])
                if end - begin > limit and end - begin > limit + history.stalled(begin, end):
                    yield (
                        14,
                        f"{process} waited {end - begin:.1f} s to read, during {fault}",
                    )


CHECKS = [
    values_are_exact,
    rounds_expire_on_time,
    read_errors_are_justified,
    reads_are_served_while_owners_are_down,
]
