"""Some shells and runtimes make their pipelines of sockets."""

import socket
import subprocess

from tools import HANG_SECONDS


def test_a_restarted_rank_0_rereads_an_input_that_comes_through_a_socket(tmp_path):
    ours, its = socket.socketpair()
    with ours:
        ours.sendall(b"cell\n" * 2000)
    rank = "echo counted $(wc -l); [ -e crashed ] || { touch crashed; kill -9 $$; }"
    command = ["coscatter", "run", "-n", "1", "--max-restarts", "1", "--", "sh", "-c", rank]
    with its:
        said = subprocess.check_output(command, stdin=its, cwd=tmp_path, text=True, timeout=HANG_SECONDS)
    assert said.count("counted 2000") == 2
