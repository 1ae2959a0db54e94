"""Copies that are hard to make again, and stores that must not be touched."""

import contextlib
import hashlib
import struct
import subprocess
import time
from pathlib import Path

from ..job import RECORDS

# Room for the saved state, and for a fraction of the kept blocks.
NEARLY_FULL = 136 << 10
MAGIC_BYTES, HEADER_BYTES = 8, 16


def crc32c(data):
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
    return crc ^ 0xFFFFFFFF


def digests(disk):
    return sorted([str(name), hashlib.sha256(it).hexdigest()] for name, it in disk.snapshot().items())


def hold_until_all_kept(stage):
    job = stage.job
    stage.hold(job.limit, lambda: job.processes[0].latest["call"].get("step", 0) > 2 * job.topology.keep)


def losable(stage, rank):
    """The rank's host if the job survives the loss of its disks, or else the rank."""
    return stage.host_of(rank) if stage.job.hosts.may_lose_disks(set(stage.host_of(rank))) else [rank]


def has_joined(job, ranks):
    return lambda: all("joined" in job.processes[it].latest for it in ranks)


def give_room(job, ranks, room_bytes):
    """The valves count it. An ext4 that has just been emptied and filled finds megabytes more a moment later."""
    for rank in ranks:
        job.valves[rank].used_bytes, job.valves[rank].room_bytes = 0, room_bytes


def a_repair_meets_a_full_disk(stage):
    """Ranks come back on empty disks that are nearly full. Once they have joined, their partners lose theirs."""
    job, rank = stage.job, stage.pick()
    victims, partners = losable(stage, rank), losable(stage, job.hosts.partner(rank))
    hold_until_all_kept(stage)
    fill, unfill = lambda: give_room(job, victims, NEARLY_FULL), lambda: give_room(job, victims, None)
    with contextlib.ExitStack() as full:
        with stage.killed(victims, disks="empty"):
            for it in victims:
                job.disks[it].restore({})
            fault = full.enter_context(stage.fault("full-disk", victims, fill, unfill, repairing=True))
        refused = lambda it: it.failures and it.failures[-1]["fault"] == "Disk"
        stage.hold(stage.overdue, lambda: all(refused(it) for it in stage.others(victims)))
        stage.note_shortage(fault)
    since = time.time()
    stage.hold(job.limit, has_joined(job, victims))
    # One commit completes the recovery. Any more, and the rounds that needed repair would expire.
    stage.hold(job.limit, lambda: any(it.committed_call > since for it in job.processes))
    with stage.killed(partners, disks="empty"):
        for it in partners:
            job.disks[it].restore({})


def from_a_later_version(content):
    """A file's header is a magic, a version and the CRC-32C of both. This raises the version wherever that header is."""
    (version,) = struct.unpack_from("<I", content.ljust(HEADER_BYTES), MAGIC_BYTES)
    header = content[:MAGIC_BYTES] + struct.pack("<I", (version + 1) % 2**32)
    return content and content.replace(content[:HEADER_BYTES], header + struct.pack("<I", crc32c(header)))


def try_to_start(stage, ranks):
    """Starts ranks that must refuse their stores, and gives what the checker needs."""
    job = stage.job
    before = [digests(job.disks[it]) for it in ranks]
    job.ending = True
    job.start(ranks)
    tried = [job.processes[it] for it in ranks]
    stage.hold(stage.overdue, lambda: all(it.child.poll() is not None for it in tried))
    job.kill(ranks)
    job.ending = False
    after = [digests(job.disks[it]) for it in ranks]
    return {"tried": [it.name for it in tried], "before": before, "after": after}


def the_job_moves_to_copies(stage):
    """It is killed under load. It must refuse copies of its stores, and lose nothing once they are restored."""
    job = stage.job
    stage.hold(stage.dice.random())
    with stage.killed(job.ranks) as fault:
        for disk in job.disks:
            disk.move_to_copy()
        fault["foreign"] = try_to_start(stage, job.ranks) | {"kind": "a copied job"}
        command = [Path(job.client).with_name("coscatter"), "store", "restore", "--as", f"turn {stage.turn}"]
        for valve in job.valves:
            subprocess.run([*command, valve.folder], check=True, stdout=subprocess.DEVNULL)


def ranks_meet_stores_of_a_later_version(stage):
    """As after a downgrade. Then the stores are put back as they were, and the job goes on."""
    job = stage.job
    ranks = list(stage.dice.choice([job.ranks, job.ranks, stage.host_of(stage.pick())]))
    with stage.killed(ranks) as fault:
        stores = {it: job.disks[it].snapshot() for it in ranks}
        for rank, store in stores.items():
            job.disks[rank].restore({name: from_a_later_version(it) for name, it in store.items()})
        fault["foreign"] = try_to_start(stage, ranks)
        for rank, store in stores.items():
            job.disks[rank].restore(store)


def damaged_files_wait_for_good_copies(stage):
    """A rank starts on a damaged store while its partner is dead, so that no good copy can have come yet."""
    job, rank = stage.job, stage.pick()
    disk = job.disks[rank]
    with stage.killed([job.hosts.partner(rank)]):
        with stage.killed([rank], disks="damaged") as fault:
            # Of a spare file, which holds no block, only the first bytes matter. Those are left alone.
            flip = lambda it: it[:20] + bytes([it[20] ^ 1]) + it[21:] if any(it[20:44]) else it
            others = {name: it for name, it in disk.snapshot().items() if not name.name.startswith("state")}
            flipped = {name: (it, flip(it)) for name, it in others.items()}
            for name, (_, content) in flipped.items():
                (disk.folder / name).write_bytes(content)
            damaged = {hashlib.sha256(new).hexdigest() for old, new in flipped.values() if new != old}
            left = lambda: len(damaged & {digest for _, digest in digests(disk)})
            job.start([rank])
            stage.hold(job.limit, lambda: (RECORDS / f"{job.processes[rank].name}.record").exists())
            stage.hold(1)
            job.kill([rank])
            fault["damaged"] = {"files": len(damaged), "left": left()}


SCENES = [
    a_repair_meets_a_full_disk,
    ranks_meet_stores_of_a_later_version,
    the_job_moves_to_copies,
    damaged_files_wait_for_good_copies,
]
