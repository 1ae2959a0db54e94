//! Rank 0's part: it prints each record as it comes, and says whether all answers were right.

use super::args::Args;
use super::figures::{ReadBack, Record, Step, Summary, unix_now};
use super::table;
use anyhow::Context;
use coscatter::{Durability, Error};
use std::fs::File;
use std::io::{self, Write};

pub struct Judge {
    json: bool,
    file: Option<File>,
    durability: Durability,
    steps: Vec<Step>,
    /// A round that was read back before its step had been checked.
    unconfirmed: Option<ReadBack>,
    failed_rounds: u64,
    last_fault: Option<coscatter::Fault>,
    correct: bool,
    lost_blocks: u64,
}

impl Judge {
    pub fn new(args: &Args, durability: Durability) -> anyhow::Result<Judge> {
        // It appends, so that a restarted rank 0 keeps what it wrote before.
        let open = |path| File::options().append(true).create(true).open(path);
        let file = args.record.as_ref().map(open).transpose().context("cannot open the file of --record")?;
        let (steps, json) = (Vec::new(), args.json);
        Ok(Judge {
            json,
            file,
            durability,
            steps,
            unconfirmed: None,
            failed_rounds: 0,
            last_fault: None,
            correct: true,
            lost_blocks: 0,
        })
    }

    pub fn is_content(&self) -> bool {
        self.correct
    }

    /// An earlier process found a wrong answer.
    pub fn condemn(&mut self) {
        self.correct = false;
    }

    pub fn print(&mut self, record: &Record) {
        let line = serde_json::to_string(record).expect("records have only text for keys") + "\n";
        // Output that cannot be written must not take this rank out of the others' job.
        if let Some(Err(error)) = self.file.as_mut().map(|file| file.write_all(line.as_bytes())) {
            crate::complain(format_args!("cannot write to the file of --record: {error}"));
        }
        let _ = io::stdout().write_all(if self.json { line } else { table::text(record) }.as_bytes());
    }

    pub fn step(&mut self, step: Step) {
        self.print(&Record::Step(&step));
        self.correct &= step.is_correct();
        self.last_fault = None;
        if let Some(earlier) = self.unconfirmed.take().filter(|earlier| earlier.step == step.step) {
            self.read_back(ReadBack { expected: Some(step.digest.clone()), ..earlier });
        }
        self.steps.push(step);
    }

    pub fn read_back(&mut self, read: ReadBack) {
        if read.expected.is_none() && read.lost_blocks == 0 {
            self.unconfirmed = Some(read);
            return;
        }
        let same = read.lost_blocks == 0 && read.expected.as_ref() == Some(&read.digest);
        self.print(&Record::ReadBack { same, of: &read });
        self.correct &= same || read.lost_blocks > 0;
        self.lost_blocks += read.lost_blocks;
    }

    /// A bare job loses the blocks of each rank that dies. In a stored one, a loss must not pass unnoticed.
    pub fn check_losses(&self) -> anyhow::Result<()> {
        let lost = if self.durability == Durability::Bare { 0 } else { self.lost_blocks };
        anyhow::ensure!(
            lost == 0,
            "every answer was right, but {lost} stored block(s) were lost with all their copies"
        );
        Ok(())
    }

    /// Retries that fail for the same reason are counted, but not printed.
    pub fn failure(&mut self, step: u32, error: &Error) {
        self.failed_rounds += 1;
        if self.last_fault.as_ref() != error.fault() {
            self.last_fault = error.fault().cloned();
            self.print(&Record::Failure { step, unix: unix_now(), error: error.to_string() });
        }
    }

    pub fn summarise(&mut self) {
        let summary = Summary::new(&self.steps, self.failed_rounds, self.lost_blocks, self.correct);
        self.print(&Record::Summary(&summary));
    }
}
