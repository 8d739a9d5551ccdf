//! A panic over one item fails that item, and not its epoch.

use crate::partition::{Applied, Partition, item, patch, put};
use epochal_events::{Event, observe};
use epochal_model::{Action, ErrorKind, ScriptedUpdate, WallTime};
use serde_json::json;

async fn apply(script: &'static str, panics_at: Option<Event<'static>>) -> Applied {
    let mut partition = Partition::new(json!({"stock": {"type": "long"}})).await;
    let (script, params) = (script.into(), "{}".into());
    let update = ScriptedUpdate { script, params, upsert: None, runs_on_upsert: false, now: WallTime(0) };
    let _observing = observe(move |event| assert_ne!(Some(event), panics_at, "a planted bug"));
    partition.apply(&[vec![
        put("1", &json!({"sold": 0})),
        item("1", Action::Script(update.into())),
        patch("1", json!({"stock": 1})),
    ]])
}

#[tokio::test]
async fn a_script_that_panics_fails_its_item_and_changes_nothing() {
    const SELLS: &str = "ctx._source.sold++";
    assert_eq!(apply(SELLS, None).await.outcomes, [[Ok(1), Ok(2), Ok(3)]]);
    for (place, kind) in [(Event::ScriptRan, ErrorKind::Script), (Event::ScriptHeeded, ErrorKind::BadDocument)] {
        let applied = apply(SELLS, Some(place)).await;
        assert_eq!(applied.outcomes, [[Ok(1), Err(kind), Ok(2)]]);
        assert_eq!(applied.digest, apply("throw new Exception()", None).await.digest);
    }
}
