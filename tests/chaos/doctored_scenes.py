"""More falsified records, as in doctored.py, for the checks that only scenes and launchers switch on."""

from doctored import a_late_refusal, a_restart, breaks, invent_fault, keeps


def a_long_wait(history, **details):
    """Rank 0 waits for 10 s in its first call, from the start of a fault on the last rank."""
    a_late_refusal(history)
    fault = history.faults[0]
    fault.update(details)
    history.by_rank[0][0].joined["t"] = fault["begin"] - 0.5
    # Beside another fault, it is out of the reach of the checks for faults on their own.
    history.faults.append({"kind": "reset", "ranks": [0], "begin": fault["begin"], "end": fault["end"]})
    return fault


@breaks(12)
def a_kill_holds_up_a_founding(history):
    a_long_wait(history, founding=[1])


@breaks(12)
def a_pause_holds_up_a_founding(history):
    a_long_wait(history, kind="pause", founding=[1])


@breaks(12)
def a_kill_in_a_founding_is_never_named(history):
    first = history.by_rank[0][0]
    a_long_wait(history, founding=[1])["healing"] = history.began
    first.calls[0].wait["t"] = history.began


@breaks(12)
def a_restart_on_a_dead_disk_holds_up_the_others(history):
    a_long_wait(history, kind="dead-disks", restarting=True)


@breaks(12)
def a_dead_disk_holds_up_a_founding(history):
    a_long_wait(history, kind="dead-disks", founding=[1])


@breaks(12)
def a_founding_is_blamed_on_a_bystander(history):
    lost = next(it for it in history.rounds.values() if it.failure and it.failure["fault"] == "Restarted")
    hearer = next(it for it in lost.failures if it.process.joined["t"] < it.outcome["t"] - 0.002)
    hearer.outcome.update(fault="Unreachable", ranks=[hearer.process.rank])
    other = (hearer.process.rank + 1) % history.size
    invent_fault(history, "kill", hearer.outcome["t"] - 0.001, hearer.outcome["t"] + 0.001, [other])
    history.faults[0]["founding"] = [other]


def a_restarted_rank_is_blamed(history, joined):
    """Another rank is killed in its founding. The refusal is of its first round, or of the one before."""
    process, time = history.by_rank[a_restart(history).rank][-1], history.ended + 10
    first = next(it["round"] for it in process.events["outcome"] if "round" in it)
    victim, hearer = [them[-1] for them in history.by_rank if process not in them][:2]
    told = {"is": "outcome", "call": 0, "error": "Failed", "fault": "Unreachable", "text": "", "last": None}
    hearer.all[1:] = [hearer.joined, {"is": "call", "call": 0, "t": time}]
    hearer.all.append(told | {"round": first - (not joined), "ranks": [process.rank], "t": time})
    invent_fault(history, "kill", time - 0.001, time + 0.001, [victim.rank])
    history.faults[0]["founding"] = [process.rank]


@keeps(12)
def a_rank_is_blamed_while_it_joins(history):
    a_restarted_rank_is_blamed(history, joined=False)


@breaks(12)
def a_rank_is_blamed_after_it_has_joined(history):
    a_restarted_rank_is_blamed(history, joined=True)


@breaks("F2")
def a_late_refusal_during_a_cut(history):
    a_long_wait(history, cut=[0, 1])


@breaks("F2")
def a_caller_waits_for_the_others_to_retry(history):
    a_long_wait(history, alone=0)


@breaks("F2")
def a_laggard_waits_once_it_has_called(history):
    a_long_wait(history, alone=1)


def a_wait_for_dead_disks(history, called):
    fault = a_long_wait(history, kind="dead-disks", ranks=list(range(history.size)), healing=history.began)
    history.by_rank[0][0].calls[0].made["t"] = fault["struck"] + called


@breaks("F7")
def dead_disks_hold_up_a_round(history):
    a_wait_for_dead_disks(history, 0.001)


@keeps("F7")
def dead_disks_hold_up_a_round_that_all_had_called(history):
    a_wait_for_dead_disks(history, -0.001)


