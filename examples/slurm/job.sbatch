#!/usr/bin/env bash
# Runs one `coscatter run` on each node, so that a crashed rank is restarted and the job goes on.
#
#     sbatch --nodes=64 job.sbatch RANKS_ON_A_NODE PROGRAM [ARGUMENT...]
#
# The program must know how to resume, as examples/tidewater does. Results are kept in a temporary folder
# on each node, unless COSCATTER_STORE names one. If the job ends without closing, those folders stay.
#SBATCH --ntasks-per-node=1
#SBATCH --exclusive
set -euo pipefail
ranks=$1
shift

# Three nodes are seeds, so that a restarted rank finds one. The job's number keeps the port apart from others'.
port=$((20000 + SLURM_JOB_ID % 10000))
seeds=$(scontrol show hostnames "$SLURM_JOB_NODELIST" | sed -n "1,3s/\$/:$port/p" | paste -sd,)

# Slurm carries the environment to the nodes, so the key needs no file, and is on no command line.
COSCATTER_KEY=$(head -c 32 /dev/urandom | base64)
export COSCATTER_KEY

# SLURM_NODEID differs between the nodes, so it is their shell that must expand it.
srun --cpu-bind=none --kill-on-bad-exit bash -c 'exec coscatter run --node "$SLURM_NODEID" "$@"' - \
    --nodes "$SLURM_JOB_NUM_NODES" -n "$ranks" --seeds "$seeds" --max-restarts 3 -- "$@"
