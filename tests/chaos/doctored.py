"""Ways to falsify a clean record, each with the promise that the checker must then find broken.

A few give a record that the documents allow, and must not be found to break it. Each takes the clean job's
history, and changes the events and faults that it was made from.
"""

DOCTORS = []


def breaks(promise, broken=True):
    def register(doctor):
        DOCTORS.append((doctor, promise, broken))
        return doctor

    return register


def keeps(promise):
    return breaks(promise, broken=False)


def a_commit(history):
    """A commit that every rank heard at once, with its block."""
    whole = lambda it: sum("block" in call.outcome for call in it.hearers) == history.size
    return next(it for it in history.commits[2:] if whole(it))


def a_restart(history):
    return next(it for it in history.processes if it.joined and it.joined["last"])


def an_answer(history):
    return next(answer for _, answer in history.processes[0].reads if answer and "digest" in answer)


def invent_fault(history, kind, begin, end, ranks):
    history.faults[:] = [
        {"kind": kind, "ranks": ranks, "begin": begin, "struck": begin, "healing": end, "end": end}
    ]


@breaks("1-2")
def a_wrong_block(history):
    a_commit(history).hearers[0].outcome["block"] ^= 1


@breaks("1-2")
def another_input(history):
    for call in a_commit(history).hearers:
        call.made["variant"] ^= 1


@breaks(3)
def a_wrong_read(history):
    an_answer(history)["digest"] ^= 1


@breaks(3)
def a_wrong_block_after_a_restart(history):
    a_restart(history).events["open"][0]["block"] ^= 1


@breaks(3)
def a_wrong_read_after_a_forgotten_round(history):
    dead = next(them[0] for them in history.by_rank if len(them) > 1 and them[0].events["outcome"])
    read = {"is": "read", "asked": history.commits[0].number, "seed": 0, "t": dead.ended}
    dead.all[:] = [it for it in dead.all if it["is"] not in ("read", "answer")]
    dead.all += [read, {"is": "answer", "digest": 0, "t": dead.ended}]
    last = history.commits[-1].number + 100
    dead.all.insert(-2, {"is": "open", "asked": last, "round": last, "began": dead.ended, "t": dead.ended})
    invent_fault(history, "kill", history.ended + 1, history.ended + 1, list(range(history.size)))
    history.faults[0]["ruin"] = True


@breaks(3)
def values_of_a_failed_round(history):
    failed = next(it.number for it in history.rounds.values() if it.failure)
    next(read for read, answer in history.processes[0].reads if answer is an_answer(history))["asked"] = (
        failed
    )


@breaks(4)
def one_rank_hears_a_failure(history):
    outcome = a_commit(history).hearers[0].outcome
    del outcome["tag"], outcome["block"]
    outcome.update(error="Failed", fault="GaveUp", ranks=[0], text="", last=None)


@breaks(4)
def two_ranks_hear_different_faults(history):
    next(it for it in history.rounds.values() if len(it.failures) > 1).failure["text"] = "another"


@breaks(4)
def rounds_out_of_order(history):
    a_commit(history).hearers[0].outcome["round"] += 1


def a_commit_that_the_history_lacks(history):
    """Makes the job bare and a restart a loss of history. A replaced process, still alive, saw a commit there."""
    history.processes[0].start["bare"] = True
    lost = next(it for it in history.rounds.values() if it.failure and it.failure["fault"] == "Restarted")
    for call in lost.failures:
        call.outcome["fault"] = "HistoryLost"
    old = [it for it in history.by_rank[lost.failure["ranks"][0]] if it.replaced < lost.heard][-1]
    saw = {
        "is": "open",
        "asked": lost.number,
        "round": lost.number,
        "tag": 0,
        "began": old.ended,
        "t": old.ended,
    }
    old.all += [saw, {"is": "stop", "superseded": True, "t": history.ended}]
    return lost, old, saw


@keeps(4)
def a_lost_commit_heard_before_the_replacement(history):
    a_commit_that_the_history_lacks(history)


@breaks(4)
def a_lost_commit_heard_after_the_replacement(history):
    _, old, saw = a_commit_that_the_history_lacks(history)
    saw["t"] = old.replaced + 0.001


@breaks(4)
def a_lost_commit_heard_by_a_survivor(history):
    lost, _, saw = a_commit_that_the_history_lacks(history)
    lost.failures[0].process.all.insert(1, dict(saw))


@breaks(4)
def a_lost_commit_in_a_stored_job(history):
    a_commit_that_the_history_lacks(history)
    history.processes[0].start["bare"] = False


