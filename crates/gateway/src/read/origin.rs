//! Says where a step comes from, so that a busy replica can refuse those who keep it busy and serve the others.

use super::Reader;
use epochal_model::{Index, Query, Search};
use epochal_routes::messages::Origin;
use std::cell::RefCell;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::mem::discriminant;

impl Reader {
    /// For the steps of a search, or of the work that comes before one.
    pub(super) fn origin(&self, index: &Index, search: Option<&Search>) -> Origin {
        let client = digest((self.gateway.name, self.account().holder()));
        Origin { client, shape: digest((client, index.id.0, search.map(shape))) }
    }
}

/// What searches that cost about the same have in common. It leaves out their words and values, and has their sizes
/// only roughly, since a flood that came in many shapes would pass for many who ask little.
fn shape(search: &Search) -> u32 {
    let parts = RefCell::new((0_usize, 0_u64));
    epochal_search::holds_throughout(&search.query, &|part: &Query| {
        let (count, kinds) = &mut *parts.borrow_mut();
        *count += 1;
        *kinds |= 1 << (digest(discriminant(part)) % u64::BITS);
        true
    });
    let (count, kinds) = parts.into_inner();
    let sizes = [count, search.from + search.size, search.aggregations.len()].map(|size| (size + 1).ilog2());
    let order = search.sort.first().map(|key| discriminant(&key.by));
    let counted = search.aggregations.first().map(|it| (discriminant(it), it.field().map(|field| field.0)));
    digest((kinds, sizes, order, counted))
}

fn digest(value: impl Hash) -> u32 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish() as u32
}

#[test]
fn a_shape_has_what_makes_a_search_costly_and_not_its_words() {
    use epochal_model::{Aggregation, Bool, FieldId, SortBy, SortKey};

    let of = |words: &[&str], aggregations: &[Aggregation]| {
        let should = words.iter().map(|word| Query::Term(FieldId(0), word.to_string())).collect();
        let query = Query::Bool(Bool { should, ..Bool::default() });
        let (sort, aggregations) = (vec![SortKey::new(SortBy::Score, true)], aggregations.to_vec());
        shape(&Search { query, sort, after: None, from: 0, size: 10, count_up_to: 0, aggregations })
    };
    assert_eq!(of(&["oak", "table"], &[]), of(&["red", "pine", "chair"], &[]));
    assert_ne!(of(&["oak", "table"], &[]), of(&["oak"; 37], &[]));
    assert_ne!(of(&["oak"], &[]), of(&["oak"], &[Aggregation::Distinct(FieldId(1))]));
}
