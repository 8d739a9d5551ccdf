//! The options of one stage or analyzer. Any that is never asked for is an error.

use crate::mapping::{invalid, show};
use crate::{excerpt, parse_keyword};
use epochal_model::Error;
use serde_json::{Map, Value as Json};
use std::cell::RefCell;
use std::ops::RangeInclusive;

pub struct Options<'a> {
    /// What errors call them.
    pub(super) name: &'a str,
    members: &'a Map<String, Json>,
    asked: RefCell<Vec<&'static str>>,
}

impl<'a> Options<'a> {
    pub fn new(name: &'a str, members: &'a Map<String, Json>) -> Options<'a> {
        Options { name, members, asked: RefCell::default() }
    }

    pub fn get(&self, key: &'static str) -> Option<&'a Json> {
        self.asked.borrow_mut().push(key);
        self.members.get(key).filter(|value| !value.is_null())
    }

    pub fn text(&self, key: &'static str) -> Result<Option<String>, Error> {
        self.get(key).map(|value| self.as_text(key, value)).transpose()
    }

    /// One value, or an array of them.
    pub fn items(&self, key: &'static str) -> Option<&'a [Json]> {
        self.get(key).map(|value| value.as_array().map_or(std::slice::from_ref(value), Vec::as_slice))
    }

    pub fn strings(&self, key: &'static str) -> Result<Option<Vec<String>>, Error> {
        self.items(key).map(|items| items.iter().map(|item| self.as_text(key, item)).collect()).transpose()
    }

    /// For what OpenSearch could also read from a file.
    pub fn required_strings(&self, key: &'static str) -> Result<Vec<String>, Error> {
        self.strings(key)?.ok_or_else(|| self.bad(&format!("needs [{key}]; files are not supported")))
    }

    pub fn flag(&self, key: &'static str, default: bool) -> Result<bool, Error> {
        self.get(key).map_or(Ok(default), |value| show(value).parse().map_err(|_| self.unfit(key, "true or false")))
    }

    /// Accepts a switch only in its default position.
    pub fn allow(&self, key: &'static str, default: bool) -> Result<(), Error> {
        if self.flag(key, default)? == default { Ok(()) } else { Err(self.unfit(key, &default.to_string())) }
    }

    pub fn number(&self, key: &'static str, default: usize, range: RangeInclusive<usize>) -> Result<usize, Error> {
        let number = self.get(key).map_or(Some(default), |value| show(value).parse().ok());
        let wanted = || format!("from {} to {}", range.start(), range.end());
        number.filter(|number| range.contains(number)).ok_or_else(|| self.unfit(key, &wanted()))
    }

    pub fn finish(&self) -> Result<(), Error> {
        match self.members.keys().find(|key| !self.asked.borrow().contains(&key.as_str())) {
            Some(key) => Err(invalid(format!("[{}] in [{}] is not supported", excerpt(key), excerpt(self.name)))),
            None => Ok(()),
        }
    }

    pub fn bad(&self, problem: &str) -> Error {
        invalid(format!("[{}] {problem}", excerpt(self.name)))
    }

    pub fn unfit(&self, key: &str, wanted: &str) -> Error {
        invalid(format!("[{key}] in [{}] must be {wanted}", excerpt(self.name)))
    }

    fn as_text(&self, key: &str, value: &Json) -> Result<String, Error> {
        parse_keyword(value).map(String::from).map_err(|_| self.unfit(key, "a string"))
    }
}
