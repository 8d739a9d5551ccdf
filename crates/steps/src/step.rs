//! What gateways and groups say to each other.

use crate::buckets::Buckets;
use crate::condition::{Condition, ListId, Predicate};
use crate::limits::Limits;
use crate::nested::READS_FOR_A_RECORD;
use crate::packing::{PackedFrequencies, PackedSeqs};
use crate::phrase::PhraseList;
use crate::place::Place;
use crate::score::{Bm25, FieldStatistics, Score};
use crate::sweep::{Spell, Spelt, Sweep};
use crate::tree::Tree;
use epochal_compat::Since;
use epochal_model::{
    Aggregation, Arithmetic, ColumnId, Error, ErrorKind, FieldId, FieldKind, Fuzzy, GroupId, Hit, Mark, NestedLevel,
    Schema, ScriptedValues, Seq, Slot, SortBy, SortKey, Term, TermsAggregation, Value, Wildcard, WordWeight,
};
use epochal_store::Excerpt;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use std::ops::{Bound, Range};
use std::sync::Arc;

/// One request to one group.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Step(pub Request);

/// The reply to a [`Step`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Answer(pub Reply);

impl Step {
    /// One that asks for nothing. A replica answers it only if it could answer any other.
    pub fn empty() -> Step {
        Step(Request::Measure { lists: Vec::new(), fields: Vec::new() })
    }

    /// A rough guess at how many milliseconds it takes. The guess grows faster than the work for each term, column and
    /// hit does, so as to tell an expensive search early.
    pub fn effort(&self) -> u32 {
        let squared = |size: usize| size.min(1000).pow(2) as u32;
        let of_terms = 1 + match &self.0 {
            Request::Spell(spell) => squared(spell.typos.iter().map(|it| it.max_words).sum::<usize>() / 256),
            Request::Sweep(sweep) => {
                squared(sweep.words.len() / 512 + sweep.drivers.len() / 128)
                    + squared(sweep.pass.lists.iter().map(|it| it.terms.len()).sum::<usize>() / 16)
            }
            // So many cells take about a millisecond.
            Request::Pass(pass) if matches!(pass.goal.sort.first(), Some(SortKey { by: SortBy::Nearness(_), .. })) => {
                squared(self.0.terms().count() / 128) + squared(pass.lists.len() / 16)
            }
            other => squared(other.terms().count() / 16),
        };
        let Some(pass) = self.0.pass() else { return of_terms };
        let mut scored = 0;
        pass.score.for_each_term(&mut |_| scored += 1);
        let Goal { sort, depth, aggregations, .. } = &*pass.goal;
        let columns = pass.condition.column_reads()
            + pass.score.column_reads()
            + aggregations.iter().map(Counted::column_reads).sum::<usize>();
        // Nearly every search ends its order with `_seq_no`, which few rows have to be read for.
        let keys = sort.iter().filter(|key| key.by != SortBy::SeqNo).count();
        let sort_values = depth.saturating_mul(keys.max(1).div_ceil(2));
        of_terms + squared(scored / 8) + squared(columns / 4) + squared(sort_values / 128)
    }

    /// Whether it walks a dictionary, which a gateway asks of all groups alike.
    pub fn is_for_every_group(&self) -> bool {
        matches!(self.0, Request::Expand(_) | Request::Survey(_) | Request::Gather(_) | Request::Newest(_))
            || matches!(self.0, Request::Sift(_))
            || matches!(&self.0, Request::Spell(it) if !it.typos.is_empty())
    }

    /// Whether it only looks a few terms up in the dictionary, which takes less time than handing it to another thread.
    pub fn is_a_look_up(&self) -> bool {
        const FEW_TERMS: usize = 8;
        matches!(&self.0, Request::Measure { fields, .. } if fields.len() + self.0.terms().count() <= FEW_TERMS)
    }

    /// Whether it may take long, and wait for steps of its own. Any other step is brief, and waits for nothing.
    pub fn is_pass(&self) -> bool {
        self.0.pass().is_some()
    }
}

impl Answer {
    /// That of a pass which has found nothing.
    pub fn without_matches() -> Answer {
        Answer(Reply::Passed(Box::default()))
    }

