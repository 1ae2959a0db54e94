"""Python takes the arrays of other libraries."""

import sys

from tools import PROGRAMS, launch


def test_an_array_that_offers_dlpack_serves_as_input_and_as_output() -> None:
    assert launch(2, sys.executable, PROGRAMS / "dlpack.py").count("passed") == 2
