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


def was_refused(history, process):
    """Whether this process was started on a store of another version, and said so."""
    is_tried = any(process.name in it.get("foreign", {}).get("tried", []) for it in history.faults or [])
    return is_tried and not process.joined and any("version" in it["text"] for it in process.events["stop"])


def a_foreign_store_is_refused_untouched(history):
    for seen in (it["foreign"] for it in history.faults or [] if "foreign" in it):
        history.counts["stores of another version"] += len(seen["before"])
        for process in (it for it in history.processes if it.name in seen["tried"]):
            if not was_refused(history, process):
                yield "V", f"{process} did not refuse a store of another version"
        if changed := sum(before != after for before, after in zip(seen["before"], seen["after"])):
            yield "V", f"{changed} stores of another version were changed"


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
