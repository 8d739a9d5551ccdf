//! Ranks a search that has many rare words, as typos give it, with one pass for each group in place of one for each word.
//!
//! The groups score every posting of the rare words, and the gateway deals those documents out, each to one group that has
//! its row. That group's pass is told their scores for the rare words, and probes for the common ones. All other documents
//! are found by the search without the rare words, which can only score those too low. The gateway keeps each one's best hit.

use super::compile::{Compiled, CompiledList};
use super::{Groups, Searcher};
use crate::condition::{Condition, ListId};
use crate::order::TopHits;
use crate::place::Place;
use crate::score::{Bm25, Score};
use crate::step::{Reply, Request, Terms, unexpected};
use crate::tuning::rare::{RARE_LISTS_PER_SHORT_LIST, SHORT_LISTS_IN_ALL, SHORT_POSTINGS_PER_PASS};
use epochal_model::{Error, Found, GroupId, Search, Seq, Total};
use foldhash::HashMap;
use futures::future::{BoxFuture, FutureExt, try_join, try_join_all};
use std::collections::BTreeMap;
use std::ops::Range;

/// A posting is in a reply, in the list of all, and in the condition and the score of a pass and of its step.
const BYTES_FOR_A_POSTING: usize = 128;

/// One group's share of the documents that have rare words.
#[derive(Default)]
struct Share {
    /// The group's own rare words, of which each of the documents has one.
    terms: Terms,
    seqs: Vec<Seq>,
    /// Their scores for all rare words, by ascending seq.
    scores: HashMap<ListId, Vec<(Seq, f32)>>,
}

