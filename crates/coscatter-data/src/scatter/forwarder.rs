//! Passes records on as they are: from the far end of a connection to the mergers of its host, and from a relay to its column.
//!
//! Each merger has a window for each rank of its host. A record that waits for it keeps the credit of its connection, so a slow merger
//! holds back its senders. Records of many hosts share that window, and those of a host that is ahead may have to wait at the merger.
//!
//! Invariant: such records take at most half of a window. So there is always room for those that the merger takes at once:
//! what its oldest lap lacks, and urgent ones of its band.

use crate::flow::context::Context;
use crate::flow::credit::WAITING_RECORD_BYTES;
use crate::flow::message::{Header, Message, take_record};
use crate::flow::outbox::{Kind, Outbox};
use crate::flow::tally::{Step, Tally};
use bytes::Bytes;
use coscatter_base::{Malformed, Rank};
use std::collections::{BTreeMap, VecDeque};

/// A record, and the rank whose credit it holds.
type Waiting = (Bytes, Option<Rank>);

/// The windows between this rank and one of its host.
#[derive(Default)]
struct Neighbour {
    /// For its merger, by whether they are urgent and by sweep.
    waiting: BTreeMap<(bool, u32), VecDeque<Waiting>>,
    owed: usize,
    /// Its merger's oldest open sweep.
    oldest: u32,
    has_asked: bool,
    /// The same three, for what it forwards to this rank's merger.
    earned: usize,
    told_oldest: u32,
    is_asked: bool,
}

impl Neighbour {
    fn ask(&mut self, outbox: &mut Outbox, merger: Rank) {
        if !std::mem::replace(&mut self.has_asked, true) {
            outbox.tell(merger, &Message::Blocked);
        }
    }

    /// Sends a record if the window has room for it, and says whether it had.
    fn offer(
        &mut self,
        (context, outbox): (&Context, &mut Outbox),
        (merger, (is_urgent, sweep)): (Rank, (bool, u32)),
        (record, creditor): (&[u8], Option<Rank>),
    ) -> bool {
        let (cost, window) = (record.len() + WAITING_RECORD_BYTES, context.forwarding_bytes());
        let until = if is_urgent {
            self.oldest.saturating_add(context.budget.band)
        } else {
            context.lap(self.oldest).end
        };
        let fits = match sweep < until {
            true => self.owed <= window / 2 || self.owed + cost <= window,
            false => self.owed + cost <= window / 2,
        };
        if fits {
            self.owed += cost;
            pass_on(outbox, merger, record);
            creditor.inspect(|&to| outbox.give_credit(to, cost));
        }
        fits
    }
}

#[derive(Default)]
pub(super) struct Forwarder {
    /// What has come to be relayed. It waits for the rest, so that each host of the column gets one message.
    held: Vec<Bytes>,
    neighbours: BTreeMap<Rank, Neighbour>,
    waiting_bytes: usize,
}

impl Forwarder {
    /// Takes a message from another host. Gives the records for this rank's merger, and hands the others on.
    pub fn deliver(
        &mut self,
        (context, outbox): (&Context, &mut Outbox),
        (creditor, records): (Option<Rank>, Bytes),
    ) -> Result<Bytes, Malformed> {
        let (mine, others): (Vec<_>, Vec<_>) = split(context, records.clone())
            .collect::<Result<Vec<_>, _>>()?
            .into_iter()
            .partition(|(_, merger, _)| *merger == context.me());
        if others.is_empty() {
            return Ok(records);
        }
        for (header, merger, record) in others {
            if !context.is_near(merger) {
                return Err(Malformed("entries for another host"));
            }
            self.hand_on((context, outbox), (header, merger), (&record, creditor));
        }
        // A slice would keep the whole message, long after the credit for the rest has gone back.
        Ok(copy(outbox, mine.iter().map(|(.., record)| &record[..])))
    }

    fn hand_on(
        &mut self,
        (context, outbox): (&Context, &mut Outbox),
        (header, merger): (Header, Rank),
        (record, creditor): (&[u8], Option<Rank>),
    ) {
        let queue =
            (header.is_streamed || context.has_long_turns(), context.routes.tiling.sweep(header.position));
        let neighbour = self.neighbours.entry(merger).or_default();
        if !(neighbour.waiting.is_empty()
            && neighbour.offer((context, outbox), (merger, queue), (record, creditor)))
        {
            self.waiting_bytes += record.len() + WAITING_RECORD_BYTES;
            neighbour
                .waiting
                .entry(queue)
                .or_default()
                .push_back((copy(outbox, [record].into_iter()), creditor));
        }
    }

    /// Takes a message from a host of this row.
    pub fn hold(&mut self, context: &Context, tally: &mut Tally, records: Bytes) -> Result<(), Malformed> {
        self.held.push(records.clone());
        split(context, records)
            .try_for_each(|it| it.map(|(header, ..)| tally.receive(Step::Relay, header.counted)))
    }

    /// A rank of this host has records for this one's merger that its window has no room for.
    pub fn asked(&mut self, from: Rank) {
        self.neighbours.entry(from).or_default().is_asked = true;
    }

