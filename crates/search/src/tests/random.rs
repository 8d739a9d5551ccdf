//! Random schemas, documents and searches, over a vocabulary so small that they often meet.

use super::naive::Fields;
use super::scripts;
use crate::Limits;
use epochal_compat::Since;
use epochal_model::{
    Aggregation, Arithmetic, Bool, BoostMode, BucketOrder, Curve, Decay, DistanceMode, Field, FieldId, FieldKind,
    Function, FunctionScore, Fuzzy, LoosePhrase, Modifier, Origin, Query, Schema, ScoreMode, ScriptResult, Search,
    Slot, SortBy, SortKey, SortMode, Stretch, Symbol, TermsAggregation, Value, ValueFactor, WeightedFunction, Wildcard,
};
use fastrand::Rng;
use std::ops::Bound;

const WORDS: u32 = 200;

pub fn field(number: usize, kind: FieldKind, indexed: bool, doc_values: bool) -> Field {
    Field { indexed, doc_values, ..Field::new(&format!("f{number}"), kind) }
}

/// Adds a filter, or from the place 2 on a clause that is required, optional or ruled out.
pub fn with_clause(query: Query, beside: Query, place: usize) -> Query {
    let mut clauses = Bool { must: vec![query], ..Bool::default() };
    match place {
        0 | 1 => clauses.filter.push(beside),
        2 => clauses.must.push(beside),
        3 => clauses.should.push(beside),
        _ => clauses.must_not.push(beside),
    }
    Query::Bool(clauses)
}

pub struct Random {
    pub rng: Rng,
    pub schema: Schema,
    /// By field, the most values that a document has.
    widths: Vec<usize>,
    /// How many ids there are.
    ids: usize,
    /// Whether missing numbers tie with the ends of the range, as they do from cluster version 7.
    has_stand_ins: bool,
}

impl Random {
    pub fn new(seed: u64, ids: usize) -> Random {
        use FieldKind::*;
        let mut rng = Rng::with_seed(seed);
        let kinds = [
            (Text, true, false),
            (Keyword, true, true),
            (Long, true, true),
            (Keyword, true, false),
            (Keyword, false, true),
            (Long, true, false),
        ];
        let more: Vec<_> = (0..rng.usize(1..5)).map(|_| kinds[rng.usize(..kinds.len())]).collect();
        let fields = kinds[..3].iter().chain(&more).enumerate();
        let fields: Vec<Field> = fields.map(|(number, kind)| field(number, kind.0, kind.1, kind.2)).collect();
        let widths = fields.iter().map(|field| if field.kind == Text { [6, 60] } else { [1, 4] }[rng.usize(..2)]);
        let has_stand_ins = !seed.is_multiple_of(4);
        Random { has_stand_ins, widths: widths.collect(), schema: Schema { fields, ..Schema::default() }, rng, ids }
    }

    /// The same, with another text as its last field.
    pub fn with_a_second_text(mut self) -> Random {
        self.schema.fields.push(field(self.widths.len(), FieldKind::Text, true, false));
        let width = self.pick(&[6, 60]);
        self.widths.push(width);
        self
    }

    /// The same, with options that change how its texts are scored, or where their phrases are found.
    pub fn with_any_similarities(mut self) -> Random {
        use epochal_model::FieldOption::{IndexPhrases, NoFrequencies, NoNorms, Similarity};
        let own = [("type", "BM25"), ("k1", self.pick(&["0", "3"])), ("b", self.pick(&["0", "1"]))];
        self.schema.settings.extend(own.map(|(name, value)| (format!("similarity.own.{name}"), value.into())));
        for field in [0, self.widths.len() - 1] {
            let similarity = Similarity(self.pick(&["own", "own", "boolean", "LegacyBM25"]).into());
            let options = [NoNorms, similarity, IndexPhrases, NoFrequencies].into_iter();
            self.schema.fields[field].options = options.filter(|_| self.rng.usize(..6) == 0).collect();
        }
        self
    }

    pub fn id(&mut self) -> String {
        self.rng.usize(..self.ids).to_string()
    }

