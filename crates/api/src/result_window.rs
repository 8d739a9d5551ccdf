//! `max_result_window`: how deep a search may page by `from`.

use epochal_dsl::failure::{Failure, Result};
use epochal_model::Schema;

pub const DEFAULT_RESULT_WINDOW: u64 = 10_000;
/// Every pass of a search ranks so many hits, and sends them to the gateway.
pub const MAX_RESULT_WINDOW: u64 = 100_000;

/// The most that `from` and `size` may add up to.
pub fn result_window(schema: &Schema) -> u64 {
    let given = schema.settings.get("max_result_window").and_then(|window| window.parse().ok());
    given.unwrap_or(DEFAULT_RESULT_WINDOW).min(MAX_RESULT_WINDOW)
}

pub fn check_window(window: u64, limit: u64) -> Result<()> {
    if window > limit {
        let reason = format!(
            "Result window is too large, from + size must be less than or equal to: [{limit}] but was [{window}]. \
             Page further with [search_after] or a scroll, or raise [index.max_result_window]."
        );
        return Err(Failure::illegal(reason).in_search_phase());
    }
    Ok(())
}
