//! The reader's side of shared pages: the entries that the sources of this host have lent to this rank.
//!
//! A source keeps lent entries unchanged while the round can commit. A dead or restarted one may leave anything in
//! them, so only their bounds matter to safety, and those are checked against a mapping that we keep alive.

use super::context::Context;
use super::message::{Extent, Handoff, Message, Span, list};
use super::outbox::Outbox;
use super::views::Views;
use crate::combine::Entry;
use crate::model::{Malformed, Region};
use bytes::Bytes;
use std::sync::Arc;

/// Some entries of one bucket.
pub(super) enum Entries {
    /// In the pool of the source in this seat.
    Lent(u32, Extent),
    Copied(Bytes),
}

impl Entries {
    pub fn copied(bytes: Bytes) -> Result<Entries, Malformed> {
        let is_whole = bytes.len().is_multiple_of(size_of::<Entry>());
        is_whole.then_some(Entries::Copied(bytes)).ok_or(Malformed("entries end in the middle of one"))
    }

    pub fn len(&self) -> usize {
        match self {
            Entries::Lent(_, extent) => extent.len as usize,
            Entries::Copied(bytes) => bytes.len() / size_of::<Entry>(),
        }
    }
}

#[derive(Default)]
struct Lender {
    pool: Option<Arc<Region>>,
    /// It has handed over all of the sweeps before this. None until its first lot has come.
    until: Option<u32>,
    /// Its last lot has begun to come, so it has no more use for its pages.
    has_read_all: bool,
    read: Vec<Extent>,
}

pub(super) struct Loans {
    /// By seat.
    lenders: Vec<Lender>,
    /// The least of their `until`.
    until: Option<u32>,
    sweeps: u32,
    has_returns: bool,
    own_seat: usize,
    views: Views,
}

impl Loans {
    pub fn new(context: &Context) -> Loans {
        let lenders = context.neighbours().iter().map(|_| Lender::default()).collect();
        let (own_seat, views) = (context.topology().seat(context.me()), Views::default());
        Loans { lenders, until: None, sweeps: context.sweeps(), has_returns: false, own_seat, views }
    }

    /// Checks a handoff from the source in `seat`, and gives `each` the position and the entries of each span.
    pub fn accept(
        &mut self,
        (seat, pool): (usize, Option<Arc<Region>>),
        (handoff, bytes): (Handoff, Bytes),
        mut each: impl FnMut(u64, Entries) -> Result<(), Malformed>,
    ) -> Result<(), Malformed> {
        let (seats, lender) = (self.lenders.len(), &mut self.lenders[seat]);
        if !(lender.until.unwrap_or(0)..=self.sweeps).contains(&handoff.until)
            || lender.until == Some(self.sweeps)
        {
            return Err(Malformed("sweeps out of order"));
        }
        lender.pool = lender.pool.take().or(pool);
        let room = lender.pool.as_ref().map_or(0, |pool| pool.bytes() / size_of::<Entry>());
        lender.has_read_all = handoff.until == self.sweeps;
        for Span { position, extent } in list(&bytes)? {
            if extent.len == 0 || extent.start as usize + extent.len as usize > room {
                return Err(Malformed("a span lies outside its pool"));
            }
            if let Some(pool) = lender.pool.as_ref().filter(|_| seat != self.own_seat) {
                self.views.add((seat, seats), pool, extent);
            }
            each(position, Entries::Lent(seat as u32, extent))?;
        }
        if handoff.is_last {
            lender.until = Some(handoff.until);
            self.until = self.lenders.iter().map(|lender| lender.until).min().flatten();
        }
        Ok(())
    }

    /// Whether every source has handed over its first lot.
    pub fn has_heard_all(&self) -> bool {
        self.until.is_some()
    }

    /// All sources have handed over all of the sweeps before this.
    pub fn until(&self) -> u32 {
        self.until.unwrap_or(0)
    }

    pub fn get<'a>(&'a self, entries: &'a Entries) -> &'a [Entry] {
        match entries {
            Entries::Copied(bytes) => bytemuck::cast_slice(bytes),
            Entries::Lent(seat, Extent { start, len }) => {
                let pool =
                    self.lenders[*seat as usize].pool.as_ref().expect("the extent was checked against it");
                // SAFETY: `accept` has checked the extent against this mapping, which is never replaced and cannot shrink.
                // Any bytes are entries. Should they change while we read, no index is taken from them unmasked.
                unsafe {
                    std::slice::from_raw_parts(
                        pool.as_ptr().cast::<Entry>().add(*start as usize),
                        *len as usize,
                    )
                }
            }
        }
    }

    /// These entries are not needed any more. A source that has read all its input has no use for them either.
    pub fn finish(&mut self, entries: Entries) {
        if let Entries::Lent(seat, extent) = entries
            && !self.lenders[seat as usize].has_read_all
        {
            self.lenders[seat as usize].read.push(extent);
            self.has_returns = true;
        }
    }

    /// Adds what this round has read to the `views` of earlier ones, and unmaps what is too much.
    pub fn end(self, views: &mut Views) {
        views.trim(self.views, &Vec::from_iter(self.lenders.iter().map(|lender| lender.pool.as_deref())));
    }

    pub fn give_back(&mut self, context: &Context, outbox: &mut Outbox) {
        if !std::mem::take(&mut self.has_returns) {
            return;
        }
        for (lender, &rank) in
            self.lenders.iter_mut().zip(context.neighbours()).filter(|(it, _)| !it.read.is_empty())
        {
            let mut bytes = outbox.begin(&Message::Return);
            bytes.extend_from_slice(bytemuck::cast_slice(&std::mem::take(&mut lender.read)));
            outbox.send_now(rank, bytes);
        }
    }
}
