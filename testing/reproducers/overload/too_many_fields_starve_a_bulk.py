#!/usr/bin/env python3
"""While a mapping grows by other fields, a large bulk with one document of too many fields does not get through.

Promised: the items of a bulk fail alone.
Cause: gateway/src/write/targets.rs, `with_grounds`, now gives grounds for a limit too, and `bears_out` turns the batch away for any growth
of the index, though only a new disabled or flat object could lift that refusal.
Control: the same bulks with an object of one key.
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
            if status not in (200, 201):
                say(name, status, str(answer)[:260])
            seen[name].append((status, time.time() - began))
            time.sleep(max(0, began + pause - time.time()))

    lines = [{"index": {}}, {"title": "an oak table with four legs " * 8, "price": 5}] * DOCS
    lines += [{"index": {}}, {"specs": {f"k{n}": n for n in range(1100 if is_bad else 1)}}]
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
    return failed and f"with one document of too many fields in each bulk, these failed: {failed}"


Cluster(26000, "--memory", "2G").attack(body)
