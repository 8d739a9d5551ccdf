//! Analyzers other than the standard one, normalizers, and the positions and offsets of words.
//!
//! Postings keep neither. A phrase or a highlight gets them by analyzing the document again.
//!
//! A text goes through [`char_filters`], one of the [`tokenizers`], and [`filters`]. Each word is pushed through all
//! the filters before the next is cut, and is charged for at each. So stages that multiply their input hold little
//! memory, and stop as soon as the write cannot pay.

mod additions;
mod char_filters;
mod classes;
mod delimiter;
mod edits;
mod filters;
mod folding;
mod graph;
mod html;
mod inspection;
mod light;
mod markets;
mod normalize;
mod pattern;
mod porter;
mod search_box;
mod settings;
mod shingles;
mod snowball;
mod synonyms;
mod token;
mod tokenizers;

use char_filters::Filtered;
use epochal_model::cost::{CostMeter, MAX_DOCUMENT_COST};
use epochal_model::{
    AnalysisRules, CharFilter, Error, Field, Pipeline, Schema, Shingles, Stretch, Tokenizer, Variety, WordEdit,
    WordFilter,
};
pub use graph::Purpose;
pub use inspection::inspect_analysis;
pub use normalize::Normalizers;
pub(crate) use pattern::WholeName;
pub use pattern::{MAX_BYTES_OF_AUTOMATA, automaton_bytes};
pub use settings::Substitution;
pub use settings::{parse_analyzers, parse_restored_analyzers};
use shingles::LeadingGaps;
use std::borrow::Cow;
use std::collections::BTreeSet;
pub use token::Token;
use token::{Sink, Source, TokenType};

/// The most that analyzing what a client asks about may cost. It is as much memory, and as many nanoseconds.
pub const MAX_SEARCH_COST: u64 = 16_000_000;

/// All indexes share the analyzers that are built in. Their words are the same under any rules, and their costs must stay so.
const BUILT_IN_RULES: AnalysisRules = AnalysisRules::V7;

/// A way to turn text into words.
#[derive(Clone, Copy)]
pub struct Analyzer<'a> {
    char_filters: &'a [CharFilter],
    tokenizer: &'a Tokenizer,
    filters: &'a [WordFilter],
    rules: AnalysisRules,
    /// Unless it is 0, what the filters give is then joined into shingles of just so many words.
    shingles: u8,
    /// Whether those follow each reading of the text. Otherwise they join the words in a row, as in the documents of older fields.
    follows_readings: bool,
    /// Whether they leave out some of a position's readings if it has many, as they do in the documents of older indexes.
    bounds_readings: bool,
    /// Whether they are Lucene's very shingles, as in an index from cluster version 10 on.
    has_lucenes_shingles: bool,
    /// Whether it gives their prefixes in their place. See [`Variety::Prefixes`].
    makes_prefixes: bool,
    /// If set, it gives the first characters of each word in its place, from so many to so many. See [`Variety::WordPrefixes`].
    word_prefixes: Option<(u8, u8)>,
    /// Whether the filter `synonym` lets one word cover the positions of several. Documents are indexed without that,
    /// unless their shingles follow each reading.
    has_wide_synonyms: bool,
    /// What its shingles make of a gap that they would begin with.
    leading_gaps: LeadingGaps,
    /// Whether it reads searches of documents that have been given their synonyms too.
    meets_synonyms: bool,
    /// Whether a stretch has a reading as often as the filters give it.
    keeps_repeats: bool,
}

impl<'a> From<&'a Pipeline> for Analyzer<'a> {
    fn from(Pipeline { char_filters, tokenizer, filters, rules }: &'a Pipeline) -> Analyzer<'a> {
        Analyzer { char_filters, tokenizer, filters, rules: rules.0, ..Analyzer::KEYWORD }
    }
}

