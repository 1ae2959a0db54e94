"""Whole jobs whose stores are on sshfs, with its default caches."""

import subprocess
import sys

import pytest
from tools import leave_out, need, run

UNSHARE = "unshare", "--mount", "--pid", "--fork", "--mount-proc"
PROGRAM = """
import coscatter
world = coscatter.join()
world.scatter(coscatter.Layout.blocks(64, world.size), "sum", range(64), range(64))
world.close()
"""
# The server is reached through pipes. The loop ends with the first start that fails.
RESUMES = """
cd "$0" && mkdir disk mounted && mount -t tmpfs -o size=32m,mode=700 none disk
echo exec /usr/lib/openssh/sftp-server > server
sshfs -o "ssh_command=sh $PWD/server" "localhost:$PWD/disk" mounted
export COSCATTER_BUDGET=16MiB COSCATTER_JOB=$(coscatter new mounted/store)
while ((SECONDS < 25)); do
    coscatter run -n 8 --hosts 4 --store mounted/store -- "$@" > log 2>&1 || { cat log; exit; }
done
echo resumed
"""


class OvertakenError(Exception):
    pass


# About one start in twelve shows it, and none of the first few, so this is not strict.
@pytest.mark.xfail(raises=OvertakenError, reason="journal/bug-false-second-start-on-sshfs.md")
def test_known_issue_a_job_on_sshfs_resumes_as_soon_as_it_has_ended(tmp_path):
    need("sshfs", "unshare")
    if subprocess.run([*UNSHARE, "test", "-w", "/dev/fuse"]).returncode != 0:
        leave_out("needs root and FUSE")
    said = run(*UNSHARE, "bash", "-ec", RESUMES, tmp_path, sys.executable, "-c", PROGRAM)
    if "another start of this rank still writes to it" in said:
        raise OvertakenError(said)
    assert said.strip() == "resumed"
