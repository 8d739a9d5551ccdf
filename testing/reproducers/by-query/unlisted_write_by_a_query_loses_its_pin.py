#!/usr/bin/env python3
"""A throttled write by a query that runs unlisted, beside 100 tasks, lets its own point in time expire and ends half done.

Promised: beyond the limit on tasks, "A request whose client waits then runs without being listed" (promise 247), and
`requests_per_second` only holds it to a rate (promise 245, docs/api.md).

What happens: the request waits 75 s after its first batch. Its next page fails with "the point in time has expired".

Cause: `Step::take_turn` (crates/jobs/src/step.rs) sleeps outside `holding` (by_query/run.rs), the pin's keep-alive is 60 s,
and `prolong_jobs` (crates/coordinator/src/state/jobs.rs) covers only jobs that have a record.

The control is the same request, sent while there is still room for its task.
"""
from concurrent.futures import ThreadPoolExecutor
from writes_and_tasks import *


def body(cluster):
    for index in ("control", "others", "shop"):
        load(cluster, index, [(n, {"price": n}) for n in range(20)])
    update = lambda index: cluster.ask("POST", f"/{index}/_update_by_query?scroll_size=15&requests_per_second=0.2", timeout=110)
    other = "/others/_update_by_query?wait_for_completion=false&conflicts=proceed&scroll_size=1&requests_per_second=0.001"
    with ThreadPoolExecutor(1) as pool:
        control = pool.submit(update, "control")
        assert until(lambda: cluster.must("GET", "/_tasks?group_by=none")["tasks"], 20)
        assert any(cluster.ask("POST", other)[0] == 429 for _ in range(200))
        status, answer = update("shop")
        assert control.result()[1]["updated"] == 20
    return status not in (200, 429) and f"the request got a {status}: {answer['error']['reason']}"


Cluster(12100, "--memory", "1G").attack(body)
