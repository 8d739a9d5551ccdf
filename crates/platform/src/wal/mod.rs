//! A write-ahead log: records are appended and synced at one end, and trimmed a file at a time from the other.

mod format;
mod packing;
mod preallocation;
mod salvage;
mod scrub;

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use epochal_events::{Event, emit};
use parking_lot::Mutex;

use self::format::{Format, HEADER_BYTES, MAX_RECORD_BYTES, PREFIX_BYTES, Place};
use self::packing::Packer;
pub use self::salvage::Stretch;
use crate::Dir;
use crate::damage::damage;
use crate::system::File;

/// A larger record is written from where it lies.
const MAX_COPIED_BYTES: usize = 256 << 10;

/// Consecutively numbered records, in rolling, checksummed files that have a [`Dir`] to themselves.
///
/// Calls other than [`Wal::range`] block on the disk. A crash during an append keeps some prefix of its records.
#[derive(Clone)]
pub struct Wal(Arc<Shared>);

struct Shared {
    dir: Dir,
    file_bytes: u64,
    /// Held through an append, and keeps the first failure of one.
    appending: Mutex<Option<io::Error>>,
    /// Held through a trim, so that files go oldest first.
    trimming: Mutex<()>,
    /// Oldest first. Lists only synced records, and is never held during I/O.
    files: Mutex<VecDeque<LogFile>>,
    /// While records are being packed.
    packer: Mutex<Option<Packer>>,
}

struct LogFile {
    format: Format,
    file: Arc<dyn File>,
    /// Up to the end of the last seal.
    len: u64,
    /// With the zeros of its [`preallocation`]. Only the last file has any.
    allocated: u64,
    records: Vec<Place>,
}

impl Wal {
    /// Verifies every record and drops a torn tail. Damage anywhere else is `InvalidData`. A new file is begun once
    /// the last has reached `file_bytes`.
    pub fn open(dir: Dir, file_bytes: u64) -> io::Result<Wal> {
        let file_bytes = dir.limit(file_bytes as usize) as u64;
        let mut formats = Vec::new();
        for name in dir.list()? {
            match Format::from_name(&name) {
                Some(format) => formats.push(format),
                None if name.ends_with(".log.new") => dir.remove(&name)?,
                None => {}
            }
        }
        let mut files = VecDeque::new();
        for (i, &format) in formats.iter().enumerate() {
            let name = format.name();
            let file = dir.open(&name)?.into();
            files.push_back(dir.at(&name, |_| LogFile::recover(format, file, formats.get(i + 1)))?);
        }
        dir.sync()?;
        Ok(Wal::of(dir, file_bytes, files))
    }

    fn of(dir: Dir, file_bytes: u64, files: VecDeque<LogFile>) -> Wal {
        let (appending, trimming, packer) = Default::default();
        Wal(Arc::new(Shared { dir, file_bytes, appending, trimming, files: Mutex::new(files), packer }))
    }

    /// Says whether the records that are appended from now on are to be compressed.
    pub fn pack(&self, is_wanted: bool) {
        let mut packer = self.0.packer.lock();
        *packer = is_wanted.then(|| packer.take().unwrap_or_default());
    }

    /// The numbers of the records held, all of which are durable.
    pub fn range(&self) -> Range<u64> {
        let files = self.0.files.lock();
        files.front().map_or(0, |file| file.format.first)..files.back().map_or(0, LogFile::end)
    }

    /// Durably adds records numbered from `first`, which is `range().end`, or anything if the log is empty.
    ///
    /// After a disk error every later append fails: a failed sync may have dropped pages, so it cannot be retried.
    pub fn append(&self, first: u64, records: &[Bytes]) -> io::Result<()> {
        let mut failure = self.0.appending.lock();
        if let Some(error) = &*failure {
            return Err(io::Error::new(error.kind(), format!("an earlier append failed: {error}")));
        }
        let held = self.range();
        let invalid = |cause: String| Err(io::Error::new(io::ErrorKind::InvalidInput, cause));
        if !held.is_empty() && first != held.end {
            return invalid(format!("record {first} cannot follow records {held:?}"));
        }
        if let Some(record) = records.iter().find(|record| record.len() > MAX_RECORD_BYTES) {
            return invalid(format!("a record of {} bytes is over the limit of {MAX_RECORD_BYTES}", record.len()));
        }
        if records.is_empty() {
            return Ok(());
        }
        self.write(first, records).inspect_err(|error| *failure = Some(io::Error::new(error.kind(), error.to_string())))
    }

