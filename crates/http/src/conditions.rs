//! The headers that ask for something other than what the request line says. None is supported, and to drop one would do
//! what its sender meant to prevent.

use epochal_dsl::failure::{Failure, Result};
use hyper::HeaderMap;

/// When a header is refused.
enum Refused {
    Always,
    /// A cache may add it to a read. No answer has an `ETag` or a `Last-Modified`, so the whole answer is the right one.
    InWrites,
}

const HEADERS: &[(&str, Refused, &str)] = &[
    ("If-Match", Refused::Always, "use [if_seq_no] or [version]"),
    ("If-None-Match", Refused::InWrites, "use [op_type=create] or [_create] to spare a document that exists"),
    ("If-Unmodified-Since", Refused::Always, "use [if_seq_no] or [version]"),
    ("If-Modified-Since", Refused::InWrites, "use [if_seq_no] or [version]"),
    ("If-Range", Refused::InWrites, "use [if_seq_no] or [version]"),
    ("If", Refused::Always, "use [if_seq_no] or [version]"),
    ("Content-Range", Refused::InWrites, "send the whole body, or use [_update] to change a part of a document"),
    ("X-HTTP-Method-Override", Refused::InWrites, "send the request with the method that is meant"),
    ("opendistro_security_impersonate_as", Refused::Always, "send an API key that has that user's rights"),
];

/// Refuses a request that has such a header.
pub fn check(headers: &HeaderMap, is_read: bool) -> Result<()> {
    for (name, refused, cure) in HEADERS {
        // Unlike a list of tags, a star makes it a condition on whether the resource exists.
        let is_refused = |value: &hyper::header::HeaderValue| match refused {
            Refused::Always => true,
            Refused::InWrites => !is_read || value == "*",
        };
        // A request has few headers, whose lengths are compared sooner than a name is parsed and hashed.
        if headers.iter().any(|(given, value)| given.as_str().eq_ignore_ascii_case(name) && is_refused(value)) {
            return Err(Failure::illegal(format!("the header [{name}] is not supported; {cure}")));
        }
    }
    Ok(())
}
