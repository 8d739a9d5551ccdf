//! Reads a pattern in the syntax of `java.util.regex`. What an automaton cannot match as Java does is refused by name.
//!
//! An index keeps its patterns in this syntax, so the meaning of one that is accepted here must never change.

use super::assertions::{FINAL_LINE_END, FINAL_UNIX_LINE_END, LINE_TERMINATORS};
use super::sets::{self, Case, Set};
use regex_syntax::hir::{Capture, Class, Hir, HirKind, Look, Repetition};

/// Groups and classes are read and compiled recursively.
const MAX_DEPTH: usize = 64;

/// The error is the rest of a sentence about the pattern.
type Result<T> = std::result::Result<T, String>;

/// A capturing group. The whole match is the first.
#[derive(Clone, Default)]
pub struct Group {
    pub name: Option<String>,
    /// Java may give it the text of a round of a loop that was given back, or of a last round that took nothing.
    pub may_be_stale: bool,
}

/// A look-ahead or a look-behind. In its pattern's tree, an empty group whose number is [`FIRST_LOOK`] or more stands for it.
pub struct LookAround<T> {
    pub inside: T,
    pub is_negated: bool,
    /// If it looks behind, the most characters that it can match.
    pub reach: Option<usize>,
}

/// Above the number of any real group.
pub const FIRST_LOOK: u32 = 256;
const MAX_LOOKS: usize = 32;
const MAX_REACH: usize = 256;

/// A tree, its groups and its look-arounds.
pub type Parsed = (Hir, Vec<Group>, Vec<LookAround<Hir>>);

pub fn parse(pattern: &str) -> Result<Parsed> {
    let pattern = without_quotes(pattern);
    let groups = vec![Group::default()];
    let mut parser =
        Parser { rest: &pattern, flags: Flags::default(), groups, depth: 0, choices: 0, looks: Vec::new() };
    let tree = parser.alternatives()?;
    if parser.rest.is_empty() {
        Ok((tree, parser.groups, parser.looks))
    } else {
        Err("closes a group that it never opened".into())
    }
}

/// The pattern with OpenSearch's `flags` written into it.
pub fn with_flags(pattern: &str, flags: &str) -> Result<String> {
    let mut letters = std::collections::BTreeSet::new();
    let mut is_literal = false;
    for flag in flags.split('|').filter(|flag| !flag.is_empty()) {
        letters.insert(match flag.to_ascii_uppercase().as_str() {
            "CASE_INSENSITIVE" => 'i',
            "MULTILINE" => 'm',
            "DOTALL" => 's',
            "COMMENTS" => 'x',
            "UNIX_LINES" => 'd',
            "UNICODE_CASE" => 'u',
            "UNICODE_CHARACTER_CLASS" | "UNICODE_CHAR_CLASS" => 'U',
            "LITERAL" => {
                is_literal = true;
                continue;
            }
            _ => return unsupported(&format!("the flag [{}]", crate::excerpt(flag))),
        });
    }
    let prefix = if letters.is_empty() { String::new() } else { format!("(?{})", String::from_iter(letters)) };
    Ok(if is_literal { format!(r"{prefix}\Q{}", pattern.replace(r"\E", r"\E\\E\Q")) } else { prefix + pattern })
}

fn unsupported<T>(what: &str) -> Result<T> {
    Err(format!("has {what}, which is not supported"))
}

/// Writes each character between `\Q` and `\E` as an escape.
fn without_quotes(mut rest: &str) -> String {
    let mut pattern = String::new();
    while let Some((before, after)) = rest.split_once('\\') {
        pattern.push_str(before);
        let escaped;
        (escaped, rest) = after.split_at(after.ceil_char_boundary(1));
        if escaped == "Q" {
            let quoted;
            (quoted, rest) = rest.split_once(r"\E").unwrap_or((rest, ""));
            pattern.extend(quoted.chars().map(|it| format!(r"\x{{{:x}}}", u32::from(it))));
        } else {
            pattern.extend(["\\", escaped]);
        }
    }
    pattern + rest
}

#[derive(Clone, Copy, Default)]
struct Flags {
    ignores_case: bool,
    unicode_case: bool,
    unicode_classes: bool,
    multiline: bool,
    dot_all: bool,
    unix_lines: bool,
    comments: bool,
}

impl Flags {
    fn case(self) -> Case {
        match (self.ignores_case, self.unicode_case) {
            (false, _) => Case::Matters,
            (true, false) => Case::IgnoredInAscii,
            (true, true) => Case::Ignored,
        }
    }

