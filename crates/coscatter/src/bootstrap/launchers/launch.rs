//! Seeds and a key for ranks that another launcher started, and that were given neither.
//!
//! A launcher's variables tell which job this is and where it runs, but hold no secret. So the job's id
//! picks the seeds' ports, and the key is that id mixed with a secret that the user keeps at home.

use super::claim::Machines;
use crate::bootstrap::key::Key;
use crate::bootstrap::text::{self, Parsed};
use crate::os::private;
use rustix::process::geteuid;
use std::collections::BTreeSet;
use std::fs;
use std::io::{self, Write};
use std::net::{IpAddr, SocketAddr};
use std::ops::RangeInclusive;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

/// Below the ports that Linux hands out by itself.
const SEED_PORTS: RangeInclusive<u16> = 20_000..=32_767;
/// Another program or job may hold one of the ports, but hardly all.
const SEEDS: usize = 3;

/// A job, as a launcher describes it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Launch {
    /// The same on all its ranks, and another in the jobs that run beside it. A later job may get it again.
    /// A restart of all ranks changes it, if they can agree on that. It is empty if the launcher does not tell jobs apart.
    pub id: String,
    /// The variable that gave the rank.
    pub rank_variable: &'static str,
    /// The id tells this launch from others, and all ranks have it.
    pub is_named: bool,
    /// The launcher's name.
    pub launcher: &'static str,
    pub(super) machines: Machines,
    pub(super) home: Option<PathBuf>,
}

impl Launch {
    fn launcher(&self) -> String {
        format!("{} ({})", self.launcher, self.rank_variable)
    }

    pub fn seeds(&self, ports: Option<RangeInclusive<u16>>) -> Parsed<Vec<SocketAddr>> {
        let advice = "set it to a host:port on a machine of the job";
        let ip = match &self.machines {
            Machines::One => [127, 0, 0, 1].into(),
            Machines::With(node) => {
                let found = text::addresses(&format!("{node}:1")).map(|(found, _)| found[0].ip());
                // A machine's own name may lead to the loopback there alone. The loopback's does so for all ranks.
                let is_literal = node == "localhost" || node.parse::<IpAddr>().is_ok();
                let found = found.ok().filter(|ip| is_literal || !ip.is_loopback());
                found.ok_or_else(|| {
                    format!("the job's first node, {node}, has no outward address; {advice}")
                })?
            }
            Machines::Unknown => {
                return Err(format!("{} does not say on which machines it runs; {advice}", self.launcher()));
            }
        };
        let ports = ports.unwrap_or(SEED_PORTS);
        let digest = blake3::hash(self.id.as_bytes());
        let draws =
            digest.as_bytes().chunks(2).map(|pair| usize::from(u16::from_le_bytes([pair[0], pair[1]])));
        let drawn = draws.take(SEEDS).filter_map(|draw| ports.clone().nth(draw.checked_rem(ports.len())?));
        Ok(drawn.map(|port| SocketAddr::new(ip, port)).collect())
    }

    pub fn key(&self, seeds: &[SocketAddr]) -> Parsed<Key> {
        let advice = "give all ranks the same secret, here or in COSCATTER_KEY_FILE";
        if self.id.is_empty() {
            let (launcher, more) =
                (self.launcher(), "and a COSCATTER_JOB from `coscatter new`, or join from a communicator");
            return Err(format!("{launcher} does not tell this job from your others; {advice}, {more}"));
        }
        let folder =
            self.home.as_ref().ok_or_else(|| format!("there is no HOME; {advice}"))?.join(".coscatter");
        let secret = home_secret(&folder);
        let secret =
            secret.map_err(|error| format!("cannot use {}/key ({error}); {advice}", folder.display()))?;
        // Their ports tell apart the worlds of one launch. It is a set, since a seed's name may fail on some ranks.
        let ports: BTreeSet<u16> = seeds.iter().map(SocketAddr::port).collect();
        Ok(Key::derived(
            blake3::hash(&coscatter_base::codec::encode(&(secret.trim(), &self.id, ports)))
                .to_hex()
                .as_bytes(),
        ))
    }
}

/// Reads the user's secret, and makes it first if need be. Of many ranks that do so at once, one wins.
fn home_secret(folder: &Path) -> io::Result<String> {
    let path = folder.join("key");
    if !path.exists() {
        private::create_folders(folder)?;
        let draft = folder.join(format!("draft-{}", &Key::new_secret()[..16]));
        let mut file = private::create_file(&draft)?;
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

#[cfg(test)]
mod tests {
    use super::super::tests::placement;
    use super::*;
    use std::os::unix::fs::PermissionsExt;

    const SRUN: &str = "SLURM_PROCID=0 SLURM_STEP_NUM_TASKS=2 SLURM_STEP_NUM_NODES=1";

    fn launch(variables: &str, home: &Path) -> Launch {
        placement(None, &format!("{variables} HOME={}", home.display())).launch.unwrap()
    }

    fn slurm_step(step: &str, home: &Path) -> Launch {
        launch(&format!("{SRUN} SLURM_JOB_ID=81 SLURM_STEP_ID={step}"), home)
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

    fn key_in(variables: &str, home: &Path) -> Parsed<blake3::Hash> {
        launch(variables, home).key(&[]).map(|key| key.tag(&[]))
    }

    #[test]
    fn a_requeued_job_gets_other_keys() {
        let home = tempfile::tempdir().unwrap();
        let key =
            |more| key_in(&format!("{SRUN} SLURM_JOB_ID=8 SLURM_STEP_ID=0 {more}"), home.path()).unwrap();
        assert_ne!(key(""), key("SLURM_RESTART_COUNT=1"));
    }

    #[test]
    fn no_key_is_derived_for_a_job_that_nothing_names() {
        let home = tempfile::tempdir().unwrap();
        for variables in [
            "PMI_RANK=0 MPI_LOCALNRANKS=1 PMI_SIZE=2 SLURM_JOB_ID=8",
            "OMPI_COMM_WORLD_RANK=0 OMPI_COMM_WORLD_SIZE=2",
            &format!("{SRUN} SLURM_JOB_ID=8 SLURM_RESTART_COUNT=1"),
            "JSM_NAMESPACE_RANK=0 JSM_NAMESPACE_SIZE=2 LSB_JOBID=8",
            "MV2_COMM_WORLD_RANK=0 MV2_COMM_WORLD_SIZE=2 MV2_COMM_WORLD_LOCAL_SIZE=1 MPIRUN_ID=8 PMI_PORT=n:7",
        ] {
            assert!(key_in(variables, home.path()).unwrap_err().contains("COSCATTER_KEY_FILE"));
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
