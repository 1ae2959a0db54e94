//! Agrees on a secret in two allgathers, without sending it: the ring of Burmester and Desmedt, with X25519 and XOR.
//!
//! Each rank shows a public key, and so shares a secret with the rank before it and the rank after it. It then shows the
//! XOR of those two. Whoever knows one secret of the ring can now work out all, and the job's is the one after rank 0.
//! A listener learns none of them. Somebody who can alter the messages is not kept out.

use crate::error::{Error, Result};
use x25519_dalek::{X25519_BASEPOINT_BYTES, x25519};

pub(super) type Bits = [u8; 32];

pub(super) struct Agreement {
    rank: usize,
    private: Bits,
}

impl Agreement {
    pub fn new(rank: usize) -> Result<Agreement> {
        let mut private = Bits::default();
        getrandom::fill(&mut private).map_err(|error| Error::from_io("drawing random bits", error))?;
        Ok(Agreement { rank, private })
    }

    /// For the first allgather.
    pub fn public_key(&self) -> Bits {
        x25519(self.private, X25519_BASEPOINT_BYTES)
    }

    /// For the second.
    pub fn difference(&self, public_keys: &[Bits]) -> Bits {
        let before = (self.rank + public_keys.len() - 1) % public_keys.len();
        xor(self.shared(&public_keys[before], before), &self.shared_with_next(public_keys))
    }

    pub fn secret(&self, public_keys: &[Bits], differences: &[Bits]) -> Bits {
        differences[1..=self.rank].iter().fold(self.shared_with_next(public_keys), xor)
    }

    fn shared_with_next(&self, public_keys: &[Bits]) -> Bits {
        self.shared(&public_keys[(self.rank + 1) % public_keys.len()], self.rank)
    }

    /// The secret between rank `first` and the next, one of which is this rank. The other has `public_key`.
    fn shared(&self, public_key: &Bits, first: usize) -> Bits {
        let material = [&x25519(self.private, *public_key)[..], &(first as u64).to_le_bytes()].concat();
        blake3::derive_key("coscatter introduction, version 1", &material)
    }
}

fn xor(one: Bits, other: &Bits) -> Bits {
    std::array::from_fn(|at| one[at] ^ other[at])
}
