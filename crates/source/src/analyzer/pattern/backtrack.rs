//! Follows a pattern's choices in Java's order, to decide its [`assertions`] and to find its groups.

use super::assertions;
use super::java::{FIRST_LOOK, LookAround};
use epochal_model::Error;
use epochal_model::cost::CostMeter;
use regex_automata::nfa::thompson::{NFA, State};
use regex_automata::util::primitives::StateID;
use std::ops::Range;

const STATE_COST: usize = 8;
/// A choice is noted in a table and on a stack, which both grow by doubling.
const CHOICE_COST: usize = 2 * (size_of::<(StateID, u32)>() + size_of::<Thread>());

/// The searches of one pattern in one text.
pub struct Backtracker<'a> {
    nfa: &'a NFA,
    looks: &'a [LookAround<NFA>],
    text: &'a str,
    /// Where a match must end, if it is of a look-behind.
    end: Option<usize>,
    /// The choices that have been met at each offset since the last match. None is tried twice, so the work up to the
    /// next match is linear in the text.
    tried: foldhash::HashSet<(StateID, u32)>,
    open: Vec<Thread>,
}

#[derive(Clone, Copy)]
struct Thread {
    state: StateID,
    at: u32,
    /// Where the wanted group began and ended.
    group: [u32; 2],
}

impl<'a> Backtracker<'a> {
    pub fn new(nfa: &'a NFA, looks: &'a [LookAround<NFA>], text: &'a str) -> Backtracker<'a> {
        Backtracker { nfa, looks, text, end: None, tried: Default::default(), open: Vec::new() }
    }

    /// A group of the match that starts here, if there is a match. A group that took no part in it is empty.
    pub fn find(&mut self, start: usize, group: u8, meter: &CostMeter) -> Result<Option<Range<usize>>, Error> {
        self.open.push(Thread { state: self.nfa.start_anchored(), at: start as u32, group: [0; 2] });
        while let Some(mut thread) = self.open.pop() {
            meter.charge(STATE_COST)?;
            let byte = self.text.as_bytes().get(thread.at as usize).copied();
            let after_byte = |state| Thread { state, at: thread.at + 1, ..thread };
            match self.nfa.state(thread.state) {
                State::ByteRange { trans } => {
                    self.open.extend(byte.filter(|&it| trans.matches_byte(it)).map(|_| after_byte(trans.next)));
                }
                State::Sparse(ranges) => self.open.extend(byte.and_then(|it| ranges.matches_byte(it)).map(after_byte)),
                State::Dense(table) => self.open.extend(byte.and_then(|it| table.matches_byte(it)).map(after_byte)),
                &State::Look { look, next } => {
                    let holds = assertions::holds(look, self.text, thread.at as usize, meter)?;
                    self.open.extend(holds.then_some(Thread { state: next, ..thread }));
                }
                State::Union { alternates } => self.choose(thread, alternates, meter)?,
                &State::BinaryUnion { alt1, alt2 } => self.choose(thread, &[alt1, alt2], meter)?,
                &State::Capture { next, group_index, slot, .. } if group_index.as_u32() >= FIRST_LOOK => {
                    let look = &self.looks[(group_index.as_u32() - FIRST_LOOK) as usize];
                    if slot.as_usize() % 2 == 1 || self.sees(look, thread.at as usize, meter)? != look.is_negated {
                        self.open.push(Thread { state: next, ..thread });
                    }
                }
                &State::Capture { next, group_index, slot, .. } => {
                    if group_index.as_usize() == usize::from(group) {
                        thread.group[slot.as_usize() % 2] = thread.at;
                    }
                    self.open.push(Thread { state: next, ..thread });
                }
                State::Fail => {}
                State::Match { .. } if self.end.is_some_and(|end| end != thread.at as usize) => {}
                State::Match { .. } => {
                    self.open.clear();
                    self.tried = Default::default();
                    return Ok(Some(thread.group[0] as usize..thread.group[1] as usize));
                }
            }
        }
        Ok(None)
    }

    fn sees(&self, look: &'a LookAround<NFA>, at: usize, meter: &CostMeter) -> Result<bool, Error> {
        let mut inner =
            Backtracker { end: look.reach.map(|_| at), ..Backtracker::new(&look.inside, self.looks, self.text) };
        let earlier = self.text[..at].char_indices().rev().take(look.reach.unwrap_or(0)).map(|(start, _)| start);
        for start in [at].into_iter().chain(earlier) {
            meter.charge(CHOICE_COST)?;
            if inner.find(start, 0, meter)?.is_some() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn choose(&mut self, thread: Thread, states: &[StateID], meter: &CostMeter) -> Result<(), Error> {
        if self.tried.insert((thread.state, thread.at)) {
            meter.charge(CHOICE_COST * states.len().saturating_sub(1))?;
            self.open.extend(states.iter().rev().map(|&state| Thread { state, ..thread }));
        }
        Ok(())
    }
}
