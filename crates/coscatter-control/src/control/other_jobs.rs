//! A job must not begin a history beside the results of another name. With its machines in other places it may be that
//! very job, renamed, and its ranks' own folders then show nothing.

use super::{Control, decode_state};
use coscatter_channel::Mail;

impl Control {
    /// Why the job can't begin, if it has no history and a store beside this rank's has another job's or world's.
    pub(super) fn name_other_job(&self, mail: &Mail) -> Option<String> {
        self.attempt.as_ref().filter(|attempt| attempt.last.is_none())?;
        let names = self.job_names(mail);
        let store = self.beside.iter().find(|store| {
            let state = store.saved.as_deref().and_then(|saved| decode_state(saved).ok());
            store.job.is_some_and(|job| !names.contains(&job))
                && state.is_some_and(|(memory, _)| memory.last_known_commit().is_some())
        })?;
        Some(format!(
            "host {} has results in {}, and nothing shows that they are this world's. To resume them, set {}. To start \
             afresh, give another COSCATTER_STORE (or --store), or remove the folders of all their ranks",
            self.member_info().host.name,
            store.path,
            store.names,
        ))
    }
}
