//! What the supervisor waits on: signals, its launcher's death, and the passing of time.

use crate::run::process::{ENDING, HURRY};
use rustix::process::{Pid, Signal, kill_process};
use signal_hook::consts::{SIGCHLD, SIGXFSZ};
use std::cell::Cell;
use std::sync::mpsc::Receiver;
use std::time::Duration;

/// How late a deadline or a silence may be noticed.
const TURN: Duration = Duration::from_millis(100);

/// Why no further start is made.
pub enum Halt {
    /// By this signal.
    Asked(Signal),
    /// The launcher is gone, or has had a second request.
    Hurried,
    Failed(anyhow::Error),
}

impl From<anyhow::Error> for Halt {
    fn from(error: anyhow::Error) -> Halt {
        Halt::Failed(error)
    }
}

pub struct Events<'a> {
    signals: &'a Receiver<i32>,
    launcher_lives: &'a dyn Fn() -> bool,
    asked_by: Cell<Option<Signal>>,
    is_hurried: Cell<bool>,
}

impl<'a> Events<'a> {
    pub fn new(signals: &'a Receiver<i32>, launcher_lives: &'a dyn Fn() -> bool) -> Events<'a> {
        Events { signals, launcher_lives, asked_by: None.into(), is_hurried: false.into() }
    }

    /// Waits for a turn at most. A request to stop stands for good. Any other signal goes to the `program`'s launcher.
    pub fn pause(&self, program: Option<Pid>) -> Result<(), Halt> {
        match self.signals.recv_timeout(TURN) {
            Err(_) | Ok(SIGCHLD | SIGXFSZ) => {}
            Ok(HURRY) => self.is_hurried.set(true),
            Ok(caught) if ENDING.contains(&caught) => {
                self.asked_by.set(self.asked_by.get().or(Signal::from_named_raw(caught)))
            }
            Ok(caught) => {
                _ = program.zip(Signal::from_named_raw(caught)).map(|(pid, it)| kill_process(pid, it))
            }
        }
        if self.is_hurried.get() || !(self.launcher_lives)() {
            return Err(Halt::Hurried);
        }
        self.asked_by.get().map_or(Ok(()), |signal| Err(Halt::Asked(signal)))
    }
}
