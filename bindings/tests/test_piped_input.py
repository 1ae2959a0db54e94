"""Fast readers enlarge the pipe of their input."""

import subprocess
import sys

from tools import HANG_SECONDS

RANK = """if True:
    import fcntl, os, sys, time
    fcntl.fcntl(0, fcntl.F_SETPIPE_SZ, 1 << 16)
    time.sleep(0.3)  # So the launcher finds room in a pipe that has not been read.
    print("counted", sum(int(line) for line in sys.stdin), flush=True)
    if not os.path.exists("crashed"):
        os.mkdir("crashed")
        os.kill(os.getpid(), 9)
"""


def test_a_rank_0_that_enlarges_its_pipe_gets_all_its_input_at_each_start(tmp_path):
    command = ["coscatter", "run", "-n", "1", "--max-restarts", "1", "--", sys.executable, "-c", RANK]
    lines = "".join(f"{number}\n" for number in range(20_000))
    said = subprocess.check_output(command, input=lines, cwd=tmp_path, text=True, timeout=HANG_SECONDS)
    assert said.count(f"counted {sum(range(20_000))}\n") == 2
