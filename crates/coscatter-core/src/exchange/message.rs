//! The messages of an exchange. Each is a [`Message`] followed by its data.

use crate::model::codec::decode_prefix;
use crate::model::{Malformed, Rank};
use bytes::{Buf, Bytes};
use serde::{Deserialize, Serialize};

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Message {
    /// Source to speaker, first of all: the turns for which it has entries, in order, and the credit it uses.
    Manifest { turns: Vec<u32>, credit: u32 },
    /// Source to speaker: [`Segment`]s follow.
    Batch,
    /// Speaker to source: this many bytes of batches have been merged.
    BatchCredit(u32),
    /// Speaker to the merger in this seat, or to its gate: entries follow, perhaps none.
    Parcel { seat: u32, slip: Slip },
    /// Merger or gate to speaker: this many bytes of parcels have been merged, or passed on.
    ParcelCredit(u32),
    /// Gate to merger: a parcel from this host follows.
    Passed { host: u32, slip: Slip },
    /// Merger to gate: this many bytes have been merged, and the sweeps before `horizon` are open or finished.
    GateCredit { bytes: u32, horizon: u32 },
    /// Merger to this owner, and to its partner: a finished piece of its block follows.
    Piece(Rank),
}

/// What a merger must know of a parcel.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Slip {
    pub sweep: u32,
    /// The first sweep for which more will come from its host, or the number of sweeps if no more will.
    pub next: u32,
    pub form: Form,
}

/// How the entries of a parcel are written.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) enum Form {
    /// Merged, sorted and encoded: the fewest bytes.
    Run,
    /// As they were staged: the least work.
    Packed,
}

/// Packed entries for one lot.
pub(super) struct Segment {
    pub turn: u32,
    /// The source has no more for this lot.
    pub last: bool,
    pub packed: Bytes,
}

impl Segment {
    pub const HEADER_BYTES: usize = 8;

    /// Has `entries` append the entries and say whether they are the last. Gives their bytes.
    pub fn write<E>(
        out: &mut Vec<u8>,
        turn: u32,
        entries: impl FnOnce(&mut Vec<u8>) -> Result<bool, E>,
    ) -> Result<usize, E> {
        out.extend(u64::from(turn).to_le_bytes());
        let start = out.len();
        let (last, bytes) = (entries(out)?, out.len() - start);
        out[start - 4..start].copy_from_slice(&((bytes as u32) << 1 | u32::from(last)).to_le_bytes());
        Ok(bytes)
    }

    /// Takes the first segment off a batch.
    pub fn read(batch: &mut Bytes) -> Result<Segment, Malformed> {
        let short = Malformed("a batch ends inside a segment");
        let (turn, length) =
            (batch.try_get_u32_le().map_err(|_| short)?, batch.try_get_u32_le().map_err(|_| short)?);
        if length as usize >> 1 > batch.len() {
            return Err(short);
        }
        Ok(Segment { turn, last: length & 1 == 1, packed: batch.split_to(length as usize >> 1) })
    }
}

impl Message {
    pub fn read(bytes: &Bytes) -> Result<(Message, Bytes), Malformed> {
        let (message, data) = decode_prefix(bytes)?;
        Ok((message, bytes.slice(bytes.len() - data.len()..)))
    }
}
