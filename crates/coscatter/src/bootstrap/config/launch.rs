//! Seeds and a key for ranks that `mpirun` or `srun` started, and that were given neither.
//!
//! A launcher's variables tell which job this is and where it runs, but hold no secret. So the job's name
//! picks the seeds' ports, and the key is that name mixed with a secret that the user keeps at home.

use super::ancestry::{Launcher, ancestors, launcher, started_at};
use super::text::{self, Parsed};
use crate::bootstrap::key::Key;
use coscatter_os::standard_streams;
use rustix::process::geteuid;
use std::collections::BTreeSet;
use std::fs;
use std::io::{self, Write};
use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

/// Below the ports that Linux hands out by itself.
const SEED_PORTS: RangeInclusive<u16> = 20_000..=32_767;
/// Another program or job may hold one of the ports, but hardly all.
const SEEDS: usize = 3;

/// A job, as a launcher describes it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Launch {
    /// The same on all its ranks, and another in the jobs that run beside it. A later job may get it again.
    /// It is empty if the launcher does not tell jobs apart.
    pub name: String,
    /// It is a heterogeneous job of Slurm, whose parts have other names.
    pub has_parts: bool,
    place: Place,
    home: Option<PathBuf>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
enum Place {
    OneMachine,
    /// Several machines, of which this is the first.
    From(String),
    Unknown,
}

impl Launch {
    /// `rank_variable` is the one that gave this process its rank, and so tells the launcher.
    pub fn describe(rank_variable: &str, variable: impl Fn(&str) -> Option<String>) -> Option<Launch> {
        let same = |a, b| variable(a).is_some() && variable(a) == variable(b);
        let joined =
            |names: &[&str]| names.iter().filter_map(|name| variable(name)).collect::<Vec<_>>().join(".");
        let (name, place) = match rank_variable {
            "COSCATTER_RANK" => return None,
            "OMPI_COMM_WORLD_RANK" => {
                let local = same("OMPI_COMM_WORLD_LOCAL_SIZE", "OMPI_COMM_WORLD_SIZE");
                // The namespace may be little more than a process id. The server's port is one machine's own.
                let names = ["PMIX_NAMESPACE", "OMPI_MCA_orte_precondition_transports", "PMIX_SERVER_URI2"];
                if local {
                    (joined(&names), Place::OneMachine)
                } else {
                    (joined(&names[..2]), Place::Unknown)
                }
            }
            // MPICH names no job, but one machine's ranks descend from one proxy, and all proxies call one port.
            "PMI_RANK" if same("MPI_LOCALNRANKS", "PMI_SIZE") => {
                (process_name(&hydra_proxy()?)?, Place::OneMachine)
            }
            "PMI_RANK" if variable("MPI_LOCALNRANKS").is_some() => {
                let port = hydra_proxy()
                    .and_then(|pid| control_port(&fs::read(format!("/proc/{pid}/cmdline")).ok()?));
                (
                    port.map(|port| format!("{port} {}", joined(&["SLURM_JOB_ID"]))).unwrap_or_default(),
                    Place::Unknown,
                )
            }
            // srun, which with --mpi=pmi2 sets PMI_RANK too.
            _ => {
                let place = match variable("SLURM_STEP_NUM_NODES")?.as_str() {
                    "1" => Place::OneMachine,
                    _ => Place::From(first_node(&variable("SLURM_STEP_NODELIST")?)),
                };
                // A requeued job keeps its id, and counts its steps from 0 again.
                let name = joined(&["SLURM_JOB_ID", "SLURM_STEP_ID", "SLURM_RESTART_COUNT"]);
                (
                    variable("SLURM_JOB_ID").and(variable("SLURM_STEP_ID")).map_or(String::new(), |_| name),
                    place,
                )
            }
        };
        let has_parts = variable("SLURM_HET_SIZE").is_some();
        Some(Launch { name, has_parts, place, home: variable("HOME").map(PathBuf::from) })
    }