    /// Whether the step was a pass that was not run, since another list would be cheaper.
    pub fn is_declined(&self) -> bool {
        matches!(self.0, Reply::Declined(_))
    }

    /// How many the step took in a row: its own, and those that it waited for.
    pub fn round_trips(&self) -> u32 {
        if let Reply::Passed(results) = &self.0 { results.cost.rounds.saturating_add(1) } else { 1 }
    }

    /// How many candidates the step had other groups probe for.
    pub fn candidates_moved(&self) -> u64 {
        if let Reply::Passed(results) = &self.0 { results.cost.candidates_moved } else { 0 }
    }

    /// How many postings it could not skip by the bounds of their blocks.
    pub fn postings_scanned(&self) -> u64 {
        if let Reply::Passed(results) = &self.0 { results.cost.postings_scanned } else { 0 }
    }
}

/// A document is in a list if it has any of the list's terms.
pub type Terms = SmallVec<[Term; 1]>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    /// The document frequencies of some lists, and the totals of some fields.
    Measure {
        lists: Vec<(ListId, Terms)>,
        fields: Vec<FieldId>,
    },
    Expand(Box<Expansion>),
    Pass(Box<Pass>),
    Probe(Vec<Probe>),
    /// The group's first postings of a term in a range, up to about so many.
    List {
        term: Term,
        seqs: Range<Seq>,
        max: u32,
    },
    /// Whether the versions with this text have positions.
    HasPositions(FieldId),
    /// The positions of some words.
    Positions(PositionsWanted),
    /// It may take [`Expansion::looks`] in all parts together.
    Survey(Box<Expansion>),
    /// The scores of all live postings of some terms, but for those that have over `max`.
    ScoreAll {
        terms: Vec<(Term, Bm25)>,
        max: u32,
    },
    /// Likewise. How often the live documents have some words. Each is counted from 0, or from where a reply left off.
    Occurrences {
        terms: Vec<(Term, Seq)>,
        /// About how many postings may be read.
        max: u32,
    },
    /// From version 10 on.
    Spell(Box<Spell>),
    /// Likewise. It is answered as a pass is, and declined if its postings tell too little of its words.
    Sweep(Box<Sweep>),
    /// The live postings of each of some ranges. From cluster version 10.
    Gather(Vec<Gathering>),
    /// Likewise.
    Newest(Box<NewestWanted>),
    /// Likewise. For each range, which of some versions have a word in it. It may take [`Expansion::looks`] in all parts together.
    Sift(Vec<(Expansion, PackedSeqs)>),
    /// As [`List`](Request::List), in a form that is quicker to make and to join. From cluster version 11.
    Excerpt {
        term: Term,
        seqs: Range<Seq>,
        max: u32,
    },
}

/// Asks for the page of a search that is just one range of words.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NewestWanted {
    /// It may take [`Expansion::looks`] in all parts together.
    pub pattern: Expansion,
    pub depth: u32,
    /// Otherwise the highest seqs come first.
    pub goes_by_seq_no: bool,
}

/// A live version, with all that it takes to make a hit of it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Version {
    pub seq: Seq,
    pub seq_no: Seq,
    pub slot: Slot,
}

/// Asks for the newest versions that have a word in a range.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Gathering {
    /// It may take [`Expansion::looks`] in all parts together.
    pub pattern: Expansion,
    pub below: Seq,
    /// About how many postings to give at most.
    pub max: u32,
    /// Otherwise a group that has more gives none.
    pub takes_newest: bool,
}

/// The answer to that.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Gathered {
    pub seqs: PackedSeqs,
    /// From here on the group has no others.
    pub start: Seq,
    /// How many postings those took, dead or alive. If it gives none, about how many it has.
    pub postings: u64,
}

/// Asks where some words are in a text, in those of some versions whose postings of them the group has.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PositionsWanted {
    pub field: FieldId,
    pub terms: Vec<Term>,
    pub seqs: PackedSeqs,
    /// The most occurrences to tell of, unless there is just one version.
    pub max: u32,
}

