//! Runs a search with typos as one [sweep](crate::sweep) for each group, in place of a pass for each spelling.
//!
//! If all of its words are of one short text, only the rare ones are listed, and their postings came with the words. Otherwise no
//! posting knows the others, so all are listed, a range of seqs at a time.

mod collapse;
mod join;

use super::compile::Compiled;
use super::execute::{BYTES_OF_A_LONG_MERGE, COPIES_IN_A_MERGE, Merged};
use super::plan::{Overlap, depth_of, goal_of};
use super::rewrite::holds_throughout;
use super::word_lists::Listing;
use super::{Groups, Searcher};
use crate::condition::{Condition, ListId};
use crate::packing::PackedSeqs;
use crate::shortcut::Shortcut;
use crate::step::{List, Pass, ProbedList, Reply, Request, Terms, unexpected};
use crate::sweep::{Driver, Formula, Held, Sweep, Word};
use crate::tuning::typos::{
    FOLLOWING_PER_LEADING, MIN_FOLLOWING_PER_LEADING, MIN_WORDS, POSTINGS_PER_FILTERED, RANGES_PER_SWEEP,
};
use collapse::{Collapsed, collapse, lists_of_words};
use epochal_model::{Account, Bool, Error, Found, GroupId, Query, Search, Seq, Term};
use futures::future::{BoxFuture, FutureExt, try_join_all};
use join::{Listed, join};
use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::sync::Arc;

/// A listed posting is packed, and may be in what the join finds and in a step.
const BYTES_FOR_A_POSTING: usize = 24;
/// One group may get all of them, and unpacks what the join has found of each.
const BYTES_FOR_A_POSTING_IN_A_STEP: usize = 80;
/// The listed postings are joined in at most so many ranges of seqs, one after another.
const MAX_RANGES: u64 = 256;
/// A group's long sweep is cut into at most so many steps, which run side by side.
const MAX_STEPS_OF_A_GROUP: u64 = 16;
/// So many postings are joined in about a millisecond.
const POSTINGS_OF_A_LONG_JOIN: usize = 64 << 10;

/// Whether a query has the words that a typo stands for.
pub fn has_spellings(query: &Query) -> bool {
    let is_spelling = |it: &Query| matches!(it, Query::Boost(inner, _) if matches!(**inner, Query::Weighed(..)));
    !holds_throughout(
        query,
        &|part| !matches!(part, Query::Bool(Bool { should, .. }) if should.len() > 1 && should.iter().all(is_spelling)),
    )
}

/// A search on its way through its sweeps.
struct Sweeps<'a, G> {
    searcher: &'a Searcher<'a, G>,
    query: &'a Compiled,
    search: &'a Search,
    /// Its words are in their order.
    collapsed: Collapsed,
    /// By word, how many documents have it.
    holders: Vec<u64>,
    /// The fewest keywords of which every match has one, with their holders, if those are known.
    keywords: Option<(u64, Terms)>,
    /// The counting may end at so many matches.
    count_limit: u64,
}

/// Each group's share of some words, and the only versions that can match, if those are known.
type Fetched = (Vec<(GroupId, Held)>, Option<Vec<Seq>>);

/// Whose postings have to be fetched for the join.
struct Wanted {
    leading: Terms,
    /// Whether those are a filter's keywords, and not words.
    is_led_by_filter: bool,
    /// These are needed only for the documents of the leading.
    following: Terms,
    /// About as many postings as would cost the same.
    postings: u64,
}

