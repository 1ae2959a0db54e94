//! The library's memory by the kernel's count: what the process holds, less the benchmark's own buffers and
//! its views of its neighbours' pools, which count at their owners.

use super::{resident, sockets};
use crate::processes::own_number;
use anyhow::{Context, Result};
use std::time::Instant;

/// A buffer that is resident from the start and never grows, so that its size can be subtracted exactly.
pub fn resident_buffer<T: bytemuck::Pod>(len: u64) -> Result<Vec<T>> {
    let (mut buffer, len) = (Vec::new(), usize::try_from(len)?);
    buffer.try_reserve_exact(len).with_context(|| format!("cannot allocate a buffer of {len} values"))?;
    // Hidden from the optimiser, which would ask for zero pages and leave them untouched.
    buffer.resize(len, std::hint::black_box(T::zeroed()));
    Ok(buffer)
}

/// The minor faults of all threads of this process so far. A huge page takes one, as a small one does.
pub fn page_faults() -> u64 {
    // SAFETY: zeros are a valid `rusage`, and the kernel writes no more than one.
    let usage = unsafe {
        let mut usage = std::mem::zeroed();
        libc::getrusage(libc::RUSAGE_SELF, &mut usage);
        usage
    };
    usage.ru_minflt as u64
}

/// The most that the library held during one step.
#[derive(Clone, Copy, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(C)]
pub struct Peak {
    /// Shared memory included: both ends of a ring count it, and the owner of a pool.
    pub resident_bytes: u64,
    pub shared_bytes: u64,
    /// The kernel keeps no peak for sockets, so this is the largest of some samples.
    pub socket_bytes: u64,
    /// The kernel's own peak, which is what a scheduler sees: the views count too.
    pub with_views_bytes: u64,
    /// The part of a core that the readings took.
    pub meter_share: f64,
}

pub struct Meter {
    /// What is resident and not the library's.
    others_bytes: u64,
}

impl Meter {
    /// Call it before the world is joined.
    pub fn start() -> Meter {
        Meter { others_bytes: own_number("VmRSS:") << 10 }
    }

    /// Call it once the world is joined, with the size of the benchmark's buffers.
    pub fn excluding(self, bytes: usize) -> Result<Meter> {
        resident::install().context("cannot measure memory")?;
        Ok(Meter { others_bytes: self.others_bytes + bytes as u64 })
    }

    pub fn during<T>(&self, work: impl FnOnce() -> T) -> (T, Peak) {
        // Resets VmHWM. Where that is refused, it is the peak of the whole run.
        let _ = std::fs::write("/proc/self/clear_refs", "5");
        let _before =
            (resident::take_peak_bytes(), sockets::take_peak_bytes(), resident::take_spent_seconds());
        let (began, result) = (Instant::now(), work());
        // Code and rings only grow, so their last size is their peak.
        let (code_bytes, ring_bytes) = (own_number("RssFile:") << 10, resident::ring_bytes());
        let own_bytes = resident::take_peak_bytes() + code_bytes + ring_bytes;
        let peak = Peak {
            resident_bytes: own_bytes.saturating_sub(self.others_bytes),
            shared_bytes: resident::pool_bytes() + ring_bytes,
            socket_bytes: sockets::take_peak_bytes(),
            with_views_bytes: (own_number("VmHWM:") << 10).saturating_sub(self.others_bytes),
            meter_share: resident::take_spent_seconds() / began.elapsed().as_secs_f64(),
        };
        (result, peak)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use coscatter::{Config, Layout, Sum, World};
    use std::os::fd::AsRawFd;
    use std::process::Command;

    const MIB: usize = 1 << 20;

    /// Runs `test` in a process that runs no other, since the meter counts the whole process.
    fn alone(test: fn(Meter)) {
        if std::env::var_os("METER_TEST").is_some() {
            return test(Meter::start().excluding(0).unwrap());
        }
        let mut child = Command::new(std::env::current_exe().unwrap());
        let output =
            child.args(["--exact", std::thread::current().name().unwrap()]).env("METER_TEST", "").output();
        let said = String::from_utf8(output.unwrap().stdout).unwrap();
        assert!(said.contains("1 passed"), "{said}");
    }

    /// Makes `bytes` of a shared file resident, as reading a neighbour's pool does.
    fn map_a_view(bytes: usize) {
        let file =
            std::fs::File::from(rustix::fs::memfd_create("view", rustix::fs::MemfdFlags::CLOEXEC).unwrap());
        file.set_len(bytes as u64).unwrap();
        let flags = libc::MAP_SHARED | libc::MAP_POPULATE;
        // SAFETY: the kernel chooses the address, and nothing goes through it.
        unsafe { libc::mmap(std::ptr::null_mut(), bytes, libc::PROT_READ, flags, file.as_raw_fd(), 0) };
    }

    #[test]
    fn a_brief_peak_is_seen_and_views_that_grow_meanwhile_are_left_out() {
        alone(|meter| {
            let ((), peak) = meter.during(|| {
                map_a_view(128 * MIB);
                drop(std::hint::black_box(vec![1u8; 64 * MIB]));
            });
            assert!((63..66).contains(&(peak.resident_bytes >> 20)), "{}", peak.resident_bytes);
            assert!((190..195).contains(&(peak.with_views_bytes >> 20)), "{}", peak.with_views_bytes);
            assert!(meter.during(|| ()).1.resident_bytes >> 20 < 2, "each step has its own peak");
        });
    }

    #[test]
    fn without_views_the_peak_of_a_result_that_was_dropped_is_the_kernels_own() {
        alone(|meter| {
            let world = World::join(Config::from_env().unwrap()).unwrap();
            let layout = Layout::blocks(8 * MIB as u64, 1);
            let options = coscatter::Options::new().fill(1.0);
            let result = world.scatter_with(&layout, Sum, &[0u32], &[2.0], options).unwrap();
            world.close().unwrap();
            drop(world);
            let ((), peak) = meter.during(|| {
                assert_eq!(result.local().len(), 8 * MIB);
                drop(result);
            });
            assert!(peak.with_views_bytes >> 20 >= 64);
            assert!(peak.resident_bytes.abs_diff(peak.with_views_bytes) >> 20 < 2, "{}", peak.resident_bytes);
        });
    }
}
