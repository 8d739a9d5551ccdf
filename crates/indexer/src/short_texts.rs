//! What the postings of a version get to know of the other words of its short texts.

use epochal_model::{FieldId, Index, Signature, WordWeights};
use epochal_source::Analysis;
use epochal_store::{ChangeWriter, Companions};

/// Each takes a pass over a version's terms. A posting that knows nothing costs a search only a probe.
const MAX_TEXTS: usize = 16;
/// A keyword field with more values is no category, and what its postings knew would be most of the index.
const MAX_GUESTS_OF_A_FIELD: u32 = 4;

/// Makes the signatures and companions of one version at a time, and gives them to its rows.
pub(crate) struct ShortTexts {
    /// By field, the text whose words its postings know.
    sources: Vec<Option<FieldId>>,
    weights: WordWeights,
    /// By their texts.
    signatures: Vec<(FieldId, Option<Signature>)>,
    /// Plain postings have none.
    companions: Option<Companions>,
    /// The bytes of companions that all versions' rows have been given.
    pub companion_bytes: usize,
}

/// A version's row in one group.
pub(crate) struct Row<'a> {
    pub writer: &'a mut ChangeWriter,
    /// The fields whose postings have been told of their texts.
    pub told: &'a mut Vec<FieldId>,
}

impl ShortTexts {
    pub fn new(index: &Index, has_companions: bool) -> ShortTexts {
        ShortTexts {
            sources: index.schema.signature_sources().collect(),
            weights: index.common_words.weights(),
            signatures: Vec::new(),
            companions: has_companions.then(Companions::default),
            companion_bytes: 0,
        }
    }

    /// The text whose words a field's postings know, if there is one.
    pub fn known_by(&self, field: FieldId) -> Option<FieldId> {
        self.sources[usize::from(field.0)]
    }

    /// Ends a version.
    pub fn clear(&mut self) {
        self.signatures.clear();
        self.companions.iter_mut().for_each(Companions::clear);
    }

    /// Tells a row's postings in a field of their text, unless they know it, it is too long, or the version has too many.
    pub fn tell(&mut self, text: FieldId, row: Row<'_>, field: FieldId, analysis: &Analysis) {
        let signature = match self.signatures.iter().find(|(id, _)| *id == text) {
            Some(&(_, signature)) => signature,
            None if self.signatures.len() < MAX_TEXTS => self.read(text, analysis),
            None => None,
        };
        let Some(signature) = signature.filter(|_| !row.told.contains(&field)) else { return };
        row.writer.signature(field, signature);
        let has_text = row.told.iter().any(|told| self.sources[usize::from(told.0)] == Some(text));
        if let Some(companions) = self.companions.as_ref().filter(|_| !has_text)
            && let Some(text) = companions.texts().find(|it| it.field() == text)
        {
            self.companion_bytes += row.writer.companions(text);
        }
        row.told.push(field);
    }

    fn read(&mut self, text: FieldId, analysis: &Analysis) -> Option<Signature> {
        let words = analysis.fields_terms().filter(|&(field, ..)| field == text);
        let signature = Signature::of_text(words.map(|(_, term, frequency)| (term, frequency)), &self.weights);
        self.signatures.push((text, signature));
        if let Some(companions) = self.companions.as_mut().filter(|_| signature.is_some()) {
            let belongs = |field: FieldId| {
                self.sources[usize::from(field.0)] == Some(text)
                    && (field == text || analysis.length(field).is_some_and(|values| values <= MAX_GUESTS_OF_A_FIELD))
            };
            let terms = analysis.fields_terms().filter(|&(field, ..)| belongs(field));
            companions
                .add(text, terms.map(|(field, term, frequency)| (term, if field == text { frequency } else { 0 })));
        }
        signature
    }
}
