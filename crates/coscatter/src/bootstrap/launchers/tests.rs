use super::claim::Machines;
use super::daemon::Daemon;
use super::*;
use crate::Config;

const SRUN: &str = "SLURM_PROCID=1 SLURM_STEP_NUM_TASKS=4";
const SRUN_ALONE: &str = "SLURM_PROCID=0 SLURM_STEP_NUM_TASKS=1";
const MPICH_ALONE: &str = "PMI_RANK=0 PMI_SIZE=1 MPI_LOCALNRANKS=1";
const OPEN_MPI_ALONE: &str = "OMPI_COMM_WORLD_RANK=0 OMPI_COMM_WORLD_SIZE=1";
const MASTER: &str = "MASTER_ADDR=n01 MASTER_PORT=29500";

const STEP: Daemon = Daemon::OfRanks("slurmstepd");
const HYDRA: Daemon = Daemon::OfRanks("hydra_pmi_proxy");
const OURS: Daemon = Daemon::OfRanks(known::SUPERVISOR);

fn pairs(words: &str) -> impl Iterator<Item = (&str, &str)> {
    words.split_whitespace().map(|word| word.split_once('=').unwrap())
}

pub(super) fn placement(nearest: Option<&Nearest>, words: &str) -> Placement {
    Placement::find(&pairs(words).collect(), nearest).unwrap()
}

fn config(nearest: Option<Nearest>, words: &str) -> Config {
    let words = format!("{words} COSCATTER_KEY=k COSCATTER_SEEDS=[::1]:7");
    Config::from_variables(pairs(&words).map(|(name, value)| (name.into(), value.into())), nearest).unwrap()
}

/// The rank and the size, or the setting that the refusal asks for.
type Joined = std::result::Result<(usize, usize), &'static str>;

fn joined(config: Config) -> Joined {
    config.completed().map(|config| (config.rank, config.size)).map_err(|error| {
        let asks_for = |name: &&str| error.to_string().contains(&format!("{name}: is "));
        ["COSCATTER_RANK", "COSCATTER_SIZE"].into_iter().find(asks_for).unwrap()
    })
}

/// With no daemon in sight.
fn place(words: &str) -> Joined {
    joined(config(None, words))
}

fn nearest(daemon: Daemon, handed_down: &str) -> Nearest {
    Nearest { daemon, handed_down: pairs(handed_down).collect() }
}

fn under(daemon: Daemon, handed_down: &str, set_below: &str) -> Joined {
    joined(config(Some(nearest(daemon, handed_down)), &format!("{handed_down} {set_below}")))
}

fn torchrun(rank: usize, size: usize) -> String {
    format!("RANK={rank} WORLD_SIZE={size} {MASTER} TORCHELASTIC_RUN_ID=none")
}

/// Rank `#` of 2 under each launcher, in the job `@`, with `%` ranks on its machine.
const LAUNCHES: &[&str] = &[
    "RANK=# WORLD_SIZE=2 LOCAL_WORLD_SIZE=% MASTER_ADDR=n01 MASTER_PORT=1 TORCHELASTIC_RUN_ID=@",
    "RANK=# WORLD_SIZE=2 LOCAL_WORLD_SIZE=% MASTER_ADDR=n01 MASTER_PORT=@",
    "JSM_NAMESPACE_RANK=# JSM_NAMESPACE_SIZE=2 JSM_NAMESPACE_LOCAL_SIZE=% LSB_JOBID=@ PMIX_NAMESPACE=1 PMIX_RANK=# \
     OMPI_COMM_WORLD_RANK=# OMPI_COMM_WORLD_SIZE=2",
    "OMPI_COMM_WORLD_RANK=# OMPI_COMM_WORLD_SIZE=2 OMPI_COMM_WORLD_LOCAL_SIZE=% PMIX_NAMESPACE=@ PMIX_RANK=#",
    "PALS_RANKID=# PALS_LOCAL_SIZE=% PALS_APID=@ PMI_RANK=# PMI_SIZE=2",
    "PALS_RANKID=# PALS_LOCAL_SIZE=% PALS_APID=@ PALS_PMI=pmix PMIX_RANK=# COSCATTER_SIZE=2",
];

