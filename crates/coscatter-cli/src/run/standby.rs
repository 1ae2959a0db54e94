//! The supervisor of `coscatter run --spare`, until it has ranks: it waits for a grant, and keeps that alive while they join.
//!
//! The job gives it numbers of ranks and addresses. What it runs is only ever its own command line.

use super::args::Args;
use super::output::Output;
use super::process::{ENDING, HURRY};
use anyhow::{Result, bail, ensure};
use coscatter::observe::{Purpose, Spare, Vacancy, Verdict, name_ranks};
use coscatter::{Config, Rank};
use std::net::SocketAddr;
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

/// How often it looks for replies.
pub const TURN: Duration = Duration::from_millis(10);
/// How long the voters must be gone before the job counts as ended. They may only be restarting.
const LAST_CALL: Duration = Duration::from_secs(5);

pub struct Standby<'a> {
    spare: Spare,
    config: Config,
    room: u32,
    output: &'a Output,
    /// The last reason for waiting that it has given.
    said: String,
    /// What it has been granted, and until when.
    lease: Option<(Vacancy, Instant)>,
}

/// How the wait has ended.
pub enum Waited {
    Granted(Vec<u32>),
    /// With this exit code.
    Ended(u8),
}

impl<'a> Standby<'a> {
    pub fn new(args: &Args, output: &'a Output) -> Result<Standby<'a>> {
        // A bad setting shows now, and not when the spare is needed.
        let config = Config::from_env()?;
        let purpose =
            if args.absorb { Purpose::Absorb(Rank(args.place()?.first_rank)) } else { Purpose::Spare };
        let spare = Spare::new(&config, args.ranks)?.with_purpose(purpose);
        Ok(Standby { spare, config, room: args.ranks, output, said: String::new(), lease: None })
    }

    /// A further offer of the same machine.
    pub fn another(&self) -> Result<Standby<'a>> {
        let (spare, config) = (Spare::new(&self.config, self.room)?.like(&self.spare), self.config.clone());
        Ok(Standby { spare, config, said: String::new(), lease: None, ..*self })
    }

    pub fn voters(&self) -> &[SocketAddr] {
        self.spare.voters()
    }

    pub fn wait(&mut self, signals: &Receiver<i32>, launcher_lives: impl Fn() -> bool) -> Result<Waited> {
        self.spare.set_taken(None);
        let (mut has_met, mut is_closed) = (false, false);
        // Counted in turns, so that a spare which was paused asks again before it gives up.
        let mut silence = Duration::ZERO;
        while launcher_lives() {
            while let Some((verdict, sent)) = self.spare.poll()? {
                is_closed = verdict == Verdict::Closed;
                if !self.voters().is_empty() && !std::mem::replace(&mut has_met, true) {
                    self.output
                        .note(format_args!("this spare has met the job, and waits for a host to be lost"));
                }
                if let Some(ranks) = self.hear(verdict, sent)? {
                    return Ok(Waited::Granted(ranks));
                }
            }
            silence = self.spare.silence().min(silence + 2 * TURN);
            if (is_closed || self.spare.is_refused()) && silence > LAST_CALL {
                self.output.note(format_args!("the job has ended without this spare"));
                return Ok(Waited::Ended(0));
            }
            ensure!(
                silence < self.config.join_timeout,
                "no rank of the job has answered this spare within COSCATTER_JOIN_TIMEOUT; it needs the job's seeds and key"
            );
            match signals.recv_timeout(TURN) {
                Ok(signal) if signal == HURRY || ENDING.contains(&signal) => {
                    return Ok(Waited::Ended(128 + signal as u8));
                }
                _ => {}
            }
        }
        Ok(Waited::Ended(1))
    }

    /// For a launcher that has ranks already: gives those that it has just been granted. It never waits.
    pub fn look(&mut self) -> Result<Option<Vec<u32>>> {
        // A world of another size may have the seeds for a while.
        while let Ok(Some((verdict, sent))) = self.spare.poll() {
            if let Some(ranks) = self.hear(verdict, sent)? {
                return Ok(Some(ranks));
            }
        }
        Ok(None)
    }

    fn hear(&mut self, verdict: Verdict, sent: Instant) -> Result<Option<Vec<u32>>> {
        let reason = match verdict {
            Verdict::Granted(vacancy, left) if sent.elapsed() < left / 2 => {
                let ranks = Vec::from_iter(vacancy.ranks.iter().map(|rank| rank.0));
                ensure!(
                    ranks.len() <= self.room as usize
                        && ranks.is_sorted_by(|a, b| a < b)
                        && ranks.last().is_some_and(|&last| (last as usize) < self.config.size),
                    "the job has granted ranks that this spare did not offer to run"
                );
                self.output.note(format_args!("taking over {} from a lost host", name_ranks(&vacancy.ranks)));
                self.spare.set_taken(Some(vacancy.clone()));
                (self.lease, self.said) = (sent.checked_add(left).map(|end| (vacancy, end)), String::new());
                return Ok(Some(ranks));
            }
            Verdict::Bare => bail!(
                "the job is bare, so it has no copies for a spare to go on from; unset COSCATTER_DURABILITY"
            ),
            Verdict::NoHolder(owner) => format!(
                "no holder of rank {owner}'s blocks answers. Bring one back; or, to go on without those blocks, start the lost ranks by hand"
            ),
            Verdict::NoRoom(ranks) => format!("it had {ranks} ranks, and this spare has -n {}", self.room),
            Verdict::Granted(..)
            | Verdict::NoVacancy
            | Verdict::Undecided
            | Verdict::Closed
            | Verdict::Polling
            | Verdict::Draining(_) => {
                return Ok(None);
            }
        };
        if reason != self.said {
            self.output.note(format_args!("a host is lost, but is not taken over: {reason}"));
            self.said = reason;
        }
        Ok(None)
    }

    /// Renews the lease, and says whether it still holds.
    pub fn renew(&mut self) -> bool {
        let Some((taken, end)) = &mut self.lease else { return false };
        if Instant::now() >= *end {
            return false;
        }
        while let Ok(Some((verdict, sent))) = self.spare.poll() {
            if let Verdict::Granted(vacancy, left) = verdict
                && vacancy == *taken
            {
                *end = sent.checked_add(left).unwrap_or(sent).max(*end);
            }
        }
        true
    }
}
