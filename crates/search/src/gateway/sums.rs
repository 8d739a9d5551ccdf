//! Candidates on the gateway, each with the sum of what its postings are worth.

use crate::batch::compact;
use epochal_model::Seq;
use std::cmp::Reverse;

#[derive(Default)]
pub struct Sums {
    /// Ascending.
    pub seqs: Vec<Seq>,
    pub sums: Vec<f32>,
}

impl Sums {
    /// Adds them up. Merging the two shortest each time copies the least.
    pub fn of(mut parts: Vec<Sums>) -> Sums {
        parts.sort_by_key(|part| Reverse(part.seqs.len()));
        loop {
            let shortest = parts.pop().unwrap_or_default();
            let Some(next) = parts.pop() else { return shortest };
            let both = shortest.merge(&next);
            parts.insert(parts.partition_point(|part| part.seqs.len() > both.seqs.len()), both);
        }
    }

    /// The lowest of the `n` highest sums, if there are so many.
    pub fn nth_highest(&self, n: usize) -> f32 {
        if n == 0 || n > self.sums.len() {
            return f32::NEG_INFINITY;
        }
        // Few sums are above the lowest of the highest so far, so most are only compared.
        let (mut highest, mut lowest) = (Vec::with_capacity(2 * n), f32::NEG_INFINITY);
        let settle = |highest: &mut Vec<f32>| {
            let lowest = *highest.select_nth_unstable_by(n - 1, |a, b| b.total_cmp(a)).1;
            highest.truncate(n);
            lowest
        };
        for &sum in &self.sums {
            if sum > lowest || highest.len() < n {
                highest.push(sum);
                if highest.len() == 2 * n {
                    lowest = settle(&mut highest);
                }
            }
        }
        settle(&mut highest)
    }

    /// Takes out the candidates with this sum or more.
    pub fn take_from(&mut self, least: f32) -> Sums {
        self.take_if(|sum| sum >= least)
    }

    /// Takes out so many of those with the highest sums.
    pub fn take_best(&mut self, n: usize) -> Vec<Seq> {
        let least = self.nth_highest(n);
        let mut ties = n - self.sums.iter().filter(|&&sum| sum > least).count().min(n);
        self.take_if(|sum| sum > least || sum == least && ties.checked_sub(1).map(|left| ties = left).is_some()).seqs
    }

    pub fn retain(&mut self, keep: &[bool]) {
        compact(&mut self.seqs, keep);
        compact(&mut self.sums, keep);
    }

    fn take_if(&mut self, mut is_taken: impl FnMut(f32) -> bool) -> Sums {
        let (mut taken, mut kept) = (Sums::default(), 0);
        for place in 0..self.seqs.len() {
            let (seq, sum) = (self.seqs[place], self.sums[place]);
            if is_taken(sum) {
                taken.seqs.push(seq);
                taken.sums.push(sum);
            } else {
                (self.seqs[kept], self.sums[kept]) = (seq, sum);
                kept += 1;
            }
        }
        self.seqs.truncate(kept);
        self.sums.truncate(kept);
        taken
    }

    /// Which side is next cannot be predicted, so there is no branch on it.
    fn merge(&self, other: &Sums) -> Sums {
        let most = self.seqs.len() + other.seqs.len();
        let (mut seqs, mut sums, mut i, mut j) = (Vec::with_capacity(most), Vec::with_capacity(most), 0, 0);
        while let (Some(&ours), Some(&theirs)) = (self.seqs.get(i), other.seqs.get(j)) {
            let (takes_ours, takes_theirs) = (ours <= theirs, theirs <= ours);
            let share = |takes: bool, share: f32| f32::from_bits(share.to_bits() * u32::from(takes));
            seqs.push(ours.min(theirs));
            sums.push(share(takes_ours, self.sums[i]) + share(takes_theirs, other.sums[j]));
            (i, j) = (i + usize::from(takes_ours), j + usize::from(takes_theirs));
        }
        for (rest, from) in [(self, i), (other, j)] {
            seqs.extend_from_slice(&rest.seqs[from..]);
            sums.extend_from_slice(&rest.sums[from..]);
        }
        Sums { seqs, sums }
    }
}

/// Tells the places of each seq that is in both. It is quickest if the first are the fewer.
pub fn each_in_both(few: &[Seq], many: &[Seq], mut each: impl FnMut(usize, usize)) {
    const STRIDE: usize = 16;
    let mut at = 0;
    for (place, &seq) in few.iter().enumerate() {
        while many.get(at + STRIDE).is_some_and(|&ahead| ahead <= seq) {
            at += STRIDE;
        }
        at += many[at..many.len().min(at + STRIDE)].iter().filter(|&&other| other < seq).count();
        if many.get(at) == Some(&seq) {
            each(place, at);
        }
    }
}
