//! How many edits apart two words are.
//!
//! A row of the usual table of distances is a state of the word's Levenshtein automaton. So the rows of one word also
//! tell the next beginning that can lead to a match, and a walk through a dictionary skips all that lies between.

use epochal_model::Fuzzy;
use epochal_store::count_values;

/// Of two words that are so many edits apart, of which the shorter has so many characters.
pub fn likeness(edits: usize, length: usize) -> f32 {
    if edits == 0 { 1.0 } else { 1.0 - edits as f32 / length as f32 }
}

/// Measures many words against one. It is quickest if they come in order, as it keeps its work on what each has in
/// common with the one before, and gives up on a beginning that is too far off.
pub struct Speller<'a> {
    fuzzy: &'a Fuzzy,
    wanted: Vec<char>,
    /// The beginning of the last word, as far as it was measured.
    seen: Vec<char>,
    /// A row for each length of `seen`, from 0, holding the distance to each length of `wanted`.
    distances: Vec<usize>,
    /// Whether no word that begins with `seen` is near enough.
    is_hopeless: bool,
    /// The fixed characters, and after them what [`Speller::next_beginning`] last made.
    beginning: String,
    fixed_bytes: usize,
}

impl<'a> Speller<'a> {
    /// Prepares to measure against a fuzzy word.
    pub fn new(fuzzy: &'a Fuzzy) -> Speller<'a> {
        let wanted: Vec<char> = fuzzy.word.chars().skip(fuzzy.fixed).take(Fuzzy::MAX_CHARS).collect();
        let beginning = String::from_iter(fuzzy.word.chars().take(fuzzy.fixed));
        let distances = (0..=wanted.len()).collect();
        Speller {
            fuzzy,
            distances,
            wanted,
            seen: Vec::new(),
            is_hopeless: false,
            fixed_bytes: beginning.len(),
            beginning,
        }
    }

    /// The edits, if they are few enough. The word must begin with the characters that are fixed.
    pub fn edits(&mut self, word: &str) -> Option<usize> {
        let width = self.wanted.len() + 1;
        let most = usize::from(self.fuzzy.edits);
        let mut letters = word.chars().skip(self.fuzzy.fixed).peekable();
        let shared = self.seen.iter().take_while(|seen| letters.next_if_eq(seen).is_some()).count();
        if self.is_hopeless && shared == self.seen.len() {
            return None;
        }
        self.seen.truncate(shared);
        self.distances.truncate((shared + 1) * width);
        self.is_hopeless = false;
        for letter in letters {
            self.add_row(letter);
            self.is_hopeless = self.distances.iter().rev().take(width).all(|&distance| distance > most);
            if self.is_hopeless {
                return None;
            }
        }
        self.distances.last().copied().filter(|&distance| distance <= most)
    }

    /// Whether any keyword at all is near enough. The work is [counted](count_values).
    pub fn is_near(&mut self, keyword: &[u8]) -> bool {
        count_values(keyword.len().min(Fuzzy::MAX_CHARS) * (1 + self.wanted.len()));
        keyword.starts_with(&self.beginning.as_bytes()[..self.fixed_bytes])
            && str::from_utf8(keyword).is_ok_and(|keyword| self.edits(keyword).is_some())
    }

    /// Whether the last word was given up on before its end, or at that.
    pub fn is_hopeless(&self) -> bool {
        self.is_hopeless
    }

    /// After a word that is hopeless, the first string that a word which is near enough can begin with, if there is any.
    pub fn next_beginning(&mut self) -> Option<&str> {
        let max_edits = usize::from(self.fuzzy.edits);
        let rows = self.distances.chunks(self.wanted.len() + 1);
        let (len, letter) = self.seen.iter().zip(rows).enumerate().rev().find_map(|(len, (&letter, row))| {
            let next = if row.iter().any(|&distance| distance < max_edits) {
                (letter..=char::MAX).nth(1)
            } else {
                // With no edit left, only a letter of the word itself leads on.
                let reached = self.wanted.iter().zip(row).filter(|&(_, &distance)| distance == max_edits);
                reached.map(|(&wanted, _)| wanted).filter(|&wanted| wanted > letter).min()
            };
            Some((len, next?))
        })?;
        self.beginning.truncate(self.fixed_bytes);
        self.beginning.extend(self.seen[..len].iter().chain([&letter]));
        Some(&self.beginning)
    }

    fn add_row(&mut self, letter: char) {
        let Speller { fuzzy, wanted, seen, distances, .. } = self;
        let width = wanted.len() + 1;
        distances.push(seen.len() + 1);
        for (column, &other) in wanted.iter().enumerate() {
            let here = distances.len();
            let gap = distances[here - 1].min(distances[here - width]) + 1;
            let mut best = gap.min(distances[here - width - 1] + usize::from(letter != other));
            if fuzzy.swaps && column > 0 && wanted[column - 1] == letter && seen.last() == Some(&other) {
                best = best.min(distances[here - 2 * width - 2] + 1);
            }
            distances.push(best);
        }
        seen.push(letter);
    }
}

#[cfg(test)]
proptest::proptest! {
    #[test]
    fn skipping_passes_over_no_word_that_is_near_enough(
        word in "[abcé]{0,7}",
        dictionary in proptest::collection::btree_set("[abcdé]{0,7}", 0..400),
        edits in 0..=2u8,
        swaps: bool,
    ) {
        let fuzzy = Fuzzy { field: epochal_model::FieldId(0), word, edits, swaps, fixed: 0, max_words: 1 };
        let mut speller = Speller::new(&fuzzy);
        let mut found = Vec::new();
        let mut target = Some(String::new());
        for other in &dictionary {
            if target.as_ref().is_some_and(|target| other >= target) {
                found.extend(speller.edits(other).map(|_| other));
                if speller.is_hopeless() {
                    target = speller.next_beginning().map(String::from);
                }
            }
        }
        assert_eq!(found, Vec::from_iter(dictionary.iter().filter(|it| Speller::new(&fuzzy).edits(it).is_some())));
    }
}
