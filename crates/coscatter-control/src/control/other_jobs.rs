//! A job must not begin a history beside another's results. With its machines in other places it may be that very job,
//! started without its id, and its ranks' own folders then show nothing.

use super::{Control, decode_state};

impl Control {
    /// Why the job can't begin, if it has no history and a store beside this rank's has another job's or world's.
    pub(super) fn name_other_job(&self) -> Option<String> {
        self.attempt.as_ref().filter(|attempt| attempt.last.is_none())?;
        let (store, settings) = self.beside.iter().find_map(|store| {
            let (memory, _) = decode_state(store.saved.as_deref()?).ok()?;
            memory.last_known_commit().and(Some(store).zip(store.other_owner.as_ref()))
        })?;
        Some(format!(
            "host {} has another job's or world's results in {}. To resume them, set {settings}. To start afresh, give \
             another COSCATTER_STORE (or --store), or remove the folders of all their ranks",
            self.member_info().host.name,
            store.path,
        ))
    }
}
