//! What the nodes store and what waits at this gateway, for operators.

use crate::{Gateway, Work};
use epochal_model::{ReplicaSet, Usage};
use epochal_routes::messages::ReadUsage;
use futures::future::join_all;
use std::{sync::Arc, time::Duration};
use tokio::time::timeout;

const TIMEOUT: Duration = Duration::from_millis(300);

/// What one replica takes up.
pub struct ReplicaUsage {
    /// The name of its node.
    pub node: String,
    /// What it is a replica of.
    pub set: ReplicaSet,
    /// Its store's.
    pub usage: Usage,
}

/// The work that one gateway has in hand.
pub struct Queues {
    /// Ordinary reads that have their turn.
    pub reads_running: usize,
    /// Those that wait for it, or for the watermark.
    pub reads_waiting: usize,
    /// Very expensive reads, which take turns among themselves.
    pub long_reads: usize,
    /// Write requests that have no answer yet.
    pub writes: usize,
    /// Their size.
    pub write_bytes: usize,
    /// Whether some requests are being refused for overload.
    pub shedding: bool,
}

impl Gateway {
    /// Its own.
    pub fn queues(&self) -> Queues {
        let [(reads, reads_running, sheds_reads), (writes, _, sheds_writes)] =
            [Work::Read, Work::Write].map(|it| self.0.admission.load(it));
        Queues {
            reads_running,
            reads_waiting: reads.saturating_sub(reads_running),
            long_reads: self.0.turns.long_reads(),
            writes,
            write_bytes: self.0.queue.unanswered_bytes(),
            shedding: sheds_reads || sheds_writes,
        }
    }

    /// Like [`Gateway::shared_status`], for [`Gateway::usage`].
    pub async fn shared_usage(&self) -> Arc<Vec<ReplicaUsage>> {
        let gateway = self.clone();
        self.0.usages.lasting_answer(&self.0.host, async move { gateway.usage().await }).await
    }

    /// Of every replica that is open, on every node that answers.
    pub async fn usage(&self) -> Vec<ReplicaUsage> {
        let roster = self.0.coordinator.roster();
        let asked = roster.members().map(|(node, member)| {
            let reply = timeout(
                self.0.rpc.timeout_for(roster.peer(node), TIMEOUT),
                self.0.rpc.call(roster.peer(node), &ReadUsage),
            );
            async move {
                let replicas = reply.await.ok().and_then(Result::ok).unwrap_or_default();
                replicas.into_iter().map(|(set, usage)| ReplicaUsage { node: member.name.clone(), set, usage })
            }
        });
        join_all(asked.collect::<Vec<_>>()).await.into_iter().flatten().collect()
    }
}
