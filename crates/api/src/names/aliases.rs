//! Which aliases some patterns stand for.

use super::expression::{patterns, work_of_matching};
use crate::request::meter_of;
use epochal_dsl::failure::Result;
use epochal_gateway::Reader;
use epochal_model::{Alias, IndexId, Pattern};
use std::collections::BTreeMap;

/// By index, the aliases that fit any of some patterns, and no later one that begins with `-`.
pub fn choose_aliases<'a>(reader: &'a Reader, names: &str) -> Result<BTreeMap<IndexId, Vec<&'a Alias>>> {
    let meter = meter_of(reader);
    meter.in_turn(work_of_matching(names, reader.aliases().map(|(alias, _)| alias.name.as_str())), || {
        let parse = |part: &str| Pattern::new(part.strip_prefix('-').unwrap_or(part));
        let patterns = Vec::from_iter(patterns(names).map(|part| (parse(part), part)));
        let mut chosen = BTreeMap::<_, Vec<_>>::new();
        for (alias, index) in reader.aliases() {
            meter.check_time()?;
            let last = patterns.iter().rfind(|(pattern, _)| pattern.fits(&alias.name));
            if last.is_some_and(|(_, part)| !part.starts_with('-')) {
                chosen.entry(index).or_default().push(alias);
            }
        }
        Ok(chosen)
    })?
}
