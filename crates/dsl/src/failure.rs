//! Errors, in OpenSearch's shapes and with its names for them.

use crate::render::{Quoted, emit};
use epochal_model::{Error, ErrorKind};

/// A reason may quote its input, which may be huge.
const MAX_REASON_BYTES: usize = 2000;
const NEEDS_STORED_SCRIPTS: &str = "stored_script_exception";

/// The outcome of a request, or of a part of one.
pub type Result<T> = std::result::Result<T, Failure>;

/// Why a request, or one item of it, gets no answer.
#[derive(Clone, Debug)]
pub struct Failure {
    /// The HTTP status.
    pub status: u16,
    /// OpenSearch's `error.type`.
    pub name: &'static str,
    /// OpenSearch's `error.reason`.
    pub reason: String,
    index: Option<String>,
    has_uuid: bool,
    /// OpenSearch finds some mistakes only on the shards, and reports them inside an error of the whole search.
    in_search_phase: bool,
    /// Set if a lenient query may pass over it.
    pub excuse: Option<Excuse>,
    /// Whether a stale read has met it, so that it may no longer be true.
    pub is_stale: bool,
    /// Set if it came from below this crate.
    kind: Option<ErrorKind>,
}

/// Why a lenient query may match nothing in a field.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Excuse {
    /// No value of the field could match.
    Misfit,
    /// This does for a search, but not for choosing what to write.
    NoTerms,
}

impl Failure {
    /// For a part of a search that a cluster of an earlier version does not have.
    pub(crate) fn needs_vectors(what: &str) -> Failure {
        Failure::illegal(format!("[{what}] needs cluster version 10, so finish the upgrade first"))
    }

    /// A failure with any status. A very long reason is cut short.
    pub fn new(status: u16, name: &'static str, reason: impl Into<String>) -> Failure {
        let mut reason = reason.into();
        if let Some(cut) = (MAX_REASON_BYTES..reason.len()).find(|&at| reason.is_char_boundary(at)) {
            reason.replace_range(cut.., "...");
        }
        Failure {
            status,
            name,
            reason,
            index: None,
            has_uuid: true,
            in_search_phase: false,
            excuse: None,
            is_stale: false,
            kind: None,
        }
    }

    /// A failure with the status 400.
    pub fn bad_request(name: &'static str, reason: impl Into<String>) -> Failure {
        Failure::new(400, name, reason)
    }

    /// The request asks for something impossible or unsupported.
    pub fn illegal(reason: impl Into<String>) -> Failure {
        Failure::bad_request("illegal_argument_exception", reason)
    }

    /// The body is JSON, but has the wrong shape.
    pub fn malformed(reason: impl Into<String>) -> Failure {
        Failure::bad_request("parsing_exception", reason)
    }

    /// The request's parts do not go together.
    pub fn invalid(reason: &str) -> Failure {
        Failure::bad_request("action_request_validation_exception", format!("Validation Failed: 1: {reason};"))
    }

    /// A search does not fit its index's mapping.
    pub fn against_mapping(reason: impl Into<String>) -> Failure {
        Failure::bad_request("query_shard_exception", reason).in_search_phase()
    }

    /// No value of a field could match, as with a word for a number. What is merely not supported here is no misfit: to
    /// take that for "no match" would widen a query that excludes it.
    pub fn misfit(reason: impl Into<String>) -> Failure {
        Failure { excuse: Some(Excuse::Misfit), ..Failure::against_mapping(reason) }
    }

    /// A field has no terms to try a pattern or a fuzzy word on, though its values might match.
    pub fn without_terms(reason: impl Into<String>) -> Failure {
        Failure { excuse: Some(Excuse::NoTerms), ..Failure::against_mapping(reason) }
    }

    /// The body passes a limit on its size.
    pub fn too_large(reason: impl Into<String>) -> Failure {
        Failure::new(413, "content_too_long_exception", reason)
    }

    /// The request names a stored script, and is to be read again with a meter that has those.
    pub fn needs_stored_scripts() -> Failure {
        Failure::bad_request(NEEDS_STORED_SCRIPTS, "a stored script cannot be used here")
    }

    /// Whether it is [that](Failure::needs_stored_scripts).
    pub fn is_for_stored_scripts(&self) -> bool {
        self.name == NEEDS_STORED_SCRIPTS
    }

    /// The endpoint panicked.
    pub fn panic() -> Failure {
        let reason = "this request hit a bug, which the node has logged; if it was a write, its outcome is unknown";
        Failure::new(500, "internal_server_error", reason)
    }

    /// Reports it inside an error of the whole search.
    pub fn in_search_phase(self) -> Failure {
        Failure { in_search_phase: true, ..self }
    }

    /// Whether it is reported so.
    pub fn is_in_search_phase(&self) -> bool {
        self.in_search_phase
    }

    /// Names the index that it concerns.
    pub fn about(self, index: &str) -> Failure {
        Failure { index: Some(index.to_owned()), ..self }
    }

    /// Says whether its index is given an `index_uuid`. Some gateways give none, and all copies
    /// of a request with an `Idempotency-Key` must get the same answer.
    pub fn with_uuid(self, has_uuid: bool) -> Failure {
        Failure { has_uuid, ..self }
    }

    /// Clients send a request again after a 504 unasked, which is safe only if it has an `Idempotency-Key`.
    pub fn for_request(self, has_key: bool) -> Failure {
        let may_be_resent = has_key && self.kind == Some(ErrorKind::OutcomeUnknown);
        Failure { status: if may_be_resent { 504 } else { self.status }, ..self }
    }

