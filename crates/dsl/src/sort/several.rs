//! One order for the hits of several indexes, which may give a sort key different types, or not map it.

use super::{Level, Order, stand_in};
use crate::exact::Exact;
use crate::failure::{Failure, Result};
use crate::meter::Meter;
use epochal_model::{FieldKind, Hit, Value};
use serde_json::Value as Json;
use std::cmp::Ordering;

/// No keyword has so many of the longest characters.
const CHARS_BEYOND_A_KEYWORD: usize = 8 << 10;

/// For each key of a `sort` that any index maps, the type that holds the values of all.
#[derive(Default)]
pub struct SortTypes(Vec<Option<Shared>>);

struct Shared {
    /// `None` for numbers that no one kind holds.
    kind: Option<FieldKind>,
    date_format: Option<String>,
}

/// The widest kind that encodes its numbers in the same way.
fn widened(kind: FieldKind) -> FieldKind {
    match kind {
        FieldKind::Integer | FieldKind::Boolean | FieldKind::Date => FieldKind::Long,
        FieldKind::Float => FieldKind::Double,
        other => other,
    }
}

impl SortTypes {
    /// Takes in the order of one more index. Fails unless its hits can be compared with those of the others.
    pub fn add(&mut self, order: &Order) -> Result<()> {
        self.0.resize_with(order.levels.len(), || None);
        for (shared, level) in self.0.iter_mut().zip(&order.levels).filter(|(_, level)| level.key.is_some()) {
            let own = level.kind;
            let Shared { kind, date_format } = shared.get_or_insert(Shared { kind: Some(own), date_format: None });
            if (*kind == Some(FieldKind::Keyword)) != (own == FieldKind::Keyword) {
                let reason = "a [sort] key is a keyword in one index, and a number in another";
                return Err(Failure::illegal(reason).in_search_phase());
            }
            *date_format = date_format.take().or_else(|| level.date_format.clone());
            *kind = kind.filter(|&other| widened(other) == widened(own)).map(|other| match (other, own) {
                _ if other == own => own,
                (FieldKind::Date, _) | (_, FieldKind::Date) => FieldKind::Date,
                _ => widened(own),
            });
        }
        Ok(())
    }
}

impl Order {
    /// Has it show its values, read them back and place missing ones as the other indexes do.
    pub fn agree_with(&mut self, types: &SortTypes) {
        for (level, shared) in self.levels.iter_mut().zip(&types.0) {
            let is_own = |shared: &&Shared| level.key.is_some() && shared.kind == Some(level.kind);
            let Some(shared) = shared.as_ref().filter(|shared| !is_own(shared)) else { continue };
            let own = if level.key.is_some() { widened(level.kind) } else { FieldKind::Double };
            (level.kind, level.is_mixed) = (shared.kind.unwrap_or(own), shared.kind.is_none());
            level.date_format = shared.date_format.clone();
            level.stand_in = stand_in(level.kind, level.descending == level.missing_first)
                .filter(|_| !level.is_mixed || level.kind == FieldKind::Double);
            level.key.iter_mut().for_each(|key| key.stand_in.0 = level.stand_in);
        }
    }

    /// `Less` if its hit comes before one of another index.
    pub fn compare(&self, hit: &Hit, other: &Order, theirs: &Hit) -> Ordering {
        if self.levels.is_empty() {
            return other.score(theirs).unwrap_or_default().total_cmp(&self.score(hit).unwrap_or_default());
        }
        let mut each = self.values(hit).zip(other.values(theirs)).map(|((level, a), (their_level, b))| {
            match level.exact(a).zip(their_level.exact(b)) {
                Some((a, b)) => level.compare(Some(a), Some(b)),
                None => level.compare(a, b),
            }
        });
        each.find(|order| order.is_ne()).unwrap_or(Ordering::Equal)
    }
}

impl Level {
    /// The number that stands for a missing one, and its kind.
    pub(super) fn shown_if_missing(&self) -> Option<(FieldKind, i64)> {
        match self.is_mixed {
            true => Some(FieldKind::Double).zip(stand_in(FieldKind::Double, self.descending == self.missing_first)),
            false => Some(self.kind).zip(self.stand_in),
        }
    }

    /// The number that a hit shows.
    fn exact(&self, value: Option<&Value>) -> Option<Exact> {
        match value {
            Some(&Value::Number(number)) => Some(Exact::decode(self.kind, number)),
            Some(Value::Keyword(_)) => None,
            None => self.shown_if_missing().map(|(kind, number)| Exact::decode(kind, number)),
        }
    }

    /// `Less` if `a` comes first.
    fn compare<T: Ord>(&self, a: Option<T>, b: Option<T>) -> Ordering {
        let is_reversed = if a.is_some() && b.is_some() { self.descending } else { !self.missing_first };
        if is_reversed { b.cmp(&a) } else { a.cmp(&b) }
    }

    /// A value of `search_after` may be of another index. This gives the nearest that a hit can have here, with `Less` if
    /// that comes before it. `None` if it does not fit.
    pub(super) fn nearest_to(&self, json: &Json, meter: Meter) -> Option<(Option<Value>, Ordering)> {
        let (value, given) = if self.is_mixed && !json.is_null() {
            let given = Some(Exact::parse(json)?);
            let value = given.filter(|_| given != self.exact(None));
            (value.map(|it| Value::Number(it.encode_near(self.kind))), given)
        } else {
            (self.parse_value(json, meter)?, None)
        };
        let side = match given {
            _ if self.key.is_none() => self.compare(None, value.as_ref()),
            Some(_) => self.compare(self.exact(value.as_ref()), given),
            None => Ordering::Equal,
        };
        Some((value, side))
    }

    /// A value that no hit comes before, or else one that none comes after.
    pub(super) fn end(&self, is_first: bool) -> Option<Value> {
        let is_high = is_first == self.descending;
        match self.kind {
            _ if is_first == self.missing_first && self.key.iter().all(|key| key.stand_in.0.is_none()) => None,
            FieldKind::Keyword => {
                Some(Value::Keyword(String::from(char::MAX).repeat(if is_high { CHARS_BEYOND_A_KEYWORD } else { 0 })))
            }
            kind => stand_in(widened(kind), is_high).map(Value::Number),
        }
    }
}
