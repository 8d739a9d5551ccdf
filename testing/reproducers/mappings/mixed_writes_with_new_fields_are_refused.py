#!/usr/bin/env python3
"""Sound writes get a 429 if a hundred clients each bring another field, by scripts and patches of two documents and by racing creates.

Promised (11, 204): many writers of one document are not refused while the node has little else to do.
Cause, by reading: those that leave a team (crates/gateway/src/write/teams.rs) take turns of their own, and defeat the later teams.
Control: scripts_with_new_fields_time_out.py and patches_with_new_fields_time_out.py.
"""
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from rig import *


def body(c):
    for id in range(2):
        c.must("PUT", f"/shop/_doc/{id}", {"n": 0, "price": 1})

    def write(n):
        update, source, assignment = f"_update/{n % 2}", {f"f{n}": 1}, f"ctx._source.f{n} = 1; "
        kinds = [(update, {"script": assignment + "ctx._source.n++"})] * 3
        kinds += [(update, {"doc": source}), ("_doc", source), (f"_create/c{n // 21}", source)]
        kinds += [(update, {"script": assignment + "if (ctx._source.n % 2 == 0) { ctx._source.price = 'free' }"})]
        path, request = kinds[n % 7]
        return c.ask("POST", f"/shop/{path}", request, via="abc"[n % 3] + "1", headers={"Idempotency-Key": str(n)})[0]

    with ThreadPoolExecutor(100) as pool:
        statuses = Counter(pool.map(write, range(630)))
    return max(statuses) >= 429 and f"the writes got {dict(statuses)}"


Cluster(26010).attack(body)
