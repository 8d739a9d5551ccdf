//! Indexes and their mappings.

use crate::{Analyzers, CommonWords, Epoch, Extent, GroupId, Grouping, Mark, Placement, Regrouping, Seq, Split, Term};
use crate::{MappingOptions, Variety};
use epochal_compat::{ClusterVersion, Since};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, sync::Arc};
use xxhash_rust::xxh3::xxh3_64;

/// An index's number. A name can be used again after a deletion; a number cannot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct IndexId(pub u32);

/// A named collection of documents.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Index {
    /// Its number.
    pub id: IndexId,
    /// Its name.
    pub name: String,
    /// How many shards its terms are spread over.
    pub shards: u32,
    /// The groups in which those shards are searched.
    pub groups: Grouping,
    /// Set while other groups are being filled to take their place.
    pub regrouping: Option<Regrouping>,
    /// Its mapping.
    pub schema: Schema,
    /// Its hot terms, in order.
    pub splits: Vec<Arc<Split>>,
    /// Those that set more bits of a signature.
    pub common_words: Arc<CommonWords>,
    /// Whether the cluster looks for hot terms to split.
    pub splits_hot_terms: bool,
    /// Whether a word has the same home shard in all of its texts. Every new index has this.
    pub keeps_words_together: Since<10, bool>,
}

/// How a new [`Index`] is to spread its terms.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sharding {
    /// See [`Index::shards`].
    pub shards: u32,
    /// See [`Index::splits_hot_terms`].
    pub splits_hot_terms: bool,
}

impl Default for Sharding {
    fn default() -> Sharding {
        Sharding { shards: 240, splits_hot_terms: true }
    }
}

impl Index {
    /// They travel with every epoch that writes to it.
    pub const MAX_SPLITS: usize = 256;
    /// The superseded placements of one term.
    const MAX_UNSETTLED: usize = 4;

    /// As an epoch carries it. Synonyms can be nearly all of it, and as a rule no document is indexed with them.
    /// Their definition stays, for a salvage.
    pub fn for_epoch(self: &Arc<Index>) -> Arc<Index> {
        let Index { schema, .. } = &**self;
        let Some(analyzers) = schema.analyzers.without_synonyms(|name| schema.indexes_with(name)) else {
            return self.clone();
        };
        let schema = Schema {
            fields: schema.fields.clone(),
            objects: schema.objects.clone(),
            nested: schema.nested.clone(),
            unknown_fields_in: schema.unknown_fields_in.clone(),
            analyzers,
            templates: schema.templates.clone(),
            growth: schema.growth.clone(),
            meta: schema.meta.clone(),
            settings: schema.settings.clone(),
            options: schema.options.clone(),
            ..*schema
        };
        let (name, splits, common_words) = (self.name.clone(), self.splits.clone(), self.common_words.clone());
        Arc::new(Index { name, schema, splits, common_words, ..**self })
    }

    /// The home shard of a term, given as [`Term::as_bytes`]. Its postings are there unless it is split.
    #[inline]
    pub fn shard_of(&self, term: &[u8]) -> u32 {
        Index::shard_among(self.shards, Index::hash_of(term, |field| self.places_by_word(field)))
    }

    /// Whether the terms of a field are placed by their words alone. Those of keywords are not, since many fields may have
    /// the same few, such as `true`, and no search wants them together.
    #[inline]
    pub fn places_by_word(&self, field: FieldId) -> bool {
        self.keeps_words_together.0
            && self.schema.fields.get(usize::from(field.0)).is_some_and(|field| field.kind == FieldKind::Text)
    }

    /// What a term's home shard goes by, given which fields are [placed by their words](Self::places_by_word).
    #[inline(always)]
    pub fn hash_of(term: &[u8], places_by_word: impl FnOnce(FieldId) -> bool) -> u64 {
        xxh3_64(Term::split(term).filter(|&(field, _)| places_by_word(field)).map_or(term, |(_, word)| word))
    }

