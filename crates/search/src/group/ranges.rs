//! Cuts a pass that can skip little of a long list into ranges, which other cores run side by side.

use super::Peers;
use super::probe::ListReader;
use crate::limits::{HIGH_COUNT_LIMIT, share_of_limit};
use crate::packing::PackedSeqs;
use crate::step::{Pass, PassResults, Reply, Request, Step, unexpected};
use crate::tuning::plan::COVERED_PER_SIGNATURE;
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
    peers: &impl Peers,
) -> Result<Option<PassResults>, Error> {
    let postings: usize = driver.postings.iter().map(|(_, postings, _)| postings.len()).sum();
    let Some(range_postings) = pass.range_postings else { return Ok(None) };
    // Each range has to find a threshold of its own, which is most of the work of ranking a covering list.
    let is_quick = pass.count_limit < HIGH_COUNT_LIMIT
        && driver.postings.last().is_some_and(|(_, postings, _)| postings.is_covering());
    let range_postings = range_postings.max(1) as usize * if is_quick { COVERED_PER_SIGNATURE } else { 1 };
    let ranges = postings.div_ceil(range_postings).min(MAX_RANGES);
    if ranges < 2 {
        return Ok(None);
    }
    // Replicas cut a list into different parts and blocks, so the ranges go by seq.
    let cuts = (1..ranges).filter_map(|range| seq_at(driver, postings * range / ranges));
    let mut bounds: Vec<Seq> = cuts.filter(|cut| pass.seqs.contains(cut)).collect();
    bounds.extend([pass.seqs.start, pass.seqs.end]);
    bounds.sort_unstable();
    bounds.dedup();

    let ranges: Vec<Range<Seq>> = bounds.windows(2).map(|ends| ends[0]..ends[1]).collect();
    // There are none at all for a placement that no version was written under.
    if ranges.len() < 2 {
        return Ok(None);
    }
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
    if limit < pass.count_limit && shares.iter().map(|share| share.count).sum::<u64>() < pass.count_limit {
        let cut_short = Vec::from_iter((0..shares.len()).filter(|&range| shares[range].count >= limit));
        let again = Vec::from_iter(cut_short.iter().map(|&range| run(ranges[range].clone(), pass.count_limit)));
        all.cost.steps += cut_short.len() as u32;
        cut_short.iter().zip(try_join_all(again).await?).for_each(|(&range, share)| shares[range] = share);
    }

    let mut matches = Vec::new();
    for mut results in shares {
        matches.extend(results.matches.take().unwrap_or_default().unpack()?);
        all.merge(*results);
        all.cost.steps += 1;
    }
    // The ranges ascend, and each has named its matches unless the limit has been reached.
    all.matches = (pass.goal.names_matches && all.count < pass.count_limit).then(|| PackedSeqs::new(&matches));
    Ok(Some(all))
}

/// About the seq of the posting that so many come before.
fn seq_at(list: &ListReader<'_>, mut before: usize) -> Option<Seq> {
    list.postings.iter().rev().find_map(|(_, postings, _)| match before.checked_sub(postings.len()) {
        Some(left) => {
            before = left;
            None
        }
        None => Some(postings.last(before / BLOCK)),
    })
}
