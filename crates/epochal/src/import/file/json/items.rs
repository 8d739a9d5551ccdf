//! Finds the documents in JSON of any size: in an array, one after another, or in a list that is some field's value.
//!
//! Only their ends are found here, so that a bad one does not stop the rest.

use crate::import::records::{MAX_RECORD_BYTES, Place, Record, Records};
use anyhow::{Context, Result, bail, ensure};
use std::io::BufRead;

pub struct Items<'a, R> {
    input: R,
    /// The keys that lead to the documents, with dots between them.
    path: &'a str,
    /// The arrays and objects around the present place.
    open: Vec<Open<'a>>,
    number: u64,
    /// The file is one array of documents, which has begun.
    is_one_array: bool,
}

/// Each has the part of the path that is still to come inside it.
#[derive(Clone, Copy)]
enum Open<'a> {
    Array(&'a str),
    Object { path: &'a str, has_it: bool },
}

impl<'a, R: BufRead> Items<'a, R> {
    pub fn new(input: R, path: &'a str) -> Result<Self> {
        let mut items = Items { input, path, open: Vec::new(), number: 0, is_one_array: false };
        ensure!(matches!(items.peek()?, Some(b'[' | b'{')), "it begins with neither [ nor {{, as JSON would");
        Ok(items)
    }

    /// The next byte that is not blank.
    fn peek(&mut self) -> Result<Option<u8>> {
        loop {
            let bytes = self.input.fill_buf()?;
            let (length, rest) = (bytes.len(), bytes.trim_ascii_start());
            let (next, blanks) = (rest.first().copied(), length - rest.len());
            self.input.consume(blanks);
            if next.is_some() || length == 0 {
                return Ok(next);
            }
        }
    }

    /// Reads up to one of `ends` outside all strings and brackets. Without any, it reads through one object.
    fn read_value(&mut self, ends: &[u8], text: &mut Vec<u8>) -> Result<()> {
        let (mut depth, mut is_in_string, mut is_escaped) = (0_usize, false, false);
        loop {
            let bytes = self.input.fill_buf()?;
            ensure!(!bytes.is_empty(), "it is cut short in item {}", self.number.max(1));
            let mut end = None;
            let (start, room) = (text.len(), MAX_RECORD_BYTES.saturating_sub(text.len()));
            text.extend(bytes.iter().enumerate().map_while(|(at, &byte)| {
                match byte {
                    _ if end.is_some() => return None,
                    _ if is_escaped => is_escaped = false,
                    b'\\' if is_in_string => is_escaped = true,
                    b'"' => is_in_string = !is_in_string,
                    _ if is_in_string => {}
                    _ if depth == 0 && ends.contains(&byte) => {
                        end = Some(at);
                        return None;
                    }
                    b'{' | b'[' => depth += 1,
                    b'}' | b']' => {
                        depth = depth.saturating_sub(1);
                        end = (depth == 0 && ends.is_empty()).then_some(at + 1);
                    }
                    b'\n' | b'\r' => return Some(b' '),
                    _ => {}
                }
                Some(byte)
            }));
            text.truncate(start + room);
            let length = end.unwrap_or(bytes.len());
            self.input.consume(length);
            if end.is_some() {
                return Ok(());
            }
        }
    }

    /// Opens the value that comes next, in which `path` leads to the documents.
    fn enter(&mut self, path: &'a str) -> Result<()> {
        let open = match self.peek()? {
            Some(b'[') => Open::Array(path),
            Some(b'{') if !path.is_empty() => Open::Object { path, has_it: false },
            _ => bail!("--documents-at names [{}], which is not a list in this file", self.path),
        };
        // Arrays in arrays would take memory without end.
        ensure!(
            !matches!((self.open.last(), open), (Some(Open::Array(_)), Open::Array(_))),
            "it has a list of lists on the way to [{}]",
            self.path
        );
        self.input.consume(1);
        self.open.push(open);
        Ok(())
    }

    /// Opens the next member of an object if it is on the way to the documents, and otherwise skips it.
    fn read_member(&mut self, path: &'a str, scratch: &mut Vec<u8>) -> Result<()> {
        self.read_value(b":", scratch)?;
        self.input.consume(1);
        let key: String =
            serde_json::from_slice(scratch).with_context(|| format!("it is not JSON after item {}", self.number))?;
        let rest = path.strip_prefix(&key).and_then(|rest| rest.strip_prefix('.').or(rest.is_empty().then_some(rest)));
        match rest {
            Some(rest) => {
                *self.open.last_mut().expect("an object is open") = Open::Object { path, has_it: true };
                self.enter(rest)?;
            }
            None => self.read_value(b",}", scratch)?,
        }
        scratch.clear();
        Ok(())
    }

    fn read_document(&mut self, ends: &[u8], text: &mut Vec<u8>) -> Result<Option<Record>> {
        self.number += 1;
        self.read_value(ends, text)?;
        Ok(Some(Record::new(Place::Item(self.number), text.len() < MAX_RECORD_BYTES)))
    }
}

impl<R: BufRead> Records for Items<'_, R> {
    fn next(&mut self, text: &mut Vec<u8>) -> Result<Option<Record>> {
        loop {
            match (self.open.last().copied(), self.peek()?) {
                (None, None) => return Ok(None),
                (None, _) if self.is_one_array => bail!("there is more after the end of the array"),
                (None, Some(b'{')) if self.path.is_empty() => return self.read_document(b"", text),
                (None, Some(b'{' | b'[')) => {
                    self.is_one_array = self.path.is_empty();
                    self.enter(self.path)?;
                }
                (None, _) => bail!("what follows item {} is not a JSON object", self.number),
                (Some(_), None) => bail!("it is cut short after item {}", self.number),
                (Some(_), Some(b',')) => self.input.consume(1),
                (Some(Open::Object { has_it: false, .. }), Some(b'}')) => {
                    bail!("--documents-at names [{}], but an object of the file does not have that", self.path)
                }
                (Some(Open::Object { .. }), Some(b'}')) | (Some(Open::Array(_)), Some(b']')) => {
                    self.input.consume(1);
                    self.open.pop();
                }
                (Some(Open::Object { path, .. }), _) => self.read_member(path, text)?,
                (Some(Open::Array("")), _) => return self.read_document(b",]", text),
                (Some(Open::Array(path)), _) => self.enter(path)?,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The buffer is so small that it ends inside every value.
    fn items(json: &str, path: &str) -> Result<Vec<String>> {
        let mut items = Items::new(std::io::BufReader::with_capacity(2, json.as_bytes()), path)?;
        let (mut texts, mut text) = (Vec::new(), Vec::new());
        while items.next(&mut text)?.is_some() {
            texts.push(String::from_utf8(std::mem::take(&mut text))?);
        }
        Ok(texts)
    }

    #[test]
    fn json_is_cut_only_between_its_items() {
        assert!(items(" [\n]\n", "").unwrap().is_empty());
        let array = "[{\"a\":\n[1,{}]},\"],\\\"\\\\\",7]";
        assert_eq!(items(array, "").unwrap(), [r#"{"a": [1,{}]}"#, r#""],\"\\""#, "7"]);
        assert_eq!(items("{\n\"a\":\"}\"}\n{}{\"b\":{}}", "").unwrap(), [r#"{ "a":"}"}"#, "{}", r#"{"b":{}}"#]);
        for (json, fault) in
            [("7", "begins"), ("[{},{", "cut short in item 2"), ("[{},", "cut short"), ("[{}] [{}]", "more after")]
        {
            assert!(items(json, "").unwrap_err().to_string().contains(fault), "{json}");
        }
    }

    #[test]
    fn a_path_leads_to_the_documents_of_every_page() {
        for json in [
            r#"{"x": {"a": [0]}, "a": {"bb": "[:,", "b": [1, 2], "c": [3]}, "ab": 4}"#,
            r#"{"a.b": [1]} {"a": {"b": []}} {"a": {"b": [2]}}"#,
            r#"[{"a": [{"b": [1]}, {"b": [2]}]}]"#,
        ] {
            assert_eq!(items(json, "a.b").expect(json), ["1", "2"]);
        }
        for (json, fault) in [
            (r#"{"a": [1]} {"error": 429}"#, "does not have"),
            (r#"{"a": {}}"#, "not a list"),
            (r#"{"a": [1]"#, "cut short"),
            (r#"{a: [1]}"#, "not JSON"),
        ] {
            assert!(items(json, "a").unwrap_err().to_string().contains(fault), "{json}");
        }
    }
}