    /// The answer of a merger of this host.
    pub fn merged(&mut self, merger: Rank, bytes: u32, oldest: u32) {
        let neighbour = self.neighbours.entry(merger).or_default();
        neighbour.owed = neighbour.owed.saturating_sub(bytes as usize);
        (neighbour.oldest, neighbour.has_asked) = (oldest, false);
    }

    /// Sends on what it relays, once that is all, and what the windows have room for. True if there was anything.
    pub fn work(&mut self, context: &Context, tally: &Tally, outbox: &mut Outbox) -> Result<bool, Malformed> {
        let relays = !self.held.is_empty() && tally.is_complete(Step::Relay)?;
        let held = if relays { std::mem::take(&mut self.held) } else { Vec::new() };
        for record in held.into_iter().flat_map(|records| split(context, records)) {
            let ((header, merger, record), topology) = (record?, context.topology());
            match context.is_near(merger) {
                true => self.hand_on((context, outbox), (header, merger), (&record, None)),
                false => pass_on(outbox, topology.aggregator(topology.host(merger), context.me()), &record),
            }
        }
        let before = self.waiting_bytes;
        for (&merger, neighbour) in self.neighbours.iter_mut().take_while(|_| before > 0) {
            let mut waiting = std::mem::take(&mut neighbour.waiting);
            waiting.retain(|&queue, records| {
                while let Some((record, _)) = records.pop_front_if(|(record, creditor)| {
                    neighbour.offer((context, outbox), (merger, queue), (record, *creditor))
                }) {
                    self.waiting_bytes -= record.len() + WAITING_RECORD_BYTES;
                }
                !records.is_empty()
            });
            if !waiting.is_empty() {
                neighbour.ask(outbox, merger);
            }
            neighbour.waiting = waiting;
        }
        Ok(relays || self.waiting_bytes < before)
    }

    /// Admits the long messages that there is room for, and whose sweeps are open at all mergers of this host.
    /// That of this rank has finished those before `oldest`.
    pub fn admit(&mut self, context: &Context, outbox: &mut Outbox, mut oldest: u32) {
        let Some(wanted) = outbox.admission.wanted_until().filter(|_| context.is_planned) else { return };
        let others = context.neighbours().iter().filter(|&&rank| rank != context.me());
        for &merger in others.take_while(|_| wanted > context.budget.band) {
            let neighbour = self.neighbours.entry(merger).or_default();
            oldest = oldest.min(neighbour.oldest);
            if neighbour.oldest + context.budget.band < wanted {
                neighbour.ask(outbox, merger);
            }
        }
        while let Some(sender) = outbox.admission.admit(context, oldest + context.budget.band) {
            outbox.tell(sender, &Message::Go);
        }
    }

    /// Opens the windows of those who forward to this rank, whose merger has finished the sweeps before `oldest`.
    pub fn answer(&mut self, context: &Context, outbox: &mut Outbox, oldest: u32) {
        for (from, cost) in outbox.merged_for_neighbours.drain(..) {
            self.neighbours.entry(from).or_default().earned += cost;
        }
        for (&to, neighbour) in &mut self.neighbours {
            let has_news = neighbour.earned > 0 || neighbour.told_oldest < oldest;
            if has_news && (neighbour.is_asked || neighbour.earned > context.forwarding_bytes() / 4) {
                let bytes = std::mem::take(&mut neighbour.earned) as u32;
                (neighbour.told_oldest, neighbour.is_asked) = (oldest, false);
                outbox.tell(to, &Message::Merged { bytes, oldest });
            }
        }
    }

    /// The mergers whose windows are being waited for.
    pub fn debtors(&self) -> impl Iterator<Item = Rank> {
        self.neighbours.iter().filter(|(_, it)| !it.waiting.is_empty()).map(|(&merger, _)| merger)
    }

    pub fn bytes(&self) -> usize {
        self.waiting_bytes + self.held.iter().map(Bytes::len).sum::<usize>()
    }
}

fn copy<'a>(outbox: &Outbox, records: impl Iterator<Item = &'a [u8]> + Clone) -> Bytes {
    let mut copy = outbox.buffers.take(records.clone().map(<[u8]>::len).sum());
    records.for_each(|record| copy.extend_from_slice(record));
    copy.freeze()
}

fn pass_on(outbox: &mut Outbox, to: Rank, record: &[u8]) {
    outbox.add((to, Kind::Forwarded), record.len(), |out| out.extend_from_slice(record));
}

/// The header, the merger and all the bytes of each record. Nothing after an error is sound.
fn split(
    context: &Context,
    mut records: Bytes,
) -> impl Iterator<Item = Result<(Header, Rank, Bytes), Malformed>> {
    let next = move |records: &mut Bytes| {
        let (header, _, length) = take_record::<Header>(&mut records.clone())?;
        Ok((header, context.bucket(header.position)?.merger, records.split_to(length)))
    };
    std::iter::from_fn(move || (!records.is_empty()).then(|| next(&mut records)))
}