    pub fn document(&mut self) -> Fields {
        let fields = 0..self.widths.len();
        let values = |field: usize| {
            let count = if self.rng.usize(..8) == 0 { 0 } else { self.rng.usize(1..=self.widths[field]) };
            let is_number = self.schema.fields[field].kind == FieldKind::Long;
            (0..count)
                .map(|_| if is_number { Value::Number(self.number()) } else { Value::Keyword(self.word()) })
                .collect()
        };
        fields.map(values).collect()
    }

    pub fn limits(&mut self) -> Limits {
        let mut shrunk = |usual: u32| self.pick(&[1, 20, 300, usual]);
        let usual = Limits::NORMAL;
        Limits {
            short_list: shrunk(usual.short_list),
            range_postings: shrunk(usual.range_postings),
            spare_nominees: shrunk(usual.spare_nominees) - 1,
            round_candidates: shrunk(usual.round_candidates),
            probe_candidates: shrunk(usual.probe_candidates).max(7),
            expanded_terms: shrunk(usual.expanded_terms),
            filter_uses: shrunk(usual.filter_uses),
            chunk_postings: shrunk(usual.chunk_postings),
            first_reads: shrunk(usual.first_reads),
        }
    }

    pub fn search(&mut self) -> Search {
        let depth = self.rng.usize(..4);
        let aggregations = self.pick(&[0, 0, 0, 0, 1, 2]);
        let mut search = Search {
            query: self.query(depth),
            sort: (0..self.pick(&[1, 1, 1, 2, 3])).map(|_| self.sort_key()).collect(),
            after: None,
            from: self.pick(&[0, 0, 0, 3, 50]),
            size: self.pick(&[0, 1, 3, 10, 10, 200]),
            count_up_to: self.pick(&[0, 0, 5, 30, 300, u64::MAX]),
            aggregations: (0..aggregations).map(|_| self.aggregation()).collect(),
        };
        // Shoppers often narrow a search by the very field that they count.
        if let Some(Aggregation::Terms(facet)) = search.aggregations.first()
            && self.schema.field(facet.field).kind == FieldKind::Keyword
            && self.rng.bool()
        {
            let filter = vec![Query::Term(facet.field, self.word())];
            search.query = Query::Bool(Bool { must: vec![search.query], filter, ..Bool::default() });
        }
        search
    }

    /// What a shopper would send: any of some words, by score, perhaps with a filter or a part that is scored otherwise.
    pub fn search_for_any_word(&mut self) -> Search {
        let mut should: Vec<Query> = (0..self.rng.usize(2..10)).map(|_| Query::Term(FieldId(0), self.word())).collect();
        should.extend(self.queries(&[0, 0, 0, 1], 1));
        let filter = self.queries(&[0, 0, 1], 0);
        let must_not = self.queries(&[0, 0, 0, 1], 0);
        let query = Query::Bool(Bool {
            should,
            minimum_should_match: self.pick(&[1, 1, 1, 2]),
            filter,
            must_not,
            must: Vec::new(),
        });
        let mut search = Search { query, ..self.search() };
        if self.rng.usize(..4) > 0 {
            search.sort[0] = SortKey::new(SortBy::Score, true);
        }
        search
    }

    /// What a shop would send: some words, with a boost for their phrase, a prefix, or score functions, by score.
    pub fn search_of_a_shop(&mut self) -> Search {
        let words: Vec<String> = (0..self.pick(&[1, 2, 2, 3])).map(|_| self.word()).collect();
        let mut clauses = Vec::from_iter(words.iter().map(|word| Query::Term(FieldId(0), word.clone())));
        if self.rng.usize(..4) == 0 {
            clauses.push(Query::TermRange(FieldId(0), Bound::Included("w1".into()), Bound::Excluded("w2".into())));
        }
        let matching = match self.rng.bool() {
            true => Bool { must: clauses, ..Bool::default() },
            false => Bool { should: clauses, minimum_should_match: 1, ..Bool::default() },
        };
        let mut should = Vec::new();
        if words.len() > 1 && self.rng.bool() {
            let phrase = Query::Phrase(FieldId(0), words.into_iter().map(|word| vec![vec![Some(word)]]).collect());
            should.push(Query::Boost(phrase.into(), self.pick(&[1.0, 2.5])));
        }
        let mut query = Query::Bool(Bool { must: vec![Query::Bool(matching)], should, ..Bool::default() });
        if self.rng.usize(..3) > 0 {
            query = self.with_functions(query);
        }
        let sort = vec![SortKey::new(SortBy::Score, true)];
        Search { query, sort, ..self.search() }
    }

