//! The spellings and the stemmers of languages that Snowball does not serve as OpenSearch does.
use super::classes::is_in;
use crate::words::lower_case_into;
use epochal_model::{CharacterClass, Spelling};

pub(super) fn fold(spelling: Spelling, word: &str, out: &mut String) {
    match spelling {
        Spelling::Turkish => lower_case_into(&word.replace("I\u{307}", "i").replace('İ', "i").replace('I', "ı"), out),
        Spelling::Greek => {
            lower_case_into(word, out);
            *out = translated(out, "ςάέήίϊΐύϋΰόώ", "σαεηιιιυυυοω").collect();
        }
        Spelling::Arabic => {
            let is_sign = |letter: &char| matches!(letter, '\u{640}' | '\u{64b}'..='\u{652}');
            let folded = translated(word, "\u{622}\u{623}\u{625}\u{649}\u{629}", "\u{627}\u{627}\u{627}\u{64a}\u{647}");
            out.extend(folded.filter(|letter| !is_sign(letter)));
        }
        Spelling::Romanian => out.extend(translated(word, "ŞşŢţ", "ȘșȚț")),
        Spelling::Scandinavian => {
            let mut letters = word.chars().peekable();
            while let Some(letter) = letters.next() {
                match letter {
                    'a' | 'A' => _ = letters.next_if(|next| "aAeEoO".contains(*next)),
                    'o' | 'O' => _ = letters.next_if(|next| "eEoO".contains(*next)),
                    _ => {}
                }
                out.extend(translated(letter.encode_utf8(&mut [0; 4]), "åäæÅÄÆöøÖØ", "aaaAAAooOO"));
            }
        }
    }
}

/// Each letter of `from` becomes the one at its place in `to`.
fn translated<'a>(word: &'a str, from: &'a str, to: &'a str) -> impl Iterator<Item = char> + 'a {
    word.chars()
        .map(move |letter| from.chars().zip(to.chars()).find(|(old, _)| *old == letter).map_or(letter, |it| it.1))
}

/// Unicode gives the digits of each script ten code points in a row, and puts some such rows side by side.
pub(super) fn plain_digit(character: char) -> char {
    let is_digit = |code: &u32| char::from_u32(*code).is_some_and(|it| is_in(CharacterClass::Digit, it));
    match (0..=u32::from(character)).rev().take_while(is_digit).count() {
        0 => character,
        run => char::from(b'0' + ((run - 1) % 10) as u8),
    }
}

/// Removes the first of some endings that leaves so many characters at least.
fn remove(word: &mut String, least: usize, endings: &str) -> bool {
    let leaves_enough = |stem: &&str| stem.chars().count() >= least;
    let stem = endings.split(' ').find_map(|ending| word.strip_suffix(ending).filter(leaves_enough));
    stem.map(str::len).inspect(|&end| word.truncate(end)).is_some()
}

/// Dolamic and Savoy (2009), for cases and possessives.
pub(super) fn czech(word: &mut String) {
    const CASES: &str = "atech ětem etem atům ech ich ích ého ěmi emi ému ěte ete ěti eti ího iho ími ímu imu ách ata \
                         aty ých ama ami ové ovi ými em es ém ím ům at ám os us ým mi ou a e i o u ů y á é í ý ě";
    remove(word, 3, CASES);
    remove(word, 4, "ov in ův");
    for (ending, plain) in [("čt", "ck"), ("št", "sk"), ("c", "k"), ("č", "k"), ("z", "h"), ("ž", "h")] {
        if remove(word, 0, ending) {
            return word.push_str(plain);
        }
    }
    match word.char_indices().nth_back(1) {
        Some((at, 'e')) => _ = word.remove(at),
        Some((at, 'ů')) if at > 0 => word.replace_range(at..at + 'ů'.len_utf8(), "o"),
        _ => {}
    }
}

