# One machine counted as several hosts, so its disk took committed rounds with it

**Found by** the outside check of the promises.

**How it showed.** Two machines had six ranks each. With two network cards a machine, a network namespace a rank, or no shared memory, the loss of one machine's disk left blocks *lost*, or stopped the job with *log lost*.

**Cause.** One name meant both "shares memory and a link" and "fails together". It hashed the address and the namespace, and copies and voters were placed by it.

**Fix.** Copies and voters are placed by failure domain: ranks that share a running kernel or a host's name are one. If that leaves only one, kernels alone count, then names alone, and last hosts as before. The first fix let kernels override names, and a tester of it lost data in containers that have boot ids of their own. Half of a card's `machine` now names the kernel alone. Traffic is routed as before.

**Cost.** Where a machine has several hosts, its copies now cross its link. Such a job's first restart after the upgrade moves its copies.

**Tests.** `copies_and_most_voters_leave_a_machine_whose_ranks_count_as_several_hosts`, in `model/roster.rs`.
