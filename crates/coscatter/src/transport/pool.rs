//! Page pools in shared memory: this process's own, and its read-only views of its neighbours'.
//!
//! A pool is a nameless file, so it lasts only while somebody maps it. The handshake of a local link passes it.

use crate::error::Error;
use crate::os::close_on_fork::CloseOnFork;
use coscatter_base::{Incarnation, JobConfig};
use coscatter_os::{Access, Region, growing_a_file};
use rustix::fs::{self, FallocateFlags, MemfdFlags, Mode, OFlags, SealFlags};
use std::io::{self, ErrorKind};
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::sync::{Arc, Weak};

/// A nameless file of `bytes`. It is sealed: shrinking it would kill whoever touched its end.
pub(super) fn sealed_file(name: &str, bytes: usize) -> io::Result<CloseOnFork> {
    let file = CloseOnFork::open(|| fs::memfd_create(name, MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING))?;
    growing_a_file(|| fs::ftruncate(&file, bytes as u64)).map_err(|error| match error.kind() {
        ErrorKind::FileTooLarge => io::Error::other(format!("ulimit -f allows no file of {bytes} bytes")),
        _ => error.into(),
    })?;
    fs::fcntl_add_seals(&file, SealFlags::SHRINK | SealFlags::GROW)?;
    Ok(file)
}

/// The size of a file that a neighbour has passed, if it can never be less.
pub(super) fn sealed_bytes(file: &OwnedFd) -> io::Result<usize> {
    let is_sealed = fs::fcntl_get_seals(file)?.contains(SealFlags::SHRINK);
    let bytes = usize::try_from(fs::fstat(file)?.st_size).ok();
    bytes.filter(|_| is_sealed).ok_or(ErrorKind::InvalidData.into())
}

/// This process's own pool: in `file`, or without one in private memory.
pub(super) fn map_own(file: Option<&OwnedFd>, job_config: &JobConfig) -> Result<Arc<Region>, Error> {
    let bytes = job_config.staging_bytes();
    let region = match file {
        None => Region::anonymous(bytes),
        // Strict accounting refuses a page of a file only when it is touched, and then with SIGBUS.
        Some(file) if is_accounting_strict() => {
            let reserve = || fs::fallocate(file, FallocateFlags::empty(), 0, bytes as u64);
            let reserved = rustix::io::retry_on_intr(reserve).ok();
            reserved.and_then(|()| Region::shared(file.as_fd(), bytes, Access::WriteReserved))
        }
        Some(file) => Region::shared(file.as_fd(), bytes, Access::Write),
    };
    region.map(Arc::new).ok_or_else(|| no_room(1, job_config))
}

/// The pool's `file` for the neighbours, whose mappings of it can then not be made writable. Without `/proc` it stays as it is.
///
/// A seal against writes would do that too, but then its owner could free no page.
pub(super) fn read_only(file: CloseOnFork) -> CloseOnFork {
    let path = format!("/proc/thread-self/fd/{}", file.as_raw_fd());
    CloseOnFork::open(|| fs::open(path, OFlags::RDONLY | OFlags::CLOEXEC, Mode::empty())).unwrap_or(file)
}

fn is_accounting_strict() -> bool {
    std::fs::read_to_string("/proc/sys/vm/overcommit_memory").is_ok_and(|mode| mode.trim() == "2")
}

/// Checks that there is address space for the pools of so many more neighbours.
pub(super) fn check_room(pools: usize, job_config: &JobConfig) -> Result<(), Error> {
    let fits = pools.checked_mul(job_config.staging_bytes()).is_some_and(Region::would_fit);
    if fits { Ok(()) } else { Err(no_room(pools, job_config)) }
}

fn no_room(pools: usize, job_config: &JobConfig) -> Error {
    Error::Io {
        doing: format!("mapping {pools} page pool(s) of {} bytes", job_config.staging_bytes()),
        error: "out of address space or memory, since a rank maps the pools of all ranks of its host; \
                lower COSCATTER_BUDGET, raise ulimit -v, or check vm.overcommit_memory"
            .to_owned(),
    }
}

/// The last pool that a link has brought. The core decides how long it stays mapped.
#[derive(Default)]
pub(super) struct View {
    /// Its owner and its inode, whose number alone may be given out twice.
    identity: (Incarnation, u64),
    region: Weak<Region>,
}

impl View {
    pub fn is_mapped(&self) -> bool {
        self.region.strong_count() > 0
    }

    /// Maps `owner`'s pool, unless it still is: a new mapping would take all its page faults again.
    pub fn map(&mut self, file: &OwnedFd, owner: Incarnation) -> io::Result<Arc<Region>> {
        let identity = (owner, fs::fstat(file)?.st_ino);
        if let Some(region) = self.region.upgrade().filter(|_| self.identity == identity) {
            return Ok(region);
        }
        let region = Region::shared(file.as_fd(), sealed_bytes(file)?, Access::Read);
        let region = Arc::new(region.ok_or(io::Error::from_raw_os_error(libc::ENOMEM))?);
        *self = View { identity, region: Arc::downgrade(&region) };
        Ok(region)
    }
}
