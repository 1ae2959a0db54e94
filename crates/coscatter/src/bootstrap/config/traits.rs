//! All that a launcher can see of which case it runs: its variables, its folder, its input and the path of its store.
//!
//! Machines differ in some of those too, and nothing says in which. But a trait in which a job's launchers agree may be
//! the case's. So a spare that differs in such a one may have been started for another.

use crate::bootstrap::key::Key;
use crate::bootstrap::launchers::Variables;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

/// More would not fit a variable. Such a launcher shows none.
const MOST_TRAITS: usize = 2048;

/// Digests of a launcher's traits, by digests of their names.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct LaunchTraits {
    /// Tells the launcher from the job's others.
    pub launcher: u32,
    pub(super) values: BTreeMap<u32, u32>,
    /// The number of parts of its store's path.
    store_parts: u8,
}

/// The traits of this process, by their names.
pub struct NamedTraits {
    traits: Vec<(String, String)>,
    store_parts: u8,
}

fn store_part(at: u8) -> String {
    format!("its --store (part {at} of the path)")
}

fn first_word(hash: blake3::Hash) -> u32 {
    u32::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

fn digest(text: &str) -> u32 {
    first_word(blake3::hash(text.as_bytes()))
}

impl NamedTraits {
    /// `store` is the one that the user has given.
    pub fn here(store: Option<&Path>) -> NamedTraits {
        let variables = Variables::from_iter(std::env::vars_os());
        let mut traits = Vec::from_iter(
            variables.of_case().map(|(name, value)| (format!("the variable {name}"), value.to_owned())),
        );
        let input = std::fs::read_link("/proc/self/fd/0").ok().filter(|it| it.is_file());
        traits.extend([
            ("its working folder".into(), format!("{:?}", std::env::current_dir().ok())),
            ("its job of the scheduler".into(), variables.schedulers_job()),
            ("the file on its input".into(), format!("{input:?}")),
        ]);
        let parts = (0..u8::MAX).zip(store.into_iter().flat_map(Path::components));
        let store_parts = parts.clone().count() as u8;
        traits.extend(parts.map(|(at, part)| (store_part(at), format!("{part:?}"))));
        NamedTraits { traits, store_parts }
    }

    pub(crate) fn digests(&self) -> LaunchTraits {
        let values = self.traits.iter().map(|(name, value)| (digest(name), digest(value))).collect();
        LaunchTraits { launcher: digest(&Key::new_secret()), values, store_parts: self.store_parts }
    }

    /// Names a trait in which all `others` agree, and this process does not. They are [`keyed`](LaunchTraits::keyed).
    pub(crate) fn difference(&self, key: &Key, others: &[LaunchTraits]) -> Option<&str> {
        let (own, first) = (self.digests().keyed(key).values, &others.first()?.values);
        let differs = |name: &&u32| {
            own.get(name) != first.get(name) && others.iter().all(|it| it.values.get(name) == first.get(name))
        };
        let mut names = BTreeSet::from_iter(own.keys().chain(first.keys()).filter(differs));
        // A default store says nothing of the case.
        if self.store_parts == 0 {
            (0..others[0].store_parts).for_each(|at| _ = names.remove(&digest(&store_part(at))));
        }
        let named = self.traits.iter().map(|(name, _)| &**name).find(|name| names.contains(&digest(name)));
        (!names.is_empty())
            .then(|| named.unwrap_or("a variable or a folder of the store's path that it lacks"))
    }
}

impl LaunchTraits {
    /// For the network, where nobody must be able to try out guesses at a variable.
    #[inline(never)] // Its hasher is large, and the caller's stack may be small.
    pub fn keyed(&self, key: &Key) -> LaunchTraits {
        let hide =
            |(&name, value): (&u32, &u32)| (name, first_word(key.tag(&[b"trait", &value.to_le_bytes()])));
        LaunchTraits { values: self.values.iter().map(hide).collect(), ..*self }
    }

    /// For the ranks' environment.
    pub(super) fn if_few(mut self) -> LaunchTraits {
        if self.values.len() > MOST_TRAITS {
            self.values.clear();
        }
        self
    }
}
