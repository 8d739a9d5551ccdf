#!/usr/bin/env python3
"""`docvalue_fields` in the URL drops those of the body, and `_explain` with a `q` passes over the body's query. Both get a 200.

Promises 43 and 105: OpenSearch gives the fields of both, and explains the body's query.
Cause: a parameter of the URL always replaces its namesake in the body (crates/api/src/search/body.rs, crates/dsl/src/url_query.rs).
Control: the same bodies without those parameters.
"""
from rig import *


def body(c):
    c.must("PUT", "/shop/_doc/1?timeout=30s", {"price": 70, "stock": 2})

    def answers(of_search, of_explain):
        searched, found = c.ask("POST", f"/shop/_search{of_search}", {"docvalue_fields": ["price"]})
        explained, verdict = c.ask("POST", f"/shop/_explain/1{of_explain}", {"query": {"term": {"price": 70}}})
        return searched == 400 or "price" in found["hits"]["hits"][0]["fields"], explained == 400 or verdict["matched"]

    assert all(answers("", "")), "the control failed"
    has_price, matched = answers("?docvalue_fields=stock", "?q=stock:9")
    return not (has_price and matched) and f"the hit has its price: {has_price}; the body's query matched: {matched}"


Cluster(12460, "--memory", "1G").attack(body)