/// The answer to that.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WordPositions {
    /// For each version, how many occurrences it has.
    pub counts: PackedFrequencies,
    /// For each occurrence, the place of its term, and its [`Position`](epochal_model::Position).
    pub terms: PackedFrequencies,
    pub positions: PackedFrequencies,
}

/// Asks for the first terms of one field between two bounds.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Expansion {
    pub field: FieldId,
    pub from: Bound<Term>,
    pub to: Bound<Term>,
    /// If set, only those that are spelled nearly so.
    pub near: Option<Fuzzy>,
    /// If set, only those that fit this.
    pub like: Option<Wildcard>,
    /// Whether to leave out those that no document has at the epoch, which takes longer than to find them.
    pub are_held: bool,
    /// The most to return.
    pub budget: u32,
    /// The most to look at in each part.
    pub looks: u32,
}

/// Asks which of some versions each of some lists has, dead or alive.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Probe {
    pub lists: Vec<ProbedList>,
    pub seqs: PackedSeqs,
}

impl Request {
    /// The pass that it is, or that it is like.
    pub fn pass(&self) -> Option<&Pass> {
        match self {
            Request::Pass(pass) => Some(pass),
            Request::Sweep(sweep) => Some(&sweep.pass),
            _ => None,
        }
    }

    pub fn terms(&self) -> Box<dyn Iterator<Item = &Term> + '_> {
        match self {
            Request::Measure { lists, .. } => Box::new(lists.iter().flat_map(|(_, terms)| terms)),
            Request::Expand(_) | Request::HasPositions(_) | Request::Survey(_) => Box::new([].into_iter()),
            Request::Gather(_) | Request::Newest(_) | Request::Sift(_) => Box::new([].into_iter()),
            Request::ScoreAll { terms, .. } => Box::new(terms.iter().map(|(term, _)| term)),
            Request::Occurrences { terms, .. } => Box::new(terms.iter().map(|(term, _)| term)),
            Request::Positions(wanted) => Box::new(wanted.terms.iter()),
            Request::Pass(pass) => Box::new(pass.lists.iter().flat_map(|list| &list.terms)),
            Request::Probe(probes) => {
                Box::new(probes.iter().flat_map(|probe| &probe.lists).flat_map(|list| &list.terms))
            }
            Request::Spell(spell) => Box::new(spell.terms.iter()),
            Request::Sweep(sweep) => Box::new(
                sweep.drivers.iter().map(|it| &it.term).chain(sweep.pass.lists.iter().flat_map(|it| &it.terms)),
            ),
            Request::List { term, .. } | Request::Excerpt { term, .. } => Box::new([term].into_iter()),
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Reply {
    Measured {
        lists: Vec<ListStatistics>,
        fields: Vec<(FieldId, FieldStatistics)>,
    },
    Expanded {
        terms: Vec<Term>,
        resume_after: Option<Term>,
    },
    Passed(Box<PassResults>),
    /// The driver is longer than [`Pass::max_postings`], so nothing was done but to measure the group's lists.
    Declined(Vec<ListStatistics>),
    Probed {
        /// For each list of each probe, in order.
        frequencies: Vec<PackedFrequencies>,
        statistics: Vec<ListStatistics>,
    },
    Listed {
        postings: PackedSeqs,
        /// The group has no others below this.
        end: Seq,
    },
    HasPositions {
        /// It may be set for versions that are dead.
        some: bool,
        /// Likewise, it may be unset.
        all: bool,
    },
    /// `None` if they are too many.
    Positions(Option<WordPositions>),
    Surveyed {
        /// Unless they are more than the budget.
        terms: Option<Vec<Term>>,
        /// `None` if the looks ran out.
        postings: Option<u64>,
        /// The memory that a step takes to hold those that are merged.
        bytes: u64,
    },
    Scored(Vec<Option<(PackedSeqs, Vec<f32>)>>),
    /// For each term, a part of its count, and where to go on unless that was the last.
    Occurrences(Vec<(u64, Option<Seq>)>),
    Spelt(Box<Spelt>),
    /// For each range. `None` if the looks ran out.
    Gathered(Vec<Option<Gathered>>),
    /// Among these are the group's newest. `None` if the looks ran out.
    Newest(Option<Vec<Version>>),
    /// For each range, those that have it. `None` if the looks ran out.
    Sifted(Vec<Option<PackedSeqs>>),
    Excerpted {
        postings: Excerpt,
        /// The group has no others below this.
        end: Seq,
    },
}

impl Reply {
    /// About how much memory the parts take that grow with the data.
    pub fn bytes(&self) -> usize {
        match self {
            Reply::Expanded { terms, .. } | Reply::Surveyed { terms: Some(terms), .. } => {
                terms.iter().map(|term| size_of::<Term>() + term.as_bytes().len()).sum()
            }
            Reply::Passed(results) => {
                let named = results.matches.as_ref().map_or(0, PackedSeqs::unpacked_bytes);
                let hits = results.hits.iter().map(Hit::bytes);
                hits.chain(results.buckets.iter().map(Buckets::bytes)).fold(named, usize::saturating_add)
            }
            Reply::Spelt(spelt) => spelt.bytes(),
            Reply::Listed { postings, .. } => postings.unpacked_bytes(),
            Reply::Excerpted { postings, .. } => postings.bytes(),
            Reply::Newest(versions) => versions.as_deref().map_or(0, size_of_val),
            Reply::Sifted(all) => all.iter().flatten().map(PackedSeqs::unpacked_bytes).fold(0, usize::saturating_add),
            Reply::Gathered(all) => {
                all.iter().flatten().map(|it| it.seqs.unpacked_bytes()).fold(0, usize::saturating_add)
            }
            Reply::Measured { .. } | Reply::Declined(_) | Reply::Probed { .. } | Reply::Occurrences(_) => 0,
            Reply::HasPositions { .. } | Reply::Positions(_) | Reply::Surveyed { .. } | Reply::Scored(_) => 0,
        }
    }
}

/// The error for a reply of another kind or shape than was asked for.
pub fn unexpected(group: GroupId) -> Error {
    ErrorKind::Unavailable.because(format!("group {} gave an answer that does not fit the search step", group.0))
}

/// One group's share of a list's document frequencies. It is exact at the search's epoch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListStatistics {
    pub list: ListId,
    pub group: GroupId,
    /// For each of its terms.
    pub documents: SmallVec<[u64; 1]>,
}

impl ListStatistics {
    /// A document counts once for each of the terms that it has.
    pub fn postings(&self) -> u64 {
        self.documents.iter().copied().fold(0, u64::saturating_add)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProbedList {
    pub id: ListId,
    pub terms: Terms,
    /// Whether frequencies matter, and not only presence.
    pub is_scored: bool,
    /// Whether its statistics are wanted.
    pub measure: bool,
    /// If set, it has no `terms`, but all of the group's that fit this. It is then neither scored nor measured.
    pub pattern: Since<8, Option<Arc<Expansion>>>,
}

/// Finds the matches among one group's postings of one list.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Pass {
    pub driver: ListId,
    /// Those that the condition and the score name, and the driver. Their ids ascend.
    pub lists: Vec<List>,
    /// What is left to decide about a document that is in the driver.
    pub condition: Condition,
    /// The pass weighs the terms that have no weight yet.
    pub score: Score,
    /// The versions to look among.
    pub seqs: Range<Seq>,
    pub goal: Arc<Goal>,
    /// The counting may end at so many matches.
    pub count_limit: u64,
    /// The hit to beat, if earlier passes have filled the page.
    pub threshold: Option<Hit>,
    /// If set, a longer driver is declined, since another list would be cheaper.
    pub max_postings: Option<u64>,
    /// If set, a longer driver is cut into ranges of about so many postings, which run side by side.
    pub range_postings: Option<u32>,
    pub limits: Limits,
}

/// What all the passes of a plan are to collect.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Goal {
    pub sort: Vec<SortKey>,
    pub after: Option<Vec<Option<Value>>>,
    /// The k of top k: the page, and all hits before it.
    pub depth: usize,
    pub aggregations: Vec<Counted>,
    /// Whether a pass that does not reach its limit is to name its matches, since another may have them too.
    pub names_matches: bool,
    /// Set if the pass is not to wait for the statistics of other groups' terms.
    pub presumption: Since<10, Option<Presumption>>,
}

/// Weights that are nearly right. The pass then gives every hit that the true ones could put on the page, with its [`Facts`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Presumption {
    /// How many documents are taken to be in some lists, but no more than have the field.
    pub holders: Vec<(ListId, u64)>,
    /// A match may be left out only if its score is lower than that of the page's last by over this share.
    pub slack: f64,
}

