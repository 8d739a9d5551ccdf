#!/usr/bin/env python3
"""While a mapping grows by other fields, a large bulk with one bad document does not get through.

Promised: the items of a bulk fail alone.
Cause: coordinator/src/catalog/names.rs, `bears_out`, turns a batch away for any growth of the index, whether or not the refusal
rests on it, and gateway/src/write/batch.rs, `aim_again`, keeps the same requests together.
Control: the same bulks without the bad document.
"""
import collections, itertools, threading
from rig import *

DOCS, RATE, GROWERS = (int(os.environ.get(k, v)) for k, v in (("DOCS", 20000), ("RATE", 10), ("GROWERS", 2)))


def phase(c, index, is_bad):
    c.must("PUT", f"/{index}?timeout=30s", {"mappings": {"properties": {"title": {"type": "text"}, "price": {"type": "long"}}}})
    end, seen = time.time() + 10, collections.defaultdict(list)

    def loop(name, request, pause=0, via="a1"):
        for n in itertools.takewhile(lambda _: time.time() < end, range(900 // GROWERS)):
            sent, began = request(n), time.time()
            status, answer = c.ask(*sent, via=via)
            seen[name].append((status, time.time() - began))
            time.sleep(max(0, began + pause - time.time()))

    lines = [{"index": {}}, {"title": "an oak table with four legs " * 8, "price": 5}] * DOCS
    lines += [{"index": {}}, {"price": "on request" if is_bad else 5, "note": "call us"}]
    bulk = "".join(json.dumps(line) + "\n" for line in lines)
    jobs = [("new fields", lambda n, g=g: ("POST", f"/{index}/_doc", {f"attribute{g}_{n}": n}), GROWERS / RATE, "b1") for g in range(GROWERS)]
    jobs += [("bulk", lambda n: ("POST", f"/{index}/_bulk", bulk), 0.05)]
    jobs += [("bystander", lambda n: ("PUT", f"/canary/_doc/{n}", {"n": n}), 0.01)] * 4
    threads = [threading.Thread(target=loop, args=job) for job in jobs]
    [thread.start() for thread in threads], [thread.join() for thread in threads]
    for name, answers in sorted(seen.items()):
        say(index, name, dict(collections.Counter(status for status, _ in answers)), f"at worst {max(took for _, took in answers):.2f} s")
    return {name: count for name, answers in seen.items() if (count := sum(status not in (200, 201) for status, _ in answers))}


def body(c):
    assert until(c.takes_writes, 30)
    assert not phase(c, "control", False), "the control failed"
    failed = phase(c, "shop", True)
    return failed and f"with one bad document in each bulk, these failed: {failed}"


Cluster(22000, "--memory", "2G").attack(body)
