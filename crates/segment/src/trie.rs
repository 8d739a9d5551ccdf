//! A set of words in memory, which finds those that are spelt nearly as one is.
//!
//! The nodes are numbered level by level, so a node's children lie together, and end where the next node's begin. The walk
//! keeps the states of a Levenshtein automaton as bits (Wu and Manber, 1992), so a step takes a dozen instructions.

use crate::checked::Checked;
use crate::codec::prefetch;
use crate::damage::{ensure_intact, evened, is_even};
use crate::time_limit::count_values;
use std::ops::Range;

/// A node has a byte of its word, then whether a word ends there, its parity, and where its children begin.
const ENDS_A_WORD: u32 = 1 << 8;
const PARITY_BIT: u32 = 9;
const OFFSET_SHIFT: u32 = 10;
/// So many nodes count their children's places from one base. Each has at most 256.
const NODES_PER_BASE: usize = 1 << (u32::BITS - OFFSET_SHIFT - u8::BITS);
/// The clock may be looked at after so many nodes.
const NODES_PER_COUNT: usize = 4096;

pub struct Trie {
    /// After the last comes one more, which only tells where the last one's children end.
    nodes: Vec<u32>,
    bases: Vec<Checked<u32>>,
    words: usize,
}

/// Takes words in order.
pub struct TrieBuilder {
    /// By depth, each node's byte, whether a word ends there, and how many children it has.
    levels: Vec<Vec<(u8, bool, u16)>>,
    last: Vec<u8>,
    nodes: usize,
    words: usize,
}

/// What the words that are near one have in common.
pub struct Near<'a> {
    fixed: &'a [u8],
    rest: Vec<char>,
    /// For each character of ASCII, a bit after each place of the `rest` that has it.
    places: [u64; 128],
    swaps: bool,
}

/// By edits, a bit for each length of the wanted word that has been reached with at most so many.
#[derive(Clone, Copy)]
struct States {
    reached: [u64; 3],
    /// Likewise for the lengths that will be, with one more, if the next character completes a swap.
    swapping: [u64; 2],
}

struct Walk<'a, F> {
    trie: &'a Trie,
    near: &'a Near<'a>,
    edits: usize,
    /// The bit of the whole length.
    end: u64,
    word: Vec<u8>,
    each: F,
    /// Of all nodes that have been read.
    parity: u32,
    uncounted: usize,
}

impl Default for TrieBuilder {
    fn default() -> TrieBuilder {
        TrieBuilder { levels: vec![vec![(0, false, 0)]], last: Vec::new(), nodes: 1, words: 0 }
    }
}

impl TrieBuilder {
    /// A word may come again. One that is too long to be near any other is left out.
    pub fn push(&mut self, word: &[u8]) {
        if word.len() > Trie::MAX_BYTES {
            return;
        }
        assert!(self.last[..] <= *word, "words come in order");
        let shared = self.last.iter().zip(word).take_while(|(a, b)| a == b).count();
        self.levels.resize_with(self.levels.len().max(word.len() + 1), Vec::new);
        for (depth, &byte) in word.iter().enumerate().skip(shared) {
            self.levels[depth].last_mut().expect("the word so far has a node").2 += 1;
            self.levels[depth + 1].push((byte, false, 0));
        }
        let (_, ends_a_word, _) = self.levels[word.len()].last_mut().expect("the word has a node");
        self.words += usize::from(!std::mem::replace(ends_a_word, true));
        self.nodes += word.len() - shared;
        self.last.truncate(shared);
        self.last.extend_from_slice(&word[shared..]);
    }

    /// About what the trie will take.
    pub fn bytes(&self) -> usize {
        self.nodes * size_of::<u32>()
    }

    pub fn finish(self) -> Trie {
        let mut trie = Trie { nodes: Vec::with_capacity(self.nodes + 1), bases: Vec::new(), words: self.words };
        let (mut base, mut first_child) = (0, 1);
        for (byte, ends_a_word, children) in self.levels.into_iter().flatten().chain([(0, false, 0)]) {
            if trie.nodes.len().is_multiple_of(NODES_PER_BASE) {
                base = first_child;
                trie.bases.push(Checked::new(base));
            }
            let node = (first_child - base) << OFFSET_SHIFT | (u32::from(ends_a_word) * ENDS_A_WORD) | u32::from(byte);
            trie.nodes.push(evened(node.into(), PARITY_BIT) as u32);
            first_child += u32::from(children);
        }
        trie
    }
}

