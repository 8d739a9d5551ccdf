//! Keeps a column's few highest fields out of the records, so that they do not make every record wider.
//!
//! ```text
//! outliers = (field << 8 | row % 256)* (how many belong to earlier runs of 256 rows)*
//! ```
//!
//! Such a row has all ones in its record. This is the patching of PFOR (Zukowski and others, 2006). It suits prices, counts
//! and fields that few documents have, and a group has a record for nearly every version, so each bit counts.

use super::file::{Array, Output};
use super::lines::Lines;
use crate::codec::bisect;
use crate::{BLOCK, RowId};
use serde::{Deserialize, Serialize};
use std::io;

const RUN_BITS: u32 = 8;
const RUN_ROWS: u32 = 1 << RUN_BITS;
/// An outlier takes two more cache misses to read, so a column has no more than this share of them.
pub const MAX_SHARE: f64 = 0.04;
/// What the counts of a column's runs take, for each row.
const BITS_FOR_RUNS: f64 = 24.0 / RUN_ROWS as f64;

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Outliers {
    entries: Array,
    starts: Array,
}

impl Outliers {
    /// Given what the records of at most a block of rows have, puts the whole fields in place of those that are `all_ones`.
    pub fn patch(&self, file: &Lines, rows: &[RowId], fields: &mut [u64], all_ones: u64) {
        let mut places = [0; BLOCK];
        let mut len = 0;
        for (&field, place) in fields.iter().zip(0u8..) {
            places[len % BLOCK] = place;
            len += usize::from(field == all_ones);
        }
        let places = places[..len].iter().map(|&place| usize::from(place));
        let runs = places.clone().map(|place| self.starts.position((rows[place] / RUN_ROWS) as usize));
        runs.clone().for_each(|run| file.prefetch(run, 1));
        runs.for_each(|run| file.prefetch(self.entries.position(file.guess(run, self.starts.width) as usize), 2));
        places.for_each(|place| fields[place] = self.field(file, rows[place]));
    }

    pub fn bytes(&self) -> usize {
        self.entries.bytes() + self.starts.bytes()
    }

    /// The field of a row that has one here.
    #[cold]
    pub fn field(&self, file: &Lines, row: RowId) -> u64 {
        let mut window = file.window();
        let run = (row / RUN_ROWS) as usize;
        let [from, to] = [run, run + 1].map(|run| self.starts.get_near(&mut window, run) as usize);
        let place = bisect(from, to, |at| self.entries.get_near(&mut window, at) as u32 % RUN_ROWS < row % RUN_ROWS);
        self.entries.get_near(&mut window, place) >> RUN_BITS
    }
}

#[derive(Default)]
pub struct OutliersWriter {
    entries: Vec<u64>,
    starts: Vec<u64>,
}

impl OutliersWriter {
    /// Rows ascend.
    pub fn add(&mut self, row: RowId, field: u64) {
        self.starts.resize((row / RUN_ROWS) as usize + 1, self.entries.len() as u64);
        self.entries.push(field << RUN_BITS | u64::from(row % RUN_ROWS));
    }

    pub fn finish(mut self, out: &mut Output<'_>) -> io::Result<Outliers> {
        let len = self.entries.len() as u64;
        self.starts.push(len);
        let highest = self.entries.iter().copied().fold(0, u64::max);
        Ok(Outliers { entries: out.array(highest, self.entries)?, starts: out.array(len, self.starts)? })
    }
}

/// How wide a field has to be, and how much narrower it could be.
pub struct Widths {
    /// The bits that the highest field needs.
    pub full: u32,
    /// The share of the rows that would be outliers, for each bit that is left out, as far as that is allowed.
    shares: Vec<f64>,
}

impl Widths {
    /// For a field that can have no outliers.
    pub fn fixed(highest: u64) -> Widths {
        Widths { full: u64::BITS - highest.leading_zeros(), shares: vec![0.0] }
    }