/// The same, for those that count machines, or name a job on one machine alone.
const LAUNCHES_ON_ONE_MACHINE: &[&str] = &[
    "FLUX_TASK_RANK=# FLUX_JOB_SIZE=2 FLUX_JOB_NNODES=1 FLUX_JOB_ID=@ PMI_RANK=# PMI_SIZE=2 PALS_RANKID=#",
    "FLUX_TASK_RANK=# FLUX_JOB_SIZE=2 FLUX_JOB_NNODES=1 FLUX_JOB_ID=f1 FLUX_URI=local:///@",
    "SLURM_PROCID=# SLURM_STEP_NUM_TASKS=2 SLURM_STEP_NUM_NODES=1 SLURM_JOB_ID=1 SLURM_STEP_ID=@ PMI_RANK=# PMI_SIZE=2",
    "MV2_COMM_WORLD_RANK=# MV2_COMM_WORLD_SIZE=2 MV2_COMM_WORLD_LOCAL_SIZE=2 MPIRUN_ID=@ PMI_ID=# PMI_PORT=n:7",
    "RANK=# WORLD_SIZE=2 LOCAL_WORLD_SIZE=2 MASTER_ADDR=n01 MASTER_PORT=1 TORCHELASTIC_RUN_ID=none \
     TORCHELASTIC_ERROR_FILE=/tmp/none_x/attempt_@/#/error.json",
];

#[test]
fn each_launcher_gives_its_ranks_their_places_and_one_id_that_other_jobs_lack() {
    let on_one = LAUNCHES.iter().chain(LAUNCHES_ON_ONE_MACHINE).map(|words| (words, "2"));
    for (words, local_size) in on_one.chain(LAUNCHES.iter().map(|words| (words, "1"))) {
        let launch = |rank: usize, job| {
            let words = words.replace('#', &rank.to_string()).replace('@', job).replace('%', local_size);
            assert_eq!(place(&words), Ok((rank, 2)), "{words}");
            placement(None, &words).launch.unwrap()
        };
        assert_eq!(launch(0, "7"), launch(1, "7"));
        assert_ne!(launch(0, "7").id, launch(0, "8").id, "{words}");
        assert_eq!(launch(0, "7").machines == Machines::One, local_size == "2", "{words}");
    }
}

#[test]
fn torchruns_agents_agree_on_the_id_whatever_each_has_counted() {
    let launch = |rank| {
        let own =
            format!("TORCHELASTIC_RESTART_COUNT={rank} TORCHELASTIC_ERROR_FILE=/tmp/{rank}/0/error.json");
        placement(None, &format!("{} LOCAL_WORLD_SIZE=1 {own}", torchrun(rank, 2))).launch.unwrap()
    };
    assert_eq!(launch(0), launch(1));
    assert_eq!(launch(1).machines, Machines::With("n01".into()));
}

#[test]
fn where_the_size_is_unknown_every_rank_asks_for_it() {
    for words in [
        "PALS_RANKID=# PALS_LOCAL_SIZE=1",
        "PALS_RANKID=# PALS_PMI=pmix PMIX_RANK=#",
        "ALPS_APP_PE=#",
        "PMIX_RANK=#",
        "PMI_RANK=#",
        "PMI_ID=# PMI_PORT=n:7",
    ] {
        for rank in 0..2 {
            let words = words.replace('#', &rank.to_string());
            assert_eq!(place(&words), Err("COSCATTER_SIZE"), "{words}");
            assert_eq!(place(&format!("{words} COSCATTER_SIZE=2")), Ok((rank, 2)), "{words}");
            assert_eq!(place(&format!("{words} COSCATTER_RANK=0 COSCATTER_SIZE=1")), Ok((0, 1)));
        }
    }
}

#[test]
fn a_program_may_give_the_size_itself() {
    let (mut assigned, mut set) = (config(None, "PALS_RANKID=1"), config(None, "PALS_RANKID=0"));
    assigned.size = 2;
    set.set("COSCATTER_SIZE", "1").unwrap();
    assert_eq!((joined(assigned), joined(set)), (Ok((1, 2)), Ok((0, 1))));
}

