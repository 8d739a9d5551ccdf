//! `query_string`: Lucene's syntax, with fields, ranges, `AND` and `OR`.

use super::fields::Fields;
use super::patterns::{allow_constant_rewrite, symbols};
use super::strings::{Settings, Syntax, check_depth};
use super::tokens::{self, Token, malformed, unescaped};
use super::wanted::{AUTO, lengths, lengths_for};
use super::{Compiler, boost, require_optional, with_boost};
use crate::failure::{Failure, Result};
use crate::json::{self, Object};
use epochal_model::{Bool, Query, Symbol};

impl Compiler<'_> {
    pub(super) fn query_string(&mut self, options: &mut Object) -> Result<Query> {
        let mut names = options.read("fields", json::strings)?.unwrap_or_default();
        let takes_comparisons = names.is_empty();
        if let Some(name) = options.read("default_field", json::string)? {
            if !names.is_empty() {
                return Err(Failure::malformed("[query_string] takes only one of [fields] and [default_field]"));
            }
            names.push(name);
        }
        let (manner, fields) = self.fields_of_type(&names, options)?;
        let mut settings = Settings::parse(manner, options)?;
        settings.fuzziness.lengths = options.read("fuzziness", lengths)?.unwrap_or(AUTO);
        if options.read("escape", json::flag)? == Some(true) {
            let escape = |&letter: &char| letter.is_ascii_punctuation().then_some('\\').into_iter().chain([letter]);
            settings.text = settings.text.iter().flat_map(escape).collect();
        }
        let slop = options.read("phrase_slop", json::count)?.unwrap_or(0).try_into().unwrap_or(u32::MAX);
        let allows_leading_wildcard = options.read("allow_leading_wildcard", json::flag)?.unwrap_or(true);
        options.allow("enable_position_increments", true)?;
        options.ignore(&["max_determinized_states"]);
        allow_constant_rewrite(options)?;

        let tokens = tokens::cut(&settings.text, self.meter.cluster_version)?;
        let depth = self.depth;
        let mut parser = Parser { compiler: self, settings: &settings, tokens: &tokens, slop, allows_leading_wildcard };
        let place = Place { fields, takes_comparisons, is_everywhere: names.is_empty() || names == ["*"] };
        let query = if tokens.is_empty() { None } else { parser.sequence(&place, depth)? };
        if !parser.tokens.is_empty() {
            return Err(malformed("a bracket is closed that was never opened"));
        }
        finish(&settings, query)
    }
}

/// Unlike in a `simple_query_string`, `minimum_should_match` reaches the clauses inside boosts.
fn finish(settings: &Settings, query: Option<Query>) -> Result<Query> {
    let Some(Query::Boost(inner, factor)) = query else { return settings.finish(query) };
    let inner = match *inner {
        Query::Constant(unscored) if factor == 0.0 => *unscored,
        inner => inner,
    };
    Ok(with_boost(finish(settings, Some(inner))?, factor))
}

struct Parser<'a, 'b> {
    compiler: &'a mut Compiler<'b>,
    settings: &'a Settings,
    /// Those that are left.
    tokens: &'a [Token],
    slop: u32,
    allows_leading_wildcard: bool,
}

/// Where words are looked for.
struct Place {
    fields: Fields,
    /// Whether `>5` is a range. In OpenSearch it is a word only in the list of `fields`.
    takes_comparisons: bool,
    is_everywhere: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Occur {
    Must,
    Should,
    MustNot,
}

impl<'a> Parser<'a, '_> {
    fn take(&mut self, token: &Token) -> bool {
        self.tokens.first() == Some(token) && self.tokens.split_off_first().is_some()
    }

