//! Cuts a pass that can skip little of a long list into ranges, which other cores run side by side.

use super::Peers;
use super::probe::ListReader;
use crate::packing::PackedSeqs;
use crate::step::{Pass, PassResults, Reply, Request, Step, unexpected};
use epochal_model::{Error, GroupId, Seq};
use epochal_store::BLOCK;
use futures::future::try_join_all;

/// Beyond this, one search would take more cores than a group's machine has.
const MAX_RANGES: usize = 8;

/// The pass's results, unless it is better run whole.
pub async fn run_side_by_side(
    group: GroupId,
    pass: &Pass,
    driver: &ListReader<'_>,
    peers: &impl Peers,
) -> Result<Option<PassResults>, Error> {
    let postings: usize = driver.postings.iter().map(|(_, postings)| postings.len()).sum();
    let Some(range_postings) = pass.range_postings else { return Ok(None) };
    let ranges = postings.div_ceil(range_postings.max(1) as usize).min(MAX_RANGES);
    if ranges < 2 {
        return Ok(None);
    }
    // Replicas cut a list into different parts and blocks, so the ranges go by seq.
    let cuts = (1..ranges).filter_map(|range| seq_at(driver, postings * range / ranges));
    let mut bounds: Vec<Seq> = cuts.filter(|cut| pass.seqs.contains(cut)).collect();
    bounds.extend([pass.seqs.start, pass.seqs.end]);
    bounds.sort_unstable();
    bounds.dedup();

    let steps = bounds.windows(2).map(|range| {
        let share = Pass { seqs: range[0]..range[1], range_postings: None, max_postings: None, ..pass.clone() };
        async move {
            let answer = peers.ask(group, Step(Request::Pass(Box::new(share)))).await?;
            // Merging makes a copy.
            peers.account().charge(2 * answer.0.bytes()).map(|()| answer)
        }
    });
    let mut all = PassResults::default();
    let mut matches = Vec::new();
    for answer in try_join_all(steps.collect::<Vec<_>>()).await? {
        let Reply::Passed(mut results) = answer.0 else { return Err(unexpected(group)) };
        matches.extend(results.matches.take().unwrap_or_default().unpack()?);
        all.merge(*results);
        all.cost.steps += 1;
    }
    // The ranges ascend, and each has named its matches unless it has reached the limit alone.
    all.matches = (pass.goal.names_matches && all.count < pass.count_limit).then(|| PackedSeqs::new(&matches));
    Ok(Some(all))
}

/// About the seq of the posting that so many come before.
fn seq_at(list: &ListReader<'_>, mut before: usize) -> Option<Seq> {
    list.postings.iter().rev().find_map(|(_, postings)| match before.checked_sub(postings.len()) {
        Some(left) => {
            before = left;
            None
        }
        None => Some(postings.last(before / BLOCK)),
    })
}
