//! Copies that the kernel makes, so that memory which has been unmapped gives an error and no crash.

use coscatter_os::standard_streams;
use rustix::io::ioctl_fionbio;
use std::io::{self, PipeReader, PipeWriter};
use std::os::fd::AsRawFd;

pub(crate) enum KernelCopy {
    /// By `process_vm_readv`. A sandbox may forbid that, and so does a device's memory.
    Direct,
    /// It copies twice, and takes two descriptors.
    Piped(PipeReader, PipeWriter),
}

impl KernelCopy {
    /// A way to read the memory of `valid`, which is not empty.
    pub fn for_memory(valid: &[u8]) -> io::Result<KernelCopy> {
        // SAFETY: there is room for a byte.
        if unsafe { KernelCopy::Direct.copy(valid.as_ptr(), [0].as_mut_ptr(), 1) } {
            return Ok(KernelCopy::Direct);
        }
        standard_streams::occupy()?;
        let (reader, writer) = io::pipe()?;
        ioctl_fionbio(&writer, true)?;
        Ok(KernelCopy::Piped(standard_streams::lift(reader)?, standard_streams::lift(writer)?))
    }

    /// False if not all could be read.
    ///
    /// # Safety
    /// `to` has room for so many bytes. `from` may be any address.
    pub unsafe fn copy(&self, from: *const u8, to: *mut u8, bytes: usize) -> bool {
        let KernelCopy::Piped(reader, writer) = self else {
            let [to, from] =
                [to, from.cast_mut()].map(|start| libc::iovec { iov_base: start.cast(), iov_len: bytes });
            // The process's own id names its first thread, which may have ended.
            let thread = rustix::thread::gettid().as_raw_nonzero().get();
            // SAFETY: the caller's.
            return unsafe { libc::process_vm_readv(thread, &to, 1, &from, 1, 0) == bytes as isize };
        };
        let mut done = 0;
        while done < bytes {
            // SAFETY: the kernel checks `from`, and gives back no more than the rest of `to` has room for.
            unsafe {
                let taken = libc::write(writer.as_raw_fd(), from.wrapping_add(done).cast(), bytes - done);
                if taken <= 0 || libc::read(reader.as_raw_fd(), to.add(done).cast(), taken as usize) != taken
                {
                    return false;
                }
                done += taken as usize;
            }
        }
        true
    }
}
