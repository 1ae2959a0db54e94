//! Gives a [`Node`] its clock, its links, its store and its caller, and a thread to run on.

mod affinity_hint;
mod alarm;
mod busy_poll;
mod cores;
mod demand;
mod drivers;
mod headroom;
mod opening;
mod progress_lock;
mod spin;
mod turns;

pub(crate) use headroom::lacking_bytes;

use crate::bootstrap::config::{Config, MovedSeeds};
use crate::bootstrap::key::Key;
use crate::bootstrap::world_id::Joining;
use crate::error::{Error, Result};
use crate::observe::Observer;
use crate::os::logs::Logs;
use crate::os::stack::boxed;
use crate::os::{threads, workers};
use crate::progress::requests::{End, Message, RequestQueue};
use crate::store::Found;
use crate::transport::{HeldSeeds, Net, NetConfig};
use alarm::Alarm;
use coscatter_base::{DiskReply, Durability, Incarnation, MemberInfo, Permit, Settings, Uptime};
use coscatter_core::Node;
use coscatter_core::node::{Event, StartupState};
use coscatter_os::fork;
use drivers::{Shared, alarm_failed, callers_stack};
use headroom::Headroom;
use opening::{Opened, Opening};
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::{Duration, SystemTime};
use turns::{Clock, Engine};

/// How long a call that must return still waits for the disk. A sound one finishes its work in far less.
pub(crate) const DISK_PATIENCE: Duration = Duration::from_secs(3);

/// A running engine. Dropping this stops it, and tells no other rank.
pub(crate) struct Running {
    pub requests: Arc<RequestQueue>,
    /// The store was refused, and the engine only tells the other ranks. A join that times out meanwhile gives this.
    pub refusal: Option<Box<Error>>,
    thread: Option<JoinHandle<()>>,
}

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.requests.send(Message::Halt(End::Dropped));
        let Some(thread) = self.thread.take() else { return };
        if self.requests.is_forked() {
            // The thread does not exist in this process, so it can be neither joined nor detached.
            std::mem::forget(thread);
        } else {
            let _ = thread.join();
        }
    }
}

/// Opens the store and the sockets, and sets the node going.
pub(crate) fn start(config: &Config, settings: Settings, logs: &Logs, joining: &Joining) -> Result<Running> {
    // What is started from here takes this thread's subscriber.
    let (subscriber, _relayed) = (logs.subscriber(), Logs::share(logs.subscriber()));
    // A process's age decides which start is the later, so it counts while a disk or a lock holds it up.
    let (clock, wall_clock) = (Clock::start(), SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default());
    fork::count_forks();
    let key = config.key.clone().unwrap_or_else(Key::random);
    let is_stored = settings.job_config.durability == Durability::Stored;
    let mut held_seeds = HeldSeeds::default();
    // Seeds that are free are held while the store opens. A predecessor's are free once its lock is ours.
    let opening = is_stored.then(|| opening::open(config, &settings, &key, joining, &mut held_seeds));
    let (opened, refusal) = match opening.transpose()? {
        // Ranks that can already talk tell each other.
        Some(Opening::Refused(error)) if config.size == 1 || config.is_introduced => return Err(error),
        Some(Opening::Refused(error)) => (None, Some(Box::new(error))),
        Some(Opening::Opened(opened)) => (Some(opened), None),
        None => (None, None),
    };
    let first_cause = |error| refusal.as_deref().cloned().unwrap_or(error);
    let observer = boxed(|| Observer::new(config, &key)).map_err(first_cause)?;
    let net = boxed(|| Net::bind(net_config(config, &settings, key, held_seeds))).map_err(first_cause)?;
    set_going(
        config,
        settings,
        joining,
        Parts { opened, refusal, observer, net, subscriber, clock, wall_clock },
    )
}

/// What an engine is made of.
struct Parts {
    opened: Option<Box<Opened>>,
    /// The engine is only to tell the other ranks of this.
    refusal: Option<Box<Error>>,
    observer: Box<Observer>,
    net: Box<Net>,
    subscriber: tracing::Dispatch,
    clock: Clock,
    wall_clock: Duration,
}

