#!/usr/bin/env python3
"""A keyed request by a query whose first match is one very costly document gets a 429. Its retry works on that attempt's snapshot.

Promised (api.md): a 429 "speaks only of the attempt that gets it", and after one a copy "starts over with the matches of a new epoch".
Cause: `Gateway::write_for` tries a lone write twice. The first try is decided, fails for its cost, and is listed in the
receipt. The second gets no turn, and that 429 goes to the client. A receipt that lists a batch does not start over.
Control: the retry has a new key.
"""
from concurrent.futures import ThreadPoolExecutor, as_completed
from rig import *


def body(c):
    def send(key, timeout):
        request = {"query": {"term": {"kind": "old"}}, "script": {"source": f"ctx._source.mark = '{key}'"}}
        return c.ask("POST", f"/shop/_update_by_query?timeout={timeout}", request, headers={"Idempotency-Key": key}, timeout=200)

    def misses(name, keeps_key):
        # Another client's costly patches hold the one turn for second tries. A 503, or a 429 for its own work, comes from before the first try.
        for attempt in range(5):
            key = f"{name}{attempt}"
            with ThreadPoolExecutor(3) as pool:
                patch = lambda n: c.ask("POST", "/shop/_update/other?timeout=120s", {"doc": {"mark": f"{key}-{n}"}}, timeout=130)
                next(as_completed([pool.submit(patch, n) for n in range(3)]))
                status, answer = send(key, "3s")
            say(status, str(answer)[:160])
            if is_held_up := status == 504 or (status == 429 and "own work" not in str(answer)):
                break
        assert is_held_up, "it was not held up"
        # After a 504, a copy may go on with the same matches.
        is_refused = status == 429
        c.must("PUT", "/shop/_doc/between?timeout=60s", {"kind": "old"})
        status, answer = send(key if keeps_key else name, "180s")
        assert status == 200, answer
        marked = c.must("GET", "/shop/_source/between?timeout=60s").get("mark")
        say(f"the retry with {'the same' if keeps_key else 'a new'} key: total {answer['total']} of 2, and the new match has the mark {marked}")
        assert c.must("GET", "/shop/_source/large?timeout=60s").get("mark") == (key if keeps_key else name), "the old match was missed"
        assert answer["total"] == (2 if marked else 1), answer
        c.must("DELETE", "/shop/_doc/between?timeout=60s")
        return marked is None and (is_refused or not keeps_key)

    text, keyword = {"type": "text"}, {"type": "keyword"}
    c.must("PUT", "/shop?timeout=30s", {"mappings": {"properties": {"text": text, "kind": keyword, "mark": keyword}}})
    for name, kind in (("large", "old"), ("other", "new")):
        c.must("PUT", f"/shop/_doc/{name}?timeout=60s", {"kind": kind, "text": " ".join(f"w{n}" for n in range(20_000))})
    c.must("PUT", "/shop/_mapping?timeout=30s", {"properties": {"text": {**text, "fields": {f"f{n}": text for n in range(120)}}}})
    assert not misses("a", False), "the control failed"
    if misses("b", True):
        return "after a 429, the retry said 200 and missed a write that was acknowledged before it was sent"


Cluster(21800, "--memory", "3G").attack(body)
