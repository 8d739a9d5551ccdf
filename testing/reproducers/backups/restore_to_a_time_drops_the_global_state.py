#!/usr/bin/env python3
"""A restore from the continuous backup with `include_global_state` answers 200 and restores no template or stored script, if its time
falls in the second after somebody began a snapshot with `"include_global_state": false`.

Promised (189, 270; docs/snapshots.md): the continuous backup saves the definitions, and restores them if asked.
Cause: such a snapshot counts as a base (`is_base` in crates/snapshots/src/create.rs). `Coverage::epoch_at` in restore/moment.rs
chooses its epoch, and `Coverage::origin` then takes its definitions, which lack the global state.
Control: the snapshot has the global state.
"""
from backed_cluster import *


def trial(c, name, has_global_state):
    c.must("PUT", "/_index_template/logs", {"index_patterns": ["logs-*"]})
    c.must("PUT", "/_scripts/one", {"script": {"lang": "painless", "source": "1"}})
    assert c.covers("vault", c.load("shop", {"1": {"n": 1}}))
    began = c.snapshot("vault", name, include_global_state=has_global_state)[1]["snapshot"]["start_time_in_millis"]
    time.sleep(1.5)
    assert c.covers("vault", c.load("shop", {"2": {"n": 1}}))
    paths = ["/_index_template/logs", "/_scripts/one"]
    [c.must("DELETE", path) for path in paths]
    assert c.restore("vault", "shop", name, time=began + 1, include_global_state=True)[0] == 200
    missing = [path for path in paths if c.ask("GET", path)[0] != 200]
    return missing and f"the restore answered 200, and did not bring back {missing}"


def body(c):
    c.repository("vault", continuous=True)
    assert not trial(c, "control", True), "the control failed"
    return trial(c, "nightly", False)


Backed(13000).attack(body)