impl<G: Groups> Searcher<'_, G> {
    /// The words that are better scored whole, if they are enough to repay that.
    pub(super) fn rare_words(&self, query: &Compiled, search: &Search) -> Vec<Bm25> {
        let short = u64::from(self.groups.limits().short_list);
        let fewest = (short / SHORT_POSTINGS_PER_PASS).max(2) as usize;
        let is_page = || query.is_scored && query.may_overlook_words(search) && search.aggregations.is_empty();
        if query.lists.len() < fewest || !is_page() {
            return Vec::new();
        }
        let mut rare = Vec::new();
        each_lone_term(&query.score, &mut |term| {
            let list = query.list(term.list);
            let postings = list.estimate.filter(|&postings| postings <= short / RARE_LISTS_PER_SHORT_LIST);
            if term.mean_length.is_some() && list.place.whole().is_some() {
                rare.extend(postings.map(|postings| (postings, term.clone())));
            }
        });
        rare.sort_by_key(|&(postings, _)| postings);
        let mut left = short * SHORT_LISTS_IN_ALL;
        let fitting = rare
            .into_iter()
            .map_while(|(postings, term)| left.checked_sub(postings).map(|it| left = it).map(|()| term));
        Some(Vec::from_iter(fitting)).filter(|rare| rare.len() >= fewest).unwrap_or_default()
    }

    /// Boxed, lest every search's future be larger, and its type deeper.
    pub(super) fn run_with_rare_words_apart<'a>(
        &'a self,
        query: Compiled,
        rare: Vec<Bm25>,
        search: &'a Search,
        seqs: Range<Seq>,
    ) -> BoxFuture<'a, Result<Found, Error>> {
        self.rank_and_count(query, rare, search, seqs).boxed()
    }

    async fn rank_and_count(
        &self,
        query: Compiled,
        rare: Vec<Bm25>,
        search: &Search,
        seqs: Range<Seq>,
    ) -> Result<Found, Error> {
        let (is_rare, shares) = self.deal_out(&query, rare).await?;
        let page = Search { from: 0, size: search.from.saturating_add(search.size), ..search.clone() };
        let uncounted = Search { count_up_to: 0, ..page.clone() };
        let of_share = |(group, share): (GroupId, Share)| {
            self.run_as_planned(query.for_share(group, share, &is_rare), &uncounted, seqs.clone())
        };
        let of_shares =
            try_join_all(Vec::from_iter(shares.into_iter().filter(|(_, it)| !it.seqs.is_empty()).map(of_share)));
        let is_absent = |list: ListId| is_rare[list.0 as usize].then_some(false);
        let common = Compiled {
            condition: query.condition.given(&is_absent),
            score: query.score.given(&is_absent),
            ..query.clone()
        };
        let (common, of_shares) = try_join(self.run_as_planned(common, &page, seqs.clone()), of_shares).await?;

        let (mut top, mut max_score, least_total) = (TopHits::new(&search.sort, page.size), None, common.total);
        for found in of_shares.into_iter().chain([common]) {
            max_score = max_score.into_iter().chain(found.max_score).reduce(f32::max);
            top.add(found.hits);
        }
        let mut hits = top.into_hits();
        let total = match least_total {
            Total::Exactly(_) if hits.len() as u64 > search.count_up_to => Total::MoreThan(search.count_up_to),
            Total::Exactly(_) if hits.len() < page.size => Total::Exactly(hits.len() as u64),
            Total::Exactly(_) => {
                // Without scores, the words that share a group are one list.
                let count = Search { size: 0, ..search.clone() };
                self.run_as_planned(self.compile(&count).await?, &count, seqs).await?.total
            }
            more => more,
        };
        hits.drain(..search.from.min(hits.len()));
        Ok(Found { total, max_score: max_score.filter(|_| !hits.is_empty()), hits, aggregations: Vec::new() })
    }

    /// Also tells of each list whether it has been dealt out. An estimate may have been far too low.
    async fn deal_out(
        &self,
        query: &Compiled,
        rare: Vec<Bm25>,
    ) -> Result<(Vec<bool>, BTreeMap<GroupId, Share>), Error> {
        let mut by_group = BTreeMap::<GroupId, Vec<_>>::new();
        for term in rare {
            let list = query.list(term.list);
            by_group.entry(list.place.groups()[0]).or_default().push((list.terms[0].clone(), term));
        }
        let max = self.groups.limits().short_list;
        let ask = async |(&group, terms): (&GroupId, &Vec<_>)| match self
            .ask(group, Request::ScoreAll { terms: terms.clone(), max })
            .await?
        {
            Reply::Scored(lists) if lists.len() == terms.len() => Ok(lists),
            _ => Err(unexpected(group)),
        };
        let answers = try_join_all(Vec::from_iter(by_group.iter().map(ask))).await?;

        let mut is_rare = vec![false; query.lists.len()];
        let mut shares = BTreeMap::<GroupId, Share>::new();
        let mut postings = Vec::new();
        for ((group, terms), lists) in by_group.into_iter().zip(answers) {
            for ((term, Bm25 { list, .. }), (seqs, scores)) in
                terms.into_iter().zip(lists).filter_map(|(it, list)| Some((it, list?)))
            {
                self.groups.account().charge(BYTES_FOR_A_POSTING * scores.len())?;
                is_rare[list.0 as usize] = true;
                shares.entry(group).or_default().terms.push(term);
                postings.extend(seqs.unpack()?.into_iter().zip(scores).map(|(seq, score)| (seq, group, list, score)));
            }
        }
        postings.sort_unstable_by_key(|&(seq, group, ..)| (seq, group));
        for of_document in postings.chunk_by(|a, b| a.0 == b.0) {
            let (seq, group, ..) = of_document[0];
            let share = shares.entry(group).or_default();
            share.seqs.push(seq);
            of_document.iter().for_each(|&(.., list, score)| share.scores.entry(list).or_default().push((seq, score)));
        }
        Ok((is_rare, shares))
    }
}

/// Visits the terms that are scored by themselves.
fn each_lone_term<'a>(score: &'a Score, each: &mut impl FnMut(&'a Bm25)) {
    match score {
        Score::Term(term) => each(term),
        Score::Sum(parts) | Score::Best(parts, _) => parts.iter().for_each(|part| each_lone_term(part, each)),
        Score::When(_, inner) | Score::Combined(inner, _) => each_lone_term(inner, each),
        _ => {}
    }
}

impl Compiled {
    /// The list that [`Compiled::for_share`] has added, if this is the query of a share.
    pub(super) fn list_of_rare_words(&self) -> Option<ListId> {
        let [Condition::In(list), Condition::Among(_), ..] = *self.condition.clauses() else { return None };
        self.list(list).signed_text.is_none().then_some(list)
    }

    /// The query among one group's share, with what is known of the rare words in place of their lists.
    fn for_share(&self, group: GroupId, share: Share, is_rare: &[bool]) -> Compiled {
        let known = Known { scores: &share.scores, is_rare };
        let (condition, score) = (known.condition(&self.condition), known.score(&self.score));
        let (mut terms, mut lists) = (share.terms, self.lists.clone());
        terms.sort_unstable();
        terms.dedup();
        let driver = Condition::In(ListId(lists.len() as u32));
        // It tells nothing that the gateway lacks. A list that is thought to be empty may drive in its place, and it is then
        // probed for, since its words may be of several fields.
        lists.push(CompiledList {
            terms,
            estimate: Some(0),
            is_measured: true,
            ..CompiledList::without_terms(Place::Whole(group))
        });
        let condition = Condition::all([driver, Condition::among(share.seqs.into()), condition]);
        Compiled { condition, score, lists, ..*self }
    }
}

