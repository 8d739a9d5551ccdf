//! Uses idempotency keys again once they have expired. Each must be as good as new, and harm nothing written before.

use crate::Simulation;
use crate::client::key;
use crate::coverage::{self, Landmark};
use crate::listing::{Item, Request};
use epochal_model::IdempotencyKey;
use std::time::Duration;

/// Longer than the coordinator remembers a key.
const EXPIRY: Duration = Duration::from_secs(12 * 60);
const MAX_REUSES: usize = 8;

impl Simulation {
    /// Writes a document without an id under a new key, through one gateway and again through another.
    pub async fn write_with_new_key(&self) {
        self.write_twice_without_id(|number| key(number, number)).await;
    }

    /// Sends so many requests with keys, and each of them again once something else is done.
    pub async fn write_with_keys_before_and_after(&self, count: usize, meanwhile: impl Future<Output = ()>) {
        let mut client = self.client();
        let compose = |_| client.compose(|request| request.key = key(request.number, request.number));
        let requests = Vec::from_iter((0..count).map(compose));
        let mut send_all = async || {
            for request in &requests {
                let gateway = *self.dice.pick(&self.cluster.shape.gateways());
                client.send(gateway, request).await.expect("a healthy cluster takes writes, and their retries");
            }
        };
        send_all().await;
        meanwhile.await;
        send_all().await;
    }

    /// Waits until every key has expired, and then uses the last few again. The cluster must be healthy.
    pub async fn reuse_expired_keys(&self) {
        let mut earlier = self.history.lock().requests.clone();
        earlier.retain(|request| request.key.is_some() && !request.misuses_key);
        // Those whose ids were made up have the most to lose.
        earlier.sort_by_key(|request| request.parts[0][0].id.is_none());
        tokio::time::sleep(EXPIRY).await;
        for first in earlier.iter().rev().take(MAX_REUSES) {
            // A nightly job may well send the same body under the same key.
            let has_same_body = self.dice.one_in(2);
            self.write_twice_without_id(|number| if has_same_body { first.key } else { key(first.number, number) })
                .await;
            coverage::note(Landmark::KeyReused);
        }
    }

    async fn write_twice_without_id(&self, key_for: impl FnOnce(usize) -> Option<IdempotencyKey>) {
        let mut client = self.client();
        let request = client.compose(|request: &mut Request| {
            request.key = key_for(request.number);
            request.parts = vec![vec![Item { id: None, ..request.parts[0][0].clone() }]];
        });
        for _ in 0..2 {
            let gateway = *self.dice.pick(&self.cluster.shape.gateways());
            client.send(gateway, &request).await.expect("a healthy cluster takes a key that is not in use");
        }
    }
}
