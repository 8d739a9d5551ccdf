//! `simple_query_string`, the syntax for search boxes. No text is malformed: what makes no sense is passed over.

use super::fields::Fields;
use super::strings::{Settings, Syntax, check_depth};
use super::wanted::{Manner, lengths_for};
use super::{Compiler, require_optional};
use crate::failure::{Failure, Result};
use crate::json::{self, Object};
use epochal_model::{Bool, Query};

/// The characters that each flag makes special. `≈` stands for the `~` that follows a phrase.
const FLAGS: &[(&str, &str)] = &[
    ("ALL", "+|-*\"()\\ \t\n\r~≈"),
    ("NONE", ""),
    ("AND", "+"),
    ("OR", "|"),
    ("NOT", "-"),
    ("PREFIX", "*"),
    ("PHRASE", "\""),
    ("PRECEDENCE", "()"),
    ("ESCAPE", "\\"),
    ("WHITESPACE", " \t\n\r"),
    ("FUZZY", "~"),
    ("NEAR", "≈"),
    ("SLOP", "≈"),
];

impl Compiler<'_> {
    pub(super) fn simple_query_string(&mut self, options: &mut Object) -> Result<Query> {
        let names = options.read("fields", json::strings)?.unwrap_or_default();
        let fields = Fields { others: 1.0, ..self.fields(&names, options)? };
        let settings = Settings::parse(Manner::Words, options)?;
        let flags = options.read("flags", json::string)?.map_or("ALL".into(), names_of_flags);
        let mut special = String::new();
        for flag in flags.split('|').filter(|flag| !flag.is_empty()) {
            if special.len() > FLAGS.len() * FLAGS[0].1.len() {
                return Err(Failure::illegal("[flags] repeats itself"));
            }
            special += json::choice("flags", flag.into(), FLAGS)?;
        }
        if String::from_iter(&settings.text).trim() == "*" {
            return Ok(Query::All);
        }
        let (depth, meter) = (self.depth, self.meter);
        let mut parser = Parser { compiler: self, settings: &settings, fields, special };
        // Each bracket that is never closed is read to the end.
        let query = meter.in_turn(settings.text.len().pow(2), || parser.sequence(&settings.text, depth))??;
        settings.finish(query.map(|branch| branch.query))
    }
}

/// Java's clients send a number, in which each flag is a bit.
fn names_of_flags(flags: String) -> String {
    const BY_BIT: [&str; 10] =
        ["AND", "NOT", "OR", "PREFIX", "PHRASE", "PRECEDENCE", "ESCAPE", "WHITESPACE", "FUZZY", "NEAR"];
    let Ok(bits) = flags.parse::<i32>() else { return flags };
    Vec::from_iter(BY_BIT.into_iter().enumerate().filter_map(|(bit, name)| (bits >> bit & 1 == 1).then_some(name)))
        .join("|")
}

struct Parser<'a, 'b> {
    compiler: &'a mut Compiler<'b>,
    settings: &'a Settings,
    fields: Fields,
    special: String,
}

struct Branch {
    query: Query,
    /// How many levels of clauses it has.
    height: usize,
}

impl Parser<'_, '_> {
    /// There is no precedence: each operator joins all that is before it with what follows.
    fn sequence(&mut self, mut text: &[char], depth: usize) -> Result<Option<Branch>> {
        check_depth(depth)?;
        let mut branches: Vec<Branch> = Vec::new();
        // Whether the branches so far are all required, and whether the next is said to be.
        let mut needs_all = false;
        let mut operator = None;
        let mut is_negated = false;
        while let Some((&first, rest)) = text.split_first() {
            self.compiler.meter.check_time()?;
            let leaf = |query: Option<Query>| query.map(|query| Branch { query, height: 0 });
            let whole = std::mem::replace(&mut text, rest);
            let branch = match Some(first).filter(|&first| self.is_special(first)) {
                Some('-') => {
                    is_negated = !is_negated;
                    continue;
                }
                Some('+' | '|') => {
                    operator = operator.or((!branches.is_empty()).then_some(first == '+'));
                    None
                }
                Some(opening @ ('(' | '"')) => match self.enclosed(&mut text, opening) {
                    None => None,
                    Some([]) if opening == '(' || text.first() != Some(&'~') => {
                        operator = None;
                        None
                    }
                    Some(inside) if opening == '(' => self.sequence(inside, depth + 1)?,
                    Some(inside) => leaf(self.phrase(inside, &mut text)?),
                },
                Some(')' | ' ' | '\t' | '\n' | '\r') => None,
                _ => {
                    text = whole;
                    leaf(self.word(&mut text)?)
                }
            };
            let was_negated = std::mem::take(&mut is_negated);
            let Some(mut branch) = branch else { continue };
            if was_negated {
                let not = Bool { should: vec![Query::All], must_not: vec![branch.query], ..Bool::default() };
                branch = Branch { query: require_optional(not, None)?, height: branch.height + 1 };
            }
            let next_needs_all = operator.take().unwrap_or(self.settings.wanted.needs_all);
            if next_needs_all != needs_all {
                branches = Vec::from_iter(join(branches, needs_all, depth)?);
            }
            needs_all = next_needs_all;
            branches.push(branch);
        }
        join(branches, needs_all, depth)
    }