struct Known<'a> {
    scores: &'a HashMap<ListId, Vec<(Seq, f32)>>,
    is_rare: &'a [bool],
}

impl Known<'_> {
    fn is_rare(&self, list: ListId) -> bool {
        self.is_rare[list.0 as usize]
    }

    /// Those of some lists together, by ascending seq.
    fn postings(&self, lists: impl Iterator<Item = ListId>) -> Vec<(Seq, f32)> {
        let mut postings = Vec::from_iter(lists.filter_map(|list| self.scores.get(&list)).flatten().copied());
        postings.sort_by_key(|&(seq, _)| seq);
        postings
    }

    fn in_any(&self, lists: impl Iterator<Item = ListId>) -> Condition {
        Condition::among(self.postings(lists).chunk_by(|a, b| a.0 == b.0).map(|run| run[0].0).collect())
    }

    fn condition(&self, condition: &Condition) -> Condition {
        let as_rare = |it: &Condition| {
            if let Condition::In(list) = *it { Some(list).filter(|&it| self.is_rare(it)) } else { None }
        };
        match condition {
            Condition::In(list) if self.is_rare(*list) => self.in_any([*list].into_iter()),
            Condition::AtLeast(1, options) => {
                let others = options.iter().filter(|it| as_rare(it).is_none()).map(|it| self.condition(it));
                Condition::at_least(1, others.chain([self.in_any(options.iter().filter_map(as_rare))]))
            }
            Condition::AtLeast(needed, options) => {
                Condition::at_least(*needed, options.iter().map(|it| self.condition(it)))
            }
            Condition::All(clauses) => Condition::all(clauses.iter().map(|it| self.condition(it))),
            Condition::Reaches(score, min) => Condition::Reaches(self.score(score).into(), *min),
            // A word that is scored is under no `Not`.
            Condition::In(_) | Condition::Not(_) | Condition::Column { .. } => condition.clone(),
            Condition::Among(_) | Condition::Nested(_) | Condition::Script(_) => condition.clone(),
        }
    }

    /// Scores that add up to those of some lists. The first has each document's first, and so on, so that none is rounded.
    fn listed(&self, lists: impl Iterator<Item = ListId>) -> Vec<Score> {
        let mut layers: Vec<Vec<(Seq, f32)>> = Vec::new();
        for of_document in self.postings(lists).chunk_by(|a, b| a.0 == b.0) {
            layers.resize(layers.len().max(of_document.len()), Vec::new());
            layers.iter_mut().zip(of_document).for_each(|(layer, &posting)| layer.push(posting));
        }
        layers.iter().map(|layer| Score::listed(layer, 1.0)).collect()
    }

    fn score(&self, score: &Score) -> Score {
        let as_rare =
            |it: &Score| if let Score::Term(term) = it { Some(term.list).filter(|&it| self.is_rare(it)) } else { None };
        match score {
            Score::Term(term) if self.is_rare(term.list) => Score::sum(self.listed([term.list].into_iter())),
            // Their order may change, since a double holds such a sum of floats exactly.
            Score::Sum(parts) if parts.iter().all(|part| matches!(part, Score::Term(_))) => {
                let common = parts.iter().filter(|part| as_rare(part).is_none()).cloned();
                Score::sum(common.chain(self.listed(parts.iter().filter_map(as_rare))))
            }
            Score::Sum(parts) => Score::sum(parts.iter().map(|part| self.score(part))),
            Score::Best(parts, others) => Score::best(parts.iter().map(|part| self.score(part)), *others),
            Score::When(condition, inner) => self.score(inner).when(self.condition(condition)),
            Score::Combined(inner, functions) => Score::Combined(self.score(inner).into(), functions.clone()),
            Score::Term(_) | Score::Constant(_) | Score::Listed(..) => score.clone(),
            // Their terms are not scored by themselves, and so are never dealt out.
            Score::Pooled(_) | Score::Phrase(_) | Score::Nested { .. } => score.clone(),
        }
    }
}
