//! The frames that wait for one link, and how they are written.

use super::carrier::Transport;
use super::reader::LARGE_BYTES;
use coscatter_channel::{Frame, HEADER_BYTES, Urgency};
use std::collections::VecDeque;
use std::io::{self, IoSlice};

const FRAMES_A_WRITE: usize = 64;

struct Waiting {
    frame: Frame,
    expendable: bool,
    receipt: Option<u32>,
}

#[derive(Default)]
pub(super) struct Queue {
    /// The frame that is partly written, and how far. Nothing can overtake it.
    begun: Option<(Waiting, usize)>,
    urgent: VecDeque<Waiting>,
    ordinary: VecDeque<Waiting>,
    expendable_bytes: usize,
    written_bytes: u64,
    /// The receipts of the frames that have been written, each with the total that was written by its end.
    receipts: VecDeque<(u64, u32)>,
}

impl Queue {
    pub fn is_empty(&self) -> bool {
        self.begun.is_none() && self.urgent.is_empty() && self.ordinary.is_empty()
    }

    /// Whether it begins with a frame that is worth a thread.
    pub fn has_large(&self) -> bool {
        let firsts = self.begun.iter().map(|(waiting, _)| waiting).chain(self.ordinary.iter().take(2));
        firsts.map(|it| it.frame.payload.len()).sum::<usize>() >= LARGE_BYTES
    }

    pub fn expendable_bytes(&self) -> usize {
        self.expendable_bytes
    }

    pub fn push(&mut self, frame: Frame, Urgency { urgent, expendable, receipt }: Urgency) {
        if expendable {
            self.expendable_bytes += frame.bytes();
        }
        let lane = if urgent { &mut self.urgent } else { &mut self.ordinary };
        lane.push_back(Waiting { frame, expendable, receipt });
    }

    /// Makes one write of whole frames, stopping once it has `enough` bytes. Gives the number written.
    pub fn write(&mut self, transport: &mut dyn Transport, enough: usize) -> io::Result<usize> {
        let begun = self.begun.iter_mut().map(|(waiting, done)| (waiting, *done));
        let fresh = self.urgent.iter_mut().chain(&mut self.ordinary).map(|waiting| (waiting, 0));
        let mut parts = [IoSlice::new(&[]); 2 * FRAMES_A_WRITE];
        let (mut used, mut offered) = (0, 0);
        for (Waiting { frame, .. }, done) in begun.chain(fresh).take(FRAMES_A_WRITE) {
            if offered >= enough {
                break;
            }
            frame.seal();
            parts[used] = IoSlice::new(&frame.header[done.min(HEADER_BYTES)..]);
            parts[used + 1] = IoSlice::new(&frame.payload[done.saturating_sub(HEADER_BYTES)..]);
            used += 2;
            offered += frame.bytes() - done;
        }
        let written = transport.write(&parts[..used])?;
        self.advance(written);
        Ok(written)
    }

    pub fn owes_receipts(&self) -> bool {
        !self.receipts.is_empty()
    }

    /// The receipts for the frames that the other host has, if it lacks the last `unacknowledged_bytes`.
    pub fn take_receipts(&mut self, unacknowledged_bytes: u64) -> impl Iterator<Item = u32> {
        let arrived_bytes = self.written_bytes.saturating_sub(unacknowledged_bytes);
        let count = self.receipts.partition_point(|&(end, _)| end <= arrived_bytes);
        self.receipts.drain(..count).map(|(_, receipt)| receipt)
    }

    fn advance(&mut self, mut written: usize) {
        self.written_bytes += written as u64;
        while written > 0 {
            let fresh = || Some((self.urgent.pop_front().or_else(|| self.ordinary.pop_front())?, 0));
            let Some((waiting, done)) = self.begun.take().or_else(fresh) else { return };
            let left = waiting.frame.bytes() - done;
            if written < left {
                self.begun = Some((waiting, done + written));
                return;
            }
            written -= left;
            self.receipts.extend(waiting.receipt.map(|it| (self.written_bytes - written as u64, it)));
            if waiting.expendable {
                self.expendable_bytes -= waiting.frame.bytes();
            }
        }
    }
}

#[test]
fn a_frame_has_its_receipt_only_when_its_last_byte_is_acknowledged() {
    let (mut queue, length) = (Queue::default(), HEADER_BYTES + 40);
    for receipt in [Some(5), None, Some(7)] {
        let frame = Frame::new([0; HEADER_BYTES], vec![0; 40].into());
        queue.push(frame, Urgency { urgent: false, expendable: false, receipt });
    }
    [length / 2, 2 * length, length / 2].into_iter().for_each(|written| queue.advance(written));
    let receipts =
        [2 * length + 1, 2 * length, 1, 0].map(|it| Vec::from_iter(queue.take_receipts(it as u64)));
    assert_eq!(receipts, [vec![], vec![5], vec![], vec![7]]);
}
