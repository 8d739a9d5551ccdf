//! The sets of characters that Java's patterns name, and what ignoring case adds to them.

pub use regex_syntax::hir::ClassUnicode as Set;
use regex_syntax::hir::{Class, ClassUnicodeRange, HirKind};
use std::sync::LazyLock;

const CATEGORIES: &str =
    "C Cc Cf Cn Co L LC Ll Lm Lo Lt Lu M Mc Me Mn N Nd Nl No P Pc Pd Pe Pf Pi Po Ps S Sc Sk Sm So Z Zl Zp Zs";

#[derive(Clone, Copy, PartialEq)]
pub enum Case {
    Matters,
    IgnoredInAscii,
    Ignored,
}

struct Cased {
    character: char,
    upper: char,
    /// The lower case of the upper case, which is what Java compares.
    folded: char,
}

/// The characters that have another case, in order. The pinned tables say which, so that a newer Rust adds none.
static CASED: LazyLock<Vec<Cased>> = LazyLock::new(|| {
    let all = of(r"\p{Changes_When_Casemapped}").expect("it is a class");
    let all = Vec::from_iter(all.iter().flat_map(|range| range.start()..=range.end()));
    let is_known = |character: &char| all.binary_search(character).is_ok();
    let cased = |&character: &char| {
        let upper = simple_upper_case(character).filter(is_known).unwrap_or(character);
        Cased { character, upper, folded: upper.to_lowercase().next().filter(is_known).unwrap_or(upper) }
    };
    all.iter().map(cased).collect()
});

fn simple_upper_case(character: char) -> Option<char> {
    match character {
        // Rust gives only the full upper case, in which an iota below becomes a letter of its own.
        'ᾀ'..='ᾇ' | 'ᾐ'..='ᾗ' | 'ᾠ'..='ᾧ' => (character..).nth(8),
        'ᾳ' | 'ῃ' | 'ῳ' => (character..).nth(9),
        _ => Some(character.to_uppercase()).filter(|upper| upper.len() == 1)?.next(),
    }
}

/// Takes what goes between brackets in the syntax of the `regex` crate.
fn of(members: &str) -> Option<Set> {
    match regex_syntax::parse(&format!("[{members}]")).ok()?.into_kind() {
        HirKind::Class(Class::Unicode(set)) => Some(set),
        HirKind::Literal(only) => Some(of_chars(str::from_utf8(&only.0).ok()?.chars())),
        _ => None,
    }
}

fn of_chars(characters: impl IntoIterator<Item = char>) -> Set {
    Set::new(characters.into_iter().map(|it| ClassUnicodeRange::new(it, it)))
}

pub fn all_but(characters: &[char]) -> Set {
    negated_if(true, of_chars(characters.iter().copied()))
}

pub fn negated_if(is_negated: bool, mut set: Set) -> Set {
    if is_negated {
        set.negate();
    }
    set
}

fn cased(character: char) -> Option<&'static Cased> {
    CASED.binary_search_by_key(&character, |it| it.character).ok().map(|place| &CASED[place])
}

/// What a character matches that stands beside other plain ones.
pub fn char_of_a_run(character: char, case: Case) -> Set {
    match (case == Case::Ignored).then(|| cased(character)).flatten() {
        Some(own) => of_chars(CASED.iter().filter(|it| it.folded == own.folded).map(|it| it.character)),
        None => range(character, character, case),
    }
}

/// What a character matches by itself. In Java `ß` then does not match `ẞ`, since it has no upper case.
pub fn lone_char(character: char, case: Case) -> Set {
    let has_one_case = case == Case::Ignored && cased(character).is_some_and(|it| it.upper == it.folded);
    char_of_a_run(character, if has_one_case { Case::Matters } else { case })
}

pub fn range(first: char, last: char, case: Case) -> Set {
    let has_any = |characters: [char; 2]| characters.iter().any(|it| (first..=last).contains(it));
    let mut set = match case {
        Case::Matters => Set::empty(),
        Case::IgnoredInAscii => {
            of_chars(('A'..='z').filter(|it| has_any([it.to_ascii_uppercase(), it.to_ascii_lowercase()])))
        }
        Case::Ignored => of_chars(CASED.iter().filter(|it| has_any([it.upper, it.folded])).map(|it| it.character)),
    };
    set.push(ClassUnicodeRange::new(first, last));
    set
}

