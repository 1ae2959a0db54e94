"""What `coscatter store restore` and `coscatter export` report as done survives a power loss."""

import os
import sys

import numpy as np
from tools import launch, leave_out, need, run

TWO_STEPS = """
import coscatter
with coscatter.join() as world:
    for step in [1, 2]:
        world.scatter(coscatter.Layout.blocks(3, 3), "sum", [0, 1, 2], step, tag=step)"""


def across_a_power_loss(folder, before, after):
    """Runs commands beside a job's `results` and a new `disk`, of which only what has reached the device is left."""
    need("mkfs.ext4", "unshare")
    if os.geteuid() != 0:
        leave_out("needs root")
    launch(3, sys.executable, "-c", TWO_STEPS, options=("--store", folder / "results"))
    script = f"""
        truncate --size=64M image
        mkfs.ext4 -q image
        mkdir disk
        mount -o loop,commit=600 image disk
        {before}
        cp image left
        umount disk
        mount -o loop left disk
        {after}
    """
    run("env", "-C", folder, "unshare", "--mount", "sh", "-ec", script)


def test_restored_stores_have_their_blocks(tmp_path):
    restore = "mv results disk/results; coscatter store restore disk/results --as moved"
    across_a_power_loss(tmp_path, restore, "coscatter export --store disk/results --tag 2 mass.npy")
    assert np.load(tmp_path / "mass.npy").tolist() == [6] * 3


def test_an_export_has_replaced_the_earlier_one(tmp_path):
    export = "coscatter export --store results disk/mass.npy --tag"
    across_a_power_loss(tmp_path, f"{export} 1; sync -f disk; {export} 2", "cp disk/mass.npy .")
    assert np.load(tmp_path / "mass.npy").tolist() == [6] * 3
