//! What a worker does before and after each poll of a task.

#![allow(unexpected_cfgs, reason = "`tokio_unstable` is set in .cargo/config.toml")]

use tokio::runtime::Builder;

/// Without this, a runtime is only slower.
#[cfg(tokio_unstable)]
pub fn watch(runtime: &mut Builder) {
    use tokio::runtime::{Handle, worker_index};

    let has_queue = |worker| Handle::current().metrics().worker_local_queue_depth(worker) > 0;
    runtime.on_after_task_poll(move |_| crate::rpc::end_poll(|| worker_index().is_some_and(has_queue)));
    runtime.on_before_task_poll(|_| {
        crate::real::take_core_of_worker(worker_index);
        crate::rpc::begin_poll();
    });
}

#[cfg(not(tokio_unstable))]
pub fn watch(_: &mut Builder) {}