    /// The home, among so many shards, of the terms that have a [hash](Self::hash_of).
    #[inline(always)]
    pub fn shard_among(shards: u32, hash: u64) -> u32 {
        (((hash >> 32) * u64::from(shards)) >> 32) as u32
    }

    /// The group that stores a shard. Indexes start at different groups, so that small ones do not pile up on one.
    #[inline]
    pub fn group_of_shard(&self, shard: u32) -> GroupId {
        GroupId(self.groups.first + self.place_of_shard(shard, self.groups.count))
    }

    /// Which of so many groups that would be.
    #[inline]
    pub fn place_of_shard(&self, shard: u32, groups: u16) -> u16 {
        (shard.wrapping_add(self.id.0) % u32::from(groups)) as u16
    }

    /// Where a term's postings are, unless all are on its home shard.
    pub fn split(&self, term: &Term) -> Option<&Arc<Split>> {
        self.splits.binary_search_by(|split| split.term.cmp(term)).ok().map(|place| &self.splits[place])
    }

    /// Whether a term can be given another placement now, if so many others are about to be split.
    pub fn can_place(&self, term: &Term, other_newcomers: usize) -> bool {
        match self.split(term) {
            Some(split) => split.unsettled() < Index::MAX_UNSETTLED,
            None => self.splits.len() + other_newcomers < Index::MAX_SPLITS,
        }
    }

    /// Changes where a term's postings are.
    pub fn edit_split(&mut self, term: &Term, edit: impl FnOnce(&mut Split)) {
        let mut split = self.split(term).map(|split| Split::clone(split)).unwrap_or_else(|| {
            let mut split = Split::whole(term.clone(), self.shard_of(term.as_bytes()));
            split.mark = self.free_mark().filter(|_| self.may_be_filter(term));
            split
        });
        edit(&mut split);
        self.splits.retain(|other| other.term != *term);
        if !split.is_whole() {
            self.splits.insert(self.splits.partition_point(|other| other.term < *term), Arc::new(split));
        }
    }

    /// Adds a placement. A term that was whole gets no mark for that.
    pub fn place_unmarked(&mut self, term: &Term, placement: Placement) {
        let mark = self.split(term).and_then(|split| split.mark);
        self.edit_split(term, |split| {
            split.mark = mark;
            split.place(placement);
        });
    }

    /// Whether a term is of a text, and not a keyword.
    pub fn is_word(&self, term: &[u8]) -> bool {
        let field = Term::field_of(term).and_then(|field| self.schema.fields.get(usize::from(field.0)));
        field.is_some_and(|field| field.kind == FieldKind::Text)
    }

    /// Takes note that searches often filter on a term, which so gets a mark from a seq on, if one is free.
    pub fn mark_filter(&mut self, term: &Term, from: Seq) {
        let free_mark = self.free_mark();
        let neighbour = (self.shard_of(term.as_bytes()) + 1) % self.shards;
        self.edit_split(term, |split| split.make_filter(from, free_mark, neighbour));
    }

    /// The split terms that have no mark, and that [`mark_filter`](Self::mark_filter) could give one now.
    pub fn unmarked_terms(&self) -> impl Iterator<Item = &Term> {
        let has_free_mark = self.free_mark().is_some();
        let unmarked = self.splits.iter().filter(move |split| has_free_mark && split.mark.is_none());
        unmarked.map(|split| &split.term).filter(|term| self.can_place(term, 0))
    }

    /// Whether a term, split or not, has no mark, and could be given one now.
    pub fn can_mark(&self, term: &Term) -> bool {
        self.split(term).is_none_or(|split| split.mark.is_none())
            && self.can_place(term, 0)
            && self.free_mark().is_some()
    }

    fn free_mark(&self) -> Option<Mark> {
        Mark::all().find(|&mark| self.splits.iter().all(|other| other.mark != Some(mark)))
    }

