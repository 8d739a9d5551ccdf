//! Keeps other sites' pages from using a visitor's browser against a gateway.
//!
//! A browser can reach loopback and private networks, and adds the key that it was given for the console to whatever
//! any page sends here. A page can send a request that it may not read the answer to, which is enough to delete an
//! index. It can also point its own name at this machine (DNS rebinding), and then read everything.

use epochal_dsl::failure::{Failure, Result};
use epochal_model::Pattern;
use hyper::header::{ACCEPT_LANGUAGE, AsHeaderName, CONTENT_TYPE, HOST, HeaderName, ORIGIN, USER_AGENT};
use hyper::http::uri::Authority;
use hyper::{HeaderMap, Method, Uri};
use std::net::IpAddr;

const SEC_FETCH_SITE: HeaderName = HeaderName::from_static("sec-fetch-site");
const SEC_FETCH_DEST: HeaderName = HeaderName::from_static("sec-fetch-dest");

/// Refuses a request that came by a name that anybody could have registered, unless the operator has allowed it.
pub fn check_host(headers: &HeaderMap, allowed: &[String]) -> Result<()> {
    let plain = |name: &str| name.trim_end_matches('.').to_ascii_lowercase();
    let is_allowed =
        |host: &str| is_local(host) || allowed.iter().any(|it| Pattern::new(&plain(it)).fits(&plain(host)));
    match text(headers, HOST) {
        Some(host) if !host.parse().is_ok_and(|authority: Authority| is_allowed(authority.host())) => {
            Err(forbidden(format!(
                "the Host [{host}] is refused, since a web page could have pointed that name here; use localhost or \
                 an IP address, or start the node with --allow-host or --secrets"
            )))
        }
        _ => Ok(()),
    }
}

/// Public DNS has no say over an address, over a name without a dot, or over those under `localhost`.
fn is_local(host: &str) -> bool {
    let is_localhost = |label: &str| label.eq_ignore_ascii_case("localhost");
    host.trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
        || !host.contains('.')
        || host.split_terminator('.').next_back().is_some_and(is_localhost)
}

/// Refuses a request that another site's page made, unless it only follows a link to the console.
pub fn check_origin(method: &Method, uri: &Uri, headers: &HeaderMap) -> Result<()> {
    let is_link_to_console = || {
        method == Method::GET
            && text(headers, SEC_FETCH_DEST) == Some("document")
            && uri.path().trim_end_matches('/') == "/_epochal/console"
    };
    let could_be_forged = || method != Method::POST && opens_scroll(uri);
    // The browser's own verdict comes first, since a proxy may have changed the Host.
    let is_foreign = match (text(headers, SEC_FETCH_SITE), text(headers, ORIGIN)) {
        (Some("same-origin"), _) => false,
        // The user typed it, or else a page has had it redirected or prefetched.
        (Some("none"), _) => could_be_forged(),
        (Some(_), _) => !is_link_to_console(),
        (None, Some(origin)) => !is_own_origin(origin, headers),
        // Over plain HTTP, a browser need not say whose page wants an image.
        (None, None) => is_browser(headers) && could_be_forged(),
    };
    if is_foreign { Err(forbidden("another site's page may not send requests here".into())) } else { Ok(()) }
}

/// It is the one thing that a GET does which lasts.
fn opens_scroll(uri: &Uri) -> bool {
    epochal_dsl::params::pairs(uri.query().unwrap_or_default()).any(|(name, _)| name == "scroll")
}

/// A page can leave out neither header. PowerShell calls itself Mozilla too, but asks for no language.
fn is_browser(headers: &HeaderMap) -> bool {
    text(headers, USER_AGENT).is_some_and(|agent| agent.starts_with("Mozilla/"))
        && headers.contains_key(ACCEPT_LANGUAGE)
}

fn is_own_origin(origin: &str, headers: &HeaderMap) -> bool {
    let hosts = origin.split_once("://").zip(text(headers, HOST));
    hosts.is_some_and(|((_, theirs), ours)| theirs.eq_ignore_ascii_case(ours))
}

/// Refuses the types of body in which an HTML form can spell JSON, as old browsers do not say where a form came from.
///
/// The third type of form, `application/x-www-form-urlencoded`, escapes every brace. It is what `curl -d` claims.
pub fn check_content_type(headers: &HeaderMap) -> Result<()> {
    let Some(given) = text(headers, CONTENT_TYPE) else { return Ok(()) };
    let essence = given.split_once(';').map_or(given, |(essence, _)| essence).trim();
    if ["text/plain", "multipart/form-data"].iter().any(|form| essence.eq_ignore_ascii_case(form)) {
        let reason = format!("Content-Type header [{given}] is not supported; use application/json");
        return Err(Failure::new(406, "illegal_argument_exception", reason));
    }
    Ok(())
}

/// A value that is not ASCII still counts as given, and matches nothing.
fn text(headers: &HeaderMap, name: impl AsHeaderName) -> Option<&str> {
    headers.get(name).map(|value| value.to_str().unwrap_or(""))
}

fn forbidden(reason: String) -> Failure {
    Failure::new(403, "security_exception", reason)
}

#[cfg(test)]
mod tests {
    use super::*;
    use hyper::header::HeaderValue;

    fn headers(lines: &str) -> HeaderMap {
        let pairs = lines.split(", ").filter_map(|line| line.split_once(": "));
        pairs.map(|(name, value)| (name.parse().unwrap(), HeaderValue::from_bytes(value.as_bytes()).unwrap())).collect()
    }

    #[test]
    fn only_a_host_that_public_dns_cannot_name_is_local() {
        let is_allowed = |host| check_host(&headers(&format!("Host: {host}")), &["search.example".into()]).is_ok();
        for host in [
            "localhost:9200",
            "LOCALHOST.",
            "shop.localhost",
            "127.0.0.2:9200",
            "[::1]:9200",
            "laptop",
            "Search.example:80",
        ] {
            assert!(is_allowed(host), "{host}");
        }
        for host in ["evil.example:9200", "localhost.evil.example", "127.0.0.1.nip.io", "evil.", "a.notlocalhost", "é"]
        {
            assert!(!is_allowed(host), "{host}");
        }
    }

    #[test]
    fn another_site_can_only_link_here() {
        let console = Uri::from_static("/_epochal/console");
        let is_allowed =
            |method, lines| check_origin(method, &console, &headers(&format!("Host: localhost:9200, {lines}"))).is_ok();
        for lines in ["", "Origin: http://localhost:9200", "Sec-Fetch-Site: same-origin, Origin: https://proxy.example"]
        {
            assert!(is_allowed(&Method::POST, lines), "{lines}");
        }
        for lines in [
            "Origin: https://evil.example",
            "Origin: http://localhost:3000",
            "Origin: null",
            "Sec-Fetch-Site: same-site",
            "Sec-Fetch-Site: cross-site, Sec-Fetch-Dest: iframe",
        ] {
            assert!(!is_allowed(&Method::POST, lines) && !is_allowed(&Method::GET, lines), "{lines}");
        }
        let link = "Sec-Fetch-Site: cross-site, Sec-Fetch-Dest: document";
        assert!(is_allowed(&Method::GET, link) && !is_allowed(&Method::POST, link));
    }
}
