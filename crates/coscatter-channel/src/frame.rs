//! The unit that travels over a link: a fixed header and a payload, each with its own checksum.

use super::clock::Wait;
use bytes::{Buf, BufMut, Bytes};
use coscatter_base::codec::checksum;
use coscatter_base::{Incarnation, Malformed, Rank};
use std::ops::Range;
use std::time::Duration;

/// The size of every frame's header.
pub const HEADER_BYTES: usize = 60;
const PAYLOAD_SUM: Range<usize> = HEADER_BYTES - 8..HEADER_BYTES - 4;
pub(super) const MAX_PAYLOAD_BYTES: usize = 16 << 20;
/// The units and the bits of mantissa with which one byte holds a wait of up to a minute, and any link's bytes a second.
const WAIT_US: Minifloat = Minifloat { unit: 128, bits: 4 };
const RATE: Minifloat = Minifloat { unit: 256, bits: 3 };

struct Minifloat {
    unit: u64,
    bits: u32,
}

impl Minifloat {
    fn pack(&self, value: u64) -> u8 {
        let units = value / self.unit;
        let shift = (units | 1).ilog2().saturating_sub(self.bits);
        u8::try_from((u64::from(shift) << self.bits) + (units >> shift)).unwrap_or(u8::MAX)
    }

    fn unpack(&self, byte: u8) -> u64 {
        let shift = (byte >> self.bits).saturating_sub(1);
        (u64::from(byte - (shift << self.bits)) << shift) * self.unit
    }
}

/// A frame as a link sees it: bytes to be written one after the other.
#[derive(Clone, Debug)]
pub struct Frame {
    /// The header.
    pub header: [u8; HEADER_BYTES],
    /// The payload.
    pub payload: Bytes,
    sum: Sum,
}

/// Stands for the checksum of a payload that its link is to compute, on whichever thread writes it.
pub(super) const SUM_TO_COME: u32 = 0;

/// What is known of the payload's checksum in the header.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Sum {
    ToCome,
    Unchecked,
    Checked,
}

/// How a link should queue a frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Urgency {
    /// It overtakes the frames that are not urgent. Otherwise a link keeps the order.
    pub urgent: bool,
    /// No channel accounts for its memory, so the link drops it if too many such are waiting.
    pub expendable: bool,
    /// The link should report this number once the other host has the whole frame.
    pub receipt: Option<u32>,
}

impl Frame {
    /// One that has come over a link, and may be damaged.
    pub fn new(header: [u8; HEADER_BYTES], payload: Bytes) -> Frame {
        Frame { header, payload, sum: Sum::Unchecked }
    }

    /// Completes its header. This must come before it is written.
    pub fn seal(&mut self) {
        if self.sum == Sum::ToCome {
            self.header[PAYLOAD_SUM].copy_from_slice(&checksum(&self.payload).to_le_bytes());
            self.seal_header();
            self.sum = Sum::Unchecked;
        }
    }

    fn seal_header(&mut self) {
        let (fields, sum) = self.header.split_at_mut(HEADER_BYTES - 4);
        sum.copy_from_slice(&checksum(fields).to_le_bytes());
    }

    fn has_its_payload(&self) -> bool {
        self.sum != Sum::Unchecked || self.header[PAYLOAD_SUM] == checksum(&self.payload).to_le_bytes()
    }

    /// The same frame, whose channel need not read the payload again if that is intact. It must not be changed afterwards.
    pub fn checked(self) -> Frame {
        Frame { sum: if self.has_its_payload() { Sum::Checked } else { self.sum }, ..self }
    }

    /// The length of the payload that follows `header`. After an error the link must be closed.
    pub fn payload_bytes(header: &[u8; HEADER_BYTES]) -> Result<usize, Malformed> {
        let (fields, mut sum) = header.split_at(HEADER_BYTES - 4);
        if checksum(fields) != sum.get_u32_le() {
            return Err(Malformed("damaged frame header"));
        }
        let length = (&header[..]).get_u32_le() as usize;
        if length <= MAX_PAYLOAD_BYTES { Ok(length) } else { Err(Malformed("frame too long")) }
    }

    /// The frame's size on a link.
    pub fn bytes(&self) -> usize {
        HEADER_BYTES + self.payload.len()
    }
}

/// What a frame is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Kind {
    /// A numbered message of the control lane.
    Control,
    /// A numbered message of the bulk lane.
    Bulk,
    /// Only the acknowledgements that every header carries.
    Ack,
    /// Asks for an echo. It follows all that was sent before it, so the echo shows what was lost.
    Probe,
    /// Brings a probe's payload back, by the same way.
    Echo,
}

/// How a frame gets from one end of a channel to the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Way {
    /// Along the receiver's rail.
    Usual,
    /// Along the rail of this rank of a third host, and through it.
    Detour(Rank),
    /// With no relay at all, but a link of its own, off the rails.
    Straight,
}

impl Way {
    fn code(self) -> u32 {
        match self {
            Way::Usual => u32::MAX,
            Way::Straight => u32::MAX - 1,
            Way::Detour(pivot) => pivot.0,
        }
    }