    /// Some words in one or two texts, in a shape that the planner has shortcuts for. Each further feature comes by a chance of
    /// its own, so that any two of them meet often.
    pub fn search_with_any_features(&mut self) -> Search {
        let texts = self.schema.iter().filter(|(_, field)| field.kind == FieldKind::Text).map(|(id, _)| id);
        let mut texts = Vec::from_iter(texts);
        let (has_typos, needs_all) = (self.rng.usize(..3) == 0, self.rng.usize(..4) == 0);
        // Several shortcuts are only for a search box's plain page of the best matches, which as a rule is of several texts.
        let is_page = self.rng.usize(..4) < if has_typos { 3 } else { 1 };
        texts.truncate(self.pick(if is_page { &[1, 2, 2, 2] } else { &[1, 1, 1, 2] }));
        let max_words = self.pick(&[2, 3, 6]);
        let words = Vec::from_iter((0..self.pick(&[1, 2, 2, 3, 5])).map(|_| self.word()));
        let in_text = |&field: &FieldId| {
            let word = |word: &String| match has_typos {
                true => Query::Fuzzy(Fuzzy { field, word: word.clone(), edits: 1, swaps: true, fixed: 0, max_words }),
                false => Query::Term(field, word.clone()),
            };
            let minimum_should_match = if needs_all { words.len() } else { 1 };
            Query::Bool(Bool { should: words.iter().map(word).collect(), minimum_should_match, ..Bool::default() })
        };
        let mut query = Query::Best(texts.iter().map(in_text).collect(), self.pick(&[0.0, 0.3, 1.0]));

        let mut features = [0, 1, 2, 3, 4, 5, 6, 7];
        self.rng.shuffle(&mut features);
        // Many shortcuts are only for searches with few.
        let (favourite, odds) = if self.rng.bool() { (Some(self.pick(&features)), 24) } else { (None, 6) };
        for feature in features {
            let chance = self
                .rng
                .usize(..if feature == 0 || feature == 1 && is_page || Some(feature) == favourite { 4 } else { odds });
            let (beside, place) = match feature {
                0 if chance < 3 => (Query::Term(FieldId(1), self.word()), self.rng.usize(..3)),
                1 if chance < 2 => (Query::Term(self.pick(&texts), self.word()), self.rng.usize(..4)),
                2 if chance < 2 => (self.query(chance), self.rng.usize(..5)),
                2 if chance < 3 => (Query::Slots(Slot(self.rng.u8(..100)), Slot(self.rng.u8(100..))), 0),
                3 if chance < 1 && words.len() > 1 => {
                    let stretches = words[..2].iter().map(|word| vec![vec![Some(word.clone())]]).collect();
                    (Query::Phrase(self.pick(&texts), stretches), self.rng.usize(1..5))
                }
                4 if chance < 1 => {
                    query = self.with_functions(query);
                    continue;
                }
                5 if chance < 2 => {
                    let min_score = Some(self.pick(&[0.2, 0.5, 1.0, 2.0]));
                    query = FunctionScore { min_score, ..FunctionScore::of(query) }.into();
                    continue;
                }
                6 if chance < 1 => (self.rewritten(), self.rng.usize(1..5)),
                6 if chance < 2 => (Query::NumberRange(scripts::NUMBERS, self.rng.i64(-9..9), self.rng.i64(9..25)), 0),
                7 if chance < 1 && self.rng.bool() => {
                    (Query::Script(scripts::script(scripts::FILTER.0, ScriptResult::Match)), self.rng.usize(..5))
                }
                7 if chance < 1 => {
                    let functions =
                        vec![WeightedFunction { filter: Query::All, function: self.formula(), weight: 1.0 }];
                    query = FunctionScore { functions, ..FunctionScore::of(query) }.into();
                    continue;
                }
                _ => continue,
            };
            query = with_clause(query, beside, place);
        }
        let mut search = Search { query, ..self.search() };
        if is_page {
            search.aggregations.clear();
        }
        if is_page || self.rng.usize(..6) == 0 {
            search.sort[0] = SortKey::new(SortBy::Score, true);
        }
        if let SortKey { by: SortBy::Field(field, _), .. } = &search.sort[0]
            && self.schema.field(*field).kind == FieldKind::Long
            && self.rng.bool()
        {
            let filter = vec![Query::NumberRange(*field, self.rng.i64(-9..9), self.rng.i64(9..25))];
            search.query = Query::Bool(Bool { must: vec![search.query], filter, ..Bool::default() });
        }
        if self.rng.usize(..8) == 0 {
            let by = SortBy::Script(scripts::script(scripts::FORMULAS[0].0, ScriptResult::Number));
            search.sort.insert(self.rng.usize(..2), SortKey::new(by, self.rng.bool()));
        }
        // The keys that a gateway adds, to break ties and to show scores.
        let hidden = [SortBy::SeqNo, SortBy::Score].map(|by| SortKey::new(by, true));
        search.sort.extend(hidden.into_iter().take(self.pick(&[0, 1, 1, 1, 2])));
        search
    }

