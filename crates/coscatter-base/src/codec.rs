//! How control messages and saved state become bytes.

use serde::Serialize;
use serde::de::DeserializeOwned;

/// Bytes from a peer or a disk that make no sense. The text says which check they failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed data: {0}")]
pub struct Malformed(pub &'static str);

/// The bytes of a value.
pub fn encode<T: Serialize>(value: &T) -> Vec<u8> {
    // Most messages fit, and so take one allocation.
    postcard::to_extend(value, Vec::with_capacity(120))
        .expect("our types serialise into a vector without failing")
}

/// Appends the bytes of a value.
pub fn append<T: Serialize>(value: &T, out: &mut impl std::io::Write) {
    postcard::to_io(value, out).expect("our types serialise into a vector without failing");
}

/// The value at the start of `bytes`, and what follows it.
pub fn decode_prefix<T: DeserializeOwned>(bytes: &[u8]) -> Result<(T, &[u8]), Malformed> {
    postcard::take_from_bytes(bytes).map_err(|_| Malformed("not a message"))
}

/// The value that is the whole of `bytes`.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Malformed> {
    match decode_prefix(bytes)? {
        (value, []) => Ok(value),
        _ => Err(Malformed("bytes after the message")),
    }
}

/// CRC-32C, the checksum of frames and files.
pub fn checksum(bytes: &[u8]) -> u32 {
    crc_fast::crc32_iscsi(bytes)
}
