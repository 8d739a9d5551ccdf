//! Patterns with wildcards, in bodies and in URLs.

use super::dice::{Dice, list};

/// A request's whole URL must stay below 64 KB.
const URL_ROOM: usize = 60_000;
/// What `_source` allows for patterns with a star. Other patterns may be longer.
const STARRED_ROOM: usize = 2000;
const MAX_PATTERNS: usize = 1024;

/// At most `max` patterns in `room` bytes. Most match nothing, which takes the longest to find out.
pub fn patterns(dice: &mut Dice, max: usize, room: usize) -> Vec<String> {
    let room = room.min(dice.pick(&[STARRED_ROOM, STARRED_ROOM, room]));
    let count = dice.size("patterns", max.min(room / 12));
    let piece = dice.pick(&["*", "*k", "k", "*.", "n."]);
    let pattern = piece.repeat(dice.size("pattern_pieces", (room / count).saturating_sub(10) / piece.len()));
    let matches_some = dice.one_in(3);
    (0..count).map(|number| if matches_some { format!("{pattern}*") } else { format!("{pattern}z{number}") }).collect()
}

pub fn quoted(texts: &[String]) -> String {
    format!("[{}]", list(texts.len(), |place| format!(r#""{}""#, texts[place])))
}

/// A value for `_source` in a body.
pub fn source(dice: &mut Dice, room: usize) -> String {
    match dice.below(6) {
        0 => "false".into(),
        1 | 2 => "true".into(),
        3 | 4 => quoted(&patterns(dice, MAX_PATTERNS, room)),
        _ => format!(r#"{{"excludes":{}}}"#, quoted(&patterns(dice, MAX_PATTERNS, room))),
    }
}

/// Half of the time, one of these parameters with a list of patterns, and perhaps one that reshapes the answer. Each
/// begins with `&`.
pub fn parameters(dice: &mut Dice, names: &[&str]) -> String {
    let mut parameters = String::new();
    if !names.is_empty() && dice.one_in(2) {
        let name = dice.pick(names);
        parameters += &format!("&{name}={}", patterns(dice, MAX_PATTERNS, URL_ROOM).join(","));
    }
    match dice.below(8) {
        0 => parameters += "&pretty",
        1 => {
            let depth = dice.size("filter_depth", 30);
            let path = "*.".repeat(depth - 1);
            let paths = list(dice.size("filter_paths", 256 / depth), |number| format!("{path}*z{number}"));
            parameters += &format!("&filter_path={}{paths}", dice.pick(&["", "-"]));
        }
        _ => {}
    }
    parameters
}

/// In Lucene's syntax. Some have automata that are exponentially larger than they are.
pub fn regular_expression(dice: &mut Dice, room: usize) -> String {
    let piece = dice.pick(&[".*", ".*w", ".?", "(w|x)*", ".*1.{8}", "[0-9]{0,9}"]);
    piece.repeat(dice.size("pattern_pieces", room.min(1000) / piece.len()))
}