@breaks(5)
def a_commit_before_a_call(history):
    a_commit(history).hearers[0].made["t"] += 1


@breaks(6)
def a_cancellation_behind_nothing(history):
    a_commit(history).hearers[0].outcome["behind"] = 1


@breaks(7)
def doubt_without_a_deadline(history):
    call = a_commit(history).hearers[0]
    call.wait["deadline"] = None
    call.process.all.append(
        {"is": "doubt", "call": call.made["call"], "round": 1, "ranks": [], "t": call.wait["t"]}
    )


@breaks(8)
def bad_input_commits(history):
    a_commit(history).hearers[0].made["bad"] = "index"


@breaks(9)
def a_restarted_rank_lacks_a_round(history):
    del a_restart(history).joined["kept"][0]


@breaks(9)
def a_slow_restart(history):
    invent_fault(
        history, "kill", history.began - 7, history.began - 6 - history.stalled(0, history.ended), [0]
    )
    history.faults[0].update(begin=history.faults[0]["end"], fetch=0)


def a_slow_sync(history, began, ended):
    events = history.processes[0].all
    events.append({"is": "slow sync", "began": began, "ended": ended, "t": events[-1]["t"]})


@breaks(9)
def a_restart_is_slower_than_two_overlapping_slow_syncs_explain(history):
    a_slow_restart(history)
    end = history.faults[0]["end"] - 3
    history.faults[0].update(begin=end, end=end)
    for _ in range(2):
        a_slow_sync(history, end - 10, end + 3)


@breaks(9)
def a_slow_restart_after_another_fault(history):
    a_slow_restart(history)
    earlier = history.faults[0]["begin"] - 1
    history.faults.append({"kind": "reset", "ranks": [0], "begin": earlier, "end": earlier})


def a_slow_restart_during(history, kind):
    a_slow_restart(history)
    restart, end = history.faults[0], history.faults[0]["end"]
    restart.update(begin=end - 1, end=end - 1)
    history.faults.append({"kind": kind, "ranks": [1], "begin": end - 2, "end": end})


@breaks(9)
def a_slow_restart_that_a_pause_outlasts(history):
    a_slow_restart_during(history, "pause")


@breaks(9)
def a_restart_is_slower_than_a_later_cut_explains(history):
    a_slow_restart_during(history, "cut")
    for fault in history.faults:
        fault.update(begin=fault["begin"] - 5, end=fault["end"] - 5)


@breaks(10)
def survivors_are_not_told(history):
    for call in (call for it in history.rounds.values() for call in it.failures):
        call.outcome["fault"] = call.outcome["fault"].replace("Restarted", "Unreachable")


@breaks(11)
def an_older_incarnation_goes_on(history):
    invent_fault(history, "wake", history.began, history.ended, [0])
    history.faults[0]["names"] = [history.by_rank[0][-1].name]


@breaks(13)
def a_restart_forgets_commits(history):
    a_restart(history).joined.update(last=None, kept=[])


@breaks(13)
def a_block_is_lost(history):
    an_answer(history).update(error="Lost", owner=0)


@breaks(13)
def the_last_round_expires(history):
    history.by_rank[0][-1].events["open"][-1].update(error="Expired", asked=history.commits[-1].number)


@breaks(14)
def a_block_is_unavailable_without_a_fault(history):
    history.faults.clear()
    an_answer(history).update(error="Unavailable", owner=0)
    for stall in (stall for process in history.processes for stall in process.events["stall"]):
        stall["ended"] = stall["began"]


@breaks(14)
def a_block_is_unavailable_beside_a_slow_sync(history):
    a_block_is_unavailable_without_a_fault(history)
    a_slow_sync(history, history.began - 100, history.ended + 100)


def a_read_beside_a_close(history, still_open):
    """Rank 0's block is unavailable when all have called close, and all but these have returned from it."""
    history.faults.clear()
    for event in (it for process in history.processes for it in process.all):
        if event.get("error") == "Unavailable":
            del event["error"]
    late, asked = history.ended + 100, history.commits[-1].number
    for them in history.by_rank:
        them[-1].all.append({"is": "call", "call": 0, "close": True, "t": late - 2})
        them[-1].all[:] = [it for it in them[-1].all if it["is"] != "closed"]
        them[-1].all.append({"is": "closed", "t": late + (0.5 if them[-1].rank in still_open else -0.5)})
    read = {"is": "open", "asked": asked, "began": late - 1, "error": "Unavailable", "owner": 0, "t": late}
    history.by_rank[-1][-1].all.append(read)


