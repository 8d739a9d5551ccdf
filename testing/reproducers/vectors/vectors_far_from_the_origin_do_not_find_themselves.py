#!/usr/bin/env python3
"""Of 12,000 distinct vectors whose values are 100, give or take 1, about half are not among the 10 nearest to themselves, for good.
Large groups of near-duplicates fare alike, under a cosine too. The vectors are made up.

Promised (331, 345; the decision on V2 to V5): without a filter, at least 99 of 100 vectors find their own document. And nearest.rs says that
"vectors that their codes tell apart badly take more work, and are found all the same".
Trigger: over 4,096 vectors of more than 32 dimensions lie within about a hundredth of their length from each other.
Cause, by reading: a centroid has a byte for each dimension (vectors/point.rs), which is coarser than such a group. So training leaves it in one
cell, with no backlog, and codes that tell nothing. `best` (search/gateway/vectors/nearest.rs) gives up after `MAX_COMPARED`, with a 200.
Control: the same vectors, moved to the origin, have the same distances, and are all found.
"""
import random

from writes_and_tasks import *

draw = random.Random(1)
LOOKS = [[round(draw.gauss(0, 1) * 64) / 64 for _ in range(64)] for _ in range(12_000)]


def body(c):
    def missed(index, mean):
        looks = [[mean + value for value in look] for look in LOOKS]
        c.must("PUT", f"/{index}", {"mappings": {"properties": {"look": {"type": "knn_vector", "dimension": 64}}}})
        for start in range(0, len(looks), 2000):
            load(c, index, [(n, {"look": looks[n]}) for n in range(start, start + 2000)])

        def state():
            return c.must("GET", f"/{index}/_codebooks")["fields"]["look"]

        def finds(n):
            search = {"query": {"knn": {"look": {"vector": looks[n], "k": 10}}}, "_source": False}
            return str(n) in [hit["_id"] for hit in c.must("POST", f"/{index}/_search", search)["hits"]["hits"]]

        until(lambda: state()["cells"] > 0 and state()["backlog"] == 0, 30)
        return sum(not finds(n) for n in range(0, len(looks), 120)), state()

    assert missed("centred", 0)[0] <= 1, "the control failed"
    count, state = missed("shop", 100)
    return count > 1 and f"{count} of 100 vectors do not find their own document, and the codebook has {state}"


Cluster(14900, "--memory", "1G").attack(body)
