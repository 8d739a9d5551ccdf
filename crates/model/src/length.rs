//! A text field's length in one byte, rounded down just as Lucene rounds it, since BM25 scores depend on that.
//!
//! Short lengths stand for themselves. The excess of a longer one is a tiny float with four significant bits.

const EXACT: u32 = 24;

/// The code for a length in words.
pub fn encode(length: u32) -> u8 {
    let excess = length.min(i32::MAX as u32).saturating_sub(EXACT);
    if excess < 8 {
        return length as u8;
    }
    let shift = excess.ilog2() - 3;
    (EXACT + ((shift + 1) << 3 | (excess >> shift) & 7)) as u8
}

/// The shortest length that has this code.
pub fn decode(code: u8) -> u32 {
    match u32::from(code).saturating_sub(EXACT) {
        0..8 => code.into(),
        float => EXACT + ((8 | float & 7) << ((float >> 3) - 1)),
    }
}

#[test]
fn lengths_are_exact_up_to_forty_and_then_round_down() {
    assert!((0..=40).all(|length| decode(encode(length)) == length));
    assert_eq!([41, 100, 1000].map(encode).map(decode), [40, 96, 984]);
    assert!((0..=u8::MAX).all(|code| encode(decode(code)) == code));
}
