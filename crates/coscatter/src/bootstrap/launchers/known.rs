//! The launchers that are known: a row and a function for each. `journal/other-launchers.md` has the sources.

use super::ancestry::{ancestors, command_line, program_name, started_at};
use super::claim::{Claim, Machines, Variables};
use std::fs;
use std::path::Path;

/// Set by `coscatter run`, to tell its `COSCATTER_RANK` from one that a script of the user's has set.
pub const LAUNCHED_RANK: &str = "LAUNCHED_COSCATTER_RANK";

/// Stands for the supervisor of `coscatter run`, which is known by its arguments. No file has this name.
pub(super) const SUPERVISOR: &str = "/supervise";

pub(super) struct Launcher {
    pub name: &'static str,
    /// The programs whose children its ranks are, as far as a process's name shows them.
    pub daemons: &'static [&'static str],
    /// Its variables are a convention, which other launchers follow too, and scripts copy theirs into.
    pub is_convention: bool,
    pub read: fn(&Variables) -> Option<Claim>,
}

const fn launcher(
    name: &'static str,
    daemons: &'static [&'static str],
    read: fn(&Variables) -> Option<Claim>,
) -> Launcher {
    Launcher { name, daemons, is_convention: false, read }
}

pub(crate) const OUR_LAUNCHER: &str = "`coscatter run`";
pub(super) const OURS: Launcher = launcher(OUR_LAUNCHER, &[SUPERVISOR], ours);
const HYDRA: &[&str] = &["hydra_pmi_proxy", "hydra_bstrap_proxy"];
const OPEN_MPI: &[&str] = &["orted", "prted", "orterun", "prterun", "prte", "mpirun", "mpiexec"];

/// Those that usually run inside others come first. So does one that sets another's variables beside its own:
/// `jsrun` and Flux may set Open MPI's, and Flux and `srun` Cray's.
pub(super) const LAUNCHERS: &[Launcher] = &[
    OURS,
    launcher("torchrun", &[], torchrun),
    launcher("jsrun", &[], jsrun),
    launcher("Flux", &["flux-shell"], flux),
    launcher("mpirun", OPEN_MPI, open_mpi),
    launcher("mpiexec", HYDRA, hydra),
    launcher("mpirun_rsh", &["mpispawn"], mvapich),
    Launcher { is_convention: true, ..launcher("a launcher for PyTorch", &[], pytorch) },
    Launcher { is_convention: true, ..launcher("a PMI launcher", &[], pmi) },
    launcher("srun", &["slurmstepd"], slurm),
    launcher("Cray PALS", &["palsd"], pals),
    launcher("aprun", &[], alps),
    Launcher { is_convention: true, ..launcher("a PMIx launcher", OPEN_MPI, pmix) },
];

/// The parents of ranks under the launchers that have no `daemons`: programs, or Python's scripts and modules.
/// They only show that a process whose environment was cleared may be a rank.
pub(super) const AGENTS: &[(&str, &[&str])] = &[
    ("torchrun", &["torchrun", "torch.distributed.run", "torch.distributed.launch"]),
    ("DeepSpeed", &["deepspeed.launcher.launch"]),
    ("jsrun", &["jsmd"]),
    ("aprun", &["apinit", "apshepherd"]),
    ("a PMI launcher", &["pmi_proxy"]),
];

fn ours(variables: &Variables) -> Option<Claim> {
    let claim = variables.claim(LAUNCHED_RANK, Some("COSCATTER_SIZE"))?;
    (variables.get("COSCATTER_RANK") == Some(&claim.rank.value)).then_some(claim)
}

/// Its run id is `none` unless the user gives one. Each machine's agent counts restarts for itself, so the count is
/// no part of the id, but the agent has a new folder for each attempt: `ATTEMPT/LOCAL_RANK/error.json`.
fn torchrun(variables: &Variables) -> Option<Claim> {
    let claim = pytorchs_convention(variables).filter(|_| variables.has("TORCHELASTIC_RUN_ID"))?;
    let errors = Path::new(variables.get("TORCHELASTIC_ERROR_FILE").unwrap_or_default());
    let attempt = errors.ancestors().nth(2).unwrap_or(Path::new("")).to_string_lossy();
    let mut id = variables.all(&["TORCHELASTIC_RUN_ID", "MASTER_ADDR", "MASTER_PORT"]);
    let mut is_id_shared = variables.get("TORCHELASTIC_RUN_ID") == Some("none")
        && (claim.machines != Machines::One || attempt.is_empty());
    // A step of Slurm that has all the agents names their launch.
    let step = variables.all(&["SLURM_JOB_ID", "SLURM_STEP_ID", "GROUP_WORLD_SIZE"]);
    if is_id_shared
        && !step.is_empty()
        && variables.get("SLURM_STEP_NUM_TASKS") == variables.get("GROUP_WORLD_SIZE")
    {
        (id, is_id_shared) = (format!("{id}.{step}"), false);
    }
    Some(Claim { is_id_shared, ..claim }.with_id(id, &attempt))
}

