# Open: after a resume with replacements, another case was summed into the job

**Found by** a test of the clients and launchers, in [the fix](bug-replaced-job-never-resumes.md) that caused it, in 3 of 3 runs.

**How it showed.** Launchers with `--replace=ID`, true or stale, resumed a job. Another case, in another folder and on an empty store, joined them: 102 for 3.

**Cause.** Such a launcher dropped its site, and no site matched any.

A fix was written, but was neither tested nor merged. It has no test.