    pub fn of(code: u32) -> Way {
        [Way::Usual, Way::Straight]
            .into_iter()
            .find(|way| way.code() == code)
            .unwrap_or(Way::Detour(Rank(code)))
    }

    pub fn is_detour(self) -> bool {
        matches!(self, Way::Detour(_))
    }
}

/// The fields of a header.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Header {
    pub kind: Kind,
    /// How many ranks have relayed the frame.
    pub hops: u8,
    /// The sender's window is filling, so the acknowledgement should not wait.
    pub eager: bool,
    /// An answer is expected, so it should wait for that.
    pub is_unhurried: bool,
    /// The message goes on in the next frame of its lane.
    pub has_more: bool,
    /// That of the last bulk which it acknowledges.
    pub wait: Wait,
    /// The bytes a second that have lately come to the sender from other hosts, and whether all have met a queue.
    pub inflow_per_s: u64,
    pub is_crowded: bool,
    /// When it was sent, by the job's clock.
    pub clock_us: u32,
    pub from: (Rank, Incarnation),
    pub to: (Rank, Incarnation),
    pub way: Way,
    pub number: u32,
    /// For each lane, the number of the next frame that the sender expects.
    pub acks: [u32; 2],
    pub payload_sum: u32,
}

impl Header {
    pub fn frame(&self, payload: Bytes) -> Frame {
        let mut header = [0; HEADER_BYTES];
        let mut out = &mut header[..];
        out.put_u32_le(payload.len() as u32);
        let flags = u8::from(self.is_unhurried) << 7
            | (self.hops & 7) << 4
            | u8::from(self.is_crowded) << 3
            | u8::from(self.wait.is_vague) << 2
            | u8::from(self.eager) << 1
            | u8::from(self.has_more);
        let wait = WAIT_US.pack(self.wait.least.as_micros() as u64);
        out.put_slice(&[self.kind as u8, RATE.pack(self.inflow_per_s), wait, flags]);
        for (rank, incarnation) in [self.from, self.to] {
            out.put_u32_le(rank.0);
            out.put_u64_le(incarnation.0);
        }
        for field in
            [self.way.code(), self.number, self.acks[0], self.acks[1], self.clock_us, self.payload_sum]
        {
            out.put_u32_le(field);
        }
        let sum = if self.payload_sum == SUM_TO_COME { Sum::ToCome } else { Sum::Unchecked };
        let mut frame = Frame { header, payload, sum };
        frame.seal_header();
        frame
    }

    /// The header of a frame whose every byte is intact.
    pub fn of(frame: &Frame) -> Result<Header, Malformed> {
        let length = Frame::payload_bytes(&frame.header)?;
        let kinds = [Kind::Control, Kind::Bulk, Kind::Ack, Kind::Probe, Kind::Echo];
        let mut rest = &frame.header[8..];
        let header = Header {
            kind: *kinds.get(usize::from(frame.header[4])).ok_or(Malformed("unknown kind of frame"))?,
            inflow_per_s: RATE.unpack(frame.header[5]),
            wait: Wait {
                least: Duration::from_micros(WAIT_US.unpack(frame.header[6])),
                is_vague: frame.header[7] & 4 != 0,
            },
            is_crowded: frame.header[7] & 8 != 0,
            hops: frame.header[7] >> 4 & 7,
            is_unhurried: frame.header[7] & 128 != 0,
            has_more: frame.header[7] & 1 != 0,
            eager: frame.header[7] & 2 != 0,
            from: (Rank(rest.get_u32_le()), Incarnation(rest.get_u64_le())),
            to: (Rank(rest.get_u32_le()), Incarnation(rest.get_u64_le())),
            way: Way::of(rest.get_u32_le()),
            number: rest.get_u32_le(),
            acks: [rest.get_u32_le(), rest.get_u32_le()],
            clock_us: rest.get_u32_le(),
            payload_sum: rest.get_u32_le(),
        };
        let intact = length == frame.payload.len() && frame.has_its_payload();
        if intact { Ok(header) } else { Err(Malformed("damaged frame")) }
    }
}

#[test]
fn frames_match_the_wires_digest() {
    let mut samples = coscatter_pins::Samples::default();
    for kind in [Kind::Control, Kind::Bulk, Kind::Ack, Kind::Probe, Kind::Echo] {
        for way in [Way::Usual, Way::Straight, Way::Detour(Rank(9))] {
            let (from, to) = ((Rank(2), Incarnation(3)), (Rank(4), Incarnation(5)));
            let header = Header {
                kind,
                hops: 1,
                eager: true,
                is_unhurried: true,
                has_more: true,
                wait: Wait { least: Duration::from_millis(44), is_vague: true },
                inflow_per_s: 3_000_000,
                is_crowded: true,
                clock_us: 12,
                from,
                to,
                way,
                number: 6,
                acks: [7, 8],
                payload_sum: 10,
            };
            samples.bytes.extend(header.frame(Bytes::from_static(b"payload")).header);
        }
    }
    samples.check("frames");
}
