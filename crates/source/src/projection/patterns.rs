//! Matches the paths of a source against patterns, in which `*` stands for any characters, dots included.
//!
//! A path is never spelled out. A [`Place`] holds how far each pattern has got with it, and goes on from there with
//! each key inside. So each byte of each key is looked at once, however deep it lies and however many stars there are.

use smallvec::SmallVec;

/// So many are sooner compared with a key one by one than searched.
pub const FEW_PATTERNS: usize = 16;

/// A bit for each place in the patterns that have stars.
type States = SmallVec<[u64; 1]>;

/// The includes of a filter, or its excludes.
pub struct Patterns<'a> {
    /// Those without a star, in order.
    plain: SmallVec<[&'a [u8]; 4]>,
    /// Has the [`bit_of`] each one's first byte, or all bits if any has a star. Most keys are ruled out by it.
    initials: u64,
    starred: Option<Box<Automaton>>,
}

/// The start of a key, after the path of its object and a dot.
pub struct Place<'a> {
    /// As in the [`Patterns`], but all bits are set inside an object.
    initials: u64,
    starred: Option<&'a Automaton>,
    /// The plain patterns that begin with that, and how long it is.
    plain: &'a [&'a [u8]],
    depth: usize,
    states: States,
}

/// What patterns make of a member of an object.
pub enum Verdict<'a> {
    /// One matches its path, or that of an object that a dotted key passes through.
    Whole,
    /// One may match something inside its value.
    Inside(Place<'a>),
    Missed,
}

impl<'a> Patterns<'a> {
    pub fn new(patterns: &'a [String]) -> Patterns<'a> {
        let (starred, mut plain): (SmallVec<[&[u8]; 4]>, SmallVec<_>) =
            patterns.iter().map(String::as_bytes).partition(|pattern| pattern.contains(&b'*'));
        plain.sort_unstable();
        let initials = plain
            .iter()
            .fold(if starred.is_empty() { 0 } else { u64::MAX }, |initials, pattern| initials | bit_of(pattern));
        Patterns { plain, initials, starred: (!starred.is_empty()).then(|| Automaton::new(&starred).into()) }
    }

    /// The start of a source's own keys, unless there are no patterns.
    pub fn root(&self) -> Option<Place<'_>> {
        let states = self.starred.as_ref().map_or(States::new(), |automaton| automaton.starts.clone());
        (!self.plain.is_empty() || !states.is_empty()).then_some(Place {
            initials: self.initials,
            starred: self.starred.as_deref(),
            plain: &self.plain,
            depth: 0,
            states,
        })
    }
}

/// Stands for the first byte of a key or a pattern. An empty first part is followed by a dot, or by nothing.
fn bit_of(text: &[u8]) -> u64 {
    1 << (text.first().unwrap_or(&b'.') % 64)
}

impl<'a> Place<'a> {
    #[inline]
    pub fn judge(&self, key: &str) -> Verdict<'a> {
        if self.initials & bit_of(key.as_bytes()) == 0 {
            return Verdict::Missed;
        }
        let key = key.as_bytes();
        if self.starred.is_none() && self.plain.len() <= FEW_PATTERNS {
            let mut rests = self.plain.iter().map(|pattern| &pattern[self.depth..]);
            match rests.find(|rest| rest.iter().zip(key).all(|(a, b)| a == b)) {
                None => return Verdict::Missed,
                Some(rest) if rest.len() == key.len() => return Verdict::Whole,
                Some(_) => {}
            }
        }
        self.follow(key)
    }

    fn follow(&self, key: &[u8]) -> Verdict<'a> {
        let mut plain = self.plain;
        let mut depth = self.depth;
        let mut states = if self.states.is_empty() { States::new() } else { self.states.clone() };
        for part in key.split(|&byte| byte == b'.') {
            plain = starting_with(plain, depth, part);
            depth += part.len();
            if plain.first().is_some_and(|shortest| shortest.len() == depth) {
                return Verdict::Whole;
            }
            plain = starting_with(plain, depth, b".");
            depth += 1;
            if let Some(automaton) = self.starred {
                part.iter().for_each(|&byte| automaton.step(&mut states, byte));
                if automaton.accepts(&states) {
                    return Verdict::Whole;
                }
                automaton.step(&mut states, b'.');
            }
        }
        if plain.is_empty() && states.iter().all(|&word| word == 0) {
            return Verdict::Missed;
        }
        Verdict::Inside(Place { initials: u64::MAX, starred: self.starred, plain, depth, states })
    }
}

/// Narrows sorted patterns, which are alike up to `depth`, to those that go on with `text`.
#[inline]
fn starting_with<'a>(patterns: &'a [&'a [u8]], depth: usize, text: &[u8]) -> &'a [&'a [u8]] {
    let from = &patterns[patterns.partition_point(|pattern| &pattern[depth..] < text)..];
    match from {
        [first, ..] if !first[depth..].starts_with(text) => &[],
        [] | [_] => from,
        _ => &from[..from.partition_point(|pattern| pattern[depth..].starts_with(text))],
    }
}

/// Runs all the patterns at once, by the Shift-And method. Each has a state for its start, and one after each byte
/// that is not a star. A star lets the state before it stay.
struct Automaton {
    starts: States,
    stays: States,
    ends: States,
    /// For each byte in turn, the states that it leads into.
    entered: Vec<u64>,
}

impl Automaton {
    fn new(patterns: &[&[u8]]) -> Automaton {
        let count = |pattern: &&[u8]| 1 + pattern.iter().filter(|&&byte| byte != b'*').count();
        let words = patterns.iter().map(count).sum::<usize>().div_ceil(64);
        let none = || States::from_elem(0, words);
        let mut this = Automaton { starts: none(), stays: none(), ends: none(), entered: vec![0; 256 * words] };
        let set = |states: &mut [u64], state: usize| states[state / 64] |= 1 << (state % 64);
        let mut state = 0;
        for pattern in patterns {
            set(&mut this.starts, state);
            for &byte in *pattern {
                if byte == b'*' {
                    set(&mut this.stays, state);
                } else {
                    state += 1;
                    set(&mut this.entered[usize::from(byte) * words..], state);
                }
            }
            set(&mut this.ends, state);
            state += 1;
        }
        this
    }

    fn step(&self, states: &mut [u64], byte: u8) {
        let entered = &self.entered[usize::from(byte) * states.len()..];
        let mut carry = 0;
        for ((word, entered), stays) in states.iter_mut().zip(entered).zip(&self.stays) {
            let moved = *word << 1 | std::mem::replace(&mut carry, *word >> 63);
            *word = moved & entered | *word & stays;
        }
    }

    fn accepts(&self, states: &[u64]) -> bool {
        states.iter().zip(&self.ends).any(|(word, ends)| word & ends != 0)
    }
}
