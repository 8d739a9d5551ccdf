#!/usr/bin/env python3
"""The keyed retry of `PUT /index` gets another answer than its first copy, if a template has come or gone meanwhile.

Promised (20, 107, 110): every copy gets the same result, and a 400 means that the request was not applied.
Cause: `draft.fill_from(template, kind)?` in `http/manage/indexes.rs` returns before `refuse_unless_applied`.
Control: a template that does not clash.
"""
from rig import *

INDEX = {"mappings": {"properties": {"seller": {"type": "keyword"}}}}


def body(c):
    def create(name):
        return c.ask("PUT", f"/{name}?timeout=30s", INDEX, headers={"Idempotency-Key": name})[0]

    def template(**parts):
        c.must("PUT", "/_index_template/t", {"index_patterns": ["shop*"], "template": parts})

    assert create("shop0") == create("shop1") == 200
    template(mappings={"properties": {"other": {"type": "keyword"}}})
    assert create("shop0") == 200, "the control failed"
    template(mappings={"properties": {"seller": {"properties": {"name": {"type": "keyword"}}}}})
    applied, refused = create("shop1"), create("shop2")
    assert refused == 400
    c.must("DELETE", "/_index_template/t")
    if (applied, again := create("shop2")) != (200, 400):
        return f"the copy of a request that made its index got a {applied}, and that of one that was refused a {again}"


Cluster(24460, "--memory", "1G").attack(body)
