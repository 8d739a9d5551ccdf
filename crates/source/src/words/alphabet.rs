//! Sorts the characters into a few dozen kinds, by the properties that say where words end.
//!
//! The properties are those of Unicode 12.1, which is where Lucene's tokenizer has stayed. The library has those of 16,
//! so newer characters are left out, and what has changed since is changed back.

use regex_syntax::hir::{Class, HirKind};

/// Each has the name that the [grammar](super::grammar) calls it by, and what goes between a regular expression's brackets.
const PROPERTIES: &[(&str, &str)] = &[
    ("letter", r"\p{WB=ALetter}\p{WB=Hebrew_Letter}--[\u02e5-\u02eb\u055a\u058a\u070f\ua708-\ua716]"),
    ("hebrew", r"\p{WB=Hebrew_Letter}"),
    ("digit", r"\p{WB=Numeric}--[\u0600-\u0605\u06dd\u08e2\u19da\U000110bd\U000110cd]"),
    ("katakana", r"\p{WB=Katakana}"),
    ("hiragana", r"\p{Script=Hiragana}"),
    ("han", r"\p{Script=Han}--\U00016fe2-\U00016fe3"),
    // Line_Break=Complex_Context, which the library lacks: the scripts that put no space between words.
    (
        "unspaced",
        r"[[\p{Thai}\p{Lao}\p{Myanmar}\p{Khmer}\p{Tai_Le}\p{New_Tai_Lue}\p{Tai_Tham}\p{Tai_Viet}\p{Ahom}]&&[\p{L}\p{M}]--\u1a7f]
          \u109e\u109f\u19da\u19de\u19df\u1aa0-\u1aad\uaa77-\uaa79\uaade\uaadf\U0001173a\U0001173b\U0001173f",
    ),
    ("connector", r"\p{WB=ExtendNumLet}"),
    ("between_letters", r"\p{WB=MidLetter}\p{WB=MidNumLet}'--\u055f"),
    ("between_digits", r"\p{WB=MidNum}\p{WB=MidNumLet}'\ufe10\ufe14"),
    ("apostrophe", r"'"),
    ("quote", "\""),
    ("mark", r"\p{WB=Extend}\p{WB=Format}\p{WB=ZWJ}\u0600-\u0605\u06dd\u070f\u08e2\U000110bd\U000110cd--\ufe0e\ufe0f"),
    ("joiner", r"\p{WB=ZWJ}"),
    ("as_text", r"\ufe0e"),
    ("as_emoji", r"\ufe0f"),
    (PICTOGRAPH, r"\p{Extended_Pictographic}\U0001fb00-\U0001fbff"),
    ("skin", r"\p{Emoji_Modifier_Base}&&\p{Age=12.1}"),
    ("skin_tone", r"\p{Emoji_Modifier}"),
    ("tag", r"\U000e0020-\U000e007e"),
    ("end_of_tags", r"\U000e007f"),
    ("key", r"0-9\#*"),
    ("keycap", r"\u20e3"),
    ("flag_letter", r"\p{WB=Regional_Indicator}"),
];

/// Unicode gives this property to code points in advance, so their age does not matter.
const PICTOGRAPH: &str = "pictograph";

/// A character's kind is a byte. Those of one kind have the same properties.
pub(super) struct Alphabet {
    /// By code point. Most of it is zeros that are never touched, and so take no memory.
    kinds: Vec<u8>,
    /// By kind, with a bit for each of the [`PROPERTIES`].
    properties: Vec<u32>,
}

impl Alphabet {
    pub const MAX_KINDS: usize = 64;

    pub fn new() -> Alphabet {
        let mut alphabet = Alphabet { kinds: vec![0; char::MAX as usize + 1], properties: vec![0] };
        for (bit, &(name, class)) in PROPERTIES.iter().enumerate() {
            let age = if name == PICTOGRAPH { "" } else { r"&&\p{Age=12.1}" };
            let parsed = regex_syntax::parse(&format!("(?x)[[{class}]{age}]")).expect("each property is a class");
            match parsed.kind() {
                HirKind::Class(Class::Unicode(class)) => {
                    alphabet.grant(bit, class.iter().flat_map(|range| range.start()..=range.end()));
                }
                HirKind::Literal(one) => alphabet.grant(bit, String::from_utf8_lossy(&one.0).chars()),
                other => unreachable!("{name} is {other:?}"),
            }
        }
        assert!(alphabet.properties.len() <= Alphabet::MAX_KINDS);
        alphabet
    }

    /// Gives one more property to some characters, which splits each kind that they are among.
    fn grant(&mut self, bit: usize, characters: impl Iterator<Item = char>) {
        let mut successors = vec![None; self.properties.len()];
        for character in characters {
            let kind = &mut self.kinds[character as usize];
            let old = usize::from(*kind);
            *kind = *successors[old].get_or_insert_with(|| {
                self.properties.push(self.properties[old] | 1 << bit);
                (self.properties.len() - 1) as u8
            });
        }
    }

    pub fn kind_of(&self, character: char) -> u8 {
        self.kinds[character as usize]
    }

    /// Replaces each `<property>` in a regular expression with the class of the kinds that have it.
    pub fn spell_out(&self, mut pattern: String) -> String {
        for (bit, (name, _)) in PROPERTIES.iter().enumerate() {
            let kinds = self.properties.iter().enumerate().filter(|(_, properties)| *properties & 1 << bit != 0);
            let kinds: String = kinds.map(|(kind, _)| format!(r"\x{kind:02x}")).collect();
            pattern = pattern.replace(&format!("<{name}>"), &format!("[{kinds}]"));
        }
        assert!(!pattern.contains('<'), "the grammar names a property that does not exist");
        pattern
    }
}
