//! Steps and lone halos. Every value that a call is given is checked at once, also in a step that goes on to fail.

use crate::agenda::Draw;
use crate::halos::{Fields, Kept, Mesh, Values};
use crate::records::{Loan, Shipping};
use crate::reference::{self, Batch};
use crate::scenario::Scenario;
use anyhow::{Context, Result, ensure};
use coscatter_base::{Rank, Round, Spec, mix};
use coscatter_core::halo::{Halo, Update};
use coscatter_core::node::{Call, InStep};
use coscatter_core::step::{Delivery, Exchange, Step};
use fastrand::Rng;
use std::collections::VecDeque;
use std::rc::Rc;
use std::sync::Arc;

/// So many rounds in a row have the same mesh.
const ROUNDS_A_MESH: u64 = 10;

/// What all ranks give to one call, and what they must get.
enum Task {
    /// The number of its mesh, and the fields of each operation.
    Halo(u64, Mesh, Vec<Fields>),
    /// Each rank's bits, and the totals.
    Allreduce(Spec, Vec<Vec<u64>>, Vec<u64>),
    Records(Shipping),
}

/// What a rank keeps of a call until it is delivered.
enum Held {
    Halo(Rc<Halo>),
    Loan(Loan),
    Nothing,
}

impl Task {
    /// In a scenario that has them, every other call moves records.
    fn records(scenario: &Scenario, rng: &mut Rng) -> Option<Task> {
        (scenario.has_records && rng.bool()).then(|| Task::Records(Shipping::draw(scenario.job_config, rng)))
    }

    fn halo(scenario: &Scenario, number: u64, rng: &mut Rng, values: impl Iterator<Item = Values>) -> Task {
        let (mesh, mut all) =
            (Mesh::draw(&mut Rng::with_seed(mix(scenario.seed) ^ number), scenario), Vec::<Fields>::new());
        for fields in values.map(|values| Fields::draw(&mesh, scenario.size(), rng, values)) {
            if all.iter().all(|other| other.op != fields.op) {
                all.push(fields);
            }
        }
        Task::Halo(number, mesh, all)
    }

    /// Some are so long that their letters have many parts.
    fn allreduce(ranks: usize, rng: &mut Rng, (spec, _, values): Values) -> Task {
        let cells = rng.pick(&[0, 1, 1, 1, 7, 7, 20_000 / ranks]);
        let batch =
            |_| Batch { cells: (0..cells as u64).collect(), bits: values(cells, rng), first_index: 0 };
        let batches = Vec::from_iter((0..ranks).map(batch));
        let totals = reference::combine(&spec, &Vec::from_iter(&batches));
        let totals = totals.bits(0..cells as u64 * u64::from(spec.components)).collect();
        Task::Allreduce(spec, batches.into_iter().map(|it| it.bits).collect(), totals)
    }
}

/// What all ranks' calls of one round share.
pub struct Plan {
    /// A step makes all but the last, which is for blunders. Each has its number as its tag.
    tasks: Vec<Task>,
    is_lone: bool,
}

impl Plan {
    /// A lone halo with the operation and the type of a plain round. A gather becomes a fill.
    pub fn lone(scenario: &Scenario, round: Round, values: Values) -> Plan {
        let rng = &mut Rng::with_seed(scenario.seed ^ mix(round.0));
        let task = Task::records(scenario, rng)
            .unwrap_or_else(|| Task::halo(scenario, round.0 / ROUNDS_A_MESH, rng, [values].into_iter()));
        Plan { tasks: vec![task], is_lone: true }
    }

    /// A step of halos on two meshes and allreduces, each like some plain round.
    pub fn step(scenario: &Scenario, round: Round, values_of: impl Fn(Round) -> Values) -> Plan {
        let rng = &mut Rng::with_seed(scenario.seed ^ mix(round.0));
        let tasks = (0..rng.usize(1..8)).map(|_| {
            if let Some(task) = Task::records(scenario, rng) {
                return task;
            }
            let mut values = Vec::from_iter((0..rng.pick(&[1, 1, 3])).map(|_| values_of(Round(rng.u64(..)))));
            match rng.u64(..3) {
                2 => Task::allreduce(scenario.size(), rng, values.remove(0)),
                mesh => Task::halo(scenario, round.0 / ROUNDS_A_MESH + mesh, rng, values.into_iter()),
            }
        });
        Plan { tasks: tasks.collect(), is_lone: false }
    }
}

/// One rank's way through a plan.
pub struct Stepper {
    plan: Arc<Plan>,
    rank: Rank,
    /// The tasks that it has yet to call, and then its end.
    todo: VecDeque<usize>,
    end: Option<InStep>,
    open: VecDeque<(usize, Held, Delivery)>,
    /// How many calls it begins before it waits.
    depth: usize,
}

