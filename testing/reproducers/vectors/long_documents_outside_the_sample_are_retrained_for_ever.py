#!/usr/bin/env python3
"""Three long documents among many short ones have their region retrained and refiled for ever, on an idle cluster.

Promised (391; docs/vectors.md): the cells follow the vectors, and settle; `backlog` is only large "for a while after a fast load".
Trigger: 4,000 notes of one nested chunk, and three manuals of 1,000 equal chunks, whose ids happen to hash to high slots (about one triple in five). No fault.
With chunks that are only alike, it goes on until a border of cells happens to fall among them: seconds or minutes.
Cause: a cell's length counts vectors, so three documents make one overlong. But `train` (gateway/codebooks/tending.rs) still samples
only the documents of the slots `0..=n`, the same each time. It never sees the manuals, so it neither parts their cell nor notes a `lumped`.
Control: the same vectors under ids with low slots settle within seconds.
"""
import random
from pathlib import Path

from writes_and_tasks import *

LOW, HIGH = ["manual-6", "manual-11", "manual-8"], ["manual-9", "manual-1", "manual-3"]


def body(c):
    def settles(index, ids):
        draw = random.Random(2)
        chunks = lambda count, middle, spread: {"c": [{"v": [round(draw.gauss(middle, spread), 2) for _ in range(8)]} for _ in range(count)]}
        c.must("PUT", f"/{index}", {"mappings": {"properties": {"c": {"type": "nested", "properties": {"v": {"type": "knn_vector", "dimension": 8}}}}}})
        load(c, index, [(n, chunks(1, 0, 10)) for n in range(4000)] + [(id, chunks(1000, 20, 0)) for id in ids])
        state = lambda: c.must("GET", f"/{index}/_codebooks")["fields"]["c.v"]
        ticks = lambda: sum(sum(map(int, Path(f"/proc/{c.pid(name)}/stat").read_text().rpartition(") ")[2].split()[11:13])) for name in c.nodes())
        has_settled = until(lambda: (it := state())["cells"] and not it["backlog"], 30)
        epoch, cpu = c.status()["watermark"], ticks()
        time.sleep(5)
        say(index, state(), f"and in 5 idle seconds {c.status()['watermark'] - epoch} epochs and {(ticks() - cpu) / 500:.2f} cores")
        return has_settled and not state()["backlog"]

    assert settles("control", LOW), "the control failed"
    return not settles("shop", HIGH) and "the cells have not settled 35 s after the last write"


Cluster(23000, "--memory", "1G").attack(body)
