//! The types of field that are stored as one of the [`FieldKind`](crate::FieldKind)s, and the options of a whole mapping.
use crate::{Field, FieldOption, SourceFilter};
use epochal_compat::Since;
use serde::{Deserialize, Serialize};
use std::ops::RangeInclusive;
use xxhash_rust::xxh3::xxh3_64;

/// A type of OpenSearch's that differs from its field's kind in how values are read, or in what may be asked of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Variety {
    /// A keyword in Base64, which cannot be searched.
    Binary,
    /// A keyword by another name.
    Wildcard,
    /// A text in which every word scores 1.
    MatchOnlyText,
    /// A float that is rounded to half precision.
    HalfFloat,
    /// A keyword that is an IP address, in its usual spelling.
    Ip,
    /// The multi-field of an address that has it as 32 hexadecimal digits, for ranges.
    IpOrder,
    /// A long that holds one [`feature`], whose name is empty.
    RankFeature,
    /// A long that holds a [`feature`] for each member of an object.
    RankFeatures,
    /// A text that has a multi-field for the shingles of each size up to this.
    SearchAsYouType(u8),
    /// One of those multi-fields.
    Shingles(u8),
    /// A long that holds the weights of some suggestions. Its terms are all their prefixes, and their contexts.
    Completion,
    /// The multi-field of a `search_as_you_type` that has the prefixes of its longest shingles, which have so many words.
    /// Gaps fill up those at the end of a text. From cluster version 10.
    Prefixes(u8),
    /// A long that is 0 where a document has a vector. Its one term is the vector's [cell](crate::Cell). From cluster version 10.
    Vector,
    /// The multi-field of a text with `index_prefixes`, which has the first characters of each word, from so many to so
    /// many. It only makes searches of the text quicker, and no client can name it. From cluster version 10.
    WordPrefixes(u8, u8),
}

impl Variety {
    /// The most characters in one of the [`Variety::Prefixes`], unless it is a whole shingle.
    pub const MAX_PREFIX_CHARS: usize = 20;

    /// Whether a field of [`Variety::Prefixes`] can answer for a prefix. OpenSearch counts its length as Java does.
    pub fn is_indexed_prefix(prefix: &str) -> bool {
        (1..=Variety::MAX_PREFIX_CHARS).contains(&prefix.encode_utf16().count())
    }

    /// Whether a value is read as one piece of JSON, and makes both terms and numbers. Only a query or a suggester of
    /// its own can use those.
    pub fn is_structured(self) -> bool {
        matches!(self, Variety::RankFeature | Variety::RankFeatures | Variety::Completion | Variety::Vector)
    }

    /// Whether it comes with its parent, and is in no mapping that a client sees.
    pub fn is_generated(self) -> bool {
        matches!(self, Variety::IpOrder | Variety::Shingles(_) | Variety::Prefixes(_) | Variety::WordPrefixes(..))
    }
}

impl Field {
    /// See [`Variety`].
    #[inline]
    pub fn variety(&self) -> Option<Variety> {
        self.options.iter().find_map(|option| match *option {
            FieldOption::Variety(variety) => Some(variety),
            _ => None,
        })
    }

    /// Whether it holds [`Variety::Prefixes`].
    pub fn is_of_prefixes(&self) -> bool {
        matches!(self.variety(), Some(Variety::Prefixes(_)))
    }

    /// Whether it holds [`Variety::WordPrefixes`].
    #[inline]
    pub fn is_of_word_prefixes(&self) -> bool {
        matches!(self.variety(), Some(Variety::WordPrefixes(..)))
    }

    /// Whether it holds prefixes of either kind. No row has their positions.
    pub fn is_of_any_prefixes(&self) -> bool {
        self.is_of_prefixes() || self.is_of_word_prefixes()
    }

    /// The name of the text whose [`Variety::WordPrefixes`] it holds.
    pub fn text_of_word_prefixes(&self) -> Option<&str> {
        self.name.strip_suffix("._index_prefix").filter(|_| self.is_of_word_prefixes())
    }

    /// The lengths that its `index_prefixes` names, if it has that option.
    pub fn index_prefixes(&self) -> Option<(u8, u8)> {
        self.options
            .iter()
            .find_map(|it| if let FieldOption::IndexPrefixes(min, max) = *it { Some((min, max)) } else { None })
    }

    /// The name of the `search_as_you_type` that it is, or that it comes with.
    pub fn search_box(&self) -> Option<&str> {
        match self.variety()? {
            Variety::SearchAsYouType(_) => Some(&self.name),
            Variety::Shingles(_) | Variety::Prefixes(_) => Some(self.name.rsplit_once('.')?.0),
            _ => None,
        }
    }

    /// Whether it has an option.
    #[inline]
    pub fn has(&self, option: &FieldOption) -> bool {
        self.options.contains(option)
    }

