//! Answers a search that is nothing but ranges of words, as the first keystrokes of a search box are.
//!
//! A range scores a constant, so a document's score follows from which ranges it has: its *class*. The page is the newest
//! of the best classes. So the gateway [gathers](super::gathered) a few of the newest postings of each range. Those of the rarest
//! reach back furthest, so it has the groups *sift* them for the other ranges, and gathers ever more of the rarest alone, until no
//! document that it knows too little of can reach the page. The page of a lone range is just each group's newest.

use super::census::{Census, Class, Standing};
use super::gathered::Holders;
use super::rewrite::{bare_search, holds_throughout, is_text};
use super::two_phase::{best_score, total, with_checks_as};
use super::{Groups, Searcher};
use crate::condition::Condition;
use crate::limits::HIGH_COUNT_LIMIT;
use crate::order::{self, Threshold};
use crate::shortcut::Shortcut;
use crate::step::{NewestWanted, Reply, Request, Version, unexpected};
use epochal_model::{Account, Error, Found, Hit, Query, Search, Seq, SortBy, SortKey, Value};
use futures::future::try_join_all;
use std::cmp::Reverse;

/// Each doubles the classes.
pub const MAX_RANGES: usize = 6;
/// The first round takes this part of a short list from each group,
const FIRST_SHARES_OF_A_LIST: u32 = 128;
/// and each further round so many times as much, up to this part of a chunk.
const GROWTH: u32 = 8;
const SHARES_OF_A_CHUNK: u32 = 4;
/// After so many rounds the search is left to passes.
const MAX_ROUNDS: usize = 20;
/// The most documents among which passes are asked for the page.
const MAX_ENTRANTS: usize = 2 * HIGH_COUNT_LIMIT as usize;

/// Whether a search, whose deferred checks are these, is one of those.
pub fn applies(searcher: &Searcher<'_, impl Groups>, search: &Search, checks: &[&Query]) -> bool {
    // Each part of a search must be known to be answered here.
    let Search { query, sort, after, from, size, count_up_to, aggregations } = search;
    let is_constant = |part: &Query| match part {
        Query::TermRange(field, ..) => is_text(searcher.index, *field),
        // To have a further range must never lower a document's class.
        Query::Bool(clauses) => clauses.must_not.is_empty(),
        Query::None | Query::Constant(_) | Query::Boost(..) | Query::Best(..) => true,
        _ => false,
    };
    let is_newest_first = sort.iter().all(|key| key.descending && (key.by == SortBy::Score || key.by.is_unique()));
    let is_short = (from.saturating_add(*size) as u64).max(*count_up_to) < HIGH_COUNT_LIMIT;
    (1..=MAX_RANGES).contains(&checks.len())
        && holds_throughout(query, &is_constant)
        && is_newest_first
        && (order::is_led_by_score(sort) && order::ties_go_by_seq(sort) || sort[0].by.is_unique())
        && is_short
        && after.is_none()
        && aggregations.is_empty()
}