    fn line_terminators(self) -> &'static [char] {
        if self.unix_lines { &['\n'] } else { &LINE_TERMINATORS }
    }
}

enum Atom {
    Char(char),
    Set(Set),
    Assertion(Look),
}

struct Parser<'a> {
    rest: &'a str,
    flags: Flags,
    groups: Vec<Group>,
    depth: usize,
    /// How many alternatives, and repetitions without a fixed count, have been read.
    choices: usize,
    looks: Vec<LookAround<Hir>>,
}

impl Parser<'_> {
    /// The next character that is no part of a comment.
    fn peek(&mut self) -> Option<char> {
        while self.flags.comments {
            self.rest = self.rest.trim_start_matches(is_space);
            let Some(comment) = self.rest.strip_prefix('#') else { break };
            self.rest = comment.trim_start_matches(|it| it != '\0' && !self.flags.line_terminators().contains(&it));
        }
        self.rest.chars().next()
    }

    fn next_if(&mut self, fits: impl FnOnce(char) -> bool) -> Option<char> {
        self.peek().filter(|&next| fits(next)).and_then(|_| self.very_next())
    }

    fn take(&mut self, wanted: char) -> bool {
        self.next_if(|next| next == wanted).is_some()
    }

    /// Takes a character even if it is a space or begins a comment.
    fn very_next(&mut self) -> Option<char> {
        self.rest.chars().next().inspect(|next| self.rest = &self.rest[next.len_utf8()..])
    }

    fn take_at_once(&mut self, wanted: &str) -> bool {
        self.rest.strip_prefix(wanted).map(|rest| self.rest = rest).is_some()
    }

    fn number(&mut self, radix: u32, fewest_digits: usize, most_digits: usize) -> Option<u32> {
        let digits = String::from_iter(std::iter::from_fn(|| self.next_if(|it| it.is_digit(radix))).take(most_digits));
        u32::from_str_radix(&digits, radix).ok().filter(|_| digits.len() >= fewest_digits)
    }

    fn nested<T>(&mut self, read: fn(&mut Self) -> Result<T>) -> Result<T> {
        if self.depth == MAX_DEPTH {
            return Err(format!("is nested more than {MAX_DEPTH} levels deep"));
        }
        self.depth += 1;
        read(self).inspect(|_| self.depth -= 1)
    }

    fn alternatives(&mut self) -> Result<Hir> {
        let mut all = vec![self.sequence()?];
        while self.take('|') {
            self.choices += 1;
            all.push(self.sequence()?);
        }
        // The library would make `a?(a|b)` of `a?a|a?b`, which prefers another match. This leaves it no common prefix.
        all.extend((all.len() > 1).then(Hir::fail));
        Ok(Hir::alternation(all))
    }

    fn sequence(&mut self) -> Result<Hir> {
        let of_set = |set| Hir::class(Class::Unicode(set));
        let mut items = Vec::new();
        let mut run = Vec::new();
        loop {
            let case = self.flags.case();
            let atom = self.next_if(|next| !"|()".contains(next)).map(|first| self.atom(first)).transpose()?;
            if let Some(Atom::Char(plain)) = atom
                && !self.peek().is_some_and(is_quantifier)
            {
                run.push(plain);
                continue;
            }
            let set_of = if run.len() > 1 { sets::char_of_a_run } else { sets::lone_char };
            items.extend(run.drain(..).map(|plain| of_set(set_of(plain, case))));
            items.push(match atom {
                Some(Atom::Char(plain)) => self.repeated(of_set(sets::lone_char(plain, case)))?.0,
                Some(Atom::Set(set)) => self.repeated(of_set(set))?.0,
                Some(Atom::Assertion(look)) => self.repeated(Hir::look(look))?.0,
                None if self.take('(') => self.nested(Self::group)?,
                None => return Ok(Hir::concat(items)),
            });
        }
    }

    fn atom(&mut self, first: char) -> Result<Atom> {
        let Flags { multiline, unix_lines, dot_all, .. } = self.flags;
        Ok(match first {
            '\\' => self.escape()?,
            '[' => Atom::Set(self.nested(Self::class)?),
            '.' => Atom::Set(sets::all_but(if dot_all { &[] } else { self.flags.line_terminators() })),
            '^' if multiline => Atom::Assertion(if unix_lines { Look::StartLF } else { Look::StartCRLF }),
            '$' if multiline => Atom::Assertion(if unix_lines { Look::EndLF } else { Look::EndCRLF }),
            '^' => Atom::Assertion(Look::Start),
            '$' => self.final_line_end(),
            _ if is_quantifier(first) => return Err(format!("has a [{first}] with nothing to repeat")),
            _ => Atom::Char(first),
        })
    }

    fn final_line_end(&self) -> Atom {
        Atom::Assertion(if self.flags.unix_lines { FINAL_UNIX_LINE_END } else { FINAL_LINE_END })
    }

    /// Applies the quantifier that follows, if one does, and tells whether that is any other than `?`.
    fn repeated(&mut self, item: Hir) -> Result<(Hir, bool)> {
        let (min, max) = match self.next_if(is_quantifier) {
            None => return Ok((item, false)),
            Some('?') => (0, Some(1)),
            Some('*') => (0, None),
            Some('+') => (1, None),
            Some(_) => self.counts().ok_or("has a [{] that is not like {2}, {2,} or {2,5}")?,
        };
        if self.take('+') {
            return unsupported("a possessive quantifier");
        }
        // Java leaves a loop after a round that took nothing, where an automaton tries that round's other choices.
        if max.is_none_or(|max| max > 1) && !is_empty_only_at_last(&item) {
            return unsupported("a repetition of a boundary, or of something that tries to be empty first");
        }
        self.choices += usize::from(max != Some(min));
        let repetition = Repetition { min, max, greedy: !self.take('?'), sub: item.into() };
        Ok((Hir::repetition(repetition), (min, max) != (0, Some(1))))
    }

    fn counts(&mut self) -> Option<(u32, Option<u32>)> {
        self.rest.chars().next().filter(char::is_ascii_digit)?;
        let min = self.number(10, 1, 9)?;
        let max = if self.take(',') { self.number(10, 1, 9) } else { Some(min) };
        (self.take('}') && max.is_none_or(|max| min <= max)).then_some((min, max))
    }

    /// Reads what follows a `(`, up to the end of the group's quantifier.
    fn group(&mut self) -> Result<Hir> {
        let outer_flags = self.flags;
        let index = if !self.take('?') {
            Some(self.add_group(None)?)
        } else if let Some(sign) = ["=", "!", "<=", "<!"].into_iter().find(|sign| self.take_at_once(sign)) {
            return self.look_around(sign);
        } else if self.take_at_once(">") {
            return unsupported("an atomic group");
        } else if self.take_at_once("<") {
            let name = String::from_iter(std::iter::from_fn(|| self.next_if(|it| it.is_ascii_alphanumeric())));
            let is_taken = self.groups.iter().any(|group| group.name.as_ref() == Some(&name));
            if is_taken || !name.starts_with(char::is_alphabetic) || !self.take('>') {
                return Err("has a group whose name is taken, or is not a letter followed by letters and digits".into());
            }
            Some(self.add_group(Some(name))?)
        } else if self.inline_flags()? {
            None
        } else {
            return Ok(Hir::empty());
        };
        let (mut first_stale, choices) = (self.groups.len(), self.choices);
        let mut inside = self.alternatives()?;
        if !self.take(')') {
            return Err("has a group that is never closed".into());
        }
        self.flags = outer_flags;
        let has_no_choices = self.choices == choices;
        if let Some(index) = index {
            inside = Hir::capture(Capture { index: index.into(), name: None, sub: inside.into() });
        }
        let may_be_empty = can_be_empty(&inside);
        first_stale -= usize::from(may_be_empty && index.is_some());
        let (group, is_loop) = self.repeated(inside)?;
        if is_loop && (has_no_choices || may_be_empty) {
            self.groups[first_stale..].iter_mut().for_each(|group| group.may_be_stale = true);
        }
        Ok(group)
    }

    /// Reads what follows its sign.
    fn look_around(&mut self, sign: &str) -> Result<Hir> {
        let (outer_flags, first_group) = (self.flags, self.groups.len());
        let inside = self.alternatives()?;
        if !self.take(')') {
            return Err("has a group that is never closed".into());
        } else if self.looks.len() == MAX_LOOKS {
            return Err(format!("looks around more than {MAX_LOOKS} times"));
        }
        self.flags = outer_flags;
        self.groups[first_group..].iter_mut().for_each(|group| group.may_be_stale = true);
        let reach = sign.starts_with('<').then(|| most_characters(&inside));
        if reach > Some(MAX_REACH) {
            return unsupported(&format!("a look-behind of more than {MAX_REACH} characters"));
        }
        let index = FIRST_LOOK + self.looks.len() as u32;
        self.looks.push(LookAround { inside, is_negated: sign.ends_with('!'), reach });
        if self.peek().is_some_and(is_quantifier) {
            return unsupported("a repetition of a look-around");
        }
        Ok(Hir::capture(Capture { index, name: None, sub: Hir::empty().into() }))
    }

    fn add_group(&mut self, name: Option<String>) -> Result<u8> {
        let index = u8::try_from(self.groups.len()).map_err(|_| format!("has more than {} groups", u8::MAX))?;
        self.groups.push(Group { name, may_be_stale: false });
        Ok(index)
    }

    /// Tells whether they begin a group. Otherwise they hold to the end of the group around them.
    fn inline_flags(&mut self) -> Result<bool> {
        let mut is_on = true;
        loop {
            match self.next_if(|_| true).ok_or("has a group that is never closed")? {
                end @ (':' | ')') => return Ok(end == ':'),
                '-' if is_on => is_on = false,
                'i' => self.flags.ignores_case = is_on,
                'm' => self.flags.multiline = is_on,
                's' => self.flags.dot_all = is_on,
                'd' => self.flags.unix_lines = is_on,
                'x' => self.flags.comments = is_on,
                'u' => self.flags.unicode_case = is_on,
                'U' => (self.flags.unicode_classes, self.flags.unicode_case) = (is_on, is_on),
                other => return unsupported(&format!("the flag [{other}]")),
            }
        }
    }

    /// Reads what follows a backslash.
    fn escape(&mut self) -> Result<Atom> {
        let is_unicode = self.flags.unicode_classes;
        let letter = self.very_next().ok_or("ends in a backslash")?;
        Ok(match letter {
            'a' => Atom::Char('\x07'),
            'e' => Atom::Char('\x1b'),
            'f' => Atom::Char('\x0c'),
            'n' => Atom::Char('\n'),
            'r' => Atom::Char('\r'),
            't' => Atom::Char('\t'),
            '0' | 'c' | 'u' | 'x' => {
                let problem = || format!(r"has a [\{letter}] that is malformed, or is half of a surrogate pair");
                Atom::Char(self.code_point(letter).and_then(char::from_u32).ok_or_else(problem)?)
            }
            'A' => Atom::Assertion(Look::Start),
            'z' => Atom::Assertion(Look::End),
            'Z' => self.final_line_end(),
            'b' if self.peek() == Some('{') => return unsupported(r"[\b{]"),
            'b' => Atom::Assertion(if is_unicode { Look::WordUnicode } else { Look::WordAscii }),
            'B' => Atom::Assertion(if is_unicode { Look::WordUnicodeNegate } else { Look::WordAsciiNegate }),
            'p' | 'P' => Atom::Set(sets::negated_if(letter == 'P', self.property()?)),
            '1'..='9' | 'k' => return unsupported("a back-reference"),
            'a'..='z' | 'A'..='Z' => match sets::shorthand(letter.to_ascii_lowercase(), is_unicode) {
                Some(set) => Atom::Set(sets::negated_if(letter.is_ascii_uppercase(), set)),
                None => return unsupported(&format!(r"[\{letter}]")),
            },
            _ => Atom::Char(letter),
        })
    }

    fn code_point(&mut self, escape: char) -> Option<u32> {
        match escape {
            '0' => {
                let most_digits = if self.peek()? <= '3' { 3 } else { 2 };
                self.number(8, 1, most_digits)
            }
            'c' => self.next_if(|next| next != '\\').map(|next| u32::from(next) ^ 64),
            'x' if self.take('{') => self.number(16, 1, usize::MAX).filter(|_| self.take('}')),
            'x' => self.number(16, 2, 2),
            _ => {
                let mut units = vec![self.number(16, 4, 4)? as u16];
                if char::from_u32(units[0].into()).is_none() && self.take_at_once(r"\u") {
                    units.push(self.number(16, 4, 4)? as u16);
                }
                char::decode_utf16(units).next()?.ok().map(u32::from)
            }
        }
    }

    fn property(&mut self) -> Result<Set> {
        let name;
        (name, self.rest) = match self.take('{') {
            true => self.rest.split_once('}').ok_or(r"has a [\p{] that is never closed")?,
            false => self.rest.split_at(self.rest.ceil_char_boundary(1)),
        };
        let set = sets::property(name, self.flags.ignores_case, self.flags.unicode_classes);
        set.map_or_else(|| unsupported(&format!("the property [{}]", crate::excerpt(name))), Ok)
    }

    /// Reads what follows a `[`.
    fn class(&mut self) -> Result<Set> {
        let is_negated = self.take_at_once("^");
        let members = self.members()?;
        self.take(']');
        Ok(sets::negated_if(is_negated, members))
    }

    /// Reads up to a `]` that is not the first member.
    fn members(&mut self) -> Result<Set> {
        let mut set = self.member()?;
        while self.peek() != Some(']') {
            if self.take_at_once("&&") {
                set.intersect(&self.nested(Self::right_operand)?);
            } else {
                set.union(&self.member()?);
            }
        }
        Ok(set)
    }

    /// Reads what follows a `&&`.
    fn right_operand(&mut self) -> Result<Set> {
        if matches!(self.peek(), Some(']' | '&')) {
            return unsupported("an [&&] with nothing after it");
        }
        let mut set = Set::empty();
        while self.peek() == Some('[') {
            set.union(&self.member()?);
        }
        match self.peek() {
            Some('&') if !self.rest.starts_with("&&") => return unsupported("an [&] after an intersection"),
            Some(']' | '&') => {}
            _ => set.union(&self.members()?),
        }
        Ok(set)
    }

    /// A character, a range or a class, inside a class.
    fn member(&mut self) -> Result<Set> {
        if self.take('[') {
            return self.nested(Self::class);
        }
        match self.rest.strip_prefix('&').and_then(|rest| rest.chars().next()) {
            Some('&') => return unsupported("an [&&] with nothing before it"),
            Some(next) if self.flags.comments && (is_space(next) || next == '#') => {
                return unsupported("a space or a comment after an [&] in a class");
            }
            _ => {}
        }
        let first = match self.in_class(false)? {
            Atom::Char(first) => first,
            Atom::Set(set) => return Ok(set),
            Atom::Assertion(_) => return Err("has a boundary inside a class".into()),
        };
        if self.peek() != Some('-') || self.rest[1..].starts_with(['[', ']']) {
            return Ok(sets::lone_char(first, self.flags.case()));
        }
        self.take('-');
        match self.in_class(true)? {
            Atom::Char(last) if first <= last => Ok(sets::range(first, last, self.flags.case())),
            _ => Err(format!("has a range from [{first}] that does not end in a later character")),
        }
    }

    fn in_class(&mut self, ends_range: bool) -> Result<Atom> {
        match self.next_if(|_| true).ok_or("has a class that is never closed")? {
            // At either end of a range, Java takes this for the vertical tab.
            '\\' if (ends_range || self.rest.starts_with("v-")) && self.take_at_once("v") => Ok(Atom::Char('\x0b')),
            '\\' => self.escape(),
            plain => Ok(Atom::Char(plain)),
        }
    }
}

