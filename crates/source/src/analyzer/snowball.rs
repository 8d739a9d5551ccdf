//! Snowball's stemmers and stop words, for the languages that OpenSearch has them in.

use snowball_stemmers_rs::{Algorithm, Stemmer};
use std::borrow::Cow;
use std::collections::BTreeSet;

/// Those that Lucene uses for English are far fewer than Snowball's.
const ENGLISH_STOP_WORDS: &str = "a an and are as at be but by for if in into is it no not of on or such that the \
                                  their then there these they this to was will with";

/// The library's lists are Snowball's, as NLTK has edited them. Each language comes with its code there, the words that
/// Lucene's list has besides, and those that it lacks.
const STOP_WORDS: &[(&str, &str, &str, &str)] = &[
    ("danish", "da", "", ""),
    ("dutch", "nl", "", ""),
    ("finnish", "fi", "tuota tällä", "tallä tuotä"),
    (
        "french",
        "fr",
        "ceci cela celà cet cette ici leurs quel quelle quelles quels sans soi",
        "as aura auras avions ayante ayantes ayants est fût sommes son étante étantes étants été étés",
    ),
    ("german", "de", "unse unsem unsen unses", "dass unsere unserem unseren unseres"),
    ("hungarian", "hu", "első elő először előtt ő ők őket", "elsõ elõ elõször elõtt õ õk õket"),
    ("italian", "it", "", ""),
    ("norwegian", "no", "", ""),
    ("portuguese", "pt", "", "estar haver ser é"),
    ("russian", "ru", "говорил жизнь кажется сегодня сказал сказала сказать человек", ""),
    ("spanish", "es", "sido siendo", "sentid sentida sentidas sentido sentidos siente sintiendo"),
    ("swedish", "sv", "sitt", "sitta"),
];

fn algorithm(language: &str) -> Option<Algorithm> {
    Some(match language {
        "arabic" => Algorithm::Arabic,
        "armenian" => Algorithm::Armenian,
        "basque" => Algorithm::Basque,
        "catalan" => Algorithm::Catalan,
        "danish" => Algorithm::Danish,
        // Snowball 3 gave this name to another stemmer.
        "dutch" => Algorithm::DutchPorter,
        "english" => Algorithm::English,
        "estonian" => Algorithm::Estonian,
        "finnish" => Algorithm::Finnish,
        "french" => Algorithm::French,
        "german" | "german2" => Algorithm::German,
        "hungarian" => Algorithm::Hungarian,
        "irish" => Algorithm::Irish,
        "italian" => Algorithm::Italian,
        "lithuanian" => Algorithm::Lithuanian,
        "norwegian" => Algorithm::Norwegian,
        "porter" => Algorithm::Porter,
        "portuguese" => Algorithm::Portuguese,
        "romanian" => Algorithm::Romanian,
        "russian" => Algorithm::Russian,
        "serbian" => Algorithm::Serbian,
        "spanish" => Algorithm::Spanish,
        "swedish" => Algorithm::Swedish,
        "turkish" => Algorithm::Turkish,
        _ => return None,
    })
}

pub(super) fn has_stemmer(language: &str) -> bool {
    algorithm(language).is_some()
}

pub(super) fn stem<'a>(language: &str, word: &'a str) -> Cow<'a, str> {
    algorithm(language).map_or(word.into(), |algorithm| Stemmer::create(algorithm).stem(word))
}

pub(super) fn greek_stem(word: &str) -> Cow<'_, str> {
    Stemmer::create(Algorithm::Greek).stem(word)
}

pub(super) fn stop_words(language: &str) -> Option<BTreeSet<String>> {
    if language == "english" {
        return Some(ENGLISH_STOP_WORDS.split(' ').map(str::to_owned).collect());
    }
    let listed = include_str!("stop_words.txt").lines().filter_map(|line| line.split_once(' '));
    if let Some((_, words)) = listed.filter(|(name, _)| *name != "#").find(|(name, _)| *name == language) {
        return Some(words.split(' ').map(str::to_owned).collect());
    }
    let &(_, code, more, fewer) = STOP_WORDS.iter().find(|(name, ..)| *name == language)?;
    let kept = stop_words::lookup(code)?.iter().copied().filter(|word| !fewer.split(' ').any(|other| other == *word));
    Some(kept.chain(more.split_whitespace()).map(str::to_owned).collect())
}
