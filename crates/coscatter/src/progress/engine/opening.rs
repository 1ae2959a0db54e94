//! Opens a rank's store on a thread of its own, so that a disk that hangs cannot outlast the join's timeout.
//!
//! A thread that is left behind keeps the store's lock until the disk answers, as it must: its write may yet land.

use crate::bootstrap::config::Config;
use crate::bootstrap::key::Key;
use crate::bootstrap::store_folder::StoreFolder;
use crate::bootstrap::world_id::{Joining, Origin, digest};
use crate::error::{Error, Result};
use crate::observe::wear_locator;
use crate::os::ledger::Ledger;
use crate::os::logs::Logs;
use crate::os::stack::boxed;
use crate::os::threads;
use crate::store::{Applicant, Beginning, Found, PermitFile, Refusal, Resumes, Store, await_release};
use crate::transport::{HeldSeeds, StandIn};
use coscatter_base::{OtherStore, Permit, Settings};
use std::sync::mpsc::{RecvTimeoutError, sync_channel};
use std::time::{Duration, Instant};

/// Most stores are open by then, and need no stand-in.
const STAND_IN_AFTER: Duration = Duration::from_secs(1);
/// How late the stand-in may notice that the store is open.
const STAND_IN_TURN: Duration = Duration::from_millis(20);

pub(super) struct Opened {
    pub store: Store,
    pub found: Found,
    pub beside: Option<Vec<OtherStore>>,
    pub permit: Permit,
}

pub(super) enum Opening {
    Opened(Box<Opened>),
    /// The store is another job's or world's. The other ranks are to hear of that, or they would wait for this one.
    Refused(Error),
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
) -> Result<Opening> {
    *seeds = HeldSeeds::take(config.interface.as_deref(), &config.seeds);
    let (began, (report, result)) = (Instant::now(), sync_channel(1));
    let (its, subscriber) = (boxed(|| Ok(config.clone()))?, tracing::dispatcher::get_default(Clone::clone));
    let joining = Box::new(joining.clone());
    let thread = threads::spawn("coscatter-open", move || {
        let _logs = Logs::share(subscriber);
        let _ = report.send(threads::contain(|| open_here(&its, &joining)).flatten());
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

fn open_here(config: &Config, joining: &Joining) -> Result<Opening> {
    let root = config.store.clone().unwrap_or_default();
    let choose = || {
        StoreFolder::choose(config, joining)
            .map_err(|error| Error::from_io(format!("choosing a store in {}", root.display()), error))
    };
    let StoreFolder { place, in_use, closes, after_close } = choose()?;
    let Joining { job, world, origin, .. } = joining;
    let beginning = Beginning { job, world, closes };
    let find_permit = || match origin {
        Origin::New => None,
        // Only its ledger could tell a restart whether the launcher's permit is spent.
        Origin::Launch(top) if config.restarts == 0 || Ledger::of_launcher().is_some() => {
            PermitFile::find(&root, beginning, Some(top))
        }
        Origin::Launch(_) | Origin::Given => PermitFile::find(&root, beginning, None),
    };
    let resumes = match origin {
        Origin::New => Resumes::Nothing,
        // Until it has begun, a store that records no job can't be this one's.
        Origin::Launch(_) if find_permit().is_none_or(|it| it.is_free()) => Resumes::Recorded,
        Origin::Launch(_) | Origin::Given => Resumes::Unrecorded,
    };
    let mpi_start = config.mpi_start.as_deref().filter(|it| it.job == *job);
    let has_lease = crate::observe::has_lease(config) || mpi_start.is_some_and(|it| it.fences);
    // A program that sets the id itself, or raises its count of restarts, means to resume.
    let start = mpi_start.filter(|_| !config.sets_job()).map(|it| digest(&(&it.name, config.restarts)));
    // When a job shrinks in place, the last owner of this folder may be a survivor that has yet to leave its world.
    if config.resize && !has_lease {
        await_release(place.path(), config.join_timeout / 2);
    }
    let applicant = Applicant { job: job.clone(), world: world.clone(), resumes, has_lease, start };
    let (mut store, found) = match Store::try_open(place.clone(), applicant) {
        Ok(opened) => opened,
        Err(error) if error.get_ref().is_some_and(|it| it.is::<Refusal>()) => {
            return Ok(Opening::Refused(Store::not_opened(&place, error)));
        }
        Err(error) => return Err(Store::not_opened(&place, error)),
    };
    // The store's last process may have been closing it.
    if choose()?.closes > closes {
        drop(store);
        return open_here(config, joining);
    }
    // Only now, since that process could have spent it.
    let file = (config.rank == 0).then(find_permit).flatten();
    store.unspent_permit = file.clone().filter(|it| it.is_open_to(found.id));
    store.in_use = in_use.into_iter().chain(file.iter().flat_map(PermitFile::files)).collect();
    store.after_close = after_close;
    let permit = match origin {
        Origin::New => Permit::Unneeded,
        _ if store.unspent_permit.is_some() => Permit::Unspent,
        _ => Permit::Lacking,
    };
    let beside = store.has_neighbours().then(|| store.look_beside());
    Ok(Opening::Opened(Box::new(Opened { store, found, beside, permit })))
}
