//! The definitions of character filters.

use super::{Options, Reader};
use crate::analyzer::pattern::Group;
use crate::excerpt;
use epochal_model::{AnalysisRules, CharFilter, Error, Replacement};
use std::collections::BTreeMap;

impl Reader<'_> {
    pub(super) fn char_filter_of_type(&mut self, kind: &str, options: &Options) -> Result<Option<CharFilter>, Error> {
        Ok(Some(match kind {
            "html_strip" => {
                let tags = options.strings("escaped_tags")?.unwrap_or_default();
                self.keep(&tags)?;
                CharFilter::StripHtml(tags.iter().map(|tag| tag.to_ascii_lowercase()).collect())
            }
            "mapping" => {
                let mut rules = BTreeMap::new();
                for rule in options.required_strings("mappings")?.iter().filter(|rule| !is_comment(rule)) {
                    let sides = rule.rsplit_once("=>").and_then(|(from, to)| unescaped(from).zip(unescaped(to)));
                    let Some((from, to)) = sides.filter(|(from, _)| !from.is_empty()) else {
                        return Err(
                            options.bad(&format!("has [{}], which is not two strings around [=>]", excerpt(rule)))
                        );
                    };
                    self.keep([&from, &to])?;
                    if rules.insert(from, to).is_some() {
                        return Err(options.bad(&format!("has [{}] and another rule for that string", excerpt(rule))));
                    }
                }
                CharFilter::Mapping(rules)
            }
            "pattern_replace" => CharFilter::Replace(self.replacement(options, true)?),
            _ => return Ok(None),
        }))
    }

    /// In Java's replacements `$1` and `${name}` are groups, and a backslash makes the next character plain.
    pub(super) fn replacement(&mut self, options: &Options, replaces_all: bool) -> Result<Replacement, Error> {
        let (pattern, groups) = self.pattern(options, None)?;
        let template = options.text("replacement")?.unwrap_or_default();
        let mut characters = template.chars().peekable();
        let mut pieces = Vec::new();
        let mut literal = String::new();
        while let Some(character) = characters.next() {
            match character {
                '\\' if characters.peek().is_none() && self.rules >= AnalysisRules::V8 => {
                    return Err(options.bad("has a [replacement] that ends in a backslash"));
                }
                '\\' => literal.extend(characters.next()),
                '$' if characters.next_if_eq(&'{').is_some() => {
                    let name = Some(String::from_iter(std::iter::from_fn(|| characters.next_if(|&it| it != '}'))));
                    let group = characters.next().and(groups.iter().position(|group| group.name == name));
                    let group = group.ok_or_else(|| options.bad("has a [${] without the name of a group"))?;
                    pieces.push((std::mem::take(&mut literal), Some(checked_group(group as u8, &groups, options)?)));
                }
                '$' => {
                    let mut group: Option<u8> = None;
                    while let Some(digit) = characters.peek().and_then(|next| next.to_digit(10))
                        && let Ok(longer) = u8::try_from(10 * u32::from(group.unwrap_or(0)) + digit)
                        && usize::from(longer) < groups.len()
                    {
                        group = Some(longer);
                        characters.next();
                    }
                    let group = group.ok_or_else(|| options.bad("has a [$] without the number of a group"))?;
                    pieces.push((std::mem::take(&mut literal), Some(checked_group(group, &groups, options)?)));
                }
                _ => literal.push(character),
            }
        }
        pieces.push((literal, None));
        self.keep(pieces.iter().map(|(literal, _)| literal))?;
        Ok(Replacement { pattern, pieces, replaces_all })
    }
}

/// Refuses a group whose text could be another in Java.
pub(super) fn checked_group(group: u8, groups: &[Group], options: &Options) -> Result<u8, Error> {
    match groups[usize::from(group)].may_be_stale {
        true => Err(options.bad(&format!(
            "uses group {group}, of a look-around, or of a loop whose rounds are of one length or may be empty, which is not supported"
        ))),
        false => Ok(group),
    }
}

fn is_comment(rule: &str) -> bool {
    rule.trim().is_empty() || rule.starts_with('#') && !rule.contains("=>")
}

/// One side of a rule, without the spaces around it, and with Java's escapes decoded.
pub(super) fn unescaped(text: &str) -> Option<String> {
    let mut units = Vec::new();
    let mut characters = text.trim_matches(|character| character <= ' ').chars();
    while let Some(character) = characters.next() {
        let plain = match (character == '\\').then(|| characters.next()) {
            None => character,
            Some(escaped) => match escaped? {
                'n' => '\n',
                't' => '\t',
                'r' => '\r',
                'b' => '\x08',
                'f' => '\x0c',
                'u' => {
                    let (digits, rest) = characters.as_str().split_at_checked(4)?;
                    units.push(u16::from_str_radix(digits, 16).ok()?);
                    characters = rest.chars();
                    continue;
                }
                other => other,
            },
        };
        units.extend_from_slice(plain.encode_utf16(&mut [0; 2]));
    }
    String::from_utf16(&units).ok()
}
