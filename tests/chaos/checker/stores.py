"""What ranks do with their stores, in the scenes of nemesis/scenes/repairs.py."""

from .scenes import disk_limit, no_call_waits, survivors


def a_repair_on_a_full_disk_is_not_taken_as_done(history):
    """That nothing is *lost* when the partners' disks go next is checked as it always is."""
    for fault in (it for it in history.faults or [] if it.get("repairing")):
        history.counts["repairs on full disks"] += 1
        for process in (it for it in history.processes if it.rank in fault["ranks"] and it.joined):
            if fault["struck"] < process.started and process.joined["t"] < fault["healing"] - history.skew:
                yield 9, f"{process} joined on a disk with no room for its blocks"
        for process in survivors(history, fault, fault["ranks"]):
            yield from no_call_waits(history, process, fault, disk_limit(history), "F7")
        for what, ranks in fault["shortage"].items():
            if not set(fault["ranks"]) <= set(ranks):
                yield "S", f"ranks {fault['ranks']} were short of copies, but only {ranks} {what}"


# For each kind of store that must be refused: what the error says.
REFUSALS = {"another version": "version", "a copied job": "coscatter store restore"}


def refusals(history):
    return [(it["foreign"], it["foreign"].get("kind", "another version")) for it in history.faults or [] if "foreign" in it]


def was_refused(history, process):
    """Whether this process was started on a store of another version or on a copy, and said so."""
    words = [REFUSALS[kind] for seen, kind in refusals(history) if process.name in seen["tried"]]
    return not process.joined and any(word in it.get("text", "") for word in words for it in process.events["stop"])


def a_foreign_store_is_refused_untouched(history):
    for seen, kind in refusals(history):
        history.counts[f"stores of {kind}"] += len(seen["before"])
        for process in (it for it in history.processes if it.name in seen["tried"]):
            if not was_refused(history, process):
                yield "V", f"{process} did not refuse a store of {kind}"
        if changed := sum(before != after for before, after in zip(seen["before"], seen["after"])):
            yield "V", f"{changed} stores of {kind} were changed"


def damaged_files_outlast_the_wait_for_a_copy(history):
    for seen in (it["damaged"] for it in history.faults or [] if "damaged" in it):
        history.counts["damaged files that had to stay"] += seen["files"]
        if seen["left"] < seen["files"]:
            yield "V", f"only {seen['left']} of {seen['files']} damaged files were left, with no good copy yet"


CHECKS = [
    a_repair_on_a_full_disk_is_not_taken_as_done,
    a_foreign_store_is_refused_untouched,
    damaged_files_outlast_the_wait_for_a_copy,
]
