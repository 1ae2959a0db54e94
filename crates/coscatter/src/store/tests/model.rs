//! An exhaustive check of `state/takeover.rs`: every order of the steps of several starts on one folder, with no locks.
//!
//! A step is one call of the file system. A process may take no further step at any point, which stands for a kill or a hang.
//! Invariant: a start that came now would read every save that has counted.

use crate::store::names::StateName::{self, First, Moved, Numbered};
use std::collections::{BTreeMap, HashSet, VecDeque};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

/// A state is the set of saves that have led to it, one bit for each.
type Saves = u16;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    ReadsBeforeItCreates,
    CreatesWithoutExcl,
    DoesNotLookAfterASave,
    RemovesLowerFilesBeforeItCopies,
    RemovesItsFileWhenItIsSuperseded,
    LeavesStateToFormat5,
    PutsNothingInThePlaceOfState,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Step {
    Open,
    Create,
    Claim,
    GiveBack,
    MoveAside,
    MakePlaceholder,
    List,
    /// The highest of the listed names that it has not read yet.
    Read,
    ListAgain,
    Copy,
    Write,
    Look,
    Stat,
    RemoveLower,
    /// The steps of a save in format 5.
    Secure5,
    Write5,
    Stat5,
    End,
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct Process {
    step: Step,
    /// Its own file, and the name of that. Before it has one, the highest name that it has seen.
    file: usize,
    name: StateName,
    must_fence_format_5: bool,
    state: Saves,
    saves_left: u8,
    listed: Vec<StateName>,
    unread: usize,
    read: Option<Saves>,
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct World {
    names: BTreeMap<StateName, usize>,
    /// Process `n` makes the files `2n` and `2n + 1`.
    files: Vec<Option<Saves>>,
    counted: Saves,
    processes: Vec<Process>,
}

impl World {
    /// Process 0 has the store, and the others start. Each makes as many saves as is given for it.
    fn new(saves: &[u8], name: StateName, first_step: Step) -> World {
        let process = |(nth, &saves_left)| Process {
            step: if nth == 0 { first_step } else { Step::Open },
            file: 2 * nth,
            name,
            must_fence_format_5: false,
            state: 0,
            saves_left,
            listed: Vec::new(),
            unread: 0,
            read: None,
        };
        let mut files = vec![None; 2 * saves.len()];
        files[0] = Some(0);
        World {
            names: [(name, 0)].into(),
            files,
            counted: 0,
            processes: saves.iter().enumerate().map(process).collect(),
        }
    }

    fn newest(&self) -> Option<(StateName, Saves)> {
        self.names.iter().rev().find_map(|(&name, &file)| Some((name, self.files[file]?)))
    }

    fn create(&mut self, name: StateName, file: usize) -> bool {
        *self.names.entry(name).or_insert(file) == file
    }

    fn listing(&self) -> Vec<StateName> {
        self.names.keys().copied().collect()
    }

    /// Takes the next step of process `nth`.
    fn advance(&mut self, nth: usize, has_room: bool, flaw: Option<Flaw>) {
        let mut it = self.processes[nth].clone();
        it.step = match it.step {
            Step::Write | Step::Look | Step::Stat | Step::RemoveLower => self.save(&mut it, nth, flaw),
            Step::Secure5 | Step::Write5 | Step::Stat5 => self.save_in_format_5(&mut it, nth),
            Step::List | Step::Read | Step::ListAgain => self.read(&mut it),
            _ => self.take_over(&mut it, has_room, flaw),
        };
        if it.step == Step::End {
            it = World::new(&[0], First, Step::End).processes.remove(0);
        }
        self.processes[nth] = it;
    }

    fn is_superseded(&self, it: &Process) -> bool {
        self.names.keys().next_back() > Some(&it.name)
    }

    fn take_over(&mut self, it: &mut Process, has_room: bool, flaw: Option<Flaw>) -> Step {
        let has = |planted| flaw == Some(planted);
        match it.step {
            Step::Open => {
                let (name, state) = self.newest().unwrap_or((First, 0));
                it.must_fence_format_5 = !matches!(name, Numbered(_)) && !has(Flaw::LeavesStateToFormat5);
                (it.name, it.state) = (self.listing().pop().unwrap_or(First), state);
                Step::Create
            }
            Step::Create => {
                it.name = Numbered(it.name.next_number());
                if has(Flaw::CreatesWithoutExcl) {
                    it.file = *self.names.entry(it.name).or_insert(it.file);
                }
                if self.create(it.name, it.file) { Step::Claim } else { Step::End }
            }
            Step::Claim if !has_room || self.is_superseded(it) => Step::GiveBack,
            Step::Claim if has(Flaw::ReadsBeforeItCreates) => Step::Copy,
            Step::Claim => {
                if it.must_fence_format_5 {
                    Step::MoveAside
                } else {
                    Step::List
                }
            }
            Step::GiveBack => {
                self.names.remove(&it.name);
                Step::End
            }
            Step::MoveAside => {
                if let (Some(file), Numbered(number)) = (self.names.remove(&First), it.name) {
                    self.names.insert(Moved(number), file);
                }
                if has(Flaw::PutsNothingInThePlaceOfState) { Step::List } else { Step::MakePlaceholder }
            }
            Step::MakePlaceholder => {
                if self.create(First, it.file + 1) {
                    Step::List
                } else {
                    Step::End
                }
            }
            Step::Copy if has(Flaw::RemovesLowerFilesBeforeItCopies) => {
                self.names.retain(|&name, _| name >= it.name);
                Step::Write
            }
            Step::Copy => {
                self.files[it.file] = Some(it.state);
                Step::Write
            }
            _ => unreachable!(),
        }
    }

    /// `check_unchanged`.
    fn read(&mut self, it: &mut Process) -> Step {
        match it.step {
            Step::List => {
                it.listed = self.listing();
                (it.unread, it.read) = (it.listed.len(), None);
                Step::Read
            }
            Step::Read if it.unread == 0 => Step::ListAgain,
            Step::Read => {
                it.unread -= 1;
                it.read = self.names.get(&it.listed[it.unread]).and_then(|&file| self.files[file]);
                if it.read.is_some() { Step::ListAgain } else { Step::Read }
            }
            _ if std::mem::take(&mut it.listed) != self.listing() => Step::List,
            _ if it.read.take().unwrap_or(0) != it.state || self.is_superseded(it) => Step::End,
            _ => Step::Copy,
        }
    }

    fn write(&mut self, it: &mut Process, nth: usize) {
        it.saves_left -= 1;
        it.state |= 1 << (4 * nth + usize::from(it.saves_left));
        self.files[it.file] = Some(it.state);
    }

    fn count(&mut self, it: &Process, next: Step) -> Step {
        self.counted |= it.state;
        if it.saves_left > 0 { next } else { Step::End }
    }

    fn save(&mut self, it: &mut Process, nth: usize, flaw: Option<Flaw>) -> Step {
        match it.step {
            Step::Write => {
                self.write(it, nth);
                if flaw == Some(Flaw::DoesNotLookAfterASave) { Step::Stat } else { Step::Look }
            }
            Step::Look if !self.is_superseded(it) => Step::Stat,
            Step::Look if flaw == Some(Flaw::RemovesItsFileWhenItIsSuperseded) => Step::GiveBack,
            Step::Stat if self.names.get(&it.name) == Some(&it.file) => Step::RemoveLower,
            Step::RemoveLower => {
                match self
                    .listing()
                    .into_iter()
                    .find(|&name| name < it.name && name != First && it.name > First)
                {
                    Some(lowest) => {
                        self.names.remove(&lowest);
                        Step::RemoveLower
                    }
                    None => self.count(it, Step::Write),
                }
            }
            _ => Step::End,
        }
    }

    fn save_in_format_5(&mut self, it: &mut Process, nth: usize) -> Step {
        match (it.step, self.names.get(&First)) {
            (Step::Write5, _) => {
                self.write(it, nth);
                Step::Stat5
            }
            (Step::Secure5, None) if it.file == 0 => {
                it.file = 1;
                self.create(First, it.file);
                Step::Write5
            }
            (Step::Secure5, Some(&file)) if file == it.file => Step::Write5,
            (Step::Stat5, Some(&file)) if file == it.file => self.count(it, Step::Secure5),
            (Step::Stat5, None) if it.saves_left > 0 => Step::Secure5,
            _ => Step::End,
        }
    }
}

/// Gives the number of states, or the shortest way to lose a save. Without `overlap`, a start ends all earlier ones but process 0.
fn check(start: World, overlap: bool, flaw: Option<Flaw>) -> Result<usize, String> {
    // Only hashes are kept. Among a million states, the odds of a collision are 1 in 30 million.
    let (hasher, mut seen, mut has_counted_last) =
        (BuildHasherDefault::<DefaultHasher>::new(), HashSet::new(), false);
    let mut open = VecDeque::from([(start, Vec::new())]);
    while let Some((world, steps)) = open.pop_front() {
        if world.counted & !world.newest().map_or(0, |(_, state)| state) != 0 {
            return Err(format!("{steps:?}"));
        }
        has_counted_last |= (0..world.processes.len()).all(|nth| world.counted >> (4 * nth) & 1 == 1);
        let last_begun = world.processes.iter().rposition(|it| it.step != Step::Open).unwrap_or(0);
        for (nth, it) in world.processes.iter().enumerate() {
            // The starts are alike, so they begin in order.
            if it.step == Step::End || nth > last_begun + 1 || (!overlap && (1..last_begun).contains(&nth)) {
                continue;
            }
            for has_room in [true, false].into_iter().filter(|&has_room| has_room || it.step == Step::Claim) {
                let mut next = world.clone();
                next.advance(nth, has_room, flaw);
                if seen.insert(hasher.hash_one(&next)) {
                    open.push_back((next, [&steps[..], &[(nth as u8, it.step)]].concat()));
                }
            }
        }
    }
    assert!(has_counted_last, "in no order do all processes save");
    Ok(seen.len())
}

fn check_all(flaw: Option<Flaw>) -> Result<[usize; 3], String> {
    Ok([
        check(World::new(&[2, 2, 2], First, Step::Write), true, flaw)?,
        check(World::new(&[3, 1, 1, 1], First, Step::Secure5), false, flaw)?,
        check(World::new(&[2, 1, 1, 1], Numbered(1), Step::Write), true, flaw)?,
    ])
}

#[test]
fn no_order_of_steps_and_crashes_loses_a_save() {
    println!("states: {:?}", check_all(None).expect("a save is lost"));
}

#[test]
fn each_planted_flaw_loses_one() {
    use Flaw::*;
    for flaw in [
        ReadsBeforeItCreates,
        CreatesWithoutExcl,
        DoesNotLookAfterASave,
        RemovesLowerFilesBeforeItCopies,
        RemovesItsFileWhenItIsSuperseded,
        LeavesStateToFormat5,
        PutsNothingInThePlaceOfState,
    ] {
        let steps = check_all(Some(flaw)).expect_err(&format!("{flaw:?}"));
        println!("{flaw:?}: {steps}");
    }
}