    /// Given the fields that are not zero in a sample of so many rows.
    pub fn of_sample(highest: u64, fields: &[u64], rows: usize) -> Widths {
        let mut widths = Widths::fixed(highest);
        if widths.full + RUN_BITS > u64::BITS {
            return widths;
        }
        let mut by_width = [0; u64::BITS as usize];
        fields.iter().for_each(|field| by_width[(field + 1).ilog2() as usize + 1] += 1);
        let share = |width: u32| by_width[width as usize + 1..].iter().sum::<usize>() as f64 / rows as f64;
        widths.shares.extend((1..widths.full).rev().map(share).take_while(|&share| share <= MAX_SHARE));
        widths
    }

    /// The bits that a row takes if so many are left out of its record, those of the outliers included.
    fn cost(&self, left_out: u32) -> Option<f64> {
        let outliers = self.shares.get(left_out as usize)? * f64::from((self.full + RUN_BITS).next_multiple_of(8));
        Some(f64::from(self.full - left_out) + outliers + if left_out > 0 { BITS_FOR_RUNS } else { 0.0 })
    }

    /// How many bits to leave out for the least cost.
    fn cheapest(&self) -> u32 {
        let costs = (0..).map_while(|left_out| Some((self.cost(left_out)?, left_out)));
        costs.min_by(|a, b| a.0.total_cmp(&b.0)).map_or(0, |(_, left_out)| left_out)
    }
}

/// The bits to give each field of a record that may end at any bit. The last to be left out of each makes the most outliers, and
/// stays unless that saves most of it.
pub fn narrowest_widths(fields: &[Widths]) -> Vec<u32> {
    const MIN_SAVED_BITS: f64 = 0.5;
    let bits = |widths: &Widths| {
        let left_out = widths.cheapest();
        let costs = widths.cost(left_out.saturating_sub(1)).zip(widths.cost(left_out));
        let saves_little = costs.is_some_and(|(wider, narrower)| wider - narrower < MIN_SAVED_BITS);
        widths.full - left_out.saturating_sub(saves_little.into())
    };
    fields.iter().map(bits).collect()
}

/// The same for a record of whole bytes, where there are outliers only if they save one.
pub fn choose_widths(fields: &[Widths]) -> Vec<u32> {
    let mut left_out: Vec<u32> = fields.iter().map(Widths::cheapest).collect();
    let excess = fields.iter().zip(&left_out).map(|(widths, left_out)| widths.full - left_out).sum::<u32>() % 8;
    if let Some(place) = (0..fields.len()).find(|&place| fields[place].cost(left_out[place] + excess).is_some()) {
        left_out[place] += excess;
    } else {
        // The rest of the last byte is free, and goes to where it spares the most outliers.
        for _ in excess..8 {
            let share = |place: usize| fields[place].shares[left_out[place] as usize];
            let narrowed = (0..fields.len()).filter(|&place| left_out[place] > 0);
            let Some(place) = narrowed.max_by(|&a, &b| share(a).total_cmp(&share(b))) else { break };
            left_out[place] -= 1;
        }
    }
    fields.iter().zip(left_out).map(|(widths, left_out)| widths.full - left_out).collect()
}

#[test]
fn a_field_is_narrowed_only_if_few_rows_need_its_high_bits_and_that_saves_a_byte() {
    let even: Vec<u64> = (0..1000).map(|row| row * 65).collect();
    let skewed: Vec<u64> = (0..1000).map(|row| if row % 100 == 0 { 60_000 } else { row % 1000 }).collect();
    let beside =
        |other: u64, fields: &[u64]| choose_widths(&[Widths::fixed(other), Widths::of_sample(65_000, fields, 1000)]);
    assert_eq!(beside(63, &even), [6, 16]);
    assert_eq!(beside(63, &skewed), [6, 10]);
    assert_eq!(beside(7, &skewed), [3, 13]);
    assert_eq!(beside(127, &skewed), [7, 16]);
    assert_eq!(beside(127, &[60_000]), [7, 1]);
}