    /// A word that is often written is often searched for. A keyword is taken to be only while no filter is known.
    fn may_be_filter(&self, term: &Term) -> bool {
        self.is_word(term.as_bytes()) || self.splits.iter().all(|split| !split.is_filter)
    }

    /// The group of a term's home shard.
    pub fn group_of(&self, term: &Term) -> GroupId {
        self.group_of_shard(self.shard_of(term.as_bytes()))
    }
}

/// A field's place in its [`Schema`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FieldId(pub u16);

/// Names one of the values that a stored row has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ColumnId(pub u16);

impl ColumnId {
    /// In a group, the document's [`Slot`](crate::Slot).
    pub const SLOT: ColumnId = ColumnId(0);
    /// In a group, the [`Mark`]s of the version's split terms.
    pub const MARKS: ColumnId = ColumnId(u16::MAX);
    /// No row has a value in this one.
    pub const EMPTY: ColumnId = ColumnId(u16::MAX - 1);
    /// In a group, the seq that a reissued version goes on being known by: its `_seq_no`, or what a reissue by
    /// release 0.6 has made of that. Any other version is known by its own.
    pub const SEQ_NO: ColumnId = ColumnId(u16::MAX - 2);
}

impl FieldId {
    /// The column in which a group covers this field. It is empty if the document lacks the field, and otherwise holds:
    ///
    /// | Field | Values |
    /// | --- | --- |
    /// | text | one number: the length in words, in Lucene's one-byte code |
    /// | keyword with `doc_values` | the distinct strings, ascending |
    /// | keyword without | the number 0 |
    /// | `knn_vector` | the [number](crate::Cell::number) of its cell |
    /// | any other | the values as [`number`] encodes them, ascending |
    ///
    /// A field with neither `indexed` nor `doc_values` is not covered.
    pub fn column(self) -> ColumnId {
        // No schema has the last field, but a garbled request may name it.
        ColumnId(self.0.saturating_add(1))
    }
}

/// The fields of an index.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Schema {
    /// By [`FieldId`]. Objects are flattened.
    pub fields: Vec<Field>,
    /// The dotted paths of the objects, including those with no fields.
    pub objects: Vec<String>,
    /// Those of the objects that are [nested](crate::Nested), by [`NestedId`](crate::NestedId).
    pub nested: Vec<String>,
    /// What becomes of a field that is not listed.
    pub unknown_fields: UnknownFields,
    /// The objects that have their own say in that, for all that lies inside them.
    pub unknown_fields_in: BTreeMap<String, UnknownFields>,
    /// Those that the index defines.
    pub analyzers: Analyzers,
    /// The `dynamic_templates`, each as the JSON that defined it.
    pub templates: Vec<String>,
    /// The epochs in which fields, objects or their rules were added, ascending, each with what there was before.
    pub growth: Vec<(Epoch, Extent)>,
    /// The mapping's `_meta`, as JSON. It means something only to clients.
    pub meta: Option<String>,
    /// The index's settings that can change, by their dotted names.
    pub settings: BTreeMap<String, String>,
    /// The rest of its parameters.
    pub options: Since<8, Box<MappingOptions>>,
}

impl Schema {
    /// The setting for how long the version of a deleted document is remembered.
    pub const GC_DELETES: &str = "gc_deletes";
    /// The setting that has the `space_type` of the vectors whose fields do not say.
    pub const VECTOR_SPACE: &str = "knn.space_type";
    /// For so long, a deleted document's version is promised to carry on, whatever that setting is.
    pub const LEAST_LIFE_OF_DELETES: std::time::Duration = std::time::Duration::from_secs(10 * 60);

    /// For how long it is promised to in this index.
    pub fn life_of_deletes(&self) -> std::time::Duration {
        let setting = self.settings.get(Schema::GC_DELETES);
        let wanted = setting.and_then(|text| crate::read_duration(&text.trim().to_ascii_lowercase()));
        wanted.unwrap_or_default().max(Schema::LEAST_LIFE_OF_DELETES)
    }