/// Larkey, Ballesteros and Connell's Light10 (2007).
pub(super) fn arabic(word: &mut String) {
    let rest = ["ال", "وال", "بال", "كال", "فال", "لل", "و"].into_iter().find_map(|prefix| {
        word.strip_prefix(prefix).filter(|rest| rest.chars().count() >= if prefix == "و" { 3 } else { 2 })
    });
    word.drain(..word.len() - rest.map_or(word.len(), str::len));
    for ending in ["ها", "ان", "ات", "ون", "ين", "يه", "ية", "ه", "ة", "ي"] {
        remove(word, 2, ending);
    }
}

/// The steps of Snowball's Portuguese stemmer, on a word without its accents, and with the regions that Lucene takes.
pub(super) fn brazilian(word: &mut String) {
    const MARKS: [char; 8] = ['"', '\'', '-', ',', ';', '.', '?', '!'];
    const NOUNS: &str = "imentos amentos adores adoras idades acoes imento amento adora ismos istas mente idade acao \
                         ezas icos icas ismo avel ivel ista osos osas ador ivas ivos eza ico ica oso osa iva ivo";
    const VERBS: &str = "issemos essemos assemos ariamos eriamos iriamos iremos eremos aremos avamos iramos eramos \
                         aramos asseis esseis isseis arieis erieis irieis irmos iamos armos ermos areis ereis ireis \
                         asses esses isses astes assem essem issem ardes erdes irdes ariam eriam iriam arias erias \
                         irias estes istes aveis aria eria iria asse esse isse aste este iste arei erei irei aram eram \
                         iram avam arem erem irem ando endo indo arao erao irao adas idas aras eras iras avas ares \
                         eres ires ados idos amos emos imos ieis ada ida ara era ira ava iam ado ido ias ais eis ear \
                         ia ei am em ar er ir as es is eu iu ou";
    let mut lower = String::new();
    lower_case_into(word, &mut lower);
    let plain = String::from_iter(translated(&lower, "áâãéêíóôõúüçñ", "aaaeeiooouucn"));
    let plain = plain.strip_prefix(MARKS).unwrap_or(&plain);
    let plain = plain.strip_suffix(MARKS).unwrap_or(plain);
    let letters = Vec::from_iter(plain.chars());
    if !(3..30).contains(&letters.len()) {
        return;
    }
    *word = plain.into();
    if !letters.iter().all(|&letter| is_in(CharacterClass::Letter, letter)) {
        return;
    }
    // Each region is given by how many letters come before it.
    let is_vowel = |at: usize| "aeiou".contains(letters[at]);
    let after = |from: usize, vowel: bool| (from..letters.len() - 1).find(|&at| is_vowel(at) == vowel).map(|at| at + 1);
    let region = |from: usize| after(from, true).and_then(|next| after(next, false)).unwrap_or(letters.len());
    let (first, second) = (region(0), region(region(0)));
    let of_verbs = if is_vowel(1) { after(2, false).filter(|_| is_vowel(0)) } else { after(2, true) }.unwrap_or(3);
    let replace = |word: &mut String, least, endings, new| remove(word, least, endings).then(|| word.push_str(new));
    let is_altered = replace(word, second, "uciones ucion", "u").is_some()
        || replace(word, second, "logias", "logias").or_else(|| replace(word, second, "logia", "log")).is_some()
        || replace(word, second, "encias encia", "ente").is_some()
        || remove(word, first, "amente")
        || remove(word, second, NOUNS)
        || replace(word, of_verbs - 1, "eiras eira", "eir").is_some()
        || remove(word, of_verbs, VERBS);
    // The last steps go by how the region of verbs ended at first.
    let at_first = String::from_iter(&letters[of_verbs..]);
    match is_altered {
        true => _ = at_first.ends_with("ci") && remove(word, 0, "i"),
        false => _ = remove(word, of_verbs, "os a i o"),
    }
    if at_first.ends_with('e') {
        remove(word, 0, "e");
        _ = at_first.ends_with("gue") && remove(word, 0, "u") || at_first.ends_with("cie") && remove(word, 0, "i");
    }
}
