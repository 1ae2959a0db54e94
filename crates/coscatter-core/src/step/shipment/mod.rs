//! Moves records that are not merged: an exchange, a broadcast or an allgather.
//!
//! A shipment is one call of a step, made of a few *legs*. In each leg a rank trades one letter with each of some peers,
//! and what it learns there names the peers of the next. Long letters are read from the caller's memory, and written into the result.
//!
//! Invariant: if one rank has another as its peer in a leg, then that has this one too.

mod census;
mod notes;
mod records;
mod relay;
mod source;

pub use records::{Arrival, Records, Room};

use super::room::{blank, reserve};
use crate::refusal::Refusal;
use census::Census;
use coscatter_base::codec::{decode_prefix, encode};
use coscatter_base::{JobConfig, Rank, Topology};
use coscatter_channel::Payload;
use coscatter_data::ExchangeError;
use coscatter_data::combine::NoMemory;
use notes::{MISFIT, Notes};
use relay::Relay;
use serde::{Deserialize, Serialize};
use source::Source;
use std::ops::Range;

/// Among so many ranks each tells all others what it has for them. More take a census.
const FEW_RANKS: usize = 32;
/// The longest description of a broadcast.
pub const DESCRIPTION_BYTES: usize = 64 << 10;

/// The ranks to which an exchange may send.
pub enum Receivers {
    /// Any. Each pair of ranks trades a letter.
    Few,
    /// Any. Only those trade that have records for each other.
    Many,
    /// These, in order, and the rank itself. The digest stands for the lists of all ranks.
    Neighbours(Vec<Rank>, u64),
}

impl Receivers {
    /// The faster way among so many ranks.
    pub fn any_of(ranks: usize) -> Receivers {
        if ranks <= FEW_RANKS { Receivers::Few } else { Receivers::Many }
    }
}

/// What goes down the tree before bytes whose length only the root knows. Short ones follow in the same letter.
#[derive(Serialize, Deserialize)]
struct Label {
    counts: Vec<u64>,
    description: Vec<u8>,
}

#[derive(Clone, Copy, PartialEq)]
enum Leg {
    /// Each peer is told how many records it will get. If they are few, they come along.
    Offers,
    /// The same counts, by the first or the second hop of a [`Census`].
    Census(usize),
    /// The records that no offer has brought, between the ranks that have any for each other.
    Bulk,
    /// A [`Label`] goes down a tree.
    Label,
    /// The bytes go down a tree, and each rank passes them on as they come.
    Stream,
}

/// One rank's part in such a call.
pub(super) struct Shipment {
    me: Rank,
    job_config: JobConfig,
    item_bytes: usize,
    /// Of the trees.
    root: Rank,
    /// The present leg, once there is one, and those that follow.
    leg: Option<Leg>,
    later: &'static [Leg],
    /// Those of the present leg, in order.
    peers: Vec<Rank>,
    /// How many ranks may send to this one unasked.
    most_senders: usize,
    notes: Notes,
    relay: Relay,
    source: Option<Source>,
    room: Option<Room>,
    arrival: Arrival,
    /// By rank: the bytes of the arrival that its bulk fills.
    due: Vec<Range<usize>>,
}

impl Shipment {
    fn new(
        (me, job_config): (Rank, &JobConfig),
        item_bytes: usize,
        root: Rank,
        later: &'static [Leg],
    ) -> Self {
        Shipment {
            me,
            job_config: *job_config,
            item_bytes,
            root,
            leg: None,
            later,
            peers: Vec::new(),
            most_senders: 1,
            notes: Notes::default(),
            relay: Relay::default(),
            source: None,
            room: None,
            arrival: Arrival::default(),
            due: Vec::new(),
        }
    }

