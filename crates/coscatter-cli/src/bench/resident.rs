//! The peak of this process's resident memory, without its read-only views of its neighbours' page pools.
//!
//! The kernel's peak includes the views. So a step is cut into stretches, and from each stretch's peak goes
//! the views at its start. That is exact while they stay, and too high while they grow. They shrink only when a round's
//! data has all moved. What is left of that stretch is judged by its end.

use crate::processes;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

const POOL: &str = "/memfd:coscatter-pool";

pub struct HighWater {
    own_pool: Option<PathBuf>,
    /// The views and the rings at the start of this stretch. Telling them apart is too slow for every look.
    beside_pool_bytes: u64,
    /// The highest peak so far, without views and rings.
    peak_bytes: u64,
}

impl HighWater {
    pub fn reset() -> HighWater {
        let mut files = fs::read_dir("/proc/self/fd").into_iter().flatten().flatten().map(|file| file.path());
        let is_pool =
            |path: &PathBuf| fs::read_link(path).is_ok_and(|it| it.to_string_lossy().starts_with(POOL));
        // A neighbour's is open only during a handshake, and ours was opened first.
        let own_pool = files.find(is_pool);
        let mut high_water = HighWater { own_pool, beside_pool_bytes: 0, peak_bytes: 0 };
        high_water.begin_stretch();
        high_water
    }

    fn begin_stretch(&mut self) {
        let before = self.shared_beside_pool();
        // Resets VmHWM. Where that is refused, the peak is that of the whole run.
        let _ = fs::write("/proc/self/clear_refs", "5");
        self.beside_pool_bytes = before.max(self.shared_beside_pool());
    }

    fn shared_beside_pool(&self) -> u64 {
        let shared = status("RssShmem:") << 10;
        let pool = self.own_pool.as_ref().and_then(|path| fs::metadata(path).ok());
        shared.saturating_sub(pool.map_or(0, |file| file.blocks() * 512))
    }

    /// True if the views have changed since the last look.
    pub fn look(&mut self) -> bool {
        let beside_pool = self.shared_beside_pool();
        let peak = (status("VmHWM:") << 10).saturating_sub(self.beside_pool_bytes);
        let now = (status("VmRSS:") << 10).saturating_sub(beside_pool);
        self.peak_bytes = self.peak_bytes.max(peak).max(now);
        let has_changed = beside_pool != self.beside_pool_bytes;
        if has_changed {
            self.begin_stretch();
        }
        has_changed
    }

    /// The peak, and the shared memory that is its own now. Both count the rings at the most that they can hold:
    /// `smaps` would be exact, but takes milliseconds from ranks that are still in their step.
    pub fn finish(mut self) -> [u64; 2] {
        self.look();
        let maps = fs::read_to_string("/proc/self/maps").unwrap_or_default();
        let views = self.shared_beside_pool().saturating_sub(ring_bytes(&maps));
        let rings = self.shared_beside_pool().saturating_sub(views);
        [self.peak_bytes + rings, (status("RssShmem:") << 10).saturating_sub(views)]
    }
}

/// The size of all shared mappings that are not pools.
fn ring_bytes(maps: &str) -> u64 {
    let bytes = |line: &str| {
        let (range, rest) = line.split_once(' ')?;
        let (start, end) = range.split_once('-')?;
        let size = u64::from_str_radix(end, 16).ok()? - u64::from_str_radix(start, 16).ok()?;
        (rest.split(' ').next()?.ends_with('s') && !rest.contains(POOL)).then_some(size)
    };
    maps.lines().filter_map(bytes).sum()
}

pub(super) fn status(field: &str) -> u64 {
    let number = |text: String| text.split_whitespace().next()?.parse().ok();
    processes::field("self", field).and_then(number).unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_shared_mapping_but_a_pool_counts_as_a_ring() {
        let maps = "10-11 r--s 0 00:01 7 /memfd:coscatter-pool (deleted)\n\
                    10-12 rw-s 0 00:01 8 /memfd:coscatter-rings (deleted)\n\
                    10-14 rw-p 0 00:00 0 [heap]\n\
                    10-20 r--s 0 00:01 9 /dev/shm/other";
        assert_eq!(ring_bytes(maps), 2 + 16);
    }
}
