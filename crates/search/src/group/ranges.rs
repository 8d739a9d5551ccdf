//! Cuts a pass that can skip little of a long list into ranges, which other cores run side by side.

use super::probe::ListReader;
use super::{Peers, tallies};
use crate::limits::{HIGH_COUNT_LIMIT, share_of_limit};
use crate::packing::PackedSeqs;
use crate::shortcut::Shortcut;
use crate::step::{Pass, PassResults, Reply, Request, Step, unexpected};
use crate::tuning::plan::{COVERED_PER_SIGNATURE, TALLIED_PER_COUNTED};
use epochal_model::{Error, GroupId, Seq};
use epochal_store::BLOCK;
use futures::future::try_join_all;
use std::ops::Range;

/// Beyond this, one search would take more cores than a group's machine has.
const MAX_RANGES: usize = 8;

/// The pass's results, unless it is better run whole.
pub async fn run_side_by_side(
    group: GroupId,
    pass: &Pass,
    driver: &ListReader<'_>,
    tally_key: Option<&[u8]>,
    peers: &impl Peers,
) -> Result<Option<PassResults>, Error> {
    let postings: usize = driver.postings.iter().map(|(_, postings, _)| postings.len()).sum();
    let Some(range_postings) = pass.range_postings else { return Ok(None) };
    // Each range has to find a threshold of its own, which is most of the work of ranking a covering list.
    let is_quick = pass.count_limit < HIGH_COUNT_LIMIT
        && driver.postings.last().is_some_and(|(_, postings, _)| postings.is_covering() || postings.has_features());
    let range_postings = range_postings.max(1) as usize * if is_quick { COVERED_PER_SIGNATURE } else { 1 };
    let tallied =
        driver.postings.iter().filter(|it| tally_key.is_some_and(|key| tallies::is_expected(pass, key, it.0, &it.1)));
    let tallied: usize = tallied.map(|(_, postings, _)| postings.len()).sum();
    let ranges = (postings - tallied + tallied / TALLIED_PER_COUNTED).div_ceil(range_postings).min(MAX_RANGES);
    if ranges < 2 {
        return Ok(None);
    }
    // Replicas cut a list into different parts and blocks, so the ranges go by seq.
    let cuts = (1..ranges).filter_map(|range| seq_at(driver, postings * range / ranges, postings / ranges));
    let mut bounds: Vec<Seq> = cuts.filter(|cut| pass.seqs.contains(cut)).collect();
    bounds.extend([pass.seqs.start, pass.seqs.end]);
    bounds.sort_unstable();
    bounds.dedup();

    let ranges: Vec<Range<Seq>> = bounds.windows(2).map(|ends| ends[0]..ends[1]).collect();
    // There are none at all for a placement that no version was written under.
    if ranges.len() < 2 {
        return Ok(None);
    }
    Shortcut::Ranges.note();
    let run = |seqs: Range<Seq>, count_limit: u64| {
        let share = Pass { seqs, count_limit, range_postings: None, max_postings: None, ..pass.clone() };
        async move {
            let answer = peers.ask(group, Step(Request::Pass(Box::new(share)))).await?;
            // Merging makes a copy.
            peers.account().charge(2 * answer.0.bytes())?;
            let Reply::Passed(results) = answer.0 else { return Err(unexpected(group)) };
            Ok(results)
        }
    };
    let limit = share_of_limit(pass.count_limit, ranges.len() as u64);
    let mut shares = try_join_all(ranges.iter().map(|seqs| run(seqs.clone(), limit)).collect::<Vec<_>>()).await?;
    let mut all = PassResults::default();
    let rounds_of = |shares: &[Box<PassResults>]| {
        u32::from(!peers.has_kept_its_ranges()) + shares.iter().map(|it| it.cost.rounds).max().unwrap_or(0)
    };
    let mut rounds = rounds_of(&shares);
    if limit < pass.count_limit && shares.iter().map(|share| share.count).sum::<u64>() < pass.count_limit {
        let cut_short = Vec::from_iter((0..shares.len()).filter(|&range| shares[range].count >= limit));
        let again = Vec::from_iter(cut_short.iter().map(|&range| run(ranges[range].clone(), pass.count_limit)));
        all.cost.steps += cut_short.len() as u32;
        let again = try_join_all(again).await?;
        rounds += if again.is_empty() { 0 } else { rounds_of(&again) };
        cut_short.iter().zip(again).for_each(|(&range, share)| shares[range] = share);
    }

    let mut matches = Vec::new();
    for mut results in shares {
        matches.extend(results.matches.take().unwrap_or_default().unpack()?);
        all.merge(*results);
        all.cost.steps += 1;
    }
    all.cost.rounds = rounds;
    // The ranges ascend, and each has named its matches unless the limit has been reached.
    all.matches = (pass.goal.names_matches && all.count < pass.count_limit).then(|| PackedSeqs::new(&matches));
    Ok(Some(all))
}

/// About the seq of the posting that so many come before. A list that fits in a range is not cut, so that it can have a tally.
fn seq_at(list: &ListReader<'_>, mut before: usize, range_postings: usize) -> Option<Seq> {
    list.postings.iter().rev().find_map(|(part, postings, _)| match before.checked_sub(postings.len()) {
        Some(left) => {
            before = left;
            None
        }
        None if postings.len() <= range_postings => {
            Some(if before < postings.len() / 2 { part.seqs().start } else { part.seqs().end })
        }
        None => Some(postings.last(before / BLOCK)),
    })
}