    /// The commonest word, and one more clause.
    pub fn filtered_word(&mut self) -> Query {
        let mut clauses = Bool { must: vec![Query::Term(FieldId(0), Random::spell(1))], ..Bool::default() };
        if self.rng.bool() { &mut clauses.filter } else { &mut clauses.must_not }.push(self.query(0));
        Query::Bool(clauses)
    }

    pub fn query(&mut self, depth: usize) -> Query {
        let words = self.field(|field| field.kind != FieldKind::Long);
        let numbers = self.field(|field| field.kind == FieldKind::Long);
        if self.rng.usize(..6) == 0 {
            return if depth == 0 { self.rewritten() } else { self.rescored(depth - 1) };
        }
        match if depth == 0 { self.rng.usize(..16) } else { self.rng.usize(14..26) } {
            0 => self.pick(&[Query::All, Query::All, Query::None]),
            1 => Query::Terms(words, (0..self.pick(&[0, 2, 5, 40])).map(|_| self.word()).collect()),
            2 => Query::TermRange(words, self.bound(), self.bound()),
            3 => Query::Numbers(numbers, (0..self.rng.usize(..30)).map(|_| self.number()).collect()),
            4 => Query::NumberRange(numbers, self.number() / 2, self.number()),
            5 if self.rng.usize(..3) == 0 => Query::Script(scripts::script(scripts::FILTER.0, ScriptResult::Match)),
            5 => Query::Exists(self.field(|_| true)),
            6 => Query::Ids((0..self.pick(&[1, 4, 90])).map(|_| self.id()).collect()),
            7..16 => Query::Term(self.pick(&[words, FieldId(0)]), self.word()),
            16 => Query::Constant(Box::new(self.query(depth - 1))),
            17 => Query::Boost(Box::new(self.query(depth - 1)), self.pick(&[0.0, 0.3, 7.0])),
            18..21 => {
                let should = self.queries(&[2, 3, 6], depth - 1);
                Query::Bool(Bool { should, minimum_should_match: self.pick(&[1, 1, 1, 2]), ..Bool::default() })
            }
            _ => {
                let should = self.queries(&[0, 0, 1, 3], depth - 1);
                Query::Bool(Bool {
                    must: self.queries(&[0, 1, 1, 2], depth - 1),
                    filter: self.queries(&[0, 0, 1], depth - 1),
                    must_not: self.queries(&[0, 0, 0, 1, 2], depth - 1),
                    minimum_should_match: self.rng.usize(..=should.len()),
                    should,
                })
            }
        }
    }

