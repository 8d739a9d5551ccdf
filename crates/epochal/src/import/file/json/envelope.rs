//! Refuses what may be no document but an envelope around them, such as an API's `{"products": [...]}`.

use super::Members;
use crate::import::file::FileOptions;
use crate::import::file::options::for_shell;
use crate::import::line::{self, Line, Reading};
use crate::import::records::MAX_RECORD_BYTES;
use anyhow::{Result, bail, ensure};
use epochal_json::Raw;

/// No API puts its list deeper.
const MAX_DEPTH: usize = 6;
/// What the keys beside an API's list begin with.
const WORDS_OF_PAGING: [&str; 14] = [
    "page", "pagin", "per_page", "total", "count", "next", "prev", "cursor", "has_more", "offset", "skip", "limit",
    "links", "meta",
];

/// Keys that hardly any document has, in lower case and without their underscores.
const KEYS_OF_PAGING: [&str; 14] = [
    "cursor",
    "currentpage",
    "hasmore",
    "hasnextpage",
    "nextcursor",
    "nextpage",
    "nextpagetoken",
    "nexttoken",
    "pageinfo",
    "pagination",
    "paging",
    "perpage",
    "scrollid",
    "totalpages",
];

/// What the records so far say of that.
#[derive(Default)]
pub struct Signs {
    records: u64,
    first: Vec<u8>,
    /// Whether any is more than a list of objects. Otherwise they may be the pages of an answer.
    has_more_than_lists: bool,
    /// Whether any has no list of objects.
    lacks_list: bool,
    /// Whether any differs from the first in its lists of objects.
    differs_in_lists: bool,
    /// Whether any differs from the first in something else, besides its keys of paging.
    differs_beside_lists: bool,
    first_parts: Parts,
}

/// An object's values, as they are spelled.
#[derive(Default)]
struct Parts {
    lists: Vec<String>,
    others: Vec<String>,
    has_key_of_paging: bool,
}

impl Parts {
    fn add(&mut self, json: &[u8], depth: usize, is_of_paging: bool) {
        for (key, value) in Members::of(json).map_or(Vec::new(), |members| members.0) {
            self.has_key_of_paging |= KEYS_OF_PAGING.contains(&&*key.get().to_lowercase().replace(['"', '_'], ""));
            let is_of_paging = is_of_paging || tells_of_pages(key);
            if value.get().starts_with('{') && depth < MAX_DEPTH {
                self.add(value.get().as_bytes(), depth + 1, is_of_paging);
            } else if value.get().starts_with('[') && objects_in(value).is_some() {
                self.lists.push(value.get().into());
            } else if !is_of_paging {
                self.others.push(value.get().into());
            }
        }
    }
}

impl Signs {
    pub fn add(&mut self, record: &[u8]) {
        self.records += 1;
        if self.records == 1 {
            self.first = record.into();
        }
        self.has_more_than_lists = self.has_more_than_lists || !is_only_a_list(record, 0);
        if self.lacks_list {
            return;
        }
        let mut parts = Parts::default();
        parts.add(record, 0, false);
        self.lacks_list = parts.lists.is_empty();
        if self.records == 1 {
            self.first_parts = parts;
        } else {
            self.differs_in_lists |= parts.lists != self.first_parts.lists;
            self.differs_beside_lists |= parts.others != self.first_parts.others;
        }
    }

    /// Whether several records are like the pages of an answer, which only their lists and their paging tell apart.
    fn are_like_pages(&self) -> bool {
        let differ_only_in_lists = self.differs_in_lists && !self.differs_beside_lists;
        !self.has_more_than_lists || !self.lacks_list && (differ_only_in_lists || self.first_parts.has_key_of_paging)
    }

    /// Gives a note if nothing tells whether the records are envelopes.
    pub fn ensure_none(&self, options: &FileOptions) -> Result<Option<String>> {
        const AS_IT_IS: &str = "--documents-at . to import each outer object as one document";
        if self.records == 1 && self.first.len() >= MAX_RECORD_BYTES {
            bail!("it is one value, too long for a document. If a field of it lists them, give --documents-at FIELD");
        }
        let Some(members) = Members::of(&self.first) else { return Ok(None) };
        let id_field = options.id_field.as_deref();
        if members.has("_source")
            || members.has("_id")
            || self.records > 1 && self.lacks_list && self.has_more_than_lists
        {
            return Ok(None);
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
            ensure!(
                self.records > 1 && !self.are_like_pages(),
                "[{path}] may be the list of documents. Give --documents-at {quoted} if it is, or {AS_IT_IS}"
            );
            let note =
                format!("Each outer object is one document. If [{path}] lists them, give --documents-at {quoted}.");
            return Ok((!is_identified).then_some(note));
        }
        if self.records == 1 && !is_identified && are_alike(&members) {
            bail!(
                "it is one object of objects, which may be documents under their ids. If they are, write them as an \
                 array, as jq '[to_entries[] | {{_id: .key}} + .value]' does. Otherwise give {AS_IT_IS}"
            );
        }
        Ok(None)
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

fn tells_of_pages(key: Raw<'_>) -> bool {
    let key = key.get().trim_matches(['"', '_']).to_lowercase();
    WORDS_OF_PAGING.iter().any(|word| key.starts_with(word))
}

/// Whether an object has a list of objects, and beside that only what tells of its pages.
fn is_only_a_list(json: &[u8], depth: usize) -> bool {
    let Some(Members(mut members)) = Members::of(json).filter(|_| depth < MAX_DEPTH) else { return false };
    members.retain(|&(key, _)| !tells_of_pages(key));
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
