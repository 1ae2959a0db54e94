"""Every language gives the statistics that docs/observing.md lists, and they add up."""

import json
import re
import sys

import pytest
from tools import PROGRAMS, ROOT, build, run

RANKS, WRITES = 32, 50_000
PROGRAM = {
    "c": lambda: [build("cc", PROGRAMS / "contract.c")],
    "fortran": lambda: [build("gfortran", PROGRAMS / "contract.f90")],
    "python": lambda: [sys.executable, PROGRAMS / "contract.py"],
}


def documented_names():
    section = (ROOT / "docs/observing.md").read_text().split("## Statistics")[1].split("\n## ")[0]
    return {name for row in re.findall(r"^\| (`.*?) \|", section, re.M) for name in re.findall(r"\w+", row)}


@pytest.mark.parametrize("language", PROGRAM)
def test_a_round_with_a_hot_block_and_a_late_rank(language):
    output = run("coscatter", "run", "-n", RANKS, "--hosts", RANKS // 2, "--", *PROGRAM[language](), "print_statistics")
    lines = sorted(re.findall(r"stats (\d+) (\S+) (\d+) (\S+) (.*)", output), key=lambda line: int(line[0]))
    _, hosts, sent, waiting, stats = zip(*lines)
    stats = [json.loads(it) for it in stats]

    def total(name):
        return sum(it[name] for it in stats)

    assert len(stats) == RANKS and hosts[::2] == hosts[1::2] and len(set(hosts)) == RANKS // 2
    assert all(set(it) == documented_names() for it in stats)
    assert [int(it) for it in sent] == [it["bytes_sent"] for it in stats]
    assert [float(it) for it in waiting] == pytest.approx([it["waiting"] for it in stats], abs=1e-6)
    assert float(waiting[0]) > float(waiting[1]), "rank 0 waits for rank 1"

    assert total("writes") == RANKS * WRITES >= total("entries_combined") >= total("entries_merged")
    assert total("entries_merged") >= total("entries_sent") > 0
    assert min(total("bytes_sent"), total("bytes_received")) > total("entries_sent")
    assert all(it["peak_buffer_bytes"] > 0 for it in stats)
    hot = stats[0]["hot_ranges"]
    assert hot and all(it["end"] <= WRITES and it["merger"] != 0 for it in hot)
    assert total("entries_forwarded") > 0
