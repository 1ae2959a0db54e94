//! Gives a [`Node`] its clock, its links, its store and its caller, and a thread to run on.

use crate::alarm::Alarm;
use crate::config::Config;
use crate::desk::{Desk, Drive, End, Message};
use crate::error::{Error, Result};
use crate::floats::PlainFloats;
use crate::helm::{self, Helm};
use crate::key::Key;
use crate::logs::Logs;
use crate::net::{Net, NetConfig, check_descriptors};
use crate::observe::Observer;
use crate::pace::{BRIEF_ROUND, Pace};
use crate::store::{Found, Place, Serving, Store};
use crate::threads;
use coscatter_core::Node;
use coscatter_core::model::{Card, Durability, Incarnation, Settings, Time};
use coscatter_core::node::{Action, Answer, Boot, Event, Notice};
use rustix::time::{ClockId, clock_gettime};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::JoinHandle;
use std::time::{Duration, Instant, SystemTime};
use tracing::Dispatch;

/// How long a rank that is done may spend on sending its last frames.
const DRAIN_PATIENCE: Duration = Duration::from_secs(2);
/// How often the engine looks whether the program has installed a subscriber for logs.
const LOGS_CHECK: Duration = Duration::from_secs(1);

/// A running engine. Dropping this stops it, and tells no other rank.
pub(crate) struct Running {
    pub desk: Arc<Desk>,
    thread: Option<JoinHandle<()>>,
}

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.desk.send(Message::Halt(End::Dropped));
        let Some(thread) = self.thread.take() else { return };
        if self.desk.is_forked() {
            // The thread does not exist in this process, so it can be neither joined nor detached.
            std::mem::forget(thread);
        } else if thread.thread().id() != std::thread::current().id() && !helm::is_steering() {
            let _ = thread.join();
        }
    }
}

/// Opens the store and the sockets, and sets the node going.
pub(crate) fn start(config: &Config, settings: Settings) -> Result<Running> {
    let (rank, level) = (config.rank, config.log);
    let _logs = Logs::enter(rank, level);
    // A process's age decides which start is the later, so it counts while a disk or a lock holds it up.
    let (clock, wall_clock) = (Clock::start(), SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default());
    let key = config.key.clone().unwrap_or_else(Key::random);
    // The store comes first: once its lock is ours, a predecessor is gone and its ports are free.
    let (opened, found) = match settings.terms.durability {
        Durability::Stored => Store::open(place(config, &key)).map(|(store, found)| (Some(store), found))?,
        Durability::Bare => (None, Found { id: random()?, saved: None, blocks: Vec::new() }),
    };
    let observer = Observer::new(config, &key)?;
    let net = Net::bind(NetConfig {
        key,
        rank: settings.rank,
        terms: settings.terms,
        seeds: config.seeds.clone(),
        interface: config.interface.clone(),
        ports: config.ports.clone(),
        host: config.host.clone(),
    })?;
    let desk = Arc::new(Desk::new(net.waker(), config.deadline));
    let alarm = Alarm::new(net.traffic()).map_err(alarm_failed)?;
    let replies = desk.clone();
    let report = move |reply: Result<_>| {
        let halt = |error| Message::Halt(End::Broken(error));
        let _ = replies.send(reply.map_or_else(halt, |reply| Message::Event(Event::Disk(reply))));
    };
    let store = opened.map(|store| store.serve(report)).transpose()?;

    let boot = boot(config, &settings, &net, found, wall_clock)?;
    tracing::info!("joining {} rank(s), after {} restart(s)", config.size, config.restarts);
    let engine_desk = desk.clone();
    let thread = threads::spawn("coscatter", move || {
        let (mut logs, _floats) = (Logs::enter(rank, level), PlainFloats::enter());
        let (desk, mut store) = (engine_desk, store);
        let shared = Arc::new(Shared {
            helm: Helm::new(None),
            alarm,
            is_brisk: false.into(),
            logs: logs.subscriber(),
        });
        let ran = threads::contain(|| {
            let node = Node::new(settings, boot);
            *shared.helm.lock() = Some(Engine::new(node, net, store.take(), desk.clone(), clock, observer));
            desk.offer(Arc::<Shared>::downgrade(&shared));
            shared.run(&mut logs)
        });
        // However it ended, the node and the sockets are gone after this: to its peers, the rank is.
        let engine = shared.helm.lock().take();
        let dropped = threads::contain(|| store = engine.and_then(|engine| engine.store));
        let end = dropped.and(ran).unwrap_or_else(End::Broken);
        if let Some(store) = store.take_if(|_| matches!(end, End::Closed)) {
            store.close();
        }
        desk.finish(end);
    })?;
    Ok(Running { desk, thread: Some(thread) })
}

