#!/usr/bin/env python3
"""An update's answer still shows what a mapping leaves out of `_source`, if that lies under a key that ends in a dot. Gets and hits no longer do.

Promised (309; docs/api/mappings.md): no reader gets such a field, also in "an update's answer". The changelog says that other readers no longer
get it "under a key that ends in a dot".
Cause: `as_shown` (edits/edit.rs) cuts the source by `Projection::new`, which goes by the spelling of keys. The gateway cuts it again by
`Projection::of_mapping` only for a limited key (`Updates::censor` in gateway/write/sight.rs).
Control: the same update of a document whose key has no dot, and a get of either.
"""
from rig import *


def body(c):
    c.must("PUT", "/shop", {"mappings": {"_source": {"excludes": ["spec.cost"]}}})

    def shown(key):
        c.must("PUT", "/shop/_doc/1", {"stock": 1, key: {"cost": 4711, "wood": "oak"}})
        assert c.must("GET", "/shop/_source/1")[key] == {"wood": "oak"}, "the control failed"
        return c.must("POST", "/shop/_update/1", {"doc": {"stock": 2}, "_source": True})["get"]["_source"][key]

    assert shown("spec") == {"wood": "oak"}, "the control failed"
    return "cost" in (spec := shown("spec.")) and f"the update's answer has {spec}"


Cluster(14020, "--memory", "1G").attack(body)
