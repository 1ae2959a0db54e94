//! Keeps a rank clear of the end of its address space (`ulimit -v` and `-d`), where a failed allocation would abort the process.
//!
//! Blocks and accumulators are allocated fallibly, but the many small things of a round are not. So a turn works on a round only if
//! there is room for those, and the large ones may take only what lies beyond. Otherwise
//! the rank votes no, and gives up an emergency reserve so that it can still say so.
//!
//! Where memory can end short of any limit that can be read, a trial mapping says whether there is room.
//!
//! Ranks that catch up cannot be refused. Their blocks are then read in short batches, which live on that reserve too.

use crate::os::allocator;
use coscatter_base::{BATCH_BYTES, JobConfig, SHORT_BATCH_BYTES, Time};
use coscatter_os::{Allowance, Region, standard_streams};
use rustix::process::{Resource, getrlimit};
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::LazyLock;
use std::time::Duration;

/// Enough for votes and the connections that they need. Where its heap cannot grow, malloc asks for 1 MiB at a time.
const RESERVE_BYTES: usize = 4 << 20;
/// Limits seldom change, and most processes have none. Those pay only for asking this often, and at each call.
/// It is about one long turn, so little is allocated under a limit that has not been noticed.
const LIMITS_LIFE: Duration = Duration::from_millis(1);
/// How long the reserve is not taken back after it has been given up for a batch, which another thread reads.
const BATCH_LIFE: Duration = Duration::from_secs(1);

/// Whether the kernel refuses memory once the machine's is all promised.
static IS_OVERCOMMIT_STRICT: LazyLock<bool> = LazyLock::new(|| {
    let (file, mut mode) = (standard_streams::avoid(|| File::open("/proc/sys/vm/overcommit_memory")), [0]);
    file.is_ok_and(|file| file.read_exact_at(&mut mode, 0).is_ok()) && mode == *b"2"
});

#[derive(Clone, Copy)]
pub(super) enum Room {
    Unlimited,
    /// So many bytes are free beyond what a turn needs.
    Spare(usize),
    /// A turn needs so many, and they are not free.
    Lacking(usize),
}

impl Room {
    pub fn allowance(self) -> Allowance {
        match self {
            Room::Unlimited => Allowance::unlimited(),
            Room::Spare(bytes) => Allowance::of(bytes),
            Room::Lacking(_) => Allowance::of(0),
        }
    }

    pub fn denied_bytes(self) -> Option<usize> {
        if let Room::Lacking(bytes) = self { Some(bytes) } else { None }
    }
}

pub(super) struct Headroom {
    turn_bytes: usize,
    /// Address space only: it is never touched.
    reserve: Option<Region>,
    reserve_is_lent_until: Time,
    /// On all mappings, and on the private writable ones.
    limits: [Option<u64>; 2],
    limits_expire_at: Time,
    statm: Option<File>,
}

/// For a caller: what a turn needs, if that is not free.
pub(crate) fn lacking_bytes(job_config: &JobConfig) -> Option<usize> {
    let mut headroom = Headroom { limits: limits(), ..Headroom::without_reserve(job_config) };
    let turn_bytes = headroom.turn_bytes;
    headroom.free_bytes().filter(|&free| free < turn_bytes as u64).map(|_| turn_bytes)
}

fn limits() -> [Option<u64>; 2] {
    [Resource::As, Resource::Data].map(|resource| getrlimit(resource).current)
}

fn may_end_unseen() -> bool {
    *IS_OVERCOMMIT_STRICT || allocator::was_refused()
}

impl Headroom {
    pub fn new(job_config: &JobConfig) -> Headroom {
        Headroom { reserve: Region::anonymous(RESERVE_BYTES), ..Headroom::without_reserve(job_config) }
    }

    fn without_reserve(job_config: &JobConfig) -> Headroom {
        Headroom {
            turn_bytes: job_config.turn_bytes(),
            reserve: None,
            reserve_is_lent_until: Time::ZERO,
            limits: [None; 2],
            limits_expire_at: Time::ZERO,
            statm: None,
        }
    }

    pub fn is_unlimited(&self) -> bool {
        self.limits == [None; 2] && !may_end_unseen()
    }

    /// Has the next [`measure`](Headroom::measure) read the limits anew.
    pub fn expire_limits(&mut self) {
        self.limits_expire_at = Time::ZERO;
    }

    /// Call it before a turn allocates: it gives up the reserve, or takes it back.
    pub fn measure(&mut self, now: Time) -> Room {
        if now >= self.limits_expire_at {
            self.limits = limits();
            self.limits_expire_at = now + LIMITS_LIFE;
        }
        let needed = self.turn_bytes + if self.reserve.is_some() { 0 } else { RESERVE_BYTES };
        let room = match self.free_bytes().map(|free| usize::try_from(free).unwrap_or(usize::MAX)) {
            None => Room::Unlimited,
            Some(free) if free >= needed => Room::Spare(free - needed),
            Some(_) => Room::Lacking(self.turn_bytes + RESERVE_BYTES),
        };
        self.reserve = match room {
            Room::Lacking(_) => None,
            _ if now < self.reserve_is_lent_until => None,
            _ => self.reserve.take().or_else(|| Region::anonymous(RESERVE_BYTES)),
        };
        room
    }

    /// Call it before the store reads a batch, whose size it gives. A small budget keeps less free than even a short one takes.
    pub fn make_room_for_batch(&mut self, now: Time) -> usize {
        let free_bytes = self.free_bytes().unwrap_or(u64::MAX);
        if free_bytes < RESERVE_BYTES as u64 {
            (self.reserve, self.reserve_is_lent_until) = (None, now + BATCH_LIFE);
        }
        if free_bytes < (RESERVE_BYTES + 2 * BATCH_BYTES) as u64 { SHORT_BATCH_BYTES } else { BATCH_BYTES }
    }

    /// Nothing if no end of the memory is in sight.
    fn free_bytes(&mut self) -> Option<u64> {
        let counted = self.bytes_within_limits();
        let ample_bytes = self.turn_bytes + RESERVE_BYTES + allocator::RESERVE_BYTES;
        if may_end_unseen() && counted.is_none_or(|free| free >= 2 * ample_bytes as u64) {
            if Region::anonymous(ample_bytes).is_none() {
                return Some(0);
            } else if allocator::was_refused() {
                allocator::renew_reserve();
            }
        }
        counted
    }

    /// Nothing if there is no limit, or no `/proc`. It reads the kernel's count: a trial mapping could make the program's own fail.
    fn bytes_within_limits(&mut self) -> Option<u64> {
        self.limits.iter().flatten().next()?;
        if self.statm.is_none() {
            self.statm = standard_streams::avoid(|| File::open("/proc/self/statm")).ok();
        }
        let mut text = [0; 128];
        let len = self.statm.as_ref()?.read_at(&mut text, 0).ok()?;
        let mut pages = str::from_utf8(&text[..len]).ok()?.split(' ').map(|it| it.parse::<u64>().ok());
        let used = [pages.next()??, pages.nth(4)??].map(|pages| pages * rustix::param::page_size() as u64);
        self.limits.iter().zip(used).filter_map(|(limit, used)| Some((*limit)?.saturating_sub(used))).min()
    }
}
