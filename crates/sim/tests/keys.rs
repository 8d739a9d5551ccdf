//! Idempotency keys, over more time than a test of real processes could wait for.

use epochal_sim::{Landmark, Shape, Simulation};

/// The history's check finds each request's document, at its first version and under the id that both attempts were
/// told.
#[test]
fn a_key_that_is_used_again_after_it_has_expired_replaces_no_document() {
    let report = Simulation::run(0, Shape::new(["gcdt"; 3]).with_sets(2), async |simulation| {
        for _ in 0..8 {
            simulation.write_with_new_key().await;
        }
        simulation.reuse_expired_keys().await;
    });
    assert!(report.coverage.of(Landmark::KeyReused) >= 8);
    assert!(report.coverage.of(Landmark::KeyRepeated) >= 16);
}
