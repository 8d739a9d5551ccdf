//! Where a gateway may keep snapshots. Endpoints, keys and folders come from here alone, never from a request, the
//! catalog or the environment.

use crate::renewed_keys::RenewedKeys;
use crate::uploads::{SILENCE, TimedUploads};
use epochal_model::Epoch;
use object_store::aws::{AmazonS3Builder, AwsCredential};
use object_store::client::{HttpClient, HttpConnector};
use object_store::{BackoffConfig, ClientOptions, ObjectStore, RetryConfig, local::LocalFileSystem};
use serde::Deserialize;
use std::collections::BTreeMap;
use std::path::{Component, Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// A call that has failed is made again for so long, if a client is waiting to hear whether the store works.
pub const BRIEF_RETRIES: Duration = Duration::from_secs(20);
/// Likewise if a task would have to give up all that it has done.
pub const LONG_RETRIES: Duration = Duration::from_secs(90);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);

/// A gateway's settings for snapshots.
#[derive(Default)]
pub struct Settings {
    /// The absolute paths in which repositories may lie.
    pub folders: Vec<PathBuf>,
    /// By the names that repositories give as their `client`.
    pub clients: BTreeMap<String, S3Client>,
    /// Reads those again, so that their keys can be renewed.
    pub reload: Option<Reload>,
    /// Buckets that take no client, such as the simulator's, by their names.
    pub open_buckets: BTreeMap<String, Arc<dyn ObjectStore>>,
    /// The first fresh epoch that the gateway has seen. [`Snapshots::start`](crate::Snapshots::start) has it set.
    pub first_epoch: OnceLock<Epoch>,
}

/// Gives the clients as they are now, or nothing if they cannot be read. It blocks.
pub type Reload = Arc<dyn Fn() -> Option<BTreeMap<String, S3Client>> + Send + Sync>;

/// An S3-compatible store, and the keys to it.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct S3Client {
    endpoint: String,
    region: Option<String>,
    access_key: String,
    secret_key: String,
    session_token: Option<String>,
    #[serde(skip)]
    http: OnceLock<Connector>,
    #[serde(skip)]
    keys: OnceLock<Arc<RenewedKeys>>,
}

#[derive(Clone, Debug)]
struct Connector(HttpClient);

impl HttpConnector for Connector {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(self.0.clone())
    }
}

impl Settings {
    /// Refuses a client that lacks a key or has no proper endpoint.
    pub fn check(&self) -> Result<(), String> {
        self.clients
            .iter()
            .try_for_each(|(name, it)| it.check().map_err(|fault| format!("the client [{name}] {fault}")))
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.folders.is_empty() && self.clients.is_empty() && self.open_buckets.is_empty()
    }

    /// A relative location is in the first folder. This waits for the disk.
    pub(crate) fn folder(&self, location: &str, may_create: bool) -> Result<(Arc<dyn ObjectStore>, PathBuf), String> {
        let outside =
            || format!("the location [{location}] is in no folder that this gateway has as a --snapshot-folder");
        let path = self.folders.first().ok_or_else(outside)?.join(location);
        let is_allowed =
            |real: &Path| self.folders.iter().flat_map(|it| it.canonicalize()).any(|it| real.starts_with(it));
        // Links are followed before anything is made.
        let present = path.ancestors().find_map(|it| it.canonicalize().ok().filter(|_| it.exists()));
        if Path::new(location).components().any(|it| it == Component::ParentDir)
            || !present.is_some_and(|it| is_allowed(&it))
        {
            return Err(outside() + ", or that folder is missing");
        }
        let unusable = |error: &dyn std::error::Error| format!("the location [{location}] cannot be used: {error}");
        if may_create {
            let missing = path.ancestors().take_while(|it| !it.exists()).count();
            std::fs::create_dir_all(&path).map_err(|error| unusable(&error))?;
            let sync = |dir| std::fs::File::open(dir)?.sync_all();
            path.ancestors().skip(1).take(missing).try_for_each(sync).map_err(|error| unusable(&error))?;
        }
        let store = LocalFileSystem::new_with_prefix(&path).map_err(|error| unusable(&error))?;
        Ok((Arc::new(store.with_fsync(true).with_automatic_cleanup(true)), path))
    }

