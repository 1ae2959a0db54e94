"""What each fault may and must cause, and how soon. These need the log of faults.

Every limit is the documents' own, plus the time that some process measurably went without a processor.
"""

RESTARTS = {"kill", "power-loss", "replace", "failing-disk"}
CAUSES = {
    "Unreachable": RESTARTS | {"pause", "partition"},
    "Restarted": RESTARTS,
    "HistoryLost": RESTARTS,
    "Disk": {"full-disk", "failing-disk", "dead-disks"},
}
ELECTION = 2
# For how long a rank can still be missed after a cut or a partition, until TCP has recovered.
LINGER_SECONDS = 5


def recovery_limit(timeout):
    """When rounds count as having stopped. The documents give no figure, except after a restart."""
    return 20 + 2 * timeout


def is_short_pause(history, fault):
    stalled = lambda: history.stalled(fault["begin"] - 0.2, fault["end"] + 0.5, disks=False)
    return fault["kind"] == "pause" and fault["end"] - fault["begin"] + stalled() < history.timeout


def explains(history, episode, it):
    fault, named = it.failure["fault"], set(it.failure["ranks"])
    if not episode.single:
        # Together, cuts and short pauses can add up to a silence.
        return fault == "Unreachable" or any(one["kind"] in CAUSES[fault] for one in episode.faults)
    one = episode.single
    if one["kind"] not in CAUSES[fault]:
        return False
    if is_short_pause(history, one):
        return False
    if fault == "HistoryLost":
        return not history.hosts.majority_without(one["ranks"])
    if one["kind"] == "partition" and not history.hosts.majority_without(one["ranks"]):
        return True
    return named <= set(one["ranks"])


def refusals_have_a_cause(history):
    if history.faults is None:
        return
    for it in (it for it in history.rounds.values() if it.failure and it.failure["fault"] in CAUSES):
        episodes = history.episodes_between(it.heard, it.heard)
        if any(explains(history, episode, it) for episode in episodes):
            continue
        if it.failure["fault"] == "Unreachable" and history.starved(it.heard):
            history.counts["refusals put down to stalls"] += 1
            continue
        during = [fault for episode in episodes for fault in episode.faults] or "no fault"
        yield (
            "F1",
            f"round {it.number} failed at {history.at(it.heard)} as {it.failure['text']}, during {during}",
        )


def led(history, fault):
    """Whether a victim may have led the log."""
    for process in history.processes:
        if process.rank not in fault["ranks"] and process.started < fault["begin"] < process.ended:
            views = process.events["leader"]
            recent = [it for it in views if it["t"] < fault["begin"]][-1:]
            recent += [it for it in views if fault["begin"] <= it["t"] < fault["struck"] + 0.2]
            if any(it["rank"] is None or it["rank"] in fault["ranks"] for it in recent):
                return True
    return False


def doubt_names_the_missing(history, fault, process):
    noticed = fault["struck"] + history.timeout + 2
    for doubt in (it for it in process.events["doubt"] if noticed < it["t"] < fault["healing"]):
        named = set(fault["ranks"]) & set(doubt["ranks"])
        if not named and noticed + history.stalled(fault["struck"], doubt["t"]) < doubt["t"]:
            yield "F3", f"{process} had {doubt} during {fault}"


def survivors_hear_in_time(history):
    for fault in (it.single for it in history.episodes if it.single and "struck" in it.single):
        if fault["kind"] not in ("kill", "power-loss", "pause", "partition", "replace") or fault.get("deaf"):
            continue
        victims, begin = set(fault["ranks"]), fault["struck"]
        limit = (1 if fault["kind"] == "kill" else history.timeout + 2) + ELECTION * led(history, fault)
        for process in history.processes:
            if process.rank in victims or not process.started < begin < min(process.ended, process.replaced):
                continue
            if not history.hosts.majority_without(victims):
                yield from doubt_names_the_missing(history, fault, process)
                continue
            told = (
                it["t"]
                for it in process.events["outcome"]
                if it["t"] > fault["begin"] and it.get("fault") in CAUSES
            )
            heard = next(told, None)
            end = min(heard or fault["healing"], fault["healing"])
            waited = sum(call.waited(begin, end) for call in process.calls)
            if end == heard:
                history.times[f"{fault['kind']} until refusal"].append(max(0, end - begin))
            if waited > limit and waited > limit + history.stalled(begin, end):
                yield (
                    "F2",
                    f"{process} waited {waited:.2f} s for a refusal, over {limit} s, during {fault}",
                )


