//! Which items share an instalment. All of this is part of the protocol: another cut takes a new cluster version, and other keys.

use crate::write::{BYTES_FOR_EACH_WRITE, had_no_room, size};
use epochal_model::{ErrorKind, Write, WriteOutcome};
use std::collections::{HashMap, HashSet};

/// An instalment takes no further id once it has this many items, or this many bytes.
const ITEMS: usize = 1000;
pub(super) const BYTES: usize = 1 << 20;

#[derive(Default)]
pub(super) struct Instalment {
    /// Of its items in the bulk, ascending.
    pub positions: Vec<usize>,
    pub bytes: usize,
}

/// Fills instalments with whole ids, in the order of their first items. It is given each item's position, id and size in the
/// request's body, and nothing that a catalog has a say in. An id counts as the same in every index, since two names may lead to one.
pub(super) fn cut<'a>(items: impl ExactSizeIterator<Item = (usize, Option<&'a str>, u32)>) -> Vec<Instalment> {
    // The items and bytes of each id.
    let mut totals = Vec::<(usize, usize)>::with_capacity(items.len());
    let mut numbers = HashMap::with_capacity(items.len());
    let numbered = Vec::from_iter(items.map(|(position, id, size)| {
        let number = id.map_or(totals.len(), |id| *numbers.entry(id).or_insert(totals.len()));
        totals.resize(totals.len().max(number + 1), (0, 0));
        totals[number] = (totals[number].0 + 1, totals[number].1 + BYTES_FOR_EACH_WRITE + size as usize);
        (position, number)
    }));
    let mut instalments = Vec::<Instalment>::new();
    let mut filled = 0;
    let homes = Vec::from_iter(totals.into_iter().map(|(items, bytes)| {
        if instalments.last().is_none_or(|open| filled >= ITEMS || open.bytes >= BYTES) {
            instalments.push(Instalment::default());
            filled = 0;
        }
        let home = instalments.len() - 1;
        (filled, instalments[home].bytes) = (filled + items, instalments[home].bytes + bytes);
        home
    }));
    numbered.into_iter().for_each(|(position, number)| instalments[homes[number]].positions.push(position));
    without_small_end(instalments)
}

/// Whether a job's page of so many writes and bytes must be shorter. If a `full` page of such writes would be a large bulk, each has about an
/// instalment's bytes. That goes by the documents alone, so every gateway comes to the same page.
pub fn is_too_long_a_page(writes: usize, bytes: usize, full: usize) -> bool {
    bytes > 2 * BYTES && bytes / writes * full > super::MAX_BYTES_OF_ONE_EPOCH
}

/// For a bulk that began at that cluster version. A write's size counts the source of a stored script.
pub(super) fn cut_at_version_10(writes: &[Write]) -> Vec<Instalment> {
    let mut instalments = vec![Instalment::default()];
    let mut homes = HashMap::with_capacity(writes.len());
    for (position, write) in writes.iter().enumerate() {
        let last = instalments.len() - 1;
        let open = last + usize::from(instalments[last].positions.len() >= ITEMS || instalments[last].bytes >= BYTES);
        let home = write.id.as_deref().map_or(open, |id| *homes.entry(id).or_insert(open));
        instalments.resize_with(instalments.len().max(home + 1), Instalment::default);
        instalments[home].positions.push(position);
        instalments[home].bytes += size(write);
    }
    without_small_end(instalments)
}

/// A small last one would pass for an edit, for which the leader slows every load.
fn without_small_end(mut instalments: Vec<Instalment>) -> Vec<Instalment> {
    if let [.., before, last] = &mut instalments[..]
        && last.positions.len() < ITEMS / 4
        && last.bytes < BYTES / 4
    {
        before.positions.append(&mut last.positions);
        before.positions.sort_unstable();
        before.bytes += last.bytes;
        instalments.pop();
    }
    instalments
}

/// The positions of an instalment's items that are to be sent again. None passes an item of its id that is left to the client.
/// An instalment that has got nowhere has no rest, so every bulk comes to an end.
pub(super) fn rest(positions: &[usize], outcomes: &[WriteOutcome]) -> Vec<usize> {
    let mut left_to_client = HashSet::new();
    let mut rest = Vec::new();
    for (&position, outcome) in positions.iter().zip(outcomes) {
        if had_no_room(outcome) {
            rest.extend((!left_to_client.contains(&outcome.id)).then_some(position));
        } else if outcome.result.as_ref().is_err_and(|it| it.kind.is_temporary() || it.kind == ErrorKind::Overloaded) {
            left_to_client.insert(&outcome.id);
        }
    }
    if rest.len() < positions.len() { rest } else { Vec::new() }
}

#[cfg(test)]
mod tests {
    use super::*;
    use epochal_model::Epoch;

    fn ends(instalments: &[Instalment]) -> Vec<(usize, usize, usize)> {
        instalments
            .iter()
            .map(|it| (it.positions.len(), it.positions[0], it.positions[it.positions.len() - 1]))
            .collect()
    }

    fn cut_ids(ids: impl Iterator<Item = usize>, size: u32) -> Vec<Instalment> {
        let ids = Vec::from_iter(ids.map(|id| id.to_string()));
        cut(ids.iter().enumerate().map(|(position, id)| (position, Some(id.as_str()), size)))
    }

    #[test]
    fn an_id_stays_in_the_instalment_of_its_first_item() {
        assert_eq!(
            ends(&cut_ids((0..2500).chain([1, 1500]), 0)),
            [(1000, 0, 2500), (1000, 999, 2501), (502, 1998, 2499)]
        );
        assert_eq!(ends(&cut_ids(0..2100, 0)), [(1000, 0, 999), (1100, 1000, 2099)]);
    }

    #[test]
    fn ids_that_recur_throughout_a_bulk_make_no_instalment_larger() {
        let instalments = cut_ids((0..150_000).map(|position| position % 1000), 500);
        assert!(instalments.iter().all(|it| it.positions.len() <= 1050), "{:?}", ends(&instalments));
    }

    #[test]
    fn a_bulk_that_began_at_version_10_is_cut_as_it_was_then() {
        let write = |id: usize| Write::reissue(["a", "b"][id % 2], (id % 2500).to_string());
        let writes = Vec::from_iter((0..2500).chain([2501, 4000, 4999]).map(write));
        assert_eq!(ends(&cut_at_version_10(&writes)), [(1001, 0, 2500), (1001, 1000, 2501), (501, 2000, 2502)]);
        assert_eq!(ends(&cut_at_version_10(&writes[..2100])), [(1000, 0, 999), (1100, 1000, 2099)]);
    }

    #[test]
    fn the_rest_has_no_item_that_would_pass_one_of_its_id() {
        use ErrorKind::{BadDocument, Blocked, NoRoom, Overloaded};
        let rest_of = |items: &[(&str, ErrorKind)]| {
            let outcome = |&(id, kind): &(&str, ErrorKind)| WriteOutcome {
                id: id.into(),
                epoch: Epoch(1),
                result: Err(kind.because("")),
                aliased: None,
                shown: None,
            };
            rest(&Vec::from_iter(0..items.len()), &Vec::from_iter(items.iter().map(outcome)))
        };
        let first = [("a", Blocked), ("b", Overloaded), ("c", BadDocument)];
        assert_eq!(rest_of(&[first, ["a", "b", "c"].map(|id| (id, NoRoom))].concat()), [5]);
        assert!(rest_of(&[("a", NoRoom), ("b", NoRoom)]).is_empty());
    }
}
