#!/usr/bin/env python3
"""In a bulk, or an import, a first document with the prices 10 and 9.99 is still stored as whole numbers, if the next has a whole price.

Promised: journal/bugs/t-a-first-document-lost-its-own-fractions.md: such a document is refused.
Cause: crates/gateway/src/write/targets.rs, `aim`, forgets a round's refusals. The second document maps a `long`, and the next round admits the first.
Control: the same documents one by one, where the first gets its 400.
"""
from rig import *

PRICES = [[10, 9.99], [5]]
DOCUMENTS = [{"variants": [{"price": price} for price in prices]} for prices in PRICES]


def body(c):
    assert until(c.takes_writes, 30)

    def judge(index, are_taken):
        want = sum(sum(prices) for prices, is_taken in zip(PRICES, are_taken) if is_taken)
        got = c.must("POST", f"/{index}/_search", {"aggs": {"sum": {"sum": {"field": "variants.price"}}}})["aggregations"]["sum"]["value"]
        return abs(got - want) > 0.001 and f"{index}: taken {are_taken}, and {want:.2f} is summed as {got}"

    assert not judge("singly", [c.ask("POST", "/singly/_doc", it)[0] == 201 for it in DOCUMENTS]), "the control failed"
    items = c.ask("POST", "/bulk/_bulk", [line for it in DOCUMENTS for line in ({"index": {}}, it)])[1]["items"]
    wrong = [judge("bulk", [item["index"]["status"] == 201 for item in items])]
    with open(f"{c.dir}/listings.ndjson", "w") as file:
        file.writelines(json.dumps(it) + "\n" for it in DOCUMENTS)
    if c.cli("import", "imported", file.name, "--dir", c.dir).returncode == 0:
        wrong.append(judge("imported", [True, True]))
    return "; ".join(filter(None, wrong))


Cluster(23660, "--memory", "1G").attack(body)
