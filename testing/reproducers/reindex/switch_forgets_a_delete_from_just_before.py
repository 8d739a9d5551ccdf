#!/usr/bin/env python3
"""A document that was deleted just before a reindex with a switch is brought back by a late write with an older external version.

What happens: a feed writes version 4 of a listing through an alias, and deletes it with version 9. Its delayed version 5 gets a 409.
A switch then takes about a second. The same version 5 now gets a 201, and the withdrawn listing is on sale again.
A document with ordinary versions that was deleted at version 4 begins again at 1.

Promised: `_version` "carries on across a delete for at least 10 minutes" (8, API.md), and an external version succeeds only if it is
higher (13). Clients go on writing through the alias all the while (docs/following-changes.md). docs/api.md admits the forgetting.

Cause: `Scan` in crates/jobs/src/live/copy.rs copies only live documents, and the changes are followed only from the task's start.
Control: the same writes without a switch. It passes too if the task refuses or waits for as long as such versions are remembered.
"""
from flags_and_keys import *


def trial(c, alias, switches):
    c.must("PUT", f"/{alias}-1", {"aliases": {alias: {}}})
    c.must("PUT", f"/{alias}/_doc/other", {"title": "chair"})
    path = f"/{alias}/_doc/recalled?version_type=external&version="
    c.must("PUT", path + "4", {"title": "heater"})
    c.must("DELETE", path + "9")
    for _ in range(3):
        c.must("PUT", f"/{alias}/_doc/plain", {"title": "lamp"})
    deleted, began = c.must("DELETE", f"/{alias}/_doc/plain")["_version"], time.time()
    assert c.ask("PUT", path + "5", {"title": "heater"})[0] == 409
    if switches:
        say(c.ask("POST", "/_reindex/_switch?timeout=30s", {"source": {"index": alias}, "dest": {"index": f"{alias}-2"}}))
    status, wrong = c.ask("PUT", path + "5", {"title": "heater"})[0], []
    if c.must("GET", f"/{alias}/_count?q=title:heater")["count"]:
        wrong.append(f"{time.time() - began:.1f} s after the delete with version 9, version 5 got a {status} and is found")
    if (version := c.must("PUT", f"/{alias}/_doc/plain", {"title": "lamp"})["_version"]) <= deleted:
        wrong.append(f"a _version went from {deleted} to {version}")
    return "; ".join(wrong)


def body(c):
    assert not trial(c, "control", False), "the control failed"
    return trial(c, "shop", True)


Cluster(18220, "--memory", "1G").attack(body)
