//! How [`AnalysisRules::V7`](epochal_model::AnalysisRules::V7) reads a pattern: as the `regex` crate does, but for some classes.

use super::case_cost::chars_to_fold;
use crate::excerpt;

const POSIX_CLASSES: &str = "Lower Upper Alpha Digit Alnum Punct Graph Print Blank Cntrl XDigit Space";

/// Gives the pattern in the syntax of that crate, or else the rest of a sentence that says what is wrong with it.
/// What it takes to ignore case is taken from `foldable_chars`, which all patterns of one definition share.
pub fn translate(java: &str, flags: &str, foldable_chars: &mut usize) -> Result<String, String> {
    let mut pattern = String::new();
    let mut has_unicode_classes = false;
    for flag in flags.split('|').filter(|flag| !flag.is_empty()) {
        match flag.to_ascii_uppercase().as_str() {
            "CASE_INSENSITIVE" => pattern.push_str("(?i)"),
            "MULTILINE" => pattern.push_str("(?m)"),
            "DOTALL" => pattern.push_str("(?s)"),
            "COMMENTS" => pattern.push_str("(?x)"),
            "UNICODE_CASE" => {}
            "UNICODE_CHARACTER_CLASS" | "UNICODE_CHAR_CLASS" => has_unicode_classes = true,
            _ => return Err(format!("has the flag [{}], which is not supported", excerpt(flag))),
        }
    }
    pattern.push_str(&if has_unicode_classes { java.into() } else { with_ascii_classes(java) });
    *foldable_chars = foldable_chars
        .checked_sub(chars_to_fold(&pattern))
        .ok_or("brings too many wide classes of characters to the patterns that ignore case")?;
    if let Err(error) = regex_syntax::parse(&pattern) {
        let error = error.to_string();
        return Err(format!("is not supported; {}", error.lines().last().unwrap_or_default()));
    }
    Ok(pattern)
}

/// In Java these classes hold only ASCII, and a backslash before `<` or `>` means just that character.
fn with_ascii_classes(java: &str) -> String {
    let mut pattern = String::new();
    let mut rest = java;
    while let Some((before, after)) = rest.split_once('\\') {
        pattern.push_str(before);
        let name = after.strip_prefix("p{").and_then(|it| it.split_once('}')).map(|(name, _)| name);
        let is_posix = |name: &&str| POSIX_CLASSES.split(' ').any(|it| it == *name);
        if let Some(name) = name.filter(is_posix) {
            pattern.push_str(&format!("[[:{}:]]", name.to_ascii_lowercase()));
            rest = &after["p{}".len() + name.len()..];
            continue;
        }
        let escaped = &after[..after.chars().next().map_or(0, char::len_utf8)];
        match escaped {
            "d" => pattern.push_str("[0-9]"),
            "D" => pattern.push_str("[^0-9]"),
            "w" => pattern.push_str("[[:word:]]"),
            "W" => pattern.push_str("[[:^word:]]"),
            "s" => pattern.push_str("[[:space:]]"),
            "S" => pattern.push_str("[[:^space:]]"),
            "b" => pattern.push_str(r"(?-u:\b)"),
            "<" | ">" => pattern.push_str(escaped),
            _ => pattern.extend(["\\", escaped]),
        }
        rest = &after[escaped.len()..];
    }
    pattern + rest
}