    /// A query that the engine has to rewrite.
    fn rewritten(&mut self) -> Query {
        let text = self.field(|field| field.kind == FieldKind::Text);
        match self.rng.usize(..6) {
            0 => Query::Synonyms(text, Vec::from_iter((0..3).map(|_| self.word()))),
            1 => {
                let mut stretches: Vec<Stretch> = (0..self.pick(&[2, 2, 3])).map(|_| self.stretch()).collect();
                stretches.splice(1..1, self.pick(&[None, None, Some(vec![vec![None]])]));
                Query::Phrase(text, stretches)
            }
            2 => {
                let word = self.word();
                let symbol = |letter| match self.rng.usize(..2 * word.len()) {
                    0 => Symbol::One,
                    1 | 2 => Symbol::Any,
                    _ => Symbol::Just(letter),
                };
                let symbols = word.chars().map(symbol).collect();
                let field = self.field(|field| field.indexed && field.kind != FieldKind::Long);
                Query::Wildcard(Wildcard { field, symbols, ignores_case: false, automaton: None })
            }
            3 => {
                let places = vec![vec![self.word()], vec![self.pick(&["w", "w1", "w2", "av", "x"]).into()]];
                let completions = Some(self.pick(&[1, 3, 12]));
                Query::LoosePhrase(LoosePhrase { field: text, places, slop: 0, completions })
            }
            4 => {
                let word = self.word();
                let other = self.field(|field| field.kind == FieldKind::Text);
                let words =
                    vec![(text, word.clone(), 1.0), (other, if other == text { self.word() } else { word }, 2.0)];
                Query::Blended(words, self.pick(&[0.0, 0.3]))
            }
            _ => Query::Fuzzy(Fuzzy {
                field: self.field(|field| field.indexed && field.kind != FieldKind::Long),
                word: self.word(),
                edits: self.rng.u8(..=2),
                swaps: self.rng.bool(),
                fixed: self.pick(&[0, 0, 2]),
                max_words: self.pick(&[1, 3, 12]),
            }),
        }
    }

    fn stretch(&mut self) -> Stretch {
        (0..self.pick(&[1, 1, 3])).map(|_| (0..self.pick(&[1, 1, 1, 2])).map(|_| Some(self.word())).collect()).collect()
    }

    /// A score that is not a sum.
    fn rescored(&mut self, depth: usize) -> Query {
        if self.rng.usize(..3) == 0 {
            return Query::Best(self.queries(&[1, 2, 4], depth), self.pick(&[0.0, 0.3, 1.0]));
        }
        let query = self.query(depth);
        self.with_functions(query)
    }

    pub fn with_functions(&mut self, query: Query) -> Query {
        use BoostMode::*;
        let modes =
            [ScoreMode::Multiply, ScoreMode::Sum, ScoreMode::Average, ScoreMode::First, ScoreMode::Max, ScoreMode::Min];
        let count = self.pick(&[0, 1, 1, 1, 2, 4]);
        let function = |_| WeightedFunction {
            filter: if self.rng.bool() { Query::All } else { self.query(0) },
            function: self.function(),
            weight: self.pick(&[1.0, 1.0, 3.0, 0.2, 0.0]),
        };
        Query::from(FunctionScore {
            query,
            functions: (0..count).map(function).collect(),
            score_mode: self.pick(&modes),
            max_factor: self.pick(&[f32::MAX, f32::MAX, 2.0]),
            boost_mode: self.pick(&[Multiply, Multiply, Multiply, Replace, Sum, Average, Max, Min]),
            is_boosted_whole: self.rng.usize(..4) == 0,
            min_score: self.pick(&[None, None, None, None, Some(0.4), Some(1.5)]),
        })
    }

    fn formula(&mut self) -> Function {
        Function::Script(scripts::script(self.pick(&scripts::FORMULAS).0, ScriptResult::Score))
    }

    fn function(&mut self) -> Function {
        let numbers = self.field(|field| field.kind == FieldKind::Long && field.doc_values);
        match self.rng.usize(..8) {
            0 if self.rng.bool() => Function::Constant(1.0),
            0 => self.formula(),
            1 => Function::Random(self.rng.bool().then(|| self.field(|field| field.doc_values)), self.rng.u64(..)),
            2..5 => {
                let modifiers = [Modifier::None, Modifier::Log10 { plus: 2 }, Modifier::Square, Modifier::Reciprocal];
                let factor = ValueFactor {
                    missing: self.pick(&[None, Some(2.0), Some(1e6)]),
                    scale: self.pick(&[1.0, 0.1, -2.0]),
                    modifier: self.pick(&modifiers),
                };
                Function::Value(numbers, factor)
            }
            _ => {
                let decay = Decay {
                    curve: self.pick(&[Curve::Gauss, Curve::Exponential, Curve::Linear]),
                    origin: Origin::Number(self.number() as f64),
                    offset: self.pick(&[0.0, 2.0]),
                    scale: self.pick(&[1.5, 20.0, 1e4]),
                    decay: self.pick(&[0.5, 0.1]),
                    mode: self.pick(&[DistanceMode::Min, DistanceMode::Max, DistanceMode::Average, DistanceMode::Sum]),
                };
                Function::Decay(numbers, decay)
            }
        }
    }

