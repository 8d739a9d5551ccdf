//! What filters do to one word.

use super::classes::is_in;
use super::{Token, folding, light, markets, pattern, porter, snowball};
use crate::words::lower_case_into;
use epochal_model::cost::CostMeter;
use epochal_model::{AnalysisRules, CharacterClass, Error, Stemmer, WordEdit, WordSet};
use unicode_normalization::char::{compose, decompose_compatible};

/// No language has a longer word, and some stemmers take time that is quadratic in the length.
const MAX_STEMMED_BYTES: usize = 1020;
const SNOWBALL_BYTE_COST: usize = 30;
const LIGHT_BYTE_COST: usize = 12;
/// Trying some fifty endings on a word.
const LISTED_ENDINGS_COST: usize = 400;
/// Folding can make a word four times as long.
const FOLDED_BYTE_COST: usize = 8;

/// The word as edited, which may be in the buffer, unless it is dropped.
pub(super) fn apply<'a>(
    rules: AnalysisRules,
    edit: &'a WordEdit,
    mut token: Token<'a>,
    buffer: &'a mut String,
    meter: &CostMeter,
) -> Result<Option<Token<'a>>, Error> {
    let word = token.word;
    buffer.clear();
    token.word = match edit {
        WordEdit::Lowercase if word.is_ascii() => {
            buffer.push_str(word);
            buffer.make_ascii_lowercase();
            buffer
        }
        WordEdit::Lowercase => {
            lower_case_into(word, buffer);
            buffer
        }
        WordEdit::Uppercase => {
            // Java never makes two characters of one.
            let single = |it: char| Some(it.to_uppercase()).filter(|upper| upper.len() == 1)?.next();
            buffer.extend(word.chars().map(|it| single(it).unwrap_or(it)));
            buffer
        }
        WordEdit::ProtectMatches(anchored) => {
            token.is_protected |=
                pattern::Regex::of(rules, anchored).matches(word, meter).next().transpose()?.is_some();
            word
        }
        WordEdit::KeepOnly(words) => return Ok(contains(words, word, buffer).then_some(token)),
        WordEdit::CutAtApostrophe => word.split(['\'', '’']).next().unwrap_or(word),
        WordEdit::FoldDigits if word.is_ascii() => word,
        WordEdit::FoldDigits => {
            meter.charge(SNOWBALL_BYTE_COST * word.len())?;
            buffer.extend(word.chars().map(markets::plain_digit));
            buffer
        }
        WordEdit::Fold(spelling) => {
            meter.charge(SNOWBALL_BYTE_COST * word.len())?;
            markets::fold(*spelling, word, buffer);
            buffer
        }
        WordEdit::Keep => word,
        WordEdit::FoldToAscii | WordEdit::FoldWidth if word.is_ascii() => word,
        WordEdit::FoldToAscii => {
            meter.charge(FOLDED_BYTE_COST * word.len())?;
            for character in word.chars() {
                buffer.push_str(folding::folded(character).unwrap_or(character.encode_utf8(&mut [0; 4])));
            }
            buffer
        }
        WordEdit::FoldWidth => fold_width(word, buffer),
        WordEdit::FoldGerman => fold_german(word, buffer),
        WordEdit::Possessive => {
            word.strip_suffix(['s', 'S']).and_then(|rest| rest.strip_suffix(['\'', '’', '＇'])).unwrap_or(word)
        }
        WordEdit::Elide(articles) => {
            let parts = word.split_once(['\'', '’']).filter(|(article, _)| contains(articles, article, buffer));
            parts.map_or(word, |(_, rest)| rest)
        }
        WordEdit::Stop(words) => return Ok((!contains(words, word, buffer)).then_some(token)),
        WordEdit::Length(min, max) => return Ok((*min..=*max).contains(&word.encode_utf16().count()).then_some(token)),
        WordEdit::Truncate(_) if token.is_protected => word,
        WordEdit::Truncate(length) => word.char_indices().nth(*length).map_or(word, |(end, _)| &word[..end]),
        WordEdit::Trim => word.trim_matches(|character| is_in(CharacterClass::Whitespace, character)),
        WordEdit::Reverse => {
            buffer.extend(word.chars().rev());
            buffer
        }
        WordEdit::Replace(replacement) => {
            let mut copied = 0;
            pattern::replacements(rules, replacement, word, meter, |old, new| {
                buffer.extend([&word[std::mem::replace(&mut copied, old.end)..old.start], new]);
                Ok(())
            })?;
            buffer.push_str(&word[copied..]);
            buffer
        }
        WordEdit::Protect(words) => {
            token.is_protected |= contains(words, word, buffer);
            word
        }
        WordEdit::OverrideStems(_) | WordEdit::Stem(_) if token.is_protected || word.len() > MAX_STEMMED_BYTES => word,
        WordEdit::OverrideStems(stems) => {
            let stem = stems.get(word);
            token.is_protected = stem.is_some();
            meter.charge(stem.map_or(0, String::len))?;
            stem.map_or(word, String::as_str)
        }
        WordEdit::Stem(stemmer) => {
            stem(stemmer, word, buffer, meter)?;
            buffer
        }
    };
    Ok(Some(token))
}

