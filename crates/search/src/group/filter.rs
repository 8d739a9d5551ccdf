//! Clauses of the condition that the values beside the postings can decide.

use crate::condition::{Condition, Predicate};
use epochal_store::{Detail, Inline, Mask, Part, Postings};
use std::ops::RangeInclusive;

/// One such clause, for one term's postings in one part.
pub struct Filter<'a> {
    /// Its place among the condition's clauses.
    pub clause: usize,
    pub values: Inline<'a>,
    test: Test,
}

enum Test {
    Within(RangeInclusive<i64>),
    /// A mark's bit within its byte, and whether it must be there or must not.
    Marked(u8, bool),
}

impl<'a> Filter<'a> {
    pub fn new(clause: usize, condition: &Condition, part: Part<'a>, postings: Postings<'a>) -> Option<Filter<'a>> {
        let (condition, holds) =
            if let Condition::Not(inner) = condition { (&**inner, false) } else { (condition, true) };
        let Condition::Column { column, predicate, .. } = condition else { return None };
        let numbers = |detail| part.inline(postings, part.numbers(*column)?, detail);
        let (values, test) = match &**predicate {
            &Predicate::Marked(mark) => {
                let (byte, bit) = mark.byte();
                (numbers(Detail::Byte(byte))?, Test::Marked(bit, holds))
            }
            _ if !holds => return None,
            &Predicate::NumberRange(low, high) => (numbers(Detail::Full)?, Test::Within(low..=high)),
            Predicate::Numbers(wanted) if wanted.len() == 1 => {
                (numbers(Detail::Full)?, Test::Within(wanted[0]..=wanted[0]))
            }
            Predicate::Keywords(wanted) if wanted.len() == 1 => {
                let keywords = part.keywords(*column)?;
                let values = part.inline(postings, keywords.ordinals(), Detail::Full)?;
                let ordinal = keywords.ordinal(wanted[0].as_bytes()).map_or(-1, i64::from);
                (values, Test::Within(ordinal..=ordinal))
            }
            _ => return None,
        };
        Some(Filter { clause, values, test })
    }

    /// The postings of a block that may pass, and whether they are sure to.
    pub fn passing(&mut self, block: usize) -> (Mask, bool) {
        match self.test {
            Test::Within(ref range) => self.values.within(block, range, false),
            Test::Marked(bit, true) => (self.values.having(block, bit), true),
            Test::Marked(bit, false) => (!self.values.having(block, bit), true),
        }
    }
}
