//! What reissues do to a partition.

use epochal_model::{Action, EpochHead, ErrorKind, Index, IndexId, Schema};
use epochal_platform::Host;
use epochal_replica::Editor;
use epochal_replica::messages::{Item, ItemRef};
use epochal_store::{Options, Store};
use std::time::Duration;

#[tokio::test]
async fn an_epoch_reissues_only_so_many_bytes_and_still_takes_its_writes() -> anyhow::Result<()> {
    let directory = tempfile::tempdir()?;
    let host = Host::real(directory.path())?;
    let options = Options { searched: false, memtable_bytes: 64 << 20, memtable_age: Duration::from_secs(3600) };
    let store = Store::open(&host, host.dir().subdir("store")?, options).await?;
    let (schema, splits) = (Schema::default(), Vec::new());
    let index =
        Index { id: IndexId(1), name: "photos".into(), shards: 1, groups: 1, schema, splits, splits_hot_terms: true };
    let mut head = EpochHead::default();
    let mut apply = |writes: &[(&str, &Action)]| {
        let item = |&(id, action): &(&str, &Action)| -> Item {
            let (id, action) = (id.into(), action.clone());
            Item { position: 0, index: index.id, id, action, if_seq: None, extras: None, aliased: None }
        };
        let slice = postcard::to_stdvec(&Vec::from_iter(writes.iter().map(item)))?;
        let (items, before) = (postcard::from_bytes::<Vec<ItemRef>>(&slice)?, store.snapshot(index.id, head.epoch)?);
        head.epoch = head.epoch.next();
        let edited = Editor::default().edit(&index, &head, &before, 10 * head.epoch.0, &Vec::from_iter(&items));
        store.apply(&head, &[(index.id, edited.documents)])?;
        let outcomes = edited.outcomes.into_iter();
        anyhow::Ok(Vec::from_iter(
            outcomes.map(|it| it.map(|(written, _)| written.version).map_err(|error| error.kind)),
        ))
    };

    let (large, reissue) = (&Action::Index(format!("{{{}}}", " ".repeat(2 << 20)).into()), &Action::Reissue);
    assert_eq!(apply(&[("a", large), ("b", large)])?, [Ok(1), Ok(1)]);
    assert_eq!(apply(&[("a", reissue), ("b", reissue), ("a", large)])?, [Ok(1), Err(ErrorKind::Overloaded), Ok(2)]);
    assert_eq!(
        apply(&[("a", &Action::Delete), ("a", reissue), ("b", reissue)])?,
        [Ok(3), Err(ErrorKind::DocumentMissing), Ok(1)]
    );
    Ok(())
}
