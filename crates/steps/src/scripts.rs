//! Finds the scripts of a compiled search.

use crate::condition::Condition;
use crate::score::Score;
use epochal_model::{Function, ScriptUse, SortBy, SortKey};

/// Whether something is true of any of the scripts in a condition, a score or an order.
pub fn any<'a>(
    condition: &'a Condition,
    score: &'a Score,
    sort: &'a [SortKey],
    holds: &mut dyn FnMut(&'a ScriptUse) -> bool,
) -> bool {
    in_condition(condition, holds)
        || in_score(score, holds)
        || sort.iter().any(|key| matches!(&key.by, SortBy::Script(it) if holds(it)))
}

fn in_condition<'a>(condition: &'a Condition, holds: &mut dyn FnMut(&'a ScriptUse) -> bool) -> bool {
    match condition {
        Condition::Script(script) => holds(script),
        Condition::Not(inner) => in_condition(inner, holds),
        Condition::All(clauses) | Condition::AtLeast(_, clauses) => clauses.iter().any(|it| in_condition(it, holds)),
        Condition::Reaches(score, _) => in_score(score, holds),
        _ => false,
    }
}

fn in_score<'a>(score: &'a Score, holds: &mut dyn FnMut(&'a ScriptUse) -> bool) -> bool {
    match score {
        Score::Sum(parts) | Score::Best(parts, _) => parts.iter().any(|part| in_score(part, holds)),
        Score::When(condition, inner) => in_condition(condition, holds) || in_score(inner, holds),
        Score::Combined(inner, functions) => {
            let mut clauses = functions.clauses.iter();
            clauses
                .any(|it| in_condition(&it.filter, holds) || matches!(&it.function, Function::Script(it) if holds(it)))
                || in_score(inner, holds)
        }
        _ => false,
    }
}
