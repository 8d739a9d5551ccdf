//! Snapshots as Java's high-level client asks for them, with every default spelt out.

use super::*;

#[test]
fn a_snapshot_is_taken_and_restored_in_its_spelling() {
    let folder = TempDir::new().unwrap();
    let Single { client, .. } = &Single::start("--snapshot-folder", folder.path());
    load(client, 0..3);
    let repository = |name| json!({"name": name, "type": "fs", "settings": {"location": "vault"}, "verify": true});
    assert_eq!(["other", "vault"].map(|name| client.put("/_snapshot/vault", repository(name)).status), [400, 200]);
    let snapshot = json!({
        "repository": "vault", "snapshot": "first", "indices": [], "settings": {}, "metadata": null,
        "expand_wildcards": ["open", "hidden"],
    });
    client.put(&format!("/_snapshot/vault/first?{WAIT}"), snapshot).ok();
    let restore = |settings| {
        let body = json!({
            "indices": [], "allow_no_indices": true, "ignore_throttled": false, "expand_wildcards": ["open"],
            "index_settings": settings, "ignore_index_settings": [], "storage_type": "local",
            "rename_pattern": ".+", "rename_replacement": "copy",
        });
        client.post(&format!("/_snapshot/vault/first/_restore?{WAIT}"), body).status
    };
    assert_eq!([json!({"index.blocks.write": true}), json!({})].map(restore), [400, 200]);
    assert_eq!(contents(client, "copy"), contents(client, "shop"));
}