impl<G: Groups> Searcher<'_, G> {
    /// `None` if passes must answer it, or had better. Boxed, lest every search's future be larger, and its type deeper.
    pub(super) fn sweep<'a>(
        &'a self,
        query: &'a mut Compiled,
        search: &'a Search,
        seqs: Range<Seq>,
    ) -> BoxFuture<'a, Result<Option<Found>, Error>> {
        self.plan_and_sweep(query, search, seqs).boxed()
    }

    async fn plan_and_sweep(
        &self,
        query: &mut Compiled,
        search: &Search,
        seqs: Range<Seq>,
    ) -> Result<Option<Found>, Error> {
        let Some(are_words) = lists_of_words(self.index, query) else { return Ok(None) };
        let mut terms =
            Vec::from_iter(query.lists.iter().zip(&are_words).filter(|it| *it.1).flat_map(|it| &it.0.terms));
        if terms.len() < MIN_WORDS || query.condition.possible_seqs().is_some() || query.driven_by.is_some() {
            return Ok(None);
        }
        query.score.for_each_term(&mut |term| {
            terms.extend(query.list(term.list).terms.iter().filter(|_| term.mean_length.is_none()));
        });
        self.look_up_terms(terms.into_iter()).await?;

        let (collapsed, holders, listed) = {
            let learnt = self.learnt.lock();
            query.score.weigh(&|term| {
                Some((
                    learnt.holders(query.lists[term.list.0 as usize].terms.first()?)?,
                    *learnt.totals.get(&term.field)?,
                ))
            });
            let Some(mut collapsed) = collapse(query, &are_words) else { return Ok(None) };
            let holders = |term: &Term| learnt.holders(term).unwrap_or(0);
            collapsed.words.retain(|word| holders(&word.term) > 0);
            collapsed.words.sort_by_cached_key(|word| (holders(&word.term), word.term.clone()));
            let is_listed = |term: &Term| learnt.shares[term].iter().all(|(_, held)| held.postings.is_some());
            let listed = collapsed.words.iter().take_while(|word| is_listed(&word.term)).count();
            let mut fields = collapsed.words.iter().map(|word| Term::field_of(word.term.as_bytes()));
            let text = fields.next().flatten().filter(|&first| fields.all(|field| field == Some(first)));
            let knows_itself = |text: epochal_model::FieldId| {
                self.index.schema.signature_sources().nth(text.0.into()) == Some(Some(text)) && learnt.is_short(text)
            };
            let is_covered = text.is_some_and(knows_itself) && query.may_overlook_words(search);
            let holders = Vec::from_iter(collapsed.words.iter().map(|word| holders(&word.term)));
            (collapsed, holders, is_covered.then_some(listed))
        };
        let holders_of = |list: ListId| {
            let learnt = self.learnt.lock();
            query.list(list).terms.iter().map(|term| learnt.holders(term)).sum::<Option<u64>>().unwrap_or(u64::MAX)
        };
        let keywords = collapsed.filters.driver_set(&holders_of).filter(|it| it.0 < u64::MAX);
        let keywords = keywords
            .map(|(holders, lists)| (holders, lists.iter().flat_map(|&it| query.list(it).terms.clone()).collect()));
        // The passes of a short list of a filter would probe only for its few postings.
        let of_filter = collapsed.filters.driver_set(&|list| query.list(list).estimate.unwrap_or(u64::MAX));
        if (listed.is_some() || keywords.is_none())
            && of_filter.is_some_and(|(it, _)| it.saturating_mul(POSTINGS_PER_FILTERED) < holders.iter().sum())
        {
            return Ok(None);
        }

        let Collapsed { filters, formula, words, .. } = &collapsed;
        let suffices = |(word, _): &(&collapse::CollapsedWord, &u64)| formula.holds(bits_of(&word.uses));
        let min_matches = words.iter().zip(&holders).rfind(suffices).map_or(0, |(_, &holders)| holders);
        let count_limit = match search.aggregations.is_empty() {
            true if *filters == Condition::TRUE && seqs == (0..Seq::MAX) && min_matches > search.count_up_to => 0,
            true => search.count_up_to.saturating_add(1),
            false => u64::MAX,
        };
        let sweeps = Sweeps { searcher: self, query, search, collapsed, holders, keywords, count_limit };
        if let Some(listed) = listed
            && let Some(found) = sweeps.run(listed, seqs.clone()).await?
        {
            Shortcut::SweptByFeatures.note_if(|| listed < sweeps.holders.len());
            return Ok(Some(found));
        }
        Shortcut::SweptByLists.note();
        sweeps.run(sweeps.holders.len(), seqs).await
    }
}

fn bits_of(uses: &[(u8, f32)]) -> u64 {
    uses.iter().fold(0, |bits, &(list, _)| bits | 1 << list)
}

