#!/usr/bin/env python3
"""Through Java's high-level client, on which Spring Data is built, a write by a query that takes over a minute ends in a 500 on a sound cluster, however patient its caller.
The task goes on, so an application that runs its failed job again applies the script twice.

Promised (117, 105): Java's clients and Spring Data work unchanged. In OpenSearch, this `timeout` is how long each batch waits for its shards, and does not limit the request.
Trigger: that client adds `timeout=1m` unasked. Here the job is throttled, to last for 70 s.
Cause: the `timeout` of a write by a query is taken for how long its client waits (docs/api/tasks.md, Tasks), and replaces the default of 10 minutes.
Control: the same request without that parameter, at the same time.

The URL is the one that the client sent.
"""
from concurrent.futures import ThreadPoolExecutor

from rig import *

COUNT = 70
URL = "_update_by_query?slices=1&requests_per_second=1.0&ignore_unavailable=false&expand_wildcards=open&allow_no_indices=true&ignore_throttled=true&scroll_size=1&wait_for_completion=true"


def body(c):
    def update(index, more):
        c.must("POST", f"/{index}/_bulk", [line for n in range(COUNT) for line in ({"index": {"_id": str(n)}}, {"price": 100})])
        return c.ask("POST", f"/{index}/{URL}{more}", {"script": "ctx._source.price -= 10"}, timeout=300)

    with ThreadPoolExecutor(2) as pool:
        control, (status, answer) = pool.map(update, ["control", "shop"], ["", "&timeout=1m"])
    assert control[0] == 200 and control[1]["updated"] == COUNT, control
    return status != 200 and f"it got a {status}: {answer['error']['reason']}"


Cluster(12660).attack(body)