impl<'a> Analyzer<'a> {
    /// Unicode words, lower-cased.
    pub const STANDARD: Analyzer<'static> = Analyzer {
        tokenizer: &Tokenizer::Standard,
        filters: &[WordFilter::Edit(WordEdit::Lowercase)],
        ..Analyzer::KEYWORD
    };

    const KEYWORD: Analyzer<'static> = Analyzer {
        char_filters: &[],
        tokenizer: &Tokenizer::Keyword,
        filters: &[],
        rules: BUILT_IN_RULES,
        shingles: 0,
        follows_readings: false,
        bounds_readings: false,
        has_lucenes_shingles: false,
        makes_prefixes: false,
        word_prefixes: None,
        has_wide_synonyms: false,
        leading_gaps: LeadingGaps::Joined,
        meets_synonyms: false,
        keeps_repeats: false,
    };

    /// One that the index defines, or one that is built in.
    #[inline]
    pub fn named(schema: &'a Schema, name: &str) -> Option<Analyzer<'a>> {
        match (schema.analyzers.by_name.get(name).and_then(|named| named.analyzer.as_ref()), name) {
            (Some(pipeline), _) => Some(pipeline.into()),
            (None, "standard" | "default") => Some(Analyzer::STANDARD),
            (None, _) => settings::built_in(name).map(Analyzer::from),
        }
    }

    /// A normalizer that the index defines, or the one that is built in.
    pub(crate) fn normalizer(schema: &'a Schema, name: &str) -> Option<Analyzer<'a>> {
        match (schema.analyzers.by_name.get(name).and_then(|named| named.normalizer.as_ref()), name) {
            (Some(pipeline), _) => Some(pipeline.into()),
            (None, "lowercase") => Some(Analyzer { filters: Analyzer::STANDARD.filters, ..Analyzer::KEYWORD }),
            (None, _) => None,
        }
    }

    /// The one for a text field's values.
    #[inline]
    pub fn of_documents(schema: &'a Schema, field: &Field) -> Analyzer<'a> {
        let named = Analyzer::named(schema, field.analyzer.as_deref().unwrap_or("default"));
        let analyzer = named.unwrap_or(Analyzer::STANDARD).for_field(schema, field);
        let word_prefixes =
            if let Some(Variety::WordPrefixes(min, max)) = field.variety() { Some((min, max)) } else { None };
        let makes_prefixes = analyzer.shingles > 0 && field.is_of_prefixes() || word_prefixes.is_some();
        // Under later rules, a document gets all of its shingles, or is refused for their cost.
        Analyzer { bounds_readings: analyzer.rules < AnalysisRules::V11, makes_prefixes, word_prefixes, ..analyzer }
    }

    /// The same, with the shingles that a multi-field of a `search_as_you_type` adds.
    #[inline]
    fn for_field(self, schema: &Schema, field: &Field) -> Analyzer<'a> {
        let Some(Variety::Shingles(shingles) | Variety::Prefixes(shingles)) = field.variety() else { return self };
        let is_of_version_10 = schema.analyzers.are_of_version_10.0;
        let is_new = (is_of_version_10 || field.has(&epochal_model::FieldOption::FollowsReadings)) && !self.is_dense();
        let leading_gaps = if is_new { LeadingGaps::InPlace } else { LeadingGaps::Joined };
        let follows_readings = is_new && !self.adds_no_words();
        let has_lucenes_shingles = follows_readings && is_of_version_10;
        Analyzer { shingles, follows_readings, has_lucenes_shingles, leading_gaps, ..self }
    }

    /// Whether it gives a position so many words that its rules do not follow the ways through them.
    fn is_dense(self) -> bool {
        self.rules < AnalysisRules::V11
            && self.filters.iter().any(|filter| matches!(filter, WordFilter::Grams { .. } | WordFilter::Shingles(_)))
    }

    /// Whether it has a shingle for every run of words in a text, whichever of their synonyms are chosen,
    /// unless a text of an older index has tens of thousands.
    pub fn has_every_shingle(self) -> bool {
        self.adds_no_words() || self.has_lucenes_shingles
    }

    /// Whether it is that of the documents in a field of [`Variety::Prefixes`] or [`Variety::WordPrefixes`].
    pub(crate) fn makes_prefixes(self) -> bool {
        self.makes_prefixes
    }

    /// The same without the shingles of a `search_as_you_type`.
    pub fn of_single_words(self) -> Analyzer<'a> {
        Analyzer { shingles: 0, follows_readings: false, has_lucenes_shingles: false, makes_prefixes: false, ..self }
    }

    /// The one for what is searched for in a text field.
    pub fn of_searches(schema: &'a Schema, field: &Field) -> Analyzer<'a> {
        let named = Analyzer::named(schema, Analyzer::name_for_searches(schema, field));
        let mut analyzer = named.unwrap_or(Analyzer::STANDARD).for_field(schema, field);
        analyzer.meets_synonyms = Analyzer::of_documents(schema, field).has_synonyms();
        if analyzer.leading_gaps == LeadingGaps::Joined {
            analyzer.leading_gaps = LeadingGaps::PassedOver;
        }
        analyzer
            .following_readings()
            .filter(|_| Analyzer::of_documents(schema, field).adds_no_words())
            .unwrap_or(analyzer)
    }

    /// The same with shingles that follow each reading of a text, if those can be other ones.
    pub fn following_readings(self) -> Option<Analyzer<'a>> {
        let can_differ = self.shingles > 0 && !self.follows_readings && !self.adds_no_words();
        can_differ.then_some(Analyzer { follows_readings: true, ..self })
    }

    /// The same, but a reading that its filters give twice is twice in its stretch, and so counts twice as in Lucene.
    /// Two synonyms with one stem are such readings.
    pub fn with_repeats(self) -> Analyzer<'a> {
        Analyzer { keeps_repeats: true, ..self }
    }

    /// The name of the one for searches. See [`prefer_default_search`](crate::prefer_default_search) for why this is not OpenSearch's order.
    pub fn name_for_searches<'f>(schema: &Schema, field: &'f Field) -> &'f str {
        let of_index = Analyzer::named(schema, "default_search").map(|_| "default_search");
        field.search_analyzer().or(field.analyzer.as_deref()).or(of_index).unwrap_or("default")
    }

    /// A keyword field's normalizer, if it has one.
    #[inline]
    pub(crate) fn of_keywords(schema: &'a Schema, field: &Field) -> Option<Analyzer<'a>> {
        Analyzer::normalizer(schema, field.analyzer.as_deref()?)
    }

    /// Whether [`words`](crate::words()) gives the same words, which is quicker.
    #[inline]
    pub fn is_standard(self) -> bool {
        let stages = (self.char_filters, self.tokenizer, self.filters);
        self.shingles == 0
            && !self.makes_prefixes
            && matches!(stages, ([], Tokenizer::Standard, [WordFilter::Edit(WordEdit::Lowercase)]))
    }

    fn has_synonyms(self) -> bool {
        self.filters.iter().any(WordFilter::is_synonyms)
    }

    /// Whether its filters only change or drop words, so that no two share a position.
    pub fn adds_no_words(self) -> bool {
        self.filters.iter().all(|filter| matches!(filter, WordFilter::Edit(_)))
    }

    /// The most words in one of its shingles, if it makes any.
    pub fn longest_shingle(self) -> Option<usize> {
        self.filters.iter().find_map(|filter| match filter {
            WordFilter::Shingles(shingles) => Some(shingles.max),
            _ => None,
        })
    }

    /// Whether it has one filter of synonyms, and no other that adds words.
    pub(crate) fn has_plain_synonyms(self) -> bool {
        let mut others = self.filters.iter().filter(|filter| !matches!(filter, WordFilter::Edit(_)));
        self.shingles == 0 && others.next().is_some_and(WordFilter::is_synonyms) && others.next().is_none()
    }

    /// Whether a filter may drop words before one of synonyms that then closes their gaps.
    fn has_gaps_before_synonyms(self) -> bool {
        let drops = |it: &WordFilter| {
            matches!(it, WordFilter::Edit(WordEdit::Stop(_) | WordEdit::Length(..) | WordEdit::KeepOnly(_)))
        };
        self.rules >= AnalysisRules::V10 && self.filters.iter().skip_while(|it| !drops(it)).any(WordFilter::is_synonyms)
    }

    /// Whether the filter `limit` stops reading a text, which then ends with the last word that is kept.
    pub fn stops_reading(self, text: &str, meter: &CostMeter) -> bool {
        self.filters.iter().enumerate().any(|(place, filter)| match filter {
            WordFilter::Limit(most) if self.rules >= AnalysisRules::V11 => {
                let earlier = Analyzer { filters: &self.filters[..place], ..self.of_single_words() };
                let mut words = 0;
                earlier.tokens_within(text, meter, |_| words += 1);
                words >= *most
            }
            _ => false,
        })
    }

    /// The words of a document's text. Their positions never fall, and several may share one.
    ///
    /// They end early only for a text that was too costly to index, which a field that was added later may meet.
    pub fn tokens(self, text: &str, each: impl FnMut(Token)) {
        self.tokens_within(text, &CostMeter::new(MAX_DOCUMENT_COST), each);
    }

    /// The same, for as long as a meter allows.
    pub fn tokens_within(self, text: &str, meter: &CostMeter, mut each: impl FnMut(Token)) {
        let mut sink = |token: Token| {
            each(token);
            Ok(())
        };
        _ = self.run(text, meter, &mut sink);
    }

    /// Gives each word to the sink, and tells how many positions the text has, with any gap at its end.
    pub(crate) fn run(self, text: &str, meter: &CostMeter, sink: Sink) -> Result<u32, Error> {
        let filtered = Filtered::new(self.rules, self.char_filters, text, meter)?;
        let words = |sink: Sink| {
            tokenizers::cut(self.rules, self.tokenizer, filtered.text(), meter, &mut |token| {
                sink(Token { span: filtered.original(&token.span), ..token })
            })
        };
        let has_wide_synonyms = self.has_wide_synonyms || self.follows_readings;
        let run = filters::Run { text, meter, rules: self.rules, has_wide_synonyms };
        if let Some(lengths) = self.word_prefixes {
            return run
                .through(self.filters, &words, &mut |word| search_box::word_prefixes(word, lengths, meter, sink));
        } else if self.shingles == 0 {
            return run.through(self.filters, &words, sink);
        }
        let source: Source = &|sink| run.through(self.filters, &words, sink);
        if !self.makes_prefixes {
            return self.join(&run, source, sink);
        }
        let padded: Source = &|sink| search_box::padded(self.shingles, source, sink);
        self.join(&run, padded, &mut |shingle| search_box::prefixes(shingle, meter, sink))
    }

    /// Makes the shingles of a `search_as_you_type`.
    fn join(self, run: &filters::Run, source: Source, sink: Sink) -> Result<u32, Error> {
        if self.has_lucenes_shingles
            && let Some(positions) = search_box::shingles(self.shingles, self.bounds_readings, run.meter, source, sink)?
        {
            return Ok(positions);
        }
        if self.follows_readings {
            return run.shingles_of_readings(self.shingles, self.bounds_readings, self.leading_gaps, source, sink);
        }
        let (size, separator, filler) = (self.shingles.into(), " ".into(), String::new());
        let shingles = Shingles { min: size, max: size, keeps_words: false, keeps_too_few: false, separator, filler };
        run.shingles(&shingles, self.leading_gaps, source, sink)
    }

    /// The one word that a normalizer makes.
    pub(crate) fn normalize(self, keyword: &str, meter: &CostMeter) -> Result<String, Error> {
        let mut normalized = String::new();
        self.run(keyword, meter, &mut |token| {
            normalized.push_str(token.word);
            Ok(())
        })?;
        Ok(normalized)
    }

    /// The words of a search's text, with their synonyms. `None` if the text has more than `most`, or is too costly.
    pub fn stretches(self, text: &str, most: usize) -> Option<Vec<Stretch>> {
        self.stretches_within(text, most, Purpose::Words, &CostMeter::new(MAX_SEARCH_COST))
    }

    /// The same, for any kind of query, with a meter to say what is too costly.
    pub fn stretches_within(
        self,
        text: &str,
        most: usize,
        purpose: Purpose,
        meter: &CostMeter,
    ) -> Option<Vec<Stretch>> {
        let synonyms = self.filters.iter().position(WordFilter::is_graph_of_synonyms);
        // Only bare words pass from the one part to the other below, without the mark that keeps a stemmer off them.
        let protects = |filter: &WordFilter| {
            matches!(
                filter,
                WordFilter::Edit(WordEdit::Protect(_) | WordEdit::ProtectMatches(_) | WordEdit::OverrideStems(_))
            )
        };
        // Documents that have the synonyms too have lost the gaps before them.
        let closes_gaps = self.meets_synonyms && self.has_gaps_before_synonyms();
        let can_be_parted =
            |place: usize| self.has_plain_synonyms() && !closes_gaps && !self.filters[..place].iter().any(protects);
        let Some(place) = synonyms.filter(|&place| can_be_parted(place)) else {
            if !self.keeps_own_reading() {
                return graph::without_remnants(
                    self.by_position(text, most, purpose, meter, |_| ())?,
                    purpose,
                    most,
                    meter,
                );
            }
            let mut own = BTreeSet::new();
            let stretches = self.by_position(text, most, purpose, meter, |word| _ = own.insert(word.to_owned()))?;
            return Some(synonyms::tidied(synonyms::told_apart(stretches, &own), purpose, self.keeps_repeats));
        };

        let words =
            Analyzer { filters: &self.filters[..place], ..self }.by_position(text, most, purpose, meter, |_| ())?;
        let mut replaced = match &self.filters[place] {
            WordFilter::Synonyms(rules) => synonyms::replace(self.rules, rules, words),
            WordFilter::OrderedSynonyms(rules) => synonyms::replace(self.rules, rules, words),
            _ => unreachable!("no other filter is a graph of synonyms"),
        };
        let later =
            Analyzer { char_filters: &[], tokenizer: &Tokenizer::Keyword, filters: &self.filters[place + 1..], ..self };
        for slot in replaced.iter_mut().flatten().flat_map(|it| &mut it.words) {
            let Some(word) = slot.take() else { continue };
            let mut keep = |token: Token| {
                *slot = Some(token.word.to_owned());
                Ok(())
            };
            later.run(&word, meter, &mut keep).ok()?;
        }
        Some(synonyms::tidied(replaced, purpose, self.keeps_repeats))
    }

    /// Whether a text's own words count beside its synonyms, even if a filter drops some. They need not where a
    /// document has the synonym beside them, or the whole word beside its parts.
    fn keeps_own_reading(self) -> bool {
        self.has_synonyms()
            && !self.meets_synonyms
            && !self.filters.iter().any(|it| matches!(it, WordFilter::Delimit(_)))
    }

    /// The stretches that its tokens make. It notes the words that are no synonyms.
    fn by_position(
        self,
        text: &str,
        most: usize,
        purpose: Purpose,
        meter: &CostMeter,
        mut note_own: impl FnMut(&str),
    ) -> Option<Vec<Stretch>> {
        // Shingles and bigrams cover several positions too, but OpenSearch takes them for synonyms of their first words.
        let has = |is_meant: fn(&WordFilter) -> bool| self.filters.iter().any(is_meant);
        let is_graph = (has(|filter| matches!(filter, WordFilter::Delimit(_))) || self.has_synonyms())
            && self.shingles == 0
            && !has(|filter| matches!(filter, WordFilter::Shingles(_) | WordFilter::CjkBigrams { .. }));
        let gap = || vec![(None, 1)];
        let mut edges: Vec<Vec<graph::Edge>> = Vec::new();
        let mut words = 0;
        let mut add = |token: Token| {
            words += 1;
            if words.max(token.position as usize + 1) > most {
                return Err(crate::mapping::invalid("too many words".into()));
            }
            if !token.is_synonym() {
                note_own(token.word);
            }
            let edge = (Some(token.word.to_owned()), if is_graph { token.positions as usize } else { 1 });
            match edges.get_mut(token.position as usize) {
                Some(others) => others.push(edge),
                None => {
                    edges.resize_with(token.position as usize, gap);
                    edges.push(vec![edge]);
                }
            }
            Ok(())
        };
        let analyzer = Analyzer { has_wide_synonyms: is_graph, ..self };
        let positions = analyzer.run(text, meter, &mut add).ok().filter(|&positions| positions as usize <= most)?;
        edges.resize_with(edges.len().max(positions as usize), gap);
        if is_graph && self.keeps_own_reading() {
            graph::restore_dropped_first_words(&mut edges);
        } else if is_graph && purpose == Purpose::Phrase {
            graph::replace_dropped_first_parts(&mut edges);
        }
        graph::stretches(edges, most, self.keeps_repeats, meter)
    }
}

