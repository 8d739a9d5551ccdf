//! Fetches a list that the driver does not cover, if that is less than to send it the candidates that are still to come.
//!
//! The first round of probes tells the list's length, and how many candidates the pass is likely to need. If that round could not
//! be the last, the gateway's estimate may show beforehand that the list is better fetched in its place. What has been
//! fetched is tested like a list that is covered, except that its frequencies are still probed for. Unlike a
//! [copy](super::filter_cache), it serves only this pass.
//!
//! A count may need only a stretch of the list, or more than fits in memory. It then has the list fetched for the seqs that it
//! comes to next, and the page is still found by probes.

use super::Peers;
use super::filter_cache::postings_in;
use super::pass::{Execution, at_least_expected, postings_of};
use super::scan::Cursor;
use super::verify::Site;
use super::window::Fetched;
use crate::shortcut::Shortcut;
use crate::step::{List, Reply, Request, Step, unexpected};
use crate::tuning::rounds::{CANDIDATES_PER_NOMINEE, FETCHED_PER_CANDIDATE, FIRST_MATCH_RATE};
use epochal_compat::ClusterVersion;
use epochal_model::{Error, GroupId, Seq, Term};
use epochal_store::{BLOCK, Excerpt, ExcerptWriter, Excerpts, Snapshot};
use futures::future::try_join_all;
use std::ops::Range;

/// A pass holds so many fetched postings in the memory of one of a round's candidates.
const POSTINGS_PER_HELD_CANDIDATE: f64 = 16.0;

/// A list of which only stretches are being fetched.
#[derive(Clone, Copy)]
pub struct Stretches {
    test: usize,
    /// The share of the driver's postings that would be probed for instead.
    pub open_share: f64,
}

impl<P: Peers> Execution<'_, P> {
    /// Is told how many nominees the page still needs. Tells whether it fetched any list whole.
    pub async fn fetch_short_lists(&mut self, cursor: Cursor, nominees: usize) -> Result<bool, Error> {
        let (site, tests, limits) = (self.site(), self.presence.tests, self.pass.limits);
        let before = self.stretches.take();
        // Only before the first round is a sample still waiting.
        let is_early = self.uncounted > 0;
        before.inspect(|before| self.presence.set_fetched(before.test, None));
        let held = (0..tests.len()).filter_map(|test| self.presence.fetched(test)).flat_map(|it| &it.postings);
        let held: usize = held.map(Excerpts::postings).sum();
        let mut room = POSTINGS_PER_HELD_CANDIDATE * f64::from(limits.round_candidates) - held as f64;

        let [all, left] = [Cursor::new(self.reader), cursor].map(|cursor| self.postings_left(cursor) as f64);
        let (total, done) = (&self.counters.total, (all - left).max(1.0));
        let matches = at_least_expected(total.count()) + FIRST_MATCH_RATE * self.uncounted as f64;
        let to_count = left.min(done * total.missing() as f64 / matches.max(0.5));
        let of_driver = self.reader.seqs();
        let seqs = self.pass.seqs.start.max(of_driver.start)..self.pass.seqs.end.min(of_driver.end);
        let share_of_seqs =
            seqs.end.saturating_sub(seqs.start) as f64 / (of_driver.end - of_driver.start).max(1) as f64;

        let (mut wanted, mut stretch_blocks) = (Vec::new(), None);
        for (number, test) in tests.iter().enumerate().filter(|&(number, _)| self.presence.fetched(number).is_none()) {
            let list = &self.pass.lists[test.place];
            let postings = match is_early {
                true => list.estimate.0.filter(|_| !list.is_scored),
                false => postings_of(list, &self.results.statistics),
            };
            let Some(postings) = postings.filter(|_| test.mark.is_none() && list.terms.len() == 1) else { continue };
            let postings = postings as f64 * share_of_seqs;
            let known = before.filter(|before| before.test == number).map(|before| before.open_share);
            let waiting: usize = self.deferred.iter().map(|window| window.asked_of(number)).sum();
            let open_share = known.unwrap_or(((self.probed[test.place] as f64 + waiting as f64) / done).min(1.0));
            // While any posting may have an optional word, its bound is too high for it to be skipped.
            let is_required = || self.pass.condition.clauses().iter().any(|clause| clause.as_list() == Some(list.id));
            let for_page = match list.is_scored && !is_required() {
                true => open_share * (left - to_count),
                false => (CANDIDATES_PER_NOMINEE * nominees as f64).min(open_share * (left - to_count)),
            };
            let candidates = waiting as f64 + open_share * to_count + for_page;
            if candidates <= limits.short_list.into() {
                continue;
            }
            let by_stretches = postings * to_count / all + FETCHED_PER_CANDIDATE * (for_page + waiting as f64);
            if postings <= room.min(FETCHED_PER_CANDIDATE * candidates).min(2.0 * by_stretches) {
                room -= postings;
                wanted.push((number, seqs.clone(), postings));
            } else if !is_early
                && by_stretches < FETCHED_PER_CANDIDATE * candidates
                && self.stretches.is_none()
                && self.can_defer()
            {
                let stretch = to_count.min(room / postings * all);
                let Some((seqs, blocks)) = self.stretch(cursor, (stretch / BLOCK as f64).ceil() as usize) else {
                    continue;
                };
                room -= postings * stretch / all;
                wanted.push((number, seqs, postings * stretch / all));
                (self.stretches, stretch_blocks) = (Some(Stretches { test: number, open_share }), Some(blocks));
            }
        }
        if wanted.is_empty() {
            return Ok(false);
        }
        Shortcut::Fetched.note();
        let list_of = |test: usize| &site.pass.lists[tests[test].place];
        let fetch = |(test, seqs, postings): &(usize, Range<Seq>, f64)| {
            site.fetch(list_of(*test), seqs.clone(), *postings as u64, is_early)
        };
        let fetched = try_join_all(Vec::from_iter(wanted.iter().map(fetch))).await?;
        for ((test, seqs, _), shares) in wanted.iter().zip(fetched) {
            let Some(shares) = shares else { continue };
            let mut postings = Vec::new();
            for shares in Vec::from_iter(shares.into_iter().flatten()).chunk_by(|a, b| a.0 == b.0) {
                let (group, mut all) = (shares[0].0, Excerpts::default());
                for (_, share) in shares {
                    all.push(share.clone()).ok_or_else(|| unexpected(group))?;
                }
                self.results.cost.steps += u32::from(group != self.group) * shares.len() as u32;
                let work = (all.postings() as f64 / FETCHED_PER_CANDIDATE) as u64;
                self.results.cost.work.push((list_of(*test).id, group, work));
                postings.push(all);
            }
            self.presence.set_fetched(*test, Some(Fetched { seqs: seqs.clone(), postings }));
            self.deferred.iter_mut().for_each(|window| window.take_fetched(*test, &self.presence));
        }
        self.results.cost.rounds += 1;
        self.scans.note_fetch(stretch_blocks);
        Ok(self.stretches.is_none())
    }

    /// The seqs of up to so many blocks that a cursor comes to next, and how many those are. They end with the segments.
    fn stretch(&self, cursor: Cursor, most: usize) -> Option<(Range<Seq>, usize)> {
        let (mut seqs, mut taken) = (None::<Range<Seq>>, 0);
        for cursor in cursor.onwards(self.reader) {
            let ((part, postings, _), blocks) = (&self.reader.postings[cursor.postings], self.blocks_left(cursor));
            if part.is_memtable() || taken == most {
                break;
            } else if blocks.is_empty() {
                continue;
            }
            let first = blocks.end - blocks.len().min(most - taken);
            let start = first.checked_sub(1).map_or(part.seqs().start, |before| postings.last(before) + 1);
            seqs = Some(start..seqs.map_or_else(|| postings.last(blocks.end - 1) + 1, |seqs| seqs.end));
            taken += blocks.end - first;
        }
        seqs.map(|seqs| (seqs, taken))
    }
}

