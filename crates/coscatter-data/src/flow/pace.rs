//! How far the aggregator runs ahead of the link, and whether it spends its core on saving bytes.

/// A slow link takes several times as long over so much as a core takes over a message. For a fast one, it outweighs the system call.
const LEAST_MEAN_BYTES: [usize; 2] = [4 << 10, 16 << 10];
/// The longest record on a slow link, where more urgent ones wait behind it, and on a fast one, where it should stay in the cache.
const MOST_MESSAGE_BYTES: [usize; 2] = [64 << 10, 128 << 10];
/// What may wait for a fast link, for each thread. More would leave the cache before it is sent.
const FAST_BACKLOG_BYTES: usize = 256 << 10;

/// What the aggregator should do with its next bucket.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Pace {
    /// The link takes bytes faster than a core can save them.
    Raw,
    /// It is backed up.
    Merge,
    Wait,
}

pub(crate) struct Link {
    pub is_fast: bool,
    /// As of the last poll.
    pub is_full: bool,
    pub threads: usize,
}

/// The entries that wait for the link.
pub(crate) struct Backlog {
    pub bytes: usize,
    pub limit_bytes: usize,
    /// Streams with a message that can leave, and those whose only message waits for more.
    pub ready: usize,
    pub short: usize,
}

impl Link {
    /// Whether the messages are, on average, long enough.
    pub fn is_worth_sending(&self, backlog: &Backlog) -> bool {
        backlog.bytes >= (backlog.ready + backlog.short) * LEAST_MEAN_BYTES[usize::from(self.is_fast)]
    }

    pub fn most_message_bytes(&self) -> usize {
        MOST_MESSAGE_BYTES[usize::from(self.is_fast)]
    }

    /// Whether to make more of a gather's answers. Those that wait can no longer be overtaken by more urgent ones.
    pub fn has_room_for_answers(&self, backlog: &Backlog) -> bool {
        let has_enough = match self.is_fast {
            true => backlog.bytes >= 4 * FAST_BACKLOG_BYTES,
            false => backlog.bytes >= 2 * self.most_message_bytes() && self.is_worth_sending(backlog),
        };
        !has_enough && backlog.bytes < backlog.limit_bytes
    }

    /// Several threads need several messages each, or waking them would cost more than they do.
    fn fast_backlog_bytes(&self) -> usize {
        FAST_BACKLOG_BYTES * (3 * self.threads - 2)
    }

    pub fn pace(&self, backlog: &Backlog) -> Pace {
        match self.is_fast {
            true if backlog.bytes < self.fast_backlog_bytes().min(backlog.limit_bytes) => Pace::Raw,
            // It is the receivers that are behind, and encoding would only give them more to do.
            true if !self.is_full && backlog.limit_bytes < usize::MAX / 2 => Pace::Wait,
            // A full outbox keeps a slow link busy while a pass ends, or while the cores are taken.
            _ => Pace::Merge,
        }
    }
}
