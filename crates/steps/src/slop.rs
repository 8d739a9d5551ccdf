//! Finds a phrase whose words may be some moves out of place, as Lucene does.

use std::collections::BTreeMap;
use std::ops::Range;

/// One of a phrase's places that is no gap.
#[derive(Clone, Copy)]
pub struct FilledPlace {
    place: usize,
    /// Those that have the same cannot be at one position of a text.
    family: usize,
}

/// Takes the words that may fill each place of a phrase. If it `shares_positions`, two places can be filled at one position, as by
/// a word and its synonym, unless common words link them.
pub fn filled_places<W: Ord>(
    phrase: impl Iterator<Item = impl Iterator<Item = W>>,
    shares_positions: bool,
) -> Vec<FilledPlace> {
    let (mut filled, mut first_uses) = (Vec::<FilledPlace>::new(), BTreeMap::new());
    for (place, words) in phrase.enumerate().take(u64::BITS as usize) {
        let own = filled.len();
        for word in words {
            filled.resize(own + 1, FilledPlace { place, family: if shares_positions { own } else { 0 } });
            let [from, to] = [own, *first_uses.entry(word).or_insert(own)].map(|number| filled[number].family);
            if from != to {
                filled.iter_mut().filter(|it| it.family == from).for_each(|it| it.family = to);
            }
        }
    }
    filled
}

/// Some words of a text, one for each of the phrase's.
pub struct Window {
    /// How many moves of one place would make them the phrase.
    pub moves: usize,
    /// From the first of them to the last.
    pub span: Range<usize>,
}

/// Where one of the phrase's words is in the text.
#[derive(Clone, Copy)]
struct Cursor {
    place: usize,
    family: usize,
    at: usize,
}

impl Cursor {
    /// Where the phrase would begin, if this word were in its place.
    fn origin(self) -> isize {
        self.at as isize - self.place as isize
    }
}

/// The tightest windows from left to right. Bit *n* of `text[at]` says that the word there can fill the phrase's place *n*.
/// There must be two or more `places`.
pub fn windows(text: &[u64], places: &[FilledPlace]) -> impl Iterator<Item = Window> {
    let mut sweep = Sweep { text, cursors: Vec::new(), is_over: false };
    for &FilledPlace { place, family } in places {
        sweep.cursors.push(Cursor { place, family, at: 0 });
        sweep.is_over = sweep.is_over || sweep.seek(sweep.cursors.len() - 1, 0).is_none();
    }
    assert!(sweep.cursors.len() > 1, "a phrase has several words");
    std::iter::from_fn(move || (!sweep.is_over).then(|| sweep.next_window()))
}

struct Sweep<'a> {
    text: &'a [u64],
    /// By ascending place. No two of a family are at the same position.
    cursors: Vec<Cursor>,
    is_over: bool,
}

impl Sweep<'_> {
    /// Moves the hindmost cursor on until it passes another.
    fn next_window(&mut self) -> Window {
        let all = 0..self.cursors.len();
        let origin = |number: usize| self.cursors[number].origin();
        let hindmost = all.clone().min_by_key(|&number| origin(number)).expect("there are several");
        let second = all.filter(|&number| number != hindmost).map(origin).min().expect("there are several");
        let mut best = self.window();
        loop {
            self.is_over = self.seek(hindmost, self.cursors[hindmost].at + 1).is_none();
            if self.is_over || self.cursors[hindmost].origin() > second {
                return best;
            }
            best = std::cmp::min_by_key(best, self.window(), |window| window.moves);
        }
    }

    fn window(&self) -> Window {
        let origins = || self.cursors.iter().map(|cursor| cursor.origin());
        let ats = || self.cursors.iter().map(|cursor| cursor.at);
        let moves = origins().max().unwrap_or(0).abs_diff(origins().min().unwrap_or(0));
        Window { moves, span: ats().min().unwrap_or(0)..ats().max().unwrap_or(0) + 1 }
    }

    /// Puts a cursor on its first word from some position on. Of two that meet, the later in the phrase goes on.
    fn seek(&mut self, mut number: usize, mut from: usize) -> Option<()> {
        loop {
            let Cursor { place, family, .. } = self.cursors[number];
            let at = from + self.text.get(from..)?.iter().position(|fills| fills >> place & 1 == 1)?;
            self.cursors[number].at = at;
            let is_in_the_way = |other: Cursor| other.at == at && other.family == family;
            let Some(met) =
                (0..self.cursors.len()).find(|&other| other != number && is_in_the_way(self.cursors[other]))
            else {
                return Some(());
            };
            number = number.max(met);
            from = at + 1;
        }
    }
}

#[test]
fn a_window_counts_the_moves_that_would_make_the_phrase() {
    let moves = |phrase: &str, text: &str| {
        let fills = |word| phrase.bytes().enumerate().map(|(place, wanted)| u64::from(word == wanted) << place).sum();
        let text: Vec<u64> = text.bytes().map(fills).collect();
        Vec::from_iter(
            windows(&text, &filled_places(phrase.bytes().map(std::iter::once), true)).map(|window| window.moves),
        )
    };
    assert_eq!(moves("ab", "aaxb"), [1]);
    assert_eq!(moves("ab", "ba"), [2]);
    assert_eq!(moves("abc", "axbc"), [1]);
    assert_eq!(moves("aa", "axa"), [1]);
    assert_eq!(moves("aa", "a"), [0; 0]);
}