fn stem(stemmer: &Stemmer, word: &str, out: &mut String, meter: &CostMeter) -> Result<(), Error> {
    let light: fn(&mut String) = match stemmer {
        Stemmer::Porter => {
            out.push_str(word);
            porter::stem(out);
            return Ok(());
        }
        Stemmer::Snowball(language) => {
            meter.charge(SNOWBALL_BYTE_COST * (word.len() + 1))?;
            out.push_str(&snowball::stem(language, word));
            return Ok(());
        }
        Stemmer::Greek => {
            meter.charge(SNOWBALL_BYTE_COST * (word.len() + 1))?;
            out.push_str(&snowball::greek_stem(word));
            return Ok(());
        }
        Stemmer::Czech => meter.charge(LISTED_ENDINGS_COST).map(|()| markets::czech)?,
        Stemmer::Arabic => markets::arabic,
        Stemmer::Brazilian => meter.charge(4 * LISTED_ENDINGS_COST).map(|()| markets::brazilian)?,
        Stemmer::MinimalEnglish => light::english,
        Stemmer::LightFrench => light::french,
        Stemmer::LightGerman => light::german,
        Stemmer::LightItalian => light::italian,
        Stemmer::LightPortuguese => light::portuguese,
        Stemmer::LightSpanish => light::spanish,
    };
    out.push_str(word);
    light(out);
    meter.charge(LIGHT_BYTE_COST * (word.len() + 1))
}

fn contains(set: &WordSet, word: &str, buffer: &mut String) -> bool {
    if !set.ignores_case {
        return set.words.contains(word);
    }
    lower_case_into(word, buffer);
    set.words.contains(buffer)
}

fn fold_width<'a>(word: &str, out: &'a mut String) -> &'a str {
    for character in word.chars() {
        if !matches!(character, '\u{ff01}'..='\u{ff5e}' | '\u{ff65}'..='\u{ff9f}') {
            out.push(character);
            continue;
        }
        // A narrow mark of voicing is a character of its own, and a wide one is part of its syllable.
        decompose_compatible(character, |folded| {
            let voiced = out.chars().next_back().and_then(|syllable| compose(syllable, folded));
            if voiced.is_some() {
                out.pop();
            }
            out.push(voiced.unwrap_or(folded));
        });
    }
    out
}

/// `ä` and `ae` both become `a`, and so on. The `e` stays where its `u` follows a vowel or a `q`, as in `Feuer`.
fn fold_german<'a>(word: &str, out: &'a mut String) -> &'a str {
    let mut follows_vowel = false;
    let mut drops_e = false;
    for character in word.chars() {
        match character {
            'e' if drops_e => {}
            'ä' => out.push('a'),
            'ö' => out.push('o'),
            'ü' => out.push('u'),
            'ß' => out.push_str("ss"),
            _ => out.push(character),
        }
        drops_e = matches!(character, 'a' | 'o') || character == 'u' && !follows_vowel;
        follows_vowel = "aeiouyqäöü".contains(character);
    }
    out
}
