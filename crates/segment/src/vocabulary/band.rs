//! How common a word is taken to be, and has been.

use epochal_model::Seq;
use smallvec::SmallVec;

/// A share of the rows, on a scale on which each step is a factor of √2.
pub type Class = u8;

pub const CLASS_BITS: u32 = 6;
const RAREST: Class = 1;
const COMMONEST: Class = (1 << CLASS_BITS) - 1;
/// A word that is in one of 256 rows is covered by every other. That takes few bytes, since there are few such words, and
/// it is among them that a collection which is loaded in some order changes most.
const COVERED_BY_ALL: Class = COMMONEST - 16;
/// Gateways choose a driver by lengths that may be out of date by an eighth. Either word's band allows for half of that.
const SLACK: f32 = 1.07;
const MAX_ERAS: usize = 6;

/// The classes among which a word's is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
pub struct Band {
    pub low: Class,
    pub high: Class,
}

/// The seqs from one on, up to those of the next era.
#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub struct Era {
    pub since: Seq,
    pub band: Band,
}

/// A word's eras, oldest first. There is at least one. Before the first, the word had no number.
pub type History = SmallVec<[Era; 2]>;

impl Band {
    /// Covers every word that has a number, and is covered by all.
    pub const WIDEST: Band = Band { low: RAREST, high: COMMONEST };
    /// Covers as much, and is covered by none.
    pub const UNNUMBERED: Band = Band { low: RAREST, high: 0 };

    /// Whether the postings of a word with this band tell of one with that.
    pub fn covers(self, word: Band) -> bool {
        word.high >= self.low
    }

    /// Claims no more than either.
    fn meet(self, other: Band) -> Band {
        Band { low: self.low.max(other.low), high: self.high.min(other.high) }
    }
}

/// What a group has seen of the collection lately.
///
/// It has every row of its own words, so their shares are of all `versions`. Of the others it has only those rows that have
/// one of its own, so their shares are about the same as among its `rows`. Nobody here knows which words are which. But
/// only the bottom of a band matters to a host, and only the top to the others, so each end can go by its own measure.
#[derive(Clone, Copy)]
pub struct Sample {
    pub versions: f64,
    /// Those that have the text in question.
    pub rows: f64,
}

/// Brings a history up to date, given that the word is in `count` of a sample's rows. No posting from `next_seq` on has
/// been written yet. Tells whether anything has changed.
pub fn revise(history: &mut History, count: u32, sample: Sample, next_seq: Seq) -> bool {
    let band_within = |deviations: f32, slack: f32| {
        let class = |count: f32, of: f64| f32::from(COMMONEST) + 2.0 * (count / of.max(1.0) as f32).log2();
        // The square root of a count has a standard deviation of a half.
        let least = ((count as f32).sqrt() - deviations / 2.0).max(0.0).powi(2) / slack;
        let most = ((count as f32).sqrt() + deviations / 2.0).powi(2) * slack;
        Band {
            low: (class(least, sample.versions) as Class).clamp(RAREST, COVERED_BY_ALL),
            high: (class(most, sample.rows) as Class).clamp(RAREST, COMMONEST),
        }
    };
    let (wanted, possible) = (band_within(2.0, SLACK), band_within(3.0, 1.0));

    let band = &mut history.last_mut().expect("it has an era").band;
    if band.covers(possible) && possible.covers(*band) {
        // Earlier postings have all that a narrower band would have given them, so it is as true of those.
        let narrowed =
            Band { low: wanted.low.clamp(band.low, band.high), high: wanted.high.clamp(band.low, band.high) };
        return std::mem::replace(band, narrowed) != narrowed;
    }
    history.push(Era { since: next_seq, band: wanted });
    if history.len() > MAX_ERAS {
        let span = |&place: &usize| history[place + 2].since - history[place].since;
        let place = (0..history.len() - 2).min_by_key(span).expect("there are several");
        let later = history.remove(place + 1);
        history[place].band = history[place].band.meet(later.band);
    }
    true
}