fn place(config: &Config, key: &Key) -> Place {
    if let Some(root) = &config.store {
        return Place::Given(root.join(format!("rank-{}", config.rank)));
    }
    let tag = key.tag(&[b"temporary store", format!("{} of {}", config.rank, config.size).as_bytes()]);
    let name = format!("coscatter-{}-rank-{}", &tag.to_hex()[..24], config.rank);
    Place::Temporary { folder: std::env::temp_dir().join(name), awaits_restart: config.size > 1 }
}

fn boot(config: &Config, settings: &Settings, net: &Net, found: Found, wall_clock: Duration) -> Result<Boot> {
    let card = Card {
        rank: settings.rank,
        incarnation: Incarnation(wall_clock.as_nanos() as u64),
        address: net.address(),
        host: net.host(),
        store: found.id,
        terms: settings.terms,
    };
    Ok(Boot {
        card,
        seeds: config.seeds.clone(),
        saved: found.saved,
        blocks: found.blocks,
        entropy: random()?,
    })
}

fn alarm_failed(error: std::io::Error) -> Error {
    Error::from_io("setting the engine's alarm", error)
}

fn random() -> Result<u64> {
    getrandom::u64().map_err(|error| Error::from_io("drawing random bits", error))
}

/// Counts the time that the machine was suspended too, so that a rank knows how long it was away.
struct Clock(Duration);

impl Clock {
    fn start() -> Clock {
        Clock(Clock(Duration::ZERO).now())
    }

    fn now(&self) -> Time {
        Duration::try_from(clock_gettime(ClockId::Boottime)).unwrap_or_default().saturating_sub(self.0)
    }
}

/// What the engine's thread shares with the callers who stand in for it.
struct Shared {
    helm: Helm<Option<Engine>>,
    /// Set only by whoever has the helm.
    alarm: Alarm,
    /// See [`Pace::is_brisk`].
    is_brisk: AtomicBool,
    logs: Dispatch,
}

impl Shared {
    fn run(&self, logs: &mut Logs) -> End {
        let mut logs_checked = Instant::now();
        loop {
            if logs_checked.elapsed() > LOGS_CHECK {
                logs.give_way();
                logs_checked = Instant::now();
            }
            let mut helm = self.helm.lock();
            let Some(engine) = helm.as_mut() else { return End::Dropped };
            let sleep = engine.turn().unwrap_or_default();
            if let Some(end) = engine.finish() {
                return end;
            }
            self.is_brisk.store(engine.pace.is_brisk(), Relaxed);
            let nap = engine.net.nap(&engine.node, sleep);
            if nap.is_zero() {
                continue;
            } else if let Err(error) = self.alarm.set(nap) {
                return End::Broken(alarm_failed(error));
            }
            drop(helm);
            self.alarm.wait();
        }
    }
}

impl Drive for Shared {
    fn drive(&self, is_done: &dyn Fn() -> bool) {
        let began = Instant::now();
        let is_over = || is_done() || began.elapsed() > BRIEF_ROUND;
        if !self.is_brisk.load(Relaxed) {
            return;
        }
        self.helm.take_over(is_over, |engine| {
            let Some(engine) = engine else { return };
            let (_logs, _floats) = (Logs::share(self.logs.clone()), PlainFloats::enter());
            // If this fails, the thread only wakes for nothing.
            let _ = self.alarm.turn_off();
            let drove = threads::contain(|| engine.drive(is_over));
            let sleep = self.alarm.turn_on(*drove.as_ref().unwrap_or(&Duration::ZERO));
            match drove.and(sleep.map_err(alarm_failed)) {
                Ok(()) => self.is_brisk.store(engine.pace.is_brisk(), Relaxed),
                Err(error) => engine.halt = Some(End::Broken(error)),
            }
        });
    }
}

struct Engine {
    node: Node,
    net: Net,
    store: Option<Serving>,
    desk: Arc<Desk>,
    clock: Clock,
    observer: Observer,
    pace: Pace,
    events: Vec<Event>,
    messages: Vec<Message>,
    /// Why it must stop, once its last frames are sent.
    end: Option<End>,
    /// Why it must stop at once.
    halt: Option<End>,
}