/// What one step has brought.
type Brought = (GroupId, Excerpt);

impl<P: Peers> Site<'_, P> {
    /// Fetches some seqs of a list of so many postings, in ranges side by side. If that is only a guess, and they take more than
    /// one round, it gives `None`.
    async fn fetch(
        &self,
        list: &List,
        seqs: Range<Seq>,
        postings: u64,
        is_guess: bool,
    ) -> Result<Option<Vec<Vec<Brought>>>, Error> {
        let groups = list.place.groups();
        let usual = self.pass.limits.chunk_postings.max(1);
        let ranges = postings.div_ceil(u64::from(usual) * groups.len().max(1) as u64).clamp(1, 16);
        let width = seqs.end.saturating_sub(seqs.start).div_ceil(ranges);
        let cut = |range: u64| seqs.start.saturating_add(range * width).min(seqs.end);
        let whole_range = async |group: GroupId, mut seqs: Range<Seq>| {
            let mut shares = Vec::new();
            while !seqs.is_empty() {
                // Postings are not spread quite evenly, and the dead come too.
                let (postings, end) = self.excerpt(group, &list.terms[0], &seqs, usual.saturating_mul(2)).await?;
                seqs.start = Some(end).filter(|&end| end > seqs.start).ok_or_else(|| unexpected(group))?;
                shares.push((group, postings));
                if is_guess && !seqs.is_empty() {
                    return Ok(None);
                }
            }
            Ok::<_, Error>(Some(shares))
        };
        let mut steps = Vec::new();
        for group in groups {
            (0..ranges).for_each(|range| steps.push(whole_range(group, cut(range)..cut(range + 1))));
        }
        Ok(try_join_all(steps).await?.into_iter().collect())
    }

    /// A group's first postings of a term in a range, up to about so many, and the seq below which it has no others.
    async fn excerpt(&self, group: GroupId, term: &Term, seqs: &Range<Seq>, max: u32) -> Result<(Excerpt, Seq), Error> {
        let reply = if group == self.group {
            excerpt(self.snapshot, term, seqs, max as usize)
        } else if self.peers.cluster_version() >= ClusterVersion::V11 {
            self.peers.ask(group, Step(Request::Excerpt { term: term.clone(), seqs: seqs.clone(), max })).await?.0
        } else {
            return self.postings_in(group, term, seqs, max).await.map(|(postings, end)| (Excerpt::of(&postings), end));
        };
        let Reply::Excerpted { postings, end } = reply else { return Err(unexpected(group)) };
        Ok((postings, end))
    }

    /// The same as plain seqs.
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

/// One group's first postings of a term in a range, dead or alive: all of them, or else so many.
pub fn excerpt(snapshot: &Snapshot, term: &Term, seqs: &Range<Seq>, max: usize) -> Reply {
    let (mut out, mut end) = (ExcerptWriter::default(), seqs.end);
    for list in snapshot.postings(term.as_bytes()).filter_map(|(_, postings)| postings) {
        let (places, room) = (list.places_in(seqs), max.max(1) - out.postings);
        list.excerpt(places.start..places.end.min(places.start.saturating_add(room)), &mut out);
        if places.len() > room {
            end = out.end;
            break;
        }
    }
    Reply::Excerpted { postings: out.finish(), end }
}