    fn is_special(&self, letter: char) -> bool {
        letter.is_ascii() && self.special.contains(letter)
    }

    fn ends_a_word(&self, letter: char) -> bool {
        "\"|+() \t\n\r".contains(letter) && self.is_special(letter)
    }

    /// Takes what comes before the closing bracket or quote, if there is one.
    fn enclosed<'t>(&self, text: &mut &'t [char], opening: char) -> Option<&'t [char]> {
        let mut open = 1;
        let mut letters = text.iter().enumerate();
        while let Some((at, &letter)) = letters.next() {
            match (opening, letter) {
                (_, '\\') if self.is_special(letter) => _ = letters.next(),
                ('(', '(') => open += 1,
                ('(', ')') | ('"', '"') => open -= 1,
                _ => {}
            }
            if open == 0 {
                let inside = &text[..at];
                *text = &text[at + 1..];
                return Some(inside);
            }
        }
        None
    }

    fn phrase(&mut self, inside: &[char], rest: &mut &[char]) -> Result<Option<Query>> {
        let slop = if self.special.contains('≈') && rest.first() == Some(&'~') { self.distance(rest) } else { 0 };
        let mut letters = inside.iter();
        let next = || {
            letters.next().and_then(|it| if *it == '\\' && self.is_special(*it) { letters.next() } else { Some(it) })
        };
        let text = String::from_iter(std::iter::from_fn(next));
        self.compiler.quoted(self.settings, &Fields { others: 0.0, ..self.fields.clone() }, &text, slop)
    }

    /// Takes a `~` and the number after it.
    fn distance(&self, text: &mut &[char]) -> u32 {
        let digits = String::from_iter(text[1..].iter().take_while(|&&letter| !self.ends_a_word(letter)));
        *text = &text[1 + digits.chars().count()..];
        if digits.is_empty() { 2 } else { digits.parse().unwrap_or(0) }
    }

    fn word(&mut self, text: &mut &[char]) -> Result<Option<Query>> {
        let mut word = String::new();
        let mut is_unfinished = false;
        while let Some(&letter) = text.first().filter(|&&letter| !self.ends_a_word(letter)) {
            let is_special = self.is_special(letter);
            if letter == '~' && is_special && !word.is_empty() {
                match self.distance(text) {
                    0 => return self.compiler.plain_words(self.settings, &self.fields, &word),
                    edits => {
                        return self
                            .compiler
                            .misspelled(self.settings, &self.fields, &word, lengths_for(edits))
                            .map(Some);
                    }
                }
            }
            is_unfinished = letter == '*' && is_special && !word.is_empty();
            *text = &text[1..];
            word.extend(if letter == '\\' && is_special { text.split_off_first() } else { Some(&letter) });
        }
        match word.strip_suffix('*') {
            _ if word.is_empty() => Ok(None),
            Some(prefix) if is_unfinished => {
                self.compiler.unfinished(self.settings, Syntax::Simple, &self.fields, prefix)
            }
            _ => self.compiler.plain_words(self.settings, &self.fields, &word),
        }
    }
}

fn join(mut branches: Vec<Branch>, needs_all: bool, depth: usize) -> Result<Option<Branch>> {
    if branches.len() < 2 {
        return Ok(branches.pop());
    }
    let height = 1 + branches.iter().map(|branch| branch.height).max().unwrap_or(0);
    check_depth(depth + height)?;
    let queries = branches.into_iter().map(|branch| branch.query).collect();
    let clauses =
        if needs_all { Bool { must: queries, ..Bool::default() } } else { Bool { should: queries, ..Bool::default() } };
    Ok(Some(Branch { query: require_optional(clauses, None)?, height }))
}
