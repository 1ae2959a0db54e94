//! Opens a rank's store on a thread of its own, so that a disk that hangs cannot outlast the join's timeout.
//!
//! A thread that is left behind keeps the store's lock until the disk answers, as it must: its write may yet land.

use crate::bootstrap::config::Config;
use crate::bootstrap::key::Key;
use crate::bootstrap::temporary::{self, Site};
use crate::error::{Error, Result};
use crate::observe::wear_locator;
use crate::os::logs::Logs;
use crate::os::threads;
use crate::store::{Found, Store};
use crate::transport::StandIn;
use coscatter_base::{OtherStore, Settings};
use std::sync::mpsc::{RecvTimeoutError, sync_channel};
use std::time::{Duration, Instant};

/// Most stores are open by then, and need no stand-in.
const STAND_IN_AFTER: Duration = Duration::from_secs(1);
/// How late the stand-in may notice that the store is open.
const STAND_IN_TURN: Duration = Duration::from_millis(20);

pub(super) struct Opened {
    pub site: Site,
    pub store: Store,
    pub found: Found,
    pub beside: Vec<OtherStore>,
}

pub(super) fn open(config: &Config, settings: &Settings, key: &Key) -> Result<Opened> {
    beside_the_caller(config, settings, key, open_here)
}

/// A bare world has no store. But if a rank of it can come back, it too must count its closes in that one's folder.
///
/// It counts them in a subfolder, or they would pass for the close of a stored world that is open beside it.
pub(super) fn bare_site(config: &Config, settings: &Settings, key: &Key) -> Result<Option<Site>> {
    let can_come_back = crate::observe::launcher_restarts() || temporary::is_whole_launch(config);
    if !can_come_back || config.store.is_none() || temporary::names_store(config) {
        return Ok(None);
    }
    let mut config = config.clone();
    config.store = config.store.map(|root| root.join("bare-worlds"));
    beside_the_caller(&config, settings, key, |config, key| {
        Site::choose(config, key).map(Some).map_err(unchosen(config))
    })
}

pub(super) fn note_bare_close(site: Site) {
    threads::run_aside(super::DISK_PATIENCE, move || site.note_close());
}

fn beside_the_caller<T: Send + 'static>(
    config: &Config,
    settings: &Settings,
    key: &Key,
    work: fn(&Config, &Key) -> Result<T>,
) -> Result<T> {
    let (began, (report, result)) = (Instant::now(), sync_channel(1));
    let (its, its_key, subscriber) =
        (config.clone(), key.clone(), tracing::dispatcher::get_default(Clone::clone));
    let thread = threads::spawn("coscatter-open", move || {
        let _logs = Logs::share(subscriber);
        let _ = report.send(threads::contain(|| work(&its, &its_key)).flatten());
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
            (StandIn::bind(super::net_config(config, settings, key.clone())), wear_locator(config))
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
                return opened;
            }
        }
    }
}

fn unchosen(config: &Config) -> impl Fn(std::io::Error) -> Error {
    let root = config.store.clone().unwrap_or_default();
    move |error| Error::from_io(format!("choosing a store in {}", root.display()), error)
}

fn open_here(config: &Config, key: &Key) -> Result<Opened> {
    loop {
        let site = Site::choose(config, key).map_err(unchosen(config))?;
        let (mut store, found) = Store::open(site.place.clone(), &config.job)?;
        if !site.is_outdated(config, key).map_err(unchosen(config))? {
            site.prepare_close();
            store.depth = site.depth;
            let beside = store.look_beside();
            return Ok(Opened { site, beside, store, found });
        }
    }
}
