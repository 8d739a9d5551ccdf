//! A repository's definition, as the catalog keeps it.

use crate::Settings;
use crate::follow::home::Home;
use crate::format::FOLDERS;
use crate::settings::{BRIEF_RETRIES, LONG_RETRIES};
use crate::store::{MARK, Store, fault};
use epochal_api::path::segments;
use epochal_api::request::Request;
use epochal_compat::ClusterVersion;
use epochal_dsl::failure::{Failure, Result};
use epochal_dsl::json::{self, Object};
use epochal_dsl::params::parse_duration;
use epochal_gateway::Gateway;
use object_store::{path::Path, prefix::PrefixStore};
use serde::{Deserialize, Serialize};
use serde_json::{Value as Json, json};
use std::{sync::Arc, time::Duration};

const DEFAULT_RETENTION: Duration = Duration::from_secs(7 * 24 * 60 * 60);
const DEFAULT_INTERVAL: Duration = Duration::from_secs(60 * 60);
const MAX_NAME_BYTES: usize = 200;
pub const TIMEOUTS: &[&str] = &["master_timeout", "cluster_manager_timeout"];

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Repository {
    pub name: String,
    pub place: Place,
    pub is_read_only: bool,
    pub is_continuous: bool,
    /// For how long a continuous backup can be restored, and how often it takes a snapshot.
    pub retention: Duration,
    pub interval: Duration,
    /// Names the one job that may keep the continuous backup.
    pub run: u64,
    /// As it was given, with its settings as text.
    pub shown: Json,
    /// That of the store which was there when it was registered. Definitions of earlier releases may lack it.
    #[serde(default)]
    pub identity: Option<u64>,
    /// Where its cluster was then, if it is continuous.
    #[serde(default)]
    pub home: Home,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub enum Place {
    Folder(String),
    Bucket { client: String, bucket: String, base_path: String },
}

impl Repository {
    pub fn parse(name: &str, mut body: Object) -> Result<Repository> {
        check_name("repository", name)?;
        let kind = json::string("type", body.require("type")?)?;
        let given = json::members("settings", body.require("settings")?)?;
        body.finish()?;
        let as_text = |value: &Json| value.as_str().map_or_else(|| value.to_string(), String::from);
        let shown =
            json!({"type": kind, "settings": Json::from_iter(given.iter().map(|(key, it)| (key, as_text(it))))});
        let is_of_nodes = |key: &&str| given.contains_key(*key);
        if let Some(key) =
            ["access_key", "secret_key", "session_token", "endpoint", "region"].into_iter().find(is_of_nodes)
        {
            return Err(Failure::illegal(format!(
                "[{key}] belongs in the gateways' file of --s3-clients, not in a request"
            )));
        }
        let mut settings = Object::new("repository settings", given.into())?;
        let place = match kind.as_str() {
            "fs" => Place::Folder(json::string("location", settings.require("location")?)?),
            "s3" => Place::parse_bucket(&mut settings)?,
            _ => return Err(Failure::illegal(format!("a repository's [type] is [fs] or [s3], and not [{kind}]"))),
        };
        let duration = |key: &str, value| parse_duration(key, &json::string(key, value)?);
        let repository = Repository {
            name: name.into(),
            place,
            is_read_only: settings.read("readonly", json::flag)?.unwrap_or(false),
            is_continuous: settings.read("continuous", json::flag)?.unwrap_or(false),
            retention: settings.read("retention", duration)?.unwrap_or(DEFAULT_RETENTION),
            interval: settings.read("snapshot_interval", duration)?.unwrap_or(DEFAULT_INTERVAL),
            run: 0,
            shown,
            identity: None,
            home: Home::default(),
        };
        // Everything is compressed, and no object is large.
        settings.ignore(&["compress", "chunk_size"]);
        settings.finish()?;
        if repository.is_read_only && repository.is_continuous {
            return Err(Failure::illegal("a repository cannot be both [readonly] and [continuous]"));
        } else if repository.interval.min(repository.retention) < Duration::from_secs(1) {
            return Err(Failure::illegal("[retention] and [snapshot_interval] are at least 1s"));
        }
        Ok(repository)
    }

    pub async fn all(gateway: &Gateway, timeout: Duration) -> Result<Vec<Repository>> {
        let all = gateway.repositories(timeout).await?;
        all.values().map(|text| serde_json::from_str(text).map_err(|_| Failure::panic())).collect()
    }

    pub async fn find(request: &Request<'_>, name: &str) -> Result<Repository> {
        let all = Repository::all(request.gateway, request.deadline.left()).await?;
        all.into_iter().find(|it| it.name == name).ok_or_else(|| missing(name))
    }

    pub fn writable(self) -> Result<Repository> {
        if self.is_read_only {
            return Err(Failure::bad_request("repository_exception", format!("[{}] is [readonly]", self.name)));
        }
        Ok(self)
    }

    /// Reaches a repository that has been set up.
    pub async fn open(&self, settings: &Arc<Settings>, gateway: &Gateway) -> Result<Store> {
        self.connect(settings, gateway, false).await.map_err(|it| fault(&self.name, it))?.identify(self.identity).await
    }

    /// The same for a task that begins. A store that is down fails it soon, but one that goes down later is waited for.
    pub async fn open_for_task(&self, settings: &Arc<Settings>, gateway: &Gateway) -> Result<Store> {
        let identity = self.open(settings, gateway).await?.identity;
        let store = self.connect_with(settings, gateway, false, LONG_RETRIES).await;
        let mut store = store.map_err(|reason| fault(&self.name, reason))?;
        store.identity = identity;
        Ok(store)
    }

    /// The same for a task that is under way, which outlasts a longer failure of the store.
    pub async fn reopen(&self, settings: &Arc<Settings>, gateway: &Gateway) -> Result<Store> {
        let store = self.connect_with(settings, gateway, false, LONG_RETRIES).await;
        store.map_err(|reason| fault(&self.name, reason))?.identify(self.identity).await
    }

    pub async fn connect(
        &self,
        settings: &Arc<Settings>,
        gateway: &Gateway,
        may_create: bool,
    ) -> std::result::Result<Store, String> {
        self.connect_with(settings, gateway, may_create, BRIEF_RETRIES).await
    }

    async fn connect_with(
        &self,
        settings: &Arc<Settings>,
        gateway: &Gateway,
        may_create: bool,
        retries: Duration,
    ) -> std::result::Result<Store, String> {
        let (settings, host) = (settings.clone(), gateway.host());
        match self.place.clone() {
            Place::Folder(location) => {
                let is_read_only = self.is_read_only;
                let connect = move || {
                    let (files, path) = settings.folder(&location, may_create)?;
                    if !is_read_only && path.join(MARK).exists() {
                        FOLDERS.iter().for_each(|folder| epochal_platform::close_to_others(&path.join(folder)));
                    }
                    Ok::<_, String>((files, path))
                };
                let (files, folder) = host.blocking(connect).await?;
                Ok(Store::new(&self.name, files, Some(folder), host))
            }
            Place::Bucket { client, bucket, base_path } => {
                let bucket = host.blocking(move || settings.bucket(&client, &bucket, retries)).await?;
                let under = |path| Store::new(&self.name, Arc::new(PrefixStore::new(bucket.clone(), path)), None, host);
                // Up to cluster version 9, a new repository has its path percent-encoded in its keys.
                let encoded = Path::from(base_path.as_str());
                let given = Path::parse(&base_path).map_err(|error| error.to_string())?;
                let is_encoded = encoded != given
                    && (under(encoded.clone()).is_set_up().await.map_err(|failure| failure.reason)?
                        || may_create && gateway.known_cluster_version() < ClusterVersion::V10);
                Ok(under(if is_encoded { encoded } else { given }))
            }
        }
    }
}

impl Place {
    fn parse_bucket(settings: &mut Object) -> Result<Place> {
        let bucket = json::string("bucket", settings.require("bucket")?)?;
        let base_path = settings.read("base_path", json::string)?.unwrap_or_default();
        // Both become part of a URL.
        let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b"-._".contains(&byte);
        if !bucket.starts_with(char::is_alphanumeric) || !bucket.bytes().all(is_plain) {
            return Err(Failure::illegal(format!("[{bucket}] is not the name of a bucket")));
        } else if Path::parse(&base_path).is_err() {
            return Err(Failure::illegal("[base_path] has a part that is empty, [.] or [..]"));
        }
        Ok(Place::Bucket {
            client: settings.read("client", json::string)?.unwrap_or("default".into()),
            bucket,
            base_path,
        })
    }
}

pub fn missing(name: &str) -> Failure {
    Failure::new(404, "repository_missing_exception", format!("[{name}] missing"))
}

pub fn check_name(of: &str, name: &str) -> Result<()> {
    let is_barred = |it: char| it.is_whitespace() || it.is_control() || "\\/*?\"<>|,#".contains(it);
    if name.starts_with('_') || name.contains(is_barred) || name.len() > MAX_NAME_BYTES {
        let rule = "has at most 200 bytes, no space and none of \\/*?\"<>|,# and does not begin with _";
        return Err(Failure::illegal(format!("the name of a {of} {rule}, unlike [{name}]")));
    }
    Ok(())
}

/// The repository and the snapshot that a job's request names. A gateway that has no stores leaves the job to others.
pub fn names_in(settings: &Settings, request: &mut Request<'_>) -> Result<(String, Option<String>)> {
    request.params.ignore(TIMEOUTS);
    request.params.finish()?;
    let path = segments(request.line.1.path())?;
    let repository = path.get(1).ok_or_else(Failure::panic)?.to_string();
    if settings.is_empty() {
        return Err(fault(&repository, "this gateway has neither a --snapshot-folder nor --s3-clients"));
    }
    let is_endpoint = |name: &&std::borrow::Cow<str>| ["_restore", "_cleanup"].contains(&name.as_ref());
    Ok((repository, path.get(2).filter(|name| !is_endpoint(name)).map(|name| name.to_string())))
}
