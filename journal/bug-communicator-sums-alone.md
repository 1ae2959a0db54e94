# A communicator's ranks each summed alone under `coscatter run`

**Found by** following the manual.

**How it showed.** Four processes that joined from `MPI_COMM_WORLD` each printed 0.75 for 3, and with `--store` took each other's commits.

**Cause.** Under a launcher that it does not know, MPI makes each process a job of its own. `Config::introduce` overwrote the launcher's rank and size without a look at them.

**Fix.** Each binding asks for the size of `MPI_COMM_WORLD`. If that is 1, `Config::for_mpi_singleton` refuses a process that a launcher has started as one of several. The communicator's own size would not do, since `MPI_COMM_SELF` is legal.

**Test.** `test_identity.py`: `test_*_does_not_sum_alone_under_a_launcher_that_mpi_does_not_know`, for C, Fortran and Python.

**Cost.** The check is in `coscatter_mpi.h`, so a C program gets it when it is compiled again. Fortran knows the handle of `MPI_COMM_WORLD` only in the families of Open MPI and MPICH. A caller of `Config::introduce` must make the check itself.
