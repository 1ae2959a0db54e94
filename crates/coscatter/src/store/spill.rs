//! The scratch file of an accumulation's sums. It has no name, so it goes with its process.

use super::folder::Folder;
use bytes::Bytes;
use coscatter_base::SpillRequest;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

#[derive(Default)]
pub(super) struct SpillFile(Option<File>);

impl SpillFile {
    /// Gives the request's answer, if it has one.
    pub fn carry_out(&mut self, folder: &Folder, request: SpillRequest) -> Option<io::Result<Bytes>> {
        match request {
            SpillRequest::Write(start, bytes) => Some(
                self.file(folder).and_then(|file| file.write_all_at(&bytes, start)).map(|()| Bytes::new()),
            ),
            SpillRequest::Read(start, count) => Some(self.file(folder).and_then(|file| {
                let mut bytes =
                    bytemuck::allocation::try_zeroed_vec(count).map_err(|()| io::ErrorKind::OutOfMemory)?;
                file.read_exact_at(&mut bytes, start).map(|()| bytes.into())
            })),
            SpillRequest::Drop => {
                *self = SpillFile(None);
                None
            }
        }
    }

    fn file(&mut self, folder: &Folder) -> io::Result<&File> {
        let file = self.0.take().map_or_else(|| folder.create_nameless(), Ok)?;
        Ok(self.0.insert(file))
    }
}

/// A forked child has the descriptor too, and would keep the room. `CloseOnFork` would let a hung disk hold up every socket.
impl Drop for SpillFile {
    fn drop(&mut self) {
        if let Some(file) = &self.0 {
            _ = file.set_len(0);
        }
    }
}
