//! Lengths of time, as requests and settings spell them.

use std::time::Duration;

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
    Some(unit?.saturating_mul(count.parse().ok()?))
}
