//! The types of analyzer other than `custom`. Each is also an analyzer of that name, with no options.

use super::filters::{FRENCH_ARTICLES, language, snowball_stemmer, stemmer, stop_words};
use super::{Options, Reader};
use crate::analyzer::BUILT_IN_RULES;
use crate::excerpt;
use epochal_model::{Error, Pipeline, Spelling, Tokenizer, WordEdit, WordFilter};
use serde_json::{Map, Value as Json};
use std::sync::OnceLock;

#[rustfmt::skip]
const NAMES: [&str; 28] = [
    "keyword", "whitespace", "simple", "stop", "pattern", "snowball", "cjk", "english", "danish", "dutch", "finnish",
    "french", "german", "hungarian", "italian", "norwegian", "portuguese", "russian", "spanish", "swedish",
    "arabic", "brazilian", "catalan", "czech", "greek", "lithuanian", "romanian", "turkish",
];

const CJK_STOP_WORDS: &str = "a and are as at be but by for if in into is it no not of on or s such t that the their then \
                              there these they this to was will with www";
const ITALIAN_ARTICLES: &str = "c l all dall dell nell sull coll pell gl agl dagl degl negl sugl un m t s v d";
const DUTCH_STEMS: [(&str, &str); 4] =
    [("fiets", "fiets"), ("bromfiets", "bromfiets"), ("ei", "eier"), ("kind", "kinder")];

pub fn built_in(name: &str) -> Option<&'static Pipeline> {
    static PIPELINES: [OnceLock<Pipeline>; NAMES.len()] = [const { OnceLock::new() }; _];
    let place = NAMES.iter().position(|other| *other == name)?;
    let make = || {
        Reader::new(&Json::Null, BUILT_IN_RULES)
            .of_type(name, &Options::new(name, &Map::new()))
            .expect("it needs no options")
    };
    Some(PIPELINES[place].get_or_init(make))
}

impl Reader<'_> {
    pub(super) fn of_type(&mut self, kind: &str, options: &Options) -> Result<Pipeline, Error> {
        let mut pipeline = match kind {
            "simple" | "stop" => self.tokenizer_of_type("letter", options)?,
            "standard" | "keyword" | "whitespace" | "pattern" => self.tokenizer_of_type(kind, options)?,
            _ => NAMES.contains(&kind).then(|| self.with_tokenizer(Tokenizer::Standard)),
        }
        .ok_or_else(|| options.bad(&format!("has the type [{}], which is not supported", excerpt(kind))))?;

        let edits = match kind {
            "keyword" | "whitespace" => Vec::new(),
            "simple" => vec![WordEdit::Lowercase],
            "stop" => [WordEdit::Lowercase].into_iter().chain(self.stop(options, "_english_")?).collect(),
            "standard" => [WordEdit::Lowercase].into_iter().chain(self.stop(options, "_none_")?).collect(),
            "pattern" => {
                let lowercase = options.flag("lowercase", true)?.then_some(WordEdit::Lowercase);
                lowercase.into_iter().chain(self.stop(options, "_none_")?).collect()
            }
            "cjk" => {
                pipeline.filters = [WordEdit::FoldWidth, WordEdit::Lowercase].map(WordFilter::Edit).into();
                pipeline.filters.push(WordFilter::CjkBigrams { keeps_singles: false });
                self.stop(options, CJK_STOP_WORDS)?.into_iter().collect()
            }
            "snowball" => self.snowball(options)?,
            language => self.for_language(language, options)?,
        };
        pipeline.filters.extend(edits.into_iter().map(WordFilter::Edit));
        Ok(pipeline)
    }

    fn snowball(&mut self, options: &Options) -> Result<Vec<WordEdit>, Error> {
        let language = language(options)?;
        let has_stop_words = matches!(language.as_str(), "english" | "dutch" | "german" | "french");
        let mut edits =
            Vec::from_iter(matches!(language.as_str(), "english" | "porter").then_some(WordEdit::Possessive));
        edits.push(WordEdit::Lowercase);
        edits.extend(self.stop(options, &format!("_{}_", if has_stop_words { &language } else { "none" }))?);
        edits.push(WordEdit::Stem(snowball_stemmer(&language)?));
        Ok(edits)
    }

    fn for_language(&mut self, language: &str, options: &Options) -> Result<Vec<WordEdit>, Error> {
        let mut elide = |articles: &str| self.word_set(articles.split(' ').map(String::from).collect(), true);
        let mut edits = match language {
            "english" => vec![WordEdit::Possessive],
            "french" => vec![WordEdit::Elide(elide(FRENCH_ARTICLES)?)],
            "italian" => vec![WordEdit::Elide(elide(ITALIAN_ARTICLES)?)],
            "catalan" => vec![WordEdit::Elide(elide("d l m n s t")?)],
            "turkish" => vec![WordEdit::CutAtApostrophe],
            "arabic" => vec![WordEdit::FoldDigits],
            _ => Vec::new(),
        };
        edits.push(match language {
            "turkish" => WordEdit::Fold(Spelling::Turkish),
            "greek" => WordEdit::Fold(Spelling::Greek),
            _ => WordEdit::Lowercase,
        });
        edits.extend(self.stop(options, &format!("_{language}_"))?);
        edits.extend((language == "arabic").then_some(WordEdit::Fold(Spelling::Arabic)));
        edits.extend((language == "romanian").then_some(WordEdit::Fold(Spelling::Romanian)));
        if let Some(words) = options.strings("stem_exclusion")? {
            edits.push(WordEdit::Protect(self.word_set(words, false)?));
        }
        match language {
            "german" => edits.push(WordEdit::FoldGerman),
            "dutch" => {
                edits.push(WordEdit::OverrideStems(DUTCH_STEMS.map(|(word, stem)| (word.into(), stem.into())).into()))
            }
            _ => {}
        }
        let is_light = matches!(language, "french" | "german" | "italian" | "portuguese" | "spanish");
        edits.push(stemmer(&if is_light { format!("light_{language}") } else { language.into() })?);
        Ok(edits)
    }

    /// None if there are no stop words, so that a standard analyzer stays on its quick path.
    fn stop(&mut self, options: &Options, default: &str) -> Result<Option<WordEdit>, Error> {
        let set = self.word_set(stop_words(options, default)?, false)?;
        Ok((!set.words.is_empty()).then_some(WordEdit::Stop(set)))
    }
}
