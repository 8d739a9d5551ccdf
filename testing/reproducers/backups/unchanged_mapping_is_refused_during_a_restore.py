#!/usr/bin/env python3
"""While `epochal restore` loads an index, a field lacks the `index_options` that it had got later. So a program that sends its usual
mapping gets a 400. If the restore is killed and the index is kept as the manual says, the option is gone in silence.

Promised (docs/operations.md): only a change to `dynamic`, the dynamic templates or `_meta` is refused meanwhile, and an index that is kept
needs only "its `dynamic` setting, its dynamic templates and its aliases".
Cause (42bc6d1b): `restore` in crates/epochal/src/backup/restore.rs adds late options after the documents, and not as soon as the field exists.
Controls: 974fdc86 holds, and so does CONTROL=1, where the field has the option from the start.
"""
from rig import *


def body(c):
    late = {"properties": {"title": {"type": "text", "index_options": "docs"}}}
    c.must("PUT", "/shop", {"mappings": late if os.environ.get("CONTROL") else {"properties": {"title": {"type": "text"}}}})
    c.must("POST", "/shop/_bulk?timeout=60s", [it for id in range(50000) for it in ({"index": {"_id": id}}, {"title": "oak"})])
    c.must("PUT", "/shop/_mapping", late)
    assert c.cli("backup", f"{c.dir}/saved", "--dir", c.dir).returncode == 0
    c.must("DELETE", "/shop")
    restore = subprocess.Popen([c.binary, "restore", f"{c.dir}/saved", "--dir", c.dir])
    is_loading = until(lambda: any(it["phase"] == "rules_suspended" for it in c.must("GET", "/_epochal/fills")["fills"]), 20, 0.002)
    status, answer = c.ask("PUT", "/shop/_mapping", late)
    restore.kill(), restore.wait()
    assert is_loading
    c.must("DELETE", "/_epochal/fills/shop")
    kept = c.must("GET", "/shop/_mapping")["shop"]["mappings"]["properties"]
    return (status != 200 or kept != late["properties"]) and f"the saved mapping got a {status} during the restore, and the index that was kept has {kept}"


Cluster(14300, "--memory", "1G").attack(body)
