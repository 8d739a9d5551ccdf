//! How many optional clauses must match.

use crate::failure::{Failure, Result};

/// Applies a rule to a number of optional clauses. The result may exceed that number, and then nothing matches.
///
/// A rule is a count (`2`), a share (`75%`), either of them negated to say how many may be missing, or conditions
/// such as `2<-1 5<80%`: up to 2 clauses need all, more than 2 all but one, and more than 5 four fifths.
pub fn required(rule: &str, clauses: usize) -> Result<usize> {
    let required = if rule.contains('<') { conditional(rule, clauses) } else { simple(rule.trim(), clauses) };
    required.ok_or_else(|| Failure::malformed(format!("[minimum_should_match] cannot be [{rule}]")))
}

fn conditional(rule: &str, clauses: usize) -> Option<usize> {
    let tight = rule.split('<').map(str::trim).collect::<Vec<_>>().join("<");
    let mut required = clauses;
    let mut applies = true;
    for condition in tight.split_whitespace() {
        let (bound, rule) = condition.split_once('<')?;
        let then = simple(rule, clauses)?;
        applies &= clauses > bound.parse().ok()?;
        if applies {
            required = then;
        }
    }
    Some(required)
}

fn simple(rule: &str, clauses: usize) -> Option<usize> {
    let number: i32 = rule.strip_suffix('%').unwrap_or(rule).parse().ok()?;
    let size = number.unsigned_abs() as usize;
    let count = if rule.ends_with('%') { clauses * size / 100 } else { size };
    Some(if number < 0 { clauses.saturating_sub(count) } else { count })
}

#[test]
fn every_form_is_understood() {
    let for_up_to_six = |rule| [1, 2, 3, 4, 5, 6].map(|clauses| required(rule, clauses).unwrap());
    assert_eq!(for_up_to_six("2"), [2, 2, 2, 2, 2, 2]);
    assert_eq!(for_up_to_six("-2"), [0, 0, 1, 2, 3, 4]);
    assert_eq!(for_up_to_six("75%"), [0, 1, 2, 3, 3, 4]);
    assert_eq!(for_up_to_six("-25%"), [1, 2, 3, 3, 4, 5]);
    assert_eq!(for_up_to_six("2<-1 5 < 50%"), [1, 2, 2, 3, 4, 3]);
    assert!(["", "most", "1.5", "2<", "9<1<2"].iter().all(|rule| required(rule, 3).is_err()));
}
