//! Cuts a script into tokens.

use crate::Fault;
use crate::heap::{Outcome, Value};

/// The longer come first.
const SYMBOLS: &str = ">>>= === !== >>> <<= >>= ==~ == != <= >= && || ++ -- += -= *= /= %= &= |= ^= << >> -> ?. ?: :: =~ \
                       { } [ ] ( ) . , ; ! ~ * / % + - < > & ^ | ? : =";

#[derive(Clone, Copy)]
pub enum Token<'a> {
    /// A name, a keyword or a symbol.
    Word(&'a str),
    Number(&'a str),
    /// What is between its quotes.
    Text(&'a str),
    End,
}

/// Each comes with its offset.
pub fn tokens(source: &str) -> Outcome<Vec<(u32, Token<'_>)>> {
    let (mut tokens, mut at, bytes) = (Vec::new(), 0, source.as_bytes());
    while let Some(&first) = bytes.get(at) {
        let rest = &source[at..];
        let fault = |reason: &str| Fault::new(reason).at(at as u32);
        let mut push = |token, len| {
            tokens.push((at as u32, token));
            len
        };
        let is_in_name = |it: char| it.is_ascii_alphanumeric() || it == '_';
        at += match first {
            b' ' | b'\t' | b'\r' | b'\n' => 1,
            _ if rest.starts_with("//") => rest.find('\n').unwrap_or(rest.len()),
            _ if rest.starts_with("/*") => rest[2..].find("*/").ok_or_else(|| fault("the comment has no end"))? + 4,
            b'\'' | b'"' => {
                let mut len = 1;
                loop {
                    len += match rest.as_bytes()[len..] {
                        [quote, ..] if quote == first => break,
                        [b'\\', next, ..] if next == first || next == b'\\' => 2,
                        [b'\\', ..] => return Err(fault("only the quote and the backslash can be escaped")),
                        [] => return Err(fault("the string has no end")),
                        _ => 1,
                    };
                }
                push(Token::Text(&rest[1..len]), len + 1)
            }
            b'0'..=b'9' => {
                let is_part = |place: usize| match rest.as_bytes()[place - 1..] {
                    [_, b'.', next, ..] => next.is_ascii_digit(),
                    [b'e' | b'E', b'+' | b'-', ..] => !rest.starts_with("0x"),
                    [_, next, ..] => next.is_ascii_alphanumeric(),
                    _ => false,
                };
                let len = (1..rest.len()).find(|&place| !is_part(place)).unwrap_or(rest.len());
                push(Token::Number(&rest[..len]), len)
            }
            _ if is_in_name(first.into()) => {
                let len = rest.find(|it| !is_in_name(it)).unwrap_or(rest.len());
                push(Token::Word(&rest[..len]), len)
            }
            _ => {
                let symbol = SYMBOLS.split(' ').find(|symbol| rest.starts_with(symbol));
                let symbol = symbol.ok_or_else(|| fault("unexpected character"))?;
                push(Token::Word(symbol), symbol.len())
            }
        };
    }
    tokens.push((source.len() as u32, Token::End));
    Ok(tokens)
}

/// The sign is part of it, since the lowest `int` has no opposite.
pub fn number(sign: &str, text: &str) -> Option<Value> {
    let text = text.to_ascii_lowercase();
    let (radix, digits) = match text.as_bytes() {
        [b'0', b'x', ..] => (16, &text[2..]),
        _ if text.ends_with('f') => {
            let float: f32 = format!("{sign}{}", &text[..text.len() - 1]).parse().ok()?;
            return float.is_finite().then_some(Value::Float(float));
        }
        _ if text.contains(['.', 'e', 'd']) => {
            let double: f64 = format!("{sign}{}", text.strip_suffix('d').unwrap_or(&text)).parse().ok()?;
            return double.is_finite().then_some(Value::double(double));
        }
        [b'0', b'0'..=b'9', ..] => (8, &text[1..]),
        _ => (10, &text[..]),
    };
    match digits.strip_suffix('l') {
        Some(digits) => i64::from_str_radix(&format!("{sign}{digits}"), radix).ok().map(Value::Long),
        None => i32::from_str_radix(&format!("{sign}{digits}"), radix).ok().map(Value::Int),
    }
}
