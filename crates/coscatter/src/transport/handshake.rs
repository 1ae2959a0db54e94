//! How both ends of a connection prove that they know the job's key.
//!
//! | from | message | shows that |
//! |---|---|---|
//! | dialler | `Link`, `Post`, `Ask` or `Offer` | somebody once knew the key: enough to outrank idle strangers |
//! | acceptor | `Challenge` | the acceptor knows it now, and who it is |
//! | dialler | `Proof` | the dialler knows it now |
//! | acceptor | `Welcome`, `Crossed` or `Unwelcome` | whether there is a link (a post gets no verdict) |
//! | acceptor | `Answer`, after an `Ask` or an `Offer` | the length of the overview or the reply that follows |
//!
//! All messages have one size. Each holds a fresh nonce, and a tag over itself and the tag before it. So
//! a tag covers all that was said, and fits no other connection, and no other place in this one.
//!
//! Anybody can take a seed's port and pass its handshakes on. So a post or an answer, the *body*, is XORed with
//! keyed BLAKE3 output and followed by a tag, both made from the handshake's last tag. A message comes between any two bodies.

use super::context::Identity;
use super::socket::{Socket, if_ready};
use crate::bootstrap::key::Key;
use bytes::{Buf, BufMut};
use coscatter_base::codec::checksum;
use coscatter_base::{Incarnation, Rank};
use coscatter_core::wire;
use std::io::{self, IoSlice};
use std::os::fd::{BorrowedFd, OwnedFd};
use std::time::Duration;

/// Long, because thousands of ranks may share a few cores while a job starts.
pub(super) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
pub(super) const MESSAGE_BYTES: usize = BODY_BYTES + blake3::OUT_LEN + 4;
const BODY_BYTES: usize = 60;
const NONCE_BYTES: usize = 20;
const MAGIC: &[u8; 10] = &[b'c', b'o', b's', b'c', b'a', b't', b't', b'e', b'r', wire::VERSION];
/// A body is encrypted in pieces as it is sent, since many posts in flight may share one long message.
const PIECE_BYTES: usize = 16 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Word {
    /// A hello that asks for a link.
    Link,
    /// A hello that announces a post.
    Post,
    Challenge,
    Proof,
    Welcome,
    /// The acceptor is dialling too, and its dial wins.
    Crossed,
    /// The dialler has been superseded, or wanted somebody else.
    Unwelcome,
    /// A hello from outside the job, which asks what the rank is doing.
    Ask,
    Answer,
    /// A hello from a spare machine, which announces its offer.
    Offer,
}

const WORDS: [Word; 10] = [
    Word::Link,
    Word::Post,
    Word::Challenge,
    Word::Proof,
    Word::Welcome,
    Word::Crossed,
    Word::Unwelcome,
    Word::Ask,
    Word::Answer,
    Word::Offer,
];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Message {
    pub word: Word,
    pub from: Identity,
    /// Whom a `Link` expects to find.
    pub to: Identity,
    /// The length of a `Post`, an `Offer` or an `Answer`, or the largest ring that a `Link` can afford.
    pub bytes: u32,
}

impl Message {
    pub fn of(word: Word) -> Message {
        Message { word, from: Identity::default(), to: Identity::default(), bytes: 0 }
    }
}

/// Why a handshake ended early.
#[derive(Debug)]
pub(super) enum Failure {
    /// The connection broke, timed out or carried nonsense. That says nothing about who is there.
    Broken(io::Error),
    /// An undamaged message was made with another key or version, or for another connection.
    Foreign,
    /// Another rank or incarnation answered.
    SomebodyElse,
}

impl From<io::Error> for Failure {
    fn from(error: io::Error) -> Failure {
        Failure::Broken(error)
    }
}

impl From<io::ErrorKind> for Failure {
    fn from(kind: io::ErrorKind) -> Failure {
        Failure::Broken(kind.into())
    }
}

