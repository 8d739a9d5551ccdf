//! Where a table's versions lie among its seqs after hours of edits, so that a load can leave them like that at once.
//!
//! Every write takes a seq, and about half of the edits fall evenly on all listings. So the share of a stretch of seqs whose versions
//! are still alive falls off exponentially with its age. Before those stretches come the listings that have never been edited.

use crate::random::Random;

/// The share of the peak's edits that fall evenly. The others' versions are soon dead.
const EVEN_SHARE: f64 = 0.485;

/// So many versions, spread over so many seqs.
#[derive(Clone, Copy, Debug)]
pub struct Ageing {
    pub versions: u64,
    pub seqs: u64,
}

impl Ageing {
    /// With no more seqs than versions, there are no gaps.
    pub fn new(versions: u64, seqs: u64) -> Ageing {
        Ageing { versions, seqs: seqs.max(versions) }
    }

    /// The seq of the version at a place. It ascends with that.
    pub fn seq(self, place: u64) -> u64 {
        if self.seqs == self.versions {
            return place;
        }
        let (versions, edits) = (self.versions as f64, (self.seqs - self.versions) as f64);
        let never_edited = (-EVEN_SHARE * edits / versions).exp();
        let before = place as f64 + Random::keyed(&[place]).unit();
        let seq = match before / versions {
            share if share < never_edited => before / never_edited,
            share => self.seqs as f64 + share.ln() * versions / EVEN_SHARE,
        };
        place + ((seq - before) as u64).min(self.seqs - self.versions)
    }

    /// How many versions lie before a seq.
    pub fn place(self, seq: u64) -> u64 {
        let (mut low, mut high) = (seq.saturating_sub(self.seqs - self.versions), seq.min(self.versions));
        while low < high {
            let middle = low.midpoint(high);
            (low, high) = if self.seq(middle) < seq { (middle + 1, high) } else { (low, middle) };
        }
        high
    }
}

#[test]
fn versions_ascend_within_the_seqs_and_thin_out_with_age() {
    for seqs in [0, 10_001, 75_000, 750_000] {
        let ageing = Ageing::new(10_000, seqs);
        let all = Vec::from_iter((0..ageing.versions).map(|place| ageing.seq(place)));
        assert!(all.is_sorted_by(|a, b| a < b) && all[9_999] < ageing.seqs);
        assert!((0..).zip(&all).all(|(place, &seq)| [seq, seq + 1].map(|it| ageing.place(it)) == [place, place + 1]));
    }
    let aged = Ageing::new(10_000, 75_000);
    let alive = |first| aged.place(first + 1000) - aged.place(first);
    assert!((40..46).contains(&alive(0)) && (465..485).contains(&alive(74_000)), "{} {}", alive(0), alive(74_000));
}
