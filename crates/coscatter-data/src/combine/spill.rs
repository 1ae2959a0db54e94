//! Sums that wait on the store's disk, because even [packed](super::packed) they would exceed the memory bound.
//!
//! A *record* is an encoded run, after the place of the same bucket's record before it. So a bucket remembers only its last.
//!
//! Invariant: the disk has one request at a time, also across rounds. One that hangs therefore holds one record.

use super::accumulator::Accumulator;
use super::run::Run;
use super::table::NoMemory;
use bytemuck::{Pod, Zeroable};
use bytes::Bytes;
use coscatter_base::SpillRequest;
use coscatter_base::codec::checksum;
use coscatter_os::memory::Mapping;
use std::collections::VecDeque;

const RUN_ENTRIES: usize = 8192;

/// Where a record lies in the round's file. One of no bytes ends a bucket's chain.
#[derive(Clone, Copy, Default, PartialEq, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct Place {
    start: u64,
    bytes: u32,
    checksum: u32,
}

impl Place {
    pub fn is_empty(self) -> bool {
        self.bytes == 0
    }
}

struct Record(Mapping<u8>);

impl AsRef<[u8]> for Record {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Disk {
    #[default]
    Idle,
    Busy,
    /// With the request of a round that has ended.
    Behind,
}

/// A rank's file of spilled sums, as the core knows it.
#[derive(Default)]
pub struct Spill {
    /// A bare rank has none, and spills nothing.
    pub has_disk: bool,
    unsent: VecDeque<SpillRequest>,
    disk: Disk,
    end: u64,
    /// The record that was last asked for, and the disk's last answer.
    wanted: Place,
    answer: Bytes,
    error: Option<String>,
}

impl Spill {
    /// The next thing to ask of the disk.
    pub fn poll(&mut self) -> Option<SpillRequest> {
        let request = self.unsent.pop_front_if(|_| self.disk == Disk::Idle)?;
        if !matches!(request, SpillRequest::Drop) {
            self.disk = Disk::Busy;
        }
        Some(request)
    }

    /// Takes the disk's answer.
    pub fn answered(&mut self, answer: Result<Bytes, String>) {
        match (std::mem::take(&mut self.disk), answer) {
            (Disk::Idle | Disk::Behind, _) => {}
            (_, Ok(bytes)) if self.wanted.is_empty() || checksum(&bytes) == self.wanted.checksum => {
                self.answer = bytes
            }
            (_, Ok(_)) => self.error = Some("an accumulation's sums were damaged on the disk".into()),
            (_, Err(error)) => self.error = Some(error),
        }
    }

    /// Forgets the records of a round that has ended.
    pub fn end_round(&mut self) {
        if self.is_used() {
            let disk = if self.disk == Disk::Idle { Disk::Idle } else { Disk::Behind };
            *self = Spill {
                unsent: [SpillRequest::Drop].into(),
                disk,
                has_disk: self.has_disk,
                ..Spill::default()
            };
        }
    }

    /// Whether this round has spilled anything.
    pub(crate) fn is_used(&self) -> bool {
        self.end > 0
    }

    /// Whether this round must wait for the disk.
    pub fn is_busy(&self) -> bool {
        self.is_used() && (self.disk != Disk::Idle || !self.unsent.is_empty())
    }

    /// Why this round's records cannot be had back.
    pub(crate) fn error(&self) -> Option<&str> {
        self.error.as_deref()
    }

    /// Empties the `table` into records that follow the `last`. `run` is scratch.
    pub(crate) fn write(
        &mut self,
        last: &mut Place,
        table: &mut Accumulator,
        run: &mut Run,
    ) -> Result<(), NoMemory> {
        let (mut encoded, mut is_empty) = (Vec::new(), false);
        self.wanted = Place::default();
        while !is_empty {
            is_empty = table.drain(RUN_ENTRIES, run);
            encoded.clear();
            run.encode(table.kind().1, &mut encoded);
            let bytes = size_of::<Place>() + encoded.len();
            let mut record = Mapping::zeroed(bytes).ok_or(NoMemory(bytes))?;
            let (link, body) = record.split_at_mut(size_of::<Place>());
            link.copy_from_slice(bytemuck::bytes_of(last));
            body.copy_from_slice(&encoded);
            *last = Place { start: self.end, bytes: bytes as u32, checksum: checksum(&record) };
            self.unsent.push_back(SpillRequest::Write(self.end, Bytes::from_owner(Record(record))));
            self.end += bytes as u64;
        }
        Ok(())
    }

    /// Moves the `last` record into the `table` if it has been read, and otherwise asks for it. The disk must not be busy.
    pub(crate) fn read(
        &mut self,
        last: &mut Place,
        table: &mut Accumulator,
        run: &mut Run,
    ) -> Result<(), NoMemory> {
        debug_assert!(!self.is_busy() && self.error.is_none() && !last.is_empty());
        if std::mem::replace(&mut self.wanted, *last) != *last {
            self.unsent.push_back(SpillRequest::Read(last.start, last.bytes as usize));
            return Ok(());
        }
        let record = std::mem::take(&mut self.answer);
        let (link, body) = record.split_at(size_of::<Place>());
        (*last, self.wanted) = (bytemuck::pod_read_unaligned(link), Place::default());
        // These are its own bytes, so only the run's memory can be lacking.
        run.decode(table.kind().1, body).map_err(|_| NoMemory(body.len()))?;
        table.add_run(run)
    }
}
