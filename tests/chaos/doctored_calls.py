"""More falsified records, as in doctored.py: for gathers, callbacks, grids and patterns."""

from doctored import a_commit, a_late_refusal, a_restart, breaks, invent_fault, keeps


def a_gather(history):
    """One that every rank heard, and of which some have values."""
    whole = (it for it in history.gathers if len(it.gatherers) == history.size)
    return next(it for it in whole if any("values" in call.outcome for call in it.gatherers))


def a_gatherer(history):
    return next(call for call in a_gather(history).gatherers if "values" in call.outcome)


def fail(call, fault, text, ranks):
    for key in ("tag", "block", "gathered", "kept"):
        call.outcome.pop(key, None)
    call.outcome.update(error="Failed", fault=fault, ranks=ranks, text=text, last=None)


@breaks(23)
def a_wrong_gathered_value(history):
    a_gatherer(history).outcome["values"] ^= 1


@breaks(23)
def an_output_that_is_not_whole_after_a_doubt(history):
    call = a_gatherer(history)
    call.outcome["values"] ^= 1
    doubt = {"is": "doubt", "call": call.made["call"], "round": call.outcome["round"], "ranks": []}
    call.process.all.append(doubt | {"t": call.outcome["t"]})


@breaks(23)
def values_from_the_blocks_of_another_try(history):
    for call in a_gather(history).calls.values():
        call.made["salt"] ^= 1


@breaks(23)
def a_gather_expires_a_result(history):
    outcome = history.gathers[-1].gatherers[0].outcome
    outcome["kept"] = outcome["kept"][1:]


@breaks(23)
def a_gather_is_the_last_commit(history):
    a_gatherer(history).outcome["last"] = [a_gather(history).number, a_gather(history).tag]


@breaks(4)
def one_rank_hears_that_a_gather_failed(history):
    fail(a_gatherer(history), "GaveUp", "", [0])


@breaks(4)
def a_gather_can_be_opened(history):
    it = a_gather(history)
    opened = {"is": "open", "asked": it.number, "round": it.number, "tag": it.tag, "began": it.heard}
    history.processes[0].all.insert(1, opened | {"t": it.heard})


def a_gather_is_recalled(history, **told):
    asked = {"is": "recalled", "asked": a_gather(history).number, "decided": max(history.rounds)}
    a_restart(history).all.append(asked | told | {"t": history.ended})


@keeps(4)
def a_gather_is_recalled_as_a_commit_without_an_array(history):
    a_gather_is_recalled(history, tag=0)


@breaks(4)
def a_gather_is_recalled_as_failed(history):
    a_gather_is_recalled(history, error="Failed", fault="Forgotten", text="Forgotten")


@breaks(5)
def a_gather_commits_before_a_call(history):
    a_gatherer(history).made["t"] = a_gather(history).heard + 0.001


@breaks(5)
def a_gather_commits_against_a_scatter(history):
    del a_gatherer(history).made["as"]


@breaks(8)
def a_gather_commits_with_a_short_block(history):
    a_gatherer(history).made["bad"] = "block"


@breaks("F4")
def a_gather_across_a_partition(history):
    it = a_gather(history)
    invent_fault(history, "partition", min(call.made["t"] for call in it.calls.values()) - 1e-4, 0, [0])
    history.faults[0].update(healing=it.heard + 1e-4, end=it.heard + 1e-4)


def a_refusal(history, mistake, fault, text, named=0):
    """Rank 0 makes a mistake, and the round fails."""
    it = a_commit(history)
    it.calls[0].made["bad"] = mistake
    for call in it.hearers:
        fail(call, fault, text, [named])


@keeps(8)
def an_index_outside_a_grid_is_named(history):
    a_refusal(history, "outside", "BadInput", "what: OutsideGrid")


@breaks(8)
def bad_input_names_a_bystander(history):
    a_refusal(history, "outside", "BadInput", "what: OutsideGrid", named=1)


@breaks(8)
def bad_input_names_another_fault(history):
    a_refusal(history, "output", "BadInput", "what: BlockLength")


@breaks(8)
def a_mismatch_names_another_field(history):
    a_refusal(history, "order", "Mismatch", "field: Tag")


