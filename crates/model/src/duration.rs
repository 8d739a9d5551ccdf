//! Lengths of time, as requests and settings spell them.

use std::time::Duration;

const NANOS_IN_A_DAY: u128 = 24 * 60 * 60 * 1_000_000_000;

/// Reads one such as `500ms` or `2d`.
pub fn read_duration(text: &str) -> Option<Duration> {
    let (count, unit) = text.split_at(text.find(|c: char| !c.is_ascii_digit()).unwrap_or(text.len()));
    let unit = match unit.trim() {
        "nanos" => Some(Duration::from_nanos(1)),
        "micros" => Some(Duration::from_micros(1)),
        "ms" => Some(Duration::from_millis(1)),
        "s" => Some(Duration::from_secs(1)),
        "m" => Some(Duration::from_secs(60)),
        "h" => Some(Duration::from_secs(60 * 60)),
        "d" => Some(Duration::from_secs(24 * 60 * 60)),
        "" if count == "0" => Some(Duration::ZERO),
        _ => None,
    };
    // No unit makes it longer than so many days, which any clock can still add.
    let nanos = unit?.as_nanos() * u128::from(count.parse::<u64>().ok()?);
    (nanos <= u128::from(u32::MAX) * NANOS_IN_A_DAY)
        .then(|| Duration::new((nanos / 1_000_000_000) as u64, (nanos % 1_000_000_000) as u32))
}

#[test]
fn a_long_time_can_be_given_in_a_small_unit() {
    assert_eq!(read_duration("31536000000ms"), read_duration("365d"));
    assert_eq!(read_duration("4294967296d"), None);
}
