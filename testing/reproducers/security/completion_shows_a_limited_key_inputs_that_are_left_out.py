#!/usr/bin/env python3
"""A limited key reads a completion's inputs and weight though the mapping leaves them out of `_source`, if it does so by `hint.*` or `hint.input`.

Promised (445; docs/security.md): such a key is not shown what a mapping leaves out, and "gets a 403 from a suggester of such a field".
Trigger: the completion is written as an object, and the excludes name its members and not the field itself.
Cause: `fields_left_out` (source/projection/left_out.rs) looks at the members only of a `geo_point`, so the completion passes for shown.
Control: with the exclude `hint`, the suggester gets a 403. With either, the key's `_source` has nothing of it.
"""
from flags_and_keys import *


def body(c):
    c.add_key("partner", indexes=["shop-*"])

    def suggested(index, exclude):
        c.must("PUT", f"/{index}", {"mappings": {"_source": {"excludes": [exclude]}, "properties": {"hint": {"type": "completion"}}}})
        c.must("PUT", f"/{index}/_doc/1", {"title": "oak table", "hint": {"input": "secret supplier", "weight": 4711}})
        assert "secret" not in str(c.must("GET", f"/{index}/_source/1", key="partner")), "the control failed"
        status, answer = c.ask("POST", f"/{index}/_search", {"suggest": {"it": {"prefix": "s", "completion": {"field": "hint"}}}}, key="partner")
        return [(it["text"], it["_score"]) for it in answer["suggest"]["it"][0]["options"]] if status == 200 else []

    assert not suggested("shop-0", "hint"), "the control failed"
    leaks = {exclude: shown for n, exclude in enumerate(["hint.*", "hint.input"], 1) if (shown := suggested(f"shop-{n}", exclude))}
    return leaks and f"the key was shown {leaks}"


Keyed(14040, "--memory", "1G").attack(body)