@keeps(14)
def unavailable_once_owner_and_partner_have_closed(history):
    a_read_beside_a_close(history, [history.size - 1])


def a_read_during_a_cut(history, deadline):
    """It is unavailable after 1 s."""
    a_read_beside_a_close(history, range(history.size))
    reader = history.by_rank[-1][-1]
    reader.settings["deadline"] = deadline
    invent_fault(history, "cut", reader.all[-1]["t"] - 2, reader.all[-1]["t"], [0])


@keeps(14)
def unavailable_at_the_deadline_during_a_cut(history):
    a_read_during_a_cut(history, 0.9)


@breaks(14)
def unavailable_before_the_deadline_during_a_cut(history):
    a_read_during_a_cut(history, 1.1)


@breaks(14)
def unavailable_without_a_deadline_during_a_cut(history):
    a_read_during_a_cut(history, None)


def a_read_by_a_paused_rank(history, timeouts):
    a_read_beside_a_close(history, range(history.size))
    read = history.by_rank[-1][-1].all[-1]
    invent_fault(history, "pause", read["t"] - timeouts * history.timeout, read["t"], [history.size - 1])


@keeps(14)
def unavailable_after_a_long_pause(history):
    a_read_by_a_paused_rank(history, 1.1)


@breaks(14)
def unavailable_after_a_short_pause(history):
    a_read_by_a_paused_rank(history, 0.9)


@breaks(14)
def unavailable_6_s_after_a_partition(history):
    a_read_beside_a_close(history, range(history.size))
    began = history.by_rank[-1][-1].all[-1]["began"]
    invent_fault(history, "partition", began - 9, began - 6, [history.size - 1])


def a_read_while_the_owner_is_dead(history, kind, strikes_partner, ago=0):
    """A second fault, which is over so long ago, has struck the partner's host or one that the read does not need."""
    a_read_beside_a_close(history, range(history.size))
    began, hosts = history.by_rank[-1][-1].all[-1]["began"], history.hosts
    needed = [hosts.host_of[it] for it in (hosts.partner(0), 0, history.size - 1)]
    host = needed[0] if strikes_partner else min(set(hosts.host_of) - set(needed))
    invent_fault(history, kind, began - ago - 3, began - ago, hosts.ranks[0 if kind == "cut" else host])
    history.faults[0]["ways"] = [(0, host)] if kind == "cut" else []
    history.faults.append({"kind": "kill", "ranks": [0], "begin": began - 20, "end": began + 2})


@keeps(14)
def unavailable_while_the_owner_is_dead_and_a_cut_strikes_its_partner(history):
    a_read_while_the_owner_is_dead(history, "cut", True)


@breaks(14)
def unavailable_while_the_owner_is_dead_and_a_cut_is_elsewhere(history):
    a_read_while_the_owner_is_dead(history, "cut", False)


@breaks(14)
def unavailable_while_the_owner_is_dead_and_a_partition_is_elsewhere(history):
    a_read_while_the_owner_is_dead(history, "partition", False)


@breaks(14)
def unavailable_while_the_owner_is_dead_6_s_after_its_partner_was_cut_off(history):
    a_read_while_the_owner_is_dead(history, "partition", True, ago=6)


@breaks(14)
def unavailable_before_the_owner_has_closed(history):
    a_read_beside_a_close(history, [0, history.size - 1])


@breaks(14)
def unavailable_before_the_partner_has_closed(history):
    a_read_beside_a_close(history, [history.hosts.partner(0), history.size - 1])


@breaks("F1")
def resets_cause_refusals(history):
    for fault in history.faults:
        fault["kind"] = "reset"


@breaks("F1")
def a_refusal_that_names_nobody(history):
    refused = next(it for it in history.rounds.values() if it.failure and it.failure["fault"] == "Restarted")
    refused.failure["ranks"] = []


@breaks(10)
def a_restart_that_never_was(history):
    for call in a_commit(history).hearers:
        call.outcome.update(error="Failed", fault="Restarted", ranks=[0], text="restarted", last=None)
        call.outcome["t"] = history.began


@breaks("F2")
def a_late_refusal(history):
    begin = history.began - 10 - history.stalled(0, history.ended)
    invent_fault(history, "kill", begin, history.ended, [history.size - 1])
    first = history.by_rank[0][0]
    first.start["t"], first.calls[0].wait["t"] = begin - 1, begin


@breaks("F3")
def doubt_that_names_nobody(history):
    a_late_refusal(history)
    history.faults[0]["ranks"] = list(range(1, history.size))
    history.by_rank[0][0].all.append({"is": "doubt", "call": 1, "round": 1, "ranks": [], "t": history.began})