/// What it takes to score the hits of a pass with a [`Presumption`] exactly.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Facts {
    /// For each hit, the frequencies and lengths that its score depends on, at a byte each.
    pub of_hits: Vec<(u64, u64)>,
    /// Those of the fields that are scored.
    pub totals: Vec<(FieldId, FieldStatistics)>,
    /// Set if too many matches came close to the page, or a frequency was too high. The results are then of no use.
    pub are_lacking: bool,
}

/// A list, as a pass needs to know it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct List {
    pub probed: ProbedList,
    pub place: Place,
    /// Whether no document has two of its terms.
    pub is_disjoint: bool,
    /// Set if the rows that have this mark are just those in the list.
    pub mark: Option<Mark>,
    /// Whether its terms are words of the text whose signatures the driver's postings carry.
    pub is_in_signature: bool,
    /// If so, and they are few enough to be worth testing for, each one's weight.
    pub weights: SmallVec<[WordWeight; 1]>,
    pub phrase: Since<8, Option<Box<PhraseList>>>,
    /// About how many postings it has, if it may be worth fetching. It may be far off.
    pub estimate: Since<10, Option<u64>>,
}

impl Pass {
    /// About how much memory a copy takes. Each list comes with a clause of the condition, and often one of the score.
    pub fn bytes(&self) -> usize {
        const FOR_A_LIST: usize = size_of::<List>() + size_of::<Condition>() + size_of::<Score>();
        let of_term = |term: &Term| size_of::<Term>() + term.as_bytes().len();
        self.lists.iter().map(|list| FOR_A_LIST + list.terms.iter().map(of_term).sum::<usize>()).sum()
    }
}