    pub fn exchange(
        job @ (me, job_config): (Rank, &JobConfig),
        receivers: Receivers,
        (records, item_bytes): (Box<dyn Records>, usize),
    ) -> Result<Shipment, Refusal> {
        let size = job_config.size as usize;
        let source = Source::by_ranks(records, item_bytes, size)?;
        let peers = match receivers {
            Receivers::Few => others(me, size)?,
            Receivers::Neighbours(peers, _) => peers,
            Receivers::Many => {
                let legs = Shipment::new(job, item_bytes, me, &[Leg::Census(0), Leg::Census(1), Leg::Bulk]);
                return Ok(Shipment { most_senders: size, source: Some(source), ..legs });
            }
        };
        if let Some(far) = source.receivers().find(|rank| *rank != me && peers.binary_search(rank).is_err()) {
            return Err(
                format!("it has records for rank {far}, which is not its neighbour in this halo").into()
            );
        }
        let legs = Shipment::new(job, item_bytes, me, &[Leg::Offers, Leg::Bulk]);
        Ok(Shipment { most_senders: peers.len(), peers, ..legs }.offering(source)?)
    }

    /// Rank 0 gets all records, and then broadcasts them.
    pub fn allgather(
        job @ (me, job_config): (Rank, &JobConfig),
        (records, item_bytes): (Box<dyn Records>, usize),
    ) -> Result<Shipment, NoMemory> {
        let (size, root) = (job_config.size as usize, Rank(0));
        let legs = Shipment::new(job, item_bytes, root, &[Leg::Offers, Leg::Bulk, Leg::Label, Leg::Stream]);
        let peers = if me == root { others(me, size)? } else { vec![root] };
        Shipment { most_senders: size, peers, ..legs }
            .offering(Source::all_for(root, records, item_bytes, size)?)
    }

    /// Packs the offers here, on the caller's thread, since that takes a pass over all records.
    fn offering(mut self, mut source: Source) -> Result<Shipment, NoMemory> {
        self.notes = Notes::new(source.offers(&self.peers, self.first_part_bytes())?)?;
        Ok(Shipment { source: Some(source), ..self })
    }

    /// The root's part in a broadcast. With a description, the others do not know its length.
    pub fn broadcast(
        job: (Rank, &JobConfig),
        records: Box<dyn Records>,
        description: Option<&[u8]>,
    ) -> Shipment {
        let legs: &[Leg] = if description.is_some() { &[Leg::Label, Leg::Stream] } else { &[Leg::Stream] };
        let (counts, description) =
            (vec![records.bytes().len() as u64], description.unwrap_or_default().into());
        let arrival = Arrival::of(counts, description);
        Shipment { source: Some(Source::whole(records)), arrival, ..Shipment::new(job, 1, job.0, legs) }
    }

    /// Another rank's part. Without a `room`, the root gives a description.
    pub fn listen(job: (Rank, &JobConfig), root: Rank, room: Option<Room>) -> Shipment {
        let legs: &[Leg] = if room.is_none() { &[Leg::Label, Leg::Stream] } else { &[Leg::Stream] };
        Shipment { room, ..Shipment::new(job, 1, root, legs) }
    }

    pub fn peers(&self) -> &[Rank] {
        &self.peers
    }

    /// The most of a letter that leaves unasked.
    pub fn first_part_bytes(&self) -> usize {
        let is_on_tree = matches!(self.leg, Some(Leg::Label | Leg::Stream));
        self.job_config.shared_part_bytes(if is_on_tree { 1 } else { self.most_senders })
    }

    /// The most of one in any later message.
    pub fn part_bytes(&self) -> usize {
        self.job_config.shared_part_bytes(self.peers.len())
    }

    /// Whether the same few peers will come again, and so are worth links of their own.
    pub fn has_steady_peers(&self) -> bool {
        let size = self.job_config.size as usize;
        size <= FEW_RANKS || self.most_senders < size || matches!(self.leg, Some(Leg::Label | Leg::Stream))
    }

