//! Reads a log's files over and over, slowly.
//!
//! A record is verified whenever it is read, but most are read only after a restart. That may be a restart of the whole
//! cluster, which is a bad time to learn that two replicas have long been damaged.
//!
//! A file that is bad under its name may still be whole as it is held open. It is then written again from there, since an
//! owner that is told of damage closes the log, and so lets go of what may be the last copy.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::sleep;

use super::format::Format;
use super::{LogFile, Wal};
use crate::Host;
use crate::damage::{damage, is_damage};
use crate::system::File;

/// A busy log is trimmed within a minute, so to keep up with it would be work for nothing. An idle one is small.
const BYTES_PER_SECOND: f64 = (1 << 20) as f64;
const BETWEEN_PASSES: Duration = Duration::from_secs(5);

/// A step may outlast its scrub, and must then write nothing, since the directory may have passed to another log.
struct Running(Arc<Mutex<bool>>);

impl Drop for Running {
    /// It waits only if a file is being written again just now.
    fn drop(&mut self) {
        *self.0.lock() = false;
    }
}

impl Wal {
    /// Returns only once it has found damage that it cannot mend.
    pub async fn scrub(&self, host: &Host) -> io::Error {
        let running = Running(Arc::new(Mutex::new(true)));
        loop {
            sleep(BETWEEN_PASSES).await;
            let files = Vec::from_iter(self.0.files.lock().iter().map(|file| (file.format.first, file.len as usize)));
            for (first, len) in files {
                let (log, owner, is_running) = (self.clone(), host.clone(), running.0.clone());
                match host.background_reading(len, move || log.verify(first, &owner, &is_running)).await {
                    Ok(bytes) => {
                        sleep(host.scrub_pause(Duration::from_secs_f64(bytes as f64 / BYTES_PER_SECOND))).await
                    }
                    Err(error) if is_damage(&error) => return error,
                    Err(error) => tracing::warn!("the scrub passes over a file: {error}"),
                }
            }
        }
    }

    /// Checks the file that begins with this record, unless it has been trimmed, and tells how many bytes that were.
    fn verify(&self, first: u64, host: &Host, is_running: &Mutex<bool>) -> io::Result<usize> {
        let files = self.0.files.lock();
        let Some(found) = files.iter().find(|file| file.format.first == first) else { return Ok(0) };
        let format = found.format;
        let file = found.file.clone();
        let len = found.len as usize;
        drop(files);
        let on_disk = self.0.dir.read_uncached(&format.name(), 0, len);
        let Err(fault) = on_disk.and_then(|bytes| self.check(format, &bytes, len)) else { return Ok(len) };

        // A file loses its name a moment before it leaves the list.
        let (mut failure, _trimming) = (self.0.appending.lock(), self.0.trimming.lock());
        let is_same = |it: &LogFile| Arc::ptr_eq(&it.file, &file);
        let Some(len) = self.0.files.lock().iter().find(|it| is_same(it)).map(|it| it.len as usize) else {
            return Ok(0);
        };
        let is_running = is_running.lock();
        if !*is_running || !is_damage(&fault) || failure.is_some() {
            return Err(fault);
        }
        let Ok(held) = file.read_at(0, len).and_then(|held| self.check(format, &held, len).map(|()| held)) else {
            return Err(fault);
        };
        let name = format.name();
        let new: Arc<dyn File> = match self.0.dir.replace(&name, &held).and_then(|()| self.0.dir.open(&name)) {
            Ok(new) => new.into(),
            Err(error) => {
                let _ = self.0.dir.remove_draft(&name);
                let cause = format!("{fault}, and it cannot be written again: {error}");
                // The file that is open may have lost its name on the way.
                *failure = Some(error);
                return Err(damage(cause));
            }
        };
        self.0
            .files
            .lock()
            .iter_mut()
            .filter(|it| is_same(it))
            .for_each(|it| (it.file, it.allocated) = (new.clone(), it.len));
        tracing::error!("a file of a log was damaged, and has been written anew from memory: {fault}");
        host.count_damage();
        Ok(len)
    }

    fn check(&self, format: Format, bytes: &[u8], len: usize) -> io::Result<()> {
        self.0.dir.at(&format.name(), |_| match format.scan(bytes)?.intact {
            intact if intact == len => Ok(()),
            intact => Err(damage(format!("synced bytes at offset {intact} do not match their checksum"))),
        })
    }
}
