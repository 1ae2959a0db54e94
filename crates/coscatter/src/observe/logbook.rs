//! How a rank tells its launcher that it has joined, and that it has been superseded, whatever exit code its program chooses.
//! Both also note the voters' addresses: a later start greets those, in case the seeds have died.
//!
//! The launcher holds a file in memory, to which ranks append. So no other user can reach it, and it ends with the launcher.
//! A rank opens the launcher's descriptor, since a wrapper may have closed its own. In a container it has only its own.

use crate::Config;
use coscatter_base::{Incarnation, Obstacle, Rank, Roster};
use coscatter_control::LastLeases;
use coscatter_os::growing_a_file;
use coscatter_os::standard_streams;
use rustix::fs::{MemfdFlags, OFlags, fcntl_setfl, memfd_create};
use serde::{Deserialize, Serialize};
use std::fs::{self, File};
use std::io::{self, Write};
use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

const NAME: &str = "coscatter-logbook";

/// A line of a [`Logbook`].
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub enum Note {
    /// Where the voters listen.
    Voters(Vec<SocketAddr>),
    /// Where the job meets, if no host of its seeds is left in it.
    ReserveSeeds(Vec<SocketAddr>),
    /// The job is moving these ranks to the launcher, or has given up their last processes.
    Leased(Vec<Rank>),
    /// A process has begun an epoch under this name.
    Joined(Rank, Incarnation),
    /// Where that process listens.
    Listens(Rank, SocketAddr),
    /// A newer process has shut out the launcher's. To restart that would shut the newer out in turn.
    Superseded(Rank),
    /// The leases of a voter that was shut out, and the machine's uptime then. The next process of that rank strikes them out.
    LastLeases(Rank, Option<(LastLeases, Duration)>),
    /// The job has closed, so it misses nobody.
    Closed,
    /// The job is replacing a slow host, so this rank's call will fail as after a restart.
    Interrupted {
        /// The rank.
        rank: Rank,
        /// That host is its own.
        is_slow: bool,
    },
    /// A call of that rank has committed since.
    WentOn(Rank),
    /// The program has ended at such a failure, so no move is to begin unasked.
    EndsAtRestart,
}

fn append(mut file: &File, note: &Note) -> io::Result<()> {
    file.write_all((serde_json::to_string(note)? + "\n").as_bytes())
}

fn parse(text: &str) -> impl Iterator<Item = Note> {
    text.lines().filter_map(|line| serde_json::from_str(line).ok())
}

/// What a launcher and its ranks tell each other.
pub struct Logbook {
    file: File,
    read_bytes: u64,
}

impl Logbook {
    /// The variable in which a rank needs the [`path`](Self::path).
    pub const VARIABLE: &str = "LOGBOOK_OF_COSCATTER_LAUNCHER";

    /// An empty one, which child processes inherit.
    pub fn new() -> io::Result<Logbook> {
        let file = File::from(memfd_create(NAME, MemfdFlags::empty())?);
        fcntl_setfl(&file, OFlags::APPEND)?;
        Ok(Logbook { file, read_bytes: 0 })
    }

    /// Where other processes find it.
    pub fn path(&self) -> PathBuf {
        format!("/proc/{}/fd/{}", std::process::id(), self.file.as_raw_fd()).into()
    }

    /// Leaves a note for the ranks that start from now on.
    pub fn tell(&self, note: &Note) -> io::Result<()> {
        append(&self.file, note)
    }

    /// The notes that have come since the last call.
    pub fn read(&mut self) -> io::Result<Vec<Note>> {
        let mut bytes = vec![0; self.file.metadata()?.len().saturating_sub(self.read_bytes) as usize];
        self.file.read_exact_at(&mut bytes, self.read_bytes)?;
        bytes.truncate(bytes.iter().rposition(|&it| it == b'\n').map_or(0, |last| last + 1));
        self.read_bytes += bytes.len() as u64;
        Ok(parse(&String::from_utf8_lossy(&bytes)).collect())
    }
}

/// Whom a rank greets beside the seeds.
#[derive(Default)]
pub(crate) struct Contacts {
    /// Until it has joined.
    pub voters: Vec<SocketAddr>,
    pub reserve_seeds: Vec<SocketAddr>,
}

/// A rank's way to its launcher's logbook.
pub(super) struct Entry {
    path: PathBuf,
    rank: Rank,
    /// The name that it has noted last.
    name: Option<Incarnation>,
}

/// Whether the job is moving this rank to its launcher, and no process has joined as that since.
pub(crate) fn has_lease(config: &Config) -> bool {
    Entry::of(config).is_some_and(|entry| {
        parse(&entry.text()).fold(false, |had, note| match note {
            Note::Leased(ranks) => ranks.contains(&entry.rank),
            Note::Joined(rank, _) => had && rank != entry.rank,
            _ => had,
        })
    })
}

