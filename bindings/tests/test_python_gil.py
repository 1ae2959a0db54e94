"""The module's unsafe code needs the GIL, so it never runs without one."""

import sys
import sysconfig

from tools import run


def test_the_import_leaves_the_gil_on():
    """Only a free-threaded Python, such as python3.14t, can turn it off."""
    script = "import coscatter, sys; print('GIL:', getattr(sys, '_is_gil_enabled', lambda: True)())"
    assert "GIL: True" in run(sys.executable, "-c", script)


def test_the_import_is_refused_where_the_gil_is_forced_off():
    is_free_threaded = sysconfig.get_config_var("Py_GIL_DISABLED")
    pretence = "import sys; sys._is_gil_enabled = lambda: False"
    arguments = ["-X", "gil=0", "-c", "import coscatter"]
    arguments = arguments if is_free_threaded else ["-c", f"{pretence}; import coscatter"]
    assert "ImportError: coscatter needs the GIL" in run(sys.executable, *arguments, succeeds=False)
