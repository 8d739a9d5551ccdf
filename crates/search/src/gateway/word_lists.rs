//! Asks each group, in one step, for its words that are nearest to all of a search's typos.
//!
//! Words are dealt out by a hash, so each group is asked for little more than its share of those that are wanted. One that has
//! more of them is asked again. With the words come their frequencies, and the postings of the rare ones, for a [sweep](super::sweep).

use super::compile::field;
use super::expand::{MAX_TERMS, word_of};
use super::rewrite::{holds_throughout, is_text};
use super::{Groups, Searcher};
use crate::packing::PackedSeqs;
use crate::place::Place;
use crate::score::FieldStatistics;
use crate::step::{Reply, Request, Terms, unexpected};
use crate::sweep::{Held, Spell, Spelt};
use crate::tuning::typos::{MAX_SHORT_TEXT, STANDARD_DEVIATIONS};
use epochal_compat::ClusterVersion;
use epochal_model::{Error, FieldId, FieldKind, Fuzzy, GroupId, Query, Seq, Term};
use foldhash::HashMap;
use futures::future::try_join_all;
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Range;

/// More would make a step long.
const TYPOS_IN_A_STEP: usize = 16;
const TERMS_IN_A_STEP: usize = 128;
const KEYWORDS_IN_A_STEP: usize = 16;
const WORDS_IN_A_STEP: usize = 512;
/// A group that may have more of the nearest words is asked for so many times as many.
const SHARE_GROWTH: usize = 4;

/// A typo's words, the likest first, each with its likeness.
type Nearest = Vec<(String, f32)>;

/// What one search has learnt of its words. All of it is exact at the search's epoch.
#[derive(Default)]
pub struct Learnt {
    /// For each typo that has been asked about, its words. `None` if some group has no word list.
    nearest: Vec<(Fuzzy, Option<Nearest>)>,
    /// Each group's share of a term, if all of them are known.
    pub shares: HashMap<Term, Vec<(GroupId, Held)>>,
    pub totals: BTreeMap<FieldId, FieldStatistics>,
    /// It covers the rows of the groups that have been asked.
    pub seqs: Option<Range<Seq>>,
}

impl Learnt {
    pub fn holders(&self, term: &Term) -> Option<u64> {
        Some(self.shares.get(term)?.iter().map(|(_, held)| held.holders).sum())
    }

    /// Whether a field's texts are mostly so short that their postings know each other.
    pub fn is_short(&self, field: FieldId) -> bool {
        self.totals.get(&field).is_some_and(|totals| totals.length <= MAX_SHORT_TEXT * totals.documents)
    }

    fn note(&mut self, spelt: &Spelt) {
        self.totals.extend(spelt.fields.iter().copied());
        let seqs = self.seqs.get_or_insert(spelt.seqs.clone());
        *seqs = seqs.start.min(spelt.seqs.start)..seqs.end.max(spelt.seqs.end);
    }
}

/// Whose postings come with their frequencies.
#[derive(Clone)]
pub enum Listing {
    None,
    Rare,
    /// Those of all words, within some seqs, and if any versions are named then at least theirs.
    All(Range<Seq>, Option<PackedSeqs>),
}

/// Each group's nearest words so far, and how many it was asked for.
type Shares = BTreeMap<GroupId, (usize, Vec<(f32, Held)>)>;

