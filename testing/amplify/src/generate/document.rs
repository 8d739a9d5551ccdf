//! Documents that are long, wide or deep.

use super::dice::{Dice, list};
use super::index::Index;

/// What all the documents of one request look like.
pub struct Shape(Vec<Member>);

enum Member {
    Title { words: usize },
    Tags { count: usize },
    Prices { count: usize, step: usize },
    Picture { piece: &'static str, count: usize },
    Keys { count: usize, padding: usize, value: &'static str },
    Attributes { count: usize, depth: usize },
    Variants { count: usize, words: usize, offers: usize },
    Nest { depth: usize, leaves: usize },
}

impl Shape {
    /// For documents of about `room` bytes at most. Often one member gets all of that.
    pub fn draw(dice: &mut Dice, index: &Index, room: usize) -> Shape {
        const KINDS: usize = 8;
        let mut kinds: Vec<usize> = (0..dice.pick(&[1, 1, 2, KINDS])).map(|_| dice.below(KINDS)).collect();
        // Searches need something to find.
        if !dice.one_in(8) {
            kinds.extend([0, 1, 2]);
        }
        if dice.one_in(2) {
            kinds.insert(0, 6);
        }
        let mut rest = room;
        let mut members = Vec::new();
        for (place, &kind) in kinds.iter().enumerate().filter(|(place, kind)| !kinds[..*place].contains(kind)) {
            let share = if place + 1 == kinds.len() { rest } else { rest * 3 / 4 };
            members.push(Member::draw(dice, index, kind, share));
            rest -= share;
        }
        Shape(members)
    }

    /// The document with this number. Its values differ from its neighbours', as far as the vocabulary goes.
    pub fn document(&self, index: &Index, number: usize) -> String {
        format!("{{{}}}", list(self.0.len(), |place| self.0[place].render(index, number)))
    }
}

impl Member {
    fn draw(dice: &mut Dice, index: &Index, kind: usize, room: usize) -> Member {
        match kind {
            0 => Member::Title { words: dice.size("title_words", room / index.word_bytes()) },
            1 => Member::Tags { count: dice.size("tags", room / index.word_bytes()) },
            2 => Member::Prices { count: dice.size("prices", room / 14), step: dice.pick(&[0, 1, 1_000_003]) },
            3 => {
                let piece = dice.pick(&[".", r"\u0001", "é"]);
                Member::Picture { piece, count: dice.size("picture", room / piece.len()) }
            }
            4 => {
                let padding = dice.size("key_bytes", room.min(200));
                let value = dice.pick(&["null", "1", "[]", "{}", r#""a""#]);
                let fit = room / (padding + 14);
                let max = if index.is_dynamic && value != "null" { fit.min(200) } else { fit };
                Member::Keys { count: dice.size("keys", max), padding, value }
            }
            5 => {
                let depth = dice.size("attribute_depth", 15.min(room / 8));
                Member::Attributes { count: dice.size("attributes", room / (index.word_bytes() + 10)), depth }
            }
            6 => {
                let count = dice.size("variants", (room / (60 + 2 * index.word_bytes())).min(5000));
                let words = dice.size("variant_words", room / 2 / count / index.word_bytes());
                Member::Variants { count, words, offers: dice.size("offers", (room / 32).min(5000) / count) }
            }
            _ => {
                let depth = dice.size("depth", (room / 8).min(if index.is_dynamic { 15 } else { 90 }));
                Member::Nest { depth, leaves: dice.size("leaves", room / 8) }
            }
        }
    }

    fn render(&self, index: &Index, number: usize) -> String {
        let nested = |depth: usize, inner: String| format!("{}{inner}{}", r#"{"n":"#.repeat(depth), "}".repeat(depth));
        match *self {
            Member::Title { words } => {
                let title = index.text(number * words, words);
                let listed = number * 3_600_000;
                format!(r#""title":"{} {title}","group":"{}","listed":{listed}"#, index.word(0), index.word(number))
            }
            Member::Tags { count } => {
                format!(r#""tags":[{}]"#, list(count, |place| format!(r#""{}""#, index.word(number * count + place))))
            }
            Member::Prices { count, step } => {
                let prices = list(count, |place| ((number * count + place) * step).to_string());
                let points = list(count.div_ceil(4), |place| format!("[{},{}]", place % 180, number % 90));
                format!(r#""price":[{prices}],"place":[{points}]"#)
            }
            Member::Picture { piece, count } => format!(r#""picture":"{}""#, piece.repeat(count)),
            Member::Keys { count, padding, value } => {
                let padding = "k".repeat(padding);
                list(count, |place| format!(r#""{padding}{place}":{value}"#))
            }
            Member::Attributes { count, depth } => {
                let leaves = list(count, |place| format!(r#""a{place}":"{}""#, index.word(number + place)));
                format!(r#""attributes":{}"#, nested(depth, format!("{{{leaves}}}")))
            }
            Member::Variants { count, words, offers } => {
                let offers = list(offers, |price| format!(r#"{{"price":{price}}}"#));
                let variant = |place| {
                    let own = number * count + place;
                    let title = index.text(own * words, words);
                    format!(r#"{{"title":"{title}","tags":"{}","price":{own},"offers":[{offers}]}}"#, index.word(own))
                };
                format!(r#""variants":[{}]"#, list(count, variant))
            }
            Member::Nest { depth, leaves } => {
                format!(r#""nest":{}"#, nested(depth, format!("[{}]", list(leaves, |_| r#"{"a":1}"#.into()))))
            }
        }
    }
}
