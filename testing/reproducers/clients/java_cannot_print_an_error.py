#!/usr/bin/env python3
"""Java's high-level client throws a NullPointerException for any error that names an index, as soon as that is printed.

So do `BulkResponse.buildFailureMessage()` and an item's `getFailureMessage()`: one conflict or bad document in a bulk
ends the code that goes through its failures, before that comes to the other items.
Promised (105, 117): docs/api.md: "Errors have OpenSearch's shape"; docs/switching.md: "Your application keeps its client".
Cause: `Failure::write_fields` in crates/dsl/src/failure.rs writes `index` without `index_uuid`. `OpenSearchException.toString()`
calls `getIndex()`, which reads the second if there is the first. OpenSearch sends both, with `_na_` for an index that is missing.
Control: an error that names no index. This script sends that client's header, and needs no Java.
"""
from rig import *

JAVA = {"User-Agent": "Apache-HttpAsyncClient/4.1.5 (Java/17.0.15)"}


def cannot_be_printed(error):
    return any("index" in cause and "index_uuid" not in cause for cause in [error, *error.get("root_cause", [])])


def body(c):
    def ask(*request):
        return c.ask(*request, headers=JAVA)[1]

    c.must("PUT", "/shop/_doc/1?timeout=60s", {"price": 1})
    assert not cannot_be_printed(ask("GET", "/shop/_doc/1?unknown=1")["error"]), "the control failed"
    items = ask("POST", "/shop/_bulk", [{"create": {"_id": "1"}}, {}, {"create": {"_id": "2"}}, {"price": "x"}])["items"]
    errors = {
        "a conflict in a bulk": items[0]["create"],
        "a bad document in a bulk": items[1]["create"],
        "a conflict": ask("PUT", "/shop/_create/1", {}),
        "a missing document": ask("POST", "/shop/_update/9", {"doc": {}}),
        "a missing index": ask("GET", "/missing/_doc/1"),
    }
    if wrong := [what for what, answer in errors.items() if cannot_be_printed(answer["error"])]:
        return f"these have an [index] and no [index_uuid]: {wrong}"


Cluster(13000, "--memory", "1G").attack(body)