#[test]
fn variables_that_no_launcher_has_set_leave_a_world_of_one() {
    for words in [
        "SLURM_PROCID=0 SLURM_NTASKS=64",
        "RANK=3 WORLD_SIZE=4",
        "JOB_COMPLETION_INDEX=3",
        "PMIX_RANK=0 PMIX_NAMESPACE=7 OMPI_MCA_ess=singleton",
        &format!("{OPEN_MPI_ALONE} PMIX_RANK=0"),
    ] {
        assert_eq!(place(words), Ok((0, 1)), "{words}");
    }
}

#[test]
fn the_rank_comes_from_the_innermost_launcher() {
    let (srun, mpich) = ("SLURM_PROCID=1 SLURM_STEP_NUM_TASKS=2", "PMI_RANK=3 PMI_SIZE=4");
    assert_eq!(place(srun), Ok((1, 2)));
    assert_eq!(place(&format!("{srun} {mpich}")), Ok((3, 4)));
    assert_eq!(place(&format!("{srun} OMPI_COMM_WORLD_RANK=5 OMPI_COMM_WORLD_SIZE=6")), Ok((5, 6)));
    assert_eq!(place(&format!("{srun} {mpich} COSCATTER_RANK=7 COSCATTER_SIZE=8")), Ok((7, 8)));
    assert_eq!(place(&format!("{srun} {}", torchrun(2, 8))), Ok((2, 8)));
}

#[test]
fn a_launcher_below_the_nearest_daemon_is_the_innermost() {
    assert_eq!(under(STEP, SRUN_ALONE, &torchrun(0, 2)), Ok((0, 2)));
    assert_eq!(under(HYDRA, MPICH_ALONE, "ALPS_APP_PE=0"), Err("COSCATTER_SIZE"));
    let with_pmix = format!("{SRUN_ALONE} PMIX_RANK=0 PMIX_NAMESPACE=outer");
    assert_eq!(under(STEP, &with_pmix, ""), Ok((0, 1)));
    assert_eq!(under(STEP, &with_pmix, "PMIX_NAMESPACE=inner"), Err("COSCATTER_SIZE"));
    assert_eq!(under(Daemon::OfRanks("prted"), &with_pmix, ""), Err("COSCATTER_SIZE"));
    // Rank 0 has the number that it had in the job that submitted this one.
    assert_eq!(under(STEP, &format!("{SRUN_ALONE} {}", torchrun(0, 2)), "MASTER_PORT=1"), Ok((0, 2)));
    assert_eq!(under(STEP, SRUN, &torchrun(0, 1)), Err("COSCATTER_RANK"));
}

#[test]
fn a_launcher_that_unsets_the_outer_ones_variables_is_believed() {
    let pmi = "PMI_RANK=1 PMI_SIZE=2";
    for words in [pmi, &format!("{pmi} FLUX_TASK_RANK=1 FLUX_JOB_SIZE=2")] {
        let step = nearest(STEP, &format!("SLURM_PROCID=1 SLURM_STEP_NUM_TASKS=2 {pmi}"));
        assert_eq!(joined(config(Some(step), words)), Ok((1, 2)));
    }
}

#[test]
fn a_script_may_copy_its_launchers_variables_for_pytorch() {
    let step = nearest(STEP, SRUN);
    for copy in ["RANK=1 WORLD_SIZE=4", "RANK=0 WORLD_SIZE=1"] {
        let placement = placement(Some(&step), &format!("{SRUN} {copy} {MASTER}"));
        assert_eq!((placement.rank_and_size, placement.launch.unwrap().launcher), (Some((1, 4)), "srun"));
    }
    assert_eq!(under(Daemon::OfScript, SRUN, &format!("RANK=1 WORLD_SIZE=4 {MASTER}")), Ok((1, 4)));
}