    fn write(&self, first: u64, records: &[Bytes]) -> io::Result<()> {
        let (format, file, start) = self.file_for(first)?;
        let max_copied = self.0.dir.limit(MAX_COPIED_BYTES);
        let sizes = records.iter().map(|record| PREFIX_BYTES + record.len().min(max_copied));
        let (mut bytes, mut written) = (Vec::with_capacity(sizes.sum()), start);
        let mut places = Vec::with_capacity(records.len());
        for record in records {
            let offset = written + bytes.len() as u64;
            let frame = self.0.packer.lock().as_mut().and_then(|it| it.pack(record, |usual| self.0.dir.limit(usual)));
            let record = packing::stored(record, frame.as_deref());
            places.push(record.at(offset));
            if record.bytes.len() <= max_copied {
                format.put_record(offset, record, &mut bytes);
                continue;
            }
            format.put_prefix(offset, record, &mut bytes);
            for piece in [&bytes[..], record.bytes] {
                self.0.dir.at(&format.name(), |_| file.write_at(written, piece))?;
                written += piece.len() as u64;
            }
            bytes.clear();
        }
        let mut allocated = self.0.files.lock().back().map_or(0, |last| last.allocated);
        let len = self.0.dir.at(&format.name(), |_| {
            let end = written + bytes.len() as u64;
            if !bytes.is_empty() {
                file.write_at(written, &bytes)?;
            }
            allocated = self.preallocate(&*file, start..end + PREFIX_BYTES as u64, allocated)?;
            sync_and_seal(format, &*file, end)
        })?;
        let mut files = self.0.files.lock();
        let last = files.back_mut().expect("trimming leaves the last file");
        assert_eq!(last.end(), first, "appends take turns, and leave no gap");
        last.records.extend(places);
        last.len = len;
        last.allocated = allocated;
        Ok(())
    }

    /// The file that record `next` goes in, begun if need be, and its length.
    fn file_for(&self, next: u64) -> io::Result<(Format, Arc<dyn File>, u64)> {
        let Shared { dir, files, file_bytes, .. } = &*self.0;
        let last = files.lock().back().map(|last| (last.format, last.file.clone(), last.len, last.end()));
        if let Some((format, file, len, end)) = last {
            if end != next {
                // The log is empty, and starts again from another number.
                dir.remove(&format.name())?;
                dir.sync()?;
                files.lock().clear();
            } else if len < *file_bytes || format.first == next {
                return Ok((format, file, len));
            } else {
                self.finish_last_file()?;
            }
        }
        self.begin_file(next)
    }

    /// Begins a new file, so that all that has been written so far can be trimmed. It is how an owner that has the
    /// records' contents in memory gets rid of a damaged file.
    pub fn roll(&self) -> io::Result<()> {
        let mut failure = self.0.appending.lock();
        if let Some(error) = &*failure {
            return Err(io::Error::new(error.kind(), format!("an earlier append failed: {error}")));
        }
        let Some(end) = self.0.files.lock().back().map(LogFile::end) else { return Ok(()) };
        let rolled = self.finish_last_file().and_then(|()| self.begin_file(end));
        rolled.map(drop).inspect_err(|error| *failure = Some(io::Error::new(error.kind(), error.to_string())))
    }

    /// Only the last file may have a torn tail. So before another follows it, it must durably end with its final seal.
    fn finish_last_file(&self) -> io::Result<()> {
        let last = self.0.files.lock().back().map(|last| (last.format, last.file.clone(), last.len, last.allocated));
        let Some((format, file, len, allocated)) = last else { return Ok(()) };
        self.0.dir.at(&format.name(), |_| {
            if allocated > len {
                file.truncate(len)?;
            }
            file.sync()
        })
    }

    /// It takes the place of a last file that has no records.
    fn begin_file(&self, next: u64) -> io::Result<(Format, Arc<dyn File>, u64)> {
        let Shared { dir, files, .. } = &*self.0;
        let format = Format { first: next };
        dir.replace(&format.name(), &format.header())?;
        let file: Arc<dyn File> = dir.open(&format.name())?.into();
        let len = HEADER_BYTES as u64;
        let mut files = files.lock();
        files.retain(|file| file.format.first != next);
        files.push_back(LogFile { format, file: file.clone(), len, allocated: len, records: Vec::new() });
        Ok((format, file, len))
    }