@breaks("F5")
def a_commit_on_dead_disks(history):
    invent_fault(history, "dead-disks", history.began, history.ended, [0])


def a_failure_is_recalled_as_restarted(history, dead, survivor=False):
    """While these ranks' disks were dead, a round failed as *disk*. A later process is told *restarted*."""
    late, number = history.ended + 10, max(history.rounds) + 1
    failed = {"error": "Failed", "round": number, "ranks": [0], "last": None}
    hearers = [them[-1] for them in history.by_rank[: 1 + survivor]]
    for process in hearers:
        process.all[:] = [it for it in process.all if "call" not in it] + [
            {"is": "call", "call": 0, "t": late}
        ]
        process.all += [failed | {"is": "outcome", "call": 0, "fault": "Disk", "text": "disk", "t": late}]
    told = failed | {"is": "recalled", "asked": number, "decided": number, "fault": "Restarted", "text": ""}
    history.records["successor"] = [hearers[0].start | {"t": late + 1}, told | {"t": late + 2}]
    history.faults.append({"kind": "dead-disks", "ranks": dead, "begin": late - 1, "end": late + 1})
    return history.records["successor"][1]


@keeps(4)
def a_fault_that_no_disk_held_dies_with_its_hearers(history):
    a_failure_is_recalled_as_restarted(history, sorted(history.hosts.voters))


@breaks(4)
def a_fault_changes_though_most_voters_could_write(history):
    a_failure_is_recalled_as_restarted(history, sorted(history.hosts.voters)[:2])


@keeps(4)
def a_fault_that_a_failing_majority_took_dies_with_its_hearers(history):
    a_failure_is_recalled_as_restarted(history, sorted(history.hosts.voters)[:3])


def a_number_goes_with_a_disk(history, failing):
    *dead, lost = sorted(history.hosts.voters)[: failing + 1]
    told = a_failure_is_recalled_as_restarted(history, dead)
    told["decided"], told["asked"] = told["decided"] - 1, told["asked"] + 1
    history.faults.append(
        {"kind": "kill", "ranks": [lost], "of": lost, "begin": told["t"] - 2, "end": told["t"] - 1}
    )


@keeps(4)
def a_number_is_lost_with_the_last_disk_that_could_write(history):
    a_number_goes_with_a_disk(history, len(history.hosts.voters) - 1)


@breaks(4)
def a_number_is_lost_though_a_disk_that_could_write_is_left(history):
    a_number_goes_with_a_disk(history, 2)


@breaks(4)
def a_number_is_lost_within_the_tolerance(history):
    a_number_goes_with_a_disk(history, 1)


@breaks(4)
def a_fault_changes_though_it_was_not_the_last(history):
    a_failure_is_recalled_as_restarted(history, sorted(history.hosts.voters))
    events = history.by_rank[0][-1].all
    events += [events[-2] | {"call": 1}, events[-1] | {"call": 1, "round": events[-1]["round"] + 1}]
    events[-2]["t"] += 0.001
    history.records["successor"][1]["decided"] += 1


@breaks(4)
def a_fault_changes_though_a_hearer_lives(history):
    a_failure_is_recalled_as_restarted(history, sorted(history.hosts.voters), survivor=True)


@breaks(4)
def the_number_of_a_failed_round_is_free_again(history):
    told = a_failure_is_recalled_as_restarted(history, sorted(history.hosts.voters))
    told["decided"] -= 1


@breaks(4)
def a_commit_is_recalled_with_another_tag(history):
    told = {"is": "recalled", "asked": history.commits[0].number, "decided": max(history.rounds), "tag": 0}
    a_restart(history).all.append(told | {"t": history.ended})


def a_join(history, seconds, missing):
    """A process may take 5 s to join, while rank 1 is dead."""
    start = history.by_rank[0][0].start | {"t": history.ended}
    stop = {"is": "stop", "error": "JoinTimeout", "ranks": missing, "t": history.ended + seconds}
    history.records["joiner"] = [start, {"is": "settings", "join timeout": 5, "t": history.ended}, stop]
    invent_fault(history, "kill", history.ended, history.ended, [1])
    history.faults[0]["joiners"] = ["joiner"]


