//! Sorting, with the comparisons that Java makes, in their order.
//!
//! Scripts often sort by an order that contradicts itself, such as `(int) (a.price - b.price)`, and then the result depends on
//! the algorithm. Java's is Tim Peters' merge sort of runs, with the two constants below.

use crate::Fault;
use crate::heap::{Outcome, Value};

/// Fewer elements are sorted by insertion alone.
const FEWEST_TO_MERGE: usize = 32;
/// A merge searches ahead once one run has given about so many elements in a row.
const STREAK: usize = 7;

pub type Order<'a> = &'a mut dyn FnMut(Value, Value) -> Outcome<i32>;

struct Sort<'a> {
    compare: Order<'a>,
    /// It falls below [`STREAK`] while searching ahead pays, and rises while it does not.
    streak: usize,
}

/// Two neighbouring runs as they are merged, from the side of the shorter one.
struct Merge<'a> {
    runs: [&'a [Value]; 2],
    is_backwards: bool,
    merged: Vec<Value>,
}

pub fn sorted(mut items: Vec<Value>, compare: Order) -> Outcome<Vec<Value>> {
    let (mut sort, mut shortest) = (Sort { compare, streak: STREAK }, items.len());
    let halvings = (0..).find(|halvings| shortest >> halvings < FEWEST_TO_MERGE).unwrap_or(0);
    shortest = shortest.div_ceil(1 << halvings);
    // The lengths of the sorted runs that lie before `end`.
    let (mut runs, mut end) = (Vec::new(), 0);
    while end < items.len() {
        runs.push(sort.make_run(&mut items[end..], shortest)?);
        end += runs[runs.len() - 1];
        while let Some(at) = next_merge(&runs, end == items.len()) {
            let start = end - runs[at..].iter().sum::<usize>();
            let (middle, second) = (runs[at], runs.remove(at + 1));
            runs[at] += second;
            sort.merge(&mut items[start..][..runs[at]], middle)?;
        }
    }
    Ok(items)
}

/// The run that is to be merged with the next. Until the end, each is kept longer than the two after it together.
fn next_merge(runs: &[usize], is_at_end: bool) -> Option<usize> {
    let at = runs.len().checked_sub(2)?;
    if is_at_end || runs.windows(3).rev().take(2).any(|three| three[0] <= three[1] + three[2]) {
        Some(at - usize::from(at > 0 && runs[at - 1] < runs[at + 1]))
    } else {
        (runs[at] <= runs[at + 1]).then_some(at)
    }
}

/// The first place from `low` to `high` that `is_passed` denies.
fn bisect(mut low: usize, mut high: usize, mut is_passed: impl FnMut(usize) -> Outcome<bool>) -> Outcome<usize> {
    while low < high {
        let middle = low.midpoint(high);
        if is_passed(middle)? { low = middle + 1 } else { high = middle }
    }
    Ok(low)
}

impl Sort<'_> {
    /// Sorts the first `shortest` elements, or as many more as rise or fall already, and tells how many.
    fn make_run(&mut self, items: &mut [Value], shortest: usize) -> Outcome<usize> {
        let &mut [first, second, ..] = items else { return Ok(1) };
        let (falls, mut len) = ((self.compare)(second, first)? < 0, 2);
        while len < items.len() && ((self.compare)(items[len], items[len - 1])? < 0) == falls {
            len += 1;
        }
        if falls {
            items[..len].reverse();
        }
        while len < shortest.min(items.len()) {
            let place = bisect(0, len, |at| Ok((self.compare)(items[len], items[at])? >= 0))?;
            items[place..=len].rotate_right(1);
            len += 1;
        }
        Ok(len)
    }

    /// Where an element of one run belongs in the other, whose number is `side`. It searches in growing steps from one end.
    fn place_of(&mut self, item: Value, side: usize, run: &[Value], is_backwards: bool) -> Outcome<usize> {
        // Among equals, those of the first run stay in front.
        let mut is_passed = |at: usize| Ok((self.compare)(item, run[at])? >= side as i32);
        let (mut near, mut far) = (0, 0);
        while far < run.len() && is_passed(if is_backwards { run.len() - 1 - far } else { far })? != is_backwards {
            (near, far) = (far + 1, run.len().min(2 * far + 1));
        }
        let (low, high) = if is_backwards { (run.len() - far, run.len() - near) } else { (near, far) };
        bisect(low, high, is_passed)
    }

    fn merge(&mut self, items: &mut [Value], middle: usize) -> Outcome<()> {
        // What lies before `start` or from `end` on is in its place.
        let start = self.place_of(items[middle], 0, &items[..middle], false)?;
        if start == middle {
            return Ok(());
        }
        let end = middle + self.place_of(items[middle - 1], 1, &items[middle..], true)?;
        if end == middle {
            return Ok(());
        }
        let runs = [&items[start..middle], &items[middle..end]];
        let is_backwards = runs[0].len() > runs[1].len();
        let (shorter, longer) = (usize::from(is_backwards), usize::from(!is_backwards));
        let mut merge = Merge { runs, is_backwards, merged: Vec::with_capacity(end - start) };
        if merge.take(longer, 1) {
            while self.merge_singly(&mut merge)? && self.merge_in_streaks(&mut merge)? {}
        }
        self.streak = self.streak.max(1);
        if merge.runs[shorter].is_empty() {
            return Err(Fault::new("the order by which the elements are sorted contradicts itself"));
        }
        for side in [longer, shorter] {
            merge.take(side, merge.runs[side].len());
        }
        let mut merged = merge.merged;
        if is_backwards {
            merged.reverse();
        }
        items[start..end].copy_from_slice(&merged);
        Ok(())
    }

    /// Goes on until one run has a streak. This and the next tell whether anything is left to compare.
    fn merge_singly(&mut self, merge: &mut Merge) -> Outcome<bool> {
        let mut streaks = [0; 2];
        while streaks[0].max(streaks[1]) < self.streak {
            let side = usize::from(((self.compare)(merge.next_of(1), merge.next_of(0))? < 0) != merge.is_backwards);
            (streaks[side], streaks[1 - side]) = (streaks[side] + 1, 0);
            if !merge.take(side, 1) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Goes on until neither run has a streak.
    fn merge_in_streaks(&mut self, merge: &mut Merge) -> Outcome<bool> {
        let mut longest = STREAK;
        while std::mem::take(&mut longest) >= STREAK {
            for side in [0, 1] {
                let place = self.place_of(merge.next_of(1 - side), side, merge.runs[side], merge.is_backwards)?;
                let count = if merge.is_backwards { merge.runs[side].len() - place } else { place };
                longest = longest.max(count);
                if !(merge.take(side, count) && merge.take(1 - side, 1)) {
                    return Ok(false);
                }
            }
            self.streak = self.streak.saturating_sub(1);
        }
        self.streak += 2;
        Ok(true)
    }
}

impl Merge<'_> {
    fn next_of(&self, side: usize) -> Value {
        self.runs[side][if self.is_backwards { self.runs[side].len() - 1 } else { 0 }]
    }

    /// Tells whether anything is left to compare. The last element of the shorter run is known to come last.
    fn take(&mut self, side: usize, count: usize) -> bool {
        let run = &mut self.runs[side];
        for _ in 0..count {
            self.merged.extend(if self.is_backwards { run.split_off_last() } else { run.split_off_first() });
        }
        self.runs[usize::from(self.is_backwards)].len() > 1 && !self.runs[usize::from(!self.is_backwards)].is_empty()
    }
}
