//! Settings, and the two ways into a world.

use crate::args::{self, cleared, given};
use crate::error::{Code, free, guard};
use crate::world::WorldHandle;
use coscatter::{Config, World};
use std::ffi::{c_char, c_int, c_void};
use std::mem::MaybeUninit;

/// The settings with which a rank joins.
pub struct ConfigHandle(Config);

/// Gives every rank the `bytes` bytes at `mine` of each rank, in rank order, in `all`.
/// `bytes` is a multiple of 4. Returns 0 if it worked.
pub type Allgather = Option<
    unsafe extern "C" fn(context: *mut c_void, mine: *const c_void, all: *mut c_void, bytes: usize) -> c_int,
>;

/// Makes settings from the environment's COSCATTER_* variables and those of the launcher.
#[unsafe(no_mangle)]
pub extern "C" fn coscatter_config_new(config: Option<&mut MaybeUninit<Option<Box<ConfigHandle>>>>) -> Code {
    guard(|| {
        let config = cleared(config, "config")?;
        *config = Some(Box::new(ConfigHandle(Config::partly_from_env()?)));
        Ok(())
    })
}

/// Sets one setting by its variable's name, as in ("COSCATTER_DURABILITY", "bare").
#[unsafe(no_mangle)]
pub unsafe extern "C" fn coscatter_config_set(
    config: Option<&mut ConfigHandle>,
    name: *const c_char,
    value: *const c_char,
) -> Code {
    guard(|| {
        // SAFETY: both are the caller's C strings, used only during this call.
        let (name, value) = unsafe { (args::text(name, "name")?, args::text(value, "value")?) };
        Ok(given(config, "config")?.0.set(name, value)?)
    })
}

/// Releases settings. A world does not need them once it is joined.
#[unsafe(no_mangle)]
pub extern "C" fn coscatter_config_free(config: Option<Box<ConfigHandle>>) {
    free(config);
}

/// Collective: joins the ranks that the launcher started. With no launcher, it is a world of one.
/// `config` may be NULL, for the settings in the environment.
#[unsafe(no_mangle)]
pub extern "C" fn coscatter_join(
    config: Option<&ConfigHandle>,
    world: Option<&mut MaybeUninit<Option<Box<WorldHandle>>>>,
) -> Code {
    guard(|| {
        let world = cleared(world, "world")?;
        *world = Some(Box::new(WorldHandle(World::join(settings(config)?)?)));
        Ok(())
    })
}

/// Collective: joins ranks that can already talk, with no seeds or key to set. coscatter_join_mpi is built
/// on this. `allgather` is called with `context`, during this call and on this thread only,
/// in the default floating-point mode.
/// `config` may be NULL, for the settings in the environment.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn coscatter_join_allgather(
    config: Option<&ConfigHandle>,
    rank: i32,
    size: i32,
    allgather: Allgather,
    context: *mut c_void,
    world: Option<&mut MaybeUninit<Option<Box<WorldHandle>>>>,
) -> Code {
    guard(|| {
        let world = cleared(world, "world");
        let size = usize::try_from(size).ok().filter(|&size| size > 0).ok_or_else(|| {
            "there are no ranks to join; with MPI, pass an intracommunicator after MPI_Init".to_owned()
        })?;
        let (rank, allgather) = (args::rank(rank, size)?, given(allgather, "allgather")?);
        let gather = |mine: &[u8], all: &mut [u8]| {
            // SAFETY: `all` has room for `size` times `mine`, as the callback's description says.
            match unsafe { allgather(context, mine.as_ptr().cast(), all.as_mut_ptr().cast(), mine.len()) } {
                0 => Ok(()),
                code => Err(std::io::Error::other(format!("the allgather returned {code}"))),
            }
        };
        // A rank with a mistake of its own still takes part, so that the others hear of it.
        let config = match &world {
            Ok(_) => settings(config),
            Err(complaint) => Err(coscatter::Error::Usage(complaint.clone())),
        };
        let joined = World::join_by(config, rank, size, gather)?;
        *world? = Some(Box::new(WorldHandle(joined)));
        Ok(())
    })
}

/// For a process whose MPI_COMM_WORLD has one rank: fails if a launcher has started several, each of which would
/// sum alone. coscatter_join_mpi calls this. `config` may be NULL, for the settings in the environment.
#[unsafe(no_mangle)]
pub extern "C" fn coscatter_check_mpi_singleton(config: Option<&ConfigHandle>) -> Code {
    guard(|| Ok(settings(config)?.for_mpi_singleton().map(drop)?))
}

fn settings(config: Option<&ConfigHandle>) -> coscatter::Result<Config> {
    config.map_or_else(Config::partly_from_env, |config| Ok(config.0.clone()))
}
