//! Just enough of an HTTP client to talk to a gateway.

use anyhow::{Context, Result, ensure};
use serde::de::DeserializeOwned;
use std::time::Duration;
use ureq::http::Request;

/// Longer than a gateway's own default, so that its explanation arrives.
const TIMEOUT: Duration = Duration::from_secs(6);

pub struct Client {
    agent: ureq::Agent,
    url: String,
}

impl Client {
    pub fn new(url: &str) -> Client {
        let config = ureq::Agent::config_builder().http_status_as_error(false).proxy(None);
        Client { agent: config.timeout_global(Some(TIMEOUT)).build().into(), url: url.trim_end_matches('/').into() }
    }

    /// Any status but success is an error.
    pub fn send<T: DeserializeOwned>(&self, method: &str, path: &str, body: &str) -> Result<T> {
        let url = format!("{}{path}", self.url);
        let exchange = || {
            let request = Request::builder().method(method).uri(&url).header("Content-Type", "application/json");
            let mut response = self.agent.run(request.body(body)?)?;
            let text = response.body_mut().read_to_string()?;
            ensure!(response.status().is_success(), "{}: {text}", response.status());
            Ok(serde_json::from_str(&text)?)
        };
        exchange().with_context(|| format!("{method} {url}"))
    }
}
