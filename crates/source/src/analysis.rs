//! What one version of a document contributes to the index.

use crate::Analyzer;
use crate::document::{self, Buffers, Known, Visitor};
use crate::json::Cursor;
use crate::nested::NestedFindings;
use crate::structured::{self, Part};
use crate::terms::Terms;
use crate::value::coerce;
use crate::word_order::{Occurrence, WordOrder};
use crate::words::words_in;
use epochal_model::cost::{CostMeter, MAX_DOCUMENT_COST};
use epochal_model::{
    ColumnId, Error, ErrorKind, Extent, Field, FieldId, FieldKind, FieldOption, Head, Headed, Schema, Term, length,
};
use std::ops::Range;

/// Lucene's limit on a term.
const MAX_KEYWORD_BYTES: usize = 32_766;

/// Buffers that a larger source has stretched are given up, lest they stay large, and slow to clear, for ever.
const MAX_RETAINED_BYTES: usize = 64 * 1024;

/// What things cost, in the unit of [`epochal_model::cost`]. A term's includes all that is done for its posting.
const SCHEMA_FIELD_COST: usize = 3;
pub(crate) const VALUE_COST: usize = 40;
pub(crate) const VALUE_BYTE_COST: usize = 4;
/// For each date that is read by it.
pub(crate) const DATE_FORMAT_BYTE_COST: usize = 8;
pub(crate) const TERM_COST: usize = 100;
pub(crate) const LONG_TERM_BYTE_COST: usize = 16;
/// Beyond so many terms, a document's are mostly rare ones, each of which misses every cache on its way.
const COMMON_TERMS: usize = 1000;
const RARE_TERM_COST: usize = 200;

/// The terms and covered values of a source. Reading another reuses the buffers.
#[derive(Default)]
pub struct Analysis {
    buffers: Buffers,
    findings: Findings,
    /// Only if the schema has nested objects.
    nested: Option<Box<NestedFindings>>,
    source_bytes: usize,
}

/// One value in a column. See [`FieldId::column`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Covered<'a> {
    /// An encoded number, or a text's length.
    Number(i64),
    /// A keyword.
    Keyword(&'a [u8]),
}

impl Analysis {
    /// Replaces the contents with those of a source, if it is valid and fits the schema, and otherwise with nothing.
    pub fn read(&mut self, schema: &Schema, source: &[u8]) -> Result<(), Error> {
        self.read_metered(schema, source, &CostMeter::new(MAX_DOCUMENT_COST))
    }

    /// The same, charging for the work and for the terms that it finds.
    pub fn read_metered(&mut self, schema: &Schema, source: &[u8], meter: &CostMeter) -> Result<(), Error> {
        self.read_beside(schema, None, source, Known::default(), meter)
    }

    /// Reads a stored source again, exactly as it was read when the schema had this extent.
    ///
    /// If the `next` one is given, with its analysis, then fields that are written exactly alike in both may be left
    /// out, which [`kept`](Self::kept) then tells.
    pub fn read_again(
        &mut self,
        schema: &Schema,
        extent: Extent,
        source: &[u8],
        next: Option<(&[u8], &Analysis)>,
    ) -> Result<(), Error> {
        // The codes of features are summed for whole versions.
        let next = next.filter(|(_, analysis)| analysis.findings.codes.is_none());
        let known = next.map(|(source, analysis)| Known { source, spans: &analysis.buffers.spans });
        let meter = CostMeter::unlimited();
        self.read_beside(schema, Some(extent), source, known.unwrap_or_default(), &meter)?;
        // One member of a field may have been passed over, and another not.
        if self.buffers.has_final_dots && self.buffers.passed.contains(&true) {
            return self.read_again(schema, extent, source, None);
        }
        Ok(())
    }