impl<G: Groups> Searcher<'_, G> {
    pub(super) fn has_word_lists(&self) -> bool {
        self.groups.cluster_version() >= ClusterVersion::V10
    }

    /// Looks up all of a query's typos together, and the other words of its texts beside them. Typos in several fields will have
    /// all of their postings joined, so their keywords are counted too, since a rare one spares most of that.
    pub(super) async fn look_up_typos(&self, query: &Query) -> Result<(), Error> {
        let found = RefCell::new((Vec::new(), Terms::new(), Terms::new()));
        let is_keyword = |id| field(self.index, id).is_ok_and(|it| it.indexed && it.kind == FieldKind::Keyword);
        holds_throughout(query, &|part| {
            let (typos, terms, keywords) = &mut *found.borrow_mut();
            match part {
                Query::Fuzzy(typo) if field(self.index, typo.field).is_ok_and(|it| it.indexed) => {
                    typos.push(typo.clone())
                }
                Query::Term(id, word) if is_text(self.index, *id) && terms.len() < TERMS_IN_A_STEP => {
                    terms.push(Term::new(*id, word.as_bytes()))
                }
                Query::Term(id, word) if is_keyword(*id) && keywords.len() < KEYWORDS_IN_A_STEP => {
                    keywords.push(Term::new(*id, word.as_bytes()))
                }
                _ => {}
            }
            true
        });
        let (typos, mut terms, keywords) = found.into_inner();
        terms.extend(keywords.into_iter().filter(|_| !are_of_one_field(&typos)));
        for some in typos.chunks(TYPOS_IN_A_STEP).filter(|_| self.has_word_lists()) {
            self.spell(some, std::mem::take(&mut terms)).await?;
        }
        Ok(())
    }

    /// `None` if the dictionaries must be walked for them.
    pub(super) async fn nearest_by_word_lists(&self, typo: &Fuzzy) -> Result<Option<Nearest>, Error> {
        if self.has_word_lists() {
            self.spell(std::slice::from_ref(typo), Terms::new()).await?;
        }
        Ok(self.learnt.lock().nearest.iter().find(|(it, _)| it == typo).and_then(|(_, nearest)| nearest.clone()))
    }

    /// All the words that are so near, each with its holders. `None` if the dictionaries must be walked for them, which is also so
    /// if they are too many for one step to each group.
    pub(super) async fn all_by_word_lists(&self, typo: &Fuzzy) -> Result<Option<BTreeMap<String, u64>>, Error> {
        if !self.has_word_lists() {
            return Ok(None);
        }
        let groups = Vec::from_iter(self.searched_groups());
        let max_words = (self.groups.limits().expanded_terms as usize).min(WORDS_IN_A_STEP);
        let max_words = max_words.min(MAX_TERMS / groups.len()).max(1);
        let step = |group| (group, vec![Fuzzy { max_words, ..typo.clone() }], Terms::new());
        let replies = self.ask_to_spell(groups.into_iter().map(step).collect(), Listing::None).await?;
        let mut all = BTreeMap::<String, u64>::new();
        for share in replies.into_iter().flat_map(|spelt| spelt.typos) {
            let Some(share) = share.filter(|words| words.len() < max_words) else { return Ok(None) };
            for (word, held) in share.iter().filter_map(|(_, held)| Some((word_of(&held.term)?, held))) {
                *all.entry(word.into()).or_default() += held.holders;
            }
        }
        Ok(Some(all))
    }

    async fn spell(&self, typos: &[Fuzzy], terms: Terms) -> Result<(), Error> {
        let mut open = Vec::<(&Fuzzy, Shares)>::new();
        for typo in typos {
            if !self.learnt.lock().nearest.iter().map(|it| &it.0).chain(open.iter().map(|it| it.0)).any(|it| it == typo)
            {
                open.push((typo, Shares::new()));
            }
        }
        let groups = Vec::from_iter(self.searched_groups());
        let mut terms = self.by_group(terms);
        let listing = if are_of_one_field(typos) { Listing::Rare } else { Listing::None };
        while !open.is_empty() {
            let mut wanted = BTreeMap::<GroupId, Vec<(usize, usize)>>::new();
            for (place, (typo, shares)) in open.iter().enumerate() {
                for (group, share) in wanted_of(typo, shares, &groups) {
                    wanted.entry(group).or_default().push((place, share));
                }
            }
            let request = |(&group, wanted): (&GroupId, &Vec<(usize, usize)>)| {
                let typo = |&(place, max_words): &(usize, usize)| Fuzzy { max_words, ..open[place].0.clone() };
                (group, wanted.iter().map(typo).collect(), terms.remove(&group).unwrap_or_default())
            };
            let replies = self.ask_to_spell(wanted.iter().map(request).collect(), listing.clone()).await?;

            let (mut lacking, mut shares) = (vec![false; open.len()], Vec::new());
            for ((group, wanted), spelt) in wanted.into_iter().zip(replies) {
                for ((place, share), words) in wanted.into_iter().zip(spelt.typos) {
                    lacking[place] |= words.is_none();
                    open[place].1.insert(group, (share, words.unwrap_or_default()));
                }
                shares.extend(spelt.terms.into_iter().map(|held| (group, held)));
            }
            self.learn_shares(shares);
            for ((typo, shares), is_lacking) in std::mem::take(&mut open).into_iter().zip(lacking) {
                if is_lacking {
                    self.learnt.lock().nearest.push((typo.clone(), None));
                } else if wanted_of(typo, &shares, &groups).is_empty() {
                    self.choose(typo, shares);
                } else {
                    open.push((typo, shares));
                }
            }
        }
        Ok(())
    }

    /// Keeps the nearest of all groups' words.
    fn choose(&self, typo: &Fuzzy, shares: Shares) {
        let of_group = |(group, (_, words)): (GroupId, (usize, Vec<(f32, Held)>))| {
            words.into_iter().map(move |(likeness, held)| (likeness, group, held))
        };
        let mut all = Vec::from_iter(shares.into_iter().flat_map(of_group));
        all.sort_unstable_by(|a, b| nearer((a.0, &a.2.term), (b.0, &b.2.term)));
        let (mut nearest, mut shares) = (Vec::new(), Vec::<(GroupId, Held)>::new());
        for (likeness, group, held) in all {
            if shares.last().is_none_or(|(_, last)| last.term != held.term) {
                if nearest.len() == typo.max_words {
                    break;
                }
                nearest.extend(word_of(&held.term).map(|word| (word.to_owned(), likeness)));
            }
            shares.push((group, held));
        }
        self.learn_shares(shares);
        self.learnt.lock().nearest.push((typo.clone(), Some(nearest)));
    }

    /// Takes all the shares of some terms.
    fn learn_shares(&self, shares: Vec<(GroupId, Held)>) {
        let mut by_term = HashMap::<Term, Vec<_>>::default();
        for (group, held) in shares {
            self.estimates.set(self.index.id, group, &held.term, held.holders);
            by_term.entry(held.term.clone()).or_default().push((group, held));
        }
        self.learnt.lock().shares.extend(by_term);
    }

    /// Learns the frequencies of those of some terms that it has not.
    pub(super) async fn look_up_terms(&self, terms: impl Iterator<Item = &Term>) -> Result<(), Error> {
        let unknown = Terms::from_iter(terms.filter(|term| self.learnt.lock().holders(term).is_none()).cloned());
        self.learn_shares(self.shares_of(unknown, Listing::Rare).await?);
        Ok(())
    }

    /// Each group's share of some terms.
    pub(super) async fn shares_of(&self, terms: Terms, listing: Listing) -> Result<Vec<(GroupId, Held)>, Error> {
        let by_group = self.by_group(terms);
        let steps =
            by_group.iter().flat_map(|(&group, terms)| terms.chunks(TERMS_IN_A_STEP).map(move |it| (group, it)));
        let steps = Vec::from_iter(steps.map(|(group, terms)| (group, Vec::new(), Terms::from(terms))));
        let groups = Vec::from_iter(steps.iter().map(|step| step.0));
        let replies = groups.into_iter().zip(self.ask_to_spell(steps, listing).await?);
        Ok(replies.flat_map(|(group, spelt)| spelt.terms.into_iter().map(move |held| (group, held))).collect())
    }

    fn by_group(&self, mut terms: Terms) -> BTreeMap<GroupId, Terms> {
        terms.sort_unstable();
        terms.dedup();
        let mut by_group = BTreeMap::<GroupId, Terms>::new();
        for term in terms {
            Place::of(self.index, &term)
                .groups()
                .into_iter()
                .for_each(|it| by_group.entry(it).or_default().push(term.clone()));
        }
        by_group
    }

    async fn ask_to_spell(
        &self,
        steps: Vec<(GroupId, Vec<Fuzzy>, Terms)>,
        listing: Listing,
    ) -> Result<Vec<Spelt>, Error> {
        let (max_listed, seqs, among) = match listing {
            Listing::None => (Some(0), 0..Seq::MAX, None),
            Listing::Rare => (None, 0..Seq::MAX, None),
            Listing::All(seqs, among) => (Some(u64::MAX), seqs, among),
        };
        let ask = async |(group, typos, terms): (GroupId, Vec<Fuzzy>, Terms)| {
            let of_terms = terms.iter().filter_map(|term| Term::field_of(term.as_bytes()));
            let mut fields = Vec::from_iter(typos.iter().map(|typo| typo.field).chain(of_terms));
            fields.sort_unstable();
            fields.dedup();
            let (lens, short_list) = ((typos.len(), terms.len()), self.groups.limits().short_list);
            let spell =
                Spell { typos, terms, fields, max_listed, short_list, seqs: seqs.clone(), among: among.clone() };
            match self.ask(group, Request::Spell(spell.into())).await? {
                Reply::Spelt(spelt) if (spelt.typos.len(), spelt.terms.len()) == lens => {
                    // Whole lists are charged for by whoever asks for them, and only while they are joined.
                    self.groups.account().charge(if max_listed == Some(u64::MAX) { 0 } else { spelt.bytes() })?;
                    self.learnt.lock().note(&spelt);
                    Ok(*spelt)
                }
                _ => Err(unexpected(group)),
            }
        };
        try_join_all(Vec::from_iter(steps.into_iter().map(ask))).await
    }
}