    /// Its options that bear only on searches, and so can change.
    pub fn search_options(&self) -> impl Iterator<Item = &FieldOption> {
        self.options.iter().filter(|option| option.is_for_searches())
    }

    /// Replaces those.
    pub fn set_search_options(&mut self, options: impl IntoIterator<Item = FieldOption>) {
        self.options.retain(|option| !option.is_for_searches());
        self.options.extend(options);
        self.options.sort_unstable();
    }

    /// The same field, with the `copy_to` of another.
    pub fn copying_as(&self, other: &Field) -> Field {
        let mut field = self.clone();
        field.options.retain(|option| !matches!(option, FieldOption::CopyTo(_)));
        field.options.extend(other.copy_targets().map(|target| FieldOption::CopyTo(target.into())));
        field.options.sort_unstable();
        field
    }

    /// Whether both make the same of any value, though they may be searched otherwise.
    pub fn is_indexed_as(&self, other: &Field) -> bool {
        let mut alike = self.clone();
        alike.set_search_options(other.search_options().cloned());
        alike.is_defined_as(other)
    }
}

impl crate::Schema {
    /// The fields of the `search_as_you_type` that a field is one of: that of its words, that of their pairs, and so on. It is
    /// empty for any other type.
    pub fn shingle_fields(&self, field: &Field) -> Vec<crate::FieldId> {
        let Some(name) = field.search_box() else { return Vec::new() };
        let of_size = |size| {
            self.find(&format!("{name}._{size}gram")).filter(|(_, it)| it.variety() == Some(Variety::Shingles(size)))
        };
        self.find(name).into_iter().chain((2..).map_while(of_size)).map(|(id, _)| id).collect()
    }

    /// The field of the [`Variety::Prefixes`] of the same, unless its index is too old to have one.
    pub fn prefix_field(&self, field: &Field) -> Option<crate::FieldId> {
        let (id, found) = self.find(&format!("{}._index_prefix", field.search_box()?))?;
        found.is_of_prefixes().then_some(id)
    }

    /// The field of a text's [`Variety::WordPrefixes`], with how many characters those have. Those are as the text was made,
    /// whatever its option has been changed to since.
    pub fn word_prefixes(&self, text: &Field) -> Option<(crate::FieldId, RangeInclusive<usize>)> {
        text.index_prefixes()?;
        let (id, found) = self.find(&format!("{}._index_prefix", text.name))?;
        let Variety::WordPrefixes(min, max) = found.variety()? else { return None };
        Some((id, min.into()..=max.into()))
    }
}

impl FieldOption {
    fn is_for_searches(&self) -> bool {
        matches!(
            self,
            FieldOption::SearchAnalyzer(_)
                | FieldOption::NoNorms
                | FieldOption::Similarity(_)
                | FieldOption::IndexPhrases
                | FieldOption::IndexPrefixes(..)
                | FieldOption::NoFrequencies
                | FieldOption::TermVector(_)
        )
    }
}

/// The parameters of a whole mapping that few have.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MappingOptions {
    /// What clients are shown of a source. All of it is kept even so, since its postings are removed by reading it.
    pub source: SourceFilter,
    /// `date_detection` is off.
    pub ignores_dates: bool,
    /// `numeric_detection` is on.
    pub detects_numbers: bool,
    /// The `dynamic_date_formats`, if they were given.
    pub date_formats: Option<Vec<String>>,
    /// Gets and writes must have a routing.
    pub requires_routing: Since<9, bool>,
}

/// A *feature* is a positive number with a name. Its field has the name as a term, and one number in its column: a hash
/// of the name, and below that the value's *code*, which keeps nine significant bits as Lucene's does. The codes of
/// each name are also summed, in its [`Term::objects_with`](crate::Term::objects_with).
pub mod feature {
    const CODE_BITS: u32 = 16;
    const DROPPED_BITS: u32 = 15;
    /// That of the greatest float.
    pub const MAX_CODE: u16 = (f32::MAX.to_bits() >> DROPPED_BITS) as u16;

    /// Of a positive value.
    pub fn code(value: f32) -> u16 {
        (value.to_bits() >> DROPPED_BITS) as u16
    }

    /// What a code stands for.
    pub fn value(code: u16) -> f32 {
        f32::from_bits(u32::from(code.min(MAX_CODE)) << DROPPED_BITS)
    }

    /// The number to which the codes of a name are added.
    pub fn base(name: &str) -> i64 {
        if name.is_empty() { 0 } else { (super::xxh3_64(name.as_bytes()) << CODE_BITS) as i64 }
    }

    /// The code in a column's number, if that is of the name with this base.
    pub fn code_in(number: i64, base: i64) -> Option<u16> {
        (number >> CODE_BITS == base >> CODE_BITS).then_some(number as u16)
    }
}