impl Entry {
    pub fn of(config: &Config) -> Option<Entry> {
        // The logbook is inherited by all that a rank starts, and is only for the launcher's own job.
        config.own_start().filter(|_| !config.is_introduced)?;
        let rank = Rank(std::env::var("COSCATTER_RANK").ok()?.parse().ok()?);
        Some(Entry { path: std::env::var_os(Logbook::VARIABLE)?.into(), rank, name: None })
    }

    pub fn note_superseded(&self) {
        self.append(&Note::Superseded(self.rank));
    }

    /// Another process has taken this one's store. That is a successor, unless this one has never joined.
    pub fn note_ousted(&self) {
        self.name.inspect(|_| self.note_superseded());
    }

    pub fn leave_leases(&self, leases: LastLeases, uptime: Duration) {
        self.append(&Note::LastLeases(self.rank, Some((leases, uptime))));
    }

    /// No later process may get them too, since it would not know what this one has recorded.
    pub fn take_leases(&self) -> Option<(LastLeases, Duration)> {
        let left = parse(&self.text()).fold(None, |known, note| match note {
            Note::LastLeases(rank, left) if rank == self.rank => left,
            _ => known,
        })?;
        let file = self.open()?;
        growing_a_file(|| append(&file, &Note::LastLeases(self.rank, None))).is_ok().then_some(left)
    }

    pub fn note_interrupted(&self, is_slow: bool) {
        self.append(&Note::Interrupted { rank: self.rank, is_slow });
    }

    pub fn note_went_on(&self) {
        self.append(&Note::WentOn(self.rank));
    }

    /// Whether an earlier process of this rank was interrupted, and did not go on.
    pub fn was_interrupted(&self) -> bool {
        parse(&self.text()).fold(false, |was, note| match note {
            Note::Interrupted { rank, .. } => was || rank == self.rank,
            Note::WentOn(rank) => was && rank != self.rank,
            _ => was,
        })
    }

    /// Only a launcher that speaks to the job says which ranks are leased, and only such a one takes a rank back.
    pub fn obstacle(&self) -> Option<Obstacle> {
        let notes = Vec::from_iter(parse(&self.text()));
        let has_standby = notes.iter().any(|it| matches!(it, Note::Leased(_)));
        let has_ended = notes.contains(&Note::EndsAtRestart);
        has_ended.then_some(Obstacle::EndsAtRestart).or((!has_standby).then_some(Obstacle::NoLauncher))
    }

    pub fn note_closed(&self) {
        self.append(&Note::Closed);
    }

    /// This process is `rank` of its world.
    pub fn note_epoch(&mut self, rank: Rank, roster: &Roster, reserve_seeds: &[SocketAddr]) {
        let members = roster.member_infos();
        let name = members[rank.index()].incarnation;
        if self.name.replace(name) != Some(name) {
            self.append(&Note::Joined(self.rank, name));
            self.append(&Note::Listens(self.rank, members[rank.index()].address));
        }
        let voters =
            Vec::from_iter(roster.topology().voters().into_iter().map(|it| members[it.index()].address));
        let noted = self.contacts();
        if noted.voters != voters {
            self.append(&Note::Voters(voters));
        }
        if noted.reserve_seeds != reserve_seeds {
            self.append(&Note::ReserveSeeds(reserve_seeds.to_vec()));
        }
    }

    /// Those that were noted last.
    pub fn contacts(&self) -> Contacts {
        parse(&self.text()).fold(Contacts::default(), |known, note| match note {
            Note::Voters(voters) => Contacts { voters, ..known },
            Note::ReserveSeeds(reserve_seeds) => Contacts { reserve_seeds, ..known },
            Note::Leased(_)
            | Note::LastLeases(..)
            | Note::Joined(..)
            | Note::Listens(..)
            | Note::Superseded(_)
            | Note::Interrupted { .. }
            | Note::WentOn(_)
            | Note::EndsAtRestart
            | Note::Closed => known,
        })
    }

    fn text(&self) -> String {
        self.open().and_then(|file| io::read_to_string(file).ok()).unwrap_or_default()
    }

    fn open(&self) -> Option<File> {
        let inherited = Path::new("/proc/self/fd").join(self.path.file_name()?);
        // Either may lead to a stranger's file.
        let is_logbook = |path: &&PathBuf| {
            fs::read_link(path).is_ok_and(|it| it.to_string_lossy().starts_with(&format!("/memfd:{NAME}")))
        };
        let path = [&self.path, &inherited].into_iter().find(is_logbook)?;
        standard_streams::avoid(|| File::options().read(true).append(true).open(path)).ok()
    }

    fn append(&self, note: &Note) {
        let _ = self.open().map(|file| growing_a_file(|| append(&file, note)));
    }
}
