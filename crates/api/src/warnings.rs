//! The `Warning` headers of a response, which name what a request asked for and was accepted without being done.

use hyper::HeaderMap;
use hyper::header::{HeaderValue, WARNING};
use parking_lot::Mutex;

/// Clients and proxies refuse a head of more than a few kilobytes.
const MAX_WARNINGS: usize = 12;
const MAX_CHARACTERS: usize = 200;

/// What one answer warns of.
#[derive(Default)]
pub struct Warnings(Mutex<Vec<String>>);

impl Warnings {
    /// The text may quote anything that a client sent.
    pub fn add(&self, text: &str) {
        let is_plain = |character: char| matches!(character, ' '..='~') && !matches!(character, '"' | '\\');
        let text = String::from_iter(text.chars().take(MAX_CHARACTERS).map(|it| if is_plain(it) { it } else { '?' }));
        let mut texts = self.0.lock();
        if texts.len() < MAX_WARNINGS && !texts.contains(&text) {
            texts.push(text);
        }
    }

    /// The warnings, as plain text.
    pub fn into_texts(self) -> Vec<String> {
        self.0.into_inner()
    }

    /// Adds the warnings to a response's headers.
    pub fn write_to(self, headers: &mut HeaderMap) {
        for text in self.into_texts() {
            let value = format!("299 Epochal-{} \"{text}\"", env!("CARGO_PKG_VERSION"));
            headers.append(WARNING, HeaderValue::try_from(value).expect("it is printable ASCII"));
        }
    }
}

#[test]
fn a_client_can_neither_break_nor_swell_the_head() {
    let warnings = Warnings::default();
    for number in 0..100 {
        warnings.add(&format!("{} \"é\r\n{}", number / 2, "x".repeat(1000)));
    }
    let mut headers = HeaderMap::new();
    warnings.write_to(&mut headers);
    let values = Vec::from_iter(headers.get_all(WARNING).iter().map(|value| value.to_str().unwrap()));
    assert_eq!(values.len(), MAX_WARNINGS);
    assert!(values[1].contains("\"1 ????x") && values[1].len() < 250, "{}", values[1]);
}