/// One end of a handshake.
pub(super) struct Handshake {
    pub socket: Socket,
    /// On a local socket: the pool that came with a `Proof`, or the pool and the rings that came with a `Welcome`.
    pub files: Vec<OwnedFd>,
    last_tag: blake3::Hash,
    heard: [u8; MESSAGE_BYTES],
    heard_bytes: usize,
}

impl Handshake {
    pub fn new(socket: Socket) -> Handshake {
        let last_tag = [0; blake3::OUT_LEN].into();
        Handshake { socket, files: Vec::new(), last_tag, heard: [0; MESSAGE_BYTES], heard_bytes: 0 }
    }

    /// Stands for all that has been said so far.
    pub fn last_tag(&self) -> blake3::Hash {
        self.last_tag
    }

    /// A message always fits the buffer of a new socket, so this would block only while that connects.
    pub fn say(&mut self, key: &Key, message: &Message, files: &[BorrowedFd<'_>]) -> io::Result<()> {
        let mut nonce = [0; NONCE_BYTES];
        getrandom::fill(&mut nonce).map_err(|_| io::Error::other("no random bits"))?;
        let (bytes, tag) = seal(key, &self.last_tag, message, &nonce);
        if self.socket.send(&[IoSlice::new(&bytes)], files)? < MESSAGE_BYTES {
            return Err(io::ErrorKind::WriteZero.into());
        }
        self.last_tag = tag;
        Ok(())
    }

    /// The next message, once it is whole. It must be one of `expected`. Nothing behind it is read.
    pub fn hear(&mut self, key: &Key, expected: &[Word]) -> Result<Option<Message>, Failure> {
        while self.heard_bytes < MESSAGE_BYTES {
            let rest = &mut self.heard[self.heard_bytes..];
            let received = if expected.contains(&Word::Proof) || expected.contains(&Word::Welcome) {
                self.socket.receive_files(rest, &mut self.files)
            } else {
                self.socket.receive(rest)
            };
            let Some(count) = if_ready(received)? else { return Ok(None) };
            self.heard_bytes += count;
        }
        self.heard_bytes = 0;
        let (message, tag) = open(key, &self.last_tag, &self.heard)?;
        self.last_tag = tag;
        // After a damaged SYN the two kernels can differ on the window's scale. Bytes would then trickle for good, and never stand still.
        if matches!(message.word, Word::Link | Word::Challenge) && self.socket.has_tiny_window() {
            return Err(io::Error::other("a new connection's window is under one segment").into());
        }
        if expected.contains(&message.word) {
            Ok(Some(message))
        } else {
            Err(io::ErrorKind::InvalidData.into())
        }
    }

    /// Sends `body` and its tag, going on after the `sent` bytes of earlier calls. True once all is sent.
    pub fn send_body(&self, key: &Key, body: &[u8], sent: &mut usize) -> io::Result<bool> {
        while *sent < body.len() + blake3::OUT_LEN {
            let end = body.len().min(*sent + PIECE_BYTES);
            let mut piece = body[end.min(*sent)..end].to_vec();
            self.apply_cipher(key, &mut piece, *sent);
            if end == body.len() {
                piece.extend_from_slice(&self.body_tag(key, body).as_bytes()[sent.saturating_sub(end)..]);
            }
            let Some(count) = if_ready(self.socket.send(&[IoSlice::new(&piece)], &[]))? else {
                return Ok(false);
            };
            *sent += count;
        }
        Ok(true)
    }

    /// Adds what has come of a body of `length` to `body`. True once that is whole, decrypted and found genuine.
    pub fn hear_body(&self, key: &Key, length: usize, body: &mut Vec<u8>) -> io::Result<bool> {
        while let missing @ 1.. = length + blake3::OUT_LEN - body.len() {
            body.reserve_exact(missing);
            if if_ready(self.socket.append(body, missing))?.is_none() {
                return Ok(false);
            }
        }
        let claimed_tag = body.split_off(length);
        self.apply_cipher(key, body, 0);
        if self.body_tag(key, body) == *claimed_tag {
            Ok(true)
        } else {
            Err(io::ErrorKind::InvalidData.into())
        }
    }

    fn body_tag(&self, key: &Key, body: &[u8]) -> blake3::Hash {
        key.tag(&[b"body", self.last_tag.as_bytes(), body])
    }

    /// Encrypts or decrypts the `bytes` at `offset` in a body.
    fn apply_cipher(&self, key: &Key, bytes: &mut [u8], offset: usize) {
        let cipher_key = key.tag(&[b"cipher", self.last_tag.as_bytes()]);
        let mut stream = blake3::Hasher::new_keyed(cipher_key.as_bytes()).finalize_xof();
        stream.set_position(offset as u64);
        let mut pad = [0; 1024];
        for chunk in bytes.chunks_mut(pad.len()) {
            stream.fill(&mut pad[..chunk.len()]);
            chunk.iter_mut().zip(pad).for_each(|(byte, pad)| *byte ^= pad);
        }
    }

    /// Answers a foreign hello with an intact but empty message, so that its sender can say what is wrong.
    pub fn rebuff(self) {
        let mut bytes = [0; MESSAGE_BYTES];
        bytes[..MAGIC.len()].copy_from_slice(MAGIC);
        add_checksum(&mut bytes);
        let _ = self.socket.send(&[IoSlice::new(&bytes)], &[]);
    }
}

/// It covers the digests of the messages, so builds whose messages differ refuse each other even within a version.
fn tag_of(key: &Key, last_tag: &blake3::Hash, body: &[u8]) -> blake3::Hash {
    let [channel, control, data, core] = wire::DIGESTS.map(str::as_bytes);
    key.tag(&[b"handshake", channel, control, data, core, last_tag.as_bytes(), body])
}

fn add_checksum(bytes: &mut [u8; MESSAGE_BYTES]) {
    let (checked, sum) = bytes.split_at_mut(MESSAGE_BYTES - 4);
    sum.copy_from_slice(&checksum(checked).to_le_bytes());
}

fn seal(
    key: &Key,
    last_tag: &blake3::Hash,
    message: &Message,
    nonce: &[u8; NONCE_BYTES],
) -> ([u8; MESSAGE_BYTES], blake3::Hash) {
    let mut bytes = [0; MESSAGE_BYTES];
    let mut out = &mut bytes[..BODY_BYTES];
    out.put_slice(MAGIC);
    out.put_u16_le(message.word as u16);
    for (rank, incarnation) in [message.from, message.to] {
        out.put_u32_le(rank.0);
        out.put_u64_le(incarnation.0);
    }
    out.put_u32_le(message.bytes);
    out.put_slice(nonce);
    let tag = tag_of(key, last_tag, &bytes[..BODY_BYTES]);
    bytes[BODY_BYTES..][..blake3::OUT_LEN].copy_from_slice(tag.as_bytes());
    add_checksum(&mut bytes);
    (bytes, tag)
}

fn open(
    key: &Key,
    last_tag: &blake3::Hash,
    bytes: &[u8; MESSAGE_BYTES],
) -> Result<(Message, blake3::Hash), Failure> {
    // The checksum tells damage from another key. Taken for another job, damage would make a live rank seem gone.
    let (checked, mut sum) = bytes.split_at(MESSAGE_BYTES - 4);
    if checksum(checked) != sum.get_u32_le() {
        return Err(io::ErrorKind::InvalidData.into());
    }
    let (body, claimed_tag) = checked.split_at(BODY_BYTES);
    let tag = tag_of(key, last_tag, body);
    // A `Hash` compares in constant time.
    let mut rest = body.strip_prefix(MAGIC).filter(|_| tag == *claimed_tag).ok_or(Failure::Foreign)?;
    let message = Message {
        word: *WORDS.get(usize::from(rest.get_u16_le())).ok_or(Failure::Foreign)?,
        from: (Rank(rest.get_u32_le()), Incarnation(rest.get_u64_le())),
        to: (Rank(rest.get_u32_le()), Incarnation(rest.get_u64_le())),
        bytes: rest.get_u32_le(),
    };
    Ok((message, tag))
}

#[cfg(test)]
mod tests {
    use super::*;
    use coscatter_base::mix;

