//! Whom a post is for. A dead process's port may pass to a rank of another job that has the same key.
//!
//! Only their seeds tell such jobs apart. So a process learns of another job's ranks neither by a post to their dead
//! rank, nor by one to their seed.

use super::*;
use crate::model::codec::{decode, encode};

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Addressee {
    Process(Incarnation),
    /// Whoever holds the seed that has this port.
    Seed(u16),
}

impl Directory {
    pub(super) fn post(&mut self, to: &Card, post: &Post) {
        self.out.push_back((to.address, encode(&(post, Addressee::Process(to.incarnation))).into()));
    }

    pub(super) fn post_to_seeds(&mut self, post: &Post) {
        let sealed = |seed: &SocketAddr| (*seed, encode(&(post, Addressee::Seed(seed.port()))).into());
        self.out.extend(self.seeds.iter().map(sealed));
    }

    /// Gives nothing for a post that is malformed, or meant for somebody else.
    pub(super) fn open(&self, bytes: &[u8]) -> Option<Post> {
        let (post, addressee) = decode(bytes).ok()?;
        let is_mine = match addressee {
            Addressee::Process(name) => self.own.has_been_called(name),
            // A seed may be forwarded from another port, so an unknown one proves nothing.
            Addressee::Seed(port) => {
                port != self.card().address.port() || self.seeds.iter().any(|seed| seed.port() == port)
            }
        };
        is_mine.then_some(post)
    }
}
