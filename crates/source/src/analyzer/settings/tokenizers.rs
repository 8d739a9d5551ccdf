//! The definitions of tokenizers.

use super::char_filters::{checked_group, unescaped};
use super::{Options, Reader};
use crate::excerpt;
use epochal_model::{CharacterClass, Characters, Error, Grams, Pipeline, Tokenizer, WordEdit, WordFilter};

const MAX_GRAM: usize = 1024;
const MAX_TOKEN_LENGTH: usize = 255;

impl Reader<'_> {
    pub(super) fn tokenizer_of_type(&mut self, kind: &str, options: &Options) -> Result<Option<Pipeline>, Error> {
        let class = |class| Characters { classes: vec![class], ..Characters::default() };
        if matches!(kind, "standard" | "whitespace" | "char_group") {
            options.number("max_token_length", MAX_TOKEN_LENGTH, MAX_TOKEN_LENGTH..=MAX_TOKEN_LENGTH)?;
        }
        let tokenizer = match kind {
            "standard" => Tokenizer::Standard,
            "keyword" => {
                options.get("buffer_size");
                Tokenizer::Keyword
            }
            "whitespace" => Tokenizer::RunsBetween(class(CharacterClass::Whitespace)),
            "letter" | "lowercase" => Tokenizer::RunsOf(class(CharacterClass::Letter)),
            "char_group" => {
                Tokenizer::RunsBetween(self.characters(options, options.required_strings("tokenize_on_chars")?)?)
            }
            "ngram" | "edge_ngram" => {
                // OpenSearch takes this of a tokenizer, and pays no heed to it.
                options.get("side");
                let mut names = options.strings("token_chars")?.unwrap_or_default();
                let custom = options.text("custom_token_chars")?;
                if names.extract_if(.., |name| name == "custom").count() > 0 {
                    let custom = custom.ok_or_else(|| options.bad("needs [custom_token_chars]"))?;
                    names.extend(custom.chars().map(String::from));
                }
                let members = (!names.is_empty()).then(|| self.characters(options, names)).transpose()?;
                Tokenizer::Grams(grams(options, kind == "edge_ngram", 2)?, members)
            }
            "pattern" => {
                let (pattern, groups) = self.pattern(options, Some(r"\W+"))?;
                match options.text("group")?.as_deref() {
                    None | Some("-1") => Tokenizer::Split(pattern),
                    Some(_) => {
                        let group = options.number("group", 0, 0..=(groups.len() - 1).min(255))? as u8;
                        Tokenizer::Matches(pattern, checked_group(group, &groups, options)?)
                    }
                }
            }
            "path_hierarchy" => {
                options.allow("reverse", false)?;
                let delimiter = options.text("delimiter")?.map_or(Ok('/'), |text| text.parse());
                Tokenizer::Path(delimiter.map_err(|_| options.unfit("delimiter", "one character"))?)
            }
            _ => return Ok(None),
        };
        let mut pipeline = self.with_tokenizer(tokenizer);
        pipeline.filters.extend((kind == "lowercase").then_some(WordFilter::Edit(WordEdit::Lowercase)));
        Ok(Some(pipeline))
    }

    /// Each name is that of a class, or a character.
    fn characters(&mut self, options: &Options, names: Vec<String>) -> Result<Characters, Error> {
        self.keep(&names)?;
        let mut characters = Characters::default();
        for name in names {
            let class = match name.as_str() {
                "letter" => CharacterClass::Letter,
                "digit" => CharacterClass::Digit,
                "whitespace" => CharacterClass::Whitespace,
                "punctuation" => CharacterClass::Punctuation,
                "symbol" => CharacterClass::Symbol,
                _ => {
                    let character = name.parse::<char>().ok().or_else(|| unescaped(&name)?.parse().ok());
                    let problem = format!("has [{}], which is neither a character nor a class", excerpt(&name));
                    characters.others.insert(character.ok_or_else(|| options.bad(&problem))?);
                    continue;
                }
            };
            if !characters.classes.contains(&class) {
                characters.classes.push(class);
            }
        }
        Ok(characters)
    }
}

pub(super) fn grams(options: &Options, is_edge: bool, default_max: usize) -> Result<Grams, Error> {
    let min = options.number("min_gram", 1, 1..=MAX_GRAM)?;
    Ok(Grams { min, max: options.number("max_gram", default_max, min..=MAX_GRAM)?, is_edge })
}