    fn queries(&mut self, counts: &[usize], depth: usize) -> Vec<Query> {
        (0..self.pick(counts)).map(|_| self.query(depth)).collect()
    }

    fn sort_key(&mut self) -> SortKey {
        let by_field = SortBy::Field(self.field(|field| field.doc_values), self.pick(&[SortMode::Min, SortMode::Max]));
        let by = self.pick(&[
            SortBy::Score,
            SortBy::Score,
            SortBy::Score,
            SortBy::Seq,
            by_field.clone(),
            by_field.clone(),
            by_field,
        ]);
        let descending = self.rng.bool() || by == SortBy::Score && self.rng.usize(..4) > 0;
        let missing_first = self.rng.usize(..4) == 0;
        let is_number = matches!(by, SortBy::Field(field, _) if self.schema.field(field).kind == FieldKind::Long);
        let end = if descending == missing_first { i64::MAX } else { i64::MIN };
        SortKey { by, descending, missing_first, stand_in: Since((is_number && self.has_stand_ins).then_some(end)) }
    }

    pub fn aggregation(&mut self) -> Aggregation {
        let arithmetic = match self.rng.usize(..8) {
            0 => Arithmetic::Ranges((0..4).map(|_| (self.number() as f64 / 2.0, self.number() as f64)).collect()),
            1 => Arithmetic::Histogram { width: self.pick(&[0.5, 7.0, 1e4]), offset: self.pick(&[0.0, 2.5]) },
            2 => Arithmetic::Stats,
            3 => Arithmetic::Intervals(vec![self.pick(&[-1e6, -3.0]), 0.0, 2.5, self.pick(&[3.0, 20.0])]),
            4 => return Aggregation::Distinct(self.field(|field| field.doc_values)),
            5 if self.rng.bool() => Arithmetic::Frequencies,
            _ => return Aggregation::Terms(self.terms_aggregation()),
        };
        Aggregation::Numbers(self.field(|field| field.kind == FieldKind::Long && field.doc_values), arithmetic)
    }

    fn terms_aggregation(&mut self) -> TermsAggregation {
        use BucketOrder::*;
        TermsAggregation {
            field: self.field(|field| field.doc_values),
            size: self.pick(&[1, 5, 1000]),
            min_count: self.pick(&[1, 1, 4]),
            order: self.pick(&[CountDescending, CountAscending, ValueAscending, ValueDescending]),
        }
    }

    pub fn field(&mut self, fits: impl Fn(&Field) -> bool) -> FieldId {
        let fitting: Vec<FieldId> = self.schema.iter().filter(|(_, field)| fits(field)).map(|(id, _)| id).collect();
        self.pick(&fitting)
    }

    /// A few are in most documents, and most are in few. Some differ only after more bytes than a merit holds.
    pub fn word(&mut self) -> String {
        Random::spell(f64::from(WORDS).powf(self.rng.f64().powi(2)) as u32)
    }

    fn spell(number: u32) -> String {
        if number.is_multiple_of(3) { format!("averylongcommonprefix{number}") } else { format!("w{number}") }
    }

    fn bound(&mut self) -> Bound<String> {
        let bounds = [Bound::Included(self.word()), Bound::Excluded(self.word()), Bound::Unbounded];
        self.pick(&bounds)
    }

    /// Mostly small, with many ties. The outliers give blocks bounds that differ.
    pub fn number(&mut self) -> i64 {
        match self.rng.usize(..1000) {
            0 => self.pick(&[i64::MIN, i64::MAX]),
            1..20 => self.rng.i64(-100_000..100_000),
            _ => self.rng.i64(-10..30),
        }
    }

    pub fn pick<T: Clone>(&mut self, options: &[T]) -> T {
        options[self.rng.usize(..options.len())].clone()
    }
}
