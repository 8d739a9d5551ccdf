//! Porter's stemmer of 1980, with the two amendments (`bli`, `logi`) that its author's programs and Lucene have.
//!
//! The stemming crates implement its successor, Snowball's English, which gives other stems than OpenSearch does.

/// Each step takes the first of its endings that a word has, and replaces it if enough is left before it.
const DERIVATIONS: &[(&str, &str)] = &[
    ("ational", "ate"),
    ("tional", "tion"),
    ("enci", "ence"),
    ("anci", "ance"),
    ("izer", "ize"),
    ("bli", "ble"),
    ("alli", "al"),
    ("entli", "ent"),
    ("eli", "e"),
    ("ousli", "ous"),
    ("ization", "ize"),
    ("ation", "ate"),
    ("ator", "ate"),
    ("alism", "al"),
    ("iveness", "ive"),
    ("fulness", "ful"),
    ("ousness", "ous"),
    ("aliti", "al"),
    ("iviti", "ive"),
    ("biliti", "ble"),
    ("logi", "log"),
];
const QUALITIES: &[(&str, &str)] =
    &[("icate", "ic"), ("ative", ""), ("alize", "al"), ("iciti", "ic"), ("ical", "ic"), ("ful", ""), ("ness", "")];
const RESIDUES: &[&str] = &[
    "al", "ance", "ence", "er", "ic", "able", "ible", "ant", "ement", "ment", "ent", "ion", "ou", "ism", "ate", "iti",
    "ous", "ive", "ize",
];

/// Cuts a lower-case word down to its stem.
pub fn stem(word: &mut String) {
    if word.encode_utf16().nth(2).is_none() {
        return;
    }
    plural(word);
    participle(word);
    if word.strip_suffix('y').is_some_and(has_vowel) {
        replace(word, "y", "i");
    }
    for endings in [DERIVATIONS, QUALITIES] {
        let found = endings.iter().find_map(|&(ending, shorter)| Some((word.strip_suffix(ending)?, ending, shorter)));
        if let Some((_, ending, shorter)) = found.filter(|(stem, ..)| measure(stem) > 0) {
            replace(word, ending, shorter);
        }
    }
    if let Some((stem, ending)) = RESIDUES.iter().find_map(|&ending| Some((word.strip_suffix(ending)?, ending)))
        && measure(stem) > 1
        && (ending != "ion" || stem.ends_with(['s', 't']))
    {
        word.truncate(stem.len());
    }
    if word.strip_suffix('e').is_some_and(|stem| measure(stem) > usize::from(is_short_syllable_last(stem))) {
        word.pop();
    }
    if word.ends_with("ll") && measure(word) > 1 {
        word.pop();
    }
}

fn plural(word: &mut String) {
    if word.ends_with("sses") || word.ends_with("ies") {
        replace(word, "es", "");
    } else if word.ends_with('s') && !word.ends_with("ss") {
        word.pop();
    }
}

fn participle(word: &mut String) {
    if let Some(stem) = word.strip_suffix("eed") {
        if measure(stem) > 0 {
            word.pop();
        }
        return;
    }
    let Some(stem) = word.strip_suffix("ed").or(word.strip_suffix("ing")).filter(|stem| has_vowel(stem)) else {
        return;
    };
    word.truncate(stem.len());
    let mut backwards = word.chars().rev();
    if ["at", "bl", "iz"].iter().any(|ending| word.ends_with(ending)) {
        word.push('e');
    } else if backwards.next() == backwards.next() && vowels(word).last() == Some(false) {
        if !word.ends_with(['l', 's', 'z']) {
            word.pop();
        }
    } else if measure(word) == 1 && is_short_syllable_last(word) {
        word.push('e');
    }
}

fn replace(word: &mut String, ending: &str, with: &str) {
    word.replace_range(word.len() - ending.len().., with);
}

/// Whether each letter is a vowel. A `y` is one after a consonant.
fn vowels(word: &str) -> impl Iterator<Item = bool> {
    word.chars().scan(true, |was_vowel, letter| {
        *was_vowel = matches!(letter, 'a' | 'e' | 'i' | 'o' | 'u') || letter == 'y' && !*was_vowel;
        Some(*was_vowel)
    })
}

fn has_vowel(word: &str) -> bool {
    vowels(word).any(|is_vowel| is_vowel)
}

/// How often a consonant follows a vowel: about the number of syllables.
fn measure(word: &str) -> usize {
    vowels(word).zip(vowels(word).skip(1)).filter(|&pair| pair == (true, false)).count()
}

/// As in `hop` and `fil`, which may have lost an `e`.
fn is_short_syllable_last(word: &str) -> bool {
    let last_three = vowels(word).fold([true; 3], |[_, a, b], c| [a, b, c]);
    last_three == [false, true, false] && !word.ends_with(['w', 'x', 'y'])
}

#[test]
fn each_step_does_its_part() {
    let words = "is dresses ponies agreed feed hopping filing falling sized happy sky relational possibly hopeful \
                 adjustment adoption onion rate cease controlling generalizations";
    let stems = "is dress poni agre feed hop file fall size happi sky relat possibl hope adjust adopt onion rate ceas \
                 control gener";
    for (word, expected) in words.split(' ').zip(stems.split(' ')) {
        let mut word = word.to_owned();
        stem(&mut word);
        assert_eq!(word, expected);
    }
}
