"""The commands that look for a user's job, if that runs under another of the user's groups."""

import os
import shutil
import subprocess
import tempfile
import time

from tools import HANG_SECONDS, leave_out, need, run


def test_status_names_the_group_under_which_the_job_runs(prefix):
    need("setpriv")
    if os.geteuid() != 0:
        leave_out("needs root to be another user")
    user = 50_000 + os.getpid() % 10_000
    with tempfile.TemporaryDirectory(dir="/tmp") as folder:
        command = shutil.copy(prefix / "bin/coscatter", folder)
        os.chown(folder, user, -1)

        def under(group):
            ids = f"--reuid={user}", f"--regid={group}", "--groups=4250,4251"
            return "setpriv", *ids, "env", "-C", folder, f"HOME={folder}", f"TMPDIR={folder}", command

        bench = command, "bench", "storm", "--writes=100", "--steps=1000000", "--record=record"
        with subprocess.Popen([*under(4251), "run", "-n2", "--", *bench], stdout=subprocess.DEVNULL) as job:
            try:
                until = time.monotonic() + HANG_SECONDS
                while not (os.path.exists(record := f"{folder}/record") and os.path.getsize(record)):
                    assert job.poll() is None and time.monotonic() < until
                    time.sleep(0.01)
                assert "under the group 4251" in run(*under(4250), "status", succeeds=False)
                run(*under(4251), "status")
            finally:
                job.terminate()