impl<G: Groups> Searcher<'_, G> {
    /// `None` if that would take too many postings.
    pub(super) async fn search_ranges_alone(&self, search: &Search, ranges: &[&Query]) -> Result<Option<Found>, Error> {
        let mut scores = Vec::new();
        for class in 0..1 << ranges.len() {
            scores.push(self.score_of_class(search, ranges.len(), class).await?);
        }
        if scores[0].is_some() {
            return Ok(None);
        }
        let depth = if search.size == 0 { 0 } else { search.from + search.size };
        let (limits, account) = (self.groups.limits(), self.groups.account().part());
        let most = (limits.chunk_postings / SHARES_OF_A_CHUNK).max(1);
        let of_count = search.count_up_to as u32 / u32::from(self.index.groups.count);
        let first = (limits.short_list / FIRST_SHARES_OF_A_LIST).max(of_count + of_count / 2).clamp(1, most);
        let mut all = Vec::from_iter(ranges.iter().map(|range| Holders::unknown(range, first)));
        let (mut page, mut entrants) = ((depth == 0).then(Vec::new), 2 * depth);
        if let ([range], Some(score), 1..) = (ranges, scores[1], depth) {
            let Some(hits) = self.newest_of(range, search, depth, score).await? else { return Ok(None) };
            Shortcut::NewestOfARange.note();
            if hits.len() < depth || hits.len() as u64 > search.count_up_to {
                let matches = hits.len() as u64;
                return Ok(Some(found(search, hits, matches)));
            }
            page = Some(hits);
        }
        let (mut sifted, mut last_wanted) = (Vec::new(), vec![first; all.len()]);
        for _ in 0..MAX_ROUNDS {
            self.gather_holders(&mut all, true, &account).await?;
            if all.iter().any(|it| it.postings.is_none()) {
                break;
            }
            let scratch = account.part();
            scratch.charge(Census::BYTES_FOR_A_POSTING * all.iter().map(|it| it.seqs.len()).sum::<usize>())?;
            let mut census = Census::new(search, &all, &sifted, &scores);
            let is_counted = census.matches > search.count_up_to || census.rival.is_none();
            let mut has_spare_entrants = false;
            if page.is_none() {
                has_spare_entrants = census.keep_best(entrants) && entrants < MAX_ENTRANTS;
                if census.decided.len() >= depth || census.rival.is_none() {
                    page = self.page_among(search, depth, &census).await?;
                    entrants = entrants.saturating_mul(GROWTH as usize).min(MAX_ENTRANTS);
                }
            }
            if let Some(hits) = page.take_if(|_| is_counted) {
                Shortcut::RangesAlone.note();
                return Ok(Some(found(search, hits, census.matches)));
            }

            all.iter_mut().for_each(|it| it.wanted = 0);
            let doubtful = census.take_doubtful(if page.is_none() { most as usize } else { 0 });
            if page.is_none() && has_spare_entrants {
                continue;
            } else if !doubtful.is_empty() {
                Shortcut::SiftedRanges.note();
                let Some(classes) = self.classes_of(doubtful, &all, &account).await? else { break };
                account.charge(2 * size_of_val(&classes[..]))?;
                sifted.extend(classes);
                sifted.sort();
                continue;
            } else if all.iter().all(Holders::is_whole) {
                break;
            }
            // A count needs them all. The page needs only the one that hides the best document, which is mostly the rarest.
            let leader = census.unseen.filter(|_| page.is_none()).map(|(_, range)| range);
            // The matches so far tell how much further a count has to go. It asks for twice that, since falling short costs a round.
            let missing = (search.count_up_to + 1).saturating_sub(census.matches);
            let for_count = (2 * missing).div_ceil(census.matches.max(1)).clamp(1, GROWTH.into()) as u32;
            let growth = if page.is_some() { for_count } else { GROWTH };
            for range in (0..all.len()).filter(|&range| leader.is_none_or(|leader| leader == range)) {
                last_wanted[range] = last_wanted[range].saturating_mul(growth).min(most);
                all[range].wanted = last_wanted[range];
            }
        }
        Ok(None)
    }

    /// Completes the classes of some ascending versions, by the ranges that have not been gathered so far down.
    async fn classes_of(
        &self,
        mut versions: Vec<(Seq, Class)>,
        all: &[Holders<'_>],
        account: &Account,
    ) -> Result<Option<Vec<(Seq, Class)>>, Error> {
        let (mut bits, mut questions) = (Vec::new(), Vec::new());
        for (bit, holders) in all.iter().enumerate() {
            let seqs = Vec::from_iter(versions.iter().map(|&(seq, _)| seq).take_while(|&seq| seq < holders.start));
            if !seqs.is_empty() {
                bits.push(bit);
                questions.push((holders.range, seqs));
            }
        }
        let Some(answers) = self.sift(&questions, &account.part()).await? else { return Ok(None) };
        for (bit, seq) in
            bits.into_iter().zip(answers).flat_map(|(bit, seqs)| seqs.into_iter().map(move |it| (bit, it)))
        {
            if let Ok(place) = versions.binary_search_by_key(&seq, |it| it.0) {
                versions[place].1 |= 1 << bit;
            }
        }
        Ok(Some(versions))
    }

    /// The page of a lone range, which takes one step to each group. `None` if that is too wide.
    async fn newest_of(
        &self,
        range: &Query,
        search: &Search,
        depth: usize,
        score: f32,
    ) -> Result<Option<Vec<Hit>>, Error> {
        let goes_by_seq_no =
            search.sort.iter().find(|key| key.by.is_unique()).is_some_and(|key| key.by == SortBy::SeqNo);
        let wanted = NewestWanted { pattern: self.pattern_of(range), depth: depth as u32, goes_by_seq_no };
        let account = self.groups.account().part();
        let ask = async |group| {
            let reply = self.ask(group, Request::Newest(wanted.clone().into())).await?;
            account.charge(2 * reply.bytes())?;
            if let Reply::Newest(versions) = reply { Ok(versions) } else { Err(unexpected(group)) }
        };
        let shares = try_join_all(Vec::from_iter(self.searched_groups().map(ask))).await?;
        let Some(mut versions) = Option::<Vec<_>>::from_iter(shares).map(|shares| shares.concat()) else {
            return Ok(None);
        };
        versions.sort_unstable_by_key(|it| Reverse(if goes_by_seq_no { it.seq_no } else { it.seq }));
        versions.dedup_by_key(|it| it.seq);
        let hit = |&Version { seq, seq_no, slot }: &Version| {
            let value = |key: &SortKey| match key.by {
                SortBy::Score => order::score_number(score.into()),
                SortBy::SeqNo => seq_no as i64,
                _ => seq as i64,
            };
            Hit { seq, slot, sort: search.sort.iter().map(|key| Some(Value::Number(value(key)))).collect() }
        };
        Ok(Some(versions.iter().take(depth).map(hit).collect()))
    }

    /// The very score that a pass would give, unless the class does not match.
    async fn score_of_class(&self, search: &Search, ranges: usize, class: Class) -> Result<Option<f32>, Error> {
        let each = (0..ranges).map(|bit| if class >> bit & 1 == 1 { Query::All } else { Query::None });
        let query = with_checks_as(self.index, &search.query, each);
        let compiled = self.compile(&bare_search(query, SortBy::Score, 1)).await?;
        Ok((compiled.condition != Condition::FALSE).then(|| compiled.score.bound(&|_| 0.0) as f32))
    }

    /// The best of those that a census has kept, unless its rival could be among them. A version that has been reissued
    /// stands lower than its seq says.
    async fn page_among(&self, search: &Search, depth: usize, census: &Census) -> Result<Option<Vec<Hit>>, Error> {
        let mut versions = Vec::from_iter(census.decided.iter().map(|&((_, seq), score)| (seq, score)));
        versions.sort_unstable_by_key(|&(seq, _)| seq);
        let seqs = versions.first().zip(versions.last()).map_or(0..0, |(first, last)| first.0..last.0 + 1);
        let among = Search { sort: search.sort.clone(), ..bare_search(Query::Versions(versions), SortBy::Seq, depth) };
        let hits = self.run(&among, seqs).await?.hits;
        let beats = |(key, seq): Standing, last: &Hit| match search.sort[0].by {
            SortBy::Score => !Threshold::of(&search.sort, last).admits(key, seq),
            _ => Threshold::of(&search.sort, last).key > order::seq_key(&search.sort[0], seq),
        };
        let is_final = census.rival.is_none_or(|rival| hits.get(depth - 1).is_some_and(|last| beats(rival, last)));
        Ok(is_final.then_some(hits))
    }
}

/// Takes the hits from the very first, and at least so many matches.
fn found(search: &Search, mut hits: Vec<Hit>, matches: u64) -> Found {
    let max_score = best_score(search, &hits);
    hits.drain(..search.from.min(hits.len()));
    let max_score = max_score.filter(|_| !hits.is_empty());
    Found { total: total(matches, search.count_up_to), hits, max_score, aggregations: Vec::new() }
}
