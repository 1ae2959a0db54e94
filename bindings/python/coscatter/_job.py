"""The default name of a job. All Python programs share an interpreter, so its file name would not tell them apart."""

import builtins
import hashlib
import os
import re
import sys


def default_name() -> str:
    """Gives "" for a program that nothing identifies, which never resumes unasked."""
    script, *arguments = sys.argv or [""]
    main = sys.modules.get("__main__")
    is_notebook = hasattr(builtins, "__IPYTHON__") and not hasattr(main, "__file__")
    if script in ("", "-") or is_notebook:
        return ""
    # It is "-m" while the packages round the module are imported.
    if script in ("-c", "-m"):
        return _name_of_command(script, arguments)
    path = os.path.abspath(script)
    # Any program can come by a descriptor, as with `python /dev/stdin` or `python <(...)`.
    if re.fullmatch(r"/dev/stdin|/(dev|proc/.+)/fd/\d+", path):
        return ""
    spec = getattr(main, "__spec__", None)
    # A runner, such as `-m mpi4py` or `-m cProfile`, puts the script that it runs in its own place.
    if spec is not None and spec.origin == path and spec.name != "__main__":
        return str(spec.name).removesuffix(".__main__")
    return os.path.basename(path.removesuffix("/__main__.py"))


def inherited_command() -> str:
    """The parent's `argv` in a child that `multiprocessing` has spawned, whose own command names only descriptors."""
    return "\0".join(map(ascii, sys.argv)) if sys.orig_argv[-1:] == ["--multiprocessing-fork"] else ""


def _name_of_command(option: str, arguments: list[str]) -> str:
    """A digest of the command line without the program's own arguments, which a restart may change."""
    command = sys.orig_argv[1:]
    while arguments and command[-1:] == [arguments.pop()]:
        command.pop()
    # A child of `multiprocessing` has its parent's `argv`, but the same command as any other such child.
    if not command or "from multiprocessing." in command[-1] or command[-1] == "--multiprocessing-fork":
        return ""
    digest = hashlib.sha256(b"\0".join(map(os.fsencode, command))).hexdigest()
    return f"python{option}-{digest[:12]}"