/// A value that is looked for in a field, as its normalizer would have indexed it. Only keywords have one.
pub fn normalized<'a>(schema: &Schema, field: &Field, value: &'a str) -> Result<Cow<'a, str>, Error> {
    if let Some(address) = crate::address::keyword(field, value) {
        return address.map(Cow::Owned);
    }
    match Analyzer::of_keywords(schema, field).filter(|_| field.kind == epochal_model::FieldKind::Keyword) {
        Some(normalizer) => match normalizer.normalize(value, &CostMeter::new(MAX_SEARCH_COST)) {
            Ok(normalized) => Ok(normalized.into()),
            Err(_) => Err(crate::mapping::invalid(format!("a value for [{}] is too long to normalize", field.name))),
        },
        None => Ok(value.into()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;
    use serde_json::json;

    fn schema() -> Schema {
        let rules = ["sofa, couch", "tv, flat screen", "flat screen tv => television", "Chaise Longue => daybed"];
        let analyzers = parse_analyzers(
            &json!({
                "filter": {"furniture": {"type": "synonym_graph", "synonyms": rules}},
                "analyzer": {
                    "folding": {"tokenizer": "standard", "filter": ["lowercase", "asciifolding"]},
                    "asking": {"tokenizer": "standard", "filter": ["lowercase", "furniture", "stop", "porter_stem"]},
                },
            }),
            AnalysisRules::V8,
        );
        Schema { analyzers: analyzers.unwrap(), ..Schema::default() }
    }

    fn tokens(analyzer: &str, text: &str) -> String {
        let mut found = Vec::new();
        Analyzer::named(&schema(), analyzer).unwrap().tokens(text, |Token { word, position, span, .. }| {
            found.push(format!("{position}:{}>{word}", &text[span]));
        });
        found.join(" ")
    }

    #[test]
    fn english_drops_stop_words_and_endings() {
        assert_eq!(
            tokens("english", "The Joiner's chairs, and a table"),
            "1:Joiner's>joiner 2:chairs>chair 5:table>tabl"
        );
    }

    #[test]
    fn only_latin_letters_are_folded() {
        assert_eq!(
            tokens("folding", "Crème Straße Łódź Москва"),
            "0:Crème>creme 1:Straße>strasse 2:Łódź>lodz 3:Москва>москва"
        );
    }

    #[test]
    fn the_longest_rule_applies_and_later_filters_see_its_words() {
        let read = |text| {
            let stretches = Analyzer::named(&schema(), "asking").unwrap().stretches(text, 9).unwrap();
            let reading = |words: &Vec<Option<String>>| {
                words.iter().map(|word| word.as_deref().unwrap_or("_")).collect::<Vec<_>>().join("+")
            };
            stretches
                .iter()
                .map(|stretch| stretch.iter().map(reading).collect::<Vec<_>>().join("|"))
                .collect::<Vec<_>>()
        };
        assert_eq!(read("Sofa and chaise longue"), ["couch|sofa", "_", "dayb"]);
        assert_eq!(read("flat screen tv flat screen flat"), ["televis", "flat+screen|tv", "flat"]);
    }

    proptest! {
        #[test]
        fn the_standard_analyzer_has_the_words_of_the_quick_path(text in "[aÉ1İ𐐀 '.-]{0,30}|[aÉ𐐀]{120,300}|[aB]{250,520}") {
            let mut quick = Vec::new();
            let mut general = Vec::new();
            crate::words(&text, |word| quick.push(word.to_owned()));
            Analyzer::STANDARD.tokens(&text, |token| general.push(token.word.to_owned()));
            prop_assert_eq!(quick, general);
        }

        #[test]
        fn no_text_upsets_the_english_analyzer(text in "([aeybslé'𐐀]{0,4}(ing|ed|eed|ies|ion|ll|e|ation|s)? ){0,9}") {
            Analyzer::named(&Schema::default(), "english").unwrap().tokens(&text, |token| assert!(!token.word.is_empty()));
        }
    }
}
