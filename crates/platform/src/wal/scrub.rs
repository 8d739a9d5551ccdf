//! Reads a log's files over and over, slowly.
//!
//! A record is verified whenever it is read, but most are read only after a restart. That may be a restart of the whole
//! cluster, which is a bad time to learn that two replicas have long been damaged.

use std::io;
use std::time::Duration;

use tokio::time::sleep;

use super::Wal;
use crate::Host;
use crate::damage::damage;

/// A busy log is trimmed within a minute, so to keep up with it would be work for nothing. An idle one is small.
const BYTES_PER_SECOND: f64 = (1 << 20) as f64;
const BETWEEN_PASSES: Duration = Duration::from_secs(5);

impl Wal {
    /// Returns only once it has found damage, or cannot read a file.
    pub async fn scrub(&self, host: &Host) -> io::Error {
        loop {
            sleep(BETWEEN_PASSES).await;
            let firsts: Vec<u64> = self.0.files.lock().iter().map(|file| file.format.first).collect();
            for first in firsts {
                let log = self.clone();
                match host.background(move || log.verify(first)).await {
                    Ok(bytes) => {
                        sleep(host.scrub_pause(Duration::from_secs_f64(bytes as f64 / BYTES_PER_SECOND))).await
                    }
                    Err(error) => return error,
                }
            }
        }
    }

    /// Checks the file that begins with this record, unless it has been trimmed, and tells how many bytes that were.
    fn verify(&self, first: u64) -> io::Result<usize> {
        let files = self.0.files.lock();
        let Some(found) = files.iter().find(|file| file.format.first == first) else { return Ok(0) };
        let format = found.format;
        let file = found.file.clone();
        let len = found.len as usize;
        drop(files);
        self.0.dir.at(&format.name(), |_| match format.scan(&file.read_at(0, len)?)?.intact {
            intact if intact == len => Ok(len),
            intact => Err(damage(format!("synced bytes at offset {intact} do not match their checksum"))),
        })
    }
}