fn is_quantifier(character: char) -> bool {
    "?*+{".contains(character)
}

fn is_space(character: char) -> bool {
    matches!(character, ' ' | '\t'..='\r')
}

fn most_characters(tree: &Hir) -> usize {
    match tree.kind() {
        HirKind::Literal(literal) => String::from_utf8_lossy(&literal.0).chars().count(),
        HirKind::Class(_) => 1,
        HirKind::Repetition(it) => most_characters(&it.sub).saturating_mul(it.max.unwrap_or(u32::MAX) as usize),
        HirKind::Alternation(alternatives) => alternatives.iter().map(most_characters).max().unwrap_or(0),
        other => other.subs().iter().map(most_characters).fold(0, usize::saturating_add),
    }
}

fn can_be_empty(tree: &Hir) -> bool {
    match tree.kind() {
        HirKind::Literal(_) | HirKind::Class(_) => false,
        HirKind::Repetition(Repetition { min: 0, .. }) => true,
        HirKind::Alternation(alternatives) => alternatives.iter().any(can_be_empty),
        other => other.subs().iter().all(can_be_empty),
    }
}

/// Whether it takes nothing only when all its other choices have been tried, and can then do so anywhere.
fn is_empty_only_at_last(tree: &Hir) -> bool {
    match tree.kind() {
        _ if !can_be_empty(tree) => true,
        HirKind::Look(_) | HirKind::Repetition(Repetition { greedy: false, .. }) => false,
        HirKind::Capture(group) if group.index >= FIRST_LOOK => false,
        HirKind::Alternation(all) => {
            let mut from_empty = all.iter().filter(|it| **it != Hir::fail()).skip_while(|it| !can_be_empty(it));
            from_empty.next().is_some_and(is_empty_only_at_last) && from_empty.next().is_none()
        }
        other => other.subs().iter().all(is_empty_only_at_last),
    }
}
