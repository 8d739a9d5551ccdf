//! Adds points and nested objects to random documents, and those and phrases with a slop to random searches.

use super::geo;
use super::naive::Fields;
use super::random::{Random, field, with_clause};
use epochal_model::FieldKind::{Keyword, Long, Text};
use epochal_model::{
    Bool, Field, FieldId, LoosePhrase, Nested, NestedId, NestedLevel, ObjectSort, Query, Reduction, Schema, Search,
    SortBy, SortKey, Symbol, Value, Wildcard,
};
use std::collections::BTreeSet;
use std::ops::Bound;

const OFFERS: NestedId = NestedId(0);

impl Random {
    /// Its own, and then a point and the three fields of an offer.
    pub fn schema_with_offers(&self) -> Schema {
        let mut schema =
            Schema { objects: vec!["offers".into()], nested: vec!["offers".into()], ..self.schema.clone() };
        let note = Field { options: schema.fields[0].options.clone(), ..Field::new("offers.note", Text) };
        let point = field(schema.fields.len(), Long, true, true);
        schema.fields.extend([point, note, Field::new("offers.seller", Keyword), Field::new("offers.price", Long)]);
        schema
    }

    fn further_fields(&self) -> [FieldId; 4] {
        std::array::from_fn(|number| FieldId((self.schema.fields.len() + number) as u16))
    }

    pub fn document_with_offers(&mut self) -> Fields {
        let mut fields = self.document();
        fields.push((0..self.pick(&[0, 1, 1, 2])).map(|_| Value::Number(geo::point(self).encode())).collect());
        let outside = fields.len();
        fields.resize(outside + 3, Vec::new());
        for _ in 0..self.pick(&[0, 1, 2, 4]) {
            fields.resize(fields.len() + outside, Vec::new());
            for most in [8, 2] {
                fields.push((0..self.rng.usize(..=most)).map(|_| Value::Keyword(self.word())).collect());
            }
            fields.push((0..self.pick(&[0, 1, 1, 2])).map(|_| Value::Number(self.number())).collect());
        }
        fields
    }

    /// Gives a search one of the three features, or now and then more.
    pub fn add_offers_places_or_slops(&mut self, mut search: Search) -> Search {
        let [point, .., price] = self.further_fields();
        for _ in 0..self.pick(&[1, 1, 1, 1, 2, 3]) {
            let mut key = None;
            let place = self.rng.usize(..5);
            match self.rng.usize(..8) {
                0..3 => {
                    let modes = [Reduction::Min, Reduction::Max, Reduction::Sum, Reduction::Mean];
                    let score_mode = Some(self.pick(&modes)).filter(|_| self.rng.usize(..5) > 0);
                    let nested = Nested { path: OFFERS, query: self.query_of_offers(2), score_mode };
                    search.query = with_clause(search.query, Query::Nested(nested.into()), place);
                }
                3 => {
                    let filter = if self.rng.bool() { Query::All } else { self.query_of_offers(1) };
                    let (levels, reduction) =
                        (vec![NestedLevel { path: OFFERS, filter }], self.pick(&[Reduction::Min, Reduction::Max]));
                    let by = SortBy::Objects(ObjectSort { levels, field: price, kind: Long, reduction }.into());
                    key = Some(SortKey::new(by, self.rng.bool()));
                }
                4 | 5 => {
                    let (query, by) = geo::with_places(self, search.query, point);
                    (search.query, key) = (query, Some(by).filter(|it| it.by != SortBy::Score));
                }
                _ => {
                    let text = self.field(|field| field.kind == Text);
                    search.query = with_clause(search.query, self.sloppy_phrase(text), place);
                }
            }
            key.into_iter().for_each(|key| search.sort.insert(self.rng.usize(..2), key));
        }
        search
    }

    fn distinct_words(&mut self) -> Vec<String> {
        let (count, mut words) = (self.pick(&[2, 2, 3]), BTreeSet::new());
        while words.len() < count {
            words.insert(self.word());
        }
        words.into_iter().collect()
    }

    fn sloppy_phrase(&mut self, field: FieldId) -> Query {
        let mut places = Vec::from_iter(self.distinct_words().into_iter().map(|word| vec![word]));
        self.rng.shuffle(&mut places);
        if places.len() > 2 && self.rng.bool() {
            let synonyms = places.remove(2);
            places[self.rng.usize(..2)].extend(synonyms);
        }
        Query::LoosePhrase(LoosePhrase { field, places, slop: self.pick(&[1, 2, 5, 90]), completions: None })
    }

    fn query_of_offers(&mut self, depth: usize) -> Query {
        let [_, note, seller, price] = self.further_fields();
        let words = self.pick(&[note, seller]);
        match self.rng.usize(..if depth == 0 { 12 } else { 17 }) {
            0..4 => Query::Term(words, self.word()),
            4 => self.pick(&[Query::All, Query::Exists(words), Query::Exists(price)]),
            5 | 6 => Query::NumberRange(price, self.rng.i64(-9..9), self.rng.i64(9..25)),
            7 => Query::Synonyms(note, self.distinct_words()),
            8 => self.sloppy_phrase(note),
            9 => Query::Phrase(note, (0..2).map(|_| vec![vec![Some(self.word())]]).collect()),
            10 => Query::TermRange(words, Bound::Included(self.word()), Bound::Unbounded),
            11 => {
                let symbols = vec![Symbol::Any, Symbol::Just(self.rng.digit(10))];
                Query::Wildcard(Wildcard { field: words, symbols, ignores_case: false, automaton: None })
            }
            12 => {
                let should = (0..3).map(|_| self.query_of_offers(depth - 1)).collect();
                Query::Bool(Bool { should, minimum_should_match: self.pick(&[1, 1, 2]), ..Bool::default() })
            }
            _ => with_clause(self.query_of_offers(depth - 1), self.query_of_offers(depth - 1), self.rng.usize(..5)),
        }
    }
}
