"""Wall clocks that differ from process to process, by libfaketime. Monotonic clocks stay true."""

import random
import time
from pathlib import Path


class Clocks:
    def __init__(self, offsets, seed):
        self.offsets, self.dice, self.last = offsets, random.Random(f"{seed} clocks"), {}
        self.library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)
        if offsets and not self.library:
            raise RuntimeError("this seed needs libfaketime")

    def for_start_of(self, rank):
        """The environment of a rank's next process."""
        if not self.offsets:
            return {}
        started, before = self.last.get(rank, (0, 0))
        ahead = self.dice.choice(self.offsets)
        # Starts less than a second apart may be ordered by wall clocks. The rest is for starting up.
        if time.time() - started < 1.2:
            ahead = max(ahead, before)
        self.last[rank] = time.time(), ahead
        return {
            "LD_PRELOAD": str(self.library),
            "FAKETIME": f"{ahead:+}",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            "FAKETIME_DISABLE_SHM": "1",
            "NO_FAKE_STAT": "1",
        }
