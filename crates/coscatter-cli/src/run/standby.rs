//! A supervisor's dealings with a job on several machines: it learns from the job which ranks it is to run.
//!
//! The job gives it numbers of ranks and addresses. What it runs is only ever its own command line.

use super::args::Args;
use super::bookmark::Bookmark;
use super::output::Output;
use super::store::quoted;
use anyhow::{Result, bail, ensure};
use coscatter::observe::{
    Cause, Courier, Duty, Ending, Leaseholder, Note, Offer, Process, Purpose, Reply, Verdict, job_in_store,
    name_ranks,
};
use coscatter::{Config, Rank};
use std::collections::{BTreeMap, BTreeSet};
use std::net::{SocketAddr, UdpSocket};
use std::path::PathBuf;
use std::time::{Duration, Instant};

/// How often it looks for replies, or else only for its ranks' notes.
const TURN: Duration = Duration::from_millis(10);
const IDLE_TURN: Duration = Duration::from_millis(100);
/// How long the voters must be gone before the job counts as ended. They may only be restarting.
const LAST_CALL: Duration = Duration::from_secs(5);
/// How long a launcher holds back its own ranks for a seed that is silent, and in a running job for a word of its leader.
const SEED_PATIENCE: Duration = Duration::from_secs(1);
const LEADER_PATIENCE: Duration = Duration::from_secs(3);
/// How long it takes no ranks after its program has failed to join. The time doubles.
const FIRST_REST: Duration = Duration::from_secs(4);
const LONGEST_REST: Duration = Duration::from_secs(32);
/// A rank that has failed to join so often in a row counts as gone for good.
const MAX_TAKE_BACKS: u32 = 3;

/// How often a rank is restarted, beyond `--max-restarts`, that ends while the job replaces a slow host.
const FREE_RESTARTS: u32 = 3;

const LAPSED: &str = "the job has not renewed the takeover, so these ranks are ended before they join";
const NO_THIRD_COPIES: &str =
    "another host could not store third copies of these ranks' blocks, so they stay where they were";
const NO_RETURN: &str = "this machine's ranks have not all returned. Make room on the other hosts, and run this command \
    again; or, to move without third copies, first end the launcher that has those ranks";
const OTHER_JOB: &str = "the ranks that answer at the seeds are of another job, and are passed over. To serve that one, \
    give its id as --job";

/// Which further ranks a launcher would take.
#[derive(PartialEq)]
enum Role {
    /// Those of a whole host, until they have joined.
    Spare,
    /// These of its command line, each on a host of that name.
    Own(Vec<(Rank, String)>),
    /// None, since the return of these has failed. It stays until an epoch has begun with another process for one of them.
    /// The others' old processes may never have been shut out.
    TurnedBack(Vec<Rank>),
    Absorber,
    Full,
}

/// What the supervisor must do.
pub enum Change {
    Start(Vec<Rank>),
    Kill(Vec<Rank>),
}

pub struct Standby<'a> {
    courier: Courier,
    leases: Leaseholder,
    role: Role,
    args: &'a Args,
    own: Vec<Rank>,
    store: PathBuf,
    bookmark: Bookmark,
    config: Config,
    machine: String,
    output: &'a Output,
    began: Instant,
    /// The ranks that have been started, and neither given back nor superseded.
    running: BTreeSet<Rank>,
    /// The last process of each rank that has said that it joined.
    members: BTreeMap<Rank, Process>,
    /// Where each of those listens.
    addresses: BTreeMap<Rank, SocketAddr>,
    /// How often each rank has been taken back since it last joined.
    taken_back: BTreeMap<Rank, u32>,
    /// The ranks whose calls fail since the job replaces a slow host, until one commits, each with its free restarts.
    interrupted: BTreeMap<Rank, u32>,
    /// This machine has a seed, or the job has left all that have.
    is_meeting_place: bool,
    /// These are counted in turns, so that a launcher which was paused asks again before it gives up.
    silence: Duration,
    leaders_silence: Duration,
    /// Since a call was first heard to wait for an absent rank, unless the job has been heard to have all since.
    absence: Option<Duration>,
    has_closed: bool,
    /// The ranks that were being taken back when the job closed. Any that had not joined it had another process there.
    outrun: Vec<Rank>,
    waited_at: Instant,
    rest: Duration,
    rests_until: Instant,
    /// The last reason for waiting that it has given.
    said: String,
    has_met: bool,
}

