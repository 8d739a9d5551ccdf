//! What a continuous backup does for its followers. It does so from cluster version 10 on, and knows nothing of them.

use crate::format::*;
use crate::store::{AT_ONCE, Store, sha256};
use epochal_compat::ClusterVersion;
use epochal_dsl::failure::{Failure, Result};
use epochal_gateway::{Blueprint, Replication};
use epochal_jobs::Step;
use epochal_model::{Epoch, IndexId, Seq};
use futures::future::try_join3;
use futures::stream::{self, StreamExt, TryStreamExt};
use std::collections::BTreeMap;

/// A source at the end of a segment.
pub struct Standing {
    pub blueprint: Blueprint,
    pub replication: Replication,
    pub version: ClusterVersion,
}

impl Standing {
    /// Saves what the segment between two epochs is to name. A follower can begin at one that has `all_keys`.
    pub async fn save(
        &self,
        (step, store, stream): (&Step, &Store, &str),
        (after, epoch): (Epoch, Epoch),
        previous: Option<&ForFollowers>,
        has_all_keys: bool,
    ) -> Result<ForFollowers> {
        let Replication { fenced, successor, .. } = self.replication;
        let encoded = epochal_compat::encode(&self.blueprint);
        let hash = sha256(&encoded);
        let blueprint = async {
            match previous.filter(|it| it.hash == hash) {
                Some(previous) => Ok(previous.blueprint.clone()),
                None => Ok(store.put_text(&format!("{FOLLOWERS}/{stream}/definitions"), encoded).await?.0),
            }
        };
        // What a fenced source refuses may be sent to its successor, so the keys of that stay behind.
        let (folder, through) = (folder_of_segment(FOLLOWERS, stream, after), fenced.map_or(epoch, |it| it.min(epoch)));
        let all_keys = async {
            match has_all_keys {
                true => save_keys(step, store, &folder, (None, through)).await.map(|(objects, _)| Some(objects)),
                false => Ok(None),
            }
        };
        let keys = save_keys(step, store, &folder, (Some(after), through));
        let (blueprint, (keys, seqs), all_keys) = try_join3(blueprint, keys, all_keys).await?;
        let is_last = fenced.is_some_and(|fenced| fenced <= epoch);
        let (successor, least_seq) = (successor.0.filter(|_| is_last), self.replication.first_seq());
        let version = Some(self.version).filter(|&it| it >= ClusterVersion::V11);
        Ok(ForFollowers { blueprint, hash, keys, all_keys, seqs, is_last, successor, least_seq, version })
    }
}

/// Also gives [`ForFollowers::seqs`].
async fn save_keys(
    step: &Step,
    store: &Store,
    folder: &str,
    epochs: (Option<Epoch>, Epoch),
) -> Result<(Vec<Object>, BTreeMap<IndexId, Seq>)> {
    let pages = stream::try_unfold(Some(0), |from| async move {
        let Some(from) = from else { return Ok(None) };
        let page = step.gateway().key_page(epochs, from, step.time_left()).await?;
        Ok::<_, Failure>(Some(((page.records, page.seqs), page.next)))
    });
    let saved = pages.boxed().map_ok(|(records, seqs)| async move {
        match records.is_empty() {
            true => Ok((None, seqs)),
            false => Ok((Some(store.put_text(folder, records.into()).await?.0), seqs)),
        }
    });
    let (objects, mut seqs): (Vec<_>, Vec<_>) = saved.boxed().try_buffered(AT_ONCE).try_collect().await?;
    Ok((objects.into_iter().flatten().collect(), seqs.pop().unwrap_or_default()))
}
