"""Promises that only the scenes of nemesis/scenes bring out: who is named, and how soon, in the corners."""

import math

from .faults import CAUSES, ELECTION, doubt_names_the_missing, led
from .forgetting import VETOES


def survivors(history, fault, but=()):
    """The processes that had joined before this fault, and that it did not hit."""
    for it in history.processes:
        joined = it.joined and it.joined["t"] < fault["begin"]
        if joined and it.rank not in but and fault["struck"] < min(it.ended, it.replaced):
            yield it


def failures(process, fault):
    """The failed rounds that a process was given while a fault was in force."""
    told = (it for it in process.events["outcome"] if it.get("error") == "Failed")
    return [it for it in told if fault["begin"] < it["t"] < fault["healing"]]


def overdue(history, process, begin, end, limit):
    """For how long a process waited in the library between two times, if that is over the limit."""
    waited = sum(call.waited(begin, end) for call in process.calls)
    return waited if waited > limit and waited > limit + history.stalled(begin, end) else 0


def no_call_waits(history, process, fault, limit, promise):
    for call in (it for it in process.calls if it.waited(fault["struck"], fault["healing"]) > limit):
        begin = max(call.wait["t"], fault["struck"])
        end = begin + call.waited(fault["struck"], fault["healing"])
        if waited := overdue(history, process, begin, end, limit):
            yield promise, f"{call} waited {waited:.2f} s, over {limit} s, during {fault}"


def is_named_in_time(history, process, fault, limit, promise, what, joining=()):
    """Its calls fail until one names a victim, which is within the limit, and then go on failing.

    It may name one of the processes `joining` instead, for as long as that is held up.
    """
    told = failures(process, fault)
    held_up = lambda time: {it.rank for it in joining if not it.joined or time < it.joined["t"]}
    names = lambda it: {*it["ranks"]} & ({*fault["ranks"]} | held_up(it["t"]))
    named = next((it for it in told if it["fault"] == "Unreachable" and names(it)), None)
    end = named["t"] if named else fault["healing"]
    if named:
        history.times[f"{what} until named"].append(max(0, end - fault["struck"]))
    if waited := overdue(history, process, fault["struck"], end, limit):
        yield promise, f"{process} waited {waited:.2f} s, over {limit} s, to hear of {fault}"
    elif not named and end - fault["struck"] > limit + 1 + history.stalled(fault["struck"], end):
        yield promise, f"{process} heard only of {sorted({it['text'] for it in told})} during {fault}"
    else:
        yield from no_call_waits(history, process, fault, limit, promise)
    if sum(it["fault"] == "Restarted" and it["t"] < end for it in told) > 1:
        yield promise, f"{process} heard of several restarts before it heard of {fault}"


def rests(process, fault):
    """Whether the scene held this caller back, so that it need not hear anything."""
    return fault.get("alone", process.rank) != process.rank


def only_these_are_blamed(history, fault, processes, ranks, promise):
    refusals = (it for process in processes for it in failures(process, fault) if it["fault"] in CAUSES)
    for it in {it["round"]: it for it in refusals if not set(it["ranks"]) <= set(ranks)}.values():
        if not history.starved(it["t"]):
            yield promise, f"round {it['round']} failed as {it['text']}, during {fault}"


def the_joined_are_not_blamed(history, fault, processes):
    """From its first round on, a restarted rank that the fault did not hit is as healthy as any."""
    refusals = (
        it for process in processes for it in failures(process, fault) if it["fault"] == "Unreachable"
    )
    for it in {it["round"]: it for it in refusals}.values():
        for rank in set(it["ranks"]) & set(fault["founding"]) - set(fault["ranks"]):
            for process in [one for one in history.by_rank[rank] if one.started < fault["begin"]][-1:]:
                own = (told["round"] for told in process.events["outcome"] if "round" in told)
                if min(own, default=math.inf) <= it["round"] and not history.starved(it["t"]):
                    yield 12, f"round {it['round']} failed as {it['text']}, though {process} had joined"


def until_a_kill(history, fault):
    """A scene may end by killing ranks before its fault heals."""
    kills = [it["begin"] for it in history.faults if it["kind"] == "kill" and it["begin"] > fault["begin"]]
    return fault | {"healing": min([fault["healing"], *kills])}


def led_before(history, fault, ranks):
    """Whether one of these is rank 0, or led since before the restart. In a founding, nobody knows of a leader."""
    death = max((it["begin"] for it in history.faults if it["end"] < fault["begin"]), default=0)
    leaders = set()
    for process in survivors(history, fault, ranks):
        views = [it for it in process.events["leader"] if it["t"] < fault["struck"] + 0.2]
        leaders |= {it["rank"] for it in [it for it in views if it["t"] < death][-1:]}
        leaders |= {it["rank"] for it in views if it["t"] >= death}
    return bool({0, *leaders} & set(ranks)) or not leaders - {None}


