//! What some stores of one job hold together: the commits that they have heard of, and their blocks' files.

use crate::error::{Error, Result};
use crate::store::entries::{self, open_in};
use crate::store::job::is_store;
use crate::store::{block, foreign, names, state};
use bytes::Bytes;
use coscatter_base::codec::{decode, decode_prefix};
use coscatter_base::{BlockId, Outcome, Record, Round};
use coscatter_control::history::state::{CommitId, Memory, Timeline};
use coscatter_control::{timeline_of, voter_name};
use coscatter_core::Label;
use rustix::fs::OFlags;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::fs::{self, File};
use std::io::{self, BufReader};
use std::path::{Path, PathBuf};

pub(super) struct Stores {
    /// The saved state that knows of the latest commit, and that commit.
    newest: (Memory, CommitId),
    /// By the id of its store, for the voters of that state's epoch: the last commit in its log, decided or not.
    logs: BTreeMap<u64, Round>,
    files: BTreeMap<BlockId, Vec<BlockFile>>,
}

struct State {
    store: PathBuf,
    id: u64,
    memory: Memory,
    timeline: Option<Timeline>,
}

/// It is opened anew for each use, since there can be thousands.
#[derive(Clone)]
pub(super) struct BlockFile {
    store: PathBuf,
    name: String,
    id: BlockId,
}

impl Stores {
    pub fn read(folders: &[impl AsRef<Path>]) -> Result<Stores> {
        let failure = |path: &Path, error| Error::from_io(format_args!("reading {}", path.display()), error);
        let (mut states, mut files) = (Vec::new(), BTreeMap::new());
        for folder in folders.iter().map(AsRef::as_ref) {
            for store in stores_in(folder).map_err(|error| failure(folder, error))? {
                states.extend(read_store(&store, &mut files).map_err(|error| failure(&store, error))?);
            }
        }
        let mut timelines =
            BTreeMap::from_iter(states.iter().filter_map(|it| Some((it.timeline?, it.store.display()))))
                .into_values();
        if let (Some(store), Some(other)) = (timelines.next(), timelines.next()) {
            return Err(Error::Usage(format!(
                "{store} and {other} were not restored under one name, so they are of different runs; give the stores of one"
            )));
        }
        let knowing = || states.iter().filter_map(|it| Some((it.memory.last_known_commit()?, it)));
        let Some((commit, newest)) =
            knowing().max_by_key(|(commit, it)| (commit.round, it.memory.heard.decided()))
        else {
            return Err(Error::Usage(
                "none of these stores has an intact state that knows of a commit".into(),
            ));
        };
        if let Some((its, other)) = knowing().find(|(its, _)| !newest.memory.has(*its)) {
            let (other, store, round) = (other.store.display(), newest.store.display(), its.round);
            return Err(Error::Usage(format!(
                "{other} has a commit (round {round}) that {store} lacks, so they are of different runs; give the stores of one"
            )));
        }
        let mut logs = BTreeMap::new();
        for &(_, id) in newest.memory.epoch.iter().flat_map(|it| &it.voters) {
            let copies = states.iter().filter(|it| {
                it.id == id
                    && it.memory.epoch.as_ref().map(|it| it.id)
                        == newest.memory.epoch.as_ref().map(|it| it.id)
            });
            logs.extend(copies.map(|it| (id, it.memory.tail.commit_state.last_commit())).max());
        }
        Ok(Stores { newest: (newest.memory.clone(), commit), logs, files })
    }

    pub fn newest_with(&self, tag: u64) -> Result<Record> {
        let horizon = self.horizon();
        let mut in_doubt = self.files.values().flatten().filter(|it| self.is_in_doubt(it.id.round, horizon));
        if let Some(file) = in_doubt.find(|it| it.label().is_some_and(|label| label.spec.tag == tag)) {
            return Err(Error::Usage(format!(
                "round {} has the tag {tag} and may have committed, but none of these stores has heard its outcome; \
                 give all of the job's stores, or resume the job once",
                file.id.round
            )));
        }
        let (memory, last) = &self.newest;
        let kept = || memory.heard.readable().filter(|it| it.round <= last.round);
        kept().filter(|it| it.spec.tag == tag).max_by_key(|it| it.round).copied().ok_or_else(|| {
            let tags = Vec::from_iter(BTreeSet::from_iter(kept().map(|it| it.spec.tag)));
            Error::Usage(format!("these stores keep no commit with the tag {tag}; their tags are {tags:?}"))
        })
    }

