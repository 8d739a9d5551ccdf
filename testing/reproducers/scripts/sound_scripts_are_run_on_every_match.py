#!/usr/bin/env python3
"""Searches with sound scripts, which bb576157 answers in milliseconds, now get a 429 or a 400.

No script here fails for any document. Among 200,000 listings: (1) a sort by rank, whose ties a script breaks by a list of promoted SKUs; (2) a filter of 20 trivial scripts.
bb576157 ran them only on the candidates for the page. Now each script is first tried on every match. So (1) with 150 SKUs takes hundreds of times as long, or gets a 429,
and with 400 SKUs gets a 400 ("too many steps"). For (2), each of n scripts is tried behind all the others, and the later ones twice, so that is about 1.5 n^2 runs a match.

Promised (214): a program that follows the documents of bb576157 keeps working. The changelog's only step is for "a search whose script fails for some of its matches".
(The old manual did say that a script runs on every match, and the new one describes the trial. Neither says that the cost is quadratic, or that working searches will be refused.)

Cause: `answer` and `find_failing` in crates/search/src/gateway/scripts.rs (commit 8d7ff889).

Control: the same searches among 100 matches succeed, and the script exits 0 on bb576157.
"""
from rig import *


def body(cluster):
    cluster.must("PUT", "/shop", {"mappings": {"properties": {"sku": {"type": "keyword"}, "rank": {"type": "long"}}}})
    for first in range(0, 200_000, 10_000):
        cluster.must("POST", "/shop/_bulk?timeout=60s", [line for i in range(first, first + 10_000) for line in ({"index": {}}, {"rank": i, "sku": f"SKU-{i:06}"})])
    place = "String k = doc['sku'].value; for (int i = 0; i < params.ids.size(); i++) { if (params.ids[i] == k) return i } return 9999"

    def promoted(count):
        return {"_script": {"type": "number", "script": {"source": place, "params": {"ids": [f"SKU-{3 * i:06}" for i in range(count)]}}}}

    rules = [{"script": {"script": {"source": "doc['rank'].value != params.x", "params": {"x": i}}}} for i in range(20)]
    wrong = []
    for name, filters, ties in [("ties by 150 SKUs", [], [promoted(150)]), ("ties by 400 SKUs", [], [promoted(400)]), ("20 filters", rules, [])]:
        search = lambda more: {"size": 24, "track_total_hits": 1000, "query": {"bool": {"filter": more + filters}}, "sort": [{"rank": "desc"}, *ties]}
        cluster.must("POST", "/shop/_search", search([{"range": {"rank": {"lt": 100}}}]))
        began = time.time()
        status, answer = cluster.ask("POST", "/shop/_search", search([]))
        say(name, status, f"{time.time() - began:.3f} s", answer.get("error", {}).get("reason", ""))
        wrong += [f"{name}: {status}"] * (status != 200)
    return "; ".join(wrong) or None


Cluster(13600, "--memory", "1G").attack(body)