    /// Takes what the last leg has brought, and begins the next. False if there is none.
    pub fn next_leg(&mut self, topology: &Topology) -> Result<bool, ExchangeError> {
        let (census, mut entries) = (Census::new(self.me, topology.size()), Vec::new());
        match self.leg {
            Some(Leg::Offers) => self.read_offers()?,
            Some(Leg::Census(_)) => entries = census.read(&mut self.notes)?,
            Some(Leg::Label) => self.read_label()?,
            None | Some(Leg::Bulk | Leg::Stream) => {}
        }
        let Some((&leg, later)) = self.later.split_first() else { return Ok(false) };
        let follows_census = matches!(self.leg, Some(Leg::Census(_)));
        (self.leg, self.later) = (Some(leg), later);
        match leg {
            Leg::Offers => {}
            Leg::Census(hop) => {
                let own = self.source.iter().filter(|_| hop == 0).flat_map(Source::counts);
                (self.peers, self.notes) = census.write(hop, own, entries)?;
            }
            Leg::Bulk => {
                if follows_census {
                    self.arrival.counts = census.counts(&entries)?;
                    self.make_room()?;
                }
                self.begin_bulk()?
            }
            Leg::Label => self.begin_label(topology)?,
            Leg::Stream => {
                let bytes = self.streamed().len();
                (self.peers, self.relay) =
                    Relay::new(topology, (self.me, self.root), bytes / self.first_part_bytes());
                self.relay.all = Some(bytes);
                self.relay.taken = if self.me == self.root { bytes } else { 0 };
            }
        }
        Ok(true)
    }

    fn source(&mut self) -> &mut Source {
        self.source.as_mut().expect("a rank that sends has records")
    }

    fn make_room(&mut self) -> Result<(), NoMemory> {
        let starts = self.arrival.allocate(self.item_bytes)?;
        reserve(&mut self.due, starts.len())?;
        self.due.extend(starts.windows(2).map(|ends| ends[0]..ends[1]));
        Ok(())
    }

    fn read_offers(&mut self) -> Result<(), ExchangeError> {
        let (me, size, notes) = (self.me, self.job_config.size as usize, std::mem::take(&mut self.notes));
        self.arrival.counts = blank(size)?;
        self.arrival.counts[me.index()] = self.source().count(me);
        for (rank, offer) in self.peers.iter().zip(&notes.received) {
            self.arrival.counts[rank.index()] = u64::from_le_bytes(*offer.first_chunk().ok_or(MISFIT)?);
        }
        self.make_room()?;
        for (rank, offer) in self.peers.iter().zip(&notes.received) {
            let (due, records) = (&mut self.due[rank.index()], &offer[size_of::<u64>()..]);
            if !records.is_empty() {
                let place = &mut self.arrival.bytes_mut()[std::mem::take(due)];
                (place.len() == records.len()).then(|| place.copy_from_slice(records)).ok_or(MISFIT)?;
            }
        }
        Ok(())
    }

    fn begin_bulk(&mut self) -> Result<(), ExchangeError> {
        let (me, source) = (self.me, self.source.as_mut().expect("a rank that sends has records"));
        let trades = |rank: &Rank| source.extent(*rank).end > 0 || !self.due[rank.index()].is_empty();
        self.peers = others(me, self.due.len())?;
        self.peers.retain(trades);
        source.size_lots(self.job_config.shared_part_bytes(self.peers.len()) * self.peers.len().max(1));
        (source.extent(me).end == self.due[me.index()].len()).then_some(()).ok_or(MISFIT.into())
    }

    fn begin_label(&mut self, topology: &Topology) -> Result<(), ExchangeError> {
        (self.peers, self.relay) = Relay::new(topology, (self.me, self.root), 0);
        if self.me == self.root {
            let Arrival { counts, description, .. } = &self.arrival;
            let mut label = encode(&Label { counts: counts.clone(), description: description.clone() });
            let (most, bytes) = (self.first_part_bytes(), self.streamed());
            if bytes.len() <= most {
                reserve(&mut label, bytes.len())?;
                label.extend_from_slice(bytes);
                self.later = &[];
            }
            (self.relay.all, self.relay.taken, self.relay.label) = (Some(label.len()), label.len(), label);
        }
        Ok(())
    }

    fn read_label(&mut self) -> Result<(), ExchangeError> {
        if self.me == self.root {
            return Ok(());
        }
        let (Label { counts, description }, bytes) = decode_prefix(&self.relay.label)?;
        // An allgather has counted the records for this rank already, which were none.
        (counts.len() == self.arrival.counts.len().max(1)).then_some(()).ok_or(MISFIT)?;
        self.arrival = Arrival::of(counts, description);
        self.arrival.allocate(self.item_bytes)?;
        if bytes.len() == self.arrival.bytes().len() {
            self.arrival.bytes_mut().copy_from_slice(bytes);
            self.later = &[];
        }
        Ok(())
    }

