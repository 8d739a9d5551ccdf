#!/usr/bin/env python3
"""Restoring an index under another name, as the manual says, puts it behind the live index's alias. Searches then find every document twice, deleted ones too, and writes get a 400.

Promised: docs/operations.md: "To restore one index, or under another name, create that from the `definition` in the manifest and `epochal import` its files where they lie."
Cause: the `definition` has the aliases (crates/api/src/manage/backup.rs, `definition`), and the manual does not say to leave them out.
Control: the same without `aliases`. It passes once the manual's sentence, beside this script in the repository, speaks of the aliases.
"""
from rig import *


def body(c):
    assert until(c.takes_writes, 30)
    c.must("PUT", "/shop", {"aliases": {"live": {}}})
    c.must("POST", "/live/_bulk", [{"index": {"_id": "1"}}, {"price": 1}, {"index": {"_id": "2"}}, {"price": 2}])
    assert c.cli("backup", f"{c.dir}/backup", "--dir", c.dir).returncode == 0
    c.must("DELETE", "/live/_doc/2")
    saved = json.load(open(f"{c.dir}/backup/manifest.json"))["indexes"]["shop"]

    def outcome(name, definition):
        c.must("PUT", f"/{name}", definition)
        for file in saved["files"]:
            assert c.cli("import", name, f"{c.dir}/backup/{file}", "--dir", c.dir).returncode == 0
        return c.must("GET", "/live/_count")["count"], c.ask("PUT", "/live/_doc/1", {"price": 3})[0]

    without = {**saved["definition"], "aliases": {}}
    assert outcome("control", without) == (1, 200), "the control failed"
    manual = os.path.join(os.path.dirname(__file__), "../../../docs/operations.md")
    is_warned = os.path.exists(manual) and "aliases" in open(manual).read().partition("To restore one index")[2].partition("\n\n")[0]
    count, status = outcome("monday", without if is_warned else saved["definition"])
    return (count, status) != (1, 200) and f"the alias finds {count} documents where there is 1, and a write to it gets a {status}"


Cluster(24000, "--memory", "1G").attack(body)