/// DeepSpeed, Kubeflow and others. Programs set a size of 1 themselves, to use PyTorch in one process.
fn pytorch(variables: &Variables) -> Option<Claim> {
    let is_meant = variables.has("WORLD_SIZE") && variables.has("MASTER_ADDR");
    let claim = pytorchs_convention(variables).filter(|claim| is_meant && !claim.is_alone())?;
    Some(Claim { is_id_shared: true, ..claim }.with_id(variables.all(&["MASTER_ADDR", "MASTER_PORT"]), ""))
}

fn pytorchs_convention(variables: &Variables) -> Option<Claim> {
    let machines = variables.get("MASTER_ADDR").map_or(Machines::Unknown, |it| Machines::With(it.into()));
    let claim = Claim { machines, ..variables.claim("RANK", Some("WORLD_SIZE"))? };
    Some(claim.with_local_size(variables.get("LOCAL_WORLD_SIZE")))
}

fn jsrun(variables: &Variables) -> Option<Claim> {
    let claim = variables.claim("JSM_NAMESPACE_RANK", Some("JSM_NAMESPACE_SIZE"))?;
    let id = variables.all(&["LSB_JOBID", "PMIX_NAMESPACE"]);
    Some(claim.with_local_size(variables.get("JSM_NAMESPACE_LOCAL_SIZE")).with_id(id, ""))
}

/// A job's id is unique only in its instance of Flux. The path has the enclosing jobs, and the URI the local broker.
fn flux(variables: &Variables) -> Option<Claim> {
    let mut claim = variables.claim("FLUX_TASK_RANK", Some("FLUX_JOB_SIZE"))?;
    if variables.get("FLUX_JOB_NNODES") == Some("1") {
        claim.machines = Machines::One;
    }
    Some(claim.with_id(variables.any(&["FLUX_JOB_ID", "FLUX_JOB_ID_PATH"]), &variables.any(&["FLUX_URI"])))
}

/// The namespace may be little more than a process id. The server's port is one machine's own.
fn open_mpi(variables: &Variables) -> Option<Claim> {
    let claim = variables.claim("OMPI_COMM_WORLD_RANK", Some("OMPI_COMM_WORLD_SIZE"))?;
    let id = variables.any(&["PMIX_NAMESPACE", "OMPI_MCA_orte_precondition_transports"]);
    let claim = claim.with_local_size(variables.get("OMPI_COMM_WORLD_LOCAL_SIZE"));
    Some(claim.with_id(id, &variables.any(&["PMIX_SERVER_URI2"])))
}

/// MPICH, Intel MPI and MVAPICH. It names no job, but one machine's ranks descend from one proxy, and all proxies
/// call one port. Jobs that `MPI_Comm_spawn` starts share those with their parent, so they have no id.
fn hydra(variables: &Variables) -> Option<Claim> {
    let claim = pmi(variables)?.with_local_size(Some(variables.get("MPI_LOCALNRANKS")?));
    let proxy = ancestors().find(|pid| program_name(pid).is_some_and(|name| HYDRA.contains(&&*name)));
    let id =
        proxy.filter(|_| variables.get("PMI_SPAWNED").is_none_or(|it| it == "0")).and_then(
            |proxy| match claim.machines {
                Machines::One => process_name(&proxy),
                _ => Some(format!("{} {}", control_port(&proxy)?, variables.any(&["SLURM_JOB_ID"]))),
            },
        );
    Some(claim.with_id(id.unwrap_or_default(), ""))
}

/// Tells a process from all others of this boot. Its id alone recurs, later and in other containers.
fn process_name(pid: &str) -> Option<String> {
    let started = started_at(pid)?;
    let namespace = fs::read_link(format!("/proc/{pid}/ns/pid")).unwrap_or_default();
    Some(format!("{pid} {started} {} {}", namespace.display(), control_port(pid).unwrap_or_default()))
}

