//! Whom a post is for. A dead process's port may pass to a rank of another job that has the same key.
//!
//! A process learns of another job's ranks neither by a post to their dead
//! rank, nor by one to their seed.

use super::*;
use coscatter_base::WorldId;
use coscatter_base::codec::{append, decode, decode_prefix, encode};

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Addressee {
    Process(Incarnation),
    /// Whoever holds the seed that has this port.
    Seed(u16),
}

impl Directory {
    pub(super) fn post(&mut self, to: &MemberInfo, post: &Announcement) {
        self.out.push_back((to.address, self.seal(post, Addressee::Process(to.incarnation))));
    }

    pub(super) fn post_to_seeds(&mut self, post: &Announcement) {
        self.post_to_named_seeds(post);
        // A contact's port is its own, and the world id tells if that has passed to another job.
        let sealed = |&to| (to, self.seal(post, Addressee::Seed(0)));
        self.out.extend(Vec::from_iter(self.contacts.iter().map(sealed)));
    }

    pub(super) fn post_to_named_seeds(&mut self, post: &Announcement) {
        let sealed = |&to: &SocketAddr| (to, self.seal(post, Addressee::Seed(to.port())));
        self.out.extend(Vec::from_iter(self.seeds.iter().map(sealed)));
    }

    /// The sender's world comes last, unless its key is that world's alone.
    fn seal(&self, post: &Announcement, addressee: Addressee) -> Bytes {
        let mut bytes = encode(&(post, addressee));
        if self.world.id != WorldId::default() {
            append(&self.world.id, &mut bytes);
        }
        bytes.into()
    }

    /// Gives nothing for a post that is malformed, or meant for somebody else or for another world.
    pub(super) fn open(&mut self, now: Time, bytes: &[u8]) -> Option<Announcement> {
        let ((post, addressee), rest) = decode_prefix(bytes).ok()?;
        let id = if rest.is_empty() { WorldId::default() } else { decode(rest).ok()? };
        let is_mine = match addressee {
            Addressee::Process(name) => self.own.has_been_called(name),
            // A seed may be forwarded from another port, so an unknown one proves nothing.
            Addressee::Seed(port) => {
                port != self.member_info().address.port() || self.seeds.iter().any(|seed| seed.port() == port)
            }
        };
        (is_mine && self.admits(now, &post, id)).then_some(post)
    }
}