    const HELLO: Message = Message {
        word: Word::Link,
        from: (Rank(1), Incarnation(2)),
        to: (Rank(3), Incarnation(u64::MAX)),
        bytes: 5,
    };

    #[test]
    fn a_message_opens_only_with_its_key_and_in_its_place() {
        let (key, place, elsewhere) = (Key::random(), blake3::hash(b"here"), blake3::hash(b"there"));
        for word in WORDS {
            let message = Message { word, ..HELLO };
            let (bytes, tag) = seal(&key, &place, &message, &[7; NONCE_BYTES]);
            assert_eq!(open(&key, &place, &bytes).unwrap(), (message, tag));
            assert!(matches!(open(&Key::random(), &place, &bytes), Err(Failure::Foreign)));
            assert!(matches!(open(&key, &elsewhere, &bytes), Err(Failure::Foreign)));
            assert!(matches!(open(&key, &tag, &bytes), Err(Failure::Foreign)), "reflected");
        }
    }

    #[test]
    fn the_handshake_is_that_of_the_wires_version() {
        let (key, place) = (Key::from_secret(b"sample"), blake3::hash(b"here"));
        let body =
            |word| seal(&key, &place, &Message { word, ..HELLO }, &[7; NONCE_BYTES]).0[..BODY_BYTES].to_vec();
        let (ends, mut sent) = (Socket::pair(), Vec::with_capacity(100));
        Handshake::new(ends.0).send_body(&key, b"a post", &mut 0).unwrap();
        ends.1.append(&mut sent, 100).unwrap();
        let fields = WORDS.map(|word| body(word).split_off(MAGIC.len())).concat();
        assert_eq!(
            (&MAGIC[..9], checksum(&[fields, sent].concat())),
            (&b"coscatter"[..], 909_007_837),
            "the handshake has changed: raise `wire::VERSION` in coscatter-core, and put the new checksum here"
        );
    }