/// So many ranges that together are `seqs`, and that have even shares of those that are `used`.
fn cut(seqs: &Range<Seq>, used: &Range<Seq>, ranges: u64) -> Vec<Range<Seq>> {
    let (start, end) = (used.start.clamp(seqs.start, seqs.end), used.end.clamp(seqs.start, seqs.end));
    let border = |number: u64| match number {
        0 => seqs.start,
        _ if number >= ranges => seqs.end,
        _ => start + end.saturating_sub(start) / ranges * number,
    };
    (0..ranges.max(1)).map(|number| border(number)..border(number + 1)).collect()
}

impl<G: Groups> Sweeps<'_, G> {
    /// With so many of the first words listed. `None` if a group's postings tell too little of the others.
    async fn run(&self, listed: usize, seqs: Range<Seq>) -> Result<Option<Found>, Error> {
        let Searcher { groups, learnt, .. } = self.searcher;
        let (words, limits) = (&self.collapsed.words, groups.limits());
        let (to_fetch, used) = {
            let learnt = learnt.lock();
            let lacks_postings =
                |word: &usize| learnt.shares[&words[*word].term].iter().any(|it| it.1.postings.is_none());
            (Vec::from_iter((0..listed).filter(lacks_postings)), learnt.seqs.clone().unwrap_or_default())
        };
        let wanted = self.wanted(listed, to_fetch);
        let postings = wanted.postings;
        let fitting = (groups.account().limit_of_a_step() / BYTES_FOR_A_POSTING_IN_A_STEP) as u64;
        let in_a_range = fitting.min(limits.range_postings.into()).max(postings / MAX_RANGES).max(1);
        let ranges = cut(&seqs, &used, postings.div_ceil(in_a_range));
        groups.note_plan(&Outline {
            depth: depth_of(self.search),
            holders: &self.holders,
            listed,
            ranges: ranges.len(),
        });

        let mut merged = Merged::of(self.search, Overlap::Impossible);
        let account = groups.account().part();
        // The newest win ties, and so make the best threshold.
        for seqs in ranges.into_iter().rev() {
            let count_limit = self.count_limit.saturating_sub(merged.count());
            if count_limit == 0 && self.search.size == 0 {
                break;
            }
            let (fetched, among) = self.fetch(&wanted, &seqs, &account).await?;
            if fetched.iter().map(|(_, held)| held.listed()).sum::<usize>() > POSTINGS_OF_A_LONG_JOIN {
                groups.give_way().await?;
            }
            let mut pass = Pass { count_limit, threshold: merged.hits.last().cloned(), seqs, ..self.pass() };
            let bytes_of_a_step =
                words.len() * size_of::<Word>() + pass.bytes() + among.as_deref().map_or(0, size_of_val);
            match among {
                Some(among) if among.is_empty() => continue,
                Some(among) => pass.condition = Condition::all([Condition::among(among.into()), pass.condition]),
                None => {}
            }
            let steps = self.steps(listed, fetched, pass, &used, &account)?;
            account.charge(steps.len() * bytes_of_a_step)?;
            let send = async |(group, sweep): (GroupId, Sweep)| {
                let reply = self.searcher.ask(group, Request::Sweep(sweep.into())).await?;
                account.charge(reply.bytes().saturating_mul(COPIES_IN_A_MERGE))?;
                Ok::<_, Error>((group, reply))
            };
            for (group, reply) in try_join_all(Vec::from_iter(steps.into_iter().map(send))).await? {
                match reply {
                    Reply::Passed(results) => {
                        for &(list, at, work) in &results.cost.work {
                            if let Some([term]) = self.query.lists.get(list.0 as usize).map(|it| &it.terms[..])
                                && self.collapsed.lists.contains(&(list, false))
                            {
                                groups.count_work(at, term, work);
                            }
                        }
                        merged.add(*results)?;
                        if merged.bytes_of_buckets() > BYTES_OF_A_LONG_MERGE {
                            groups.give_way().await?;
                        }
                    }
                    Reply::Declined(_) if listed < words.len() => return Ok(None),
                    _ => return Err(unexpected(group)),
                }
            }
            account.resize(COPIES_IN_A_MERGE * merged.bytes())?;
        }
        Ok(Some(merged.found(self.search, self.count_limit)))
    }

    /// Parts the words that have to be fetched. If every match has one of a few short lists, of words or of a filter, those *lead*.
    /// All of their postings are fetched, and the others' only for their documents.
    fn wanted(&self, listed: usize, to_fetch: Vec<usize>) -> Wanted {
        let Collapsed { formula, words, .. } = &self.collapsed;
        let terms = |some: &[usize]| Terms::from_iter(some.iter().map(|&it| words[it].term.clone()));
        let holders = |some: &[usize]| some.iter().map(|&it| self.holders[it]).sum::<u64>();
        let mut postings = [0; Formula::MAX_LISTS];
        for (word, holders) in words.iter().zip(&self.holders) {
            word.uses.iter().for_each(|&(list, _)| postings[usize::from(list)] += holders);
        }
        let (of_words, lists) = formula.cheapest(&|list| postings[list]);
        let leads = |word: &usize| bits_of(&words[*word].uses) & lists != 0;
        let filter = self.keywords.clone().filter(|(holders, _)| *holders < of_words);
        let is_led_by_filter = filter.is_some();
        let following = Vec::from_iter(to_fetch.iter().copied().filter(|word| is_led_by_filter || !leads(word)));
        let (of_leading, leading) =
            filter.unwrap_or_else(|| (of_words, terms(&Vec::from_iter((0..listed).filter(leads)))));
        let least =
            of_leading.saturating_add(self.searcher.groups.limits().short_list.into()) * MIN_FOLLOWING_PER_LEADING;
        if listed < words.len() || holders(&following) < least {
            let (leading, postings) = (terms(&to_fetch), holders(&to_fetch));
            return Wanted { leading, is_led_by_filter: false, following: Terms::new(), postings };
        }
        Shortcut::ListedAmong.note();
        let postings = of_leading + holders(&following) / FOLLOWING_PER_LEADING;
        Wanted { leading, is_led_by_filter, following: terms(&following), postings }
    }

    /// The words' postings within some seqs. If a filter leads, they are whole only for its versions, which come too.
    async fn fetch(&self, wanted: &Wanted, seqs: &Range<Seq>, account: &Account) -> Result<Fetched, Error> {
        let mut fetched = self.searcher.shares_of(wanted.leading.clone(), Listing::All(seqs.clone(), None)).await?;
        let mut among = Vec::new();
        if !wanted.following.is_empty() {
            account.charge(fetched.iter().map(|(_, held)| held.listed()).sum::<usize>() * 2 * size_of::<Seq>())?;
            for (seqs, _) in fetched.iter().flat_map(|(_, held)| held.postings.iter().flatten()) {
                among.extend(seqs.unpack()?);
            }
            among.sort_unstable();
            among.dedup();
            fetched.retain(|_| !wanted.is_led_by_filter);
            let listing = Listing::All(seqs.clone(), Some(PackedSeqs::new(&among)));
            fetched.extend(self.searcher.shares_of(wanted.following.clone(), listing).await?);
        }
        Ok((fetched, wanted.is_led_by_filter.then_some(among)))
    }

    /// A word drives if a document could match by it and the later words that it can know of.
    fn steps(
        &self,
        listed: usize,
        fetched: Vec<(GroupId, Held)>,
        pass: Pass,
        used: &Range<Seq>,
        account: &Account,
    ) -> Result<Vec<(GroupId, Sweep)>, Error> {
        let Collapsed { formula, words, .. } = &self.collapsed;
        let bits = Vec::from_iter(words.iter().map(|word| bits_of(&word.uses)));
        let from = |word: usize| bits[word..].iter().fold(0, |all, bits| all | bits);
        let unlisted = from(listed);

        let mut drivers = BTreeMap::<GroupId, (u64, Vec<Driver>)>::new();
        let mut add = |group: GroupId, word: usize, postings: u64, shared| {
            let (sum, drivers) = drivers.entry(group).or_default();
            *sum += postings;
            drivers.push(Driver { word: word as u32, term: words[word].term.clone(), shared });
        };
        let mut by_term = foldhash::HashMap::<&Term, Vec<_>>::default();
        fetched.iter().for_each(|share| by_term.entry(&share.1.term).or_default().push(share));
        let (learnt, mut lists, mut places) = (self.searcher.learnt.lock(), Vec::new(), Vec::new());
        for (term, word) in words[..listed].iter().map(|word| &word.term).zip(0..) {
            for (group, held) in by_term.remove(term).unwrap_or_else(|| learnt.shares[term].iter().collect()) {
                let pieces = held.postings.as_ref().ok_or_else(|| unexpected(*group))?;
                account.charge(held.listed() * BYTES_FOR_A_POSTING)?;
                lists.extend((!pieces.is_empty()).then_some(Listed { word, pieces }));
                places.extend((!pieces.is_empty()).then_some(*group));
            }
        }
        for ((list, group), shared) in
            lists.iter().zip(places).zip(join(&lists, (&pass.seqs, used), &bits, unlisted, formula)?)
        {
            if shared.is_some() || formula.holds(bits[list.word as usize] | unlisted) {
                add(group, list.word as usize, 0, shared);
            }
        }
        for word in (listed..words.len()).take_while(|&word| formula.holds(from(word))) {
            let shares = learnt.shares[&words[word].term].iter().filter(|(_, held)| held.holders > 0);
            shares.for_each(|(group, held)| add(*group, word, held.holders, None));
        }

        let word = |(number, word): (usize, &collapse::CollapsedWord)| Word {
            unlisted: (number >= listed).then(|| (word.term.clone(), word.place.clone())),
            uses: word.uses.clone(),
        };
        let words: Arc<[Word]> = words.iter().enumerate().map(word).collect();
        let mut steps = Vec::new();
        for (group, (postings, drivers)) in drivers {
            let ranges = postings.div_ceil(RANGES_PER_SWEEP * u64::from(pass.limits.range_postings.max(1)));
            let sweep = Sweep { pass: pass.clone(), formula: formula.clone(), words: words.clone(), listed, drivers };
            let ranges = cut(&pass.seqs, used, ranges.min(MAX_STEPS_OF_A_GROUP));
            for (mut sweep, seqs) in std::iter::repeat_n(sweep, ranges.len()).zip(ranges) {
                sweep.pass.seqs = seqs;
                steps.push((group, sweep));
            }
        }
        Ok(steps)
    }

    fn pass(&self) -> Pass {
        let Collapsed { lists, filters, score, .. } = &self.collapsed;
        let list = |&(id, is_of_words): &(ListId, bool)| {
            let list = self.query.list(id);
            let terms = if is_of_words { Terms::new() } else { list.terms.clone() };
            List {
                probed: ProbedList {
                    id,
                    terms,
                    is_scored: list.is_scored,
                    measure: false,
                    pattern: Default::default(),
                },
                place: list.place.clone(),
                is_disjoint: list.is_disjoint(),
                mark: list.mark.filter(|_| !is_of_words),
                is_in_signature: false,
                weights: Default::default(),
                phrase: Default::default(),
                estimate: Default::default(),
            }
        };
        Pass {
            driver: lists.iter().find(|(_, is_of_words)| *is_of_words).expect("a match needs a word").0,
            lists: lists.iter().map(list).collect(),
            condition: filters.clone(),
            score: score.clone(),
            seqs: 0..Seq::MAX,
            goal: goal_of(self.searcher.index, self.search, filters, Overlap::Impossible).into(),
            count_limit: self.count_limit,
            threshold: None,
            max_postings: None,
            range_postings: None,
            limits: self.searcher.groups.limits(),
        }
    }
}

/// A plan of sweeps, for a profile or the log.
struct Outline<'a> {
    depth: usize,
    holders: &'a [u64],
    listed: usize,
    ranges: usize,
}

/// One line, such as `top 24: sweep 20 words with 90000 postings, of which 12 are listed with 800`.
impl fmt::Display for Outline<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Outline { depth, holders, listed, ranges } = *self;
        let (words, [all, of_listed]) = (holders.len(), [holders, &holders[..listed]].map(|it| it.iter().sum::<u64>()));
        write!(
            f,
            "top {depth}: sweep {words} words with {all} postings, of which {listed} are listed with {of_listed}"
        )?;
        if ranges > 1 { write!(f, ", in {ranges} ranges") } else { Ok(()) }
    }
}
