"""A rank dies, and children that it forked live on. The limits are those of any kill."""

import contextlib
import time
from pathlib import Path


def is_alive(pid):
    with contextlib.suppress(OSError):
        return Path(f"/proc/{pid}/stat").read_text().rsplit(")")[-1].split()[0] != "Z"
    return False


def kill_a_parent(stage):
    victim, since = stage.pick(), time.time()
    parent = stage.job.processes[victim]
    stage.hold(stage.job.limit, lambda: parent.latest.get("child", {}).get("t", 0) > since)
    with stage.killed([victim]) as fault:
        stage.hold_until_named([victim], stage.others([victim]), fault["begin"])
        fault["outlived"] = is_alive(parent.latest["child"]["pid"])


SCENES = [kill_a_parent]
