# Bug 62: programs under one interpreter resumed each other

**Found by** a tester of the clients.

**How it showed.** Two scripts that called the C library through ctypes were both the job `python3`, and the second took the first one's results.

**Cause.** The default name was the file name of the process.

**Fix.** A process is taken for an interpreter if it has a known one's name, or has loaded the C library by `dlopen` (`config/program.rs`). Its job is named like `python3:tide.py` if the first argument is a script, so that a rank can still restart. Otherwise it has no name, and resumes only when told to.

**Cost.** Such a program's old store is refused until `COSCATTER_JOB` gives the old name, which the error says. A program that loads its solver as a plug-in needs that setting to resume.

**Tests.** `test_scripts_that_call_the_c_library_resume_themselves_and_not_each_other` in `bindings/tests/test_launchers.py`, and two in `config/program.rs`. The first failed without the fix.

**A tester of this fix found** that a compiled program called `mono3d` or `r3d` was taken for an interpreter, and refused its own store. Letters after a version now count only for Python. `interpreters_are_known_in_any_version` has both names, and failed without this fix. One called `node1` still looks like an interpreter with its version, and its refusal says what to set.
