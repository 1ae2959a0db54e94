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


def with_a_reset_input(folder, rank):
    ours, its = socket.socketpair()
    with ours:
        ours.sendall(b"cell\n" * 2000)
        its.sendall(b"never read")
    command = ["coscatter", "run", "-n", "1", "--max-restarts", "1", "--", "sh", "-c", rank]
    with its:
        return subprocess.check_output(command, stdin=its, cwd=folder, text=True, timeout=HANG_SECONDS)


def test_each_start_of_rank_0_gets_the_reset_of_its_input_and_no_end(tmp_path):
    rank = "cat >read || echo failed after $(wc -l <read); [ -e crashed ] || { touch crashed; kill -9 $$; }"
    assert with_a_reset_input(tmp_path, rank).count("failed after 2000") == 2


def test_a_reset_does_not_harm_a_rank_0_that_reads_no_further(tmp_path):
    assert "2000" in with_a_reset_input(tmp_path, "head -c 10000 >read; sleep 1; wc -l <read")
