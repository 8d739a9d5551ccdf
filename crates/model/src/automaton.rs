//! Regular expressions, in the form in which they travel.

use serde::{Deserialize, Serialize};

/// A deterministic automaton over the bytes of a word. A gateway builds it once, and groups only follow it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Automaton {
    /// For each byte, its column in `transitions`. Bytes that the expression does not tell apart share one.
    pub columns: Vec<u8>,
    /// For each state, a row of the next states. It starts in state 0, and any state without a row rejects.
    pub transitions: Vec<Vec<u16>>,
    /// For each state, whether a word may end in it.
    pub accepts: Vec<bool>,
}

impl Automaton {
    /// The state from which no word is accepted.
    pub const DEAD: u16 = u16::MAX;

    /// Whether the whole word fits. Each of its bytes is read once at most.
    pub fn fits(&self, word: &str) -> bool {
        word.bytes().try_fold(0, |state, byte| self.next(state, byte)).is_some_and(|state| self.may_end(state))
    }

    /// The first characters of every word that fits, as far as `max_bytes`.
    pub fn prefix(&self, max_bytes: usize) -> String {
        let mut prefix = Vec::new();
        let mut state = 0;
        while prefix.len() < max_bytes && !self.may_end(state) {
            let mut ways = (0..=u8::MAX).filter_map(|byte| Some((byte, self.next(state, byte)?)));
            let (Some((byte, next)), None) = (ways.next(), ways.next()) else { break };
            prefix.push(byte);
            state = next;
        }
        prefix.utf8_chunks().next().map_or("", |chunk| chunk.valid()).into()
    }

    /// About how much memory it takes.
    pub fn bytes(&self) -> usize {
        let of_row = |row: &Vec<u16>| size_of::<Vec<u16>>() + size_of_val(&row[..]);
        self.columns.len() + self.accepts.len() + self.transitions.iter().map(of_row).sum::<usize>()
    }

    fn next(&self, state: u16, byte: u8) -> Option<u16> {
        let column = *self.columns.get(usize::from(byte))?;
        let next = *self.transitions.get(usize::from(state))?.get(usize::from(column))?;
        (next != Automaton::DEAD).then_some(next)
    }

    fn may_end(&self, state: u16) -> bool {
        self.accepts.get(usize::from(state)) == Some(&true)
    }
}
