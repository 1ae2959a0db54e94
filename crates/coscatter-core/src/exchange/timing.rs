//! Prints what a write costs one host of Tidewater at full size, for journal/grouping.md. It asserts nothing.
//!
//! One thread takes the host's ranks in turn. There is no network, and the other 255 hosts are silent,
//! so each parcel that leaves is merged here in place of one that would come.

use super::message::{Form, Slip};
use super::*;
use crate::combine::{Element, Run};
use crate::model::codec::encode;
use crate::model::{
    Card, Cells, Durability, Host, HostName, Incarnation, Input, Layout, Op, Policy, Round, Spec, Terms,
    Type, Writes, mix,
};
use std::time::{Duration, Instant};

const RANKS: u32 = 2048;
const ON_HOST: u32 = 8;
const WRITES: u64 = 40_000_000;
const CELLS: u64 = 2_000_000_000;

struct Particles(Vec<u32>, Vec<f64>);

impl Input for Particles {
    fn writes(&self) -> Writes<'_> {
        Writes { cells: Cells::U32(&self.0), values: f64::values(&self.1), first_index: 0 }
    }
}

fn storm(rank: u32, shore: u64) -> Particles {
    let random = |n: u64, salt: u64| mix(n << 8 | u64::from(rank) << 2 | salt);
    let unit = |n, salt| (random(n, salt) >> 11) as f64 / (1u64 << 53) as f64;
    let cell = |n| match random(n, 1) {
        any if unit(n, 0) < 0.3 => shore + 6 * (any % (CELLS / 1000)),
        any => any % CELLS,
    };
    let masses = (0..WRITES).map(|n| 1025.0 * unit(n, 2) * unit(n, 3));
    Particles((0..WRITES).map(|n| cell(n) as u32).collect(), masses.collect())
}

/// The exchanges of the first host, and how long their intake took.
fn host() -> (Vec<Exchange>, Duration) {
    let (durability, policy) = (Durability::Bare, Policy::Adaptive);
    let terms = Terms { size: RANKS, budget_bytes: 256 << 20, durability, keep: 2, policy };
    let card = |rank: u32| Card {
        rank: Rank(rank),
        incarnation: Incarnation(1),
        address: ([127, 0, 0, 1], 1).into(),
        host: HostName { name: String::new(), machine: (rank / ON_HOST).into() },
        store: 0,
        terms,
    };
    let roster = Arc::new(Roster::new((0..RANKS).map(card).collect()).unwrap());
    let (mut plan, shore) = crate::plan::tests::tidewater_plan((RANKS / ON_HOST) as usize);
    // Gates only pass parcels on, and none comes here.
    plan.suits_gates = None;
    let mut spent = Duration::ZERO;
    let exchange = |rank: u32| {
        let (timeout, layout) = (Duration::MAX, Layout::blocks(CELLS, RANKS as usize));
        let settings = Settings { rank: Rank(rank), terms, timeout, estimates: false, planted: None };
        let (spec, input) =
            (Spec::new(&layout, Op::Sum, Type::F64, 0, 0), Box::new(storm(rank, shore.start)));
        let began = Instant::now();
        let mut intake = Intake::new(&settings, (Host(0), Round(1)), spec, layout, input).unwrap();
        while !intake.work().unwrap() {}
        spent += began.elapsed();
        let mut exchange =
            Exchange::new(&settings, roster.clone(), intake.finish().0, &plan, Default::default()).unwrap();
        let next = exchange.schedule.routes.sweeps() as u32;
        let nothing =
            encode(&Message::Parcel { seat: rank, slip: Slip { sweep: 0, next, form: Form::Packed } }).into();
        for from in (rank..RANKS).step_by(ON_HOST as usize).skip(1) {
            exchange.handle(Rank(from), &nothing).unwrap();
        }
        exchange
    };
    let all = (0..ON_HOST).map(exchange).collect();
    (all, spent)
}

#[test]
#[ignore = "a report, not a check"]
fn report_cost_of_a_write() {
    let (mut all, intake) = host();
    let (mut run, mut lot) =
        (Run::default(), all[0].schedule.accumulator(all[0].schedule.widest_lot).unwrap());
    let (began, mut bytes_sent) = (Instant::now(), 0);
    while !all.iter().all(|exchange| exchange.source.is_done() && exchange.speaker.is_done()) {
        for at in 0..all.len() {
            all[at].work(false).unwrap();
            while let Some((to, _, bytes)) = all[at].poll(usize::MAX) {
                if to.0 < ON_HOST {
                    all[to.index()].handle(Rank(at as u32), &bytes).unwrap();
                } else if let (Message::Parcel { slip: Slip { form: Form::Run, .. }, .. }, data) =
                    Message::read(&bytes).unwrap()
                {
                    bytes_sent += bytes.len();
                    run.decode(Type::F64, &data).and_then(|()| lot.add_run(&run)).unwrap();
                    all[at].outbox.release(to, data.len());
                    if to.0 < 2 * ON_HOST {
                        lot.finish(0..u32::MAX, &mut run);
                    }
                }
            }
        }
    }
    let each = |time: Duration| time.as_secs_f64() * 1e9 / (WRITES * u64::from(ON_HOST)) as f64;
    let (intake, exchange, stats) = (each(intake), each(began.elapsed()), all.remove(0).end().0);
    println!("ns a write: intake {intake:.1}, exchange {exchange:.1}");
    println!("{} sweeps, {} passes, {} MB sent", stats.sweeps, stats.passes, bytes_sent / 1_000_000);
}
