//! Refuses what may be no document but an envelope around them, such as an API's `{"products": [...]}`.

use super::Members;
use crate::import::file::FileOptions;
use crate::import::file::options::for_shell;
use crate::import::line::{self, Line, Reading};
use crate::import::records::MAX_RECORD_BYTES;
use anyhow::{Result, bail};
use epochal_json::Raw;

/// No API puts its list deeper.
const MAX_DEPTH: usize = 6;
/// What the keys beside an API's list begin with.
const WORDS_OF_PAGING: [&str; 14] = [
    "page", "pagin", "per_page", "total", "count", "next", "prev", "cursor", "has_more", "offset", "skip", "limit",
    "links", "meta",
];

/// What the records so far say of that.
#[derive(Default)]
pub struct Signs {
    records: u64,
    first: Vec<u8>,
    /// Whether any is more than a list of objects. Otherwise they may be the pages of an answer.
    has_more_than_lists: bool,
}

impl Signs {
    pub fn add(&mut self, record: &[u8]) {
        self.records += 1;
        if self.records == 1 {
            self.first = record.into();
        }
        self.has_more_than_lists = self.has_more_than_lists || !is_only_a_list(record, 0);
    }

    pub fn ensure_none(&self, options: &FileOptions) -> Result<()> {
        const AS_IT_IS: &str = "--documents-at . to import each outer object as one document";
        if self.records == 1 && self.first.len() >= MAX_RECORD_BYTES {
            bail!("it is one value, too long for a document. If a field of it lists them, give --documents-at FIELD");
        }
        let Some(members) = Members::of(&self.first) else { return Ok(()) };
        let id_field = options.id_field.as_deref();
        if members.has("_source") || members.has("_id") || self.records > 1 && self.has_more_than_lists {
            return Ok(());
        }
        let mut lists = Vec::new();
        find_lists(&members, &mut Vec::new(), &mut lists);
        // The list of an empty answer has no object to show what it is.
        lists.retain(|(_, items)| !items.is_empty() || !self.has_more_than_lists);
        // An envelope too may have an `id`.
        let is_identified = has_id(&self.first, id_field);
        lists.retain(|(_, items)| !is_identified || items.iter().any(|item| has_id(item.get().as_bytes(), id_field)));
        if let Some((path, _)) = lists.iter().rev().max_by_key(|(_, items)| items.len()) {
            let quoted = for_shell(path);
            bail!("[{path}] may be the list of documents. Give --documents-at {quoted} if it is, or {AS_IT_IS}");
        }
        if self.records == 1 && !is_identified && are_alike(&members) {
            bail!(
                "it is one object of objects, which may be documents under their ids. If they are, write them as an \
                 array, as jq '[to_entries[] | {{_id: .key}} + .value]' does. Otherwise give {AS_IT_IS}"
            );
        }
        Ok(())
    }
}

fn has_id(json: &[u8], field: Option<&str>) -> bool {
    let parsed = line::parse(json.trim_ascii(), Reading::Import(field), false);
    matches!(parsed, Ok(Line::Document { action, .. }) if action.id.is_some())
}

/// The items of a list that has only objects.
fn objects_in(value: Raw<'_>) -> Option<Vec<Raw<'_>>> {
    let items: Vec<Raw> = epochal_json::from_str(value.get()).ok()?;
    items.iter().all(|item| item.get().starts_with('{')).then_some(items)
}

/// Whether an object has a list of objects, and beside that only what tells of its pages.
fn is_only_a_list(json: &[u8], depth: usize) -> bool {
    let Some(Members(mut members)) = Members::of(json).filter(|_| depth < MAX_DEPTH) else { return false };
    members.retain(|(key, _)| {
        let key = key.get().trim_matches(['"', '_']).to_lowercase();
        !WORDS_OF_PAGING.iter().any(|word| key.starts_with(word))
    });
    matches!(members[..], [(_, value)] if objects_in(value).is_some() || is_only_a_list(value.get().as_bytes(), depth + 1))
}

/// Whether there are several members, all objects, with a key in common.
fn are_alike(members: &Members) -> bool {
    let objects = Option::<Vec<_>>::from_iter(members.0.iter().map(|(_, value)| Members::of(value.get().as_bytes())));
    let Some([first, others @ ..]) = objects.as_deref() else { return false };
    let is_in_all = |key: &Raw| others.iter().all(|other| other.0.iter().any(|it| it.0 == *key));
    !others.is_empty() && first.0.iter().any(|(key, _)| is_in_all(key))
}

/// Adds the path and the items of each list of objects.
fn find_lists<'a>(members: &Members<'a>, keys: &mut Vec<String>, lists: &mut Vec<(String, Vec<Raw<'a>>)>) {
    for &(key, value) in &members.0 {
        keys.push(serde_json::from_str(key.get()).unwrap_or_default());
        lists.extend(objects_in(value).map(|items| (keys.join("."), items)));
        if let Some(inner) = Members::of(value.get().as_bytes()).filter(|_| keys.len() < MAX_DEPTH) {
            find_lists(&inner, keys, lists);
        }
        keys.pop();
    }
}
