#!/usr/bin/env python3
"""An application with Hibernate Search starts once, and never again: its default strategy, `create-or-validate`, rejects the index that it has made itself.

Promised (117; docs/compatibility.md): Hibernate Search works unchanged, with "creating, validating and updating its schema". It starts again on OpenSearch 3.9.
Trigger: `@FullTextField(highlightable = Highlightable.ANY)` or any `termVector`; or a `settings_file` with `number_of_shards` 1 or `number_of_replicas` 0.
Hibernate compares what it has sent with `GET /{index}`: "attribute 'term_vector': Expected 'with_positions_offsets', actual is 'null'".
Cause: `term_vector` is accepted and not kept (api/src/manage/idle_options.rs:8), and the two numbers are shown as 240 and 2 (api/src/manage/settings.rs:317).
Control: `term_vector` "no", `refresh_interval` and `max_result_window`, which pass the same comparison.

It validates as Hibernate Search 8.1 does, with which this was seen.
"""
from rig import *


def body(c):
    def failures(name, term_vector, settings):
        title = {"type": "text", "index": True, "norms": True, "analyzer": "default", "term_vector": term_vector}
        aliases = {f"{name}-write": {"is_write_index": True}, f"{name}-read": {"is_write_index": False}}
        c.must("PUT", f"/{name}-000001", {"aliases": aliases, "settings": settings, "mappings": {"dynamic": "strict", "properties": {"title": title}}})
        [actual] = c.must("GET", f"/{name}-write,{name}-read?ignore_unavailable=true&allow_no_indices=true").values()
        shown = {**actual["settings"]["index"], "term_vector": actual["mappings"]["properties"]["title"].get("term_vector", "no")}
        return [f"{key}: expected {value}, actual is {shown.get(key)}" for key, value in {**settings, "term_vector": term_vector}.items() if shown.get(key) != value]

    assert not failures("control", "no", {"refresh_interval": "5s", "max_result_window": "20000"}), "the control failed"
    return "; ".join(failures("book", "with_positions_offsets", {}) + failures("toy", "no", {"number_of_shards": "1", "number_of_replicas": "0"}))


Cluster(12610).attack(body)
