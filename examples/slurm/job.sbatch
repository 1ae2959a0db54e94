#!/usr/bin/env bash
# Runs one `coscatter run` on each node, so that a crashed rank is restarted and the job goes on.
# The last SPARES nodes run no ranks at first, and each takes over those of a node that is lost.
#
#     SPARES=2 sbatch --nodes=66 job.sbatch RANKS_ON_A_NODE PROGRAM [ARGUMENT...]
#
# The program must know how to resume, as examples/tidewater does. Results are kept in a temporary folder
# on each node, unless COSCATTER_STORE names one. If the job ends without closing, those folders stay.
# A submission is a new job, and needs empty stores. To resume one, submit with the COSCATTER_JOB that it has printed.
# A job with a COSCATTER_STORE resumes by itself when it is requeued, by the file slurm-JOB.id in its working folder.
# Restore stores that you copy from one allocation to the next, once on each node that has some:
#
#     coscatter store restore FOLDER --as $SLURM_JOB_ID.${SLURM_RESTART_COUNT:-0}
#
# Slurm ends a job that loses the node of its script, the first. To outlive that one too, run this file
# from a login node: SPARES=2 salloc --no-kill --exclusive --nodes=66 job.sbatch ...
#SBATCH --ntasks-per-node=1
#SBATCH --exclusive
#SBATCH --no-kill
set -euo pipefail
ranks=$1
shift
export WORKERS=$((SLURM_JOB_NUM_NODES - ${SPARES:-0}))
if [ "${SPARES:-0}" -gt 0 ] && [ "$WORKERS" -lt 3 ]; then
    echo "a spare can take over only in a job with three other nodes or more" >&2
    exit 2
fi

# Three nodes are seeds, so that a restarted rank finds one. The job's number keeps the port apart from others'.
port=$((20000 + SLURM_JOB_ID % 10000))
seeds=$(scontrol show hostnames "$SLURM_JOB_NODELIST" | sed -n "1,3s/\$/:$port/p" | paste -sd,)

# The permit to begin must lie on the node of rank 0, where this script need not run.
note=slurm-$SLURM_JOB_ID.id
if [ -z "${COSCATTER_JOB:-}" ] && [ "${SLURM_RESTART_COUNT:-0}" -gt 0 ] && [ -s "$note" ]; then
    COSCATTER_JOB=$(cat "$note")
elif [ -z "${COSCATTER_JOB:-}" ]; then
    rm -f "$note"
    COSCATTER_JOB=$(srun --export=ALL --nodes=1 --ntasks=1 --ntasks-per-node=1 --nodelist="${seeds%%:*}" \
        coscatter new ${COSCATTER_STORE:+"$COSCATTER_STORE"} </dev/null)
    [ -z "${COSCATTER_STORE:-}" ] || { echo "$COSCATTER_JOB" >"$note" && sync "$note"; }
fi
export COSCATTER_JOB
echo "COSCATTER_JOB=$COSCATTER_JOB" >&2

# Slurm carries the environment to the nodes, so the key needs no file, and is on no command line.
COSCATTER_KEY=$(head -c 32 /dev/urandom | base64)
export COSCATTER_KEY

# Without a spare, nobody would come for the ranks of a node that has ended.
if [ "${SPARES:-0}" -gt 0 ]; then on_loss=(--no-kill --kill-on-bad-exit=0 --wait=0); else on_loss=(--no-kill=off --kill-on-bad-exit); fi

# SLURM_NODEID differs between the nodes, so it is their shell that must expand it. Once no spare is left for a lost rank,
# --max-absence ends the job. srun would inherit the --export and the number of tasks that sbatch was given.
launch() {
    srun --export=ALL --ntasks="$SLURM_JOB_NUM_NODES" --ntasks-per-node=1 --cpu-bind=none "${on_loss[@]}" bash -c '
        if [ "$SLURM_NODEID" -lt "$WORKERS" ]; then place=(--node "$SLURM_NODEID"); else place=(--spare); fi
        exec coscatter run "${place[@]}" "$@"' - \
        --nodes "$WORKERS" -n "$ranks" --seeds "$seeds" --max-restarts 3 --list-finished \
        --max-absence "${COSCATTER_JOIN_TIMEOUT:-300s}" -- "$@"
}

# This outlives a request to stop, so that it passes on the launchers' last words.
pick_finished() {
    trap '' HUP INT TERM USR1 USR2
    sed --unbuffered --quiet -e '/^coscatter: finished rank [0-9]*$/{p;d}' -e 'w /dev/stderr' | sort -u | wc -l
}

# srun gives the worst exit code of any node, also of one that was replaced. The job has succeeded if all ranks have.
exec 3>&1
finished=$(launch "$@" 2>&1 >&3 | pick_finished) || {
    code=$?
    [ "$finished" = $((WORKERS * ranks)) ] || exit $code
}