/// Where `mpiexec` listens, from a proxy's command line.
fn control_port(proxy: &str) -> Option<String> {
    let command_line = command_line(proxy);
    let mut words = command_line.split(|&byte| byte == 0);
    words.find(|word| *word == b"--control-port")?;
    Some(String::from_utf8_lossy(words.next()?).into_owned())
}

/// `MPIRUN_ID` is only a process id, so it names a job on one machine alone, with the port of that machine's daemon.
fn mvapich(variables: &Variables) -> Option<Claim> {
    let claim = variables.claim("MV2_COMM_WORLD_RANK", Some("MV2_COMM_WORLD_SIZE"))?;
    let claim = claim.with_local_size(variables.get("MV2_COMM_WORLD_LOCAL_SIZE"));
    let id = (claim.machines == Machines::One).then(|| variables.all(&["MPIRUN_ID", "PMI_PORT"]));
    Some(claim.with_id(id.unwrap_or_default(), ""))
}

/// A launcher that gives a port, as `mpiexec -pmi-port` does, tells the size only to those who call it. It leaves
/// an outer launcher's `PMI_SIZE` in place.
fn pmi(variables: &Variables) -> Option<Claim> {
    let by_port = variables.claim("PMI_ID", None).filter(|_| variables.has("PMI_PORT"));
    let direct = variables.claim("PMI_RANK", Some("PMI_SIZE"));
    direct.filter(|claim| by_port.is_none() || !claim.is_alone()).or(by_port)
}

/// A batch script has `SLURM_PROCID` too, but only `srun` sets the number of tasks in a step.
fn slurm(variables: &Variables) -> Option<Claim> {
    let size = Some("SLURM_STEP_NUM_TASKS").filter(|name| variables.has(name))?;
    let machines = match (variables.get("SLURM_STEP_NUM_NODES"), variables.get("SLURM_STEP_NODELIST")) {
        (Some("1"), _) => Machines::One,
        (_, Some(list)) => Machines::With(first_node(list)),
        (_, None) => Machines::Unknown,
    };
    // A requeued job keeps its id, and counts its steps from 0 again.
    let mut id = variables.all(&["SLURM_JOB_ID", "SLURM_STEP_ID"]);
    if let Some(count) = variables.get("SLURM_RESTART_COUNT").filter(|_| !id.is_empty()) {
        id = format!("{id}.{count}");
    }

    Some(Claim { id, machines, ..variables.claim("SLURM_PROCID", Some(size))? })
}

/// The first name in a Slurm list such as `gpu[07-09,12],login1`.
pub(super) fn first_node(list: &str) -> String {
    let mut name = String::new();
    for (at, piece) in list.split(['[', ']']).enumerate() {
        let inside_brackets = at % 2 == 1;
        name.extend(piece.chars().take_while(|&c| c != ',' && !(inside_brackets && c == '-')));
        if !inside_brackets && piece.contains(',') {
            break;
        }
    }
    name
}

/// It has no variable for the size, but with Cray's own PMI it sets that convention's.
fn pals(variables: &Variables) -> Option<Claim> {
    let has_pmi = variables.get("PMI_RANK") == variables.get("PALS_RANKID")
        && variables.get("PALS_PMI").is_none_or(|kind| kind == "cray");
    let claim = variables.claim("PALS_RANKID", has_pmi.then_some("PMI_SIZE"))?;
    Some(claim.with_local_size(variables.get("PALS_LOCAL_SIZE")).with_id(variables.any(&["PALS_APID"]), ""))
}

fn alps(variables: &Variables) -> Option<Claim> {
    Some(variables.claim("ALPS_APP_PE", None)?.with_id(variables.any(&["ALPS_APP_ID"]), ""))
}

/// PMIx tells the size only to its clients. `MPI_Init` of Open MPI 4 sets these in a process that nothing launched.
fn pmix(variables: &Variables) -> Option<Claim> {
    let claim = variables.claim("PMIX_RANK", None)?.with_id(variables.any(&["PMIX_NAMESPACE"]), "");
    let is_singleton = variables.get("OMPI_MCA_ess") == Some("singleton") && claim.rank.value == "0";
    (!is_singleton).then_some(claim)
}
