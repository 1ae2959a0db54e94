//! What a world knows about its ranks, and its end.

use crate::args::{self, given};
use crate::error::{Code, Trouble, free, guard};
use coscatter::World;
use std::ffi::c_char;
use std::mem::MaybeUninit;

/// The ranks of a job, as one of them sees it.
pub struct WorldHandle(pub(crate) World);

/// A rank's place in its world.
#[repr(C)]
pub struct WorldInfo {
    /// This rank.
    pub rank: i32,
    /// The number of ranks.
    pub size: i32,
    /// The number of hosts.
    pub hosts: i32,
    /// Whether the job has a history from before this process. See coscatter_last_committed.
    pub restarted: bool,
}

/// Gives this rank's place in the world.
#[unsafe(no_mangle)]
pub extern "C" fn coscatter_info(
    world: Option<&WorldHandle>,
    info: Option<&mut MaybeUninit<WorldInfo>>,
) -> Code {
    guard(|| {
        let world = &given(world, "world")?.0;
        let [rank, size, hosts] = [world.rank(), world.size(), world.hosts()].map(|count| count as i32);
        given(info, "info")?.write(WorldInfo { rank, size, hosts, restarted: world.restarted() });
        Ok(())
    })
}

/// Gives the host of a rank. Hosts count from 0, in the order of their lowest ranks.
#[unsafe(no_mangle)]
pub extern "C" fn coscatter_host_of(
    world: Option<&WorldHandle>,
    rank: i32,
    host: Option<&mut MaybeUninit<i32>>,
) -> Code {
    guard(|| {
        let world = &given(world, "world")?.0;
        let found = world.host_of(args::rank(rank, world.size())?);
        given(host, "host")?.write(found.map_or(-1, |host| host as i32));
        Ok(())
    })
}

/// Gives the name of a rank's host. `text`, `capacity` and `length` are as in coscatter_status_json.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn coscatter_host_name(
    world: Option<&WorldHandle>,
    rank: i32,
    text: *mut c_char,
    capacity: usize,
    length: Option<&mut MaybeUninit<usize>>,
) -> Code {
    guard(|| {
        let world = &given(world, "world")?.0;
        let name = world.host_name(args::rank(rank, world.size())?).unwrap_or_default();
        // SAFETY: the caller has `capacity` bytes at `text`.
        unsafe { write_text(&name, text, capacity, length) }
    })
}

/// Gives the job's id, which resumes it as COSCATTER_JOB. `text`, `capacity` and `length` are as in coscatter_status_json.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn coscatter_job(
    world: Option<&WorldHandle>,
    text: *mut c_char,
    capacity: usize,
    length: Option<&mut MaybeUninit<usize>>,
) -> Code {
    // SAFETY: the caller has `capacity` bytes at `text`.
    guard(|| unsafe { write_text(given(world, "world")?.0.job(), text, capacity, length) })
}

/// Draws the id of a new job, for ranks that no single launcher starts. Give it to each as COSCATTER_JOB. It needs a
/// `capacity` of 17 bytes. A stored job can begin once, with rank 0's store in the folder `store`. That may be NULL for a bare one.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn coscatter_new_job(store: *const c_char, id: *mut c_char, capacity: usize) -> Code {
    guard(|| {
        if id.is_null() || capacity < 17 {
            return Err("id needs room for 17 bytes".to_owned().into());
        }
        // SAFETY: it is the caller's C string, used only during this call.
        let store = (!store.is_null()).then(|| unsafe { args::text(store, "store") }).transpose()?;
        // SAFETY: the caller has `capacity` bytes at `id`.
        unsafe { write_text(&coscatter::new_job(store.map(AsRef::as_ref))?, id, capacity, None) }
    })
}

/// Gives, as JSON, what this rank is doing and whom it waits for. The text is cut to `capacity` bytes with
/// its final 0, as by snprintf. `length`, which may be NULL, gets the length of the whole.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn coscatter_status_json(
    world: Option<&WorldHandle>,
    text: *mut c_char,
    capacity: usize,
    length: Option<&mut MaybeUninit<usize>>,
) -> Code {
    // SAFETY: the caller has `capacity` bytes at `text`.
    guard(|| unsafe { write_json(&given(world, "world")?.0.status()?, text, capacity, length) })
}

/// Collective: ends the job. It is a round like any other, so after a failure the world is still open.
#[unsafe(no_mangle)]
pub extern "C" fn coscatter_close(world: Option<&WorldHandle>) -> Code {
    guard(|| Ok(given(world, "world")?.0.close()?))
}

/// Releases a world. To the other ranks, doing so before coscatter_close is a crash.
#[unsafe(no_mangle)]
pub extern "C" fn coscatter_world_free(world: Option<Box<WorldHandle>>) {
    free(world);
}

/// # Safety
/// `text` has room for `capacity` bytes.
pub(crate) unsafe fn write_json(
    value: &impl serde::Serialize,
    text: *mut c_char,
    capacity: usize,
    length: Option<&mut MaybeUninit<usize>>,
) -> Result<(), Trouble> {
    let json = serde_json::to_string(value).map_err(|error| error.to_string())?;
    // SAFETY: the same is asked of our caller.
    unsafe { write_text(&json, text, capacity, length) }
}

/// # Safety
/// `text` has room for `capacity` bytes.
unsafe fn write_text(
    whole: &str,
    text: *mut c_char,
    capacity: usize,
    length: Option<&mut MaybeUninit<usize>>,
) -> Result<(), Trouble> {
    let start = args::items(text, capacity, "text")?.cast::<u8>();
    if let Some(room) = capacity.checked_sub(1) {
        let fits = whole.len().min(room);
        // SAFETY: `fits + 1` is at most `capacity`, and `whole` is ours alone.
        unsafe {
            start.as_ptr().copy_from_nonoverlapping(whole.as_ptr(), fits);
            start.add(fits).write(0);
        }
    }
    if let Some(length) = length {
        length.write(whole.len());
    }
    Ok(())
}