    /// What goes down the tree after any label.
    fn streamed(&mut self) -> &[u8] {
        match (&mut self.room, &self.source) {
            (Some(room), _) => (**room).as_mut(),
            (None, Some(source)) if !self.arrival.has_room() => source.bytes(),
            (None, _) => self.arrival.bytes(),
        }
    }

    /// Once the length of the letter for a peer is known: the bytes at its end that cannot be written yet.
    pub fn extent(&self, at: usize) -> Option<Range<usize>> {
        match self.leg? {
            Leg::Offers | Leg::Census(_) => Some(self.notes.sent[at].len()..self.notes.sent[at].len()),
            Leg::Bulk => self.source.as_ref().map(|source| source.extent(self.peers[at])),
            Leg::Label | Leg::Stream if self.relay.parent == Some(at) => Some(0..0),
            Leg::Label | Leg::Stream => self.relay.all.map(|all| self.relay.taken..all),
        }
    }

    /// Appends the next `bytes` of the letter for a peer.
    pub fn write(&mut self, at: usize, bytes: Range<usize>, payload: &mut Payload) {
        match self.leg {
            Some(Leg::Bulk) => {
                let rank = self.peers[at];
                self.source().read(rank, bytes.len(), |some| payload.extend_from_slice(some))
            }
            Some(Leg::Label) => payload.extend_from_slice(&self.relay.label[bytes]),
            Some(Leg::Stream) => payload.extend_from_slice(&self.streamed()[bytes]),
            _ => payload.extend_from_slice(&self.notes.sent[at][bytes]),
        }
    }

    /// The place of a peer's letter of `all` bytes, of which `taken` will then have come.
    pub fn place(&mut self, at: usize, all: usize, taken: usize) -> Result<&mut [u8], ExchangeError> {
        let (size, part) = (self.job_config.size as usize, self.job_config.letter_part_bytes());
        let place = match self.leg.ok_or(MISFIT)? {
            Leg::Offers => notes::room(&mut self.notes.received[at], all, size_of::<u64>() + part)?,
            Leg::Census(_) => notes::room(&mut self.notes.received[at], all, census::ENTRY_BYTES * size)?,
            Leg::Bulk => &mut self.arrival.bytes_mut()[self.due[self.peers[at].index()].clone()],
            Leg::Label | Leg::Stream if self.relay.parent != Some(at) => &mut [],
            Leg::Label => {
                (self.relay.all, self.relay.taken) = (Some(all), taken);
                notes::room(&mut self.relay.label, all, 10 * (size + 2) + DESCRIPTION_BYTES + part)?
            }
            Leg::Stream => {
                self.relay.taken = taken;
                self.room.as_mut().map_or(self.arrival.bytes_mut(), |room| (**room).as_mut())
            }
        };
        Ok(place)
    }

    /// Copies some of the records that stay on this rank, and turns to the next lot when it is due.
    pub fn work(&mut self) -> Result<(), ExchangeError> {
        let (me, Some(source), Some(Leg::Bulk)) = (self.me, &mut self.source, self.leg) else {
            return Ok(());
        };
        source.next_lot_if_due()?;
        let (due, bytes) =
            (&mut self.due[me.index()], source.unread(me).min(self.job_config.letter_part_bytes()));
        let arrived = self.arrival.bytes_mut();
        source.read(me, bytes, |some| {
            arrived[due.start..][..some.len()].copy_from_slice(some);
            due.start += some.len();
        });
        Ok(())
    }

    /// Whether [`work`](Self::work) would do anything.
    pub fn has_work(&self) -> bool {
        let is_busy = |source: &Source| source.unread(self.me) > 0 || source.is_lot_due();
        self.leg == Some(Leg::Bulk) && self.source.as_ref().is_some_and(is_busy)
    }

    /// Lets go of the caller's memory.
    pub fn finish(self) -> Arrival {
        self.arrival
    }
}

/// All ranks but `me`.
fn others(me: Rank, size: usize) -> Result<Vec<Rank>, NoMemory> {
    let mut all = Vec::new();
    reserve(&mut all, size)?;
    all.extend((0..size as u32).map(Rank).filter(|&rank| rank != me));
    Ok(all)
}

#[cfg(test)]
coscatter_pins::pin!(shipment: Label);