#[test]
fn a_job_that_a_rank_of_ours_starts_does_not_take_that_ranks_place() {
    let ours = |size| format!("COSCATTER_RANK=0 COSCATTER_SIZE={size} {LAUNCHED_RANK}=0");
    assert_eq!(under(OURS, &ours(1), &torchrun(0, 2)), Err("COSCATTER_RANK"));
    assert_eq!(under(OURS, &ours(1), "PMIX_RANK=0"), Err("COSCATTER_RANK"));
    assert_eq!(under(Daemon::OfScript, &ours(1), ""), Err("COSCATTER_RANK"));
    assert_eq!(under(OURS, &ours(2), &torchrun(0, 2)), Ok((0, 2)));
    assert_eq!(under(OURS, &format!("{} {}", ours(3), torchrun(1, 2)), ""), Ok((0, 3)));
}

#[test]
fn variables_that_a_launcher_only_passed_on_are_not_believed() {
    let ours = "COSCATTER_RANK=2 COSCATTER_SIZE=3";
    let all =
        format!("{SRUN} {MPICH_ALONE} OMPI_COMM_WORLD_RANK=5 OMPI_COMM_WORLD_SIZE=6 {}", torchrun(7, 8));
    assert_eq!(under(STEP, &all, ""), Ok((1, 4)));
    assert_eq!(under(HYDRA, &all, ""), Ok((0, 1)));
    assert_eq!(under(Daemon::OfScript, &all, ""), Ok((0, 1)));
    assert_eq!(under(Daemon::OfScript, SRUN, "PMI_RANK=1 PMI_SIZE=2"), Ok((1, 2)));
    assert_eq!(under(STEP, &format!("{SRUN} {ours}"), ""), Ok((2, 3)));
    assert_eq!(under(STEP, &format!("{SRUN} {ours} {LAUNCHED_RANK}=2"), ""), Err("COSCATTER_RANK"));
    assert_eq!(under(HYDRA, &format!("{MPICH_ALONE} {ours} {LAUNCHED_RANK}=2"), ""), Ok((2, 3)));
    let by_port = format!("{SRUN} PMI_ID=1 PMI_PORT=n:7 MPI_LOCALNRANKS=2");
    assert_eq!(under(HYDRA, &by_port, ""), Err("COSCATTER_SIZE"));
}

#[test]
fn with_no_launcher_in_sight_a_rank_is_not_alone_on_one_word_against_another() {
    assert_eq!(place(&format!("{OPEN_MPI_ALONE} PMI_RANK=1 PMI_SIZE=2")), Err("COSCATTER_RANK"));
    assert_eq!(place(&format!("{SRUN_ALONE} PALS_RANKID=0")), Err("COSCATTER_RANK"));
    assert_eq!(place(&format!("{MPICH_ALONE} PALS_RANKID=0 PALS_PMI=pmix")), Err("COSCATTER_RANK"));
    assert_eq!(place(&format!("{OPEN_MPI_ALONE} PMI_RANK=0 PMI_SIZE=1")), Ok((0, 1)));
    assert_eq!(place("COSCATTER_RANK=0 COSCATTER_SIZE=1 PMI_RANK=1 PMI_SIZE=2"), Ok((0, 1)));
}

#[test]
fn a_rank_is_not_alone_on_the_word_of_a_launcher_that_has_not_started_it() {
    // As after `setproctitle`.
    let size = |daemon, words: &str| joined(config(Some(nearest(daemon, "")), words)).ok().map(|it| it.1);
    let ours = format!("COSCATTER_RANK=0 COSCATTER_SIZE=1 {LAUNCHED_RANK}=0");
    for outer in [MPICH_ALONE, OPEN_MPI_ALONE, &ours] {
        assert_eq!(size(STEP, &format!("{outer} {SRUN}")), None);
    }
    assert_eq!(size(HYDRA, &format!("{MPICH_ALONE} PMI_ID=1 PMI_PORT=n:7")), None);
    assert_eq!(size(HYDRA, &format!("{MPICH_ALONE} {SRUN}")), Some(1));
    assert_eq!(size(OURS, &format!("{ours} {SRUN}")), Some(1));
}

#[test]
fn the_first_node_is_taken_from_any_list() {
    let lists = ["n1", "a-1,b", "gpu[07-09,12],login1", "r[2,4]-n[01-16]", "x,n[1-2]"];
    assert_eq!(lists.map(known::first_node), ["n1", "a-1", "gpu07", "r2-n01", "x"]);
}
