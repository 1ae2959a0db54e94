"""When a job may stop as *stores missing*, and whose stores it must then name. These need the log of faults."""

from collections.abc import Iterator

from .faults import RESTARTS
from .history import History


def only_grave_losses_need_an_operator(history: History) -> Iterator[tuple[int, str]]:
    for process in history.processes if history.faults is not None else []:
        for asked in process.events["declares"]:
            history.counts["losses declared"] += 1
            faults = [fault for it in history.episodes_between(asked["t"], asked["t"]) for fault in it.faults]
            lost = {rank for it in faults if it.get("disks", "intact") != "intact" for rank in it["ranks"]}
            named, what = set(asked["ranks"]), f"{process} was refused for {asked}"
            # A rank that is killed in another's recovery can leave a store that lacks the last epoch.
            behind = {rank for it in faults if it["kind"] in RESTARTS and faults[1:] for rank in it["ranks"]}
            emptied = {rank for it in faults if not faults[1:] for rank in it.get("wiped", [])}
            if history.bare or not history.hosts.needs_an_operator(lost, asked["blocks"]):
                yield 9, f"{what}, though only the disks of {lost} were lost"
            elif not named & lost or not emptied <= named <= lost | behind:
                yield 9, f"{what}, but the disks of {lost} were lost, and those of {emptied} were empty"


CHECKS = [only_grave_losses_need_an_operator]
