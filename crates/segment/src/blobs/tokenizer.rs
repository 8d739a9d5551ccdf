//! Cuts blobs into tokens, always taking the longest that comes next.
//!
//! The tokens are in a double-array trie (Aoe, 1989). Where a token ends cannot be predicted, and each step waits for the
//! one before. So there is no branch on the text, and a few blobs go in step so that their waits overlap.

use super::codebook::Token;
use std::collections::VecDeque;
use std::hint::select_unpredictable;
use std::ops::Range;

const LANES: usize = 8;
/// Any `u16` is a node's number, so none needs checking.
const NODES: usize = 1 << u16::BITS;
const ROOT: u16 = 0;
/// The parent of a node that is not in use. The node of this number never is.
const NOBODY: u16 = u16::MAX;

pub struct Tokenizer {
    nodes: Box<[Node; NODES]>,
    tokens: Vec<u16>,
}

#[derive(Clone, Copy)]
#[repr(align(8))]
struct Node {
    parent: u16,
    /// A child's number is this plus its byte.
    base: u16,
    /// The longest token that the way here begins with, and by how many bytes the way is longer.
    token: u16,
    excess: u16,
}

/// One blob on its way.
#[derive(Clone, Copy)]
struct Lane {
    node: u16,
    from: usize,
    end: usize,
    to: usize,
}

impl Tokenizer {
    /// The tokens are distinct, and include every single byte.
    pub fn new(tokens: &[Token]) -> Tokenizer {
        let mut sorted: Vec<(&[u8], u16)> = tokens.iter().map(Token::bytes).zip(0..).collect();
        sorted.sort_unstable();
        let mut nodes = vec![Node { parent: NOBODY, base: 0, token: 0, excess: 0 }; NODES];
        let mut first_free = 1;
        let mut waiting = VecDeque::from([(ROOT, 0, &sorted[..])]);
        while let Some((number, depth, mut below)) = waiting.pop_front() {
            let mut node = nodes[usize::from(number)];
            if let [(bytes, token), longer @ ..] = below
                && bytes.len() == depth
            {
                node = Node { token: *token, excess: 0, ..node };
                below = longer;
            }
            let children: Vec<_> = below.chunk_by(|a, b| a.0[depth] == b.0[depth]).collect();
            let bytes: Vec<u16> = children.iter().map(|child| child[0].0[depth].into()).collect();
            // If the trie is full, the longer tokens are merely never used.
            if let Some(base) = find_room(&nodes, &mut first_free, &bytes) {
                node.base = base;
                for (child, byte) in children.into_iter().zip(bytes) {
                    let place = base.wrapping_add(byte);
                    nodes[usize::from(place)] = Node { parent: number, excess: node.excess + 1, ..node };
                    waiting.push_back((place, depth + 1, child));
                }
            }
            nodes[usize::from(number)] = node;
        }
        Tokenizer { nodes: nodes.try_into().ok().expect("it has that length"), tokens: Vec::new() }
    }

    /// Cuts the blobs that lie one after another in `plain`, up to these ends, and shows each one's tokens.
    pub fn cut(&mut self, plain: &[u8], ends: &[usize], mut each: impl FnMut(&[u16])) {
        // Each blob has room of its own, for the case that every byte is a token.
        self.tokens.resize(self.tokens.len().max(plain.len()), 0);
        let nodes = &*self.nodes;
        let tokens = &mut self.tokens[..plain.len()];
        let starts = || [0].iter().chain(ends);
        let mut waiting = starts().zip(ends).map(|(&from, &end)| Lane { node: ROOT, from, end, to: from }).enumerate();
        let mut done: Vec<Range<usize>> = starts().map(|&start| start..start).take(ends.len()).collect();

        if ends.len() >= LANES {
            let mut running: [_; LANES] = std::array::from_fn(|_| waiting.next().expect("there are enough"));
            let mut is_fed = true;
            while is_fed {
                let mut lanes = running.map(|(_, lane)| lane);
                // No step takes more than a byte.
                while let steps @ 1.. = lanes.iter().map(|lane| lane.end - lane.from).fold(usize::MAX, usize::min) {
                    for _ in 0..steps {
                        lanes.iter_mut().for_each(|lane| lane.step(nodes, plain, tokens));
                    }
                }
                for (slot, lane) in running.iter_mut().zip(lanes) {
                    slot.1 = lane;
                    if !lane.has_more() {
                        match waiting.next() {
                            Some(next) => done[std::mem::replace(slot, next).0].end = lane.finish(nodes, plain, tokens),
                            None => is_fed = false,
                        }
                    }
                }
            }
            running.into_iter().for_each(|(place, lane)| done[place].end = lane.finish(nodes, plain, tokens));
        }
        waiting.for_each(|(place, lane)| done[place].end = lane.finish(nodes, plain, tokens));
        done.into_iter().for_each(|range| each(&tokens[range]));
    }
}

/// A base at which the children for these ascending bytes would all be unused nodes.
fn find_room(nodes: &[Node], first_free: &mut u16, bytes: &[u16]) -> Option<u16> {
    let is_free = |number: u16| ![ROOT, NOBODY].contains(&number) && nodes[usize::from(number)].parent == NOBODY;
    let lowest = *bytes.first()?;
    *first_free = (*first_free..NOBODY).find(|&number| is_free(number))?;
    let mut bases = (*first_free..NOBODY).map(|number| number.wrapping_sub(lowest));
    bases.find(|base| bytes.iter().all(|&byte| is_free(base.wrapping_add(byte))))
}

impl Lane {
    #[inline(always)]
    fn has_more(&self) -> bool {
        self.from < self.end
    }

    /// Goes a byte further down, or else takes the longest token on the way and starts again behind that.
    #[inline(always)]
    fn step(&mut self, nodes: &[Node; NODES], plain: &[u8], tokens: &mut [u16]) {
        let node = &nodes[usize::from(self.node)];
        let child = node.base.wrapping_add(plain[self.from].into());
        let goes_on = nodes[usize::from(child)].parent == self.node;
        tokens[self.to] = node.token;
        self.to += usize::from(!goes_on);
        self.from = select_unpredictable(goes_on, self.from + 1, self.from - usize::from(node.excess));
        self.node = select_unpredictable(goes_on, child, ROOT);
    }

    /// Tells where its tokens end.
    fn finish(mut self, nodes: &[Node; NODES], plain: &[u8], tokens: &mut [u16]) -> usize {
        loop {
            while self.has_more() {
                self.step(nodes, plain, tokens);
            }
            if self.node == ROOT {
                return self.to;
            }
            let Node { token, excess, .. } = nodes[usize::from(self.node)];
            tokens[self.to] = token;
            self = Lane { node: ROOT, from: self.from - usize::from(excess), end: self.end, to: self.to + 1 };
        }
    }
}
