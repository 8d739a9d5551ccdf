#!/usr/bin/env python3
"""Bulks of 300 KB get a 429 from an idle cluster, if they bring a field in a document that others keep editing.

Promised (11): partial updates of one document never race.
Cause: a batch with new fields is turned away for a second if its document is contested (crates/gateway/src/write/growth.rs).
Each try stages all of it anew, and is charged to the partitions' throttles, so other clients' writes wait and are refused too.
Control: the same bulks, while the others edit another document.
"""
import collections, itertools, threading
from rig import *

DOCS, PAD = (int(os.environ.get(k, v)) for k, v in (("DOCS", 30), ("PAD", 10_000)))


def phase(c, index, busy):
    mapping = {"photo": {"type": "binary"}, "views": {"type": "long"}}
    c.must("PUT", f"/{index}?timeout=30s", {"mappings": {"properties": mapping}})
    end, seen = time.time() + 10, collections.defaultdict(list)

    def loop(name, request, pause, via):
        for n in itertools.takewhile(lambda _: time.time() < end, itertools.count()):
            sent, began = request(n), time.time()
            status, answer = c.ask(*sent, via=via)
            if status not in (200, 201):
                say(name, status, str(answer)[:160])
            seen[name].append((status, time.time() - began))
            time.sleep(max(0, began + pause - time.time()))

    photos = [line for n in range(DOCS) for line in ({"index": {"_id": f"p{n}"}}, {"photo": "A" * PAD})]
    patch = lambda n: [{"update": {"_id": "popular"}}, {"doc": {f"badge{n}": True}, "doc_as_upsert": True}]
    jobs = [("views", lambda n: ("POST", f"/{index}/_update/{busy}", {"doc": {"views": n}, "doc_as_upsert": True}), 0, via) for via in ("a1", "b1", "c1")] * 2
    jobs += [("bulk with a new field", lambda n, w=w: ("POST", f"/{index}/_bulk", patch(f"{w}_{n}") + photos), 1, "a1") for w in range(4)]
    jobs += [("another client's bulk", lambda n: ("POST", f"/{index}/_bulk", photos), 1, "c1")]
    threads = [threading.Thread(target=loop, args=job) for job in jobs]
    [thread.start() for thread in threads], [thread.join() for thread in threads]
    for name, answers in sorted(seen.items()):
        say(index, name, dict(collections.Counter(status for status, _ in answers)), f"at worst {max(took for _, took in answers):.2f} s")
    return {name: count for name, answers in seen.items() if (count := sum(status not in (200, 201) for status, _ in answers))}


def body(c):
    assert until(c.takes_writes, 30)
    assert not phase(c, "control", "other"), "the control failed"
    failed = phase(c, "shop", "popular")
    return failed and f"with a new field in a busy document, these failed: {failed}"


Cluster(26010, "--memory", "1G").attack(body)
