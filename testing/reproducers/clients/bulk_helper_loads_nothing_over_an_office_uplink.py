#!/usr/bin/env python3
"""Over an uplink of 20 Mbit/s, JavaScript's `helpers.bulk` with its defaults stores none of 25,000 documents on an idle cluster: every try of every bulk gets a 503.
OpenSearch 3.9 takes the same load over the same link in 11 s.

Promised (117): OpenSearch's client for JavaScript works unchanged. The documents say that the `timeout` covers the upload, but not that default clients need 35 Mbit/s.
Trigger: the helper's five bulks of 5 MB share the link, so each takes 10 s to arrive. Any one bulk of 5 MB, which is also Go's default, needs 7 Mbit/s.
Cause: the default `timeout` of 5 s, with one more for each 4 MB, runs during the upload however steadily that goes (http/src/body.rs:114-127, api/src/request.rs:21-23).
So a retry fares no better, and a shipper that retries for ever never gets past that bulk.
Control: the same bulks over the same link, with `?timeout=1m`, which the client does not send by itself.
"""
from concurrent.futures import ThreadPoolExecutor

from rig import *

BULKS, ITEMS, TRIES = 5, 5000, 4
BYTES_A_SECOND = 20e6 / 8 / BULKS


def body(c):
    def trickle(payload):
        began = time.time()
        for at in range(0, len(payload), 16384):
            time.sleep(max(0, began + at / BYTES_A_SECOND - time.time()))
            yield payload[at : at + 16384]

    def send(path, number):
        lines = (line for n in range(ITEMS) for line in ({"index": {"_id": f"{number}-{n}"}}, {"t": "oak table " * 95}))
        payload = "".join(json.dumps(line) + "\n" for line in lines).encode()
        for _ in range(TRIES):
            status, answer = c.ask("POST", path, trickle(payload), headers={"Content-Length": str(len(payload))})
            if status not in (0, 502, 503, 504):
                break
        return status, str(answer)[:150]

    def load(index, options):
        c.must("PUT", f"/{index}", {"mappings": {"properties": {"t": {"type": "text", "index": False}}}})
        with ThreadPoolExecutor(BULKS) as pool:
            answers = list(pool.map(send, [f"/{index}/_bulk{options}"] * BULKS, range(BULKS)))
        return c.must("GET", f"/{index}/_count")["count"], answers

    assert load("control", "?timeout=1m")[0] == BULKS * ITEMS, "the control failed"
    stored, answers = load("shop", "")
    return stored < BULKS * ITEMS and f"{stored} of {BULKS * ITEMS} documents are stored: {answers[0]}"


Cluster(12630).attack(body)