    /// Finds a field by its dotted name.
    pub fn find(&self, name: &str) -> Option<(FieldId, &Field)> {
        self.iter().find(|(_, field)| field.name == name)
    }

    /// Whether the values of any field go through the analyzer or the normalizer of this name.
    pub fn indexes_with(&self, name: &str) -> bool {
        let default = |field: &Field| (field.kind == FieldKind::Text).then_some("default");
        self.fields.iter().any(|field| field.analyzer.as_deref().or(default(field)) == Some(name))
    }

    /// The field with this id.
    pub fn field(&self, id: FieldId) -> &Field {
        &self.fields[usize::from(id.0)]
    }

    /// What becomes of a field with this path, if it is not listed.
    pub fn rule_for_unknown(&self, path: &str) -> UnknownFields {
        let innermost = path.rmatch_indices('.').find_map(|(dot, _)| self.unknown_fields_in.get(&path[..dot]));
        *innermost.unwrap_or(&self.unknown_fields)
    }

    /// Patterns of `_source` that keep all from which a field gets its values: its own path, and those that are copied to it.
    ///
    /// An object's key may end in dots that are no part of its name, so a star follows each dot. They may thus keep more.
    pub fn paths_into(&self, field: &Field) -> Vec<String> {
        let copied = self.fields.iter().filter(|other| other.copy_targets().any(|target| target == field.path));
        [field].into_iter().chain(copied).map(|field| field.path.replace('.', ".*")).collect()
    }

    /// In how many of some fields one value can be, through multi-fields and copies. `is_meant` has an entry for each
    /// field.
    pub fn max_views_of_a_value(&self, is_meant: &[bool]) -> usize {
        let mut by_path: BTreeMap<&str, usize> = BTreeMap::new();
        for (field, _) in self.fields.iter().zip(is_meant).filter(|(_, is_meant)| **is_meant) {
            *by_path.entry(&field.path).or_default() += 1;
        }
        let views =
            |field: &Field| field.copy_targets().chain([&*field.path]).filter_map(|path| by_path.get(path)).sum();
        self.fields.iter().map(views).fold(1, usize::max)
    }

    /// The same, but nothing is read into any but some fields, which keep their ids.
    pub fn with_only(&self, is_kept: impl Fn(FieldId) -> bool) -> Schema {
        // A multi-field's name is no path in a document, so that its value is not even passed over once more.
        let field =
            |(id, field): (FieldId, &Field)| if is_kept(id) { field.clone() } else { Field::disabled(&field.name) };
        Schema { fields: self.iter().map(field).collect(), ..self.clone() }
    }

    /// The fields that make of a value what those of their names do in another schema.
    pub fn fields_shared_with(&self, other: &Schema) -> Vec<FieldId> {
        // The later rules differ only in a few synonyms, and a copy must not be refused for those.
        let has_first_rules = |it: &Schema| it.analyzers.rules() == Some(crate::AnalysisRules::V7);
        let analyzes_alike =
            self.analyzers.definition == other.analyzers.definition && has_first_rules(self) == has_first_rules(other);
        let is_shared = |field: &Field| {
            let is_analyzed = field.kind == FieldKind::Text || field.analyzer.is_some();
            let is_nested = |schema: &Schema| schema.nested_around(&field.path).is_some();
            other.find(&field.name).is_some_and(|(_, theirs)| theirs.is_defined_as(field))
                && (!is_analyzed || analyzes_alike)
                && is_nested(self) == is_nested(other)
        };
        self.iter().filter(|(_, field)| is_shared(field)).map(|(id, _)| id).collect()
    }

    /// Every field with its id.
    pub fn iter(&self) -> impl Iterator<Item = (FieldId, &Field)> {
        (0..).map(FieldId).zip(&self.fields)
    }
}