    /// As in Lucene, there is no precedence: `AND` and `OR` only say whether their neighbours are required.
    fn sequence(&mut self, place: &Place, depth: usize) -> Result<Option<Query>> {
        check_depth(depth)?;
        let usual = if self.settings.wanted.needs_all { Occur::Must } else { Occur::Should };
        let mut clauses: Vec<(Occur, Query)> = Vec::new();
        let mut is_first = true;
        // If the first clause has no sign and stays alone, Lucene takes it as it is, with no `bool` around it.
        let mut starts_bare = false;
        // But if it is a run of words that were one clause together, as synonyms are, it keeps the `bool` of that run.
        let mut starts_with_bool = false;
        while is_first || !matches!(self.tokens, [] | [Token::Close, ..]) {
            self.compiler.meter.check_time()?;
            let may_be_joined = !std::mem::take(&mut is_first);
            if !place.fields.boosts.contains_key("_exists_")
                && let Some(text) = self.run_of_words()
            {
                if let Some(ends) = comparison(place, &text) {
                    clauses.push((usual, self.range(place, &ends)?));
                } else {
                    match self.compiler.plain_words(self.settings, &place.fields, &text)? {
                        Some(Query::Bool(words)) => {
                            starts_with_bool |= !may_be_joined;
                            clauses.extend(words.must.into_iter().chain(words.should).map(|word| (usual, word)));
                        }
                        query => clauses.extend(query.map(|query| (usual, query))),
                    }
                }
                starts_bare |= !may_be_joined && !clauses.is_empty();
                continue;
            }
            let joins = [(Token::And, Occur::Must), (Token::Or, Occur::Should)];
            let joined = joins.into_iter().find(|(token, _)| may_be_joined && self.take(token)).map(|(_, occur)| occur);
            if let Some((last, _)) = clauses.last_mut().filter(|(occur, _)| *occur != Occur::MustNot)
                && let Some(joined) = joined.filter(|&joined| joined == Occur::Must || usual == Occur::Must)
            {
                *last = joined;
            }
            let has_sign = matches!(self.tokens, [Token::Not | Token::Plus, ..]);
            let occur = if self.take(&Token::Not) {
                Occur::MustNot
            } else if self.take(&Token::Plus) && usual == Occur::Should {
                Occur::Must
            } else {
                joined.unwrap_or(usual)
            };
            clauses.extend(self.clause(place, depth)?.map(|query| (occur, query)));
            starts_bare |= !may_be_joined && !has_sign && !clauses.is_empty();
        }
        if clauses.is_empty() || clauses.len() == 1 && starts_bare && !starts_with_bool {
            return Ok(clauses.pop().map(|(_, query)| query));
        }
        let mut all = Bool::default();
        for (occur, query) in clauses {
            match occur {
                Occur::Must => all.must.push(query),
                Occur::Should => all.should.push(query),
                Occur::MustNot => all.must_not.push(query),
            }
        }
        require_optional(all, None).map(Some)
    }

    /// Takes two or more words that no operator touches. They are analyzed together, so that synonyms are found.
    fn run_of_words(&mut self) -> Option<String> {
        let plain_word = |at: usize| match &self.tokens[at..] {
            [_, Token::Colon | Token::Distance(_) | Token::Boost(_) | Token::And | Token::Or, ..] => None,
            [_, Token::Word(next), ..] if next == "*" => None,
            [Token::Word(word), ..] if !has_wildcard(&symbols(word)) => Some(unescaped(word)),
            _ => None,
        };
        let words: Vec<String> = (0..self.tokens.len()).map_while(plain_word).collect();
        (words.len() > 1).then(|| {
            self.tokens = &self.tokens[words.len()..];
            words.join(" ")
        })
    }

    fn clause(&mut self, place: &Place, depth: usize) -> Result<Option<Query>> {
        let [Token::Word(name), Token::Colon, rest @ ..] = self.tokens else { return self.operand(place, depth) };
        self.tokens = rest;
        let name = unescaped(name);
        let boosts = self.compiler.names_like(&name)?.into_iter().map(|name| (name, 1.0)).collect();
        let is_everywhere = name == "*";
        let fields = Fields { boosts, is_lenient: place.fields.is_lenient || is_everywhere, ..place.fields };
        self.operand(&Place { fields, takes_comparisons: true, is_everywhere }, depth)
    }

