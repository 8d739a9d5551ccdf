#!/usr/bin/env python3
"""On an idle cluster with API keys and `--memory 1G`, a compressed bulk gets a 429 at every try, though the same bulk is taken uncompressed.
One that is too large gets that 429 in place of its 413. So a shipper neither splits it nor gets past it, and a helper that gives up drops it.

Promised (docs/limits.md; 299): the limit is on a body "after decompression", and beyond it comes a 413, "which tells shippers to split it". A 429 is for one that would fit but for others.
Trigger: `Content-Encoding: gzip`, as with Python's `http_compress`, and documents that shrink little, here by thumbnails in base64. By reading, it takes a `--memory` under about 4.7G.
Cause: the compressed and the inflated bytes are both charged (`append` in `collect` and `catch_up`, http/src/body.rs:154, 229). All bodies may have twice what one may
(model/src/memory.rs:62-64), and one key three quarters of that. So the key's share ends, with a 429, before the limit on a body is reached.
Control: both bulks without compression, which get a 200 and a 413.
"""
import base64
import gzip

from flags_and_keys import *


def bulk(megabytes):
    items = (({"index": {"_id": str(n)}}, {"thumbnail": base64.b64encode(os.urandom(15_000)).decode()}) for n in range(50 * megabytes))
    return "".join(json.dumps(line) + "\n" for item in items for line in item).encode()


def body(c):
    def send(payload, headers):
        for _ in range(5):
            status, answer = c.ask("POST", "/shop/_bulk?timeout=1m&filter_path=errors", payload, headers=headers, key="write")
            if status != 429:
                break
            time.sleep(1)
        say(len(payload), "bytes", headers, status, str(answer)[-170:])
        return status

    c.must("PUT", "/shop", {"mappings": {"properties": {"thumbnail": {"type": "binary"}}}})
    bulks = [bulk(15), bulk(20)]
    assert [send(it, {}) for it in bulks] == [200, 413], "the control failed"
    statuses = [send(gzip.compress(it, 1), {"Content-Encoding": "gzip"}) for it in bulks]
    return statuses != [200, 413] and f"compressed, the bulks of 15 and 20 MB got {statuses} at their last tries"


Keyed(12680, "--memory", "1G").attack(body)
