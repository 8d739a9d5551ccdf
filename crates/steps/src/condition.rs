//! Which documents match: a formula over lists and columns, kept in its simplest form.

use crate::nested::READS_FOR_A_RECORD;
use crate::score::Score;
use epochal_model::{Area, ColumnId, Fuzzy, Nested, Seq, recursive};
use serde::{Deserialize, Serialize};
use std::ops::Bound;
use std::sync::Arc;

/// A list's place in its plan. A term that a query names twice is two lists, so each list has one place in the formula.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ListId(pub u32);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Condition {
    /// The document is in this list.
    In(ListId),
    /// Some value in this column passes.
    Column {
        column: ColumnId,
        predicate: Arc<Predicate>,
        /// If not empty, the lists that together hold just the documents that pass. They give the planner a choice.
        #[serde(skip)]
        twins: Vec<ListId>,
    },
    Not(#[serde(deserialize_with = "recursive")] Box<Condition>),
    All(#[serde(deserialize_with = "recursive")] Vec<Condition>),
    AtLeast(usize, #[serde(deserialize_with = "recursive")] Vec<Condition>),
    /// The version is one of these, which ascend.
    Among(Arc<[Seq]>),
    /// The score is at least so high. Its terms have their weights.
    Reaches(#[serde(deserialize_with = "recursive")] Box<Score>, f32),
    /// One of the objects in the row's record matches.
    Nested(Arc<Nested>),
    /// A script of the row's values says so.
    Script(Arc<epochal_model::ScriptUse>),
}

/// Kleene's three-valued logic. In this order, "and" is the minimum.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Truth {
    No,
    Undecided,
    Yes,
}

impl Truth {
    #[inline]
    pub fn between(is_certain: bool, is_possible: bool) -> Truth {
        [Truth::No, Truth::Undecided, Truth::Yes][usize::from(is_certain) + usize::from(is_possible)]
    }
}

/// A test of one value of a column.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Predicate {
    Exists,
    /// One of these, which ascend.
    Numbers(Vec<i64>),
    /// Both ends are included.
    NumberRange(i64, i64),
    /// One of these, which ascend.
    Keywords(Vec<String>),
    KeywordRange(Bound<String>, Bound<String>),
    Within(Area),
    /// A keyword that is within its edits.
    Near(Fuzzy),
}

impl Condition {
    pub const TRUE: Condition = Condition::All(Vec::new());
    pub const FALSE: Condition = Condition::AtLeast(1, Vec::new());

    pub fn column(column: ColumnId, predicate: Predicate, twins: Vec<ListId>) -> Condition {
        Condition::Column { column, predicate: Arc::new(predicate), twins }
    }

    pub fn among(seqs: Arc<[Seq]>) -> Condition {
        if seqs.is_empty() { Condition::FALSE } else { Condition::Among(seqs) }
    }

    pub fn all(clauses: impl IntoIterator<Item = Condition>) -> Condition {
        let mut kept = Vec::new();
        for clause in clauses {
            match clause {
                Condition::All(inner) => kept.extend(inner),
                _ if clause == Condition::FALSE => return Condition::FALSE,
                _ => kept.push(clause),
            }
        }
        if kept.len() == 1 { kept.remove(0) } else { Condition::All(kept) }
    }

    pub fn at_least(mut needed: usize, clauses: impl IntoIterator<Item = Condition>) -> Condition {
        let mut kept = Vec::new();
        for clause in clauses {
            match clause {
                Condition::AtLeast(1, inner) if needed == 1 => kept.extend(inner),
                _ if clause == Condition::TRUE => needed = needed.saturating_sub(1),
                _ if clause == Condition::FALSE => {}
                _ => kept.push(clause),
            }
        }
        match needed {
            0 => Condition::TRUE,
            _ if needed > kept.len() => Condition::FALSE,
            _ if needed == kept.len() => Condition::all(kept),
            _ => Condition::AtLeast(needed, kept),
        }
    }

    pub fn in_any(lists: impl IntoIterator<Item = ListId>) -> Condition {
        Condition::at_least(1, lists.into_iter().map(Condition::In))
    }

    /// Double negation is left alone: a list under a `Not` never drives, which is always safe.
    pub fn negated(self) -> Condition {
        match self {
            _ if self == Condition::TRUE => Condition::FALSE,
            _ if self == Condition::FALSE => Condition::TRUE,
            Condition::AtLeast(1, clauses) => Condition::all(clauses.into_iter().map(Condition::negated)),
            _ => Condition::Not(Box::new(self)),
        }
    }

    /// How many times deciding it may read a row's values.
    pub fn column_reads(&self) -> usize {
        match self {
            Condition::In(_) | Condition::Among(_) => 0,
            Condition::Column { .. } => 1,
            Condition::Nested(_) | Condition::Script(_) => READS_FOR_A_RECORD,
            // It reads lengths too.
            Condition::Reaches(score, _) => 1 + score.column_reads(),
            Condition::Not(inner) => inner.column_reads(),
            Condition::All(clauses) | Condition::AtLeast(_, clauses) => clauses.iter().map(Self::column_reads).sum(),
        }
    }

    /// What is left to decide about documents that are known to be in some lists and not in some others.
    pub fn given(&self, known: &impl Fn(ListId) -> Option<bool>) -> Condition {
        match self {
            Condition::In(list) => match known(*list) {
                Some(true) => Condition::TRUE,
                Some(false) => Condition::FALSE,
                None => self.clone(),
            },
            Condition::Column { twins, .. } if twins.iter().any(|&list| known(list) == Some(true)) => Condition::TRUE,
            Condition::Column { twins, .. } if !twins.is_empty() && twins.iter().all(|&list| known(list).is_some()) => {
                Condition::FALSE
            }
            Condition::Column { .. } | Condition::Among(_) | Condition::Nested(_) | Condition::Script(_) => {
                self.clone()
            }
            Condition::Reaches(score, min) => Condition::Reaches(score.given(known).into(), *min),
            Condition::Not(inner) => inner.given(known).negated(),
            Condition::All(clauses) => Condition::all(clauses.iter().map(|clause| clause.given(known))),
            Condition::AtLeast(needed, clauses) => {
                Condition::at_least(*needed, clauses.iter().map(|clause| clause.given(known)))
            }
        }
    }

    /// The conditions that must all hold.
    pub fn clauses(&self) -> &[Condition] {
        match self {
            Condition::All(clauses) => clauses,
            _ => std::slice::from_ref(self),
        }
    }

    /// The fewest versions that every match is known to be among.
    pub fn possible_seqs(&self) -> Option<&[Seq]> {
        let among =
            self.clauses().iter().filter_map(|it| if let Condition::Among(seqs) = it { Some(seqs) } else { None });
        among.map(|seqs| &seqs[..]).min_by_key(|seqs| seqs.len())
    }

    /// The same, but if each of its alternatives is among some versions, it has [those together](Self::possible_seqs) as a clause.
    pub fn with_its_seqs(self) -> Condition {
        let Some(sets) = self.sets_of_seqs().filter(|sets| !sets.is_empty() && self.possible_seqs().is_none()) else {
            return self;
        };
        let mut seqs = sets.concat();
        seqs.sort();
        seqs.dedup();
        Condition::all([Condition::among(seqs.into()), self])
    }

    /// Sets of versions that between them hold every match.
    fn sets_of_seqs(&self) -> Option<Vec<&[Seq]>> {
        match self {
            Condition::Among(seqs) => Some(vec![seqs]),
            Condition::All(clauses) => clauses
                .iter()
                .filter_map(Self::sets_of_seqs)
                .min_by_key(|sets| sets.iter().map(|it| it.len()).sum::<usize>()),
            Condition::AtLeast(1.., clauses) => clauses.iter().try_fold(Vec::new(), |mut all, clause| {
                all.extend(clause.sets_of_seqs()?);
                Some(all)
            }),
            _ => None,
        }
    }

    /// Holds for all the matches that are in none of its sets of versions, and for no document that does not match.
    pub fn without_seqs(&self) -> Condition {
        match self {
            Condition::Among(_) => Condition::FALSE,
            Condition::All(clauses) => Condition::all(clauses.iter().map(Self::without_seqs)),
            Condition::AtLeast(needed, clauses) => Condition::at_least(*needed, clauses.iter().map(Self::without_seqs)),
            _ => self.clone(),
        }
    }

    /// The list that holds just the documents that meet this condition, if there is one.
    pub fn as_list(&self) -> Option<ListId> {
        match self {
            Condition::In(list) => Some(*list),
            Condition::Column { twins, .. } if twins.len() == 1 => Some(twins[0]),
            _ => None,
        }
    }

    /// Adds the lists that must be probed to decide this.
    pub fn probed_lists(&self, out: &mut Vec<ListId>) {
        match self {
            Condition::In(list) => out.push(*list),
            Condition::Column { .. } | Condition::Among(_) | Condition::Nested(_) | Condition::Script(_) => {}
            Condition::Reaches(score, _) => score.probed_lists(out),
            Condition::Not(inner) => inner.probed_lists(out),
            Condition::All(clauses) | Condition::AtLeast(_, clauses) => {
                clauses.iter().for_each(|clause| clause.probed_lists(out));
            }
        }
    }

    /// Adds the lists that could drive. Being in one of them never turns a match into a miss.
    pub fn driving_lists(&self, out: &mut Vec<ListId>) {
        match self {
            Condition::In(list) => out.push(*list),
            Condition::Column { twins, .. } => out.extend(twins),
            Condition::Not(_)
            | Condition::Among(_)
            | Condition::Nested(_)
            | Condition::Script(_)
            | Condition::Reaches(..) => {}
            Condition::All(clauses) | Condition::AtLeast(_, clauses) => {
                clauses.iter().for_each(|clause| clause.driving_lists(out));
            }
        }
    }

    /// The cheapest lists that between them hold every match, and their cost. `None` if no lists do.
    pub fn driver_set(&self, cost: &impl Fn(ListId) -> u64) -> Option<(u64, Vec<ListId>)> {
        match self {
            Condition::In(list) => Some((cost(*list), vec![*list])),
            Condition::Column { twins, .. } if !twins.is_empty() => {
                Some((twins.iter().map(|&list| cost(list)).fold(0, u64::saturating_add), twins.clone()))
            }
            Condition::Column { .. }
            | Condition::Not(_)
            | Condition::Among(_)
            | Condition::Nested(_)
            | Condition::Script(_)
            | Condition::Reaches(..) => None,
            Condition::All(clauses) => clauses.iter().filter_map(|clause| clause.driver_set(cost)).min(),
            Condition::AtLeast(needed, clauses) => {
                // A match fails at most `len - needed` clauses, so it meets one of any `len - needed + 1`.
                let enough = (clauses.len() + 1).saturating_sub(*needed);
                let mut driver_sets: Vec<_> = clauses.iter().filter_map(|clause| clause.driver_set(cost)).collect();
                driver_sets.sort_unstable();
                let cheapest = driver_sets.get(..enough)?;
                let total = cheapest.iter().map(|(cost, _)| *cost).fold(0, u64::saturating_add);
                Some((total, cheapest.iter().flat_map(|(_, lists)| lists).copied().collect()))
            }
        }
    }

    /// Whether it asks for nothing but to be in some lists.
    pub fn only_asks_for_lists(&self) -> bool {
        match self {
            Condition::In(_) => true,
            Condition::All(clauses) | Condition::AtLeast(_, clauses) => clauses.iter().all(Self::only_asks_for_lists),
            _ => false,
        }
    }

    /// Whether it takes frequencies to decide it, and not only presence.
    pub fn has_scores(&self) -> bool {
        match self {
            Condition::Reaches(..) => true,
            Condition::In(_) | Condition::Column { .. } | Condition::Among(_) => false,
            Condition::Nested(_) | Condition::Script(_) => false,
            Condition::Not(inner) => inner.has_scores(),
            Condition::All(clauses) | Condition::AtLeast(_, clauses) => clauses.iter().any(Condition::has_scores),
        }
    }

    /// Whether it takes a list to decide it, and not only a row.
    pub fn names_lists(&self) -> bool {
        match self {
            Condition::In(_) => true,
            Condition::Column { .. } | Condition::Among(_) | Condition::Nested(_) | Condition::Script(_) => false,
            Condition::Reaches(score, _) => {
                let mut lists = Vec::new();
                score.probed_lists(&mut lists);
                !lists.is_empty()
            }
            Condition::Not(inner) => inner.names_lists(),
            Condition::All(clauses) | Condition::AtLeast(_, clauses) => clauses.iter().any(Condition::names_lists),
        }
    }
}
