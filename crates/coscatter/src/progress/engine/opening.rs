//! Opens a rank's store on a thread of its own, so that a disk that hangs cannot outlast the join's timeout.
//!
//! A thread that is left behind keeps the store's lock until the disk answers, as it must: its write may yet land.

use crate::bootstrap::config::Config;
use crate::bootstrap::key::Key;
use crate::bootstrap::store_folder::StoreFolder;
use crate::bootstrap::world_id::Joining;
use crate::error::{Error, Result};
use crate::observe::wear_locator;
use crate::os::logs::Logs;
use crate::os::stack::boxed;
use crate::os::threads;
use crate::store::{Found, Store, await_release};
use crate::transport::{HeldSeeds, StandIn};
use coscatter_base::{OtherStore, Settings};
use std::sync::mpsc::{RecvTimeoutError, sync_channel};
use std::time::{Duration, Instant};

/// Most stores are open by then, and need no stand-in.
const STAND_IN_AFTER: Duration = Duration::from_secs(1);
/// How late the stand-in may notice that the store is open.
const STAND_IN_TURN: Duration = Duration::from_millis(20);

pub(super) struct Opened {
    pub folder: StoreFolder,
    pub store: Store,
    pub found: Found,
    pub beside: Option<Vec<OtherStore>>,
}

/// `seeds` gets those that this rank has held throughout.
///
/// The result is boxed, since each frame of the channel has room for copies of it, and the caller's stack may be small.
#[inline(never)]
pub(super) fn open(
    config: &Config,
    settings: &Settings,
    key: &Key,
    joining: &Joining,
    seeds: &mut HeldSeeds,
) -> Result<Box<Opened>> {
    *seeds = HeldSeeds::take(config.interface.as_deref(), &config.seeds);
    let (began, (report, result)) = (Instant::now(), sync_channel(1));
    let (its, its_key, subscriber) =
        (boxed(|| Ok(config.clone()))?, key.clone(), tracing::dispatcher::get_default(Clone::clone));
    let joining = Box::new(joining.clone());
    let thread = threads::spawn("coscatter-open", move || {
        let _logs = Logs::share(subscriber);
        let _ = report.send(threads::contain(|| open_here(&its, &its_key, &joining)).flatten());
    })?;
    // A short timeout is meant for the other ranks, and leaves a sound disk the time for its few syncs.
    let (patience, mut warn_at) = (config.join_timeout.max(super::DISK_PATIENCE), config.timeout);
    let store = config.store.clone().unwrap_or_default().display().to_string();
    let mut stand_in = None;
    loop {
        let (mut left, age) = (warn_at.min(patience).saturating_sub(began.elapsed()), began.elapsed());
        if age < STAND_IN_AFTER {
            left = left.min(STAND_IN_AFTER - age);
        } else if let (Some(stand_in), _locator) = stand_in.get_or_insert_with(|| {
            (stand_in_at(std::mem::take(seeds), config, settings, key), wear_locator(config))
        }) {
            stand_in.turn(std::mem::take(&mut left).min(STAND_IN_TURN));
        }
        match result.recv_timeout(left) {
            Err(RecvTimeoutError::Timeout) if began.elapsed() < warn_at.min(patience) => {}
            Err(RecvTimeoutError::Timeout) if warn_at < patience => {
                tracing::warn!("still locking and verifying the store in {store}, after {warn_at:?}");
                warn_at = warn_at.saturating_mul(2);
            }
            Err(_) => {
                let cause = "it took longer than COSCATTER_JOIN_TIMEOUT: the disk is slow or hangs, \
                             or another process holds its lock";
                return Err(Error::from_io(format!("opening the store in {store}"), cause));
            }
            Ok(opened) => {
                // The next thread then gets its stack and its arena, and takes no more address space.
                let _ = thread.join();
                if let Some((Some(stand_in), _)) = stand_in {
                    *seeds = stand_in.into_seeds();
                }
                return opened;
            }
        }
    }
}

#[inline(never)] // Most joins need no room for it on their stack.
fn stand_in_at(seeds: HeldSeeds, config: &Config, settings: &Settings, key: &Key) -> Option<Box<StandIn>> {
    StandIn::bind(super::net_config(config, settings, key.clone(), seeds)).map(Box::new)
}

fn unchosen(config: &Config) -> impl Fn(std::io::Error) -> Error {
    let root = config.store.clone().unwrap_or_default();
    move |error| Error::from_io(format!("choosing a store in {}", root.display()), error)
}

fn open_here(config: &Config, key: &Key, joining: &Joining) -> Result<Box<Opened>> {
    loop {
        let folder = StoreFolder::choose(config, key, joining).map_err(unchosen(config))?;
        let mut applicant = joining.applicant.clone();
        applicant.has_lease = crate::observe::has_lease(config);
        // When a job shrinks in place, the last owner of this folder may be a survivor that has yet to leave its world.
        if config.resize && !applicant.has_lease {
            await_release(folder.place.path(), config.join_timeout / 2);
        }
        let (mut store, found) = Store::open(folder.place.clone(), applicant)?;
        if !folder.is_outdated().map_err(unchosen(config))? {
            folder.prepare_close();
            store.in_use = folder.in_use.clone();
            if config.rank == 0
                && found.blocks.is_empty()
                && let Some(other) = folder.other_open_world(config)
            {
                tracing::warn!(
                    "this world does not resume the results in {}, which are of a world with another name or count",
                    other.display()
                );
            }
            let beside = store.has_neighbours().then(|| store.look_beside());
            return Ok(Box::new(Opened { folder, beside, store, found }));
        }
    }
}
