//! The secret that the ranks of a job share.

use std::fmt;

/// The job's secret. Every connection proves that it knows it. Its `Debug` shows nothing.
#[derive(Clone)]
pub struct Key {
    bytes: [u8; 32],
    is_derived: bool,
}

impl Key {
    /// A key that nobody else has.
    ///
    /// # Panics
    /// If the operating system has no source of random bits.
    pub fn random() -> Key {
        Key::from_secret(Key::new_secret().as_bytes())
    }

    /// From any secret text or bytes. White space around them is ignored, so a file may end in a newline.
    pub fn from_secret(secret: &[u8]) -> Key {
        Key::from_bytes(blake3::derive_key("coscatter job key, version 1", secret.trim_ascii()))
    }

    /// A new random secret, as text for `COSCATTER_KEY` or a key file.
    ///
    /// # Panics
    /// If the operating system has no source of random bits.
    pub fn new_secret() -> String {
        let mut secret = [0; 32];
        getrandom::fill(&mut secret).expect("the operating system gives random bits");
        secret.iter().map(|byte| format!("{byte:02x}")).collect()
    }

    pub(crate) fn to_bytes(&self) -> [u8; 32] {
        self.bytes
    }

    pub(crate) fn from_bytes(bytes: [u8; 32]) -> Key {
        Key { bytes, is_derived: false }
    }

    /// A key that nobody chose: it comes from a launcher's name for the job, which another run may get too.
    pub(crate) fn derived(secret: &[u8]) -> Key {
        Key { is_derived: true, ..Key::from_secret(secret) }
    }

    pub(crate) fn is_derived(&self) -> bool {
        self.is_derived
    }

    /// A tag of `parts` that only a holder of the key can make. Tags compare in constant time.
    #[inline(never)] // The hasher takes 2 KiB of a stack that may be small.
    pub(crate) fn tag(&self, parts: &[&[u8]]) -> blake3::Hash {
        let mut hasher = blake3::Hasher::new_keyed(&self.bytes);
        for part in parts {
            hasher.update(&(part.len() as u32).to_le_bytes()).update(part);
        }
        hasher.finalize()
    }
}

impl fmt::Debug for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Key(..)")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_white_space_around_a_secret_is_ignored() {
        let tag = |secret: &[u8]| Key::from_secret(secret).tag(&[b"x"]);
        assert_eq!(tag(b"a b"), tag(b" a b\n"));
        assert_ne!(tag(b"a b"), tag(b"ab"));
    }

    #[test]
    fn random_keys_differ_and_are_never_shown() {
        assert_ne!(Key::random().tag(&[]), Key::random().tag(&[]));
        assert_eq!(format!("{:?}", Key::random()), "Key(..)");
    }

    #[test]
    fn a_tag_depends_on_where_its_parts_end() {
        let key = Key::random();
        assert_ne!(key.tag(&[b"ab", b"c"]), key.tag(&[b"a", b"bc"]));
    }
}