@keeps("J")
def a_join_times_out(history):
    a_join(history, 5.1, [1])


@breaks("J")
def a_join_times_out_early(history):
    a_join(history, 4, [1])


@breaks("J")
def a_join_times_out_late(history):
    a_join(history, 7, [1])


@breaks("J")
def a_join_names_another_rank(history):
    a_join(history, 5.1, [0])


@breaks("J")
def a_join_names_a_healthy_rank_too(history):
    a_join(history, 5.1, [1, 2])


def a_join_names_a_rank_that_opened_its_store(history, after_seconds, why="slow sync", lasting=10):
    a_join(history, 5.1, [1, 2])
    start, settings, stop = (it | {"t": it["t"] + 1} for it in history.records["joiner"])
    opened = history.ended + after_seconds
    before = {"is": why, "began": max(start["t"], opened - lasting), "ended": opened, "t": opened}
    after = {"is": "shared", "boot": "", "files": [["/memfd:coscatter-pool", 0, "open"]], "t": opened}
    history.records["other"] = [start | {"rank": 2}, settings, before, after, stop | {"ranks": [1]}]
    history.faults[0]["joiners"].append("other")


@keeps("J")
def a_join_names_a_rank_that_had_yet_to_open_its_store(history):
    a_join_names_a_rank_that_opened_its_store(history, 4.6)


@breaks("J")
def a_join_names_a_rank_that_had_opened_its_store_in_time(history):
    a_join_names_a_rank_that_opened_its_store(history, 4.4)


@breaks("J")
def a_join_names_a_rank_that_was_slow_to_open_a_store_on_a_quick_disk(history):
    a_join_names_a_rank_that_opened_its_store(history, 4.6, why="no reason")


@breaks("J")
def a_join_names_a_rank_that_was_slower_to_open_its_store_than_a_slow_sync_explains(history):
    a_join_names_a_rank_that_opened_its_store(history, 4.6, lasting=0.01)


@breaks("D")
def a_read_outlasts_the_deadline(history):
    process = next(it for it in history.processes if it.reads and it.reads[0][1])
    process.settings["deadline"] = 1
    process.reads[0][0]["t"] -= 100


@breaks("D")
def a_close_outlasts_the_deadline(history):
    process = history.by_rank[0][-1]
    process.settings["deadline"] = 100
    process.all += [
        {"is": kind, "call": 0, "close": True, "t": history.began - 200} for kind in ("call", "wait")
    ]


def a_status(history, why="not_called", rank=0, tag=None, stranger=1, code=0):
    """Rank 0 has been late for long, and `coscatter status` is asked."""
    commit, began = history.commits[0], history.ended + 100
    outcome = {"first_round": commit.number, "last_round": commit.number, "outcome": "committed"}
    said = {
        "waiting_for": [{"why": why, "ranks": [{"rank": rank}]}],
        "outcomes": [outcome | {"tag": tag or commit.tag}],
    }
    asks = [{"began": began, "t": began, "code": stranger, "said": "", "stranger": True}]
    asks += [
        {"began": it, "t": it, "code": code, "said": said, "stranger": False} for it in (began, began + 6)
    ]
    invent_fault(history, "slow-caller", began, began + 7, [0])
    history.faults[0].update(asks=asks, reasons=["not_called"])


@keeps("S")
def status_names_the_late_rank(history):
    a_status(history)


@breaks("S")
def status_names_another_rank(history):
    a_status(history, rank=1)


@breaks("S")
def status_gives_another_reason(history):
    a_status(history, why="storing")


@breaks("S")
def status_gives_another_tag(history):
    a_status(history, tag=99)


@breaks("S")
def status_answers_a_stranger(history):
    a_status(history, stranger=0)


@breaks("S")
def status_has_no_answer(history):
    a_status(history, code=1)


@breaks(7)
def a_warning_names_only_its_writer(history):
    invent_fault(history, "slow-caller", history.ended + 100, history.ended + 100, [0])
    history.faults[0]["warnings"] = [
        "coscatter: rank 0: warn: round 0 has been open for 2 s; ranks 1, 2: late"
    ]