def nothing_commits_that_lacks_a_vote(history):
    kinds = ("partition", "stalled-disk", "failing-disk", "dead-disks")
    for fault in (it for it in history.faults or [] if it["kind"] in kinds and "struck" in it):
        beside = next(it.faults for it in history.episodes if fault in it.faults)
        if fault["kind"] == "partition" and any(it.get("moved") for it in beside):
            continue  # A rank may have come back on the other side.
        history.counts.update(["disks stalled before a call"] * ("aimed" in fault))
        # A gather stores no block.
        rounds = history.successes if fault["kind"] == "partition" else history.commits
        for commit in (it for it in rounds if fault["struck"] < it.heard < fault["healing"] - history.skew):
            late = [call for call in commit.calls.values() if call.made["t"] > fault["struck"] + history.skew]
            if (
                fault["kind"] == "partition"
                and len({call.process.rank in fault["ranks"] for call in late}) == 2
            ):
                yield "F4", f"round {commit.number} was begun and committed during {fault}"
            owners = {it.process.rank for it in late if it.made.get("owns")}
            keepers = owners | {history.hosts.partner(owner) for owner in owners}
            if fault["kind"] != "partition" and keepers & set(fault["ranks"]):
                yield "F5", f"round {commit.number} was begun and committed during {fault}"


def final_restart(episode):
    """The last restart of an episode, if it has one."""
    restarts = (it for it in episode.faults if it["kind"] in RESTARTS and "fetch" in it)
    return max(restarts, key=lambda it: it["end"], default=None)


def all_are_up(episode, restart):
    """From when on promise 9's time runs: no fault is left, and TCP has recovered from any that outlasted the restart."""
    healed = [it["end"] for it in episode.faults if it["kind"] in ("cut", "partition") and it["end"] > restart["end"]]
    return max([episode.end] + [it + LINGER_SECONDS for it in healed])


def rounds_go_on(history):
    limit = recovery_limit(history.timeout)
    for episode in history.episodes:
        one, until = episode.single, min(episode.settled, history.ended)
        took = until - episode.end
        history.times["stalls in an episode"].append(history.stalled(episode.begin, until))
        if episode.recovery:
            history.times[f"{one['kind'] if one else 'overlapping'} over, until commit"].append(took)
        if took > limit + history.stalled(episode.end, until):
            yield (
                "L1",
                f"no commit for {took:.1f} s after the end of {episode.faults}",
            )
        elif (last := final_restart(episode)) and not (last.get("ruin") and history.log_is_lost()):
            if episode.recovery:
                since = "restart" if last["end"] == episode.end else "fault that outlasts a restart over,"
                history.times[f"{since} until commit"].append(took)
            if until > all_are_up(episode, last) + 5 + last["fetch"] + history.stalled(episode.end, until):
                yield 9, f"the first commit came {took:.2f} s after the restart of {last}, and any later fault"
        if (
            one
            and one["kind"] in ("cut", "strangers")
            and one.get("healing", 0) - one.get("struck", 0) > limit
        ):
            if not any(one["struck"] < it.called() and it.heard < one["healing"] for it in history.commits):
                yield "F6", f"nothing committed during {one}"


def older_incarnations_stop(history):
    for fault in (it for it in history.faults or [] if it["kind"] == "wake"):
        for process in (it for it in history.processes if it.name in fault["names"]):
            if not any(stop.get("superseded") for stop in process.events["stop"]):
                yield (
                    11,
                    f"{process} woke at {history.at(fault['begin'])}, and did not stop as superseded",
                )


CHECKS = [
    refusals_have_a_cause,
    survivors_hear_in_time,
    nothing_commits_that_lacks_a_vote,
    rounds_go_on,
    older_incarnations_stop,
]
