#!/usr/bin/env python3
"""An `_update_by_query` whose script has so far only passed over documents is not listed, and so cannot be cancelled.

Promised: "A write by a query that has more to do after its first page becomes a task" (promise 242, docs/api.md).

What happens: a repair that is run a second time answers `noop` for nearly every document. It reads thousands of pages
and goes on if its client leaves, but `GET /_tasks` is empty, and `POST /_tasks/_cancel` does not reach it.

Cause: `Run::wants_record` (crates/jobs/src/run.rs) asks `may_start_over`, which counts batches and not pages.

The control's script writes.
"""
from concurrent.futures import ThreadPoolExecutor
from writes_and_tasks import *


def is_listed(cluster, script):
    with ThreadPoolExecutor(1) as pool:
        request = pool.submit(cluster.must, "POST", "/shop/_update_by_query?scroll_size=2", {"script": script})
        while not request.done():
            if cluster.must("POST", "/_tasks/_cancel")["nodes"]:
                return True
            time.sleep(0.05)
        say({name: request.result()[name] for name in ("took", "noops")})


def body(cluster):
    load(cluster, "shop", [(n, {"price": n}) for n in range(10000)])
    assert is_listed(cluster, "ctx._source.price++")
    return not is_listed(cluster, "ctx.op = 'noop'") and "a request of 5,000 pages was never a task"


Cluster(12100, "--memory", "1G").attack(body)
