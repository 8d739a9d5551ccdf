//! An experiment: document nodes verify a pass's candidates, by a forward index with one record for each version.
//!
//! A node numbers the terms that it has met, in the order in which it met them, so common ones have low numbers.
//!
//! ```text
//! record = shorts:u16 longs:u16 (number:u16)* (number:u32)* (number:u32 frequency:u32)*
//! ```
//!
//! The last part has only the terms that are repeated. Numbers have a fixed width, so that a record is searched with vector
//! instructions and never decoded. Each is multiplied by an odd constant, which keeps the store from compressing them.

use crate::packing::PackedFrequencies;
use crate::step::{Answer, ProbedList, Reply, Request, Step};
use epochal_model::{Error, ErrorKind};
use epochal_store::Snapshot;

const SCRAMBLE: u32 = 0x9e37_79b1;

/// Appends the record of a version that has these terms, by their numbers and with their frequencies.
pub fn write_record(terms: &[(u32, u32)], out: &mut Vec<u8>) {
    let shorts = terms.iter().filter(|(number, _)| is_short(*number));
    let longs = terms.iter().filter(|(number, _)| !is_short(*number));
    for count in [shorts.clone().count(), longs.clone().count()] {
        out.extend(u16::try_from(count).expect("the experiment's documents are small").to_le_bytes());
    }
    shorts.for_each(|&(number, _)| out.extend(short(number)));
    longs.for_each(|&(number, _)| out.extend(long(number)));
    for &(number, frequency) in terms.iter().filter(|(_, frequency)| *frequency > 1) {
        out.extend(long(number));
        out.extend(frequency.to_le_bytes());
    }
}

/// Answers a probe on a document node. In its `dictionary`, each term has one row, whose seq is the term's number.
pub fn answer_from_records(records: &Snapshot, dictionary: &Snapshot, step: &Step) -> Result<Answer, Error> {
    let Request::Probe { lists, seqs } = &step.0 else {
        return Err(ErrorKind::IllegalArgument.because("a document node answers only probes"));
    };
    let seqs = seqs.unpack()?;
    let numbers_of = |list: &ProbedList| {
        let rows = list.terms.iter().filter_map(|term| dictionary.find(term.as_bytes()));
        rows.map(|row| row.seq() as u32).collect()
    };
    let numbers: Vec<Vec<u32>> = lists.iter().map(numbers_of).collect();
    let mut frequencies = vec![Vec::with_capacity(seqs.len()); lists.len()];

    let mut rest = &seqs[..];
    let mut found = Vec::new();
    for part in records.parts() {
        let (here, later) = rest.split_at(rest.partition_point(|&seq| seq < part.seqs().end));
        rest = later;
        if here.is_empty() {
            continue;
        }
        part.rows(here, &mut found);
        let rows: Vec<_> = found.iter().map(|row| row.expect("the driver found it alive at this epoch")).collect();
        part.blobs(&rows, |bytes| {
            let record = Record::new(bytes);
            for ((list, numbers), frequencies) in lists.iter().zip(&numbers).zip(&mut frequencies) {
                frequencies.push(match list.is_scored {
                    true => numbers.iter().map(|&number| record.frequency(number)).sum(),
                    false => numbers.iter().any(|&number| record.has(number)).into(),
                });
            }
        });
    }
    assert!(rest.is_empty(), "every candidate has a record");
    let frequencies = frequencies.iter().map(|frequencies| PackedFrequencies::new(frequencies)).collect();
    Ok(Answer(Reply::Probed { frequencies, statistics: Vec::new() }))
}

struct Record<'a> {
    shorts: &'a [[u8; 2]],
    longs: &'a [[u8; 4]],
    repeated: &'a [[[u8; 4]; 2]],
}

impl<'a> Record<'a> {
    #[inline]
    fn new(bytes: &'a [u8]) -> Record<'a> {
        let count = |at: usize| usize::from(u16::from_le_bytes([bytes[at], bytes[at + 1]]));
        let (shorts, rest) = bytes[4..].split_at(2 * count(0));
        let (longs, repeated) = rest.split_at(4 * count(2));
        Record {
            shorts: shorts.as_chunks().0,
            longs: longs.as_chunks().0,
            repeated: repeated.as_chunks().0.as_chunks().0,
        }
    }

    #[inline]
    fn has(&self, number: u32) -> bool {
        match is_short(number) {
            true => contains::<_, _, 8>(self.shorts, short(number), u16::from_le_bytes),
            false => contains::<_, _, 4>(self.longs, long(number), u32::from_le_bytes),
        }
    }

    #[inline]
    fn frequency(&self, number: u32) -> u32 {
        match self.repeated.iter().find(|[term, _]| *term == long(number)) {
            Some([_, frequency]) => u32::from_le_bytes(*frequency),
            None => self.has(number).into(),
        }
    }
}

/// Compares a vector of items at a time. The last vector overlaps the one before, so that no items are left over.
#[inline]
fn contains<B: Copy, T: PartialEq, const LANES: usize>(items: &[B], wanted: B, read: impl Fn(B) -> T) -> bool {
    let wanted = read(wanted);
    let any = |items: &[B]| items.iter().fold(false, |any, &item| any | (read(item) == wanted));
    let Some(last) = items.last_chunk::<LANES>() else { return any(items) };
    items.as_chunks::<LANES>().0.iter().fold(any(last), |found, vector| found | any(vector))
}

fn is_short(number: u32) -> bool {
    number <= u16::MAX.into()
}

fn short(number: u32) -> [u8; 2] {
    (number.wrapping_mul(SCRAMBLE) as u16).to_le_bytes()
}

fn long(number: u32) -> [u8; 4] {
    number.wrapping_mul(SCRAMBLE).to_le_bytes()
}
