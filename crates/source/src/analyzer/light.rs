//! Light stemmers, which remove little but the endings of number and gender. OpenSearch's analyzers for five languages
//! use them in place of Snowball's. The rules are Jacques Savoy's (2002, 2006), and Donna Harman's for English (1991).

/// In a word of more than so many characters, the first ending becomes the second.
type Rule = (usize, &'static str, &'static str);
/// Each of the first letters becomes the second.
type Accents = [(&'static str, char)];

const ACCENTED_VOWELS: &Accents = &[("àáâä", 'a'), ("èéêë", 'e'), ("ìíîï", 'i'), ("òóôö", 'o'), ("ùúûü", 'u')];

pub(super) fn english(word: &mut String) {
    let kept = ["us", "ss", "aies", "eies", "aes", "oes", "ees"];
    if !kept.iter().any(|ending| word.ends_with(ending)) {
        first_of(word, &[(3, "ies", "y"), (2, "ies", "ies"), (2, "s", "")]);
    }
}

pub(super) fn spanish(word: &mut String) {
    if length(word) > 4 {
        unaccent(word, ACCENTED_VOWELS);
        let plurals = [(0, "eses", "es"), (0, "ces", "z"), (0, "os", ""), (0, "as", ""), (0, "es", "")];
        _ = first_of(word, &plurals) || remove_one_of(word, 0, "oae");
    }
}

pub(super) fn italian(word: &mut String) {
    if length(word) > 5 {
        unaccent(word, ACCENTED_VOWELS);
        let pairs = ["ie", "he", "hi", "ii", "ia", "io"].map(|ending| (0, ending, ""));
        _ = first_of(word, &pairs) || remove_one_of(word, 0, "eiao");
    }
}

pub(super) fn german(word: &mut String) {
    let remove_after_consonant = |word: &mut String, over: usize, ending: &'static str| {
        let stem = word.strip_suffix(ending);
        stem.is_some_and(|stem| stem.ends_with(|it| "bdfghklmnt".contains(it))) && first_of(word, &[(over, ending, "")])
    };
    unaccent(word, &[("àáâä", 'a'), ("ìíîï", 'i'), ("òóôö", 'o'), ("ùúûü", 'u')]);
    let cases = [(5, "ern", ""), (4, "em", ""), (4, "en", ""), (4, "er", ""), (4, "es", ""), (3, "e", "")];
    _ = first_of(word, &cases) || remove_after_consonant(word, 3, "s");
    _ = first_of(word, &[(5, "est", ""), (4, "er", ""), (4, "en", "")]) || remove_after_consonant(word, 4, "st");
}

pub(super) fn portuguese(word: &mut String) {
    #[rustfmt::skip]
    const NUMBER: &[Rule] = &[
        (4, "res", "r"), (4, "ses", "s"), (4, "les", "l"), (4, "zes", "z"), (3, "ns", "m"), (4, "eis", "el"),
        (4, "éis", "el"), (4, "ais", "al"), (4, "óis", "ol"), (4, "is", "il"), (3, "ões", "ão"), (3, "ães", "ão"),
        (6, "mente", ""), (3, "s", ""),
    ];
    #[rustfmt::skip]
    const GENDER: &[Rule] = &[
        (7, "inha", "inho"), (7, "iaca", "iaco"), (7, "eira", "eiro"), (6, "osa", "oso"), (6, "ica", "ico"),
        (6, "ida", "ido"), (6, "ada", "ado"), (6, "iva", "ivo"), (6, "ama", "amo"), (6, "ona", "ão"), (6, "ora", "or"),
        (6, "esa", "ês"), (6, "na", "no"),
    ];
    if length(word) > 3 {
        first_of(word, NUMBER);
        first_of(word, GENDER);
        remove_one_of(word, 4, "eao");
        unaccent(word, ACCENTED_VOWELS);
        unaccent(word, &[("ã", 'a'), ("õ", 'o'), ("ç", 'c')]);
    }
}

pub(super) fn french(word: &mut String) {
    first_of(word, &[(5, "eaux", "eau"), (5, "aux", "al"), (5, "x", "")]);
    remove_one_of(word, 3, "x");
    remove_one_of(word, 3, "s");
    remove_french_suffix(word);
    if length(word) > 4 {
        unaccent(word, &[("àáâ", 'a'), ("èéê", 'e'), ("î", 'i'), ("ô", 'o'), ("ùû", 'u'), ("ç", 'c')]);
        let mut last = None;
        word.retain(|character| last.replace(character) != Some(character) || !is_letter(character));
    }
    first_of(word, &[(4, "ie", "")]);
    if length(word) > 4 {
        for ending in ["r", "e", "e"] {
            remove_one_of(word, 0, ending);
        }
    }
}

fn remove_french_suffix(word: &mut String) {
    #[rustfmt::skip]
    const VERBAL: &[Rule] = &[
        (9, "issement", "ir"), (8, "issant", "ir"), (7, "ivement", "if"), (6, "ement", "e"), (11, "ficatrice", "fier"),
        (10, "ficateur", "fier"), (9, "catrice", "quer"), (8, "cateur", "quer"), (8, "atrice", "er"), (7, "ateur", "er"),
    ];
    #[rustfmt::skip]
    const ADJECTIVAL: &[Rule] = &[
        (5, "ième", ""), (7, "teuse", "ter"), (6, "teur", "ter"), (5, "euse", "eu"), (8, "ère", "er"), (7, "ive", "if"),
        (4, "folle", "fou"), (4, "molle", "mou"), (9, "nnelle", "n"), (9, "nnel", "n"),
    ];
    #[rustfmt::skip]
    const NOMINAL: &[Rule] = &[
        (8, "esse", "e"), (7, "inage", "in"), (12, "ualisation", "uel"), (9, "isation", ""), (9, "isateur", ""),
        (8, "ation", ""), (8, "ition", ""),
    ];
    if first_of(word, VERBAL) {
        return;
    }
    first_of(word, &[(6, "trice", "teur")]);
    if first_of(word, ADJECTIVAL) {
        return;
    }
    first_of(word, &[(4, "ète", "et"), (8, "ique", "")]);
    first_of(word, NOMINAL);
}

/// Applies the first rule that fits, and tells whether one did.
fn first_of(word: &mut String, rules: &[Rule]) -> bool {
    let rule = rules.iter().find(|(over, ending, _)| word.ends_with(ending) && length(word) > *over);
    rule.map(|(_, ending, new)| word.replace_range(word.len() - ending.len().., new)).is_some()
}

/// Removes one of these letters from the end of a word of more than so many characters.
fn remove_one_of(word: &mut String, over: usize, letters: &str) -> bool {
    word.ends_with(|last| letters.contains(last)) && length(word) > over && word.pop().is_some()
}

fn unaccent(word: &mut String, accents: &Accents) {
    if !word.is_ascii() {
        let plain = |character| accents.iter().find(|(from, _)| from.contains(character)).map_or(character, |it| it.1);
        *word = word.chars().map(plain).collect();
    }
}

fn length(word: &str) -> usize {
    word.encode_utf16().count()
}

fn is_letter(character: char) -> bool {
    super::classes::is_in(epochal_model::CharacterClass::Letter, character)
}
