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


def topology_of(seed):
    if seed >= FIRST_CLOCK_SEED:
        return CLOCKS[seed % len(CLOCKS)]
    choices = SMALL if seed >= FIRST_SMALL_SEED else LARGE if seed >= FIRST_LARGE_SEED else TOPOLOGIES
    return choices[seed % len(choices)]
