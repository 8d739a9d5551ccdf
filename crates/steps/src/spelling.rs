//! How many edits apart two words are.
//!
//! A row of the usual table of distances is a state of the word's Levenshtein automaton. So the rows of one word also
//! tell the next beginning that can lead to a match, and a walk through a dictionary skips all that lies between.

use epochal_model::Fuzzy;
use epochal_store::count_values;

const MAX_EDITS: usize = 2;
/// Stands for any distance that is too great.
const FAR: u8 = MAX_EDITS as u8 + 1;

/// The distances from a beginning of one word to those beginnings of the other whose lengths differ by few enough, the shortest first.
type Band = [u8; 2 * MAX_EDITS + 1];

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
    /// One for each length of `seen`, from 0.
    rows: Vec<Band>,
    max_edits: u8,
    /// Whether no word that begins with `seen` is near enough.
    is_hopeless: bool,
    /// The fixed characters, and after them what [`Speller::next_beginning`] last made.
    beginning: String,
    fixed_bytes: usize,
}

impl<'a> Speller<'a> {
    /// Prepares to measure against a fuzzy word.
    pub fn new(fuzzy: &'a Fuzzy) -> Speller<'a> {
        let wanted: Vec<char> = fuzzy.word.chars().skip(fuzzy.fixed).collect();
        let beginning = String::from_iter(fuzzy.word.chars().take(fuzzy.fixed));
        let to_nothing = |place: usize| place.checked_sub(MAX_EDITS).filter(|&len| len <= wanted.len());
        let rows = vec![std::array::from_fn(|place| to_nothing(place).map_or(FAR, |len| len as u8))];
        Speller {
            fuzzy,
            rows,
            max_edits: fuzzy.edits.min(MAX_EDITS as u8),
            wanted,
            seen: Vec::new(),
            is_hopeless: false,
            fixed_bytes: beginning.len(),
            beginning,
        }
    }

    /// The edits, if they are few enough. The word must begin with the characters that are fixed.
    pub fn edits(&mut self, word: &str) -> Option<usize> {
        let mut letters = word.chars().skip(self.fuzzy.fixed).peekable();
        let shared = self.seen.iter().take_while(|seen| letters.next_if_eq(seen).is_some()).count();
        if self.is_hopeless && shared == self.seen.len() {
            return None;
        }
        self.seen.truncate(shared);
        self.rows.truncate(shared + 1);
        self.is_hopeless = false;
        for letter in letters {
            self.add_row(letter);
            self.is_hopeless = self.rows[self.seen.len()].iter().all(|&distance| distance > self.max_edits);
            if self.is_hopeless {
                return None;
            }
        }
        let place = (self.wanted.len() + MAX_EDITS).checked_sub(self.seen.len())?;
        self.rows[self.seen.len()].get(place).filter(|&&distance| distance <= self.max_edits).map(|&it| it.into())
    }

    /// Whether any keyword at all is near enough. The work is [counted](count_values).
    pub fn is_near(&mut self, keyword: &[u8]) -> bool {
        count_values(keyword.len() * size_of::<Band>() + self.fuzzy.word.len());
        keyword.starts_with(&self.beginning.as_bytes()[..self.fixed_bytes])
            && str::from_utf8(keyword).is_ok_and(|keyword| self.edits(keyword).is_some())
    }

    /// Whether the last word was given up on before its end, or at that.
    pub fn is_hopeless(&self) -> bool {
        self.is_hopeless
    }

    /// After a word that is hopeless, the first string that a word which is near enough can begin with, if there is any.
    pub fn next_beginning(&mut self) -> Option<&str> {
        let max_edits = self.max_edits;
        let (len, letter) = self.seen.iter().zip(&self.rows).enumerate().rev().find_map(|(len, (&letter, row))| {
            let next = if row.iter().any(|&distance| distance < max_edits) {
                (letter..=char::MAX).nth(1)
            } else {
                // With no edit left, only a letter of the word itself leads on.
                let reached = (len..).zip(row).filter(|&(_, &distance)| distance == max_edits);
                reached
                    .filter_map(|(at, _)| self.wanted.get(at.checked_sub(MAX_EDITS)?))
                    .copied()
                    .filter(|&wanted| wanted > letter)
                    .min()
            };
            Some((len, next?))
        })?;
        self.beginning.truncate(self.fixed_bytes);
        self.beginning.extend(self.seen[..len].iter().chain([&letter]));
        Some(&self.beginning)
    }

    fn add_row(&mut self, letter: char) {
        let Speller { fuzzy, wanted, seen, rows, .. } = self;
        let (last, mut row) = (rows[seen.len()], Band::default());
        for place in 0..row.len() {
            let shorter = place.checked_sub(1).map_or(FAR, |it| row[it]);
            let gap = shorter.min(last.get(place + 1).copied().unwrap_or(FAR)) + 1;
            let best = match (seen.len() + 1 + place).checked_sub(MAX_EDITS).filter(|&len| len <= wanted.len()) {
                None => FAR,
                Some(0) => gap,
                Some(len) => {
                    let (other, before) = (wanted[len - 1], wanted[..len - 1].last());
                    let is_swapped = fuzzy.swaps && before == Some(&letter) && seen.last() == Some(&other);
                    let swap = if is_swapped { rows[seen.len() - 1][place] + 1 } else { FAR };
                    gap.min(swap).min(last[place] + u8::from(letter != other))
                }
            };
            row[place] = best.min(FAR);
        }
        rows.push(row);
        seen.push(letter);
    }
}

#[cfg(test)]
proptest::proptest! {
    #[test]
    fn the_edits_are_those_of_the_whole_table(a in "[abé]{0,8}", b in "[abé]{0,8}", edits in 0..=2u8, swaps: bool) {
        let (x, y) = (Vec::from_iter(a.chars()), Vec::from_iter(b.chars()));
        let mut table = Vec::from_iter((0..=x.len()).map(|i| Vec::from_iter(i..=i + y.len())));
        for (i, j) in (1..=x.len()).flat_map(|i| (1..=y.len()).map(move |j| (i, j))) {
            let is_swapped = swaps && i > 1 && j > 1 && (x[i - 1], x[i - 2]) == (y[j - 2], y[j - 1]);
            let swap = if is_swapped { table[i - 2][j - 2] + 1 } else { usize::MAX };
            let gap = table[i - 1][j].min(table[i][j - 1]) + 1;
            table[i][j] = gap.min(swap).min(table[i - 1][j - 1] + usize::from(x[i - 1] != y[j - 1]));
        }
        let fuzzy = Fuzzy { field: epochal_model::FieldId(0), word: a, edits, swaps, fixed: 0, max_words: 1 };
        assert_eq!(Speller::new(&fuzzy).edits(&b), Some(table[x.len()][y.len()]).filter(|&it| it <= edits.into()));
    }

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