impl Stepper {
    /// Also gives the round's call, and a digest of all that it will call, unless it is going to refuse.
    pub fn begin(
        plan: &Arc<Plan>,
        rank: Rank,
        (rng, blunders): (&mut Rng, bool),
        kept: &mut Kept,
    ) -> (Stepper, Call, Option<u64>) {
        let (spare, mut end) = (plan.tasks.len() - 1, InStep::End);
        let (mut todo, at) = (VecDeque::from_iter(0..spare), rng.usize(..=spare));
        match rng.u32(..4) {
            _ if !blunders || plan.is_lone => {}
            0 => _ = todo.remove(at),
            1 => todo.insert(at, spare),
            2 => todo.range_mut(at..).take(1).for_each(|task| *task = spare),
            _ => (end, _) = (InStep::Refuse("a null pointer".to_owned().into()), todo.truncate(at)),
        }
        let digest =
            todo.iter().fold(u64::from(plan.is_lone), |digest, &task| mix(digest ^ (2 + task as u64)));
        let (digest, end) =
            (matches!(end, InStep::End).then_some(digest), Some(end).filter(|_| !plan.is_lone));
        let mut stepper = Stepper {
            plan: plan.clone(),
            rank,
            todo,
            end,
            open: VecDeque::new(),
            depth: rng.pick(&[1, 1, 3, 9]),
        };
        if !plan.is_lone {
            return (stepper, Call::Step(Box::default()), digest);
        }
        let exchange = stepper.call(0, kept);
        let call = match (&plan.tasks[0], &stepper.open[0].1) {
            (Task::Halo(.., all), Held::Halo(halo)) => {
                with_update(all, rank, halo, |update| halo.lone_call(update, 0, exchange)).0
            }
            _ => Call::Step(Step::lone(exchange).into()),
        };
        (stepper, call, digest)
    }

    /// Whether its rank can make no other collective call yet.
    pub fn is_calling(&self) -> bool {
        self.end.is_some()
    }

    /// Takes the values that have come, and gives its next request, unless it must wait.
    pub fn act(&mut self, kept: &mut Kept) -> Result<Option<InStep>> {
        while self.open.front().is_some_and(|it| it.2.is_made()) {
            self.check_oldest()?;
        }
        if self.open.len() >= self.depth {
            return Ok(None);
        }
        let task = self.todo.pop_front();
        Ok(task.map(|task| InStep::Exchange(self.call(task, kept).into())).or_else(|| self.end.take()))
    }

    /// Its round has failed, or has been given up.
    pub fn stop(&mut self) {
        self.end = None;
    }

    /// Its round has committed, so every call must have its values.
    pub fn commit(mut self) -> Result<()> {
        ensure!(self.todo.is_empty(), "promise 5: rank {} has not made all its calls", self.rank);
        (0..self.open.len()).try_for_each(|_| self.check_oldest())
    }

    fn call(&mut self, task: usize, kept: &mut Kept) -> Exchange {
        let (rank, tag) = (self.rank, task as u64);
        let (exchange, held) = match &self.plan.tasks[task] {
            Task::Halo(number, mesh, all) => {
                kept.retain(|other, _| other.abs_diff(*number) < 2);
                let halo = kept.entry(*number).or_insert_with(|| mesh.halo(rank.index()).into()).clone();
                (
                    with_update(all, rank, &halo, |update| halo.pack(rank, update, tag, Default::default()))
                        .0,
                    Held::Halo(halo),
                )
            }
            Task::Allreduce(spec, bits, _) => {
                let bits = (bits[rank.index()].iter().copied(), std::iter::empty());
                (Exchange::of_allreduce((spec.op, spec.ty), bits, tag), Held::Nothing)
            }
            Task::Records(shipping) => {
                let (exchange, loan) = shipping.call(rank, tag);
                (Ok(exchange), Held::Loan(loan))
            }
        };
        let exchange = exchange.expect("its arguments are sound");
        self.open.push_back((task, held, exchange.delivery()));
        exchange
    }

    fn check_oldest(&mut self) -> Result<()> {
        let (rank, (task, held, delivery)) = (self.rank, self.open.pop_front().expect("a call is open"));
        let mut buffers = delivery
            .take()
            .with_context(|| format!("promise 33: rank {rank} lacks the values of a commit"))?;
        let (found, due) = match (&self.plan.tasks[task], held) {
            (Task::Halo(.., all), Held::Halo(halo)) => {
                let found = with_update(all, rank, &halo, |update| halo.apply(update, &mut buffers)).1;
                (found, Vec::from_iter(all.iter().flat_map(|it| it.due(rank)).copied()))
            }
            (Task::Allreduce(spec, _, totals), _) => {
                let unused = 64 - 8 * spec.ty.bytes();
                (buffers.totals().iter().map(|bits| bits << unused >> unused).collect(), totals.clone())
            }
            (Task::Records(shipping), Held::Loan(loan)) => return shipping.check(rank, loan, buffers),
            _ => unreachable!("a call keeps what its task needs"),
        };
        let wrong = (0..found.len().max(due.len())).find(|&at| found.get(at) != due.get(at));
        ensure!(wrong.is_none(), "promise 30: value {wrong:?} of rank {rank}'s call {task} is wrong");
        Ok(())
    }
}

/// Lends a rank's values for each operation. Also gives all their bits afterwards.
fn with_update<R>(
    all: &[Fields],
    rank: Rank,
    halo: &Halo,
    work: impl FnOnce(&mut Update) -> R,
) -> (R, Vec<u64>) {
    let mut memory = Vec::from_iter(all.iter().map(|it| it.bytes(rank)));
    let (mut ops, mut arrays) = (Vec::new(), Vec::new());
    for (fields, bytes) in all.iter().zip(&mut memory) {
        arrays.extend(fields.arrays(rank, bytes));
        ops.resize(arrays.len(), fields.op);
    }
    let result = work(&mut halo.check(&ops, &mut arrays).expect("the fields fit"));
    drop(arrays);
    (result, all.iter().zip(&memory).flat_map(|(fields, bytes)| fields.bits(bytes)).collect())
}
