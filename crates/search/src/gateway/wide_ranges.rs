//! Chooses how the ranges of words in a search are decided, such as the prefix of a keystroke. The cheapest way goes first.
//!
//! 1. If the search is [nothing but ranges](super::ranges_alone), their newest postings tell the page.
//! 2. For a small page, the best candidates of the other clauses are [read](super::two_phase). That is quick if the range is
//!    common among them, or if they are few, which nothing tells beforehand. So it is a *trial*, and ends if it drags on,
//!    or if the documents are long.
//! 3. A range of few postings is [gathered](super::gathered), and the passes are told those.
//! 4. The rest are [surveyed](super::patterns), and their lists are probed or drive.

use super::gathered::Holders;
use super::shortcuts::if_it_fits;
use super::two_phase::{self, checks_of, with_checks_as};
use super::{Groups, Searcher, ranges_alone};
use crate::shortcut::Shortcut;
use epochal_compat::ClusterVersion;
use epochal_model::{Error, ErrorKind, Found, GroupId, Query, Search, Term};

/// Only a search that needs no more matches than this gets a trial.
const FEW_MATCHES: u64 = 100;
/// So many postings of a range are merged in the time that one document is read.
const POSTINGS_PER_READ: u64 = 256;
/// The longest trial takes so many times the first reads.
const MAX_TRIAL: u64 = 9;
/// After one whose documents were too long, so many are left out.
const SKIPPED_TRIALS: u64 = 15;
/// The passes are told up to so many short lists' postings.
const GATHERED_LISTS: u64 = 2;
/// A gathered posting is in the query, and twice in each pass that is under way.
const BYTES_FOR_A_POSTING: usize = 128;

pub enum Settled {
    Found(Found),
    /// The query, whose remaining ranges are to be surveyed.
    Left(Query),
}

fn is_range(check: &Query) -> bool {
    matches!(check, Query::TermRange(..))
}

impl<G: Groups> Searcher<'_, G> {
    /// Takes a search that has been rewritten but for its ranges. `None` if it has none.
    pub(super) async fn settle_ranges(&self, search: &Search) -> Result<Option<Settled>, Error> {
        let checks = checks_of(self.index, &search.query);
        if !checks.iter().any(|check| is_range(check)) {
            return Ok(None);
        }
        let can_gather = self.groups.cluster_version() >= ClusterVersion::V10;
        if can_gather
            && ranges_alone::applies(self, search, &checks)
            && let Some(found) = if_it_fits(self.search_ranges_alone(search, &checks).await)?
        {
            return Ok(Some(Settled::Found(found)));
        }
        let needed = search.count_up_to.max(search.from.saturating_add(search.size) as u64);
        let tries_reading = search.after.is_none() && needed <= FEW_MATCHES;
        let reads = self.reads_worth_trying(&checks, can_gather);
        if tries_reading && let Some(found) = self.try_reading(search, &checks, reads).await? {
            return Ok(Some(Settled::Found(found)));
        } else if !can_gather {
            return Ok(Some(Settled::Left(search.query.clone())));
        }

        let Some(gathered) = if_it_fits(self.with_short_ranges_gathered(&checks).await.map(Some))? else {
            return Ok(Some(Settled::Left(search.query.clone())));
        };
        let query = with_checks_as(self.index, &search.query, gathered.into_iter());
        let search = Search { query, ..search.clone() };
        let left = checks_of(self.index, &search.query);
        // The bounds are now tighter, or the other way has turned out to be dearer.
        let more_reads = self.reads_worth_trying(&left, can_gather);
        if tries_reading
            && left.iter().any(|check| is_range(check))
            && (left.len() < checks.len() || more_reads > 2 * reads)
            && let Some(found) = self.try_reading(&search, &left, more_reads).await?
        {
            return Ok(Some(Settled::Found(found)));
        }
        Ok(Some(Settled::Left(search.query)))
    }

    /// Makes a trial, unless one in the same text has lately met documents that were too long.
    async fn try_reading(&self, search: &Search, checks: &[&Query], reads: usize) -> Result<Option<Found>, Error> {
        let Some(&&Query::TermRange(text, ..)) = checks.iter().find(|check| is_range(check)) else { return Ok(None) };
        // No word has this byte.
        let name = Term::new(text, &[0xfe]);
        let note = |skipped| self.estimates.set(self.index.id, GroupId(0), &name, skipped);
        if let Some(skipped @ 1..) = self.estimates.get(self.index.id, GroupId(0), &name) {
            note(skipped.min(SKIPPED_TRIALS) - 1);
            return Ok(None);
        }
        let outcome = two_phase::trial(self, search, reads).await;
        if_it_fits(outcome.inspect_err(|error| {
            if error.kind == ErrorKind::OverBudget {
                note(SKIPPED_TRIALS)
            }
        }))
    }

    /// As many as take as long as the lists would.
    fn reads_worth_trying(&self, checks: &[&Query], can_learn: bool) -> usize {
        let postings = checks.iter().filter(|check| is_range(check)).filter_map(|range| self.recalled_postings(range));
        let first_reads = u64::from(self.groups.limits().first_reads);
        let reads = if can_learn { postings.sum::<u64>() / POSTINGS_PER_READ } else { u64::MAX };
        reads.clamp(first_reads, MAX_TRIAL * first_reads) as usize
    }

    /// Each check, or else the versions that it stands for.
    async fn with_short_ranges_gathered(&self, checks: &[&Query]) -> Result<Vec<Query>, Error> {
        let short_list = self.groups.limits().short_list;
        let mut room = GATHERED_LISTS * u64::from(short_list);
        let may_fit = |check: &&&Query| is_range(check) && self.recalled_postings(check).is_none_or(|it| it <= room);
        let mut all = Vec::from_iter(
            checks
                .iter()
                .filter(may_fit)
                .take(ranges_alone::MAX_RANGES)
                .map(|it| Holders::unknown(it, short_list.max(1))),
        );
        self.gather_holders(&mut all, false, &self.groups.account().part()).await?;
        for it in &all {
            // One that is not whole would not be so the next time either.
            let least = if it.is_whole() { 0 } else { 2 * room };
            self.remember_postings(it.range, it.postings.unwrap_or(u64::MAX).max(least));
        }
        all.sort_by_key(|it| it.seqs.len());
        all.retain(|it| it.is_whole() && room.checked_sub(it.seqs.len() as u64).map(|left| room = left).is_some());
        self.groups.account().charge(BYTES_FOR_A_POSTING * all.iter().map(|it| it.seqs.len()).sum::<usize>())?;
        Shortcut::GatheredRanges.note_if(|| !all.is_empty());
        let replaced = |&check: &&Query| match all.iter().find(|it| std::ptr::eq(it.range, check)) {
            Some(it) => Query::Constant(Query::Versions(it.seqs.iter().map(|&seq| (seq, 1.0)).collect()).into()),
            None => check.clone(),
        };
        Ok(checks.iter().map(replaced).collect())
    }
}