    fn operand(&mut self, place: &Place, depth: usize) -> Result<Option<Query>> {
        let token = self.tokens.split_off_first().ok_or_else(|| malformed("it ends where a word should follow"))?;
        let mut factor = self.boost()?;
        let query = match token {
            Token::Open if factor.is_none() => {
                let query = self.sequence(place, depth + 1)?;
                self.take(&Token::Close).then_some(query).ok_or_else(|| malformed("a bracket is never closed"))?
            }
            Token::Word(word) => self.word(place, word)?,
            Token::Quoted(text) => {
                let slop =
                    self.distance().and_then(|slop| slop.parse::<f32>().ok()).map_or(self.slop, |slop| slop as u32);
                match place.fields.boosts.contains_key("_exists_") {
                    true => Some(exists(self.compiler, text)?),
                    false => self.compiler.quoted(self.settings, &place.fields, text, slop)?,
                }
            }
            Token::Range(ends) => Some(self.range(place, ends)?),
            _ => return Err(malformed("an operator stands where a word should")),
        };
        if factor.is_none() {
            factor = self.boost()?;
        }
        Ok(query.map(|query| self.compiler.boosted(query, factor.unwrap_or(1.0))))
    }

    fn boost(&mut self) -> Result<Option<f32>> {
        let [Token::Boost(factor), rest @ ..] = self.tokens else { return Ok(None) };
        self.tokens = rest;
        boost("^", factor.as_str().into()).map(Some)
    }

    fn distance(&mut self) -> Option<&'a str> {
        let [Token::Distance(distance), rest @ ..] = self.tokens else { return None };
        self.tokens = rest;
        Some(distance)
    }

    fn word(&mut self, place: &Place, word: &str) -> Result<Option<Query>> {
        let Place { fields, is_everywhere, .. } = place;
        let distance = self.distance();
        let text = unescaped(word);
        let query = match &symbols(word)[..] {
            _ if fields.boosts.contains_key("_exists_") => exists(self.compiler, &text),
            [Symbol::Any] if *is_everywhere => Ok(Query::All),
            [Symbol::Any] => self.compiler.across(fields, 0, exists),
            [start @ .., Symbol::Any] if !has_wildcard(start) => {
                return self.compiler.unfinished(self.settings, Syntax::Lucene, fields, &text[..text.len() - 1]);
            }
            [Symbol::Any | Symbol::One, ..] if !self.allows_leading_wildcard => {
                Err(malformed("a word begins with a wildcard, and [allow_leading_wildcard] is false"))
            }
            symbols if has_wildcard(symbols) => self.compiler.patterned(self.settings, fields, word),
            _ => match (distance, comparison(place, &text)) {
                (Some(""), _) => {
                    self.compiler.misspelled(self.settings, fields, &text, self.settings.fuzziness.lengths)
                }
                (Some(edits), _) => {
                    let edits = edits.parse().ok().filter(|&edits| edits <= 2);
                    let edits = edits.ok_or_else(|| malformed("a word may have 0, 1 or 2 edits"))?;
                    self.compiler.misspelled(self.settings, fields, &text, lengths_for(edits))
                }
                (None, Some(ends)) => self.range(place, &ends),
                (None, None) => return self.compiler.plain_words(self.settings, fields, &text),
            },
        };
        query.map(Some)
    }

    fn range(&mut self, place: &Place, ends: &[Option<(String, bool)>; 2]) -> Result<Query> {
        let bytes = ends.iter().flatten().map(|(value, _)| value.len()).sum();
        self.compiler.across(&place.fields, bytes, |compiler, name| {
            let mut options = Object::empty("range");
            for (end, keys) in ends.iter().zip([["gt", "gte"], ["lt", "lte"]]) {
                if let Some((value, is_included)) = end {
                    options.set(
                        keys[usize::from(*is_included)],
                        compiler.folded(self.settings.analyzer(), name, value)?.into(),
                    );
                }
            }
            compiler.range(name, &mut options)
        })
    }
}

/// The ends of a range such as `>=5`.
fn comparison(place: &Place, text: &str) -> Option<[Option<(String, bool)>; 2]> {
    let after = |sign| Some((sign, text.strip_prefix(sign).filter(|value| !value.is_empty())?));
    let (sign, value) = [">=", "<=", ">", "<"].into_iter().find_map(after).filter(|_| place.takes_comparisons)?;
    let end = Some((value.into(), sign.ends_with('=')));
    Some(if sign.starts_with('>') { [end, None] } else { [None, end] })
}

fn exists(compiler: &mut Compiler, name: &str) -> Result<Query> {
    let mut options = Object::empty("exists");
    options.set("field", name.into());
    compiler.exists(&mut options)
}

fn has_wildcard(symbols: &[Symbol]) -> bool {
    symbols.iter().any(|symbol| !matches!(symbol, Symbol::Just(_)))
}
