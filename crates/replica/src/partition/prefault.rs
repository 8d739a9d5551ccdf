//! Gets the memory for a huge slice from the kernel while it is being staged.
//!
//! Half of what a huge epoch costs can be the first touch of its pages, above all in a virtual machine, and every other write
//! waits for that. The allocator keeps the pages that are freed, so it is enough to have touched them.

use crate::context::Context;
use epochal_routes::decode;
use epochal_routes::messages::{ItemRef, Slice};
use bytes::Bytes;
use epochal_model::{NodeId, ReplicaSet};

/// A lesser slice needs no more than a busy node has lying free.
const MIN_SLICE_BYTES: usize = 4 << 20;
/// About so many units of a slice's allowance come to a byte, in its partition and in the groups together.
const ALLOWANCE_FOR_A_BYTE: u64 = 3;
const BLOCK_BYTES: usize = 8 << 20;
const PAGE_BYTES: usize = 4 << 10;

pub(super) async fn prefault(context: &Context, me: NodeId, slice: Bytes) {
    if slice.len() < MIN_SLICE_BYTES {
        return;
    }
    // Each partition touches enough for all on its node, so those that come later find the same pages.
    let _turn = context.prefaulting.lock().await;
    let sets = context.coordinator.roster().sets_of(me);
    let partitions = sets.iter().filter(|set| matches!(set, ReplicaSet::Partition(_))).count();
    let max_bytes = context.pool.room_for_freed_pages();
    let touch = move || {
        let Ok(Slice::<ItemRef> { requests }) = decode(&slice) else { return };
        let allowance: u64 = requests.into_iter().map(|request| request.grant.allowance).sum();
        let bytes = max_bytes.min(partitions * (allowance / ALLOWANCE_FOR_A_BYTE) as usize);
        let mut blocks = Vec::from_iter((0..bytes / BLOCK_BYTES).map(|_| Box::<[u8]>::new_uninit_slice(BLOCK_BYTES)));
        blocks.iter_mut().flat_map(|block| block.iter_mut().step_by(PAGE_BYTES)).for_each(|byte| _ = byte.write(0));
        std::hint::black_box(blocks);
    };
    context.host.blocking(touch).await
}
