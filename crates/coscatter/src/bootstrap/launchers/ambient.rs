//! The variables that say where and how a process runs. Any other may say which case it is to compute.

/// First words of those of launchers, schedulers, libraries, profilers and sessions.
const FAMILIES: &str = "ALPS APPTAINER BASH CUDA DBUS DEBUGINFOD FI FLUX GOMP HIP HWLOC HYDI HYDRA JSM KMP KUBERNETES LC LD \
                        LSB LSF MKL MPI MPICH MV2 NCCL NVIDIA OMP OMPI OPENBLAS ORTE PALS PBS PERF PMI PMIX PRTE ROCR SGE \
                        SINGULARITY SLURM SLURMD SRUN SSH SUDO SYSTEMD TERM TMUX TORCHELASTIC UCX XDG ZE";
const NAMES: &str = "_ COLORTERM COLUMNS DISPLAY EDITOR GPU_DEVICE_ORDINAL GROUP_RANK HOME HOST HOSTNAME INVOCATION_ID \
                     JOURNAL_STREAM LANG LANGUAGE LESSCLOSE LESSOPEN LINES LOCAL_RANK LOCAL_WORLD_SIZE LOGNAME LS_COLORS \
                     MAIL MANPATH MOTD_SHOWN NODE NODE_RANK OLDPWD PAGER PATH PS1 PWD RANK SHELL SHLVL STY TMP \
                     TMPDIR USER WINDOW";

/// The library's own count too, since each has its own rule.
pub(super) fn is_ambient(name: &str) -> bool {
    let has = |list: &str, word| list.split(' ').any(|it| it == word);
    has(NAMES, name)
        || name.split('_').next().is_some_and(|first| has(FAMILIES, first))
        || name.split('_').any(|word| word == "COSCATTER")
}