fn are_of_one_field(typos: &[Fuzzy]) -> bool {
    typos.iter().all(|typo| typo.field == typos[0].field)
}

fn nearer(a: (f32, &Term), b: (f32, &Term)) -> std::cmp::Ordering {
    b.0.total_cmp(&a.0).then(a.1.cmp(b.1))
}

/// The groups that may have some of a typo's nearest words which they have not given, each with how many to ask it for.
fn wanted_of(typo: &Fuzzy, shares: &Shares, groups: &[GroupId]) -> Vec<(GroupId, usize)> {
    if shares.is_empty() {
        let mean = typo.max_words as f64 / groups.len() as f64;
        let share = typo.max_words.min((mean + STANDARD_DEVIATIONS * mean.sqrt() + 2.0) as usize);
        return groups.iter().map(|&group| (group, share)).collect();
    }
    let mut all = Vec::from_iter(shares.values().flat_map(|it| &it.1).map(|(likeness, held)| (*likeness, &held.term)));
    all.sort_unstable_by(|&a, &b| nearer(a, b));
    all.dedup_by_key(|it| it.1);
    let last = typo.max_words.checked_sub(1).and_then(|place| all.get(place));
    let has_more = |(share, words): &(usize, Vec<(f32, Held)>)| {
        let own = words.last().filter(|_| words.len() >= *share && *share < typo.max_words);
        own.is_some_and(|(likeness, held)| last.is_none_or(|&last| nearer((*likeness, &held.term), last).is_lt()))
    };
    let unfinished = shares.iter().filter(|(_, it)| has_more(it));
    unfinished.map(|(&group, (share, _))| (group, share.saturating_mul(SHARE_GROWTH).min(typo.max_words))).collect()
}
