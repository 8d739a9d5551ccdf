#!/usr/bin/env python3
"""A reset by a pattern removes the final `index.knn.space_type`. Later fields silently score by `l2`, and the index's own mapping can no longer be sent again.

Promised (396; docs/vectors.md): "`index.knn.space_type` is final".
Trigger: `PUT _settings {"index.knn.*": null}`, or `{"index.*": null}`.
Cause: `change_all` (api/manage/change_settings.rs) looks only for the exact name, and not for a pattern that fits it.
Control: without the reset, the mapping is taken again, and a later field scores by the cosine. A reset by the exact name gets a 400.
"""
from vectors_common import *


def body(c):
    def faults(index, reset):
        c.must("PUT", f"/{index}", {"settings": {"index.knn.space_type": "cosinesimil"}, "mappings": {"properties": {"look": VECTOR}}})
        c.ask("PUT", f"/{index}/_settings", {reset: None})
        again = c.ask("PUT", f"/{index}/_mapping", {"properties": {"look": VECTOR}})[0]
        c.must("PUT", f"/{index}/_mapping", {"properties": {"later": VECTOR}})
        c.must("PUT", f"/{index}/_doc/1", {"later": [5, 0]})
        score = c.must("POST", f"/{index}/_search", {"query": knn("later", [1, 0])})["hits"]["max_score"]
        return (again, score) != (200, 1) and f"the same mapping gets a {again}, and the same direction scores {score}"

    assert not faults("control", "index.knn.space_type"), "the control failed"
    return faults("shop", "index.knn.*")


Cluster(23000, "--memory", "1G").attack(body)