    /// Consecutive records from number `from`, as many as fit in `max_bytes`: at least one if `from` is in range.
    pub fn read(&self, from: u64, max_bytes: usize) -> io::Result<Vec<Bytes>> {
        let mut records = Vec::new();
        for (format, file, places) in self.locate(from, max_bytes) {
            let start = places[0].bytes.start;
            let end = places[places.len() - 1].bytes.end;
            self.0.dir.at(&format.name(), |_| {
                let bytes = Bytes::from(file.read_at(start, (end - start) as usize)?);
                for Place { bytes: place, .. } in places {
                    let record = format.record(place.start, &bytes[(place.start - start) as usize..]);
                    let record = record.and_then(|record| record.open(&bytes));
                    let number = from + records.len() as u64;
                    let record =
                        record.ok_or_else(|| damage(format!("record {number} does not match its checksum")))?;
                    records.push(record);
                }
                Ok(())
            })?;
        }
        Ok(records)
    }

    /// The size of a record, if the log holds it.
    pub fn record_len(&self, number: u64) -> Option<usize> {
        let (_, _, places) = self.locate(number, 0).into_iter().next()?;
        places.first().map(|place| place.len)
    }

    /// Where the records of a read are: a run of one or more in each of some files.
    fn locate(&self, from: u64, max_bytes: usize) -> Vec<Run> {
        let mut runs = Vec::new();
        let mut next = from;
        let mut bytes = 0;
        for file in self.0.files.lock().iter() {
            if !(file.format.first..file.end()).contains(&next) {
                continue;
            }
            let mut places = Vec::new();
            for place in &file.records[(next - file.format.first) as usize..] {
                bytes += place.len;
                if bytes > max_bytes && next > from {
                    break;
                }
                places.push(place.clone());
                next += 1;
            }
            if !places.is_empty() {
                runs.push((file.format, file.file.clone(), places));
            }
        }
        runs
    }

    /// How many bytes [`Wal::trim`] would free. It does not block.
    pub fn trimmable_bytes(&self, before: u64) -> u64 {
        self.0.files.lock().iter().rev().skip(1).filter(|file| file.end() <= before).map(|file| file.len).sum()
    }

    /// Takes all files but the last two out of the page cache. Only a peer that is far behind reads those.
    pub fn uncache(&self) {
        let older = Vec::from_iter(self.0.files.lock().iter().rev().skip(2).map(|it| it.file.clone()));
        older.iter().for_each(|file| file.uncache());
    }

    /// Removes the files that hold only records below `before`, but never the last.
    pub fn trim(&self, before: u64) -> io::Result<()> {
        let _trimming = self.0.trimming.lock();
        loop {
            let oldest = match &*self.0.files.lock() {
                files if files.len() > 1 && files[0].end() <= before => files[0].format,
                _ => return Ok(()),
            };
            // One at a time, since unsynced removals may survive in any order and leave a gap.
            match self.0.dir.remove(&oldest.name()) {
                Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
                _ => self.0.dir.sync()?,
            }
            // Closing the file frees its blocks, which is slow, so that happens after the lock is released.
            let _closed = self.0.files.lock().pop_front();
            tracing::debug!(file = oldest.name(), "trimmed a log");
            emit(Event::LogTrimmed);
        }
    }
}

type Run = (Format, Arc<dyn File>, Vec<Place>);

/// Syncs the records up to `end`, and seals them. The seal rides with the next sync. Returns the new length.
fn sync_and_seal(format: Format, file: &dyn File, end: u64) -> io::Result<u64> {
    file.sync_log()?;
    file.write_at(end, &format.seal(end))?;
    Ok(end + PREFIX_BYTES as u64)
}

impl LogFile {
    fn recover(format: Format, file: Arc<dyn File>, next: Option<&Format>) -> io::Result<LogFile> {
        let bytes = file.read_at(0, file.len()? as usize)?;
        let scan = format.scan(&bytes)?;
        let mut this = LogFile { format, file, len: scan.intact as u64, allocated: 0, records: scan.records };
        if let Some(next) = next {
            if this.end() != next.first {
                let cause = format!("it ends before record {}, but the next file starts at {}", this.end(), next.first);
                return Err(damage(cause));
            }
            // Its last seal was synced before the next file began, so the scrub is to find nothing else after its
            // records.
            this.len = bytes.len() as u64;
            return Ok(this);
        }
        if bytes[scan.intact..].iter().any(|&byte| byte != 0) {
            tracing::info!(file = format.name(), bytes = bytes.len() - scan.intact, "dropping the torn tail of a log");
            emit(Event::TornLog);
        }
        if scan.intact < bytes.len() {
            this.file.truncate(this.len)?;
        }
        if scan.sealed < scan.intact {
            // These records may exist only in the page cache, and after a failed sync it believes them written.
            this.file.write_at(scan.sealed as u64, &bytes[scan.sealed..scan.intact])?;
            this.len = sync_and_seal(format, &*this.file, this.len)?;
        }
        this.file.sync()?;
        Ok(this)
    }

    fn end(&self) -> u64 {
        self.format.first + self.records.len() as u64
    }
}