    /// Gives it the terms of the cells that a field's vectors are in, which no source tells, and the codes for those postings. The
    /// field's column gets their numbers.
    pub fn add_cells<'c>(&mut self, field: FieldId, each: impl Iterator<Item = (epochal_model::Cell, &'c [u8])>) {
        let Findings { terms, vector_codes, keywords, cells, .. } = &mut self.findings;
        let first = vector_codes.len();
        for (cell, code) in each {
            vector_codes.push((
                terms.count(field, &cell.name()),
                field,
                cell,
                keywords.len()..keywords.len() + code.len(),
            ));
            keywords.extend_from_slice(code);
        }
        vector_codes[first..].sort_unstable_by_key(|it| it.2.number());
        let column = cells.partition_point(|it| it.0 < field)..cells.partition_point(|it| it.0 <= field);
        // The lanes of a cell share its number.
        let by_number = vector_codes[first..].chunk_by(|a, b| a.2.number() == b.2.number());
        cells.splice(column, by_number.map(|lanes| (field, Cell::Number(lanes[0].2.number().into()))));
        // Their gaps are alike, but the next version's vector may be in another cell.
        self.buffers.passed[usize::from(field.0)] = false;
    }

    /// Those codes, each after the place of its cell among the [terms](Self::terms), and the term.
    #[inline]
    pub fn vector_codes(&self) -> impl Iterator<Item = (usize, Term, &[u8])> {
        let Findings { vector_codes, keywords, .. } = &self.findings;
        vector_codes
            .iter()
            .map(|(place, field, cell, code)| (*place, Term::cell(*field, *cell), &keywords[code.clone()]))
    }

    /// Whether a field was left out, because the next source has the same values.
    #[inline]
    pub fn kept(&self, field: FieldId) -> bool {
        self.buffers.passed.get(usize::from(field.0)) == Some(&true)
    }

    fn read_beside(
        &mut self,
        schema: &Schema,
        accepted: Option<Extent>,
        source: &[u8],
        known: Known<'_>,
        meter: &CostMeter,
    ) -> Result<(), Error> {
        meter.charge(SCHEMA_FIELD_COST * schema.fields.len())?;
        if self.source_bytes > MAX_RETAINED_BYTES {
            *self = Analysis::default();
        }
        self.source_bytes = source.len();

        let findings = &mut self.findings;
        findings.clear();
        findings.lengths.resize(schema.fields.len(), None);
        let mut finder = Finder { schema, findings, meter, charged: 0 };
        let outcome = Cursor::at_object(source).and_then(|start| {
            document::walk_with(schema, accepted, start, known, &mut self.buffers, meter, &mut finder)
        });
        let outcome = outcome.and_then(|()| {
            self.findings.finish(schema);
            self.read_nested(schema, accepted, source, meter)
        });
        outcome.inspect_err(|_| *self = Analysis::default())
    }

    /// A second walk, so that indexes without nested objects pay nothing for them.
    #[inline]
    fn read_nested(
        &mut self,
        schema: &Schema,
        accepted: Option<Extent>,
        source: &[u8],
        meter: &CostMeter,
    ) -> Result<(), Error> {
        if schema.nested.is_empty() {
            self.nested = None;
            return Ok(());
        }
        let nested = self.nested.get_or_insert_default();
        nested.read(schema, accepted, source, meter)?;
        // BM25 goes by the lengths of the objects, and not by those of all of them together.
        nested.lengths.iter().for_each(|(id, _)| self.findings.lengths[usize::from(id.0)] = None);
        Ok(())
    }

    /// The nested objects one by one, as [`Objects`](crate::Objects) reads them. It is empty if there are none.
    #[inline]
    pub fn nested_record(&self) -> &[u8] {
        self.nested.as_ref().map_or(&[], |nested| &nested.record)
    }

    /// The terms that nested objects have, each with the number of those; and the terms of features, each with its code.
    #[inline]
    pub fn nested_terms(&self) -> impl Iterator<Item = (&[u8], u32)> {
        let counted = self.nested.iter().map(|nested| &nested.terms).chain(self.findings.codes.as_deref());
        counted.flat_map(Terms::iter).map(|(_, term, objects)| (term, objects))
    }

    /// The distinct terms, as [`Term::as_bytes`](epochal_model::Term::as_bytes), each with its frequency, which is 1 for a keyword. They come in the
    /// order in which they were found.
    pub fn terms(&self) -> impl Iterator<Item = (&[u8], u32)> {
        self.fields_terms().map(|(_, term, frequency)| (term, frequency))
    }

    /// The same, with their heads.
    #[inline]
    pub fn headed_terms(&self) -> impl Iterator<Item = (Headed<'_>, u32)> {
        self.findings.terms.headed()
    }

    /// How many there are.
    pub fn term_count(&self) -> usize {
        self.findings.terms.len()
    }

    /// The terms, each after its field.
    pub fn fields_terms(&self) -> impl Iterator<Item = (FieldId, &[u8], u32)> {
        self.findings.terms.iter()
    }

    /// How many words its texts have, with their repeats. It is short of that if they are too many to have positions.
    #[inline]
    pub fn word_count(&self) -> usize {
        self.findings.order.len()
    }

    /// Where those are, unless they are too many, by field and then by position. Nested objects have theirs in their record.
    pub fn occurrences(&self) -> Option<Vec<Occurrence>> {
        self.findings.order.occurrences(|field| self.length(field).is_some())
    }

    /// The covered values, ascending by column and then by value. Only numbers repeat.
    pub fn covered(&self) -> impl Iterator<Item = (ColumnId, Covered<'_>)> {
        self.findings.cells.iter().map(|(id, cell)| (id.column(), cell.get(&self.findings.keywords)))
    }

    /// Those of one field.
    pub fn covered_in(&self, field: FieldId) -> impl ExactSizeIterator<Item = Covered<'_>> {
        let Findings { cells, keywords, .. } = &self.findings;
        let own = cells.partition_point(|it| it.0 < field)..cells.partition_point(|it| it.0 <= field);
        cells[own].iter().map(|(_, cell)| cell.get(keywords))
    }

    /// How much memory they all take.
    pub fn bytes_of_covered(&self) -> usize {
        size_of_val(&self.findings.cells[..]) + self.findings.keywords.len()
    }

    /// A field's number of words or of distinct keywords, unless it has no value, or is of nested objects.
    #[inline]
    pub fn length(&self, field: FieldId) -> Option<u32> {
        *self.findings.lengths.get(usize::from(field.0))?
    }

    /// The fields that have a term, each with its number of words or of distinct keywords. A field of nested objects
    /// comes once for each object.
    pub fn lengths(&self) -> impl Iterator<Item = (FieldId, u32)> {
        let lengths = (0..).map(FieldId).zip(&self.findings.lengths);
        let own = lengths.filter_map(|(id, length)| Some((id, length.filter(|&length| length > 0)?)));
        own.chain(self.nested.iter().flat_map(|nested| nested.lengths.iter().copied()))
    }
}

