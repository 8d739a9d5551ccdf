//! What the command line shows to a gateway, and whom it trusts.
//!
//! Both come from files that the environment names, so no key is ever in a process's arguments or environment.

use anyhow::{Context, Result, anyhow, ensure};
use std::sync::{Arc, LazyLock};
use ureq::http::HeaderValue;
use ureq::tls::{PemItem, RootCerts, TlsConfig};

pub struct Credentials {
    pub tls: TlsConfig,
    pub authorization: HeaderValue,
}

impl Credentials {
    /// For HTTPS only: a key is never sent in the clear.
    pub fn get() -> Result<&'static Credentials> {
        static LOADED: LazyLock<Result<Credentials>> = LazyLock::new(Credentials::load);
        LOADED.as_ref().map_err(|error| anyhow!("{error:#}"))
    }

    fn load() -> Result<Credentials> {
        let authority = read("EPOCHAL_CA", "the cluster's ca.pem")?;
        let roots = ureq::tls::parse_pem(authority.as_bytes()).filter_map(|item| match item {
            Ok(PemItem::Certificate(certificate)) => Some(certificate),
            _ => None,
        });
        let roots: Vec<_> = roots.collect();
        ensure!(!roots.is_empty(), "the file that EPOCHAL_CA names has no certificate");
        let tls = TlsConfig::builder()
            .unversioned_rustls_crypto_provider(Arc::new(rustls::crypto::aws_lc_rs::default_provider()))
            .root_certs(RootCerts::from(roots));

        let key = read("EPOCHAL_KEY_FILE", "a file with an API key")?;
        let authorization = HeaderValue::try_from(format!("Bearer {}", key.trim()));
        let mut authorization = authorization.context("the file that EPOCHAL_KEY_FILE names is not one key")?;
        authorization.set_sensitive(true);
        Ok(Credentials { tls: tls.build(), authorization })
    }
}

/// An error leaves out the variable's value, which by mistake may be the key itself.
fn read(variable: &str, what: &str) -> Result<String> {
    let path =
        std::env::var_os(variable).with_context(|| format!("for HTTPS, set {variable} to the path of {what}"))?;
    std::fs::read_to_string(path).with_context(|| format!("reading the file that {variable} names"))
}