    pub fn seeds(&self, ports: Option<RangeInclusive<u16>>) -> Parsed<Vec<SocketAddr>> {
        let advice = "set it to a host:port on a machine of the job";
        let ip = match &self.place {
            Place::OneMachine => [127, 0, 0, 1].into(),
            Place::From(node) => {
                let found = text::addresses(&format!("{node}:1")).map(|(found, _)| found[0].ip());
                let found = found.ok().filter(|ip| !ip.is_loopback());
                found.ok_or_else(|| {
                    format!("the job's first node, {node}, has no outward address; {advice}")
                })?
            }
            Place::Unknown => return Err(format!("mpirun does not say on which machines it runs; {advice}")),
        };
        let ports = ports.unwrap_or(SEED_PORTS);
        let digest = blake3::hash(self.name.as_bytes());
        let draws =
            digest.as_bytes().chunks(2).map(|pair| usize::from(u16::from_le_bytes([pair[0], pair[1]])));
        let drawn = draws.take(SEEDS).filter_map(|draw| ports.clone().nth(draw.checked_rem(ports.len())?));
        Ok(drawn.map(|port| SocketAddr::new(ip, port)).collect())
    }

    pub fn key(&self, seeds: &[SocketAddr]) -> Parsed<Key> {
        let advice = "give all ranks the same secret, here or in COSCATTER_KEY_FILE";
        if self.name.is_empty() {
            return Err(format!("the launcher does not tell this job from your others; {advice}"));
        }
        let folder =
            self.home.as_ref().ok_or_else(|| format!("there is no HOME; {advice}"))?.join(".coscatter");
        let secret = home_secret(&folder);
        let secret =
            secret.map_err(|error| format!("cannot use {}/key ({error}); {advice}", folder.display()))?;
        // Their ports tell apart the worlds of one launch. It is a set, since a seed's name may fail on some ranks.
        let ports: BTreeSet<u16> = seeds.iter().map(SocketAddr::port).collect();
        Ok(Key::derived(format!("{} {} {ports:?}", secret.trim(), self.name).as_bytes()))
    }
}

/// Reads the user's secret, and makes it first if need be. Of many ranks that do so at once, one wins.
fn home_secret(folder: &Path) -> io::Result<String> {
    let path = folder.join("key");
    if !path.exists() {
        fs::DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
        let draft = folder.join(format!("draft-{}", &Key::new_secret()[..16]));
        let mut file = standard_streams::avoid(|| {
            fs::File::options().write(true).create_new(true).mode(0o600).open(&draft)
        })?;
        // A link appears whole or not at all, on NFS too, and never replaces another rank's.
        let linked = writeln!(file, "{}", Key::new_secret())
            .and_then(|()| file.sync_all())
            .and_then(|()| fs::hard_link(&draft, &path));
        fs::remove_file(&draft)?;
        linked.or_else(
            |error| if error.kind() == io::ErrorKind::AlreadyExists { Ok(()) } else { Err(error) },
        )?;
    }
    // Whoever else can read the secret, or could have chosen it, can join the user's jobs.
    let is_ours = |it: &fs::Metadata, forbidden| it.uid() == geteuid().as_raw() && it.mode() & forbidden == 0;
    let links = if is_ours(&fs::metadata(folder)?, 0o022) { 0 } else { libc::O_NOFOLLOW };
    let file = fs::File::options().read(true).custom_flags(libc::O_NONBLOCK | links).open(path)?;
    if !file.metadata().is_ok_and(|it| it.is_file() && is_ours(&it, 0o077)) {
        return Err(io::Error::other(
            "it must be a file of yours, with mode 600; remove it to get a new one",
        ));
    }
    let secret = io::read_to_string(file)?;
    if secret.trim().is_empty() { Err(io::Error::other("it is empty")) } else { Ok(secret) }
}

