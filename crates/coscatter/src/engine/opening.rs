//! Opens a rank's store on a thread of its own, so that a disk that hangs cannot outlast the join's timeout.
//!
//! A thread that is left behind keeps the store's lock until the disk answers, as it must: its write may yet land.

use crate::config::Config;
use crate::error::{Error, Result};
use crate::key::Key;
use crate::logs::Logs;
use crate::store::{Found, Store};
use crate::temporary::{self, Site};
use crate::threads;
use coscatter_core::model::OtherStore;
use std::sync::mpsc::{RecvTimeoutError, sync_channel};
use std::time::Instant;

pub(super) struct Opened {
    pub site: Site,
    pub store: Store,
    pub found: Found,
    pub beside: Vec<OtherStore>,
}

pub(super) fn open(config: &Config, key: &Key) -> Result<Opened> {
    beside_the_caller(config, key, open_here)
}

/// A bare world has no store. But if its launcher restarts ranks, it too must count its closes in that one's folder.
pub(super) fn bare_site(config: &Config, key: &Key) -> Result<Option<Site>> {
    if !crate::observe::launcher_restarts() || config.store.is_none() || temporary::names_store(config) {
        return Ok(None);
    }
    beside_the_caller(config, key, |config, key| {
        Site::choose(config, key).map(Some).map_err(unchosen(config))
    })
}

pub(super) fn note_bare_close(site: Site) {
    let (is_running, running) = sync_channel::<()>(0);
    let _ = threads::spawn("coscatter-close", move || {
        site.note_close();
        drop(is_running);
    });
    let _ = running.recv_timeout(super::DISK_PATIENCE);
}

fn beside_the_caller<T: Send + 'static>(
    config: &Config,
    key: &Key,
    work: fn(&Config, &Key) -> Result<T>,
) -> Result<T> {
    let (began, (report, result)) = (Instant::now(), sync_channel(1));
    let (its, key, subscriber) =
        (config.clone(), key.clone(), tracing::dispatcher::get_default(Clone::clone));
    let thread = threads::spawn("coscatter-open", move || {
        let _logs = Logs::share(subscriber);
        let _ = report.send(threads::contain(|| work(&its, &key)).flatten());
    })?;
    // A short timeout is meant for the other ranks, and leaves a sound disk the time for its few syncs.
    let (patience, mut warn_at) = (config.join_timeout.max(super::DISK_PATIENCE), config.timeout);
    let store = config.store.as_ref().map_or("a temporary folder".into(), |it| it.display().to_string());
    loop {
        match result.recv_timeout(warn_at.min(patience).saturating_sub(began.elapsed())) {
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
            store.depth = site.depth;
            return Ok(Opened { site, beside: store.look_beside(), store, found });
        }
    }
}
