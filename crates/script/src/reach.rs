//! Tells which members of a source the script of an update can reach, without running it.

use crate::lexer::Token::{Text, Word};
use crate::lexer::{Token, tokens};

/// Whether it reaches no member at the top of a source but those that are allowed. If in doubt, it says no. A script
/// that cannot be read reaches none.
pub fn reaches_only(script: &[u8], is_allowed: impl Fn(&str) -> bool) -> bool {
    let script = String::from_utf8_lossy(script);
    let Ok(tokens) = tokens(&script) else { return true };
    let tokens = Vec::from_iter(tokens.into_iter().map(|(_, token)| token));
    let mut uses = (0..tokens.len()).filter(|&at| matches!(tokens[at], Word("ctx")));
    uses.all(|at| match member(&tokens[at + 1..]) {
        Some(("_source", rest)) => member(rest).is_some_and(|(name, _)| is_allowed(name)),
        other => other.is_some(),
    })
}

/// The one member of a map that these tokens after it name, and the tokens that follow.
fn member<'a, 't>(tokens: &'t [Token<'a>]) -> Option<(&'a str, &'t [Token<'a>])> {
    let (name, rest) = match tokens {
        [Word("." | "?."), Word("get" | "remove" | "containsKey"), Word("("), Text(name), Word(")"), rest @ ..] => {
            (name, rest)
        }
        [Word("." | "?."), Word("put" | "putIfAbsent" | "getOrDefault"), Word("("), Text(name), Word(","), ..] => {
            (name, &[][..])
        }
        [Word("." | "?."), _, Word("("), ..] => return None,
        [Word("." | "?."), Word(name), rest @ ..] | [Word("["), Text(name), Word("]"), rest @ ..] => (name, rest),
        _ => return None,
    };
    (!name.contains('\\')).then_some((name, rest))
}

#[test]
fn a_script_is_within_its_reach_only_if_it_names_each_member_that_it_uses() {
    let spares_cost = |script: &str| reaches_only(script.as_bytes(), |name| name != "cost");
    for script in [
        "ctx._source.stock -= params.cost; if (ctx._source['stock'] < 0) ctx.op = 'none'",
        "if (!ctx._source.containsKey('tags')) ctx['_source'].put('tags', []); ctx._source?.tags.add('cost')",
    ] {
        assert!(spares_cost(script), "{script}");
    }
    for reach in [
        "ctx",
        "ctx.toString()",
        "ctx._source",
        "ctx._source.values()",
        "ctx._source.cost",
        "ctx /**/ ['_source'].get('cost')",
        "ctx._source['co' + 'st']",
        "ctx._source.get('co' + 'st')",
        "ctx[params.name].cost",
        "ctx.put('_source', [:]).cost",
        "ctx._source.getOrDefault('none', ctx._source)",
    ] {
        assert!(!spares_cost(&format!("ctx._source.copy = {reach}")), "{reach}");
    }
}