    /// Whether it is no fault of the part of the request that met it.
    pub fn is_of_whole_request(&self) -> bool {
        use ErrorKind::{OverBudget, Overloaded, PinMissing, TimedOut, Unavailable};
        matches!(self.kind, Some(Unavailable | Overloaded | TimedOut | OverBudget | PinMissing))
    }

    /// Whether the request cost more than it may.
    pub fn is_over_budget(&self) -> bool {
        self.kind == Some(ErrorKind::OverBudget)
    }

    /// Whether an index could not be created because there is one of that name.
    pub fn is_index_exists(&self) -> bool {
        self.kind == Some(ErrorKind::IndexExists)
    }

    /// Whether a point in time has expired or was closed.
    pub fn is_pin_missing(&self) -> bool {
        self.kind == Some(ErrorKind::PinMissing)
    }

    /// Whether the `Idempotency-Key` had been used for another request.
    pub fn is_key_reused(&self) -> bool {
        self.kind == Some(ErrorKind::KeyReused)
    }

    /// Whether the write may or may not take effect.
    pub fn is_outcome_unknown(&self) -> bool {
        self.kind == Some(ErrorKind::OutcomeUnknown)
    }

    /// Whether sending the request again would be of no use.
    pub fn is_final(&self) -> bool {
        self.status < 429
    }

    /// As far as the crates below can tell it.
    pub fn into_error(self) -> Error {
        self.kind.unwrap_or(ErrorKind::IllegalArgument).because(self.reason)
    }

    /// Writes `{"type":…,"reason":…}`.
    pub fn write_cause(&self, out: &mut Vec<u8>) {
        out.push(b'{');
        self.write_fields(self.name, out);
        out.push(b'}');
    }

    /// Writes `"error":{"root_cause":…}`.
    pub fn write_error(&self, out: &mut Vec<u8>) {
        emit!(out, r#""error":{"root_cause":["#);
        self.write_cause(out);
        emit!(out, "],");
        self.write_fields(if self.in_search_phase { "search_phase_execution_exception" } else { self.name }, out);
        out.push(b'}');
    }

    fn write_fields(&self, name: &str, out: &mut Vec<u8>) {
        emit!(out, r#""type":""#, name, r#"","reason":"#, Quoted(&self.reason));
        if let Some(index) = &self.index {
            // Java's high-level client cannot print an error that has only the first. `_na_` is OpenSearch's "not known".
            emit!(out, r#","index":"#, Quoted(index), if self.has_uuid { r#","index_uuid":"_na_""# } else { "" });
        }
    }
}

/// Sorts the outcome of one part of a read. What is the part's own fault stays with it. Trouble in the cluster fails
/// the whole read, so that the gateway can try again at another epoch, and no answer is ever partial. So does running
/// out of memory, which the parts share.
pub fn own_fault<T>(outcome: Result<T>) -> std::result::Result<Result<T>, Error> {
    match outcome {
        Err(failure @ Failure { kind: Some(kind), .. }) if failure.is_of_whole_request() => {
            Err(kind.because(failure.reason))
        }
        outcome => Ok(outcome),
    }
}

impl From<Error> for Failure {
    fn from(Error { kind, reason }: Error) -> Failure {
        let (status, name) = match kind {
            ErrorKind::IllegalArgument | ErrorKind::OverBudget | ErrorKind::Blocked => {
                (400, "illegal_argument_exception")
            }
            ErrorKind::Forbidden => (403, "security_exception"),
            ErrorKind::RoutingMissing => (400, "routing_missing_exception"),
            ErrorKind::IndexClosed => (400, "index_closed_exception"),
            ErrorKind::WriteBlocked => (403, "cluster_block_exception"),
            ErrorKind::BadDocument => (400, "mapper_parsing_exception"),
            ErrorKind::UnmappedField | ErrorKind::UnmappedForNow => (400, "strict_dynamic_mapping_exception"),
            ErrorKind::IndexNotFound => (404, "index_not_found_exception"),
            ErrorKind::IndexExists => (400, "resource_already_exists_exception"),
            ErrorKind::BadIndexName => (400, "invalid_index_name_exception"),
            ErrorKind::BadAliasName => (400, "invalid_alias_name_exception"),
            ErrorKind::AliasMissing => (404, "aliases_not_found_exception"),
            ErrorKind::DocumentMissing => (404, "document_missing_exception"),
            ErrorKind::VersionConflict => (409, "version_conflict_engine_exception"),
            ErrorKind::Unforeseen => (409, "version_conflict_engine_exception"),
            ErrorKind::Script => (400, "script_exception"),
            ErrorKind::ScriptMissing => (404, "resource_not_found_exception"),
            ErrorKind::AlreadyApplied => (409, "already_applied_exception"),
            ErrorKind::KeyReused => (422, "idempotency_key_reused_exception"),
            ErrorKind::PinMissing => (404, "search_context_missing_exception"),
            ErrorKind::Overloaded | ErrorKind::TimedOut | ErrorKind::NoRoom | ErrorKind::Overtaken => {
                (429, "rejected_execution_exception")
            }
            ErrorKind::DisksFull => (429, "cluster_block_exception"),
            ErrorKind::ChangesGone => (410, "changes_expired_exception"),
            ErrorKind::Unavailable => (503, "unavailable_exception"),
            ErrorKind::OutcomeUnknown => (500, "outcome_unknown_exception"),
        };
        Failure { kind: Some(kind), ..Failure::new(status, name, reason) }
    }
}
