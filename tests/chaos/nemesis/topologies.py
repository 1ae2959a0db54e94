"""The jobs that are tried. A job's seed picks one, in turn."""

from dataclasses import dataclass


@dataclass
class Topology:
    name: str
    hosts: tuple  # the ranks on each
    mbit: int = 20  # slow enough that a fault nearly always finds a round on the links
    cells: int = 8000
    writes: int = 8000
    timeout: float = 2
    keep: int = 4
    durability: str = "stored"
    policy: str = "adaptive"
    budget: str = "256MiB"
    clocks: tuple = ()  # the seconds by which a process's wall clock may be ahead
    scenes: tuple = ()  # of scenes.py, played in turn in place of random faults
    deadline: float = None  # of every call, read and close
    spread: bool = False  # most steps have no hot range, and memory is weighed
    checkpoints: bool = False  # some steps begin with one, and a thread keeps restoring
    more_calls: bool = False  # halos, shared nodes, allreduce and accumulations
    in_steps: bool = False  # such calls within `World::step`
    links: str = None  # "slow" or "fast", in place of the library's probe
    arrays: bool = False  # in most steps no rank makes its writes on demand
    particles: bool = False  # half of the steps are deposits, with `more_calls` after an interpolation
    exchanges: bool = False  # half of those of `more_calls` and `in_steps` move records
    threads: int = None  # of each rank
    mpi: str = None  # whose launcher starts the ranks, for `coscatter run --mpi`
    absorb: bool = False  # the hosts' launchers stand in for spares
    forks: bool = False  # ranks have children that outlive them
    kinds: tuple = ()  # of random faults, if not the usual ones

    def fetch_seconds(self):
        """What the fullest host's link needs for the kept blocks and copies, and for the largest round."""
        if len(self.hosts) == 1:
            return 0
        fetched = 2 * self.keep * self.cells * 8
        return max(self.hosts) * (fetched + 10 * self.writes * 12) * 8 / (self.mbit * 1e6)


