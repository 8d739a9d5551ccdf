//! Sorts a chunk's facts. Those of a merge come as a few runs, and those of a flush in the order of their places.

use super::{Feature, PLACE_BITS};
use smallvec::SmallVec;
use std::hint::select_unpredictable;

/// Up to so many facts, to compare each with all takes less time than the wrong guesses of any other way.
const MAX_RANKED: usize = 32;
/// Up to so many runs, merging is quicker than sorting by radix.
const MAX_RUNS: usize = 8;

/// Sorts distinct facts, among which each feature's places ascend already.
pub fn sort(facts: &mut Vec<u64>, spare: &mut Vec<u64>) {
    if facts.len() <= MAX_RANKED {
        return sort_few(facts);
    }
    let mut ends = SmallVec::<[usize; MAX_RUNS + 1]>::from_iter(
        facts.windows(2).zip(1..).filter(|(pair, _)| pair[0] > pair[1]).map(|(_, end)| end).take(MAX_RUNS),
    );
    if ends.len() == MAX_RUNS {
        match facts.len() {
            len if len <= MAX_RUNS * MAX_RANKED => facts.chunks_mut(MAX_RANKED).for_each(sort_few),
            len if len < 1 << 11 => return sort_by_radix::<256, 3>(facts, spare),
            _ => return sort_by_radix::<2048, 2>(facts, spare),
        }
        ends = (MAX_RANKED..facts.len()).step_by(MAX_RANKED).collect();
    }
    ends.insert(0, 0);
    ends.push(facts.len());
    // The two neighbours that are shortest together go first.
    while let Some(first) = (0..ends.len() - 2).min_by_key(|&first| ends[first + 2] - ends[first]) {
        let (start, middle, end) = (ends[first], ends.remove(first + 1), ends[first + 1]);
        facts[start..end].clone_into(spare);
        merge(spare, middle - start, &mut facts[start..end]);
    }
}

fn sort_few(facts: &mut [u64]) {
    match facts.len() {
        ..=8 => sort_by_rank::<8>(facts),
        9..=16 => sort_by_rank::<16>(facts),
        _ => sort_by_rank::<MAX_RANKED>(facts),
    }
}

/// Counts for each fact how many come before it, four at a time, unless a feature is too high for that.
#[inline(never)]
fn sort_by_rank<const MAX: usize>(facts: &mut [u64]) {
    const INDEX_BITS: u32 = MAX_RANKED.ilog2();
    let (mut copy, mut keys, mut all_bits) = ([0; MAX], [0_i32; MAX], 0);
    for (index, ((&fact, copy), key)) in facts.iter().zip(&mut copy).zip(&mut keys).enumerate() {
        (*copy, *key) = (fact, (Feature::of(fact).0 << INDEX_BITS | index as u32) as i32);
        all_bits |= Feature::of(fact).0;
    }
    if all_bits >> (i32::BITS - 1 - INDEX_BITS) != 0 {
        return facts.sort_unstable();
    }
    let mut ranks = [0_i32; MAX];
    for &other in &keys[..facts.len()] {
        ranks.iter_mut().zip(&keys).for_each(|(rank, &key)| *rank += i32::from(other < key));
    }
    copy.iter().zip(ranks).take(facts.len()).for_each(|(&fact, rank)| facts[rank as usize] = fact);
}

/// Merges the two runs of `both`. It works from either end at once, since each step waits for the one before.
fn merge(both: &[u64], middle: usize, out: &mut [u64]) {
    let (mut left, mut right) = both.split_at(middle);
    let mut out = out;
    // Within so many steps from each end, neither run is used up.
    while let steps @ 1.. = left.len().min(right.len()) / 2 {
        let (front, rest) = out.split_at_mut(steps);
        let (rest, back) = rest.split_at_mut(rest.len() - steps);
        let (mut first_left, mut first_right, mut end_left, mut end_right) = (0, 0, left.len(), right.len());
        for (low, high) in front.iter_mut().zip(back.iter_mut().rev()) {
            let (a, b) = (left[first_left], right[first_right]);
            *low = a.min(b);
            first_left += usize::from(a < b);
            first_right += usize::from(a >= b);
            let (a, b) = (left[end_left - 1], right[end_right - 1]);
            *high = a.max(b);
            end_left -= usize::from(a > b);
            end_right -= usize::from(a <= b);
        }
        (left, right, out) = (&left[first_left..end_left], &right[first_right..end_right], rest);
    }
    let (short, long) = select_unpredictable(left.len() < right.len(), (left, right), (right, left));
    let before = short.first().map_or(0, |&only| long.partition_point(|&fact| fact < only));
    out[..before].copy_from_slice(&long[..before]);
    out[before..][..short.len()].copy_from_slice(short);
    out[before + short.len()..].copy_from_slice(&long[before..]);
}

/// The few features that are too high for so many digits are all taken for the highest, and sorted afterwards.
fn sort_by_radix<const RADIX: usize, const DIGITS: usize>(facts: &mut Vec<u64>, spare: &mut Vec<u64>) {
    let highest = (RADIX as u64).pow(DIGITS as u32) - 1;
    let digit = |fact: u64, place: usize| {
        ((fact >> PLACE_BITS).min(highest) >> (place as u32 * RADIX.ilog2())) as usize % RADIX
    };
    let mut counts = [[0u32; RADIX]; DIGITS];
    facts.iter().for_each(|&fact| (0..DIGITS).for_each(|place| counts[place][digit(fact, place)] += 1));
    spare.resize(facts.len(), 0);
    for (place, starts) in counts.iter_mut().enumerate() {
        starts.iter_mut().fold(0, |start, count| start + std::mem::replace(count, start));
        let out = &mut spare[..];
        for &fact in facts.iter() {
            let next = &mut starts[digit(fact, place)];
            out[*next as usize] = fact;
            *next += 1;
        }
        std::mem::swap(facts, spare);
    }
    let low = facts.partition_point(|&fact| Feature::of(fact) < Feature(highest as u32));
    facts[low..].sort_unstable();
}

#[test]
fn facts_come_out_as_from_a_plain_sort() {
    let mut rng = fastrand::Rng::with_seed(1);
    for _ in 0..3000 {
        let (mut facts, mut place, longest, highest) =
            (Vec::new(), 0, rng.choice([5, 40, 1000]).unwrap(), rng.u8(26..28));
        for _ in 0..rng.usize(1..30) {
            let start = facts.len();
            for _ in 0..rng.usize(..longest) >> rng.u8(..=longest.ilog2() as u8) {
                facts.push(Feature(rng.u32(..1 << highest) >> rng.u8(..highest)).at(place));
                place += 1;
            }
            facts[start..].sort_unstable();
        }
        let mut expected = facts.clone();
        expected.sort_unstable();
        sort(&mut facts, &mut Vec::new());
        assert_eq!(facts, expected);
    }
}