/// The set that a backslash and a small letter stand for.
pub fn shorthand(letter: char, is_unicode: bool) -> Option<Set> {
    match letter {
        'd' | 's' | 'w' if is_unicode => of(&format!(r"\{letter}")),
        'd' => of("0-9"),
        's' => of("[:space:]"),
        'w' => of("[:word:]"),
        'h' => of(r"\t\p{Zs}\u180e"),
        'v' => of(r"\n-\r\x85\u2028\u2029"),
        _ => None,
    }
}

/// The set that `\p{name}` stands for.
pub fn property(name: &str, ignores_case: bool, is_unicode: bool) -> Option<Set> {
    let members = if let Some((key, value)) = name.split_once('=') {
        match key.to_ascii_lowercase().as_str() {
            "sc" | "script" => script(value),
            "gc" | "general_category" => category(value, ignores_case),
            _ => None,
        }
    } else if let Some(name) = name.strip_prefix("Is") {
        let binary = binary_property(name, ignores_case).or_else(|| unicode_posix_class(name, ignores_case));
        binary.or_else(|| category(name, ignores_case)).or_else(|| script(name))
    } else {
        unicode_posix_class(name, ignores_case).filter(|_| is_unicode).or_else(|| category(name, ignores_case))
    };
    of(&members?)
}

fn script(name: &str) -> Option<String> {
    name.chars().all(|it| it.is_ascii_alphabetic() || it == '_').then(|| format!(r"\p{{sc={name}}}"))
}

fn binary_property(name: &str, ignores_case: bool) -> Option<String> {
    Some(match name.to_ascii_lowercase().as_str() {
        "lowercase" | "uppercase" | "titlecase" if ignores_case => r"\p{Cased}".into(),
        "titlecase" => r"\p{Lt}".into(),
        "hexdigit" | "hex_digit" => r"\d\p{Hex_Digit}".into(),
        "word" => r"\w".into(),
        "alphabetic"
        | "assigned"
        | "control"
        | "ideographic"
        | "letter"
        | "lowercase"
        | "uppercase"
        | "punctuation"
        | "whitespace"
        | "white_space"
        | "joincontrol"
        | "join_control"
        | "emoji"
        | "emoji_component"
        | "emoji_modifier"
        | "emoji_modifier_base"
        | "emoji_presentation" => format!(r"\p{{{name}}}"),
        "extended_pictographic" => r"\p{Extended_Pictographic}".into(),
        _ => return None,
    })
}

fn unicode_posix_class(name: &str, ignores_case: bool) -> Option<String> {
    let same_as = |name| binary_property(name, ignores_case);
    match name.to_ascii_lowercase().as_str() {
        "alpha" => same_as("alphabetic"),
        "lower" => same_as("lowercase"),
        "upper" => same_as("uppercase"),
        "space" => same_as("whitespace"),
        "punct" => same_as("punctuation"),
        "xdigit" => same_as("hexdigit"),
        "cntrl" => same_as("control"),
        "digit" => Some(r"\d".into()),
        "alnum" => Some(r"\d\p{Alphabetic}".into()),
        "blank" => Some(r"\t\p{Zs}".into()),
        "graph" => Some(r"^\p{Z}\p{Cc}\p{Cn}".into()),
        "print" => Some(r"^\p{Zl}\p{Zp}\p{Cc}\p{Cn}".into()),
        _ => None,
    }
}

/// Unicode's general categories, POSIX's classes of ASCII, and the tests of `java.lang.Character`.
fn category(name: &str, ignores_case: bool) -> Option<String> {
    Some(match name {
        "Lu" | "Ll" | "Lt" if ignores_case => r"\p{gc=LC}".into(),
        _ if CATEGORIES.split(' ').any(|it| it == name) => format!(r"\p{{gc={name}}}"),
        "Lower" | "Upper" if ignores_case => "[:alpha:]".into(),
        "ASCII" | "Alnum" | "Alpha" | "Blank" | "Cntrl" | "Digit" | "Graph" | "Lower" | "Print" | "Punct" | "Space"
        | "Upper" | "XDigit" => format!("[:{}:]", name.to_ascii_lowercase()),
        "L1" => r"\x00-\xff".into(),
        "all" => r"\p{Any}".into(),
        "LD" | "javaLetterOrDigit" => r"\d\p{L}".into(),
        "javaDigit" => r"\d".into(),
        "javaSpaceChar" => r"\p{Z}".into(),
        "javaWhitespace" => crate::analyzer::classes::JAVA_WHITESPACE.into(),
        "javaLowerCase" | "javaUpperCase" | "javaTitleCase" | "javaAlphabetic" | "javaIdeographic" | "javaLetter" => {
            binary_property(&name["java".len()..], ignores_case)?
        }
        _ => return None,
    })
}
