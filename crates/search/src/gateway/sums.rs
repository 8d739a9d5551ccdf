//! Candidates on the gateway, each with the sum of what its postings are worth.

use crate::batch::compact;
use epochal_model::Seq;

/// So many cells stay in the processor's cache.
const STRETCH: usize = 32 << 10;

#[derive(Default)]
pub struct Sums {
    pub seqs: Vec<Seq>,
    pub sums: Vec<f32>,
}

impl Sums {
    /// Adds up the shares that come with some ascending lists of seqs.
    ///
    /// It goes a stretch of seqs at a time, with a cell for each, since merging the lists takes longer.
    pub fn of(mut lists: Vec<(&[Seq], &[f32])>) -> Sums {
        let most = lists.iter().map(|(seqs, _)| seqs.len()).sum();
        let (mut seqs, mut sums, mut len) = (vec![0; most], vec![0.0; most], 0);
        let (mut cells, mut stretches) = (vec![0.0; STRETCH], Vec::new());
        while let Some(&first) = lists.iter().filter_map(|(seqs, _)| seqs.first()).min() {
            for (seqs, shares) in &mut lists {
                let mut within = 0;
                for (&seq, &share) in seqs.iter().zip(*shares) {
                    let Some(cell) = usize::try_from(seq - first).ok().and_then(|at| cells.get_mut(at)) else { break };
                    // A cell that has a candidate is never zero.
                    *cell += share + f32::MIN_POSITIVE;
                    within += 1;
                }
                stretches.push(&seqs[..within]);
                (*seqs, *shares) = (&seqs[within..], &shares[within..]);
            }
            for stretch in stretches.drain(..) {
                for &seq in stretch {
                    let sum = std::mem::take(&mut cells[(seq - first) as usize]);
                    (seqs[len], sums[len]) = (seq, sum);
                    len += usize::from(sum != 0.0);
                }
            }
        }
        seqs.truncate(len);
        sums.truncate(len);
        Sums { seqs, sums }
    }

    /// By ascending seq, an order which the other methods keep.
    pub fn sorted(self) -> Sums {
        let mut pairs: Vec<(Seq, f32)> = self.seqs.into_iter().zip(self.sums).collect();
        pairs.sort_unstable_by_key(|&(seq, _)| seq);
        let (seqs, sums) = pairs.into_iter().unzip();
        Sums { seqs, sums }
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
}

/// Tells the places of each seq that is in both of two ascending lists. It is quickest if the first are the fewer.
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