def nobody_holds_up_a_founding(history):
    for fault in (it for it in history.faults or [] if "founding" in it):
        fault, gone = until_a_kill(history, fault), fault["ranks"] + fault["founding"]
        them = list(survivors(history, fault, gone))
        started = [
            it for rank in fault["founding"] for it in history.by_rank[rank] if it.started < fault["begin"]
        ]
        hit = any(not it.joined or fault["struck"] < it.joined["t"] for it in started[-1:])
        history.counts[f"{fault['kind']} {'in' if hit else 'beside'} a founding"] += 1
        if not history.hosts.majority_without(gone):
            continue
        yield from only_these_are_blamed(history, fault, them, gone, 12)
        yield from the_joined_are_not_blamed(history, fault, them)
        if fault["kind"] == "dead-disks":
            for process in them:
                yield from no_call_waits(history, process, fault, disk_limit(history), 12)
            continue
        limit = 1 if fault["kind"] == "kill" else history.timeout + 2
        limit += ELECTION * led_before(history, fault, gone)
        restarted = (it for rank in fault["founding"] for it in history.by_rank[rank])
        joining = [it for it in restarted if it.started < fault["healing"] <= it.replaced]
        for process in (it for it in them if rests(it, fault)):
            yield from no_call_waits(history, process, fault, limit, 12)
        for process in (it for it in them if not rests(it, fault)):
            yield from is_named_in_time(
                history, process, fault, limit, 12, f"{fault['kind']} in a founding", joining
            )


def disk_limit(history):
    """The documents give no figure for a disk, so it gets that of a silent leader."""
    return history.timeout + 2 + ELECTION


def a_restart_on_a_dead_disk_holds_up_nobody(history):
    for fault in (it for it in history.faults or [] if it.get("restarting")):
        history.counts["restarts on a dead disk"] += 1
        them = list(survivors(history, fault, fault["ranks"]))
        yield from only_these_are_blamed(history, fault, them, fault["ranks"], 12)
        for process in them:
            yield from no_call_waits(history, process, fault, disk_limit(history), 12)


def all_may_have_voted(fault, processes):
    """Whether every rank had made a call before the disks died that had no outcome until they were mended."""
    stuck = lambda call: not call.outcome or call.outcome["t"] > fault["healing"]
    return all(any(it.made["t"] < fault["struck"] and stuck(it) for it in one.calls) for one in processes)


def dead_disks_fail_the_round(history):
    dead = (it for it in history.faults or [] if it["kind"] == "dead-disks" and "struck" in it)
    for fault in (it for it in dead if not it.keys() & {"founding", "restarting", "storm"}):
        them, limit = list(survivors(history, fault)), disk_limit(history)
        fault = until_a_kill(history, fault)
        writable = history.hosts.voters - set(fault["ranks"])
        waits = all_may_have_voted(fault, them)
        history.counts[f"{'most' if writable else 'all'} disks dead{' after all had called' * waits}"] += 1
        for process in them:
            yield from doubt_names_the_missing(history, fault, process)
            if waits:
                continue
            first = next((it["t"] for it in failures(process, fault) if it["fault"] in VETOES), None)
            if first:
                history.times["dead disks until refusal"].append(max(0, first - fault["struck"]))
            if waited := overdue(history, process, fault["struck"], first or fault["healing"], limit):
                yield "F7", f"{process} waited {waited:.2f} s for a refusal, over {limit} s, during {fault}"
            elif writable:
                yield from no_call_waits(history, process, fault, limit, "F7")


def kills_during_a_cut_are_heard(history):
    for fault in (it for it in history.faults or [] if it["kind"] == "kill" and "cut" in it):
        host = history.hosts.host_of[fault["ranks"][0]]
        hidden = host in fault["cut"] and set(history.hosts.ranks[host]) <= set(fault["ranks"])
        limit = (history.timeout + 2 if hidden else 1) + ELECTION * led(history, fault)
        what = "lone kill behind a cut" if hidden else "kill during a cut"
        what = "kill just after a cut" if "after" in fault else what
        them = list(survivors(history, fault, fault["ranks"]))
        yield from only_these_are_blamed(history, fault, them, fault["ranks"], "F1")
        for process in them:
            yield from is_named_in_time(history, process, fault, limit, "F2", what)


def callers_wait_for_no_other_caller(history):
    """Whoever has called hears in time, whatever the others do. Foundings have their own limits, above."""
    for fault in (it for it in history.faults or [] if "alone" in it):
        them = list(survivors(history, fault, fault["ranks"]))
        for process in (it for it in them if not rests(it, fault)):
            for told in failures(process, fault):
                calls = (it for it in history.rounds[told["round"]].hearers if it.made["t"] < told["t"])
                if all(it.process is process for it in calls):
                    history.counts["retries that failed for their caller alone"] += 1
        if "founding" in fault:
            continue
        limit = (1 if fault["kind"] == "kill" else history.timeout + 2) + ELECTION * led(history, fault)
        yield from only_these_are_blamed(history, fault, them, fault["ranks"], "F1")
        for process in them:
            if rests(process, fault):
                yield from no_call_waits(history, process, fault, limit, "F2")
            else:
                yield from is_named_in_time(history, process, fault, limit, "F2", "absence among late callers")


CHECKS = [
    callers_wait_for_no_other_caller,
    nobody_holds_up_a_founding,
    a_restart_on_a_dead_disk_holds_up_nobody,
    dead_disks_fail_the_round,
    kills_during_a_cut_are_heard,
]
