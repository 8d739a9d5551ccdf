#!/usr/bin/env python3
"""`epochal import` of a `_bulk` file whose actions have `routing` or `version` stores the actions as documents, drops the ids, and exits with 0.

Promised: the command's own refusal, "line 1 is an action of `_bulk`; post such a file to /_bulk".
Cause: crates/epochal/src/import/line.rs, `is_bulk_action`, wants every key of an action to begin with `_`.
Control: the same file with only `_id` is refused.
"""
from rig import *


def body(c):
    assert until(c.takes_writes, 30)

    def is_taken_wrongly(index, options):
        with open(f"{c.dir}/bulk.ndjson", "w") as file:
            for id in range(10):
                print(json.dumps({"index": {"_id": str(id), **options}}), json.dumps({"price": id}), sep="\n", file=file)
        done = c.cli("import", index, f"{c.dir}/bulk.ndjson", "--dir", c.dir)
        say(index, done.returncode, repr(done.stdout + done.stderr))
        return done.returncode == 0 and c.must("GET", f"/{index}/_count")["count"] != 10

    assert not is_taken_wrongly("control", {}), "the control failed"
    cases = {"routed": {"routing": "ann"}, "versioned": {"version": 3, "version_type": "external"}}
    if wrong := [index for index, options in cases.items() if is_taken_wrongly(index, options)]:
        return f"10 documents became 20 in {wrong}"


Cluster(22380, "--memory", "1G").attack(body)