impl<'a> Near<'a> {
    /// A word has a bit for each of its lengths.
    const MAX_CHARS: usize = u64::BITS as usize - 2;
    pub const MAX_EDITS: u8 = 2;

    /// The first so many characters must stay. `None` if the word is too long.
    pub fn new(word: &'a str, fixed: usize, swaps: bool) -> Option<Near<'a>> {
        (word.chars().count() <= Near::MAX_CHARS).then_some(())?;
        let (fixed, rest) = word.split_at(word.chars().take(fixed).map(char::len_utf8).sum());
        let mut places = [0; 128];
        rest.chars().zip(1..).filter(|(it, _)| it.is_ascii()).for_each(|(it, after)| places[it as usize] |= 1 << after);
        Some(Near { fixed: fixed.as_bytes(), rest: rest.chars().collect(), places, swaps })
    }
}

impl Trie {
    const MAX_BYTES: usize = (Near::MAX_CHARS + Near::MAX_EDITS as usize) * char::MAX.len_utf8();

    /// The number of words.
    pub fn len(&self) -> usize {
        self.words
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&self.nodes[..])
    }

    pub fn contains(&self, word: &[u8]) -> bool {
        self.find(word).is_some_and(|node| self.node(node) & ENDS_A_WORD != 0)
    }

    /// All of its words, in order.
    pub fn words(&self) -> impl Iterator<Item = smallvec::SmallVec<[u8; 24]>> {
        let (mut word, mut unvisited) = (smallvec::SmallVec::new(), vec![self.children(0)]);
        let empty = (self.node(0) & ENDS_A_WORD != 0).then(|| word.clone());
        empty.into_iter().chain(std::iter::from_fn(move || {
            loop {
                let Some(node) = unvisited.last_mut()?.next() else {
                    unvisited.pop();
                    continue;
                };
                word.truncate(unvisited.len() - 1);
                word.push(self.node(node) as u8);
                unvisited.push(self.children(node));
                if self.node(node) & ENDS_A_WORD != 0 {
                    return Some(word.clone());
                }
            }
        }))
    }

    /// Visits the words within so many edits, in order and with their edits, for as long as `each` says. It may also stop
    /// once it has passed the word `until`.
    pub fn near(&self, near: &Near, edits: u8, until: Option<&[u8]>, each: impl FnMut(&str, usize) -> bool) {
        assert!(edits <= Near::MAX_EDITS);
        let Some(node) = self.find(near.fixed) else { return };
        let end = 1 << near.rest.len();
        let (edits, word) = (edits.into(), near.fixed.to_vec());
        let mut walk = Walk { trie: self, near, edits, end, word, each, parity: 0, uncounted: 0 };
        let states = States { reached: [1, 3, 7].map(|lengths| lengths & (2 * end - 1)), swapping: [0; 2] };
        walk.arrive(node, states, until.filter(|until| until.starts_with(near.fixed)));
        ensure_intact(is_even(walk.parity.into()), "a list of words");
    }

    fn find(&self, word: &[u8]) -> Option<usize> {
        word.iter().try_fold(0, |node, &byte| self.children(node).find(|&child| self.node(child) as u8 == byte))
    }

    #[inline]
    fn node(&self, number: usize) -> u32 {
        ensure_intact(is_even(self.nodes[number].into()), "a list of words");
        self.nodes[number]
    }

    #[inline]
    fn children(&self, node: usize) -> Range<usize> {
        let first =
            |node: usize| (self.bases[node / NODES_PER_BASE].get() + (self.node(node) >> OFFSET_SHIFT)) as usize;
        first(node)..first(node + 1)
    }
}

