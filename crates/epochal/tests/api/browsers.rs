//! What another site's page can make a browser send to a server on loopback.

use super::*;

const FORBIDDEN: &str = "security_exception";

#[test]
fn a_web_page_can_neither_read_nor_change_anything() {
    let (_server, client) = shop();
    let rebound = client.with_header("Host", "evil.example:9200");
    refused(rebound.get("/shop/_search"), 403, FORBIDDEN, "[evil.example:9200]");

    let removal = json!({"actions": [{"remove_index": {"index": "shop"}}]});
    for (name, value) in [("Origin", "https://evil.example"), ("Origin", "null"), ("Sec-Fetch-Site", "cross-site")] {
        let page = client.with_header(name, value);
        refused(page.post("/_aliases", removal.clone()), 403, FORBIDDEN, "another site");
        refused(page.get("/shop/_search"), 403, FORBIDDEN, "another site");
    }
    let form = client.with_header("Content-Type", "text/plain;charset=UTF-8");
    refused(form.post("/_aliases", removal), 406, "illegal_argument_exception", "application/json");
    assert_eq!(count(&client), 0);
}

#[test]
fn curl_and_the_console_still_get_in() {
    let (_server, client) = shop();
    let curl = client.with_header("Host", "localhost:9200");
    curl.with_header("Content-Type", "application/x-www-form-urlencoded").put("/shop/_doc/1", json!({})).expect(201);
    client.with_header("Origin", &client.url).post("/shop/_search", json!({})).ok();

    let link = client.with_header("Sec-Fetch-Site", "cross-site").with_header("Sec-Fetch-Dest", "document");
    let page = link.get("/_epochal/console");
    let policy = page.header("Content-Security-Policy").unwrap();
    assert!(policy.contains("default-src 'none'") && policy.contains("frame-ancestors 'none'"), "{policy}");
    assert!(page.status == 200 && !policy.contains("unsafe"));
}

#[test]
fn a_web_page_cannot_open_a_scroll() {
    let (_server, client) = shop();
    let link = client.with_header("Sec-Fetch-Site", "cross-site").with_header("Sec-Fetch-Dest", "document");
    let prefetch = client.with_header("Sec-Fetch-Site", "none").with_header("Sec-Fetch-Dest", "document");
    let mozilla = client.with_header("User-Agent", "Mozilla/5.0");
    let image_over_plain_http = mozilla.with_header("Accept-Language", "en");
    refused(link.get("/shop/_search"), 403, FORBIDDEN, "another site");
    for page in [&link, &prefetch, &image_over_plain_http] {
        for path in ["/_search?scroll=24h", "/shop/_search?size=1&%73croll=24h"] {
            refused(page.get(path), 403, FORBIDDEN, "another site");
        }
    }
    assert_eq!(client.get("/_search/point_in_time/_all").ok()["pits"], json!([]));

    prefetch.get("/shop/_search").ok();
    image_over_plain_http.get("/shop/_search").ok();
    mozilla.get("/shop/_search?scroll=1m").ok();
}

#[test]
fn the_name_of_a_proxy_can_be_allowed_and_then_no_other_is() {
    let cluster = crate::harness::Cluster::start_with(&["--nodes", "3", "--allow-host", "search.example"]);
    let (_gateway, insecure) = cluster.start_gateway_with(&["--insecure", "--allow-host", "search.example"]);
    for client in [cluster.client(0), insecure] {
        client.with_header("Host", "search.example:443").get("/").ok();
        refused(client.with_header("Host", "evil.example").get("/"), 403, FORBIDDEN, "--allow-host");
    }
}

#[test]
fn an_insecure_gateway_takes_no_public_name_unless_it_is_told_to() {
    let cluster = crate::harness::Cluster::start_with(&["--nodes", "3"]);
    let names = [
        "10.1.2.3:9200",
        "search",
        "epochal.shop.svc:9200",
        "A1.ec2.internal.",
        "Search.shop.example",
        "svc.evil.example",
    ];
    for (flags, expected) in [
        (&["--insecure"][..], [200, 200, 200, 200, 403, 403]),
        (&["--insecure", "--allow-host", "*.shop.example"], [200, 200, 200, 200, 200, 403]),
        (&["--insecure", "--allow-host", "*"], [200; 6]),
    ] {
        let (_gateway, client) = cluster.start_gateway_with(flags);
        assert_eq!(names.map(|name| client.with_header("Host", name).get("/").status), expected, "{flags:?}");
    }
}