impl std::ops::Deref for List {
    type Target = ProbedList;

    fn deref(&self) -> &ProbedList {
        &self.probed
    }
}

/// An aggregation, as a group needs to know it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Counted {
    pub column: ColumnId,
    /// What to do with its numbers, which are of this kind. Otherwise each value has a bucket.
    pub arithmetic: Option<(FieldKind, Arithmetic)>,
    /// A keyword that every match has in the column. Where no row has two, that tells the buckets.
    pub required: Option<String>,
    /// If set, these are counted in place of the matches, and `column` means nothing.
    pub objects: Option<Box<CountedObjects>>,
    /// If set, this is all that there is to count.
    pub tree: Since<8, Option<Box<Tree>>>,
    /// If set, its values are counted, and `column` means nothing.
    pub script: Since<8, Option<Arc<ScriptedValues>>>,
}

/// Some of each match's nested objects.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CountedObjects {
    pub levels: Vec<NestedLevel>,
    /// Whose values are counted. Without one, all objects are in one bucket.
    pub field: Option<FieldId>,
}

impl Counted {
    pub fn new(schema: &Schema, aggregation: &Aggregation, condition: &Condition) -> Counted {
        if let Some((levels, branch)) = aggregation.branch() {
            let tree = Since(Some(Tree::new(schema, levels, branch).expect("the search has been checked").into()));
            return Counted {
                column: ColumnId::EMPTY,
                arithmetic: None,
                required: None,
                objects: None,
                tree,
                script: Since(None),
            };
        }
        let (field, arithmetic) = match aggregation {
            Aggregation::Tree(_) => unreachable!("it has a branch"),
            Aggregation::Terms(TermsAggregation { field, .. }) | Aggregation::Distinct(field) => (field, None),
            Aggregation::Numbers(field, arithmetic) => (field, Some((schema.field(*field).kind, arithmetic.clone()))),
            Aggregation::Scripted(values, inner) => {
                let arithmetic =
                    if let Aggregation::Numbers(_, it) = &**inner { Some((values.kind, it.clone())) } else { None };
                let (tree, script) = (Since(None), Since(Some(values.clone())));
                return Counted { column: ColumnId::EMPTY, arithmetic, required: None, objects: None, tree, script };
            }
            Aggregation::Objects(levels, inner) => {
                let objects = Some(Box::new(CountedObjects { levels: levels.clone(), field: aggregation.field() }));
                let arithmetic = inner.as_ref().and_then(|inner| Counted::new(schema, inner, condition).arithmetic);
                // With no codes to count by, no shortcut spares the rows.
                return Counted {
                    column: ColumnId::EMPTY,
                    arithmetic,
                    required: None,
                    objects,
                    tree: Since(None),
                    script: Since(None),
                };
            }
        };
        let column = field.column();
        let required = condition.clauses().iter().find_map(|clause| match clause {
            Condition::Column { column: tested, predicate, .. } if *tested == column => match &**predicate {
                Predicate::Keywords(keywords) if keywords.len() == 1 => Some(keywords[0].clone()),
                _ => None,
            },
            _ => None,
        });
        Counted { column, arithmetic, required, objects: None, tree: Since(None), script: Since(None) }
    }

