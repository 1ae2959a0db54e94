//! Damage to bytes: the kind that checksums catch, and the kind that a peer with the key can do.

use crate::agenda::Draw;
use bytes::Bytes;
use coscatter_base::codec::checksum;
use coscatter_channel::{Frame, HEADER_BYTES};
use fastrand::Rng;

/// Chooses the messages to forge. The first forgery often wrecks the job, so it must not always come early.
pub struct Forger {
    to_spare: u32,
    one_in: u32,
    /// Only messages that begin with this byte, which names a part of the node.
    topic: Option<u8>,
}

impl Forger {
    pub fn new(rng: &mut Rng, ranks: u32) -> Forger {
        let (most, topic) = (ranks * rng.pick(&[1, 10, 100]), (!rng.one_in(4)).then(|| rng.u8(..5)));
        Forger { to_spare: rng.u32(..most), one_in: rng.pick(&[2, 8, 40, 200]), topic }
    }

    pub fn wants(&mut self, rng: &mut Rng, message: &[u8]) -> bool {
        let is_on_topic = self.topic.is_none_or(|topic| message.first() == Some(&topic));
        self.to_spare = self.to_spare.saturating_sub(is_on_topic.into());
        is_on_topic && self.to_spare == 0 && rng.one_in(self.one_in)
    }
}

/// Flips one bit of a frame.
pub fn damage(rng: &mut Rng, frame: &mut Frame) {
    let (at, bit) = (rng.u32(..frame.bytes() as u32) as usize, 1 << rng.u32(..8));
    if at < HEADER_BYTES {
        frame.header[at] ^= bit;
    } else {
        let mut payload = frame.payload.to_vec();
        payload[at - HEADER_BYTES] ^= bit;
        frame.payload = payload.into();
    }
}

/// Changes a frame, and gives it good checksums.
pub fn forge(rng: &mut Rng, frame: &mut Frame) {
    if rng.one_in(6) {
        frame.header[rng.u32(4..HEADER_BYTES as u32) as usize] = number(rng)[0];
    } else {
        frame.payload = mutate(rng, &frame.payload);
    }
    // A header begins with the payload's length, and ends with the payload's checksum and its own.
    frame.header[..4].copy_from_slice(&(frame.payload.len() as u32).to_le_bytes());
    frame.header[HEADER_BYTES - 8..][..4].copy_from_slice(&checksum(&frame.payload).to_le_bytes());
    let sum = checksum(&frame.header[..HEADER_BYTES - 4]);
    frame.header[HEADER_BYTES - 4..].copy_from_slice(&sum.to_le_bytes());
}

/// Mostly a small change, which gets past the decoder to the code behind it.
pub fn mutate(rng: &mut Rng, bytes: &[u8]) -> Bytes {
    let mut bytes = bytes.to_vec();
    for _ in 0..rng.pick(&[1, 1, 1, 2, 4]) {
        let within = bytes.len().min(rng.pick(&[32, 64, 1 << 30]));
        let at = rng.u32(..=within as u32) as usize;
        match (rng.u32(..16), bytes.get_mut(at)) {
            (0, _) => bytes.truncate(at),
            (1, _) => bytes[at..].fill_with(|| rng.u8(..)),
            (2..6, Some(byte)) => *byte = byte.wrapping_add(rng.pick(&[1, 2, 255])),
            (6..8, Some(byte)) => *byte ^= 1 << rng.u32(..8),
            (_, Some(_)) => drop(bytes.splice(at..=at, number(rng))),
            (_, None) => bytes.extend(number(rng)),
        }
    }
    bytes.into()
}

/// A small number or the largest of some width, in the encoding of control messages.
fn number(rng: &mut Rng) -> Vec<u8> {
    match rng.u32(..8) {
        0 => vec![255, 255, 255, 255, 15],
        1 => vec![255, 255, 255, 255, 255, 255, 255, 255, 255, 1],
        2 => vec![rng.u8(128..), rng.u8(..128)],
        3 => vec![rng.u8(..128)],
        _ => vec![rng.u8(..8)],
    }
}

/// No spare offers itself to a hostile job, so those never send these messages.
#[test]
fn no_change_to_the_messages_of_a_takeover_causes_a_panic() {
    use crate::{FaultMix, Job, Nemesis, Options, Scenario, play};
    let topic = Some(coscatter_base::codec::encode(&coscatter_channel::Topic::Vacancies)[0]);
    let has_met_one = |&seed: &u64| {
        let options = Options { fault_mix: Some(FaultMix::Spares), ..Options::default() };
        let mut job = Job::new(Scenario::new(seed, &options), 0);
        let mut nemesis = Nemesis::new(&mut job);
        job.forger = Some(Forger { to_spare: 1, one_in: 2 << (seed % 3), topic });
        _ = play(&mut job, &mut nemesis);
        job.forger.is_some_and(|forger| forger.to_spare == 0)
    };
    assert!((0..24).filter(has_met_one).count() >= 8);
}
