//! The end of a reply that there is no memory for, which is made only as fast as its client takes it.

use crate::filter_path::FilterPath;
use epochal_dsl::meter::Meter;
use epochal_model::Account;
use epochal_platform::Deadline;
use std::time::Duration;

/// The last member of an object. It is an array whose elements all have the same members.
pub struct Batches(Box<dyn Iterator<Item = Vec<u8>> + Send>);

impl Batches {
    /// Each is a small object with only that member, and the next of its elements. Only the first may have none.
    pub fn new(batches: impl Iterator<Item = Vec<u8>> + Send + 'static) -> Batches {
        Batches(Box::new(batches))
    }

    /// Leaves of each what a `filter_path` does.
    pub fn filter(self, filter: FilterPath) -> Batches {
        let account = Account::unlimited();
        // What leaves nothing of one batch leaves nothing of any.
        Batches::new(self.0.map_while(move |batch| {
            filter.apply(&batch, Meter::new(&account, Deadline::after(Duration::MAX))).ok().filter(|left| left != b"{}")
        }))
    }

    /// The text of an object with this added, in pieces.
    pub fn after(mut self, mut object: Vec<u8>) -> impl Iterator<Item = Vec<u8>> + Send {
        const END: &[u8] = b"]}";
        let first = self.0.next();
        if let Some(first) = &first {
            object.pop();
            object.extend((object != b"{").then_some(b','));
            object.extend_from_slice(&first[1..first.len() - END.len()]);
        }
        let elements = |batch: Vec<u8>| {
            let start = memchr::memchr(b'[', &batch).expect("it has an array") + 1;
            [b",", &batch[start..batch.len() - END.len()]].concat()
        };
        let rest = first.map(|_| self.0.map(elements).chain([END.to_vec()]));
        std::iter::once(object).chain(rest.into_iter().flatten())
    }
}

#[test]
fn batches_come_to_the_same_as_a_whole_reply_under_any_filter() {
    let whole = r#"{"a":1,"list":[{"x":1,"y":2},{"x":3,"y":4},{"x":5,"y":6}]}"#;
    let batches = [r#"{"list":[{"x":1,"y":2},{"x":3,"y":4}]}"#, r#"{"list":[{"x":5,"y":6}]}"#];
    for paths in ["", "a", "list", "-list", "a,list.y", "-list.*", "list.z"] {
        let filter = FilterPath::parse(paths).unwrap();
        let [whole, head] = [whole, r#"{"a":1}"#].map(|it| filter.apply(it.as_bytes(), Meter::unlimited()).unwrap());
        let pieces = Batches::new(batches.into_iter().map(Vec::from)).filter(filter).after(head);
        assert_eq!(String::from_utf8(pieces.flatten().collect()), String::from_utf8(whole), "{paths}");
    }
}