#[inline(never)] // Its frame is large, and the caller's stack may be small.
fn set_going(config: &Config, settings: Settings, joining: &Joining, parts: Parts) -> Result<Running> {
    let Parts { opened, refusal, observer, net, subscriber, clock, wall_clock } = parts;
    let (names_store, may_resize, lost) = (config.names_store(), config.resize, config.lost.clone());
    let (is_stored, links) = (opened.is_some() || refusal.is_some(), config.links);
    let (opened, found, beside, permit) = if let Some(opened) = opened {
        let Opened { store, found, beside, permit } = *opened;
        (Some(store), found, beside, permit)
    } else {
        let found = Found {
            id: random()?,
            location: Default::default(),
            saved: None,
            blocks: Vec::new(),
            has_damaged: false,
        };
        (None, found, None, Permit::Unneeded)
    };
    let Joining { id: world, is_one_of_several, .. } = *joining;
    let requests = Arc::new(RequestQueue::new(net.waker(), config.deadline));
    let alarm = Alarm::new(net.traffic()).map_err(alarm_failed)?;
    let stack = callers_stack()?;
    let replies = requests.clone();
    let report = move |reply: Result<_>| {
        if let Err(Error::Io { .. }) = reply {
            let _ = replies.send(Message::Ousted);
        }
        let halt = |error| Message::Halt(End::Broken(error));
        let _ = replies.send(reply.map_or_else(halt, |reply| Message::Event(Event::Disk(reply))));
    };
    let store = opened.map(|store| store.serve(report)).transpose()?;

    let boot = boot(config, &settings, &net, (found, permit), (&clock, wall_clock))?;
    tracing::info!("joining {} rank(s), after {} restart(s)", config.size, config.restarts);
    let shares_cores = config.threads.is_none();
    let threads = config.threads.or(config.openmp_threads.map(|wanted| wanted.min(cores::of_rank(1))));
    let crew = workers::start(threads.unwrap_or(1).clamp(1, settings.job_config.most_threads()))?;
    let moved_seeds = MovedSeeds::of(config)?;
    let (engine_requests, withdrawal) = (requests.clone(), refusal.clone());
    // Boxed, since the closure is copied on its way to the thread, and the caller's stack may be small.
    // One box for all would first be put together on that stack.
    let boot = Box::new(boot);
    let thread = threads::spawn("coscatter", move || {
        let (boot, net, observer) = (*boot, *net, *observer);
        let mut logs = Logs::share(subscriber);
        let (requests, mut store) = (engine_requests, store);
        let shared = Arc::new(Shared::new(alarm, stack, &logs));
        let ran = threads::contain(|| {
            let memory = (Headroom::new(&settings.job_config), shared.reserves.clone());
            let mut node = Node::new(settings, boot);
            node.set_world(world, is_one_of_several);
            node.set_names_store(is_stored && names_store);
            node.set_links(links);
            *node.crew() = crew;
            node.set_obstacle(observer.obstacle);
            if may_resize {
                node.allow_resize();
            }
            lost.into_iter().for_each(|stores| node.declare_lost(stores));
            beside.into_iter().for_each(|it| node.handle(Duration::ZERO, Event::Disk(DiskReply::Beside(it))));
            let mut engine = Engine::new(node, net, store.take(), requests.clone(), clock, observer, memory);
            (engine.moved_seeds, engine.shares_cores) = (moved_seeds, shares_cores);
            engine.use_contacts();
            withdrawal.into_iter().for_each(|error| engine.withdraw(Duration::ZERO, *error));
            engine.inherit_leases();
            *shared.progress_lock.lock() = Some(engine);
            requests.offer(Arc::<Shared>::downgrade(&shared));
            shared.run(&mut logs)
        });
        // However it ended, the node and the sockets are gone after this: to its peers, the rank is.
        let engine = shared.progress_lock.lock().take();
        let dropped = threads::contain(|| store = engine.and_then(|engine| engine.store));
        let end = dropped.and(ran).unwrap_or_else(End::Broken);
        if let Some(store) = store.take_if(|_| matches!(end, End::Closed)) {
            store.close();
            store.stop(|| requests.has_given_up(), DISK_PATIENCE);
        }
        crate::os::logs::flush(&logs.subscriber());
        requests.finish(end);
        store.into_iter().for_each(|store| store.stop(|| true, DISK_PATIENCE));
    })?;
    Ok(Running { requests, refusal, thread: Some(thread) })
}

fn net_config(config: &Config, settings: &Settings, key: Key, held_seeds: HeldSeeds) -> NetConfig {
    NetConfig {
        held_seeds,
        key,
        rank: settings.rank,
        job_config: settings.job_config,
        timeout: settings.timeout,
        seeds: config.seeds.clone(),
        interface: config.interface.clone(),
        ports: config.ports.clone(),
        host: config.host.clone(),
        domain: config.domain.as_ref().map(|name| coscatter_base::codec::checksum(name.as_bytes())),
    }
}

fn boot(
    config: &Config,
    settings: &Settings,
    net: &Net,
    (found, permit): (Found, Permit),
    (clock, wall_clock): (&Clock, Duration),
) -> Result<StartupState> {
    let member_info = MemberInfo {
        rank: settings.rank,
        incarnation: Incarnation(wall_clock.as_nanos() as u64),
        address: net.address(),
        host: net.host(),
        networks: net.networks(),
        store: found.id,
        job_config: settings.job_config,
    };
    // The name of a machine changes with each boot.
    let uptime = Uptime { boot: member_info.host.machine, elapsed: clock.uptime_at_start() };
    Ok(StartupState {
        uptime,
        member_info,
        permit,
        seeds: config.seeds.clone(),
        location: found.location,
        saved: found.saved,
        blocks: found.blocks,
        has_damaged: found.has_damaged,
        // The first draw of a process takes the loader's lock, so it must not be left to the engine.
        entropy: random()?,
        pool: net.pool(),
    })
}

fn random() -> Result<u64> {
    getrandom::u64().map_err(|error| Error::from_io("drawing random bits", error))
}
