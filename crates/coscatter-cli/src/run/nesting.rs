//! A launcher inside a rank inherits what the outer one gave its ranks. With those seeds and that key, two jobs would become one.

use std::env;
use std::ffi::OsStr;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::process::Command;

/// Digests of the settings that are a launch's own, each with its value. One that a script has changed has none here.
const VARIABLE: &str = "OWN_SETTINGS_OF_COSCATTER";

const SEEDS: &str = "COSCATTER_SEEDS";
const KEY: &str = "COSCATTER_KEY";
const STORE: &str = "COSCATTER_STORE";

fn digest(name: &str, value: &OsStr) -> String {
    let mut hasher = DefaultHasher::new();
    (name, value).hash(&mut hasher);
    format!("{:016x}", hasher.finish())
}

/// Notes the job's seeds, and its key and its store if we have made them. Those that the user names may serve several jobs.
pub fn note_own_settings(supervisor: &mut Command, is_store_ours: bool) {
    let set =
        |name: &str| supervisor.get_envs().find(|it| it.0 == name).and_then(|it| Some(it.1?.to_owned()));
    let own = [
        (SEEDS, set(SEEDS).or_else(|| env::var_os(SEEDS))),
        (KEY, set(KEY)),
        (STORE, set(STORE).filter(|_| is_store_ours)),
    ];
    let digests = Vec::from_iter(own.into_iter().filter_map(|(name, value)| Some(digest(name, &value?))));
    supervisor.env(VARIABLE, digests.join(" "));
}

/// Takes an outer launch's own settings out of our environment.
///
/// # Safety
///
/// No other thread may be running.
pub unsafe fn forget_outer_settings() {
    let digests = env::var(VARIABLE).unwrap_or_default();
    for name in [SEEDS, KEY, STORE] {
        if env::var_os(name).is_some_and(|value| digests.contains(&digest(name, &value))) {
            // SAFETY: no other thread can be reading the environment.
            unsafe { env::remove_var(name) };
        }
    }
}
