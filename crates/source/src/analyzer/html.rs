//! The `html_strip` character filter. What is not well-formed markup is text.

use epochal_model::Error;
use epochal_model::cost::CostMeter;
use std::collections::BTreeSet;
use std::ops::Range;

/// These may stand inside a word. Any other tag becomes a line break.
const INLINE_TAGS: [&str; 31] = [
    "a", "abbr", "acronym", "b", "basefont", "bdo", "big", "cite", "code", "dfn", "em", "font", "i", "img", "input",
    "kbd", "label", "q", "s", "samp", "select", "small", "span", "strike", "strong", "sub", "sup", "textarea", "tt",
    "u", "var",
];
const MAX_ENTITY_BYTES: usize = 12;
const MARKUP_COST: usize = 60;
const SCANNED_BYTE_COST: usize = 2;

/// Visits each piece of markup, with what takes its place.
pub(super) fn markup(
    kept_tags: &BTreeSet<String>,
    text: &str,
    meter: &CostMeter,
    mut each: impl FnMut(Range<usize>, &str) -> Result<(), Error>,
) -> Result<(), Error> {
    let mut at = 0;
    while let Some(distance) = text[at..].find(['<', '&']) {
        at += distance;
        meter.charge(MARKUP_COST + SCANNED_BYTE_COST * distance)?;
        let rest = &text[at..];
        let found = match rest.starts_with('&') {
            true => entity(rest),
            false => element(kept_tags, rest, meter)?.map(|(length, new)| (length, new.to_owned())),
        };
        if let Some((length, new)) = &found {
            each(at..at + length, new)?;
        }
        at += found.map_or(1, |(length, _)| length);
    }
    Ok(())
}

/// The length of the entity that a text starts with, and what it stands for.
fn entity(text: &str) -> Option<(usize, String)> {
    let semicolon = text.bytes().take(MAX_ENTITY_BYTES).position(|byte| byte == b';')?;
    let entity = Some(&text[..=semicolon]).filter(|entity| !entity[1..].contains('&'))?;
    let decoded = if entity == "&nbsp;" { " ".into() } else { html_escape::decode_html_entities(entity) };
    (decoded != entity).then(|| (entity.len(), decoded.into_owned()))
}

/// The same for what starts with `<`. A comment, a script or a style that is never closed runs to the end.
fn element<'a>(
    kept_tags: &BTreeSet<String>,
    text: &'a str,
    meter: &CostMeter,
) -> Result<Option<(usize, &'a str)>, Error> {
    let end_of = |closing: &str, from: usize| {
        let mut windows = text.as_bytes()[from..].windows(closing.len());
        let distance = windows.position(|window| window.eq_ignore_ascii_case(closing.as_bytes()));
        let end = distance.map_or(text.len(), |distance| from + distance + closing.len());
        meter.charge(SCANNED_BYTE_COST * (end - from)).map(|()| end)
    };
    if text.starts_with("<!--") {
        return Ok(Some((end_of("-->", "<!--".len())?, "")));
    }
    if text.starts_with("<![CDATA[") {
        let end = end_of("]]>", "<![CDATA[".len())?;
        let inside = &text["<![CDATA[".len()..end];
        return Ok(Some((end, inside.strip_suffix("]]>").unwrap_or(inside))));
    }
    if text.starts_with("<!") || text.starts_with("<?") {
        return Ok(Some((end_of(">", 0)?, "")));
    }

    let is_closing = text.starts_with("</");
    let named = &text[1 + usize::from(is_closing)..];
    if !named.starts_with(|first: char| first.is_ascii_alphabetic()) {
        return Ok(None);
    }
    let (end, scanned) = end_of_tag(text);
    meter.charge(SCANNED_BYTE_COST * scanned)?;
    let Some(end) = end else { return Ok(None) };
    let name = named.split(|it: char| it.is_ascii_whitespace() || it == '/' || it == '>').next().unwrap_or_default();
    Ok(match name.to_ascii_lowercase().as_str() {
        name if kept_tags.contains(name) => Some((end, &text[..end])),
        name @ ("script" | "style") if !is_closing => Some((end_of(">", end_of(&format!("</{name}"), end)?)?, "\n")),
        name if INLINE_TAGS.contains(&name) => Some((end, "")),
        _ => Some((end, "\n")),
    })
}

/// Where a tag ends, if it does before another begins, and how many bytes it took to tell.
fn end_of_tag(text: &str) -> (Option<usize>, usize) {
    let mut quote = None;
    let mut follows_equals = false;
    for (at, byte) in text.bytes().enumerate().skip(1) {
        match (quote, byte) {
            (Some(open), _) if byte == open => quote = None,
            (Some(_), _) => {}
            (None, b'"' | b'\'') if follows_equals => quote = Some(byte),
            (None, b'>') => return (Some(at + 1), at),
            (None, b'<') => return (None, at),
            (None, _) => {}
        }
        follows_equals = byte == b'=' || follows_equals && byte.is_ascii_whitespace();
    }
    (None, text.len())
}
