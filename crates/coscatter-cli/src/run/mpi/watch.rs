//! Heartbeats from the machines in use. MPI's launchers wait for minutes, or for ever, on a machine that has fallen silent.
//!
//! One launch runs a shell loop on each machine, so the beats need no port, and take the way that MPI's launcher has.
//! They are only a reason to ask each machine: the launch may fail by itself, or route one machine's output through another.

use std::collections::HashMap;
use std::io::{self, BufRead, BufReader};
use std::process::{Child, Command, Stdio};
use std::sync::mpsc::{self, Receiver};
use std::thread;
use std::time::{Duration, Instant};

const MARK: &str = "coscatter-beat";

pub struct Watch {
    pub launch: Child,
    beats: Receiver<(String, Instant)>,
    heard_at: HashMap<String, Instant>,
    machines: usize,
    began: Instant,
}

impl Watch {
    /// `launcher` starts one process on each of so many `machines`.
    pub fn start(mut launcher: Command, machines: usize) -> io::Result<Watch> {
        let beat = format!("while echo {MARK} $(uname -n) $$; do sleep 1; done");
        launcher.args(["sh", "-c", &beat]).stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::null());
        let mut launch = launcher.spawn()?;
        let lines = BufReader::new(launch.stdout.take().expect("it is piped")).lines().map_while(Result::ok);
        let (sender, beats) = mpsc::channel();
        // The user's options may put a label or the time before a line.
        let mut senders = lines.filter_map(|line| Some(line.split_once(MARK)?.1.to_owned()));
        thread::Builder::new()
            .name("watch".into())
            .spawn(move || senders.try_for_each(|it| sender.send((it, Instant::now()))))?;
        Ok(Watch { launch, beats, heard_at: HashMap::new(), machines, began: Instant::now() })
    }

    fn has_heard_all(&mut self) -> bool {
        self.heard_at.extend(self.beats.try_iter());
        self.heard_at.len() >= self.machines
    }

    /// Whether its launcher still runs, and has yet to reach some machine.
    pub fn is_starting(&mut self) -> bool {
        !self.has_heard_all() && self.launch.try_wait().is_ok_and(|it| it.is_none())
    }

    /// For how long some machine has not been heard.
    pub fn silence(&mut self) -> Duration {
        let oldest = if self.has_heard_all() { self.heard_at.values().min() } else { None };
        oldest.unwrap_or(&self.began).elapsed()
    }
}
