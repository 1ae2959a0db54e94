//! What one launcher's variables say, and the means to read them.

use crate::bootstrap::text;
use crate::error::{Error, Result};
use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;

/// An environment, without its empty variables.
#[derive(Default)]
pub(crate) struct Variables(BTreeMap<String, String>);

impl<N: AsRef<OsStr>, V: AsRef<OsStr>> FromIterator<(N, V)> for Variables {
    fn from_iter<I: IntoIterator<Item = (N, V)>>(pairs: I) -> Variables {
        let text = |it: &OsStr| it.to_string_lossy().into_owned();
        let pairs = pairs.into_iter().map(|(name, value)| (text(name.as_ref()), text(value.as_ref())));
        Variables(pairs.filter(|(_, value)| !value.is_empty()).collect())
    }
}

impl Variables {
    /// Those with which a process was started.
    pub(super) fn of_process(pid: &str) -> Option<Variables> {
        let environment = std::fs::read(format!("/proc/{pid}/environ")).ok()?;
        let pairs = environment.split(|&byte| byte == 0).filter_map(|entry| {
            let mut parts = entry.splitn(2, |&byte| byte == b'=').map(OsStr::from_bytes);
            parts.next().zip(parts.next())
        });
        Some(pairs.collect())
    }

    pub(crate) fn get(&self, name: &str) -> Option<&str> {
        self.0.get(name).map(|value| value.trim())
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(super) fn has(&self, name: &str) -> bool {
        self.0.contains_key(name)
    }

    /// The values of those that are set.
    pub(super) fn any(&self, names: &[&str]) -> String {
        names.iter().filter_map(|name| self.get(name)).collect::<Vec<_>>().join(".")
    }

    /// The values of all, or nothing: a part of an id does not tell jobs apart.
    pub(super) fn all(&self, names: &[&str]) -> String {
        if names.iter().all(|name| self.has(name)) { self.any(names) } else { String::new() }
    }

    /// The claim of a launcher that has these variables for the rank and the size, if the rank is set.
    /// Where the launcher gives no size, the user's `COSCATTER_SIZE` counts, unless it belongs to a `COSCATTER_RANK`.
    pub(super) fn claim(&self, rank: &'static str, size: Option<&'static str>) -> Option<Claim> {
        let variable = |name| Some(Variable { name, value: self.get(name)?.to_owned() });
        let users = || variable("COSCATTER_SIZE").filter(|_| !self.has("COSCATTER_RANK"));
        let (rank, size) = (variable(rank)?, size.and_then(variable).or_else(users));
        Some(Claim { rank, size, id: String::new(), is_id_shared: false, machines: Machines::Unknown })
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Variable {
    pub name: &'static str,
    pub value: String,
}

impl Variable {
    pub fn number(&self) -> Result<usize> {
        text::number(&self.value).map_err(|why| Error::bad_setting(self.name, why))
    }
}

/// Where a job runs.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Machines {
    One,
    /// Perhaps several, of which this is one.
    With(String),
    Unknown,
}

/// One launcher's word about this process. See [`Launch`](super::Launch) for the fields.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Claim {
    pub rank: Variable,
    pub size: Option<Variable>,
    pub id: String,
    /// Other launches have that id too, as a rule.
    pub is_id_shared: bool,
    pub machines: Machines,
}

impl Claim {
    pub fn is_alone(&self) -> bool {
        self.size.as_ref().is_some_and(|size| size.number().is_ok_and(|size| size == 1))
    }

    /// Whether both give a size, and the same rank and size.
    pub fn agrees(&self, other: &Claim) -> bool {
        let sizes = self.size.as_ref().zip(other.size.as_ref());
        self.rank.value == other.rank.value && sizes.is_some_and(|(ours, theirs)| ours.value == theirs.value)
    }

    /// Puts the job on one machine, if this machine has that many ranks, and they are all.
    pub fn with_local_size(mut self, local_size: Option<&str>) -> Claim {
        if self.size.as_ref().is_some_and(|size| Some(&*size.value) == local_size) {
            self.machines = Machines::One;
        }
        self
    }

    /// Sets the id. On one machine it also takes `local`, which would differ from one machine to the next.
    pub fn with_id(mut self, id: String, local: &str) -> Claim {
        let is_finer = self.machines == Machines::One && !id.is_empty() && !local.is_empty();
        self.id = if is_finer { format!("{id}.{local}") } else { id };
        self
    }
}
