//! The peak of this process's resident memory, without its read-only views of its neighbours' page pools.
//!
//! The kernel's peak includes the views. So a step is cut into stretches, and from each stretch's peak goes
//! the smaller of the views at its two ends. That is exact while they stay, and too high while they grow.

use super::memory::status;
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
        // Resets VmHWM. Where that is refused, the peak is that of the whole run.
        let _ = fs::write("/proc/self/clear_refs", "5");
        self.beside_pool_bytes = self.shared_beside_pool();
    }

    fn shared_beside_pool(&self) -> u64 {
        let shared = status("RssShmem:") << 10;
        let pool = self.own_pool.as_ref().and_then(|path| fs::metadata(path).ok());
        shared.saturating_sub(pool.map_or(0, |file| file.blocks() * 512))
    }

    pub fn look(&mut self) {
        let beside_pool = self.shared_beside_pool();
        let peak = (status("VmHWM:") << 10).saturating_sub(beside_pool.min(self.beside_pool_bytes));
        self.peak_bytes = self.peak_bytes.max(peak);
        if beside_pool != self.beside_pool_bytes {
            self.begin_stretch();
        }
    }

    /// The peak, with the rings as they are now, since they only grow. And the shared memory that is its own now.
    pub fn finish(mut self) -> [u64; 2] {
        self.look();
        let views = view_bytes(&fs::read_to_string("/proc/self/smaps").unwrap_or_default());
        let rings = self.shared_beside_pool().saturating_sub(views);
        [self.peak_bytes + rings, (status("RssShmem:") << 10).saturating_sub(views)]
    }
}

fn view_bytes(smaps: &str) -> u64 {
    let is_pool = |mapping: &&str| mapping.lines().next().is_some_and(|line| line.contains(POOL));
    let kib = |mapping: &str| mapping.split("\nRss:").nth(1)?.split_whitespace().next()?.parse::<u64>().ok();
    smaps.split(" r--s ").skip(1).filter(is_pool).filter_map(kib).sum::<u64>() << 10
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_pools_that_cannot_be_written_are_views() {
        let mapping = |access, name, kib| {
            format!("1-2 {access} 0 00:01 7 /memfd:coscatter-{name}\nSize: 99 kB\nRss: {kib} kB\n")
        };
        let kinds = [("r--s", "pool", 1), ("rw-s", "pool", 2), ("r--s", "rings", 4), ("r--s", "pool", 8)];
        assert_eq!(
            view_bytes(&kinds.map(|(access, name, kib)| mapping(access, name, kib)).concat()),
            9 << 10
        );
    }
}
