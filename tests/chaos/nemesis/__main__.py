"""Inside fresh namespaces: `python3 -m nemesis CLIENT FOLDER SEED SECONDS [KIND...]` runs one job."""

import random
import shutil
import signal
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from . import launcher, mpi, scenes, spares
from .faults import Strike
from .job import RECORDS, Broken, Job
from .machines import Disk
from .topologies import DRAINS, LAUNCHED, SLOW_HOSTS, SPARES, topology_of

# For each kind: how often it comes, and whom it takes.
KINDS = {
    "kill": (9, ["rank", "rank", "rank", "host", "host", "several", "job"]),
    "power_loss": (4, ["host", "host", "host", "job"]),
    "replace": (2, ["rank", "host"]),
    "short_pause": (2, ["rank", "host"]),
    "long_pause": (1.5, ["rank", "host"]),
    "slow_caller": (1, ["rank"]),
    "full_disk": (1.5, ["rank", "host"]),
    "failing_disk": (1, ["rank", "host"]),
    "stalled_disk": (1, ["rank"]),
    "reset": (3, ["host"]),
    "damage": (3, ["host"]),
    "cut": (3, ["host"]),
    "partition": (2.5, ["host"]),
    "strangers": (1.5, ["host"]),
}
# These come only where a topology asks for them.
MORE_KINDS = {"slow_link": (4, ["host"]), "pause_in_turn": (4, ["host"]), "asked_while_busy": (2, ["host"])}
# These come only with `--only`.
NAMED_KINDS = {"flawed_path": (3, ["host"])}
ALL_KINDS = KINDS | MORE_KINDS | NAMED_KINDS
# These leave processes and disks alone, so they can share a victim with another fault.
NETWORK = {"reset", "damage", "cut", "flawed_path", "partition", "strangers", "slow_link", "asked_while_busy"}


def possible_kinds(job, named):
    kinds = set(job.topology.kinds or KINDS) | (NAMED_KINDS.keys() & named)
    if len(job.machines) < 3:
        kinds -= {"cut", "flawed_path"}
    if len(job.machines) < 2:
        kinds -= {"reset", "damage", "partition"}
    if job.topology.durability == "bare":
        kinds -= {"full_disk", "failing_disk", "stalled_disk"}
    return kinds if Disk.real else kinds - {"failing_disk", "stalled_disk"}


def choose_victims(job, dice, scope):
    first = job.processes[dice.choice(sorted(job.hosts.voters))]
    holders = [host for host, machine in enumerate(job.machines) if machine in job.seeds]
    aims = [
        0,
        first.leader or 0,
        first.hot,
        job.hosts.ranks[dice.choice(holders)][0],
        *dice.choices(job.ranks, k=3),
    ]
    rank = dice.choice(aims)
    several = sorted({rank, *dice.choices(job.ranks, k=3)})
    host = job.hosts.ranks[job.hosts.host_of[rank]]
    return {"rank": [rank], "host": host, "several": several, "job": list(job.ranks)}[scope]


def plan_episode(job, dice, kinds):
    """One fault, or several that overlap. Disks are lost only as far as the documents allow."""
    count = dice.choice([1, 1, 1, 1, 3, 5, 7])
    strikes, taken, losable = [], set(), set()
    for kind in dice.choices(kinds, [ALL_KINDS[kind][0] for kind in kinds], k=count):
        ranks = choose_victims(job, dice, dice.choice(ALL_KINDS[kind][1]))
        if kind not in NETWORK:
            # A bare job that loses every rank is a new job.
            all_gone = job.topology.durability == "bare" and len(taken | set(ranks)) == len(job.ranks)
            if taken & set(ranks) or all_gone:
                continue
            taken |= set(ranks)
            for host in dice.sample(job.hosts.ranks, len(job.hosts.ranks)):
                shared = sorted(set(host) & set(ranks))
                for more in (shared, shared[:1]):
                    if job.hosts.may_lose_disks(losable | set(more)):
                        losable |= set(more)
        strike = Strike(job, random.Random(dice.random()), ranks, count == 1, losable)
        strikes.append((dice.uniform(0, 0.15 * count), strike, kind))
    return strikes


def run(job, seconds, kinds):
    job.settle()
    until, episode = time.time() + seconds, 0
    while time.time() < until:
        episode += 1
        strikes = plan_episode(job, random.Random(f"{job.seed} {episode}"), kinds)
        with ThreadPoolExecutor(8) as threads:
            begun = [threads.submit(strike_after, *strike) for strike in strikes]
        for strike in begun:
            strike.result()
        job.settle()
        for _, strike, _ in strikes:
            if strike.afterwards:
                strike.afterwards()
                job.settle()
    finish(job, random.Random(job.seed), kinds)


def finish(job, dice, kinds):
    """A job ends after losing too many disks, or closes during a fault that refuses nothing."""
    harmless = sorted({"short_pause", "reset", "damage", "cut"} & set(kinds))
    if "kill" in kinds and dice.random() < 0.5:
        ranks = sorted(dice.sample(job.ranks, dice.randint(len(job.ranks) // 2, len(job.ranks) - 1)))
        Strike(job, dice, ranks, False, set()).ruin()
        since = time.time()
        job.wait(lambda: job.commits(since) or job.has_ended(), job.limit)
    elif harmless:
        strike = Strike(job, dice, choose_victims(job, dice, "host"), False, set())
        threading.Timer(dice.uniform(0, 0.1), job.close).start()
        getattr(strike, dice.choice(harmless))()
    job.close()
    job.wait_for_end()


def strike_after(seconds, strike, kind):
    time.sleep(seconds)
    getattr(strike, kind)()


def direct(job, seconds, kinds):
    if not Disk.real:
        print("no loop devices or no mkfs.ext4: disks are tmpfs, and a power loss keeps unsynced writes")
    if job.topology.scenes:
        scenes.play(job, seconds, kinds)
    else:
        run(job, seconds, sorted(possible_kinds(job, kinds) & set(kinds or ALL_KINDS)) or ["slow_caller"])
    if any(job.settings["KEY"] in log.read_text() for log in RECORDS.glob("*.log")):
        raise Broken("the key is in a log")


def main(client, folder, seed, seconds, *kinds):
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    folder, topology = Path(folder), topology_of(int(seed))
    (folder / "faults.jsonl").touch()
    try:
        if topology in LAUNCHED:
            launcher.run(topology, int(seed), client, folder, float(seconds))
        elif topology.mpi:
            mpi.run(mpi.Launch(topology, int(seed), client, folder), float(seconds), kinds)
        elif topology in SPARES + DRAINS + SLOW_HOSTS:
            spares.run(spares.Cluster(topology, int(seed), client, folder), float(seconds), kinds)
        else:
            direct(Job(topology, int(seed), client, folder), float(seconds), kinds)
    except Broken as broken:
        (folder / "broken").write_text(str(broken))
    finally:
        shutil.copytree(RECORDS, folder / "records")


main(*sys.argv[1:])