/// Adds what a walk comes upon to the findings, and charges for it.
struct Finder<'a> {
    schema: &'a Schema,
    findings: &'a mut Findings,
    meter: &'a CostMeter,
    /// What has been paid of the findings' cost.
    charged: usize,
}

impl Finder<'_> {
    #[inline(always)]
    fn charge(&mut self, value_bytes: usize) -> Result<(), Error> {
        let before = std::mem::replace(&mut self.charged, self.findings.cost());
        self.meter.charge(VALUE_COST + VALUE_BYTE_COST * value_bytes + self.charged - before)
    }
}

impl Visitor for Finder<'_> {
    #[inline(always)]
    fn value(&mut self, id: FieldId, field: &Field, text: &str) -> Result<(), Error> {
        self.findings.add(self.schema, id, field, text, self.meter)?;
        self.charge(text.len())
    }

    /// Most of a listing's terms are short keywords in an array. Here all that is the same for them is decided once.
    #[inline(never)]
    fn take_elements(&mut self, id: FieldId, field: &Field, array: &mut Cursor) -> Result<(), Error> {
        let (prefix, prefix_len) = Term::prefix(id);
        let keeps_short = field.ignore_above.is_none_or(|limit| limit as usize >= Head::BYTES);
        let is_plain = field.indexed && field.analyzer.is_none() && field.options.is_empty();
        if field.kind != FieldKind::Keyword || !is_plain || !keeps_short || prefix_len > 1 {
            return Ok(());
        }
        while let Some((literal, len)) = array.short_element(Head::BYTES - 1) {
            // The prefix takes the place of the opening quote.
            let head = Head::of_first(literal, 1 + len).beginning_with(prefix[0]);
            let Findings { terms, lengths, .. } = self.findings;
            let is_new = std::mem::replace(terms.frequency_of_short(id, head), 1) == 0;
            *lengths[usize::from(id.0)].get_or_insert(0) += u32::from(is_new);
            if field.doc_values {
                self.findings.add_cell(id, &literal[1..=len]);
            }
            self.charge(len)?;
        }
        Ok(())
    }
}

#[derive(Default)]
struct Findings {
    terms: Terms,
    order: WordOrder,
    /// By field, for indexed texts and keywords that have a value. An empty text is a value of length 0.
    lengths: Vec<Option<u32>>,
    cells: Vec<(FieldId, Cell)>,
    vector_codes: Vec<(usize, FieldId, epochal_model::Cell, Range<usize>)>,
    /// The bytes of those, and of the keywords in `cells`.
    keywords: Vec<u8>,
    lower_cased: String,
    /// By field, as far as the last that has an analyzer, how many words share the position of the one before.
    /// Lucene counts those in a field's mean length, but not in a document's own.
    overlaps: Vec<u32>,
    /// The terms of features, if there are any, each with its code for a frequency.
    codes: Option<Box<Terms>>,
}

/// A [`Covered`] that borrows nothing.
enum Cell {
    Number(i64),
    Keyword(Range<usize>),
}

