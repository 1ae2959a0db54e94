//! Exchanges of records, allgathers and broadcasts: what each rank gives, and what it must get.

use crate::agenda::Draw;
use anyhow::{Context, Result, ensure};
use coscatter_base::{Cells, JobConfig, Rank};
use coscatter_core::step::{Broadcast, Buffers, Cargo, Exchange, Receivers, Records};
use fastrand::Rng;
use std::sync::{Arc, Mutex};

const DESCRIPTION: &[u8] = b"what the root says";

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Few,
    Many,
    /// An exchange with the next rank on either side.
    Ring,
    Allgather,
    /// With its root, and whether the others know its length.
    Broadcast(Rank, bool),
}

/// One rank's records, and the rank that each is for.
struct Given(Vec<u32>, Vec<u8>);

/// One call of all ranks.
pub struct Shipping {
    kind: Kind,
    job_config: JobConfig,
    item_bytes: usize,
    given: Vec<Arc<Given>>,
}

/// What a rank has lent to a call. The other half is the node's, until it lets go.
#[derive(Clone)]
pub struct Loan(Arc<Given>, Arc<Mutex<Vec<u8>>>);

impl Records for Loan {
    fn ranks(&self) -> Cells<'_> {
        Cells::U32(&self.0.0)
    }

    fn bytes(&self) -> &[u8] {
        &self.0.1
    }
}

/// Memory for a broadcast, which goes to the loan when the node lets go of it.
struct Room(Vec<u8>, Loan);

impl AsMut<[u8]> for Room {
    fn as_mut(&mut self) -> &mut [u8] {
        &mut self.0
    }
}

impl Drop for Room {
    fn drop(&mut self) {
        *self.1.1.lock().unwrap() = std::mem::take(&mut self.0);
    }
}

impl Shipping {
    /// Some letters are empty and some have many parts. Some records are longer than a part.
    pub fn draw(job_config: JobConfig, rng: &mut Rng) -> Shipping {
        let (size, item_bytes) = (job_config.size, rng.pick(&[1, 3, 8, 48, 48, 5001]));
        let [described, sized] = [false, true].map(|it| Kind::Broadcast(Rank(rng.u32(..size)), it));
        let kind =
            rng.pick(&[Kind::Few, Kind::Many, Kind::Many, Kind::Ring, Kind::Allgather, described, sized]);
        let (most_bytes, hot) = (rng.pick(&[0, 300, 20_000, 400_000 / size as usize]), rng.u32(..size));
        let given = (0..size).map(|me| {
            let (most, order) = (most_bytes.div_ceil(item_bytes), rng.u32(..5));
            let count = if rng.bool() { most } else { rng.usize(..=most) * rng.usize(..2) };
            let mut ranks = Vec::from_iter((0..count).map(|_| match (order, rng.u32(..10)) {
                _ if kind == Kind::Ring => (me + size - 1 + rng.u32(..3)) % size,
                (0, 1..) => me,
                (1, 1..) => hot,
                _ => rng.u32(..size),
            }));
            if rng.u32(..3) == 0 {
                ranks.sort_unstable_by_key(|rank| (rank + hot) % size);
            }
            let mut bytes = vec![0; count * item_bytes];
            rng.fill(&mut bytes);
            Arc::new(Given(ranks, bytes))
        });
        Shipping { kind, job_config, item_bytes, given: given.collect() }
    }

    pub fn call(&self, me: Rank, tag: u64) -> (Exchange, Loan) {
        let (job, loan) = ((me, &self.job_config), Loan(self.given[me.index()].clone(), Arc::default()));
        let cargo = Cargo { records: Box::new(loan.clone()), item_bytes: self.item_bytes, kind: None };
        let exchange = match self.kind {
            Kind::Few => Exchange::of_records(job, Receivers::Few, cargo, tag),
            Kind::Many => Exchange::of_records(job, Receivers::Many, cargo, tag),
            Kind::Ring => {
                let size = self.job_config.size;
                let is_next = |other: &u32| *other != me.0 && [1, size - 1].contains(&other.abs_diff(me.0));
                let ring = Receivers::Neighbours((0..size).filter(is_next).map(Rank).collect(), 7);
                Exchange::of_records(job, ring, cargo, tag)
            }
            Kind::Allgather => Exchange::of_allgather(job, cargo, tag),
            Kind::Broadcast(root, is_sized) => {
                let room = || Box::new(Room(vec![0xee; self.given[root.index()].1.len()], loan.clone())) as _;
                let role = match root == me {
                    true => Broadcast::Root(cargo.records, (!is_sized).then_some(DESCRIPTION)),
                    false => Broadcast::Other(is_sized.then(room)),
                };
                Exchange::of_broadcast(job, root, role, tag)
            }
        };
        (exchange.expect("its arguments are sound"), loan)
    }

    /// Judges what has been delivered to a rank.
    pub fn check(&self, me: Rank, Loan(_, room): Loan, buffers: Buffers) -> Result<()> {
        let room = Arc::into_inner(room)
            .context("promise 34: the node has kept its caller's memory")?
            .into_inner()?;
        let arrival = buffers.arrival.context("promise 34: a call was delivered without records")?;
        let is_right = match self.kind {
            Kind::Broadcast(root, _) if root == me => true,
            Kind::Broadcast(root, true) => room == self.given[root.index()].1,
            Kind::Broadcast(root, false) => {
                arrival.bytes() == self.given[root.index()].1 && arrival.description == DESCRIPTION
            }
            _ => {
                let of = |Given(ranks, bytes): &Given| {
                    let records = ranks.iter().zip(bytes.chunks(self.item_bytes));
                    let mine = records.filter(|it| *it.0 == me.0 || self.kind == Kind::Allgather);
                    Vec::from_iter(mine.flat_map(|it| it.1).copied())
                };
                let due = Vec::from_iter(self.given.iter().map(|it| of(it)));
                let counts = due.iter().map(|bytes| (bytes.len() / self.item_bytes) as u64);
                counts.eq(arrival.counts.iter().copied()) && arrival.bytes() == due.concat()
            }
        };
        ensure!(is_right, "promise 34: rank {me} has got wrong records");
        Ok(())
    }
}
