//! Profiles the fields of documents.

use super::MAX_DEPTH;
use crate::import::file::mapping::{Mapping, Slot};
use crate::import::file::profile::Profile;
use crate::import::line::{self, Line, Reading};
use crate::import::records::Place;
use anyhow::{Result, bail};
use epochal_json::Raw;
use memchr::memmem::Finder;
use serde::de::{Error, MapAccess, SeqAccess, Visitor};
use std::fmt;

/// Far more than a mapping can have. A file may have any number of keys, and the further ones are not looked at.
const MAX_FIELDS: usize = 10_000;
const MAX_PATH_BYTES: usize = 1024;

pub struct Fields<'a> {
    mapping: &'a Mapping,
    /// Where each path's profile is.
    numbers: foldhash::HashMap<String, usize>,
    pub profiles: Vec<(String, Profile)>,
    /// Of the value that is being read, with a dot before each key.
    path: String,
    is_empty: bool,
    source_key: Finder<'static>,
}

impl<'a> Fields<'a> {
    pub fn new(mapping: &'a Mapping) -> Self {
        let (numbers, profiles, path) = Default::default();
        Fields { mapping, numbers, profiles, path, is_empty: true, source_key: Finder::new(r#""_source""#) }
    }

    /// Passes over a bad document.
    pub fn add(&mut self, record: &[u8], place: &Place) -> Result<()> {
        // Most lines are bare documents, which are not worth parsing twice.
        let may_be_more = std::mem::take(&mut self.is_empty) || self.source_key.find(record).is_some();
        match may_be_more.then(|| line::parse(record.trim_ascii(), Reading::Import(None), true)) {
            None => self.walk(record, place),
            Some(Ok(Line::Document { source, .. })) => self.walk(&source, place),
            Some(Ok(Line::BulkAction)) => bail!("{place} is an action of `_bulk`; post such a file to /_bulk"),
            Some(_) => {}
        }
        Ok(())
    }

    fn walk(&mut self, source: &[u8], place: &Place) {
        self.path.clear();
        if source.trim_ascii_start().starts_with(b"{") {
            let _ = epochal_json::visit(source, Walk { fields: self, place, depth: 0 });
        }
    }

    fn present(&mut self) -> Option<&mut Profile> {
        let path = &self.path[1..];
        if let Some(&number) = self.numbers.get(path) {
            return Some(&mut self.profiles[number].1);
        }
        if self.profiles.len() == MAX_FIELDS
            || path.len() > MAX_PATH_BYTES
            || self.mapping.slot(path) == Slot::Closed
            || self.mapping.is_member(path)
        {
            return None;
        }
        self.numbers.insert(path.into(), self.profiles.len());
        self.profiles.push((path.into(), Profile::default()));
        self.profiles.last_mut().map(|(_, profile)| profile)
    }
}

/// Visits the value at the present path.
struct Walk<'a, 'b> {
    fields: &'a mut Fields<'b>,
    place: &'a Place,
    depth: usize,
}

impl Walk<'_, '_> {
    /// Each value is read by itself. A cluster takes some that `serde_json` does not, and those must hide no later one.
    fn descend(&mut self, value: Raw) {
        let (place, depth) = (self.place, self.depth + 1);
        if depth > MAX_DEPTH {
            return;
        }
        let outcome = epochal_json::visit(value.get().as_bytes(), Walk { fields: self.fields, place, depth });
        if outcome.is_err() && value.get().starts_with('"') {
            // It has half of a surrogate pair, so it is a text. So is its spelling.
            let _ = Walk { fields: self.fields, place, depth }.visit_str::<serde_json::Error>(value.get());
        }
    }

    fn add<E>(self, add: impl FnOnce(&mut Profile, &Place)) -> Result<(), E> {
        if let Some(profile) = self.fields.present() {
            add(profile, self.place);
        }
        Ok(())
    }
}

impl<'de> Visitor<'de> for Walk<'_, '_> {
    type Value = ();

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("any JSON")
    }

    fn visit_unit<E: Error>(self) -> Result<(), E> {
        self.add(|_, _| {})
    }

    fn visit_bool<E: Error>(self, is_so: bool) -> Result<(), E> {
        self.add(|profile, place| profile.add_text(if is_so { "true" } else { "false" }, place, None))
    }

    fn visit_i64<E: Error>(self, number: i64) -> Result<(), E> {
        self.add(|profile, place| profile.add_number(&number.into(), place))
    }

    fn visit_u64<E: Error>(self, number: u64) -> Result<(), E> {
        self.add(|profile, place| profile.add_number(&number.into(), place))
    }

    fn visit_f64<E: Error>(self, number: f64) -> Result<(), E> {
        let number = serde_json::Number::from_f64(number).ok_or_else(|| E::custom("it is not finite"))?;
        self.add(|profile, place| profile.add_number(&number, place))
    }

    fn visit_str<E: Error>(self, text: &str) -> Result<(), E> {
        self.add(|profile, place| {
            if text.is_empty() {
                return profile.empty_strings.note_if(true, &text, place);
            }
            profile.strings.note_if(true, &text, place);
            profile.add_text(text, place, None);
        })
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut items: A) -> Result<(), A::Error> {
        while let Some(item) = items.next_element()? {
            self.descend(item);
        }
        Ok(())
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut members: A) -> Result<(), A::Error> {
        #[derive(serde::Deserialize)]
        struct Key<'a>(#[serde(borrow)] std::borrow::Cow<'a, str>);

        let parent = self.fields.path.len();
        while let Some((key, value)) = members.next_entry::<Raw, Raw>()? {
            let Ok(Key(key)) = serde_json::from_str(key.get()) else { continue };
            self.fields.path.extend([".", &key]);
            if self.fields.path != "._id" {
                self.descend(value);
            }
            self.fields.path.truncate(parent);
        }
        Ok(())
    }
}
