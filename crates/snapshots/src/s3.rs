//! Checks an S3 store's answers before `object_store` reads them.
//!
//! That library goes by the status alone. It takes any 409 for a file that exists, any 404 for one that does not, any 200
//! for a success, and any XML for the last page of a listing. Here each such failure becomes a 503, which it tries again.
//! It also takes some calls for unsafe to repeat after a broken connection. All of ours are safe: a write that finds itself is read back.

use async_trait::async_trait;
use hyper::{Method, StatusCode};
use object_store::client::{HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService};
use serde::Deserialize;

/// Goes between `object_store` and what carries its requests, which in the simulator is no network.
#[derive(Debug)]
pub struct CheckedClient<S>(pub S);

/// By the name of its outermost element.
#[derive(Deserialize)]
#[serde(rename_all_fields = "PascalCase")]
enum Xml {
    Error { code: String },
    ListBucketResult { is_truncated: bool, next_continuation_token: Option<String> },
}

#[async_trait]
impl<S: HttpService> HttpService for CheckedClient<S> {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let method = request.method().clone();
        let is_listing = request.uri().query().is_some_and(|query| query.contains("list-type="));
        let (mut head, body) = self.0.call(request).await.map_err(as_repeatable)?.into_parts();
        let body = body.bytes().await.map_err(as_repeatable)?;
        if is_hidden_failure(&method, is_listing, head.status.as_u16(), &body) {
            head.status = StatusCode::SERVICE_UNAVAILABLE;
        }
        Ok(HttpResponse::from_parts(head, body.into()))
    }
}

fn as_repeatable(error: HttpError) -> HttpError {
    HttpError::new(HttpErrorKind::Request, error)
}

fn is_hidden_failure(method: &Method, is_listing: bool, status: u16, body: &[u8]) -> bool {
    // No file of a repository is XML.
    let text = Some(body.trim_ascii_start()).filter(|text| text.starts_with(b"<"));
    match (status, text.and_then(|text| quick_xml::de::from_reader(text).ok())) {
        (409, _) | (200..300, Some(Xml::Error { .. })) => true,
        (200..300, Some(Xml::ListBucketResult { is_truncated, next_continuation_token })) if is_listing => {
            is_truncated && next_continuation_token.is_none_or(|token| token.is_empty())
        }
        (200..300, _) => is_listing || text.is_some() && method != Method::POST,
        (400, Some(Xml::Error { code })) => code == "RequestTimeout",
        // To a write, the library reports this as a failure, and nothing is gained by waiting.
        (404, _) if method == Method::PUT => false,
        // This one has no body to say what is missing, so whoever asks goes on to read the file.
        (404, _) if method == Method::HEAD => false,
        (404, Some(Xml::Error { code })) => is_listing || code != "NoSuchKey",
        (404, _) => true,
        _ => false,
    }
}

#[test]
fn only_a_whole_listing_and_a_missing_key_are_taken_at_their_word() {
    let error = |code| format!("<?xml version=\"1.0\"?>\n<Error><Code>{code}</Code><Message>m</Message></Error>");
    let page =
        |rest| format!("<ListBucketResult xmlns=\"s3\"><Contents><Key>a</Key></Contents>{rest}</ListBucketResult>");
    for (call, status, body, is_failure) in [
        ("LIST", 200, page("<IsTruncated>false</IsTruncated>"), false),
        ("LIST", 200, page("<IsTruncated>true</IsTruncated><NextContinuationToken>t</NextContinuationToken>"), false),
        ("LIST", 200, page("<IsTruncated>true</IsTruncated>"), true),
        ("LIST", 200, page(""), true),
        ("LIST", 200, "<ListBucketResult><IsTruncated>false</IsTruncated>".into(), true),
        ("LIST", 200, error("InternalError"), true),
        ("LIST", 200, String::new(), true),
        ("LIST", 404, error("NoSuchKey"), true),
        ("GET", 200, "{}".into(), false),
        ("GET", 200, "<html>Sign in</html>".into(), true),
        ("GET", 404, error("NoSuchKey"), false),
        ("GET", 404, error("NoSuchBucket"), true),
        ("GET", 404, "no such route".into(), true),
        ("HEAD", 404, String::new(), false),
        ("PUT", 200, String::new(), false),
        ("PUT", 200, error("SlowDown"), true),
        ("PUT", 400, error("RequestTimeout"), true),
        ("PUT", 409, error("ConditionalRequestConflict"), true),
        ("PUT", 412, error("PreconditionFailed"), false),
        ("POST", 200, "<DeleteResult/>".into(), false),
    ] {
        let method = call.replace("LIST", "GET").parse().unwrap();
        assert_eq!(is_hidden_failure(&method, call == "LIST", status, body.as_bytes()), is_failure, "{call} {body}");
    }
}