/// `until` is given only while the word so far is its beginning. Each method tells whether the walk goes on.
impl<F: FnMut(&str, usize) -> bool> Walk<'_, F> {
    /// At the end of a character.
    fn arrive(&mut self, node: usize, states: States, until: Option<&[u8]>) -> bool {
        if self.trie.nodes[node] & ENDS_A_WORD != 0
            && let Some(edits) = states.reached[..=self.edits].iter().position(|lengths| lengths & self.end != 0)
            && let Ok(word) = str::from_utf8(&self.word)
            && !(self.each)(word, edits)
        {
            return false;
        }
        self.descend(node, states, self.word.len(), until)
    }

    /// The next character begins at a byte of the word.
    fn descend(&mut self, node: usize, states: States, start: usize, until: Option<&[u8]>) -> bool {
        let (trie, depth) = (self.trie, self.word.len());
        let children = trie.children(node);
        self.uncounted += children.len();
        if self.uncounted >= NODES_PER_COUNT {
            count_values(std::mem::take(&mut self.uncounted));
        }
        // With no edit left, only the word's own next characters lead on.
        let has_spare = self.edits > 0 && states.reached[self.edits - 1] != 0;
        let leading =
            states.reached[self.edits] << 1 | self.edits.checked_sub(1).map_or(0, |it| states.swapping[it] >> 1);
        if has_spare && let Some(&first) = trie.nodes.get(children.start) {
            let first = trie.bases[children.start / NODES_PER_BASE].unchecked() + (first >> OFFSET_SHIFT);
            (0..children.len().div_ceil(2).min(8)).for_each(|line| prefetch(&trie.nodes, first as usize + 16 * line));
        }
        for (child, &bits) in children.clone().zip(&trie.nodes[children]) {
            self.parity ^= bits;
            let byte = bits as u8;
            if until.is_some_and(|until| until.get(depth) < Some(&byte)) {
                return false;
            }
            let places = self.near.places.get(usize::from(byte)).copied().filter(|_| start == depth);
            if !has_spare && places.is_some_and(|places| places & leading == 0) {
                continue;
            }
            let until = until.filter(|until| until[depth] == byte);
            self.word.push(byte);
            let goes_on = match places {
                Some(places) => self.step(child, states, places, until),
                None => self.step_beyond_ascii(child, states, start, until),
            };
            self.word.pop();
            if !goes_on {
                return false;
            }
        }
        true
    }

    fn step_beyond_ascii(&mut self, node: usize, states: States, start: usize, until: Option<&[u8]>) -> bool {
        match str::from_utf8(&self.word[start..]).map(|it| it.chars().next()) {
            Ok(character) => {
                let places = self.near.rest.iter().zip(1..).filter(|&(&it, _)| Some(it) == character);
                self.step(node, states, places.fold(0, |all, (_, after)| all | 1 << after), until)
            }
            Err(error) => error.error_len().is_some() || self.descend(node, states, start, until),
        }
    }

    /// Takes a character that the wanted word has before some lengths.
    #[inline]
    fn step(&mut self, node: usize, States { reached, swapping }: States, places: u64, until: Option<&[u8]>) -> bool {
        let mut next = [reached[0] << 1 & places, 0, 0];
        for edits in 1..next.len() {
            let fewer = reached[edits - 1];
            let edited = fewer | (fewer | next[edits - 1]) << 1 | swapping[edits - 1] & places << 1;
            next[edits] = (reached[edits] << 1 & places | edited) & (2 * self.end - 1);
        }
        let swapping = [reached[0], reached[1]].map(|lengths| if self.near.swaps { lengths << 2 & places } else { 0 });
        next[self.edits] == 0 || self.arrive(node, States { reached: next, swapping }, until)
    }
}

#[test]
fn a_flipped_bit_is_noticed() {
    for bit in 0..u32::BITS {
        let mut builder = TrieBuilder::default();
        ["oak", "oar", "yew"].iter().for_each(|word| builder.push(word.as_bytes()));
        let mut trie = builder.finish();
        trie.nodes[3] ^= 1 << bit;
        let walk = || trie.near(&Near::new("oak", 0, true).unwrap(), 1, None, |_, _| true);
        assert!(crate::Damage::catch(walk).is_err(), "bit {bit}");
    }
}