@breaks("F4")
def a_commit_across_a_partition(history):
    invent_fault(history, "partition", history.began, history.ended, [0])


@breaks("F5")
def a_commit_without_the_disk(history):
    invent_fault(history, "stalled-disk", history.began, history.ended, [0])


@breaks("F5")
def a_commit_without_the_copy(history):
    invent_fault(history, "stalled-disk", history.began, history.ended, [0])
    for call in (call for process in history.by_rank[0] for call in process.calls):
        call.made["owns"] = False


@breaks("F5")
def a_commit_on_a_failing_disk(history):
    invent_fault(history, "failing-disk", history.began, history.ended, [0])


@breaks(4)
def forgotten_without_lagging(history):
    next(it for it in history.rounds.values() if it.failure).failure["fault"] = "Forgotten"


@breaks(17)
def a_thread_panics(history):
    history.processes[0].all.append({"is": "panic", "text": "panicked at", "t": history.ended})


def a_bare_read(history, error, victims):
    """Makes the job bare, and has a read of rank 0's last block give this error, long after these were killed."""
    history.processes[0].start["bare"] = True
    reader, late = history.by_rank[-1][-1], history.ended + 100
    holder = history.by_rank[0][-1]
    close = min(it.made["call"] for it in holder.calls if it.made.get("close"))
    holder.all[:] = [it for it in holder.all if it.get("call", 0) < close]
    asked = history.commits[-1].number
    reader.all.append({"is": "open", "asked": asked, "began": late, "error": error, "owner": 0, "t": late})
    struck = history.ended + 1
    history.faults.append(
        {
            "kind": "kill",
            "ranks": victims,
            "begin": struck,
            "struck": struck,
            "healing": late + 1,
            "end": late + 1,
        }
    )


@breaks("B")
def lost_without_a_death(history):
    a_bare_read(history, "Lost", [1])


@breaks("B")
def lost_without_a_witness(history):
    a_bare_read(history, "Lost", history.hosts.ranks[0])


@breaks("B")
def unavailable_beside_a_witness(history):
    a_bare_read(history, "Unavailable", [0])


@breaks("F6")
def nothing_commits_during_a_cut(history):
    invent_fault(history, "cut", history.began - 100, history.began, [0])


@breaks("L1")
def rounds_stop(history):
    invent_fault(history, "reset", history.began - 1000, history.began - 1000, [0])


@breaks("L2")
def a_rank_stops(history):
    history.processes[0].all.append({"is": "stop", "error": "Internal", "t": history.ended})


def a_declaration(history, choose):
    """Rank 0 and its partner lose their disks. `choose` takes those and the others, and gives whom the job names."""
    lost, late = [0, history.hosts.partner(0)], history.ended + 1
    history.faults.append({"kind": "kill", "ranks": lost, "begin": late, "end": late})
    history.faults[-1] |= {"disks": "too many lost", "wiped": lost}
    named = choose(lost, [it for it in range(history.size) if it not in lost])
    history.by_rank[0][-1].all.append({"is": "declares", "ranks": named, "blocks": True, "t": late})


@keeps(9)
def the_lost_stores_are_named(history):
    a_declaration(history, lambda lost, _: lost)


@breaks(9)
def a_sound_store_is_named_as_missing(history):
    a_declaration(history, lambda lost, others: lost + others[:1])


@breaks(9)
def an_empty_store_is_not_named(history):
    a_declaration(history, lambda lost, _: lost[:1])


@breaks(4)
def a_restarted_rank_is_told_that_the_last_commit_has_expired(history):
    last = history.commits[-1].number
    told = {"is": "recalled", "asked": last, "decided": last, "error": "Expired", "t": history.ended}
    history.by_rank[0][-1].all.append(told)


@breaks(14)
def a_block_is_unavailable_while_two_faults_spare_its_copy(history):
    spared = {0, history.hosts.partner(0)}
    reader, late = history.by_rank[max(set(range(history.size)) - spared)][-1], history.ended + 1
    for it in history.faults:
        it.pop("visits", None)
    history.faults += [{"kind": kind, "ranks": [0], "begin": late, "end": late} for kind in ("pause", "kill")]
    for it in history.processes:
        it.all[:] = [event for event in it.all if event["is"] != "closed"]
    asked = history.commits[-1].number
    reader.all.append({"is": "open", "asked": asked, "began": late, "error": "Unavailable", "owner": 0, "t": late})
