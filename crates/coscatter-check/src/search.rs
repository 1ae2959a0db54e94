//! Visits every state, remembering 64 bits of each. The main model is searched depth first, on several threads.

use crate::bounds::Bounds;
use crate::finding::{Finding, findings};
use crate::path::{Path, paths};
use crate::state::{Mixer, State};
use crate::step::Step;
use std::collections::{BTreeMap, HashSet, VecDeque};
use std::fmt::Debug;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

const SHARDS: usize = 1024;
/// How many states a thread expands before it shares what it has left.
const BATCH: usize = 2000;

/// What a search has seen.
pub struct Report {
    /// The number of distinct states, counting those that differ only in the order of ranks as one.
    pub states: usize,
    /// Each finding, with the steps of a run that leads to it.
    pub findings: BTreeMap<Finding, Vec<String>>,
    /// How many steps have taken each path.
    pub reached: BTreeMap<Path, usize>,
}

/// The steps that led to a state, the last first.
struct Trail(Step, Option<Arc<Trail>>);
type Visit = (State, Option<Arc<Trail>>);

struct Search<'a> {
    bounds: &'a Bounds,
    goal: Option<Finding>,
    seen: Vec<Mutex<HashSet<u64, BuildHasherDefault<Mixer>>>>,
    /// States to expand, and the number of threads that may add more.
    pool: Mutex<(Vec<Visit>, usize)>,
    found: Mutex<BTreeMap<Finding, Vec<Step>>>,
    reached: Mutex<BTreeMap<Path, usize>>,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Explores all that `bounds` allow, or until `goal` is found.
pub(crate) fn explore(bounds: &Bounds, goal: Option<Finding>, threads: usize) -> Report {
    let seen = (0..SHARDS).map(|_| Mutex::default()).collect();
    let pool = Mutex::new((vec![(State::default(), None)], 0));
    let search = Search { bounds, goal, seen, pool, found: Mutex::default(), reached: Mutex::default() };
    std::thread::scope(|scope| (0..threads.max(1)).for_each(|_| _ = scope.spawn(|| search.work())));
    let found = std::mem::take(&mut *lock(&search.found));
    let reached = std::mem::take(&mut *lock(&search.reached));
    Report {
        reached,
        states: 1 + search.seen.iter().map(|shard| lock(shard).len()).sum::<usize>(),
        findings: found
            .into_iter()
            .map(|(it, steps)| (it, tell(bounds, &shorten(bounds, it, steps))))
            .collect(),
    }
}

/// Counts a thread as busy until it is dropped, so that a panic leaves no other thread waiting.
struct Busy<'a>(&'a Mutex<(Vec<Visit>, usize)>);

impl Drop for Busy<'_> {
    fn drop(&mut self) {
        lock(self.0).1 -= 1;
    }
}

impl Search<'_> {
    fn work(&self) {
        let mut stack = Vec::new();
        while !self.goal.is_some_and(|goal| lock(&self.found).contains_key(&goal)) {
            let mut pool = lock(&self.pool);
            match pool.0.pop() {
                Some(visit) => stack.push(visit),
                None if pool.1 == 0 => return,
                None => {
                    drop(pool);
                    std::thread::yield_now();
                    continue;
                }
            }
            pool.1 += 1;
            drop(pool);
            let _busy = Busy(&self.pool);
            let mut reached = BTreeMap::new();
            for _ in 0..BATCH {
                let Some(visit) = stack.pop() else { break };
                self.expand(&visit, &mut stack, &mut reached);
            }
            reached
                .into_iter()
                .for_each(|(path, count)| *lock(&self.reached).entry(path).or_default() += count);
            lock(&self.pool).0.append(&mut stack);
        }
    }

    fn expand(&self, (state, trail): &Visit, stack: &mut Vec<Visit>, reached: &mut BTreeMap<Path, usize>) {
        for step in state.steps(self.bounds) {
            let next = state.after(self.bounds, step);
            paths(state, step, &next, &mut |path| *reached.entry(path).or_default() += 1);
            let fingerprint = next.fingerprint(self.bounds);
            if !lock(&self.seen[fingerprint as usize % SHARDS]).insert(fingerprint) {
                continue;
            }
            let (trail, mut is_wrong) = (Arc::new(Trail(step, trail.clone())), false);
            findings(&next, &mut |finding| {
                is_wrong |= finding.is_wrong();
                lock(&self.found).entry(finding).or_insert_with(|| trail.steps());
            });
            if !is_wrong {
                stack.push((next, Some(trail)));
            }
        }
    }
}