    #[test]
    fn any_flipped_bit_is_damage_and_with_a_mended_checksum_a_forgery() {
        let (key, place) = (Key::random(), blake3::hash(b"here"));
        for bit in 0..(MESSAGE_BYTES - 4) * 8 {
            let (mut bytes, _) = seal(&key, &place, &HELLO, &[7; NONCE_BYTES]);
            bytes[bit / 8] ^= 1 << (bit % 8);
            assert!(matches!(open(&key, &place, &bytes), Err(Failure::Broken(_))), "bit {bit}");
            add_checksum(&mut bytes);
            assert!(matches!(open(&key, &place, &bytes), Err(Failure::Foreign)), "bit {bit}");
        }
    }

    #[test]
    fn random_bodies_with_true_tags_open_only_if_their_magic_and_word_are_known() {
        let (key, place) = (Key::from_secret(b"fuzz"), blake3::hash(b"here"));
        for seed in 0..100_000 {
            let mut bytes: [u8; MESSAGE_BYTES] = std::array::from_fn(|at| mix(seed << 8 | at as u64) as u8);
            if seed % 2 == 0 {
                bytes[..MAGIC.len()].copy_from_slice(MAGIC);
                bytes[MAGIC.len() + 1] = 0;
            }
            let tag = tag_of(&key, &place, &bytes[..BODY_BYTES]);
            bytes[BODY_BYTES..][..blake3::OUT_LEN].copy_from_slice(tag.as_bytes());
            add_checksum(&mut bytes);
            let known = seed % 2 == 0 && usize::from(bytes[MAGIC.len()]) < WORDS.len();
            assert_eq!(open(&key, &place, &bytes).is_ok(), known, "seed {seed}");
        }
    }
}
