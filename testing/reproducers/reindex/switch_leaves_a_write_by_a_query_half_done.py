#!/usr/bin/env python3
"""A switch ends a running `_update_by_query` half way. A price rise has then reached some listings, and cannot be sent again.

What happens: a task raises every price through the alias. A reindex with a switch ends meanwhile. The task fails, and a retry with its
`Idempotency-Key` does not go on with the rest. A new request would raise the first prices twice.

Promised: "Clients go on writing to `shop` all the while" (docs/following-changes.md), a write by a query goes on to its end (156), and a
keyed copy goes on with the same matches (241). docs/api.md admits that such a write fails (261).
Cause: `State::switch` (crates/coordinator/src/state/switch.rs) neither waits for jobs that write to the source nor hands them over.
Control: without a switch, every price rises once. It passes too if the switch waits or is refused.
"""
import collections
from flags_and_keys import *


def trial(c, alias, switches):
    c.must("PUT", f"/{alias}-1", {"aliases": {alias: {}}})
    load(c, alias, ((n, {"price": 100}) for n in range(100)))
    path = f"/{alias}/_update_by_query?wait_for_completion=false&scroll_size=10&requests_per_second=10"
    send = lambda: c.ask("POST", path, {"script": "ctx._source.price += 10"}, headers={"Idempotency-Key": alias})[1]
    task = send()["task"]
    assert until(lambda: c.must("GET", f"/{alias}/_count?q=price:110")["count"], 20)
    if switches:
        c.ask("POST", "/_reindex/_switch?timeout=30s", {"source": {"index": alias}, "dest": {"index": f"{alias}-2"}})
    for task in filter(None, (task, send().get("task"))):
        state = c.must("GET", f"/_tasks/{task}?wait_for_completion=true")
    say(alias, str(state.get("error") or state["response"].get("failures"))[:300])
    send(), time.sleep(2)
    prices = collections.Counter(hit["_source"]["price"] for hit in c.must("GET", f"/{alias}/_search?size=100")["hits"]["hits"])
    return prices != {110: 100} and f"the task has ended, and the prices are {dict(prices)}"


def body(c):
    assert not trial(c, "control", False), "the control failed"
    return trial(c, "shop", True)


Cluster(18660, "--memory", "1G").attack(body)
