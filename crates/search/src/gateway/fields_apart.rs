//! Runs a search for the best of several fields as if it were a search of each.
//!
//! "All words in the title, or all in the description" has a driver in each. A title's posting knows its title's words and nothing
//! else, so a pass that had to decide the whole query would probe the description's lists for every one. But a document that
//! matches by its description is found by that pass too, and the gateway keeps its best hit, which is its score. So each pass
//! takes a document to have no word in the other fields.
//!
//! Where each match must be counted once, a pass also leaves out those that match by an earlier field. It asks that only of
//! the few that match by its own.

use super::compile::Compiled;
use crate::condition::{Condition, ListId};
use crate::score::Score;
use epochal_model::FieldId;

/// Each pass looks at all of them.
const MAX_LISTS: usize = 256;

/// A union that every match must meet, each of whose options asks for the terms of one field.
#[derive(Clone)]
pub struct FieldsApart {
    /// By list, its field if it is in the union.
    fields: Vec<Option<FieldId>>,
    /// Each field's options together, in the order of their first drivers.
    options: Vec<(FieldId, Condition)>,
}

fn lists_of(condition: &Condition) -> Vec<ListId> {
    let mut lists = Vec::new();
    condition.probed_lists(&mut lists);
    lists
}

impl FieldsApart {
    /// `None` unless the drivers are those of such a union, and the query asks nothing else of its lists but their best score.
    pub fn of(query: &Compiled, drivers: &[ListId]) -> Option<FieldsApart> {
        let first = query.list(*drivers.first()?).field;
        (drivers.iter().any(|&it| query.list(it).field != first) && query.lists.len() <= MAX_LISTS).then_some(())?;
        let (unions, others): (Vec<_>, Vec<_>) =
            query.condition.clauses().iter().partition(|clause| lists_of(clause).contains(&drivers[0]));
        let [union @ Condition::AtLeast(1, options)] = unions[..] else { return None };

        let (mut fields, mut of_options) = (vec![None; query.lists.len()], Vec::new());
        for option in options {
            let lists = Some(option).filter(|it| it.only_asks_for_lists()).map(lists_of)?;
            let field = query.list(*lists.first()?).field?;
            lists.iter().all(|&it| query.list(it).field == Some(field)).then_some(())?;
            lists.iter().for_each(|it| fields[it.0 as usize] = Some(field));
            of_options.push(field);
        }
        let mut apart = FieldsApart { fields, options: Vec::new() };
        for &driver in drivers {
            let field = apart.field(driver)?;
            if apart.options.iter().all(|(known, _)| *known != field) {
                let own = options.iter().zip(&of_options).filter(|it| *it.1 == field).map(|it| it.0.clone());
                apart.options.push((field, Condition::at_least(1, own)));
            }
        }
        let is_alone = others.into_iter().all(|clause| apart.fields_among(lists_of(clause)).is_empty());
        (is_alone && apart.takes_the_best(&query.score, union)).then_some(apart)
    }

    /// Whether a list is of another field than a driver.
    pub fn is_foreign(&self, list: ListId, driver: ListId) -> bool {
        self.field(list).is_some_and(|field| Some(field) != self.field(driver))
    }

    /// That a document matches by no field that comes before a driver's.
    pub fn exclusions(&self, driver: ListId) -> impl Iterator<Item = Condition> {
        let earlier = self.options.iter().take_while(move |(field, _)| Some(*field) != self.field(driver));
        earlier.map(|(_, options)| options.clone().negated())
    }

    /// Whether any option needs several lists. Otherwise to be in a driver is to match by its field.
    pub fn has_conjunctions(&self) -> bool {
        let is_list = |it: &Condition| matches!(it, Condition::In(_));
        !self
            .options
            .iter()
            .all(|(_, it)| is_list(it) || matches!(it, Condition::AtLeast(1, all) if all.iter().all(is_list)))
    }

    fn field(&self, list: ListId) -> Option<FieldId> {
        self.fields[list.0 as usize]
    }

    fn fields_among(&self, lists: Vec<ListId>) -> Vec<FieldId> {
        let mut fields = Vec::from_iter(lists.into_iter().filter_map(|list| self.field(list)));
        fields.sort_unstable();
        fields.dedup();
        fields
    }

    fn fields_in(&self, score: &Score) -> Vec<FieldId> {
        let mut lists = Vec::new();
        score.probed_lists(&mut lists);
        score.for_each_term(&mut |term| lists.push(term.list));
        self.fields_among(lists)
    }

    /// Whether a score depends on the union's lists only through the highest of some parts, each of which is of one field.
    fn takes_the_best(&self, score: &Score, union: &Condition) -> bool {
        match score {
            _ if self.fields_in(score).is_empty() => true,
            Score::Best(parts, 0.0) if parts.iter().all(|part| self.fields_in(part).len() <= 1) => true,
            Score::Sum(parts) | Score::Best(parts, _) => {
                let dependent = Vec::from_iter(parts.iter().filter(|part| !self.fields_in(part).is_empty()));
                matches!(dependent[..], [only] if self.takes_the_best(only, union))
            }
            Score::When(condition, inner) => {
                (condition == union || self.fields_among(lists_of(condition)).is_empty())
                    && self.takes_the_best(inner, union)
            }
            Score::Combined(inner, functions) => {
                functions.clauses.iter().all(|it| self.fields_among(lists_of(&it.filter)).is_empty())
                    && self.takes_the_best(inner, union)
            }
            _ => false,
        }
    }
}
