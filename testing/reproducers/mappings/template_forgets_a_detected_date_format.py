#!/usr/bin/env python3
"""A date that a dynamic template maps loses the format that it was detected by, so it is misread, left out or refused.

What happens: the mapping has `dynamic_date_formats`, or the default `yyyy/MM/dd`, and a template that fits dates and gives no `format`.
The new field gets the ISO format. With `ignore_malformed`, every write is acknowledged and no range ever finds its date. Without it, each
such document gets a 400. A date that also reads as ISO is indexed as another day. OpenSearch 3.9 gives the field the detected format.

Promised (105, 43; docs/api.md): "A field that the mapping lacks is added as OpenSearch would add it".

Cause: `Growth::choose` in crates/source/src/dynamic.rs hands `Templates::definition` only the detected type, and not its format.

Control: the same without the template, and with a template that spells the format out.
"""
from rig import *

# Each value is 1 February 2024.
CASES = {
    "slashes": (None, {}, "2024/02/01"),
    "lenient": (None, {"ignore_malformed": True}, "2024/02/01"),
    "german": ("dd.MM.yyyy", {"ignore_malformed": True}, "01.02.2024"),
    "day-first": ("yyyy-dd-MM", {}, "2024-01-02"),
}


def outcome(cluster, index, detected, template, value):
    mappings = {"dynamic_date_formats": [detected]} if detected else {}
    if template is not None:
        mappings["dynamic_templates"] = [{"dates": {"match_mapping_type": "date", "mapping": {"type": "date", **template}}}]
    cluster.must("PUT", f"/clients-{index}", {"mappings": mappings})
    status, _ = cluster.ask("PUT", f"/clients-{index}/_doc/1?refresh", {"sold": value})
    day = {"gte": "2024-02-01", "lt": "2024-02-02", "format": "strict_date"}
    return status, cluster.must("POST", f"/clients-{index}/_count", {"query": {"range": {"sold": day}}})["count"]


def body(cluster):
    wrong = {}
    for name, (detected, template, value) in CASES.items():
        assert outcome(cluster, f"plain-{name}", detected, None, value) == (201, 1), "the control failed"
        assert outcome(cluster, f"spelt-{name}", detected, {**template, "format": detected or "yyyy/MM/dd"}, value) == (201, 1), "the control failed"
        if (found := outcome(cluster, name, detected, template, value)) != (201, 1):
            wrong[name] = found
    return wrong and f"the write's status and the count of its day should be (201, 1): {wrong}"


Cluster(12210, "--memory", "1G").attack(body)
