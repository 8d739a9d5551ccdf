//! How many edits apart two words are.

use epochal_model::Fuzzy;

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
}

impl<'a> Speller<'a> {
    /// Prepares to measure against a fuzzy word.
    pub fn new(fuzzy: &'a Fuzzy) -> Speller<'a> {
        let wanted: Vec<char> = fuzzy.word.chars().skip(fuzzy.fixed).take(Fuzzy::MAX_CHARS).collect();
        Speller { fuzzy, distances: (0..=wanted.len()).collect(), wanted, seen: Vec::new(), is_hopeless: false }
    }

    /// The edits, if they are few enough. The word must begin with the characters that are fixed.
    pub fn edits(&mut self, word: &str) -> Option<usize> {
        let (width, most) = (self.wanted.len() + 1, usize::from(self.fuzzy.edits));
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