    fn is_in_doubt(&self, round: Round, horizon: Option<Round>) -> bool {
        let (memory, last) = &self.newest;
        round > last.round
            && !matches!(memory.heard.outcome(round), Some(Outcome::Failed(_)))
            && horizon.is_none_or(|horizon| round <= horizon)
    }

    /// The last round that can have committed, if the logs show that.
    ///
    /// A commit is in the logs of most voters, so half of the logs can rule it out, unless they are out of date.
    fn horizon(&self) -> Option<Round> {
        let (memory, last) = &self.newest;
        let epoch = memory.epoch.as_ref()?;
        let current = self.logs.values().filter(|&&logged| logged >= last.round).count();
        let is_ahead = |writer: Memory| {
            writer.heard.last_commit() > last.round
                || writer.epoch.is_some_and(|its| its.id != epoch.id && !epoch.descends_from(its.id))
        };
        let later = self.files.values().flatten().filter(|it| it.id.round > last.round);
        if 2 * current < epoch.voters.len() || later.filter_map(BlockFile::writers_memory).any(is_ahead) {
            return None;
        }
        self.logs.values().max().copied()
    }

    pub fn files_of(&self, id: BlockId) -> Vec<BlockFile> {
        self.files.get(&id).cloned().unwrap_or_default()
    }
}

/// The subfolders of a launch's other worlds are other jobs, so they are not searched.
fn stores_in(folder: &Path) -> io::Result<Vec<PathBuf>> {
    let mut stores = fs::read_dir(folder)?.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?;
    stores.push(folder.to_owned());
    stores.retain(|path| is_store(path));
    stores.sort();
    if stores.is_empty() {
        return Err(io::Error::other(
            "it is no rank's store, and has none, which would be a folder `rank-R`",
        ));
    }
    Ok(stores)
}

/// Adds a store's files, and gives its saved state if that is intact.
fn read_store(store: &Path, files: &mut BTreeMap<BlockId, Vec<BlockFile>>) -> io::Result<Option<State>> {
    let directory = File::open(store)?;
    // A block has a copy, but the state may be the only one that knows of the last commit.
    foreign::check_needing(&directory, names::is_state)?;
    for name in entries::names(&directory)?.into_iter().filter(|name| names::is_block(name)) {
        if let Some(id) = open_in(&directory, &name, OFlags::RDONLY).ok().and_then(block::peek) {
            files.entry(id).or_default().push(BlockFile { store: store.to_owned(), name, id });
        }
    }
    Ok(state::peek(&directory).and_then(|(id, saved)| {
        Some(State {
            store: store.to_owned(),
            id: voter_name(id, &saved),
            memory: decode_prefix(&saved).ok()?.0,
            timeline: timeline_of(&saved),
        })
    }))
}

impl BlockFile {
    pub fn records(&self) -> io::Result<impl Iterator<Item = io::Result<Bytes>> + use<>> {
        let file = open_in(&File::open(&self.store)?, &self.name, OFlags::RDONLY)?;
        block::records(BufReader::new(file), self.id)
    }

    /// Without the writer's memory, which would add up over thousands of blocks.
    pub fn label(&self) -> Option<Label> {
        Some(Label { memory: Bytes::new(), ..self.whole_label()? })
    }

    fn writers_memory(&self) -> Option<Memory> {
        Some(decode_prefix(&self.whole_label()?.memory).ok()?.0)
    }

    fn whole_label(&self) -> Option<Label> {
        decode(&self.records().ok()?.next()?.ok()?).ok()
    }
}

impl fmt::Display for BlockFile {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        self.store.join(&self.name).display().fmt(out)
    }
}
