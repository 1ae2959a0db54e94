"""What those who wait are told: a join, a read and a close with a deadline, `coscatter status`, and the warnings."""

import re

# The documents say "a few seconds" for news to reach `coscatter status`, and give no figure for a deadline.
NEWS_SECONDS, LATE_SECONDS = 5, 1
# A joiner hears who is missing in answer to its posts, which are at most this far apart.
POST_SECONDS = 0.625


def is_late(process, began, ended, allowed):
    stalls = process.events["stall"]
    stalled = sum(max(0, min(ended, it["ended"]) - max(began, it["began"])) for it in stalls)
    return ended > began + allowed + LATE_SECONDS + stalled


def was_opening_its_store(history, process, time):
    """Whether only the machine's stalls had kept it from announcing itself. It does that once it has made its pool."""
    has_pool = lambda seen: any(name.endswith("coscatter-pool") for name, *_ in seen["files"])
    # One that gave up first had not got that far by its end.
    end = max(it["t"] for it in process.all)
    opened = min((it["t"] for it in process.events["shared"] if has_pool(it)), default=end)
    was_held_up = any(it["began"] < time for it in process.events["slow sync"])
    return was_held_up and time < opened <= time + history.stalled(process.started, opened)


def also_missing(history, fault, time):
    """The joiners that may have timed out and left by this time, and those of which no word can have come yet."""
    return {
        it.rank
        for it in history.processes
        if it.name in fault["joiners"]
        and (it.started + it.settings["join timeout"] <= time or was_opening_its_store(history, it, time - POST_SECONDS))
    } - {*fault["ranks"]}


def joins_time_out(history):
    for fault in (it for it in history.faults or [] if "joiners" in it):
        for process in (it for it in history.processes if it.name in fault["joiners"]):
            allowed, stop = process.settings["join timeout"], next(iter(process.events["stop"]), {})
            if process.joined:
                yield "J", f"{process} joined while {fault['ranks']} were dead"
            elif stop.get("error") != "JoinTimeout":
                yield "J", f"{process} did not time out in {allowed} s, during {fault}"
            elif stop["t"] < process.started + allowed or is_late(
                process, process.started, stop["t"], allowed
            ):
                yield "J", f"{process} timed out after {stop['t'] - process.started:.2f} s, not {allowed}"
            elif set(fault["ranks"]) != set(stop["ranks"]) - also_missing(history, fault, stop["t"]):
                yield "J", f"{process} timed out naming {stop['ranks']}, but {fault['ranks']} were missing"
            history.counts["joins timed out"] += 1


def reads_and_closes_keep_the_deadline(history):
    for process in (it for it in history.processes if it.settings.get("deadline")):
        deadline = process.settings["deadline"]
        for read, answer in (it for it in process.reads if it[1]):
            history.counts.update(["reads that met their deadline"] * (answer["t"] >= read["t"] + deadline))
            if is_late(process, read["t"], answer["t"], deadline):
                yield "D", f"{process} read for {answer['t'] - read['t']:.2f} s, with the deadline {deadline}"
        for call in (it for it in process.calls if it.made.get("close") and it.wait):
            back = next(
                iter(call.doubts + [call.outcome] * bool(call.outcome) + process.events["closed"]), None
            )
            history.counts.update(["closes in doubt"] * bool(call.doubts))
            if back and is_late(process, call.wait["t"], back["t"], deadline):
                yield (
                    "D",
                    f"{call}, a close, took {back['t'] - call.wait['t']:.2f} s, with the deadline {deadline}",
                )


def named(said, reasons):
    """The ranks that an answer of `coscatter status` lists for these reasons."""
    return {rank["rank"] for it in said["waiting_for"] if it["why"] in reasons for rank in it["ranks"]}


def untrue_outcomes(history, ask):
    for told in ask["said"]["outcomes"]:
        for number in range(told["first_round"], told["last_round"] + 1):
            it = history.rounds.get(number)
            if it and (
                it.committed != (told["outcome"] == "committed") or it.committed and it.tag != told["tag"]
            ):
                yield number