/// The mapping's `dynamic` setting.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum UnknownFields {
    /// It is added to the mapping, with a type that suits its first value.
    #[default]
    Add,
    /// The document is refused.
    Refuse,
    /// The field is kept in the source, and cannot be searched.
    Ignore,
    /// It is added if a template fits it, and otherwise the document is refused.
    TemplateOrRefuse,
    /// It is added if a template fits it, and otherwise ignored.
    TemplateOrIgnore,
}

/// One searchable view of a value in the documents.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Field {
    /// The dotted name that queries use.
    pub name: String,
    /// The dotted path of its value in a document. It differs from `name` for a multi-field such as `title.raw`.
    pub path: String,
    /// Its type.
    pub kind: FieldKind,
    /// Whether it can be searched. Text, keywords and booleans then have postings.
    pub indexed: bool,
    /// Whether it can be sorted and aggregated on. Never for text.
    pub doc_values: bool,
    /// Keywords with more characters than this are left out.
    pub ignore_above: Option<u32>,
    /// Whether `stored_fields` gives its values. They come from the source, so this costs no space.
    pub stored: bool,
    /// Whether it is a `flat_object`: a keyword whose values are all those inside an object, each after its key.
    pub flat: bool,
    /// The name of a text's analyzer, if it is not the index's default; or of a keyword's normalizer.
    pub analyzer: Option<String>,
    /// In ascending order, so that the same definition always compares equal.
    pub options: Vec<FieldOption>,
}

/// A parameter that few fields have.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum FieldOption {
    /// The name of the analyzer for searches of a text.
    SearchAnalyzer(String),
    /// The path of a field that gets this one's values too. It does not pass them on.
    CopyTo(String),
    /// Of a double that is a `scaled_float`, as [`number::from_f64`] encodes it. Values are rounded to whole multiples
    /// of its inverse.
    ScalingFactor(i64),
    /// The `format` of a date.
    DateFormat(String),
    /// Of an integer that is a `short` or a `byte`: how many bits its values must fit in.
    Bits(u8),
    /// The `null_value`: what is indexed for a null, as the text of a string, a number or a boolean.
    NullValue(String),
    /// It is an object with `"enabled": false`, which may hold anything, and of which nothing is indexed.
    Disabled,
    /// An empty string gets the `null_value` too. The coordinator gives this to numbers.
    EmptyIsNull,
    /// A disabled object may also be written as dotted keys, such as `raw.colour`.
    TakesDottedKeys,
    /// Its type, if its kind does not say it.
    Variety(Variety),
    /// A text's length does not count in its score.
    NoNorms,
    /// The name of its [`Similarity`](crate::Similarity).
    Similarity(String),
    /// A value that does not fit is left out, and its document is taken.
    IgnoreMalformed,
    /// A string is no number, and a fraction no whole number.
    NoCoercion,
    /// The lower a feature is, the better. It is kept as its inverse.
    NegativeImpact,
    /// So many characters of a completion count, if that is not 50.
    MaxInputLength(u32),
    /// The words of a completion run together.
    NoSeparators,
    /// A stop word leaves no gap in a completion.
    NoGaps,
    /// The name of a completion's context, and the path of the field that it is taken from, if there is one.
    Context(String, Option<String>),
    /// A version with this text gets [positions](crate::PositionCode), however short it is.
    IndexPhrases,
    /// A phrase's prefix of so many characters, at least and at most, stands for all of its words.
    IndexPrefixes(u8, u8),
    /// A word counts once in a text's score, however often it is there.
    NoFrequencies,
    /// A text's length is the number of its distinct words. The coordinator gives this to a field that is made with
    /// `NoFrequencies`. One that gets that later cannot have it, since its stored lengths must be taken back as they were added.
    CountsDistinctWords,
    /// The shingles of documents follow each reading, as those of searches do. Every new field gets this.
    FollowsReadings,
    /// A point may be an object with a `geohash`, and with `IgnoreMalformed` its coordinates wrap round the world. Likewise given.
    WrapsPoints,
    /// Of a [`Variety::Vector`].
    Vector(Since<10, crate::VectorOptions>),
    /// A date may have a year with a sign or with more digits, and an offset with seconds. The coordinator gives this to new
    /// fields from cluster version 11. An older one cannot have it, since `IgnoreMalformed` may have left such values out.
    TakesRareDates,
    /// The `term_vector` of a text, which has no effect. From cluster version 11.
    TermVector(String),
}

