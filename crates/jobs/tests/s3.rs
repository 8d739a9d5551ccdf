//! S3's protocol in front of a [`Bucket`], so that the real client reads the answers. Each failure of the bucket, whether before
//! or after its effect, becomes one of S3's errors. Listings come in short pages, and a request that timed out may act later.

use crate::bucket::{Bucket, Fault};
use crate::rig::SECOND;
use async_trait::async_trait;
use bytes::Bytes;
use epochal_snapshots::CheckedClient;
use futures::stream::{BoxStream, TryStreamExt};
use http_body_util::BodyExt;
use hyper::{Method, Response, http::request::Parts};
use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
};
use object_store::{path::Path, *};
use std::collections::BTreeMap;
use std::sync::Arc;
use tokio::time::sleep;

pub const NAME: &str = "behind-s3";
const PAGE: usize = 25;

/// Those that S3 documents for `GetObject`, `PutObject`, `DeleteObjects` and `ListObjectsV2`, if the request itself is sound.
const ERRORS: &[(u16, &[&str])] = &[
    (200, &["InternalError", "SlowDown"]),
    (301, &["PermanentRedirect"]),
    (307, &["TemporaryRedirect"]),
    (400, &["RequestTimeout", "IncompleteBody", "BadDigest", "ExpiredToken", "KMS.DisabledException"]),
    (403, &["AccessDenied", "AllAccessDisabled", "InvalidAccessKeyId", "InvalidObjectState", "RequestTimeTooSkewed"]),
    (404, &["NoSuchBucket"]),
    (405, &["MethodNotAllowed"]),
    (409, &["ConditionalRequestConflict", "OperationAborted", "InvalidBucketState"]),
    (429, &["TooManyRequests"]),
    (500, &["InternalError"]),
    (501, &["NotImplemented"]),
    (503, &["SlowDown", "ServiceUnavailable"]),
];

#[derive(Clone, Debug)]
struct S3(Bucket);

/// It opens no socket. The library's own limit on retries is in real time, so here they are counted.
pub fn client_of(bucket: Bucket) -> Arc<dyn ObjectStore> {
    let backoff = BackoffConfig { init_backoff: SECOND / 10, max_backoff: SECOND / 10, base: 2.0 };
    let builder = AmazonS3Builder::new()
        .with_access_key_id("simulated")
        .with_secret_access_key("simulated")
        .with_skip_signature(true)
        .with_endpoint("http://s3.invalid")
        .with_bucket_name(NAME)
        .with_retry(RetryConfig { backoff, max_retries: 1, retry_timeout: std::time::Duration::MAX })
        .with_http_connector(S3(bucket));
    Arc::new(Timeless(builder.build().unwrap()))
}

/// The library's errors tell how much real time a call took. Jobs record their errors, so no seed could be replayed.
#[derive(Debug)]
struct Timeless(AmazonS3);

fn without_time(error: Error) -> Error {
    let source = "S3 has answered with an error".into();
    match error {
        Error::NotFound { path, .. } => Error::NotFound { path, source },
        Error::AlreadyExists { path, .. } => Error::AlreadyExists { path, source },
        _ => Error::Generic { store: NAME, source },
    }
}

impl std::fmt::Display for Timeless {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(NAME)
    }
}

#[async_trait]
impl ObjectStore for Timeless {
    async fn put_opts(&self, path: &Path, payload: PutPayload, options: PutOptions) -> Result<PutResult> {
        self.0.put_opts(path, payload, options).await.map_err(without_time)
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        self.0.get_opts(path, options).await.map_err(without_time)
    }

    fn delete_stream(&self, paths: BoxStream<'static, Result<Path>>) -> BoxStream<'static, Result<Path>> {
        Box::pin(self.0.delete_stream(paths).map_err(without_time))
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        Box::pin(self.0.list(prefix).map_err(without_time))
    }

    async fn put_multipart_opts(&self, path: &Path, options: PutMultipartOptions) -> Result<Box<dyn MultipartUpload>> {
        self.0.put_multipart_opts(path, options).await
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.0.list_with_delimiter(prefix).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> Result<()> {
        self.0.copy_opts(from, to, options).await
    }
}

impl HttpConnector for S3 {
    fn connect(&self, _: &ClientOptions) -> Result<HttpClient> {
        Ok(HttpClient::new(CheckedClient(self.clone())))
    }
}

#[async_trait]
impl HttpService for S3 {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let (head, body) = request.into_parts();
        let body = body.collect().await?.to_bytes();
        if self.0.is_failing() && head.method != Method::GET && self.0.below(100) == 0 {
            let (this, delay) = (self.clone(), SECOND * self.0.below(20) as u32);
            #[expect(clippy::disallowed_methods, reason = "the request outlives its sender's process")]
            tokio::spawn(async move { (sleep(delay).await, this.serve(&head, body).await) });
            return Err(broken(HttpErrorKind::Timeout));
        }
        let line = line_of(&head, &body);
        while self.0.fault_of(&line) == Some(Fault::Slow) {
            sleep(SECOND).await;
        }
        let served = match self.0.fault_of(&line) {
            Some(Fault::FirstAnswerLost) => match self.serve(&head, body.clone()).await {
                Ok(answer) if answer.status() == 200 => return Err(broken(HttpErrorKind::Interrupted)),
                other => other,
            },
            Some(fault) => self.serve_badly(&head, &line, fault).await,
            None => self.serve(&head, body.clone()).await,
        };
        served.or_else(|_| self.fail(&head, &body))
    }
}

/// A `HEAD` counts as a `GET`.
fn line_of(head: &Parts, body: &[u8]) -> String {
    let query = BTreeMap::from_iter(form_urlencoded::parse(head.uri.query().unwrap_or_default().as_bytes()));
    let path = head.uri.path()[1 + NAME.len()..].trim_start_matches('/');
    match head.method {
        Method::GET if query.contains_key("list-type") => format!("LIST {}", query["prefix"]),
        Method::GET | Method::HEAD => format!("GET {path}"),
        Method::PUT => format!("PUT {path}"),
        _ => format!("DELETE {}", key_in(body)),
    }
}

impl S3 {
    async fn serve_badly(&self, head: &Parts, line: &str, fault: Fault) -> Result<HttpResponse> {
        sleep(SECOND / 100).await;
        Ok(match (fault, line.split_once(' ').unwrap().0) {
            (Fault::Missing, "GET") => answer(404, error("NoSuchKey")),
            (Fault::Missing, "PUT") => answer(200, ""),
            (Fault::Missing, _) => answer(404, error("NoSuchBucket")),
            (Fault::Damaged, "PUT") => self.serve(head, "?".into()).await?,
            (Fault::Damaged, "GET") => match self.serve(head, Bytes::new()).await? {
                found if found.status() == 200 => answer(200, "?"),
                other => other,
            },
            (Fault::Damaged, _) => answer(200, "<?"),
            _ => answer(403, error("AccessDenied")),
        })
    }

