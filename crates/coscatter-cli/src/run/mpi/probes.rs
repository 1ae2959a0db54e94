//! Which machines are lost: those on which MPI's launcher can start nothing. No other test says as much about the next start.

use super::events::Halt;
use super::{Job, kill};
use crate::run::store::quoted;
use anyhow::anyhow;
use std::collections::VecDeque;
use std::process::{Command, Stdio};
use std::time::Instant;

/// Each is a launcher of its own, with some tens of megabytes.
const PROBES_AT_ONCE: usize = 32;
/// Open MPI's launchers fail now and then if they start at the same moment.
const PROBE_TRIES: u32 = 3;

impl Job<'_> {
    fn probe(&self, machine: &str) -> Command {
        let mut command = self.on_each(&[machine]);
        command.arg("true");
        command
    }

    /// Those of the `machines` on which the launcher can start nothing in time.
    pub(super) fn silent(&self, machines: &[String]) -> Result<Vec<String>, Halt> {
        let mut waiting = VecDeque::from_iter(machines.iter().map(|it| (it, 1)));
        let (mut running, mut silent) = (Vec::new(), Vec::new());
        while !(waiting.is_empty() && running.is_empty()) {
            while running.len() < PROBES_AT_ONCE
                && let Some((machine, tries)) = waiting.pop_front()
            {
                let probe = self.spawn(self.probe(machine).stdout(Stdio::null()).stderr(Stdio::null()))?;
                running.push((machine, tries, probe, Instant::now() + self.patience));
            }
            self.pause()?;
            running.retain_mut(|(machine, tries, probe, deadline)| {
                match probe.try_wait().ok().flatten() {
                    Some(status) if status.success() => {}
                    Some(_) if *tries < PROBE_TRIES => waiting.push_back((machine, *tries + 1)),
                    None if Instant::now() < *deadline => return true,
                    Some(_) => silent.push(machine.clone()),
                    None => {
                        kill(probe);
                        silent.push(machine.clone());
                    }
                }
                false
            });
        }
        Ok(silent)
    }

    /// The fault is then likely the launcher's, so the user gets to see what that says.
    pub(super) fn explain_silence(&self, machine: &str) -> Halt {
        let probe = self.probe(machine);
        let words = Vec::from_iter([probe.get_program()].into_iter().chain(probe.get_args()).map(quoted));
        anyhow!(
            "no machine answers within {:?}, as COSCATTER_TIMEOUT allows. To see why, run:\n  {}",
            self.patience,
            words.join(" ")
        )
        .into()
    }
}