impl Field {
    /// A field with the defaults of its type.
    pub fn new(name: &str, kind: FieldKind) -> Field {
        Field {
            name: name.into(),
            path: name.into(),
            kind,
            indexed: true,
            doc_values: kind != FieldKind::Text,
            ignore_above: None,
            stored: false,
            flat: false,
            analyzer: None,
            options: Vec::new(),
        }
    }

    /// An object with `"enabled": false`.
    pub fn disabled(name: &str) -> Field {
        let options = vec![FieldOption::Disabled];
        Field { indexed: false, doc_values: false, options, ..Field::new(name, FieldKind::Keyword) }
    }

    /// The name of the analyzer for searches of a text, if that is another.
    pub fn search_analyzer(&self) -> Option<&str> {
        self.options.iter().find_map(|option| match option {
            FieldOption::SearchAnalyzer(name) => Some(name.as_str()),
            _ => None,
        })
    }

    /// See [`FieldOption::CopyTo`].
    #[inline]
    pub fn copy_targets(&self) -> impl Iterator<Item = &str> {
        self.options.iter().filter_map(|option| match option {
            FieldOption::CopyTo(path) => Some(path.as_str()),
            _ => None,
        })
    }

    /// See [`FieldOption::ScalingFactor`].
    #[inline]
    pub fn scaling_factor(&self) -> Option<f64> {
        self.options.iter().find_map(|option| match *option {
            FieldOption::ScalingFactor(factor) => Some(number::to_f64(factor)),
            _ => None,
        })
    }

    /// See [`FieldOption::Bits`].
    #[inline]
    pub fn bits(&self) -> Option<u8> {
        self.options.iter().find_map(|option| match *option {
            FieldOption::Bits(bits) => Some(bits),
            _ => None,
        })
    }

    /// See [`FieldOption::NullValue`].
    pub fn null_value(&self) -> Option<&str> {
        self.options.iter().find_map(|option| match option {
            FieldOption::NullValue(text) => Some(text.as_str()),
            _ => None,
        })
    }

    /// Adds those of the options that no client gives which apply to it, and change no posting of a document that it has taken.
    pub fn give_present_rules(&mut self) {
        use FieldKind::{Double, Float, Integer, Long, UnsignedLong};
        let is_number = matches!(self.kind, Integer | Long | UnsignedLong | Float | Double);
        if is_number && self.null_value().is_some() && !self.options.contains(&FieldOption::EmptyIsNull) {
            self.options.push(FieldOption::EmptyIsNull);
        }
        if self.is_disabled() && !self.options.contains(&FieldOption::TakesDottedKeys) {
            self.options.push(FieldOption::TakesDottedKeys);
        }
    }

    /// Adds all such options. No document may have been indexed with it yet.
    pub fn give_rules_of_new_field(&mut self, version: ClusterVersion) {
        self.give_present_rules();
        use FieldOption::{CountsDistinctWords, FollowsReadings, NoFrequencies, TakesRareDates, WrapsPoints};
        self.options
            .retain(|option| !matches!(option, CountsDistinctWords | FollowsReadings | WrapsPoints | TakesRareDates));
        self.options.extend(self.has(&NoFrequencies).then_some(CountsDistinctWords));
        self.options.extend(matches!(self.variety(), Some(Variety::Shingles(_))).then_some(FollowsReadings));
        self.options.extend((self.kind == FieldKind::GeoPoint).then_some(WrapsPoints));
        self.options.extend((self.kind == FieldKind::Date && version >= ClusterVersion::V11).then_some(TakesRareDates));
    }