/// The first name in a Slurm list such as `gpu[07-09,12],login1`.
fn first_node(list: &str) -> String {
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

/// The process id of the nearest ancestor that is MPICH's proxy.
fn hydra_proxy() -> Option<String> {
    ancestors().find(|pid| launcher(pid) == Some(Launcher::Mpich))
}

/// Tells a process from all others of this boot. Its id alone recurs, later and in other containers.
fn process_name(pid: &str) -> Option<String> {
    let started = started_at(pid)?;
    let namespace = fs::read_link(format!("/proc/{pid}/ns/pid")).unwrap_or_default();
    let port = control_port(&fs::read(format!("/proc/{pid}/cmdline")).ok()?).unwrap_or_default();
    Some(format!("{pid} {started} {} {port}", namespace.display()))
}

/// Where `mpiexec` listens, from a proxy's command line.
fn control_port(command_line: &[u8]) -> Option<String> {
    let mut words = command_line.split(|&byte| byte == 0);
    words.find(|word| *word == b"--control-port")?;
    Some(String::from_utf8_lossy(words.next()?).into_owned())
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::os::unix::fs::PermissionsExt;

    fn slurm_step(step: &str, home: &Path) -> Launch {
        let variable = |name: &str| match name {
            "SLURM_JOB_ID" => Some("81".to_owned()),
            "SLURM_STEP_ID" => Some(step.to_owned()),
            "SLURM_STEP_NUM_NODES" => Some("1".to_owned()),
            "HOME" => Some(home.display().to_string()),
            _ => None,
        };
        Launch::describe("SLURM_PROCID", variable).unwrap()
    }

    #[test]
    fn the_first_node_is_taken_from_any_list() {
        let lists = ["n1", "a-1,b", "gpu[07-09,12],login1", "r[2,4]-n[01-16]", "x,n[1-2]"];
        assert_eq!(lists.map(first_node), ["n1", "a-1", "gpu07", "r2-n01", "x"]);
    }

    #[test]
    fn ranks_that_start_at_once_make_one_private_secret() {
        let home = tempfile::tempdir().unwrap();
        let secrets: Vec<String> = std::thread::scope(|scope| {
            let ranks: Vec<_> = (0..16).map(|_| scope.spawn(|| home_secret(home.path()).unwrap())).collect();
            ranks.into_iter().map(|rank| rank.join().unwrap()).collect()
        });
        assert!(secrets.iter().all(|secret| *secret == secrets[0]));
        assert_eq!(fs::read_dir(home.path()).unwrap().count(), 1);
        assert_eq!(fs::metadata(home.path().join("key")).unwrap().permissions().mode() & 0o777, 0o600);
    }

    #[test]
    fn another_step_or_user_gets_another_key() {
        let (ours, theirs) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let key = |step, home| slurm_step(step, home).key(&[]).unwrap().tag(&[]);
        assert_eq!(key("0", ours.path()), key("0", ours.path()));
        assert_ne!(key("0", ours.path()), key("1", ours.path()));
        assert_ne!(key("0", ours.path()), key("0", theirs.path()));
    }

    fn key_in(variables: &str, rank_variable: &str, home: &Path) -> Parsed<blake3::Hash> {
        let variables = format!("{variables} HOME={}", home.display());
        let variable = |name: &str| {
            variables.split(' ').find_map(|it| Some(it.strip_prefix(name)?.strip_prefix('=')?.into()))
        };
        Launch::describe(rank_variable, variable).unwrap().key(&[]).map(|key| key.tag(&[]))
    }

    #[test]
    fn a_requeued_job_gets_other_keys() {
        let (home, step) =
            (tempfile::tempdir().unwrap(), "SLURM_JOB_ID=8 SLURM_STEP_ID=0 SLURM_STEP_NUM_NODES=1");
        let key = |more| key_in(&format!("{step} {more}"), "SLURM_PROCID", home.path()).unwrap();
        assert_ne!(key(""), key("SLURM_RESTART_COUNT=1"));
    }

    #[test]
    fn no_key_is_derived_for_a_job_that_nothing_names() {
        let home = tempfile::tempdir().unwrap();
        for (variables, rank_variable) in [
            ("MPI_LOCALNRANKS=1 PMI_SIZE=2 SLURM_JOB_ID=8", "PMI_RANK"),
            ("OMPI_COMM_WORLD_SIZE=2", "OMPI_COMM_WORLD_RANK"),
            ("SLURM_JOB_ID=8 SLURM_STEP_NUM_NODES=1", "SLURM_PROCID"),
        ] {
            assert!(
                key_in(variables, rank_variable, home.path()).unwrap_err().contains("COSCATTER_KEY_FILE")
            );
        }
    }

    #[test]
    fn a_secret_that_another_user_can_read_or_has_made_is_refused() {
        let home = tempfile::tempdir().unwrap();
        let (path, _) = (home.path().join("key"), home_secret(home.path()).unwrap());
        for (mode, is_used) in [(0o640, false), (0o602, false), (0o400, true)] {
            fs::set_permissions(&path, fs::Permissions::from_mode(mode)).unwrap();
            assert_eq!(home_secret(home.path()).is_ok(), is_used);
        }
        // Only root can give a file away.
        if std::os::unix::fs::chown(&path, Some(geteuid().as_raw() + 1), None).is_ok() {
            assert!(home_secret(home.path()).is_err());
        }
    }

    #[test]
    fn seeds_differ_between_steps_and_keep_to_the_allowed_ports() {
        let seeds = |step, ports| slurm_step(step, Path::new("/")).seeds(ports).unwrap();
        assert_ne!(seeds("0", None), seeds("1", None));
        assert!(seeds("0", Some(7000..=7009)).iter().all(|seed| seed.port() / 10 == 700));
    }
}
