//! Whether a store lies in the default store of `coscatter run`, where a `close` removes it.

use super::Config;
use std::path::{Component, Path};

/// The variable in which `coscatter run` names its temporary folder. A `close` removes a store in that folder.
///
/// It does not begin as a setting does, since older versions of the library refuse a setting that they don't know.
pub const TEMPORARY_STORE: &str = "TEMPORARY_COSCATTER_STORE";

impl Config {
    /// The launcher's default store, if this rank's lies in it.
    pub(crate) fn launchers_folder(&self) -> Option<&Path> {
        let (store, folder) = self.store.as_deref().zip(self.temporary_folder.as_deref())?;
        is_temporary(store, folder).then_some(folder)
    }

    /// Whether the store is one that outlives a close.
    pub(crate) fn names_store(&self) -> bool {
        self.store.is_some() && self.launchers_folder().is_none()
    }
}

/// Whether `store` really lies in `folder`, which is the [`TEMPORARY_STORE`].
pub fn is_temporary(store: &Path, folder: &Path) -> bool {
    let stays_inside = |rest: &Path| rest.components().all(|it| it != Component::ParentDir);
    store.strip_prefix(folder).is_ok_and(stays_inside)
        && !store.ancestors().take_while(|it| *it != folder).any(Path::is_symlink)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_store_that_really_lies_in_the_launchers_folder_is_temporary() {
        let folder = tempfile::tempdir().unwrap();
        std::os::unix::fs::symlink("/", folder.path().join("link")).unwrap();
        let is_named = |store| {
            let mut config = Config::default();
            (config.store, config.temporary_folder) =
                (Some(folder.path().join(store)), Some(folder.path().into()));
            config.names_store()
        };
        assert_eq!(["", "ocean/deep"].map(is_named), [false; 2]);
        assert_eq!(["/elsewhere", "../beside", "link", "link/ocean"].map(is_named), [true; 4]);
    }
}