impl Findings {
    fn clear(&mut self) {
        self.terms.clear();
        self.order.clear();
        self.lengths.clear();
        self.cells.clear();
        self.vector_codes.clear();
        self.keywords.clear();
        self.overlaps.clear();
        self.codes = None;
    }

    #[inline]
    fn cost(&self) -> usize {
        TERM_COST * self.terms.len()
            + RARE_TERM_COST * self.terms.len().saturating_sub(COMMON_TERMS)
            + LONG_TERM_BYTE_COST * self.terms.long_bytes()
    }

    #[inline(always)]
    fn add(&mut self, schema: &Schema, id: FieldId, field: &Field, text: &str, meter: &CostMeter) -> Result<(), Error> {
        match field.kind {
            FieldKind::Text if field.indexed && field.has(&FieldOption::CountsDistinctWords) => {
                self.add_distinct(id, Analyzer::of_documents(schema, field), text, meter)?
            }
            FieldKind::Text if field.indexed => match Analyzer::of_documents(schema, field) {
                analyzer if analyzer.is_standard() => self.add_words(id, text),
                analyzer => self.add_tokens(id, analyzer, text, meter)?,
            },
            FieldKind::Text => {}
            FieldKind::Keyword if is_ignored(field, text) => {}
            FieldKind::Keyword if field.analyzer.is_none() && field.options.is_empty() => {
                self.add_keyword(id, field, text)?
            }
            FieldKind::Keyword => self.add_normalized(schema, id, field, text, meter)?,
            FieldKind::Long if field.variety().is_some() => self.add_structured(schema, id, field, text, meter)?,
            kind => {
                if let Some(format) = field.date_format() {
                    meter.charge(DATE_FORMAT_BYTE_COST * format.len())?;
                }
                let number = coerce(field, text)?.filter(|_| field.indexed || field.doc_values);
                self.cells.extend(number.map(|number| (id, Cell::Number(number))));
                if kind == FieldKind::Boolean && field.indexed {
                    // BM25 needs to know how many documents have each value.
                    self.add_whole(id, if number == Some(1) { "true" } else { "false" });
                }
            }
        }
        Ok(())
    }

    #[inline(never)]
    fn add_normalized(
        &mut self,
        schema: &Schema,
        id: FieldId,
        field: &Field,
        keyword: &str,
        meter: &CostMeter,
    ) -> Result<(), Error> {
        let normalized = Analyzer::of_keywords(schema, field).map(|it| it.normalize(keyword, meter));
        let normalized = normalized.or_else(|| crate::address::keyword(field, keyword)).transpose()?;
        self.add_keyword(id, field, normalized.as_deref().unwrap_or(keyword))
    }

    #[inline(never)]
    fn add_structured(
        &mut self,
        schema: &Schema,
        id: FieldId,
        field: &Field,
        json: &str,
        meter: &CostMeter,
    ) -> Result<(), Error> {
        let paid = self.cost();
        structured::read(schema, field, json, meter, &mut |part| {
            match part {
                Part::Term(term) => check_length(term).map(|()| *self.terms.frequency(id, term) = 1)?,
                Part::Repeat => {}
                Part::Number(number) => self.cells.push((id, Cell::Number(number))),
                Part::Code(name, code) => {
                    meter.charge(3 * TERM_COST)?;
                    if std::mem::replace(self.codes.get_or_insert_default().frequency(id, name), code.into()) > 0 {
                        return Err(ErrorKind::BadDocument.because("a feature has one value at most"));
                    }
                }
            }
            let unpaid = self.cost() - paid;
            meter.charge(VALUE_COST + if unpaid as u64 > meter.left() { unpaid } else { 0 })
        })
    }

    #[inline(never)]
    fn add_tokens(&mut self, id: FieldId, analyzer: Analyzer, text: &str, meter: &CostMeter) -> Result<(), Error> {
        let paid = self.cost();
        let mut words = 0;
        let mut overlaps = 0;
        let mut last_position = None;
        analyzer.run(text, meter, &mut |token| {
            check_length(token.word)?;
            let term = self.terms.count(id, token.word);
            // Prefixes are twenty times as many as words, and hardly ever in a phrase. One that has them reads the source.
            if !analyzer.makes_prefixes() {
                self.order.add_word(term, token.position);
            }
            words += 1;
            overlaps += u32::from(last_position.replace(token.position) == Some(token.position));
            // Terms are charged for after each value, but one value may make more than can be held.
            let unpaid = self.cost() - paid;
            if unpaid as u64 > meter.left() { meter.charge(unpaid) } else { Ok(()) }
        })?;
        self.order.end_value(id);
        *self.lengths[usize::from(id.0)].get_or_insert(0) += words;
        self.overlaps.resize(self.overlaps.len().max(usize::from(id.0) + 1), 0);
        self.overlaps[usize::from(id.0)] += overlaps;
        Ok(())
    }

