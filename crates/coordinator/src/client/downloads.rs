//! Gets something large from just one member, on a lane of its own.

use super::Client;
use crate::messages::{DownloadCatalog, ReadWatermark, Watermark};
use crate::packed::Packed;
use crate::tuning::client::RETRY;
use epochal_compat::Since;
use epochal_platform::rpc::Request;
use futures::{StreamExt, stream::FuturesUnordered};
use serde::de::DeserializeOwned;
use std::time::Duration;
use tokio::time::{sleep, timeout};

/// For so long a member may send nothing. It may be busy with other nodes' downloads.
const PATIENCE: Duration = Duration::from_millis(700);

impl Client {
    /// The catalog that a member has withheld from this request, with a watermark. `draw` is a random number.
    pub async fn download_catalog(&self, request: ReadWatermark, draw: u64) -> Watermark {
        self.download(&DownloadCatalog(ReadWatermark { may_withhold: Since(false), ..request }), draw).await
    }

    /// Waits for any member's answer. Nodes that `draw` at random share the members' links out. The next member is asked only once
    /// nothing has come for a while, since it may be this node's own link that is slow.
    pub(super) async fn download<T: DeserializeOwned, R: Request<Reply = Option<Packed>>>(
        &self,
        request: &R,
        draw: u64,
    ) -> T {
        let members = self.members.len();
        let mut member = self.responsive_from(draw as usize % members);
        let (mut calls, mut is_asked) = (FuturesUnordered::new(), vec![false; members]);
        loop {
            if !std::mem::replace(&mut is_asked[member], true) {
                let call = self.rpc.download(&self.members[member], request);
                calls.push(async move { (member, call.await.ok().flatten().and_then(|packed| packed.unpack())) });
            }
            let before = self.bytes_downloaded();
            match timeout(PATIENCE, calls.next()).await {
                Ok(Some((_, Some(found)))) => return found,
                Ok(failed) => {
                    failed.into_iter().for_each(|(failed, _)| is_asked[failed] = false);
                    sleep(RETRY).await;
                }
                Err(_) if self.bytes_downloaded() != before => continue,
                Err(_) => self.rpc.suspect(&self.members[member]),
            }
            member = (member + 1) % members;
        }
    }

    pub(super) fn bytes_downloaded(&self) -> u64 {
        self.members.iter().map(|member| self.rpc.bytes_downloaded(member)).sum()
    }
}
