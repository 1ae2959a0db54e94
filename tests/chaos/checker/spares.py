"""What spares may take over. In these jobs nothing else starts a rank a second time."""

from collections.abc import Iterator

from .history import History


def spares_take_only_what_they_may(history: History) -> Iterator[tuple[int, str]]:
    faults = [it for it in history.faults or [] if "with spares" in it]
    for fault, after in zip(faults, [*faults[1:], {"begin": history.ended}], strict=False):
        started = [it for it in history.processes if fault["begin"] < it.started < after["begin"]]
        lost, taken = fault["ranks"], sorted(it.rank for it in started)
        is_due = history.hosts.may_lose_disks(lost) and history.hosts.majority_without(lost)
        history.counts["takeovers" if is_due else "losses that were waited out"] += 1
        history.counts["partitions with spares on both sides"] += fault["with spares"] == "partition"
        if taken != (lost if is_due else []):
            yield 28, f"spares started ranks {taken} after {fault}"
        elif is_due:
            took = fault["end"] - (fault.get("struck") or fault["asked"])
            history.times[f"{fault['with spares']} until takeover"].append(took)


CHECKS = [spares_take_only_what_they_may]
