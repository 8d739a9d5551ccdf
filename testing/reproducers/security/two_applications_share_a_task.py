#!/usr/bin/env python3
"""The shop's write by a query is taken for a partner's, if both come in one epoch with the same `Idempotency-Key` and body.

What happens: with the default secrets, the shop and an added key each take one off the stock, under the key `order-1`. Both get a
200 that says that they have updated every match, but the stock falls only by one.

Promised: an acknowledged write is never lost (1), and no application can take another's idempotency key or learn its result (148).
Cause: `State::job_of` (crates/coordinator/src/state/jobs.rs) still compares applications by `may_be`, and not by `may_be_one`.
Control: two added keys do the same. One of them may get a 409, but whatever they are told to have updated is applied.
"""
import contextlib, threading
from concurrent.futures import ThreadPoolExecutor
from flags_and_keys import *


def first_loss(c, name, keys):
    def sell(key, number, barrier):
        link = http.client.HTTPSConnection(c.nodes()["a1"]["url"].split("//")[1], timeout=60, context=c.tls)
        link.connect()
        barrier.wait()
        headers = {"Content-Type": "application/json", "Authorization": f"Bearer {key}", "Idempotency-Key": f"{name}-{number}"}
        link.request("POST", "/stock/_update_by_query?scroll_size=2&timeout=20s", b'{"script":"ctx._source.left -= 1"}', headers)
        reply = link.getresponse()
        return reply.status, json.loads(reply.read())

    for number in range(25):
        load(c, "stock", [(n, {"left": 10}) for n in range(6)])
        barrier = threading.Barrier(2)
        with ThreadPoolExecutor() as pool:
            answers = list(pool.map(lambda key: sell(key, number, barrier), keys))
        told = [(status, answer.get("updated")) for status, answer in answers]
        sold = sum(10 - hit["_source"]["left"] for hit in c.must("GET", "/stock/_search")["hits"]["hits"])
        if any(updated is None for _, updated in told) or sum(updated for _, updated in told) != sold:
            return f"the statuses and counts were {told}, and {sold} updates were applied"


def write_others(c):
    with contextlib.suppress(OSError, http.client.HTTPException):
        while True:
            c.ask("POST", "/orders/_doc", {"total": 5})


def body(c):
    # An idle cluster gives each request an epoch of its own.
    for _ in range(4):
        threading.Thread(target=write_others, args=[c], daemon=True).start()
    partner, other = (c.add_key(name, right="write") for name in ("partner", "other"))
    shop = open(os.environ["EPOCHAL_KEY_FILE"].replace("admin.key", "write.key")).read().strip()
    assert not (loss := first_loss(c, "control", [partner, other])), loss
    return first_loss(c, "order", [partner, shop])


Keyed(18840, "--memory", "1G").attack(body)
