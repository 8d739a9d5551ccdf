//! Fetches a list that the driver does not cover, if that is less than to send it the candidates that are still to come.
//!
//! The first round of probes tells the list's length, and how many candidates the pass is likely to need. A list that has
//! been fetched is tested like one that is covered, except that its frequencies are still probed for. Unlike a
//! [copy](super::filter_cache), it serves only this pass.

use super::Peers;
use super::filter_cache::postings_in;
use super::pass::{Execution, postings_of};
use super::scan::Cursor;
use super::verify::Site;
use crate::step::{List, Reply, Request, Step, unexpected};
use crate::tuning::rounds::FETCHED_PER_CANDIDATE;
use epochal_model::{Error, GroupId, Seq, Term};
use futures::future::try_join_all;
use std::ops::Range;

/// A pass holds so many fetched postings in the memory of one of a round's candidates.
const POSTINGS_PER_HELD_CANDIDATE: u64 = 4;

impl<P: Peers> Execution<'_, P> {
    /// Is told how many times as many candidates the count and the page still need as they have had. Tells whether it
    /// fetched any list.
    pub async fn fetch_short_lists(&mut self, cursor: Cursor, needed: f64) -> Result<bool, Error> {
        let (site, tests) = (self.site(), self.presence.tests);
        let held: usize = tests.iter().filter_map(|test| Some(test.fetched.get()?.len())).sum();
        let room = POSTINGS_PER_HELD_CANDIDATE * u64::from(self.pass.limits.round_candidates);
        let mut room = room.saturating_sub(held as u64);
        let (left, left_over_done) = (cursor.postings_left(self.reader) as f64, cursor.left_over_done(self.reader));
        let mut wanted = Vec::new();
        for test in tests.iter().filter(|test| test.is_fetchable()) {
            let list = &self.pass.lists[test.place];
            let Some(postings) = postings_of(list, &self.results.statistics) else { continue };
            // While any posting may have an optional word, its bound is too high for it to be skipped.
            let is_required = || self.pass.condition.clauses().iter().any(|clause| clause.as_list() == Some(list.id));
            let growth = if list.is_scored && !is_required() { left_over_done } else { left_over_done.min(needed) };
            let candidates = left.min(growth * self.probed[test.place] as f64);
            let is_worth_a_round = candidates > self.pass.limits.short_list.into();
            if is_worth_a_round
                && list.terms.len() == 1
                && postings <= room.min((FETCHED_PER_CANDIDATE * candidates) as u64)
            {
                room -= postings;
                wanted.push((test, list, postings));
            }
        }
        if wanted.is_empty() {
            return Ok(false);
        }
        let of_driver = self.reader.seqs();
        let seqs = self.pass.seqs.start.max(of_driver.start)..self.pass.seqs.end.min(of_driver.end);
        let fetches = wanted.iter().map(|&(_, list, postings)| site.fetch(list, &seqs, postings));
        for (&(test, list, _), shares) in wanted.iter().zip(try_join_all(Vec::from_iter(fetches)).await?) {
            let mut all = Vec::new();
            for (group, postings) in shares.into_iter().flatten() {
                self.results.cost.steps += u32::from(group != self.group);
                self.results.cost.work.push((list.id, group, (postings.len() as f64 / FETCHED_PER_CANDIDATE) as u64));
                all.extend(postings);
            }
            // The stable sort merges the pieces of a split list.
            all.sort();
            test.fetched.get_or_init(|| all);
        }
        self.results.cost.rounds += 1;
        self.sources.close();
        Ok(true)
    }
}

/// What one step has brought.
type Share = (GroupId, Vec<Seq>);

impl<P: Peers> Site<'_, P> {
    /// Fetches some seqs of a list of so many postings, in ranges side by side.
    async fn fetch(&self, list: &List, seqs: &Range<Seq>, postings: u64) -> Result<Vec<Vec<Share>>, Error> {
        let groups = list.place.groups();
        let usual = self.pass.limits.chunk_postings.max(1);
        let ranges = postings.div_ceil(u64::from(usual) * groups.len().max(1) as u64).clamp(1, 16);
        let width = seqs.end.saturating_sub(seqs.start).div_ceil(ranges);
        let cut = |range: u64| seqs.start.saturating_add(range * width).min(seqs.end);
        let whole_range = async |group: GroupId, mut seqs: Range<Seq>| {
            let mut shares = Vec::new();
            while !seqs.is_empty() {
                // Postings are not spread quite evenly, and the dead come too.
                let (postings, end) = self.postings_in(group, &list.terms[0], &seqs, usual.saturating_mul(2)).await?;
                seqs.start = Some(end).filter(|&end| end > seqs.start).ok_or_else(|| unexpected(group))?;
                shares.push((group, postings));
            }
            Ok(shares)
        };
        let mut steps = Vec::new();
        for group in groups {
            (0..ranges).for_each(|range| steps.push(whole_range(group, cut(range)..cut(range + 1))));
        }
        try_join_all(steps).await
    }

    /// A group's first postings of a term in a range, up to about so many, and the seq below which it has no others.
    pub async fn postings_in(
        &self,
        group: GroupId,
        term: &Term,
        seqs: &Range<Seq>,
        max: u32,
    ) -> Result<(Vec<Seq>, Seq), Error> {
        let reply = if group == self.group {
            postings_in(self.snapshot, term, seqs, max as usize)
        } else {
            self.peers.ask(group, Step(Request::List { term: term.clone(), seqs: seqs.clone(), max })).await?.0
        };
        let Reply::Listed { postings, end } = reply else { return Err(unexpected(group)) };
        Ok((postings.unpack()?, end))
    }
}
