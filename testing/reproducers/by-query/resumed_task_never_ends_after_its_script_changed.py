#!/usr/bin/env python3
"""A task whose gateway dies, and whose stored script is replaced before it is resumed, never ends and cannot be cancelled.

Promised: another gateway resumes the task about five seconds later (promise 179), each page uses the latest stored script
(promise 239, docs/scripts.md), and a cancelled task stops after its present page (promise 180, docs/api.md).

What happens: the gateway dies between a batch and its bookmark. The new script passes over other documents than the old,
so the page gives another batch, whose key is refused as reused. Each gateway in turn gives the task up, with "another
copy of this request wrote a batch that is too large for this gateway". The task stays listed, half done, and keeps its
point in time open. A cancel is acknowledged, and has no effect.

Cause: `ByQuery` claims `REPLAYS` (crates/jobs/src/by_query/run.rs), but `write_page` resolves the script anew.
`Run::advance` (crates/jobs/src/run.rs) leaves the bookmark standing for `is_key_reused`, and a cancel is only
provisional, so it is not kept while a batch follows the bookmark.

Any end of the tasks is accepted, if no document is written twice. The control's tasks use a script that is not replaced.
"""
from writes_and_tasks import *

TASKS, DOCUMENTS = 20, 3000
SOME = "if (ctx._source.n % 2 == 0) { ctx.op = 'noop' } else { ctx._source.raised++ }"


def store(cluster, id, source):
    cluster.must("PUT", f"/_scripts/{id}?timeout=20s", {"script": {"lang": "painless", "source": source}})


def body(cluster):
    indexes = [(script, f"{script}-{n}") for n in range(TASKS) for script in ("control", "replaced")]
    for script, index in indexes:
        store(cluster, script, SOME)
        load(cluster, index, [(n, {"n": n, "raised": 0}) for n in range(DOCUMENTS)])
    tasks = {"control": [], "replaced": []}
    for script, index in indexes:
        path = f"/{index}/_update_by_query?wait_for_completion=false&scroll_size=20"
        tasks[script].append(cluster.must("POST", path, {"script": {"id": script}}, via="c1")["task"])
    time.sleep(0.2)
    cluster.kill("c1")
    store(cluster, "replaced", "ctx._source.raised++")

    running = lambda script: [task for task in tasks[script] if not cluster.must("GET", f"/_tasks/{task}")["completed"]]
    assert running("control") and until(lambda: not running("control"), 60)
    assert cluster.must("GET", "/control-*/_count?q=raised:1")["count"] == TASKS * DOCUMENTS // 2
    if until(lambda: not running("replaced"), 20):
        twice = cluster.must("GET", "/replaced-*/_count?q=raised:2")["count"]
        return twice and f"{twice} documents were written twice"
    cluster.start("c1")
    cluster.must("POST", "/_tasks/_cancel")
    ends_by_a_cancel = until(lambda: not running("replaced"), 20)
    pins = len(cluster.must("GET", "/_search/point_in_time/_all")["pits"])
    say(*[line[-170:] for line in (cluster.log("a1") + cluster.log("b1")).splitlines() if "left to other" in line][:1])
    if ends_by_a_cancel:
        return "some tasks did not go on until they were cancelled"
    return f"{len(running('replaced'))} of {TASKS} tasks have not ended 20 s after a cancel, and hold {pins} points in time"


Cluster(12100, "--memory", "1G").attack(body)
