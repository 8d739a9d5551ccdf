//! The *facts* of a document are all that its score depends on beside the weights: the frequency of each list, and then the length
//! of each field, at a byte each. Documents with the same facts are a *class*, and score alike under any weights.

use crate::condition::{Condition, ListId};
use crate::score::Score;
use epochal_model::FieldId;

/// Which byte is which.
pub struct Layout {
    pub lists: Vec<ListId>,
    pub fields: Vec<FieldId>,
}

impl Layout {
    pub fn of(score: &Score) -> Layout {
        let mut lists = Vec::new();
        score.probed_lists(&mut lists);
        lists.sort_unstable();
        lists.dedup();
        Layout { lists, fields: fields(score) }
    }

    /// Whether facts are all that a score depends on, and fit in one number.
    pub fn suits(score: &Score) -> bool {
        goes_by_facts(score) && Layout::of(score).fits()
    }

    pub fn fits(&self) -> bool {
        self.lists.len() + self.fields.len() <= size_of::<u128>()
    }

    /// The very score that a pass would give a class, if it had these weights.
    pub fn score(&self, score: &Score, class: u128) -> f64 {
        let bytes = class.to_le_bytes();
        let frequency = |list| self.lists.binary_search(&list).map_or(0, |place| bytes[place]);
        let length = |field| self.fields.binary_search(&field).map_or(0, |place| bytes[self.lists.len() + place]);
        let decided = has_conditions(score).then(|| score.given(&|list| Some(frequency(list) > 0)));
        decided.as_ref().unwrap_or(score).bound(&|term| match frequency(term.list) {
            0 => 0.0,
            times => term.score(times.into(), term.norm(length(term.field).into())),
        })
    }
}

/// Those of a score's terms, in order.
pub fn fields(score: &Score) -> Vec<FieldId> {
    let mut fields = Vec::new();
    score.for_each_term(&mut |term| fields.push(term.field));
    fields.sort_unstable();
    fields.dedup();
    fields
}

/// Such a score also changes by no more than the share by which any of its weights does.
fn goes_by_facts(score: &Score) -> bool {
    match score {
        Score::Constant(_) | Score::Term(_) => true,
        Score::Sum(parts) | Score::Best(parts, _) => parts.iter().all(goes_by_facts),
        Score::When(condition, inner) => names_only_lists(condition) && goes_by_facts(inner),
        _ => false,
    }
}

fn has_conditions(score: &Score) -> bool {
    match score {
        Score::Sum(parts) | Score::Best(parts, _) => parts.iter().any(has_conditions),
        _ => matches!(score, Score::When(..)),
    }
}

fn names_only_lists(condition: &Condition) -> bool {
    match condition {
        Condition::In(_) => true,
        Condition::All(clauses) | Condition::AtLeast(_, clauses) => clauses.iter().all(names_only_lists),
        _ => false,
    }
}