TOPOLOGIES = [
    Topology("4x2", (2, 2, 2, 2)),
    Topology("3x2-bare", (2, 2, 2), durability="bare"),
    Topology("6x1", (1,) * 6, mbit=10, keep=2),
    Topology("uneven", (3, 1, 2, 1, 1), policy="dealt", keep=6),
    Topology("2x3", (3, 3), policy="direct"),
    Topology("3x1-tight", (1, 1, 1), mbit=80, cells=150_000, writes=150_000, budget="9MiB", keep=3),
    Topology("9x2", (2,) * 9, mbit=5, cells=3000, writes=3000),
    Topology("one-host", (6,), cells=40_000, writes=40_000),
    Topology("6x2-bare", (2,) * 6, mbit=8, cells=4000, writes=4000, durability="bare", keep=3),
    Topology("5x2-patient", (2,) * 5, timeout=10),
]
# Jobs of many processes need a core or more each, so they have seeds of their own.
FIRST_LARGE_SEED = 1_000_000
LARGE = [
    Topology("16x4", (4,) * 16, mbit=5, cells=1000, writes=1000),
    Topology("40x1", (1,) * 40, mbit=2, cells=1000, writes=1000, keep=3),
]
# Most of these rounds are small enough to need no plan, and the rest begin again with one.
FIRST_SMALL_SEED = 2_000_000
SMALL = [
    Topology("4x2-small", (2, 2, 2, 2), mbit=5, cells=2000, writes=2000),
    Topology("uneven-small-bare", (3, 1, 2), mbit=5, cells=2000, writes=2000, durability="bare"),
]
# Each process has a wall clock of its own, from seconds to a year off.
FIRST_CLOCK_SEED = 3_000_000
OFFSETS = (0, 3, -3, 60, -60, 3600, -3600, 31_536_000, -31_536_000)
CLOCKS = [
    Topology("4x2-clocks", (2, 2, 2, 2), clocks=OFFSETS),
    Topology("3x2-bare-clocks", (2, 2, 2), durability="bare", clocks=OFFSETS),
    Topology("6x1-clocks", (1,) * 6, mbit=10, keep=2, clocks=OFFSETS),
]
# From here on, faults are arranged into scenes. These strike while a restart founds an epoch.
FIRST_FOUNDING_SEED = 4_000_000
LIGHT = {"cells": 3000, "writes": 3000, "mbit": 10}
STRUCK = ("kill_in_a_founding", "silence_in_a_founding", "kill_in_a_founding")
STORED = (*STRUCK, "restart_on_a_dead_disk", *STRUCK, "disk_dies_in_a_founding")
FOUNDINGS = [
    Topology("4x2-foundings", (2,) * 4, **LIGHT, scenes=STORED),
    Topology("7x1-foundings", (1,) * 7, **LIGHT, keep=2, scenes=STORED),
    Topology("3x2-bare-foundings", (2,) * 3, **LIGHT, durability="bare", scenes=STRUCK),
    Topology("one-host-foundings", (6,), **LIGHT, scenes=STORED),
    Topology("2x3-foundings", (3, 3), **LIGHT, scenes=STORED),
    Topology("10x2-foundings", (2,) * 10, mbit=5, cells=1000, writes=1000, scenes=STORED),
]
# Half of the voters' disks fail, or more.
FIRST_DISK_SEED = 5_000_000
DEAD = ("most_disks_die", "all_disks_die", "most_disks_die", "all_disks_die_and_then_the_job")
DEAD_DISKS = [
    Topology("2x2-disks", (2, 2), **LIGHT, scenes=DEAD),
    Topology("one-host-disks", (6,), **LIGHT, scenes=DEAD),
    Topology("4x2-disks", (2,) * 4, **LIGHT, deadline=1.5, scenes=DEAD),
    Topology("2x1-disks", (1, 1), **LIGHT, keep=2, scenes=DEAD),
    Topology("alone-disks", (1,), **LIGHT, scenes=("all_disks_die", "all_disks_die_and_then_the_job")),
    Topology("6x1-disks", (1,) * 6, **LIGHT, scenes=DEAD),
]
# What a stuck job tells its callers and its operator; kills behind a cut; voters that have forgotten.
FIRST_WAITING_SEED = 6_000_000
STUCK = ("ask_a_stuck_job", "join_times_out", "ask_a_stuck_job", "ask_a_stuck_job")
WAITING = [
    Topology("3x1-stale-voter", (1,) * 3, **LIGHT, scenes=("a_voter_forgets",)),
    Topology("4x2-stuck", (2,) * 4, **LIGHT, scenes=STUCK),
    Topology("4x2-deadlines", (2,) * 4, **LIGHT, timeout=6, deadline=1, scenes=("outlast_the_deadline",)),
    Topology("4x2-cuts", (2,) * 4, **LIGHT, scenes=("kill_during_a_cut",)),
    Topology("uneven-cuts", (3, 1, 2, 1, 1, 1), **LIGHT, scenes=("kill_during_a_cut",)),
    Topology("9x2-stuck", (2,) * 9, mbit=5, cells=1000, writes=1000, scenes=STUCK),
    Topology("3x2-bare-stuck", (2,) * 3, **LIGHT, durability="bare", deadline=1, scenes=STUCK),
    Topology("5x1-stale-voter", (1,) * 5, **LIGHT, scenes=("a_voter_forgets",)),
]
# `coscatter run` starts the ranks, on pretend hosts.
FIRST_LAUNCHER_SEED = 7_000_000
LAUNCHED = [Topology("3x2-launched", (2,) * 3, **LIGHT), Topology("one-host-launched", (5,), **LIGHT)]
# Faults in quick succession on slow disks. Little is promised of times there, but all of safety.
FIRST_STORM_SEED = 8_000_000
SPLIT = ("a_storm_of_restarts", "partition_in_a_founding", "a_storm_of_restarts")
STORMS = [
    Topology("4x2-storms", (2,) * 4, **LIGHT, timeout=1, scenes=(*SPLIT, "a_storm_of_disks")),
    Topology("2x2-disk-storms", (2, 2), **LIGHT, timeout=1, scenes=("a_storm_of_disks",)),
    Topology("6x1-storms", (1,) * 6, **LIGHT, timeout=1, keep=2, scenes=SPLIT),
    Topology("3x1-disk-storms", (1,) * 3, **LIGHT, timeout=1, scenes=("a_storm_of_disks", SPLIT[0])),
    Topology("5x2-bare-storms", (2,) * 5, **LIGHT, timeout=1, durability="bare", scenes=SPLIT),
    Topology("one-host-storms", (6,), **LIGHT, timeout=1, scenes=("a_storm_of_disks", SPLIT[0])),
]
FIRST_CUT_STORM_SEED = 8_500_000
CUT_STORMS = [
    Topology("3x1-cut-storms", (1,) * 3, **LIGHT, timeout=1, scenes=("a_storm_of_cuts",)),
    Topology("5x1-cut-storms", (1,) * 5, **LIGHT, timeout=1, scenes=("a_storm_of_cuts",)),
]
# A commit that a minority has not heard of is left on few disks, and at last on none.
FIRST_UNHEARD_SEED = 8_600_000
THINLY = ("a_commit_is_on_few_disks",) * 3 + ("a_commit_is_on_no_disk",)
UNHEARD = [
    Topology("3x1-unheard", (1,) * 3, **LIGHT, scenes=THINLY),
    Topology("5x1-unheard", (1,) * 5, **LIGHT, scenes=THINLY),
]
# Disks fail for a moment, while a store is opened or a copy is read.
FIRST_HICCUP_SEED = 9_000_000
OPENING = "the_job_restarts_on_failing_disks"
HICCUPS = [
    Topology("one-host-hiccups", (4,), **LIGHT, scenes=(OPENING,)),
    Topology("3x2-hiccups", (2,) * 3, **LIGHT, scenes=("a_copy_cannot_be_read", OPENING)),
    Topology("alone-hiccups", (1,), **LIGHT, scenes=(OPENING,)),
]
# Many hosts and even writes, so that every rank aggregates for all other hosts.
FIRST_SPREAD_SEED = 10_000_000
SPREAD_FAULTS = (
    *("kill", "power_loss", "short_pause", "long_pause", "reset", "damage", "cut", "partition"),
    *("slow_link", "pause_in_turn", "asked_while_busy"),
)
EVEN = {"spread": True, "kinds": SPREAD_FAULTS}
SWEPT = {"cells": 120_000, "writes": 120_000, "budget": "9MiB", "keep": 3}
SPREAD = [
    Topology("8x2-spread", (2,) * 8, **EVEN),
    Topology("8x4-spread", (4,) * 8, cells=5000, writes=5000, **EVEN),
    Topology("12x3-spread", (3,) * 12, mbit=15, cells=4000, writes=4000, keep=3, **EVEN),
    Topology("uneven-spread", (4, 1, 3, 2, 2, 1, 3, 2, 1), cells=5000, writes=5000, **EVEN),
    Topology("6x3-bare-spread", (3,) * 6, cells=5000, writes=5000, durability="bare", deadline=1, **EVEN),
    Topology("8x2-tight-spread", (2,) * 8, mbit=100, timeout=4, **SWEPT, **EVEN),
    Topology("6x3-heavy-spread", (3,) * 6, mbit=300, timeout=4, **SWEPT | {"writes": 400_000}, **EVEN),
]
# A rank comes back on an empty disk, and a fault meets it while it fetches from several holders.
FIRST_FETCH_SEED = 11_000_000
FETCHING = {"cells": 12_000, "writes": 12_000, "keep": 6, "scenes": ("strike_during_a_fetch",)}
FETCHES = [
    Topology("7+1-fetches", (7, 1), mbit=30, **FETCHING),
    Topology("6+1+1-fetches", (6, 1, 1), mbit=20, **FETCHING),
    Topology("6x2-fetches", (2,) * 6, mbit=10, **FETCHING),
]
# Copies are made again on full disks, and stores are damaged or of another version.
FIRST_REPAIR_SEED = 12_000_000
MENDING = (
    "a_repair_meets_a_full_disk",
    "ranks_meet_stores_of_a_later_version",
    "damaged_files_wait_for_good_copies",
)
REPAIRING = {"mbit": 100, "cells": 30_000, "writes": 30_000, "keep": 8, "scenes": MENDING}
REPAIRS = [
    Topology("2x2-repairs", (2, 2), **REPAIRING),
    Topology("3x1-repairs", (1,) * 3, **REPAIRING),
    Topology("4x2-repairs", (2,) * 4, **REPAIRING),
]
# Ranks fork children, which live on when their parents are killed.
FIRST_FORK_SEED = 14_000_000
FORKING = {**LIGHT, "timeout": 10, "forks": True, "scenes": ("kill_a_parent",)}
FORKS = [
    Topology("4x2-forks", (2,) * 4, **FORKING),
    Topology("one-host-forks", (6,), **FORKING),
    Topology("5x1-bare-forks", (1,) * 5, durability="bare", **FORKING),
]
# Ranks are killed, paused and restarted while the others of their host are in mid-round with them.
FIRST_NEIGHBOUR_SEED = 15_000_000
AMID = {"scenes": ("kill_a_neighbour", "replace_the_neighbour_of_a_paused_rank", "pause_a_neighbour")}
NEIGHBOURS = [
    Topology("2x3-neighbours", (3, 3), mbit=100, cells=40_000, writes=40_000, **AMID),
    Topology("one-host-neighbours", (4,), cells=200_000, writes=200_000, keep=2, **AMID),
    Topology("3x2-tight-neighbours", (2,) * 3, mbit=200, timeout=4, **SWEPT, **AMID),
    Topology("2x4-bare-neighbours", (4, 4), mbit=100, cells=40_000, writes=40_000, durability="bare", **AMID),
]
# A rank is killed 0.1 to 3 s after a cut. With the default timeout, no detour is taken that soon.
FIRST_FRESH_CUT_SEED = 16_000_000
FRESH = {**LIGHT, "timeout": 10, "scenes": ("kill_just_after_a_cut",)}
FRESH_CUTS = [
    Topology("4x2-fresh-cuts", (2,) * 4, **FRESH),
    Topology("3x2-fresh-cuts", (2,) * 3, **FRESH),
    Topology("6x1-fresh-cuts", (1,) * 6, **FRESH),
    Topology("uneven-bare-fresh-cuts", (3, 1, 2, 1, 1, 1), durability="bare", **FRESH),
    Topology("10x2-fresh-cuts", (2,) * 10, **FRESH | {"cells": 1000, "writes": 1000}),
]
# While ranks are away, one caller retries alone. The others rest, lag or sit in reads.
FIRST_LONE_SEED = 17_000_000
ALONE = {"scenes": ("one_retries_after_a_kill", "one_retries_in_a_silence", "one_retries_in_a_founding")}
LONE_RETRIES = [
    Topology("4x2-lone-retries", (2,) * 4, **LIGHT, **ALONE),
    Topology("7x1-lone-retries", (1,) * 7, **LIGHT, keep=2, **ALONE),
    Topology("uneven-bare-lone-retries", (3, 1, 2, 1, 1, 1), **LIGHT, durability="bare", **ALONE),
    Topology("one-host-lone-retries", (6,), **LIGHT, **ALONE),
    Topology("10x2-lone-retries", (2,) * 10, mbit=5, cells=1000, writes=1000, **ALONE),
]
# A disk stalls just before its owner calls a scatter.
FIRST_STALL_SEED = 18_000_000
STALLS = [Topology("4x2-stalls", (2,) * 4, **LIGHT, scenes=("a_disk_stalls_before_its_owner_calls",))]
# The usual faults, while checkpoints are taken and restored. Under a small budget each has many records.
FIRST_CHECKPOINT_SEED = 13_000_000
SAVING = {"checkpoints": True, "budget": "9MiB"}
CHECKPOINTS = [
    Topology("4x2-checkpoints", (2,) * 4, **SAVING),
    Topology("6x1-checkpoints", (1,) * 6, mbit=10, keep=2, **SAVING),
    Topology("uneven-checkpoints", (4, 1, 2), mbit=40, keep=3, checkpoints=True),
]
# The whole job is killed, and its stores are copied and restored.
FIRST_RESTORE_SEED = 19_000_000
MOVING = {**REPAIRING, "scenes": ("the_job_moves_to_copies",)}
RESTORES = [Topology("2x2-restores", (2, 2), **MOVING), Topology("4x2-restores", (2,) * 4, **MOVING)]
# Each host has a launcher, and spares take over those that are lost.
FIRST_SPARE_SEED = 21_000_000
SPARES = [Topology("6x2-spares", (2,) * 6, **LIGHT), Topology("6x1-spares", (1,) * 6, **LIGHT, keep=2)]
# The usual faults, among halos, shared nodes, reductions and accumulations.
FIRST_CALLS_SEED = 22_000_000
CALLS = [
    Topology("4x2-calls", (2,) * 4, more_calls=True),
    Topology("uneven-calls-bare", (3, 1, 2), more_calls=True, durability="bare"),
    Topology("3x1-calls-tight", (1, 1, 1), 80, 150_000, 150_000, budget="9MiB", more_calls=True),
    Topology("one-host-calls", (6,), more_calls=True, checkpoints=True),
    Topology("9x2-calls", (2,) * 9, **LIGHT, more_calls=True),
]
# Hosts are drained or absorbed. The checker knows one placement of the ranks, so a job ends once it has absorbed a host.
FIRST_DRAIN_SEED = 23_000_000
BUSY = {**LIGHT, "checkpoints": True, "more_calls": True}
DRAINS = [
    Topology("6x2-drains", (2,) * 6, **BUSY, kinds=("drain", "drain", "kill")),
    Topology("5x2-kill-absorbed", (2,) * 5, **BUSY, kinds=("kill",), absorb=True),
    Topology("4x3-drain-absorbed", (3,) * 4, **BUSY, kinds=("drain",), absorb=True),
    Topology("6x1-silence-absorbed", (1,) * 6, **BUSY, kinds=("silence",), absorb=True),
]
# Hosts return after a takeover, and spares sleep through one.
FIRST_RETURN_SEED = 24_000_000
RETURNING = {"kinds": ("kill_and_return", "kill_beside_paused_spares")}
RETURNS = [
    Topology("6x2-returns", (2,) * 6, **BUSY, **RETURNING),
    Topology("6x1-returns", (1,) * 6, **LIGHT, **RETURNING, keep=2),
]
# Over 16 hosts, with far more for each other than their credit. On slow links receivers then admit long messages.
FIRST_ROTATION_SEED = 25_000_000
TIGHT = {"budget": "9MiB", "keep": 2, "timeout": 4}
FULL = TIGHT | EVEN
ROTATIONS = [
    Topology("17x1-slow", (1,) * 17, 40, 30_000, 60_000, links="slow", **FULL),
    Topology("17x1-fast", (1,) * 17, 200, 30_000, 60_000, links="fast", **FULL),
    Topology("18x2-probed", (2,) * 18, 100, 40_000, 80_000, **FULL),
    Topology("uneven-slow", (3, 1, 1, 2) * 5, 60, 20_000, 50_000, links="slow", more_calls=True, **FULL),
    Topology("18x2-fast", (2,) * 18, 400, 40_000, 80_000, links="fast", **FULL),
    Topology("4x3-fast", (3,) * 4, 1000, 200_000, 400_000, links="fast", **FULL),
    Topology("20x1-bare-slow", (1,) * 20, 100, 200_000, 250_000, durability="bare", links="slow", **FULL),
    Topology("18x1-hot-slow", (1,) * 18, 60, 30_000, 60_000, links="slow", **TIGHT),
    Topology("9x2-hot-fast", (2,) * 9, 400, 100_000, 150_000, links="fast", more_calls=True, **TIGHT),
    # Messages of over 300 kB leave in fragments with TCP's receipts.
    Topology("3x1-receipts", (1,) * 3, 300, 400_000, 500_000, keep=2, timeout=4, links="slow", **EVEN),
    Topology("17x1-receipts", (1,) * 17, 300, 200_000, 600_000, keep=2, timeout=4, links="slow", **EVEN),
    Topology("17x1-probed-at-the-crossing", (1,) * 17, 3000, 100_000, 150_000, **FULL),
]
# With 48 peers and inputs beyond the pool, each pass serves a window of hosts.
FIRST_WINDOW_SEED = 26_000_000
WINDOWS = [
    Topology("48x1-windows", (1,) * 48, 100, 20_000, 200_000, links="slow", **FULL),
    Topology("50x1-hot-probed-windows", (1,) * 50, 100, 100_000, 200_000, **TIGHT),
]
# The usual faults, while most of the time goes into calls within `World::step`.
FIRST_STEP_SEED = 27_000_000
STEPPING = {"in_steps": True, "kinds": (*SPREAD_FAULTS[:-1], "replace", "slow_caller", "full_disk", "failing_disk")}
STEPS = [
    Topology("4x2-steps", (2,) * 4, writes=2000, **STEPPING),
    Topology("3x1-steps-tight", (1,) * 3, 80, 150_000, 10_000, budget="9MiB", **STEPPING),
    Topology("uneven-steps-bare", (3, 1, 2), writes=2000, durability="bare", **STEPPING),
    Topology("one-host-steps", (6,), writes=2000, more_calls=True, checkpoints=True, in_steps=True),
    Topology("10x2-steps", (2,) * 10, 40, 8000, 1000, budget="9MiB", more_calls=True, **STEPPING),
    Topology("3x4-steps-fast", (4,) * 3, 2000, 40_000, 2000, links="fast", **STEPPING),
]
# On fast links with many tiles, a round is partitioned twice. Where long inputs repeat their cells, hosts hold sums.
FIRST_ZONE_SEED = 28_000_000
ZONED = TIGHT | {"mbit": 2000, "writes": 300_000, "budget": "15MiB", "links": "fast", "arrays": True}
# Accumulations come with halos of as many shared nodes, which are outside the memory bound. So those jobs are not weighed.
LONG = {"cells": 20_000, "writes": 1_200_000}
ZONES = [
    Topology("9x2-zones", (2,) * 9, cells=130_000, **ZONED, **EVEN),
    Topology("uneven-hot-zones", (3, 1, 2) * 3, cells=130_000, **ZONED),
    Topology("18x1-zones", (1,) * 18, cells=130_000, **ZONED, **EVEN),
    Topology("3x2-held-slow", (2,) * 3, 300, **LONG, links="slow", **FULL),
    Topology("4x1-hot-held-fast", (1,) * 4, 1000, **LONG, links="fast", more_calls=True, **TIGHT),
    Topology("4x2-hot-held-slow", (2,) * 4, 300, **LONG, links="slow", more_calls=True, **TIGHT),
]
# A host's link or cores turn slow for good, and the job itself has a spare replace it. Rounds must be large enough to be measured.
FIRST_SLOW_SEED = 29_000_000
AILING = {"cells": 60_000, "writes": 60_000, "keep": 2, "arrays": True, "spread": True, "timeout": 10}
SLOW_HOSTS = [
    Topology("6x1-slow-links", (1,) * 6, 20, **AILING, kinds=("slow_link",)),
    Topology("4x2-slow-links", (2,) * 4, 40, **AILING, kinds=("slow_link",)),
    Topology("4x1-slow-cores", (1,) * 4, 2000, **AILING | {"writes": 600_000}, kinds=("slow_cores",)),
    Topology("4x2-slow-and-dying", (2,) * 4, 40, **AILING, kinds=("slow_link_and_death",)),
]
# The usual faults, among deposits and interpolations. Under a small budget those take many passes and gathers.
FIRST_PARTICLE_SEED = 30_000_000
DEPOSITING = {"particles": True, "more_calls": True}
PARTICLES = [
    Topology("4x2-particles", (2,) * 4, 40, 8000, 20_000, **DEPOSITING),
    Topology("3x1-particles-tight", (1,) * 3, 300, 150_000, 150_000, **TIGHT, **DEPOSITING),
    Topology("uneven-particles-bare", (3, 1, 2), 40, 8000, 20_000, durability="bare", **DEPOSITING),
    Topology("2x1-particles-threads", (1, 1), 2000, 100_000, 600_000, keep=2, threads=3, **DEPOSITING),
]
# Several threads work on each rank's rounds, which takes large ones and a large budget.
FIRST_THREAD_SEED = 31_000_000
THREADED = {"threads": 3, "budget": "96MiB", "keep": 2, "timeout": 4, "arrays": True}
THREADS = [
    Topology("3x1-threads-fast", (1,) * 3, 4000, 400_000, 1_500_000, links="fast", **THREADED, **EVEN),
    Topology("3x1-threads-slow", (1,) * 3, 1000, 400_000, 1_500_000, links="slow", **THREADED),
    Topology("2x2-threads-slow", (2, 2), 1000, 200_000, 1_000_000, links="slow", **THREADED, **EVEN),
    Topology("2x1-threads-held", (1, 1), 1000, 100_000, 4_000_000, links="slow", more_calls=True, **THREADED),
]
# `coscatter run --mpi` starts all ranks again after each fault, and gives a lost machine's to a spare.
FIRST_MPI_SEED = 32_000_000
UNDER_MPI = [
    Topology("3x2-mpich", (2,) * 3, mpi="mpich"),
    Topology("3x2-openmpi", (2,) * 3, mpi="openmpi"),
    Topology("5x1-mpich", (1,) * 5, mpi="mpich"),
]
# The usual faults, among exchanges of records, allgathers and broadcasts, alone and within steps.
FIRST_RECORD_SEED = 33_000_000
SENDING = {"exchanges": True, "more_calls": True}
EXCHANGES = [
    Topology("4x2-records", (2,) * 4, 40, 2000, 10_000, **SENDING),
    Topology("3x2-records-in-steps", (2,) * 3, 100, 2000, 10_000, **SENDING, **STEPPING),
    Topology("3x1-records-tight", (1,) * 3, 1000, 2000, 600_000, **SENDING, **TIGHT),
    Topology("uneven-records-bare", (3, 1, 2), 100, 2000, 10_000, durability="bare", **SENDING, **STEPPING),
]
RANGES = {
    0: TOPOLOGIES,
    FIRST_LARGE_SEED: LARGE,
    FIRST_SMALL_SEED: SMALL,
    FIRST_CLOCK_SEED: CLOCKS,
    FIRST_FOUNDING_SEED: FOUNDINGS,
    FIRST_DISK_SEED: DEAD_DISKS,
    FIRST_WAITING_SEED: WAITING,
    FIRST_LAUNCHER_SEED: LAUNCHED,
    FIRST_STORM_SEED: STORMS,
    FIRST_CUT_STORM_SEED: CUT_STORMS,
    FIRST_UNHEARD_SEED: UNHEARD,
    FIRST_HICCUP_SEED: HICCUPS,
    FIRST_SPREAD_SEED: SPREAD,
    FIRST_FETCH_SEED: FETCHES,
    FIRST_REPAIR_SEED: REPAIRS,
    FIRST_CHECKPOINT_SEED: CHECKPOINTS,
    FIRST_FORK_SEED: FORKS,
    FIRST_NEIGHBOUR_SEED: NEIGHBOURS,
    FIRST_FRESH_CUT_SEED: FRESH_CUTS,
    FIRST_LONE_SEED: LONE_RETRIES,
    FIRST_STALL_SEED: STALLS,
    FIRST_RESTORE_SEED: RESTORES,
    FIRST_SPARE_SEED: SPARES,
    FIRST_CALLS_SEED: CALLS,
    FIRST_DRAIN_SEED: DRAINS,
    FIRST_RETURN_SEED: RETURNS,
    FIRST_ROTATION_SEED: ROTATIONS,
    FIRST_WINDOW_SEED: WINDOWS,
    FIRST_STEP_SEED: STEPS,
    FIRST_ZONE_SEED: ZONES,
    FIRST_SLOW_SEED: SLOW_HOSTS,
    FIRST_PARTICLE_SEED: PARTICLES,
    FIRST_THREAD_SEED: THREADS,
    FIRST_MPI_SEED: UNDER_MPI,
    FIRST_RECORD_SEED: EXCHANGES,
}


def topology_of(seed):
    first = max(it for it in RANGES if it <= seed)
    return RANGES[first][(seed - first) % len(RANGES[first])]
