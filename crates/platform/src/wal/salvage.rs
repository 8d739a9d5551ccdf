//! What can be done with a log that is too damaged to be opened.

use std::io;

use bytes::Bytes;

use super::Wal;
use super::format::Format;
use crate::Dir;

/// Consecutive records that are intact.
pub struct Stretch {
    /// The number of the first. It is unknown after damage in the same file.
    pub first: Option<u64>,
    /// They are mapped, and take no memory of their own unless they were packed.
    pub records: Vec<Bytes>,
}

impl Wal {
    /// A log of no records, whatever the directory has, for an owner that will read none of those.
    pub fn unused(dir: Dir) -> Wal {
        Wal::of(dir, 0, Default::default())
    }

    /// The record of this number, or else the first, in a log that is not opened. It changes nothing.
    pub fn peek(dir: &Dir, number: Option<u64>) -> io::Result<Option<Bytes>> {
        let formats = Vec::from_iter(dir.list()?.iter().filter_map(|name| Format::from_name(name)));
        let Some(number) = number.or(formats.first().map(|format| format.first)) else { return Ok(None) };
        let Some(format) = formats.into_iter().rfind(|format| format.first <= number) else { return Ok(None) };
        let file = Bytes::from(dir.read(&format.name())?);
        let intact = format.intact_records(&file).into_iter().next().unwrap_or_default();
        Ok(intact.into_iter().nth((number - format.first) as usize).and_then(|record| record.open(&file)))
    }

    /// All intact records in a log's directory, oldest first. It changes nothing.
    pub fn salvage(dir: &Dir) -> io::Result<Vec<Stretch>> {
        let mut stretches = Vec::new();
        for format in dir.list()?.iter().filter_map(|name| Format::from_name(name)) {
            let file = dir.map(&format.name())?;
            let mut first = Some(format.first);
            for stored in format.intact_records(&file) {
                let opened = Vec::from_iter(stored.into_iter().map(|record| record.open(&file)));
                for records in opened.split(Option::is_none) {
                    stretches
                        .push(Stretch { first: first.take(), records: records.iter().flatten().cloned().collect() });
                }
            }
        }
        Ok(stretches)
    }

    /// Cuts a log down to those of its intact records that are wanted, under new numbers. The old files go only once the
    /// new one is durable, if there is room for both, so a crash leaves each record at least once, in a log that may need this again.
    pub fn cut_down(dir: &Dir, is_wanted: impl Fn(&Bytes) -> bool) -> io::Result<()> {
        let records = Vec::from_iter(Wal::salvage(dir)?.into_iter().flat_map(|it| it.records).filter(is_wanted));
        let firsts = dir.list()?.into_iter().filter_map(|name| Format::from_name(&name)).map(|format| format.first);
        // The gap keeps the new file from passing for the sequel of an old one.
        let new = Format { first: firsts.max().unwrap_or(0) + (1 << u32::BITS) };
        let write = |records: &[Bytes]| Wal::unused(dir.clone()).append(new.first, records);
        match write(&records) {
            // Nothing else may ever make room.
            Err(error) if error.kind() == io::ErrorKind::StorageFull => {
                let unmapped = Vec::from_iter(records.into_iter().map(|record| Bytes::copy_from_slice(&record)));
                dir.clear().and_then(|()| write(&unmapped))
            }
            written => written.and_then(|()| dir.clear_except(&[new.name()].into())),
        }
    }
}
