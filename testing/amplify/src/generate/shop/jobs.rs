//! The feed of changes, tasks, snapshots and backups.

use super::index::draw_documents;
use crate::generate::dice::{Dice, list};
use crate::generate::index::Index;
use crate::generate::patterns::{parameters, patterns};
use crate::generate::{Draft, ID, JSON_ROOM, query};

const WAIT: &str = "wait_for_completion=true";

pub fn changes(dice: &mut Dice, index: &Index) -> Draft {
    let (size, slices) = (dice.size("size", 100_000), dice.size("slices", 256));
    let wait = dice.pick(&["", "", "&after=now&wait=500ms"]);
    let parameters = format!("&size={size}&slice=0/{slices}{wait}{}", parameters(dice, &[]));
    Draft::new("GET", format!("/{}/_changes", index.name), parameters, String::new())
}

/// It is listed, given another rate and waited for. In the end it is cancelled, lest its work be put down to a later request.
pub fn task(dice: &mut Dice, index: &Index) -> Draft {
    let name = &index.name;
    let (endpoint, body) = match dice.below(3) {
        0 => (
            "/_reindex/_switch".into(),
            format!(
                r#"{{"source":{{"index":"{name}"}},"dest":{{"index":"{name}{}"}},"delete_source":true}}"#,
                dice.below(1000)
            ),
        ),
        1 => ("/_reindex".into(), format!(r#"{{"source":{{"index":"{name}"}},"dest":{{"index":"{name}copy"}}}}"#)),
        _ => (
            format!("/{name}/_update_by_query"),
            format!(r#"{{"conflicts":"proceed","query":{}}}"#, query::query(dice, index, JSON_ROOM / 8)),
        ),
    };
    let kind = if endpoint.starts_with("/_reindex") { "_reindex" } else { "_update_by_query" };
    Draft::plain(
        "POST",
        format!("{endpoint}?wait_for_completion=false&requests_per_second={}", dice.size("rate", 1_000_000)),
        body,
    )
    .then("GET", "/_tasks?detailed", "")
    .then("POST", format!("/{kind}/{ID}/_rethrottle?requests_per_second=-1"), "")
    .then("GET", format!("/_tasks/{ID}?{WAIT}"), "")
    .then("POST", format!("/_tasks/{ID}/_cancel"), "")
    .then("GET", format!("/_tasks/{ID}?{WAIT}"), "")
}

/// The whole life of a repository.
pub fn snapshot(dice: &mut Dice, index: &Index) -> Draft {
    let name = &index.name;
    let repository = format!("/_snapshot/{name}");
    let definition = format!(r#"{{"type":"fs","settings":{{"location":"{name}","continuous":{}}}}}"#, dice.one_in(2));
    let indices = list(dice.size("names", 1000), |_| format!("{name}*"));
    let note = "m".repeat(dice.size("metadata_bytes", 1000));
    let pattern = dice.pick(&["(.+)", "((.*)*)*$", "(.{1,60}){1,60}"]);
    let replacement = format!("{name}restored{}", "$1".repeat(dice.size("replacement", 1000)));
    let listed = patterns(dice, 1000, 50_000).join("*,");
    Draft::plain("PUT", &repository, definition)
        .then("POST", format!("{repository}/_verify"), "")
        .then("PUT", format!("{repository}/one?{WAIT}"), format!(r#"{{"indices":"{indices}","metadata":{{"note":"{note}"}}}}"#))
        .then("GET", format!("{repository}/{listed}*,*"), "")
        .then("GET", format!("/_cat/snapshots/{name}"), "")
        .then("GET", format!("{repository}/_continuous"), "")
        .then("POST", format!("{repository}/one/_restore?{WAIT}"), format!(r#"{{"indices":"{indices}","include_aliases":false,"rename_pattern":"{pattern}","rename_replacement":"{replacement}"}}"#))
        .then("POST", "/_tasks/_cancel?actions=*", "")
        .then("DELETE", format!("{repository}/*"), "")
        .then("POST", format!("{repository}/_cleanup"), "")
        .then("DELETE", repository, "")
}

/// The repository does not exist, since a cluster that began to follow would refuse all later writes.
pub fn replication(dice: &mut Dice, _: &Index) -> Draft {
    let path = |verb: &str| format!("/_plugins/_replication/_all/{verb}");
    let repository = "r".repeat(dice.size("repository_bytes", JSON_ROOM));
    Draft::plain("PUT", path("_start"), format!(r#"{{"leader_alias":"{repository}"}}"#))
        .then("GET", path("_status"), "")
        .then("POST", path("_pause"), "{}")
        .then("POST", path("_resume"), r#"{"allow_stale_reads":true}"#)
        .then("POST", path("_stop"), r#"{"force":true}"#)
}

/// What the commands `backup` and `restore` send.
pub fn backup(dice: &mut Dice, index: &Index) -> Draft {
    let backup = format!("/_epochal/backup/{ID}");
    let document = draw_documents(dice, index, JSON_ROOM)(0);
    Draft::plain("POST", "/_epochal/backup", "")
        .then("GET", &backup, "")
        .then("GET", format!("{backup}/{}/0", index.name), "")
        .then("DELETE", backup, "")
        .then(
            "POST",
            format!("/_epochal/restore/{}", index.name),
            format!("{{\"index\":{{\"_id\":\"restored\"}}}}\n{document}\n"),
        )
}