impl Trail {
    fn steps(&self) -> Vec<Step> {
        let trails = std::iter::successors(Some(self), |trail| trail.1.as_deref());
        let mut steps: Vec<Step> = trails.map(|trail| trail.0).collect();
        steps.reverse();
        steps
    }
}

/// Takes those of `steps` that are possible, and gives them if they lead to `finding`.
fn replay(bounds: &Bounds, finding: Finding, steps: impl Iterator<Item = Step>) -> Option<Vec<Step>> {
    let (mut state, mut taken, mut is_found) = (State::default(), Vec::new(), false);
    for step in steps {
        if state.steps(bounds).contains(&step) {
            state = state.after(bounds, step);
            taken.push(step);
            findings(&state, &mut |it| is_found |= it == finding);
        }
        if is_found {
            return Some(taken);
        }
    }
    None
}

/// A depth-first run wanders, so this leaves out each step that the finding does not need.
fn shorten(bounds: &Bounds, finding: Finding, mut steps: Vec<Step>) -> Vec<Step> {
    let without = |steps: &[Step], at: usize| {
        replay(bounds, finding, steps[..at].iter().chain(&steps[at + 1..]).copied())
    };
    while let Some(shorter) = (0..steps.len()).find_map(|at| without(&steps, at)) {
        steps = shorter;
    }
    steps
}

/// A line for each step, with the commit states that it changes.
fn tell(bounds: &Bounds, steps: &[Step]) -> Vec<String> {
    let mut state = State::default();
    let line = |&step: &Step| {
        let (before, mut line) = (state, step.to_string());
        state = state.after(bounds, step);
        for (at, epoch) in state.epochs().iter().enumerate() {
            if epoch.decided != before.epochs[at].decided {
                line += &format!(": epoch {at} has {:?}", epoch.decided);
            }
        }
        line
    };
    steps.iter().map(line).collect()
}

/// Searches a small model breadth first, or until `goal` is found, so that each finding has a shortest run.
pub(crate) fn breadth_first<S: Hash, T: Debug>(
    first: S,
    goal: Option<Finding>,
    judge: impl Fn(&S) -> (Option<Finding>, Vec<Path>),
    next: impl Fn(&S) -> Vec<(T, S)>,
) -> Report {
    let mut report = Report { states: 0, findings: BTreeMap::new(), reached: BTreeMap::new() };
    // For each state: the place of the one before it, and the step between them.
    let mut trails: Vec<Option<(usize, T)>> = vec![None];
    let (mut queue, mut seen) = (VecDeque::from([first]), HashSet::new());
    while let Some(state) =
        queue.pop_front().filter(|_| goal.is_none_or(|it| !report.findings.contains_key(&it)))
    {
        let (finding, paths) = judge(&state);
        paths.into_iter().for_each(|path| *report.reached.entry(path).or_default() += 1);
        if let Some(finding) = finding {
            let backwards =
                std::iter::successors(trails[report.states].as_ref(), |(before, _)| trails[*before].as_ref());
            let tell =
                || Vec::from_iter(backwards).iter().rev().map(|(_, step)| format!("{step:?}")).collect();
            report.findings.entry(finding).or_insert_with(tell);
        }
        for (step, after) in next(&state) {
            if seen.insert(BuildHasherDefault::<DefaultHasher>::default().hash_one(&after)) {
                trails.push(Some((report.states, step)));
                queue.push_back(after);
            }
        }
        report.states += 1;
    }
    report
}