    async fn serve(&self, head: &Parts, body: Bytes) -> Result<HttpResponse> {
        let path = Path::from_url_path(&head.uri.path()[1 + NAME.len()..])?;
        let query = BTreeMap::from_iter(form_urlencoded::parse(head.uri.query().unwrap_or_default().as_bytes()));
        let outcome = async {
            match head.method {
                Method::GET if query.contains_key("list-type") => {
                    self.page(&query["prefix"], query.get("continuation-token").map_or("", |it| it)).await
                }
                Method::GET => self.0.get(&path).await?.bytes().await,
                Method::HEAD => self.0.head(&path).await.map(|_| Bytes::new()),
                Method::PUT => {
                    let mode =
                        if head.headers.contains_key("if-none-match") { PutMode::Create } else { PutMode::Overwrite };
                    self.0.put_opts(&path, body.into(), mode.into()).await.map(|_| Bytes::new())
                }
                _ => {
                    let key = key_in(&body);
                    self.0.delete(&Path::parse(key)?).await?;
                    Ok(format!("<DeleteResult><Deleted><Key>{key}</Key></Deleted></DeleteResult>").into())
                }
            }
        };
        match outcome.await {
            Err(Error::NotFound { .. }) => Ok(answer(404, error("NoSuchKey"))),
            Err(Error::AlreadyExists { .. }) => Ok(answer(412, error("PreconditionFailed"))),
            body => Ok(answer(200, body?)),
        }
    }

    async fn page(&self, prefix: &str, after: &str) -> Result<Bytes> {
        let mut files: Vec<_> = self.0.list(Some(&prefix.into())).try_collect().await?;
        files.retain(|file| file.location.as_ref() > after);
        let mut xml = format!("<ListBucketResult><IsTruncated>{}</IsTruncated>", files.len() > PAGE);
        if files.len() > PAGE {
            xml += &format!("<NextContinuationToken>{}</NextContinuationToken>", files[PAGE - 1].location);
        }
        for file in files.iter().take(PAGE) {
            let time = "<LastModified>1970-01-01T00:00:00Z</LastModified>";
            xml += &format!("<Contents><Key>{}</Key><Size>{}</Size>{time}</Contents>", file.location, file.size);
        }
        Ok((xml + "</ListBucketResult>").into())
    }

    fn fail(&self, head: &Parts, body: &[u8]) -> Result<HttpResponse, HttpError> {
        use HttpErrorKind::*;
        let (status, codes) = self.pick(ERRORS);
        match self.0.below(8) {
            0 => Err(broken(self.pick(&[Connect, Request, Timeout, Interrupted, Unknown]))),
            1 => Ok(answer(self.pick(&[200, 404, 502, 504]), "<html>This is a proxy</html>")),
            2 if head.method == Method::POST => {
                let error = error("InternalError").replace("<Code>", &format!("<Key>{}</Key><Code>", key_in(body)));
                Ok(answer(200, format!("<DeleteResult>{error}</DeleteResult>")))
            }
            2 if head.uri.query().is_some() => {
                let without_token = "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>";
                Ok(answer(200, self.pick(&["", "<ListBucketResult>", without_token])))
            }
            _ => Ok(answer(status, error(self.pick(codes)))),
        }
    }

    fn pick<T: Copy>(&self, among: &[T]) -> T {
        among[self.0.below(among.len())]
    }
}

/// Files are deleted one at a time.
fn key_in(deletion: &[u8]) -> &str {
    str::from_utf8(deletion).unwrap().split_once("<Key>").unwrap().1.split_once("</Key>").unwrap().0
}

fn error(code: &str) -> String {
    format!("<Error><Code>{code}</Code><Message>simulated</Message></Error>")
}

fn answer(status: u16, body: impl Into<Bytes>) -> HttpResponse {
    let body: Bytes = body.into();
    let head = Response::builder().status(status).header("content-length", body.len()).header("etag", "0");
    head.body(body.into()).unwrap()
}

fn broken(kind: HttpErrorKind) -> HttpError {
    HttpError::new(kind, std::io::Error::other("the connection was lost"))
}
