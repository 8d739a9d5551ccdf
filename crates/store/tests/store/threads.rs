//! Readers, the writer, flushes and merges at once, on real threads and real files.

use crate::{History, check_all, maintain, open, replay};
use epochal_model::Epoch;
use epochal_platform::Host;
use epochal_store::Unreadable;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

#[test]
#[expect(clippy::disallowed_methods, reason = "it tests real threads")]
fn readers_see_exact_snapshots_while_everything_moves() {
    let mut history = History::new(4);
    (0..400).for_each(|_| _ = history.extend());
    let index = history.indexes[0];
    let directory = tempfile::tempdir().unwrap();
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_time().build().unwrap();
    let _entered = runtime.enter();
    let host = Host::real(directory.path()).unwrap();
    let store = runtime.block_on(open(&host));
    let maintenance = maintain(&host, &store);

    let checks = AtomicU32::new(0);
    std::thread::scope(|scope| {
        let readers = [0, 0, 5].map(|lag| {
            let store = &store;
            let history = &history;
            let checks = &checks;
            scope.spawn(move || {
                while store.applied().0 < history.last().epoch {
                    match store.snapshot(index, Epoch(store.applied().0.0.saturating_sub(lag))) {
                        Ok(snapshot) => history.check(index, &snapshot),
                        Err(refusal) => assert_eq!(refusal, Unreadable::Collected),
                    }
                    checks.fetch_add(1, Relaxed);
                }
            })
        });
        for (head, changes) in &history.epochs {
            // A fast writer could be done before any reader had begun.
            while u64::from(checks.load(Relaxed)) < head.epoch.0 / 10 && !readers.iter().any(|it| it.is_finished()) {
                std::thread::yield_now();
            }
            runtime.block_on(store.room());
            store.apply(head, changes).unwrap();
        }
    });
    assert!(checks.into_inner() > 0 && store.checkpoint() > Epoch(0));

    drop(maintenance);
    runtime.block_on(store.close());
    let store = runtime.block_on(open(&host));
    replay(&store, &history);
    check_all(&store, &history);
}