def status_names_the_culprit(history):
    for fault in (it for it in history.faults or [] if "asks" in it):
        what = {key: it for key, it in fault.items() if key not in ("asks", "warnings")}
        asks = [it for it in fault["asks"] if not it["stranger"]]
        history.counts["answers to status"] += len(asks)
        if any(it["code"] == 0 for it in fault["asks"] if it["stranger"]):
            yield "S", f"status was answered without the job's key, during {what}"
        for ask in asks:
            if ask["code"]:
                if history.stalled(ask["began"], ask["t"]) < 1:
                    yield "S", f"status failed with {ask['said']!r}, during {what}"
                continue
            wrongly = named(ask["said"], ["unreachable"]) - set(fault["ranks"])
            if wrongly and "joiners" not in fault and not history.starved(ask["t"]):
                yield "S", f"status called {wrongly} unreachable at {history.at(ask['t'])}, during {what}"
            yield from (
                ("S", f"status gave round {it} another outcome") for it in untrue_outcomes(history, ask)
            )
        if not fault["reasons"]:
            history.times["status of a busy job"] += [it["t"] - it["began"] for it in asks]
            continue
        first, last = asks[0]["began"], asks[-1]
        overdue = last["began"] > first + NEWS_SECONDS + history.stalled(first, last["t"])
        if not last["code"] and named(last["said"], fault["reasons"]) & set(fault["ranks"]):
            history.times["asking until status names it"].append(last["t"] - first)
        elif not last["code"] and overdue:
            yield "S", f"status still said {last['said']['waiting_for']}, during {what}"


def warned_of(warnings):
    """The ranks that these lines of a log name, other than as their writer."""
    lists = (it for line in warnings for it in re.findall(r"ranks? (\d[\d, -]*)", line.partition("warn:")[2]))
    spans = (span for it in lists for span in re.findall(r"(\d+)(?:-(\d+))?", it))
    return {rank for low, high in spans for rank in range(int(low), int(high or low) + 1)}


def waiting_ranks_warn(history):
    for fault in (it for it in history.faults or [] if "warnings" in it):
        history.counts["waits with a warning"] += 1
        if not warned_of(fault["warnings"]) & set(fault["ranks"]) and not history.starved(fault["healing"]):
            yield (
                7,
                f"no warning named {fault['ranks']} during a {fault['kind']}, only {fault['warnings'][:3]}",
            )


def the_launcher_keeps_its_word(history):
    for fault in (it for it in history.faults or [] if "launcher" in it):
        seen = fault["launcher"]
        history.counts[f"launchers ended by {seen['ending']}"] += 1
        codes = {"out of restarts": 128 + 9, "own code": seen["own code"], "close": 0, "SIGTERM": 128 + 15}
        if seen["code"] != codes.get(seen["ending"], -9):
            yield "R", f"the launcher's exit code is wrong: {seen}"
        if seen["restarts"] != [[str(it) for it in range(count + 1)] for count in seen["crashes"]]:
            yield "R", f"the restarts are not one for each crash within the limit: {seen}"
        took = seen["ended"] - fault["begin"] - history.stalled(fault["begin"], seen["ended"])
        if seen["ending"] != "close" and took > seen["grace"] + 2 + LATE_SECONDS:
            yield "R", f"the launcher took {took:.2f} s to end: {seen}"
        if (
            seen["ending"] in ("out of restarts", "own code")
            and seen["ended"] < fault["begin"] + seen["grace"]
        ):
            yield "R", f"the launcher gave the survivors no grace: {seen}"
        if seen["left"]:
            yield "R", f"the launcher left processes behind: {seen}"
        if seen["key shown"]:
            yield 16, "the key is in a command line or in the launcher's output"
        if seen["panicked"]:
            yield 17, "there is a panic in the launcher's output"


CHECKS = [
    joins_time_out,
    reads_and_closes_keep_the_deadline,
    status_names_the_culprit,
    waiting_ranks_warn,
    the_launcher_keeps_its_word,
]