impl Engine {
    fn new(
        node: Node,
        net: Net,
        store: Option<Serving>,
        desk: Arc<Desk>,
        clock: Clock,
        observer: Observer,
    ) -> Engine {
        let (pace, events, messages) = Default::default();
        Engine { node, net, store, desk, clock, observer, pace, events, messages, end: None, halt: None }
    }

    /// Takes in what has come, and works for about a millisecond at most.
    ///
    /// Gives how long the engine may then sleep, unless it has stopped.
    fn turn(&mut self) -> Option<Duration> {
        if self.end.is_some() || self.halt.is_some() {
            return None;
        }
        self.net.turn(&self.node, Duration::ZERO, &mut self.events);
        self.desk.collect(&mut self.messages);
        let (now, was_quiet) = (self.clock.now(), self.events.is_empty() && self.messages.is_empty());
        for message in self.events.drain(..).map(Message::Event).chain(self.messages.drain(..)) {
            match message {
                Message::Event(event) => self.node.handle(now, event),
                Message::Status(reply) => drop(reply.send(self.node.status())),
                Message::Halt(end) => {
                    self.halt = Some(end);
                    return None;
                }
            }
        }
        // Votes, credit and echoes leave before the computing, not a millisecond later.
        self.carry_out();
        self.flush();
        let busy = self.end.is_none() && self.node.work(self.clock.now());
        self.carry_out();
        let now = self.clock.now();
        let spins = self.pace.should_spin(now, self.node.has_open_call());
        if spins && was_quiet && !busy {
            self.flush();
            std::thread::yield_now();
        }
        Some(if busy || spins { Duration::ZERO } else { self.node.wake_at().saturating_sub(now) })
    }

    /// Turns on a caller's thread, and gives how long the engine's own may then sleep.
    fn drive(&mut self, is_over: impl Fn() -> bool) -> Duration {
        let mut sleep = self.turn();
        while sleep == Some(Duration::ZERO) && !is_over() {
            sleep = self.turn();
        }
        if self.end.is_some() || self.halt.is_some() {
            return Duration::ZERO;
        }
        // This passes the outcome on, before the caller goes back to its own work.
        self.net.nap(&self.node, sleep.unwrap_or_default())
    }

    fn flush(&mut self) {
        if self.halt.is_none() {
            self.net.flush(&self.node);
        }
    }

    /// If the engine must stop, sends its last frames and says why.
    fn finish(&mut self) -> Option<End> {
        if self.halt.is_none() && self.end.is_some() {
            self.net.drain(&self.node, DRAIN_PATIENCE);
            self.halt = self.end.take();
        }
        self.halt.clone()
    }

    fn carry_out(&mut self) {
        let mut for_disk = Vec::new();
        while let Some(action) = self.node.poll() {
            match action {
                Action::Send(to, frame, urgency) => self.net.send(&self.node, to, frame, urgency),
                Action::Disconnect(peer) => self.net.disconnect(peer),
                Action::Post(to, message) => self.net.post(to, message),
                Action::Disk(request) => for_disk.push(request),
                Action::Notice(notice) => self.pass_on(notice),
            }
        }
        if let Some(store) = &self.store
            && !for_disk.is_empty()
        {
            // Waking the store's thread takes as long as several frames do.
            self.net.flush(&self.node);
            store.request(for_disk);
        }
    }

    fn pass_on(&mut self, notice: Notice) {
        self.observer.note(&notice);
        match notice {
            Notice::Roster(roster) => {
                match check_descriptors(roster.topology().hosts(), self.node.ranks_on_host()) {
                    Ok(()) => self.desk.set_roster(roster),
                    Err(error) => self.end = Some(End::Broken(error)),
                }
            }
            Notice::Joined { .. } if self.end.is_some() => {}
            Notice::Ledger(ledger) => self.desk.set_ledger(ledger),
            Notice::Joined { restarted } => self.desk.set_joined(restarted),
            // The caller may exit once it hears this, so it hears it last of all, as the desk's end.
            Notice::Answer(_, Answer::Closed) => self.end = Some(End::Closed),
            Notice::Answer(ticket, answer) => self.desk.answer(ticket, answer),
            Notice::Stopped(stop) => self.end = Some(End::Broken(Error::Stopped(stop))),
        }
    }
}