    /// The same, but only words that the field has not had yet add to its length.
    #[inline(never)]
    fn add_distinct(&mut self, id: FieldId, analyzer: Analyzer, text: &str, meter: &CostMeter) -> Result<(), Error> {
        let place = usize::from(id.0);
        let (terms, length) = (self.terms.len(), self.lengths[place].unwrap_or(0));
        match analyzer.is_standard() {
            true => self.add_words(id, text),
            false => self.add_tokens(id, analyzer, text, meter)?,
        }
        self.lengths[place] = Some(length + (self.terms.len() - terms) as u32);
        self.overlaps.get_mut(place).into_iter().for_each(|overlaps| *overlaps = 0);
        Ok(())
    }

    #[inline]
    fn add_words(&mut self, id: FieldId, text: &str) {
        let mut words = 0;
        words_in(text, &mut self.lower_cased, |word| {
            self.order.add_word(self.terms.count(id, word), words);
            words += 1;
        });
        self.order.end_value(id);
        *self.lengths[usize::from(id.0)].get_or_insert(0) += words;
    }

    /// A value that is one term, however often it is given.
    #[inline(always)]
    fn add_whole(&mut self, id: FieldId, value: &str) {
        let frequency = self.terms.frequency(id, value);
        *self.lengths[usize::from(id.0)].get_or_insert(0) += u32::from(*frequency == 0);
        *frequency = 1;
    }

    #[inline(always)]
    fn add_keyword(&mut self, id: FieldId, field: &Field, keyword: &str) -> Result<(), Error> {
        check_length(keyword)?;
        if field.indexed {
            self.add_whole(id, keyword);
        }
        if field.doc_values {
            self.add_cell(id, keyword.as_bytes());
        }
        Ok(())
    }

    #[inline]
    fn add_cell(&mut self, id: FieldId, keyword: &[u8]) {
        let start = self.keywords.len();
        self.keywords.extend_from_slice(keyword);
        self.cells.push((id, Cell::Keyword(start..self.keywords.len())));
    }

    /// Adds the cells that stand for a whole field, and puts all in order.
    fn finish(&mut self, schema: &Schema) {
        for ((id, field), &length) in schema.iter().zip(&self.lengths) {
            match (field.kind, length) {
                (FieldKind::Text, Some(words)) => {
                    let overlaps = self.overlaps.get(usize::from(id.0)).unwrap_or(&0);
                    self.cells.push((id, Cell::Number(length::encode(words - overlaps).into())));
                }
                (FieldKind::Keyword, Some(_)) if !field.doc_values => self.cells.push((id, Cell::Number(0))),
                _ => {}
            }
        }
        let keywords = &self.keywords;
        let order = |a: &(FieldId, Cell), b: &(FieldId, Cell)| {
            a.0.cmp(&b.0).then_with(|| a.1.get(keywords).cmp(&b.1.get(keywords)))
        };
        self.cells.sort_unstable_by(order);
        // A number that is given twice counts twice in a sum.
        self.cells.dedup_by(|a, b| matches!(a.1, Cell::Keyword(_)) && order(a, b).is_eq());
    }
}

#[inline]
pub(crate) fn is_ignored(field: &Field, keyword: &str) -> bool {
    // Java counts UTF-16 code units, of which there are never more than bytes.
    let exceeds = |limit: u32| keyword.len() > limit as usize && keyword.encode_utf16().count() > limit as usize;
    field.ignore_above.is_some_and(exceeds) || !(field.indexed || field.doc_values)
}

#[inline]
fn check_length(term: &str) -> Result<(), Error> {
    if term.len() > MAX_KEYWORD_BYTES { Err(immense(term)) } else { Ok(()) }
}

#[cold]
fn immense(term: &str) -> Error {
    ErrorKind::BadDocument.because(format!(
        "an immense term of {} bytes exceeds the limit of [{MAX_KEYWORD_BYTES}]: map the field as text that is cut \
             into words, or set [ignore_above]",
        term.len()
    ))
}

impl Cell {
    fn get<'a>(&self, keywords: &'a [u8]) -> Covered<'a> {
        match self {
            Cell::Number(number) => Covered::Number(*number),
            Cell::Keyword(span) => Covered::Keyword(&keywords[span.clone()]),
        }
    }
}
