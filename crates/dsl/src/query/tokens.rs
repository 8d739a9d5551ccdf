//! Cuts a `query_string` into the tokens of Lucene's syntax.

use crate::failure::{Failure, Result};
use epochal_compat::ClusterVersion;

#[derive(Clone, Debug, PartialEq)]
pub enum Token {
    And,
    Or,
    /// `NOT`, `!` or `-`
    Not,
    Plus,
    Open,
    Close,
    Colon,
    /// With its backslashes, which tell a `*` that is a wildcard from one that is not.
    Word(String),
    Quoted(String),
    /// What follows a `~`.
    Distance(String),
    /// What follows a `^`.
    Boost(String),
    /// Each end that is not `*`, and whether it is included.
    Range([Option<(String, bool)>; 2]),
}

pub fn malformed(why: &str) -> Failure {
    Failure::against_mapping(format!("Failed to parse the [query_string]: {why}"))
}

pub fn cut(mut text: &[char], version: ClusterVersion) -> Result<Vec<Token>> {
    // In Lucene, others such as a no-break space are part of a word.
    let is_space = |letter: char| match version >= ClusterVersion::V11 {
        true => " \t\n\r\u{3000}".contains(letter),
        false => letter.is_whitespace(),
    };
    let ends_a_word = |letter| is_space(letter) || "!():^[]\"{}~/".contains(letter);
    let ends_a_distance = |letter| ends_a_word(letter) || version >= ClusterVersion::V11 && "*?".contains(letter);
    let mut tokens = Vec::new();
    while let Some((&first, rest)) = text.split_first() {
        let whole = std::mem::replace(&mut text, rest);
        tokens.push(match first {
            _ if is_space(first) => continue,
            '+' | '-' | '!' if rest.first().is_some_and(|&next| is_space(next)) => Token::Word(first.into()),
            '+' => Token::Plus,
            '-' | '!' => Token::Not,
            '(' => Token::Open,
            ')' => Token::Close,
            ':' => Token::Colon,
            '~' => Token::Distance(take_until(&mut text, ends_a_distance)?),
            '^' => Token::Boost(take_until(&mut text, |letter| !letter.is_ascii_digit() && letter != '.')?),
            '"' => Token::Quoted(quoted(&mut text)?),
            '[' | '{' => range(&mut text, first == '[')?,
            '/' => return Err(malformed("regular expressions are not supported; write a plain [/] as [\\/]")),
            ']' | '}' => return Err(malformed("a range ends that never began")),
            _ => {
                text = whole;
                let word = take_until(&mut text, ends_a_word)?;
                match word.as_str() {
                    "AND" | "&&" => Token::And,
                    "OR" | "||" => Token::Or,
                    "NOT" => Token::Not,
                    _ => Token::Word(word),
                }
            }
        });
    }
    Ok(tokens)
}

/// `\uXXXX` is a unit of UTF-16, so it may take two to make a letter.
pub fn unescaped(text: &str) -> String {
    let mut units = Vec::new();
    let mut letters = text.chars();
    while let Some(letter) = letters.next() {
        match if letter == '\\' { letters.next() } else { Some(letter) } {
            Some('u') if letter == '\\' => {
                units.extend(u16::from_str_radix(&String::from_iter(letters.by_ref().take(4)), 16));
            }
            Some(plain) => units.extend_from_slice(plain.encode_utf16(&mut [0; 2])),
            None => {}
        }
    }
    String::from_utf16_lossy(&units)
}

fn take_until(text: &mut &[char], ends: impl Fn(char) -> bool) -> Result<String> {
    let mut taken = String::new();
    while let Some(&letter) = text.first().filter(|&&letter| !ends(letter)) {
        if let ['\\', 'u', rest @ ..] = text
            && !rest.get(..4).is_some_and(|digits| digits.iter().all(char::is_ascii_hexdigit))
        {
            return Err(malformed("[\\u] needs four hexadecimal digits"));
        }
        let some = text.split_off(..1 + usize::from(letter == '\\'));
        taken.extend(some.ok_or_else(|| malformed("it ends in a backslash"))?);
    }
    Ok(taken)
}

fn quoted(text: &mut &[char]) -> Result<String> {
    let inside = take_until(text, |letter| letter == '"')?;
    text.split_off_first().map(|_| unescaped(&inside)).ok_or_else(|| malformed("a quote is never closed"))
}

fn range(text: &mut &[char], includes_low: bool) -> Result<Token> {
    let mut parts = Vec::new();
    let includes_high = loop {
        match text.first().ok_or_else(|| malformed("a range is never closed"))? {
            ']' | '}' => break text.split_off_first() == Some(&']'),
            ' ' => *text = &text[1..],
            '"' => {
                *text = &text[1..];
                parts.push(Some(quoted(text)?));
            }
            _ => {
                let part = take_until(text, |letter| " ]}".contains(letter))?;
                parts.push((part != "*").then(|| unescaped(&part)));
            }
        }
    };
    match <[_; 3]>::try_from(parts) {
        Ok([low, Some(to), high]) if to == "TO" => {
            Ok(Token::Range([low.map(|low| (low, includes_low)), high.map(|high| (high, includes_high))]))
        }
        _ => Err(malformed("a range must be like [1 TO 5]")),
    }
}