    /// This makes no call.
    pub(crate) fn bucket(&self, client: &str, bucket: &str, retries: Duration) -> Result<Arc<dyn ObjectStore>, String> {
        if let Some(open) = self.open_buckets.get(bucket) {
            return Ok(open.clone());
        }
        let unknown =
            || format!("this gateway has no keys for the client [{client}]; name it in the file of --s3-clients");
        let known = self.clients.get(client).ok_or_else(unknown)?;
        let keys = known.keys.get_or_init(|| {
            let (reload, name, endpoint) = (self.reload.clone(), client.to_owned(), known.endpoint.clone());
            // Keys for another endpoint must not be sent to this one.
            let renew =
                move || reload.as_ref()?()?.get(&name).filter(|it| it.endpoint == endpoint).map(S3Client::credential);
            Arc::new(RenewedKeys::new(known.credential(), renew))
        });
        known.open(bucket, keys.clone(), retries).map_err(|fault| format!("the client [{client}] {fault}"))
    }
}

impl S3Client {
    fn check(&self) -> Result<(), &'static str> {
        let is_plain = |url: reqwest::Url| {
            matches!(url.scheme(), "http" | "https") && url.authority().find('@').is_none() && url.query().is_none()
        };
        let is_printable = |text: &String| !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_graphic());
        let mut texts = [&self.access_key, &self.secret_key].into_iter().chain(&self.session_token).chain(&self.region);
        if !texts.all(is_printable) {
            Err("needs an access_key and a secret_key, in printable ASCII")
        } else if !is_printable(&self.endpoint) || !self.endpoint.parse().is_ok_and(is_plain) {
            Err("needs an endpoint such as https://s3.eu-west-1.amazonaws.com")
        } else {
            Ok(())
        }
    }

    fn credential(&self) -> AwsCredential {
        let (key_id, secret_key) = (self.access_key.clone(), self.secret_key.clone());
        AwsCredential { key_id, secret_key, token: self.session_token.clone() }
    }

    fn open(
        &self,
        bucket: &str,
        keys: Arc<RenewedKeys>,
        retry_timeout: Duration,
    ) -> Result<Arc<dyn ObjectStore>, String> {
        self.check()?;
        let backoff = BackoffConfig { max_backoff: LONGEST_PAUSE, ..Default::default() };
        // With a provider of its own, the library looks nowhere else for credentials.
        let builder = AmazonS3Builder::new()
            .with_credentials(keys)
            .with_http_connector(self.connector().map_err(|error| format!("cannot be set up: {error:?}"))?)
            .with_endpoint(&self.endpoint)
            .with_region(self.region.as_deref().unwrap_or("us-east-1"))
            .with_bucket_name(bucket)
            .with_retry(RetryConfig { backoff, max_retries: usize::MAX, retry_timeout });
        Ok(Arc::new(builder.build().map_err(|error| format!("cannot be set up: {error}"))?))
    }

    /// It talks to the endpoint alone: it takes no proxy from the environment, and follows no redirect.
    fn connector(&self) -> reqwest::Result<Connector> {
        if let Some(connector) = self.http.get() {
            return Ok(connector.clone());
        }
        let builder = || {
            let builder = reqwest::Client::builder().no_proxy().redirect(reqwest::redirect::Policy::none());
            let builder = builder.http1_only().connect_timeout(CONNECT_TIMEOUT);
            // Plain HTTP must work on a machine that has no certificates.
            if self.endpoint.starts_with("http:") { builder.tls_certs_only([]) } else { builder }
        };
        // That timeout would run for all the time that a request is being sent.
        let client = TimedUploads::new(builder().build()?, builder().read_timeout(SILENCE).build()?);
        Ok(self.http.get_or_init(|| Connector(HttpClient::new(crate::s3::CheckedClient(client)))).clone())
    }
}
