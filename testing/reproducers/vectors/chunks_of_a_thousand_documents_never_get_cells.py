#!/usr/bin/env python3
"""However many nested vectors they have, up to 2,560 documents never get cells, and up to 1,024 have every vector compared by every `knn`.

Promised (391; docs/vectors.md): "Up to about 5,000 vectors share one cell", and from then on the cells follow the vectors. All are compared only
"if there are at most 1,024 vectors, or a filter leaves no more".
Trigger: the usual index for retrieval, of 1,000 files with 100 nested chunks each. With 150 of MiniLM's a search took 400 ms of CPU, and 10 ms
among as many in 2,700 files. A key or a filter that leaves up to 1,024 documents of a larger index meets the same.
Cause: both limits count documents. `Survey::take` (gateway/codebooks/tending.rs) gives `Policy::for_first_cell` only the length of the first lane, and
`Candidates::find` (search/gateway/vectors/candidates.rs) compares the count of documents with `max_exhaustive`.
Control: the same vectors in 5,000 documents get cells, and the same searches are cheap.
"""
import random
from pathlib import Path

from guards_common import *

DIMENSION, VECTORS = 128, 100_000


def body(c):
    random.seed(1)
    topics = [[random.randrange(-50, 50) for _ in range(DIMENSION)] for _ in range(500)]
    vectors = [[a + b for a, b in zip(topics[n // 20 % 500], random.choices(range(-20, 20), k=DIMENSION))] for n in range(VECTORS)]
    ticks = lambda: sum(sum(map(int, Path(f"/proc/{c.pid(name)}/stat").read_text().rpartition(") ")[2].split()[11:13])) for name in c.nodes())

    def measure(index, chunks, patience):
        c.must("PUT", f"/{index}", {"mappings": {"properties": {"chunks": {"type": "nested", "properties": {"v": {"type": "knn_vector", "dimension": DIMENSION}}}}}})
        fill(c, index, [json.dumps({"chunks": [{"v": it} for it in vectors[n:n + chunks]]}) for n in range(0, VECTORS, chunks)], at_once=4000 // chunks)
        settles(c, index, patience)
        until(lambda: busy_cores(c, 2) < 0.15, 40)
        before = ticks()
        for n in range(0, VECTORS, VECTORS // 20):
            query = {"nested": {"path": "chunks", "score_mode": "max", "query": {"knn": {"chunks.v": {"vector": vectors[n], "k": 10}}}}}
            assert c.must("POST", f"/{index}/_search?timeout=30s", {"query": query, "_source": False})["hits"]["hits"][0]["_id"] == str(n // chunks)
        cpu, state = (ticks() - before) * 1000 / os.sysconf("SC_CLK_TCK") / 20, codebook(c, index)
        say(f"{VECTORS // chunks} documents: {state}, and {cpu:.0f} ms of CPU for a search")
        return state["cells"], cpu

    cells, usual = measure("short", 20, 90)
    assert cells, "the control failed"
    cells, cpu = measure("long", 100, 20)
    return (not cells or cpu > 5 * usual) and f"{VECTORS} vectors have {cells} cells, and a search takes {cpu:.0f} ms of CPU in place of {usual:.0f}"


Cluster(22100, "--memory", "2G").attack(body)