    /// Counting a match takes about as long as reading so many of its values.
    fn column_reads(&self) -> usize {
        if let Some(tree) = &self.tree.0 {
            return tree.column_reads();
        }
        match &self.arithmetic {
            _ if self.objects.is_some() || self.script.0.is_some() => 2 + READS_FOR_A_RECORD,
            Some((_, Arithmetic::Ranges(ranges))) => 2 + ranges.len() / 4,
            Some((_, Arithmetic::Intervals(_))) => 4,
            _ => 2,
        }
    }
}

/// What one pass adds to the result.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PassResults {
    /// The number of matches. It may fall short once it has reached [`Pass::count_limit`].
    pub count: u64,
    /// All of them. See [`Goal::names_matches`].
    pub matches: Option<PackedSeqs>,
    /// Among these are the best [`Goal::depth`] that beat the threshold.
    pub hits: Vec<Hit>,
    /// The best score that was seen, if scores lead the order.
    pub max_score: Option<f32>,
    /// For each aggregation, every value that a match has.
    pub buckets: Vec<Buckets>,
    /// What was measured on the way.
    pub statistics: Vec<ListStatistics>,
    pub cost: Cost,
    pub facts: Since<10, Facts>,
}

/// The work that a pass took.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Cost {
    pub postings_scanned: u64,
    /// A candidate counts once for each other group that it went to.
    pub candidates_moved: u64,
    /// The rounds of probes, fetches and ranges that it waited for, one after another.
    pub rounds: u32,
    /// The steps that it sent.
    pub steps: u32,
    /// For each list and group that was read, about how many rows could have been read in that time.
    pub work: Vec<(ListId, GroupId, u64)>,
}

impl PassResults {
    /// Adds the results of another range of the same pass, but for the matches that it names.
    pub fn merge(&mut self, other: PassResults) {
        self.count = self.count.saturating_add(other.count);
        self.hits.extend(other.hits);
        let (facts, others) = (&mut self.facts.0, other.facts.0);
        facts.of_hits.extend(others.of_hits);
        (facts.totals, facts.are_lacking) = (others.totals, facts.are_lacking | others.are_lacking);
        self.max_score = self.max_score.into_iter().chain(other.max_score).reduce(f32::max);
        self.buckets.resize_with(self.buckets.len().max(other.buckets.len()), Buckets::default);
        self.buckets.iter_mut().zip(other.buckets).for_each(|(sum, buckets)| sum.merge(buckets));
        self.statistics.extend(other.statistics);
        self.cost.postings_scanned += other.cost.postings_scanned;
        self.cost.candidates_moved += other.cost.candidates_moved;
        self.cost.rounds = self.cost.rounds.max(other.cost.rounds);
        self.cost.steps += other.cost.steps;
        self.cost.work.extend(other.cost.work);
    }
}
