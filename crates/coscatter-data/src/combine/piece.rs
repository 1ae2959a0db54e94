//! A finished stretch of a block, as it travels from merger to owner and partner, and lies on their disks.

use super::run::Run;
use coscatter_base::codec::{decode_prefix, encode};
use coscatter_base::{Malformed, Type};
use serde::{Deserialize, Serialize};

/// Where a piece lies. Its bytes go on with a run of the values that were written; the rest hold the fill.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Piece {
    /// The position of its first value in the block.
    pub offset: u64,
    /// Its number of values.
    pub width: u64,
}

impl Piece {
    /// Appends the piece with the values of `run`.
    pub fn encode(&self, ty: Type, run: &Run, out: &mut Vec<u8>) {
        out.extend(encode(self));
        run.encode(ty, out);
    }

    /// Where the piece in `bytes` lies.
    pub fn peek(bytes: &[u8]) -> Result<Piece, Malformed> {
        Ok(decode_prefix(bytes)?.0)
    }

    /// The piece in `bytes`, with its values put into `run`.
    pub fn decode(ty: Type, bytes: &[u8], run: &mut Run) -> Result<Piece, Malformed> {
        let (piece, values) = decode_prefix(bytes)?;
        run.decode(ty, values).map(|()| piece)
    }
}