def a_launcher(history, seconds=1.5, **changes):
    seen = {
        "ending": "out of restarts",
        "code": 137,
        "grace": 1,
        "own code": 7,
        "left": [],
        "panicked": False,
    }
    seen |= {"key shown": False, "restarts": [["0", "1"]], "crashes": [1], "ended": history.ended + seconds}
    invent_fault(history, "kill", history.ended, history.ended, [0])
    history.faults[0]["launcher"] = seen | changes


@keeps("R")
def a_launcher_gives_up(history):
    a_launcher(history)


@breaks("R")
def a_launcher_hides_a_crash(history):
    a_launcher(history, code=0)


@breaks("R")
def a_launcher_restarts_too_often(history):
    a_launcher(history, restarts=[["0", "1", "2"]])


@breaks("R")
def a_launcher_gives_no_grace(history):
    a_launcher(history, 0.5)


@breaks("R")
def a_launcher_lingers(history):
    a_launcher(history, 10)


@breaks("R")
def a_launcher_leaves_a_rank(history):
    a_launcher(history, left=["chaos-client"])


@breaks(16)
def a_launcher_shows_the_key(history):
    a_launcher(history, **{"key shown": True})


@breaks(15)
def memory_is_over_its_bound(history):
    history.processes[0].all.append({"is": "memory", "bytes": 1 << 30, "bound": 1 << 29, "t": history.ended})


@breaks(15)
def memory_is_over_its_bound_before_a_large_input(history):
    process = max(history.processes, key=lambda it: len(it.calls))
    process.calls[-1].made["bytes"] = 1 << 30
    for more, time in enumerate([history.began, history.ended]):
        process.all.append({"is": "memory", "bytes": (1 << 30) + more, "bound": 1 << 29, "t": time})


@breaks(15)
def memory_is_over_its_bound_by_copies_of_begun_inputs(history):
    process = max(history.processes, key=lambda it: len(it.calls))
    for call in process.calls[:2]:
        call.made["bytes"], call.outcome["t"] = 3 << 30, history.ended
    process.all.append({"is": "memory", "bytes": 6 << 30, "bound": 1 << 29, "t": history.ended})


@breaks(15)
def memory_at_rest_is_over_its_bound(history):
    weight = {"is": "memory at rest", "bytes": 1 << 30, "bound": 1 << 29, "t": history.ended}
    history.processes[0].all.append(weight)


@breaks(15)
def buffers_are_over_the_budget(history):
    process = history.processes[0]
    usage = {"is": "usage", "buffers": process.settings["budget"] + 1, "sweeps": 1, "t": history.ended}
    process.all.append(usage)


def maps(process, name, access, time):
    process.all.append({"is": "shared", "boot": "", "files": [[name, 7, access]], "t": time})


@breaks(15)
def shared_memory_has_a_name(history):
    maps(history.processes[0], "/dev/shm/pool", "rw-s", history.processes[0].ended)


@breaks(15)
def a_replaced_neighbours_pool_stays_mapped(history):
    old = min(history.processes, key=lambda it: it.superseded)
    maps(old, "/memfd:pool", "rw-s", old.ended)
    for other in (it[-1] for it in history.by_rank if it[-1].rank != old.rank):
        maps(other, "/memfd:pool", "r--s", history.ended + 5)


def a_store_is_seen(history, **seen):
    history.faults[0].update(seen)


@breaks("V")
def a_store_of_another_version_is_taken_up(history):
    a_store_is_seen(history, foreign={"tried": [history.processes[0].name], "before": [], "after": []})


@breaks("V")
def a_store_of_another_version_is_changed(history):
    a_store_is_seen(history, foreign={"tried": [], "before": [[["state", "a"]]], "after": [[["state", "b"]]]})


@breaks("V")
def a_damaged_file_goes_before_a_good_copy_comes(history):
    a_store_is_seen(history, damaged={"files": 2, "left": 1})


@breaks("S")
def a_shortage_of_copies_is_not_shown(history):
    a_store_is_seen(history, repairing=True, shortage={"listed": [], "warned": list(range(history.size))})