    /// Leaves only the options that a client has given.
    pub fn forget_present_rules(&mut self) {
        use FieldOption::{
            CountsDistinctWords, EmptyIsNull, FollowsReadings, TakesDottedKeys, TakesRareDates, WrapsPoints,
        };
        self.options.retain(|it| {
            !matches!(
                it,
                EmptyIsNull | TakesDottedKeys | CountsDistinctWords | FollowsReadings | WrapsPoints | TakesRareDates
            )
        });
    }

    /// Whether a path leads into it, and is passed over. See [`FieldOption::TakesDottedKeys`].
    pub fn swallows(&self, path: &str) -> bool {
        self.options.contains(&FieldOption::TakesDottedKeys)
            && path.strip_prefix(&self.path).is_some_and(|rest| rest.starts_with('.'))
    }

    /// Whether a client has said the same of both.
    pub fn is_defined_as(&self, other: &Field) -> bool {
        let as_given = |field: &Field| {
            let mut field = field.clone();
            field.forget_present_rules();
            field
        };
        self == other || as_given(self) == as_given(other)
    }

    /// See [`FieldOption::Disabled`].
    #[inline]
    pub fn is_disabled(&self) -> bool {
        !self.indexed && self.options.contains(&FieldOption::Disabled)
    }

    /// That of a date, if it is not the default.
    #[inline]
    pub fn date_format(&self) -> Option<&str> {
        self.options.iter().find_map(|option| match option {
            FieldOption::DateFormat(format) => Some(format.as_str()),
            _ => None,
        })
    }
}

/// The type of a field, as in OpenSearch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FieldKind {
    /// Words, as its analyzer cuts them.
    Text,
    /// A string, taken whole.
    Keyword,
    /// 32 bits, signed.
    Integer,
    /// 64 bits, signed.
    Long,
    /// Single precision.
    Float,
    /// Double precision.
    Double,
    /// Milliseconds since 1970.
    Date,
    /// 0 or 1.
    Boolean,
    /// 64 bits, without a sign.
    UnsignedLong,
    /// A place, as [`GeoPoint::encode`](crate::GeoPoint::encode) makes a number of it.
    GeoPoint,
}

/// Every numeric kind is stored as an `i64` that sorts as the value does. Signed integers, dates and booleans are
/// themselves. A `float` is rounded to single precision, widened, and encoded as a `double` is.
pub mod number {
    /// Encodes a floating-point value.
    pub fn from_f64(value: f64) -> i64 {
        flip(value.to_bits() as i64)
    }

    /// Undoes [`from_f64`].
    pub fn to_f64(number: i64) -> f64 {
        f64::from_bits(flip(number) as u64)
    }

    /// The value that an encoded number of this kind stands for, to the nearest double.
    pub fn decode(kind: super::FieldKind, number: i64) -> f64 {
        match kind {
            super::FieldKind::Float | super::FieldKind::Double => to_f64(number),
            super::FieldKind::UnsignedLong => to_u64(number) as f64,
            _ => number as f64,
        }
    }

    /// Encodes an `unsigned_long`, by moving its range down by half.
    pub fn from_u64(value: u64) -> i64 {
        value as i64 ^ i64::MIN
    }

    /// Undoes [`from_u64`].
    pub fn to_u64(number: i64) -> u64 {
        (number ^ i64::MIN) as u64
    }

    /// Negative floats sort backwards as integers, unless all but their sign is inverted.
    fn flip(bits: i64) -> i64 {
        bits ^ ((bits >> 63) & i64::MAX)
    }

    #[test]
    fn floats_keep_their_order_and_their_value() {
        let values = [f64::MIN, -2.5, -1e-300, -0.0, 0.0, 1e-300, 1.0, f64::MAX];
        assert!(values.map(from_f64).is_sorted_by(|a, b| a < b));
        assert_eq!(values.map(from_f64).map(to_f64), values);
    }
}