impl<'a> Standby<'a> {
    /// `own` has the ranks of the command line, each with the name of its host.
    pub fn new(
        args: &'a Args,
        output: &'a Output,
        machine: String,
        own: Vec<(Rank, String)>,
    ) -> Result<Standby<'a>> {
        let store = PathBuf::from(std::env::var_os("COSCATTER_STORE").unwrap_or_default());
        let seeds = std::env::var("COSCATTER_SEEDS").unwrap_or_default();
        let job = std::env::var("COSCATTER_JOB").unwrap_or_default();
        let mut bookmark = Bookmark::read(&store, &machine, &job, &seeds).unwrap_or_else(|error| {
            output.note(format_args!("cannot read which ranks this machine had taken over: {error}"));
            Bookmark::new(&job, &seeds)
        });
        // Its name may go too, while the option stays in a script.
        let mut via = Config::default();
        if let Err(error) = args.via.iter().try_for_each(|it| via.set("COSCATTER_SEEDS", it)) {
            output.note(format_args!("doing without --via, which is read like {error}"));
        }
        via.seeds.retain(|it| !bookmark.reserve_seeds.contains(it));
        bookmark.reserve_seeds.append(&mut via.seeds);
        // A bad setting shows now, and not when the spare is needed.
        let config = Config::from_env_knowing(&bookmark.reserve_seeds)?;
        if let Some(other) = job_in_store(&store).filter(|it| args.spare && *it != job) {
            bail!(
                "this spare's store has the job `{other}`. To serve that one, give --job {}. Otherwise give it an empty store",
                quoted(&other)
            );
        }
        let mut courier = Courier::new(&config)?;
        if !args.spare {
            courier.follow_next_job();
        }
        let began = Instant::now();
        let mut leases = Leaseholder::new(courier.launchers_offer(args.ranks), machine.clone());
        courier.add_seeds(&bookmark.reserve_seeds);
        courier.add_seeds(&bookmark.voters);
        let ranks = Vec::from_iter(own.iter().map(|it| it.0));
        bookmark
            .taken
            .values()
            .filter(|it| !ranks.contains(&it.rank()))
            .for_each(|it| leases.inherit(it.clone()));
        let is_here = |seed: &SocketAddr| UdpSocket::bind((seed.ip(), 0)).is_ok();
        Ok(Standby {
            is_meeting_place: !bookmark.reserve_seeds.is_empty() || config.seeds.iter().any(is_here),
            addresses: BTreeMap::new(),
            taken_back: BTreeMap::new(),
            interrupted: BTreeMap::new(),
            leases,
            courier,
            role: if args.spare { Role::Spare } else { Role::Own(own) },
            args,
            own: ranks,
            store,
            bookmark,
            absence: None,
            has_closed: false,
            outrun: Vec::new(),
            config,
            machine,
            output,
            began,
            running: BTreeSet::new(),
            members: BTreeMap::new(),
            silence: Duration::ZERO,
            leaders_silence: Duration::ZERO,
            waited_at: began,
            rest: FIRST_REST,
            rests_until: began,
            said: String::new(),
            has_met: false,
        })
    }

    /// For the ranks that start now: which may fence their folders, and whom to greet beside the seeds.
    pub fn briefing(&self) -> impl Iterator<Item = Note> {
        let voters = Some(self.courier.voters().to_vec()).filter(|it| !it.is_empty()).map(Note::Voters);
        let leased = self.running.iter().copied().filter(|&it| self.leases.may_fence(it)).collect();
        [Note::Leased(leased)].into_iter().chain(voters).chain(
            Some(self.bookmark.reserve_seeds.clone()).filter(|it| !it.is_empty()).map(Note::ReserveSeeds),
        )
    }

    /// Where a rank that starts now is to meet the job, if no seed's name resolves.
    pub fn known_seeds(&self) -> Vec<SocketAddr> {
        BTreeSet::from_iter(self.config.seeds.iter().chain(&self.bookmark.reserve_seeds))
            .into_iter()
            .copied()
            .collect()
    }

    fn note_absence(&mut self, reply: &Reply) {
        if reply.history.is_some() && !self.has_closed {
            self.absence =
                self.absence.or(reply.is_waiting.then_some(Duration::ZERO)).filter(|_| reply.misses_ranks);
        }
    }

    /// Whether the job has lacked a rank for longer than `--max-absence`.
    pub fn is_out_of_patience(&self) -> bool {
        self.absence.zip(self.args.max_absence).is_some_and(|(absence, limit)| absence > limit)
    }

    /// The process of `rank` has ended with 0.
    pub fn note_success(&self, rank: Rank) {
        if self.args.list_finished && self.has_closed && self.members.contains_key(&rank) {
            self.output.note(format_args!("finished rank {rank}"));
        }
    }

    /// Whether the launcher must stay even if none of its ranks runs.
    pub fn is_waiting(&self) -> bool {
        matches!(self.role, Role::Spare | Role::Own(_) | Role::TurnedBack(_)) || self.awaits_successor()
    }

    fn awaits_successor(&self) -> bool {
        self.leases.offer().stopped.iter().any(|it| matches!(it, Process::Member(..)))
    }

    fn change_bookmark(&mut self, change: impl FnOnce(&mut Bookmark)) {
        let before = self.bookmark.clone();
        change(&mut self.bookmark);
        if self.bookmark != before
            && let Err(error) = self.bookmark.write(&self.store, &self.machine)
        {
            self.output
                .note(format_args!("cannot note this machine's part in the job for its next start: {error}"));
        }
    }

    /// How soon it must be polled again.
    pub fn turn(&self) -> Duration {
        if self.is_active() { TURN } else { IDLE_TURN }
    }

    /// Whether it has anything to say to the job.
    fn is_active(&self) -> bool {
        let Offer { taken, stopped, retaken, .. } = self.leases.offer();
        self.role != Role::Full
            || !taken.is_empty()
            || !stopped.is_empty()
            || !retaken.is_empty()
            || self.args.max_absence.is_some()
    }

    pub fn note(&mut self, note: Note) {
        match note {
            Note::Voters(voters) => {
                if !self.bookmark.taken.is_empty() {
                    self.change_bookmark(|it| it.voters.clone_from(&voters));
                }
                self.courier.try_voters(voters);
            }
            Note::ReserveSeeds(seeds) => {
                self.courier.add_seeds(&seeds);
                self.change_bookmark(|it| it.reserve_seeds = seeds);
            }
            Note::Leased(_) | Note::LastLeases(..) | Note::EndsAtRestart => {}
            Note::Interrupted { rank, is_slow } => {
                self.interrupted.entry(rank).or_insert(FREE_RESTARTS);
                self.leases.note_slow(rank, is_slow);
            }
            Note::WentOn(rank) => {
                self.interrupted.remove(&rank);
                self.leases.note_slow(rank, false);
            }
            Note::Listens(rank, address) => _ = self.addresses.insert(rank, address),
            Note::Closed => {
                (self.has_closed, self.absence) = (true, None);
                self.outrun = self.taken_back.keys().copied().collect();
            }
            Note::Joined(rank, name) => {
                self.has_closed = false;
                self.members.insert(rank, Process::Member(rank, name));
                self.leases.note_joined(rank);
                self.taken_back.remove(&rank);
                if !self.own.contains(&rank) {
                    self.change_bookmark(|it| _ = it.taken.insert(rank, Process::Member(rank, name)));
                }
            }
            Note::Superseded(rank) => _ = self.running.remove(&rank),
        }
    }

    /// Whether the job has made a call of `rank` fail, to replace a slow host, and none has committed since.
    pub fn is_interrupted(&self, rank: Rank) -> bool {
        self.interrupted.contains_key(&rank)
    }

    /// The process of `rank` has ended. Returns whether that was the job's own doing, so that it is to start again.
    pub fn excuse(&mut self, rank: Rank, has_succeeded: bool) -> bool {
        let left =
            self.interrupted.get_mut(&rank).filter(|left| **left > 0 && !(has_succeeded && self.has_closed));
        left.map(|left| *left -= 1).is_some()
    }

    /// The process of `rank` has ended as superseded. Its successor may yet die before it joins.
    pub fn note_superseded(&mut self, rank: Rank) {
        self.members.get(&rank).into_iter().for_each(|it| self.leases.note_stopped(it.clone()));
        self.silence = Duration::ZERO;
    }

    /// The process of `rank` has failed. If it was taken back and has not joined, another may have been first, so the job is
    /// asked again. Returns whether that is so.
    pub fn reconsider(&mut self, rank: Rank) -> bool {
        let Some(tries) = self.taken_back.get(&rank) else { return false };
        let is_superseded = !self.running.contains(&rank);
        let has_other_ranks = self.running.iter().any(|it| !self.taken_back.contains_key(it));
        if self.leases.is_joining(rank) || !(is_superseded || (has_other_ranks && *tries < MAX_TAKE_BACKS)) {
            return false;
        }
        match (self.members.get(&rank), self.bookmark.taken.get(&rank)) {
            (Some(member), _) => self.leases.note_stopped(member.clone()),
            (None, Some(last)) => self.leases.inherit(last.clone()),
            (None, None) => return false,
        }
        self.running.remove(&rank);
        self.silence = Duration::ZERO;
        if self.args.spare && self.running.is_empty() && self.members.is_empty() {
            self.role = Role::Spare;
        }
        true
    }

    /// The process of `rank` has ended, and is not restarted. If it was taken over and has not joined, the launcher gives back
    /// its share, and must kill those ranks.
    pub fn give_back(&mut self, rank: Rank) -> Option<Vec<Rank>> {
        let share = self.leases.note_failure(rank)?;
        self.drop_share(&share);
        (self.rests_until, self.rest) = (Instant::now() + self.rest, LONGEST_REST.min(2 * self.rest));
        Some(share)
    }

    /// Gives the next change. It never waits. A launcher that is ending only keeps the leases that it has.
    ///
    /// # Errors
    /// If a spare can never be of use, or no rank of a returning machine could move.
    pub fn poll(&mut self, takes_more: bool) -> Result<Option<Change>> {
        let change = loop {
            let mut outrun = std::mem::take(&mut self.outrun);
            outrun.retain(|it| self.running.contains(it) && self.taken_back.remove(it).is_some());
            if !outrun.is_empty() {
                break Some(Change::Kill(outrun));
            }
            if let Some(duty) = self.leases.poll(self.began.elapsed()) {
                match self.announce(duty) {
                    None => continue,
                    change => break change,
                }
            }
            self.update_role();
            self.leases.set_purpose(if takes_more { self.purpose() } else { Purpose::Watch });
            if !self.is_active() {
                break None;
            }
            // A thread that can't start now may at the next turn.
            let Ok(Some((reply, sent))) = self.courier.poll(self.leases.offer()) else { break self.wait()? };
            if let Some(change) = self.hear(&reply, sent)? {
                break Some(change);
            }
        };
        match &change {
            Some(Change::Start(ranks)) => self.note_starts(ranks),
            Some(Change::Kill(ranks)) => self.drop_share(ranks),
            None => {}
        }
        Ok(change)
    }

    fn note_starts(&mut self, ranks: &[Rank]) {
        self.running.extend(ranks);
        let mut taken = self.leases.joining();
        taken.retain(|it| !self.own.contains(&it.rank()));
        self.change_bookmark(|it| {
            taken.into_iter().for_each(|new| _ = it.taken.entry(new.rank()).or_insert(new))
        });
    }

    fn drop_share(&mut self, share: &[Rank]) {
        self.running.retain(|it| !share.contains(it));
        self.change_bookmark(|it| {
            it.taken.retain(|rank, last| matches!(last, Process::Member(..)) || !share.contains(rank))
        });
    }

    fn update_role(&mut self) {
        if let Role::Own(own) = &mut self.role {
            own.retain(|(rank, _)| !self.running.contains(rank) || self.leases.is_joining(*rank));
        }
        let Offer { taken, .. } = self.leases.offer();
        if self.role == Role::Own(Vec::new())
            || (self.role == Role::Spare && self.leases.has_joined() && taken.is_empty())
        {
            self.role = if self.args.absorb { Role::Absorber } else { Role::Full };
        }
    }

    fn purpose(&self) -> Purpose {
        let by_host = |&rank: &Rank| Process::OnHost(rank, self.machine.clone(), None);
        let own = || {
            let member = self.running.iter().find_map(|rank| self.members.get(rank).cloned());
            member.or_else(|| self.running.iter().find(|&&it| !self.leases.is_joining(it)).map(by_host))
        };
        let idle = if self.awaits_successor() { Purpose::TakeBack } else { Purpose::Watch };
        match &self.role {
            _ if Instant::now() < self.rests_until => Purpose::Watch,
            Role::Spare => Purpose::Spare,
            Role::Own(_) => Purpose::Return(self.unstarted()),
            Role::Absorber => own().map_or(idle, Purpose::Absorb),
            Role::TurnedBack(_) | Role::Full => idle,
        }
    }

    fn unstarted(&self) -> Vec<(Rank, String)> {
        let Role::Own(own) = &self.role else { return Vec::new() };
        own.iter().filter(|it| !self.running.contains(&it.0)).cloned().collect()
    }

    fn announce(&mut self, duty: Duty) -> Option<Change> {
        Some(match duty {
            Duty::Take(Cause::Return, ranks) => {
                self.output.note(format_args!("moving {} here from another host", name_ranks(&ranks)));
                Change::Start(ranks)
            }
            Duty::Take(cause, ranks) => {
                let kind = match cause {
                    Cause::Drain => "drained",
                    Cause::Slowness => "slow",
                    Cause::Loss | Cause::Return => "lost",
                };
                self.output.note(format_args!("taking over {} from a {kind} host", name_ranks(&ranks)));
                self.said.clear();
                Change::Start(ranks)
            }
            Duty::Kill(Ending::NoThirdCopies, ranks) => {
                self.output.note(NO_THIRD_COPIES);
                // Each further try would send the job back to its checkpoint.
                if matches!(self.role, Role::Own(_)) {
                    self.role = Role::TurnedBack(ranks.clone());
                }
                Change::Kill(ranks)
            }
            Duty::Kill(Ending::Lapsed | Ending::ProgramFailed, ranks) => {
                self.output.note(format_args!("{LAPSED}"));
                Change::Kill(ranks)
            }
            Duty::TakeBack(rank) => {
                self.output.note(format_args!(
                    "no other process has joined as rank {rank}, so it starts here again"
                ));
                if self.role == Role::Spare {
                    self.role = Role::Full;
                }
                *self.taken_back.entry(rank).or_default() += 1;
                Change::Start(vec![rank])
            }
            Duty::LetGo(rank) => {
                self.change_bookmark(|it| _ = it.taken.remove(&rank));
                self.interrupted.remove(&rank);
                return None;
            }
            Duty::StandBy => {
                if self.running.is_empty() {
                    self.output.note(
                        "the job has replaced this machine as slow, so it is now a spare of last resort",
                    );
                    (self.role, self.has_met) = (Role::Spare, true);
                }
                return None;
            }
        })
    }

    fn hear(&mut self, reply: &Reply, sent: Instant) -> Result<Option<Change>> {
        let is_other_world = reply.size as usize != self.config.size || reply.verdict == Verdict::Bare;
        if is_other_world {
            self.end_last_resort();
        }
        let is_spare = self.role == Role::Spare;
        // A world of another size may have the seeds for a while.
        if reply.size as usize != self.config.size {
            ensure!(
                !is_spare,
                "the job has {} ranks, but this spare was told of {}",
                reply.size,
                self.config.size
            );
            self.leases.forget_stopped();
            return Ok(self.start_own(|_| true));
        }
        self.note_absence(reply);
        if is_spare && reply.history.is_some() && !std::mem::replace(&mut self.has_met, true) {
            self.output.note(format_args!("this spare has met the job, and waits for a host to be lost"));
        }
        self.leases.hear(self.began.elapsed(), sent - self.began, reply);
        if !matches!(reply.verdict, Verdict::NoVacancy | Verdict::Undecided) {
            self.leaders_silence = Duration::ZERO;
        }
        let reason = match &reply.verdict {
            Verdict::Bare if is_spare => {
                bail!(
                    "the job is bare, so it has no copies for a spare to go on from; unset COSCATTER_DURABILITY"
                )
            }
            Verdict::Bare | Verdict::Closed => {
                if reply.verdict == Verdict::Bare && self.role == Role::Absorber {
                    self.output.note(
                        "this launcher absorbs no ranks: the job is bare, so it has no copies to go on from",
                    );
                    self.role = Role::Full;
                }
                self.leases.forget_stopped();
                return Ok(self.start_own(|_| true));
            }
            Verdict::Free(ranks) => return Ok(self.start_own(|rank| ranks.contains(rank))),
            Verdict::NoHolder(owner) if matches!(self.role, Role::Own(_)) => {
                format!(
                    "these ranks run on another host, and stay there while no other holder of rank {owner}'s blocks answers"
                )
            }
            Verdict::NoHolder(owner) => format!(
                "a host is lost, but is not taken over: no holder of rank {owner}'s blocks answers. \
                 Bring one back; or, to go on without those blocks, start the lost ranks by hand"
            ),
            Verdict::NoRoom(ranks) => format!(
                "a host is lost, but is not taken over: it had {ranks} ranks, and this spare has -n {}",
                self.leases.offer().room
            ),
            Verdict::Granted(..)
            | Verdict::NoVacancy
            | Verdict::Undecided
            | Verdict::Polling
            | Verdict::OtherJob
            | Verdict::Draining(_) => return Ok(None),
        };
        if reason != self.said {
            self.output.note(&reason);
            self.said = reason;
        }
        Ok(None)
    }

    /// A machine that has done its part ends well, whatever has become of the job.
    fn end_last_resort(&mut self) {
        if self.role == Role::Spare && self.leases.offer().is_last_resort {
            self.role = Role::Full;
        }
    }

    /// Starts ranks of the command line without a lease.
    fn start_own(&self, is_free: impl Fn(&Rank) -> bool) -> Option<Change> {
        let ranks = Vec::from_iter(self.unstarted().into_iter().map(|it| it.0).filter(is_free));
        (!ranks.is_empty()).then_some(Change::Start(ranks))
    }

    /// No reply is left to hear in this turn. This ends the waits that have no answer to expect.
    fn wait(&mut self) -> Result<Option<Change>> {
        let turn = std::mem::replace(&mut self.waited_at, Instant::now()).elapsed().min(2 * TURN);
        self.silence = self.courier.silence().min(self.silence + turn);
        self.leaders_silence += turn;
        // A machine that is cut off reaches no voter, and a call may wait on this machine alone.
        let own = self.running.iter().find_map(|rank| self.addresses.get(rank).copied());
        if let Some(reply) = self.courier.ask_neighbour(own.filter(|_| self.args.max_absence.is_some())) {
            self.note_absence(&reply);
        }
        self.absence = self.absence.map(|it| it + turn);
        if self.courier.has_met_only_other_job() && self.args.spare && self.said != OTHER_JOB {
            self.output.note(OTHER_JOB);
            self.said = OTHER_JOB.into();
        }
        let has_ended = self.courier.seems_ended() && self.silence > LAST_CALL;
        let is_silent = self.silence >= self.config.join_timeout;
        if has_ended || is_silent {
            self.leases.forget_stopped();
            if self.leases.offer().taken.is_empty() {
                self.end_last_resort();
            }
        }
        match self.role {
            _ if !self.leases.offer().taken.is_empty() => self.leaders_silence = Duration::ZERO,
            // Where the job meets, there may be only former spares left, so that nobody else would listen.
            Role::Spare
                if !self.has_met
                    && self.is_meeting_place
                    && self.awaits_successor()
                    && self.silence > LEADER_PATIENCE =>
            {
                self.leases.take_back_inherited()
            }
            Role::Spare if has_ended => {
                self.output.note(format_args!("the job has ended without this spare"));
                self.role = Role::Full;
            }
            Role::Spare => ensure!(
                !is_silent,
                "no rank of the job has answered this spare within COSCATTER_JOIN_TIMEOUT; it needs the job's seeds and key, and its id"
            ),
            Role::Own(_) => {
                let is_unasked = match self.courier.voters() {
                    [] => !self.courier.awaits_reply() || self.leaders_silence > SEED_PATIENCE,
                    _ if self.running.is_empty() => self.leaders_silence > LEADER_PATIENCE,
                    _ => has_ended || is_silent,
                };
                return Ok(self.start_own(|_| is_unasked));
            }
            Role::TurnedBack(ref ranks) if !ranks.iter().all(|&it| self.leases.has_stopped(it)) => {
                ensure!(!self.running.is_empty(), NO_RETURN);
                self.output.note(NO_RETURN);
                self.role = Role::Own(Vec::new());
            }
            Role::TurnedBack(_) | Role::Absorber | Role::Full => {}
        }
        Ok(None)
    }
}
