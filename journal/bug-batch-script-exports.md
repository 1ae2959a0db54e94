# The batch script lost its key under `sbatch --export=LIST`

**Found by** an outside test of the manual on a real Slurm. No node got the key. With `--ntasks-per-node=2`, each node started two launchers.

**Cause.** `srun` inherits both options.

**Fix.** The script gives `srun` its own.

**Test.** `test_it_runs_with_a_list_of_exports_and_several_tasks_on_a_node` in `bindings/tests/test_batch_script.py`, which fails on 0.2.0. The case that first showed it passed three of three runs with `PYTHONPATH` added to its list, since the package was not installed system-wide.
