"""The build backend: maturin's, which builds one Cargo package, with the `coscatter` command added to its wheels.

The command is the native program, so it starts no interpreter, and no rank maps its code.
"""

import json
import os
import shutil
import subprocess
from collections.abc import Callable
from pathlib import Path
from typing import Any

import maturin
from maturin import *  # noqa: F403

os.environ["MATURIN_NO_MISSING_BUILD_BACKEND_WARNING"] = "1"

# maturin packs this folder's files as the wheel's programs, and follows links.
COMMAND = Path("coscatter._native.data/scripts/coscatter")


def with_command(build: Callable[..., str]) -> Callable[..., str]:
    def hook(*args: Any, **kwargs: Any) -> str:
        # With both packages, Cargo picks the same features as for maturin, and compiles the library once.
        cargo = "cargo build --release -p coscatter-python -p coscatter-cli --bin coscatter"
        messages = subprocess.check_output([*cargo.split(), "--message-format=json-render-diagnostics"])
        [program] = filter(None, (json.loads(line).get("executable") for line in messages.splitlines()))
        COMMAND.parent.mkdir(parents=True, exist_ok=True)
        COMMAND.unlink(missing_ok=True)
        COMMAND.symlink_to(program)
        try:
            return build(*args, **kwargs)
        finally:
            shutil.rmtree(COMMAND.parts[0])

    return hook


build_wheel = with_command(maturin.build_wheel)
build_editable = with_command(maturin.build_editable)
