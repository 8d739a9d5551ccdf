//! A panic over one item fails that item, and not its epoch.

use crate::partition::{Partition, item, patch, put};
use epochal_model::{Action, ErrorKind, ScriptedUpdate, WallTime};
use serde_json::json;

/// By the rules of version 8, the removed entries lose their keys, and the second loop finds fewer keys than it counts.
const PANICS: &str = "def s = ctx._source;
    for (e in new ArrayList(s.cart.entrySet())) { s.cart.remove(e.key); s.bought.put(e.key, e.value) }
    for (name in s.bought.keySet()) { s.last = name }";

#[tokio::test]
async fn a_script_that_panics_fails_its_item_and_changes_nothing() {
    let apply = async |script: &'static str| {
        let mut partition = Partition::new(json!({"stock": {"type": "long"}})).await;
        let (script, params) = (script.into(), "{}".into());
        let update = ScriptedUpdate { script, params, upsert: None, runs_on_upsert: false, now: WallTime(0) };
        partition.apply(&[vec![
            put("1", &json!({"cart": {"chair": 4, "table": 1}, "bought": {}})),
            item("1", Action::Script(update.into())),
            patch("1", json!({"stock": 1})),
        ]])
    };
    let applied = apply(PANICS).await;
    assert_eq!(applied.outcomes, [[Ok(1), Err(ErrorKind::Script), Ok(2)]]);
    assert_eq!(applied.digest, apply("throw new Exception()").await.digest);
}