def boxes_are_learnt(history, box, **told):
    it = a_gather(history)
    for call in it.calls.values():
        call.made["box"] = "right"
    a_gatherer(history).made["box"] = box
    a_gatherer(history).outcome.update(told)
    return it


@breaks(26)
def ranks_learn_another_grid(history):
    boxes_are_learnt(history, "right", **{"same layout": False})


@breaks(26)
def boxes_that_leave_a_gap_are_taken(history):
    boxes_are_learnt(history, "gap", **{"same layout": True})


@breaks(26)
def a_box_that_sticks_out_is_blamed_on_another_rank(history):
    number, other = boxes_are_learnt(history, "sticks out").number + 1, a_gatherer(history).process.rank + 1
    hearer = history.processes[0]
    hearer.all += [{"is": it, "call": 0, "round": number, "t": hearer.ended} for it in ("call", "outcome")]
    for outcome in (it for one in history.processes for it in one.all if it["is"] == "outcome"):
        if outcome.get("round") != number:
            continue
        text = f"what: Refused why: the box of rank {other}"
        outcome.update(error="Failed", fault="BadInput", ranks=[other], text=text, last=None)


def a_callback(history, event="callback", **seen):
    """Something is recorded of the callback of a call that committed."""
    call = a_commit(history).hearers[0]
    usual = {"passes": 1, "next": 0, "disorder": None, "unwound": False, "usage": {"passes": 1}}
    for kind, fields in {"callback": usual, event: usual | seen}.items():
        call.process.all.append({"is": kind, "call": call.made["call"], "t": call.process.ended} | fields)


@keeps(25)
def a_callback_is_asked_twice(history):
    a_callback(history, passes=2, usage={"passes": 2})


@breaks(25)
def a_callback_is_asked_more_often_than_is_said(history):
    a_callback(history, passes=2)


@breaks(25)
def a_callback_is_asked_out_of_turn(history):
    a_callback(history, disorder={"start": 5, "end": 9})


@breaks(25)
def a_callback_is_not_asked_for_its_last_items(history):
    a_callback(history, next=5)


@breaks(25)
def a_panic_is_swallowed(history):
    a_callback(history, "misdeed", did="panic")


@breaks(25)
def a_panic_goes_on_before_its_round_has_failed(history):
    a_callback(history, "misdeed", did="panic")
    a_commit(history).hearers[0].process.all[-2].update(unwound=True, decided=False)


@breaks(25)
def a_callback_makes_a_round(history):
    a_callback(history, "meddled", got=[None, "Usage", "Usage"])


@breaks(8)
def a_round_commits_though_its_callback_changed_a_write(history):
    a_callback(history, "misdeed", did="change")


@breaks("F2")
def a_late_refusal_after_a_short_nap(history):
    a_late_refusal(history)
    first = history.by_rank[0][0]
    for kind, after in (("nap", 0), ("napped", 1)):
        first.all.insert(1, {"is": kind, "call": 1, "t": first.calls[0].wait["t"] + after})


@breaks("F2")
def a_late_refusal_just_after_a_cut(history):
    a_late_refusal(history)
    fault = history.faults[0]
    fault.update(cut=[0, 1], after=0.1)
    history.by_rank[0][0].joined["t"] = fault["begin"] - 0.5
    history.faults.append({"kind": "cut", "ranks": [0], "begin": fault["begin"] - 0.1, "end": fault["end"]})


def a_pattern(history, values, call):
    """It holds 1 GiB after this call, and its process holds as much from just before its last."""
    process = max(history.processes, key=lambda it: len(it.calls))
    sizes = {"bytes": 1 << 30, "both": 1 << 30, "values": values, "block": 0, "made in": 0}
    time = process.calls[-1].made["t"] - 1e-6
    used = {"is": "pattern", "call": process.calls[call].made["call"], "committed": False, "t": time}
    process.all.append(used | sizes)
    for kind in ("memory", "memory at rest"):
        process.all.append({"is": kind, "bytes": 1 << 30, "bound": 1 << 29, "t": time})


@breaks(24)
def a_pattern_is_larger_than_stated(history):
    a_pattern(history, 1 << 24, 0)


@keeps(15)
def a_pattern_is_the_callers_memory(history):
    a_pattern(history, 1 << 28, 0)


@breaks(15)
def memory_is_over_its_bound_before_a_pattern_is_made(history):
    a_pattern(history, 1 << 28, -1)
