//! A finished stretch of a block, as it travels from merger to owner and partner, and lies on their disks.

use super::run::Run;
use coscatter_base::codec::{decode_prefix, encode};
use coscatter_base::{Malformed, Type};
use serde::{Deserialize, Serialize};

/// Where a piece lies. Its bytes go on with a run of the values that were written; the rest hold the fill.
///
/// Before a run that has places come an empty run, a length, and that many bytes with a run of the gaps between them.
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
        if !run.places.is_empty() {
            let words =
                run.places.iter().scan(0, |last, &at| Some(at - std::mem::replace(last, at))).collect();
            let gaps = encoded(&Run { slots: run.slots.clone(), words, ..Run::default() });
            out.extend([&encoded(&Run::default())[..], &encode(&gaps.len()), &gaps].concat());
        }
        run.encode(ty, out);
    }

    /// Where the piece in `bytes` lies.
    pub fn peek(bytes: &[u8]) -> Result<Piece, Malformed> {
        Ok(decode_prefix(bytes)?.0)
    }

    /// The piece in `bytes`, with its values put into `run`.
    pub fn decode(ty: Type, bytes: &[u8], run: &mut Run) -> Result<Piece, Malformed> {
        let (piece, values) = decode_prefix(bytes)?;
        let Some(rest) = values.strip_prefix(&encoded(&Run::default())[..]).filter(|rest| !rest.is_empty())
        else {
            return run.decode(ty, values).map(|()| piece);
        };
        let (length, rest) = decode_prefix(rest)?;
        let (gaps, values) =
            rest.split_at_checked(length).ok_or(Malformed("a piece ends among its places"))?;
        run.decode(Type::U64, gaps)?;
        let mut places = std::mem::take(&mut run.words);
        (1..places.len()).for_each(|at| places[at] = places[at].wrapping_add(places[at - 1]));
        run.decode(ty, values)?;
        run.places = places;
        Ok(piece)
    }
}

fn encoded(run: &Run) -> Vec<u8> {
    let mut bytes = Vec::new();
    run.encode(Type::U64, &mut bytes);
    bytes
}
