#!/usr/bin/env python3
"""With the secrets that `epochal secrets` makes by default, a partner's key shares its idempotency keys with the shop's own.

What happens: an admin adds a write key for a partner, which is "an application of its own". Both number their requests. The partner
sells one item under the key `order-1`, and the shop sells another under its own `order-1`. The shop gets a 200 with the partner's
result, and its sale is never applied. Under `order-2`, the shop's write to an index that the partner cannot see gets a 422.

Promised: an acknowledged write is never lost (1). "One application cannot take or block another's keys" (148, API.md). The keys in
`secrets/keys/` belong to the application `default` (217), and each added key is its own (302). docs/security.md does except a
gateway "whose keys name no application", for the sake of restarts. But that is every gateway unless `--applications` was given.
Cause: `Keys::parse` (crates/http/src/access.rs) gives those keys `Application::UNKNOWN` unless another line of the file names an
application, and `Application::may_be` lets that stand for any other. Keys that are added through the API do not count.
Control: two added keys do the same, and all of their writes are applied. A refusal to add the partner's key passes too.
"""
from flags_and_keys import *


def trial(c, name, partner, shop):
    c.must("PUT", f"/stock/_doc/{name}?timeout=30s", {"left": 10})
    send = lambda key, number, *request: c.ask(*request, key=key, headers={"Idempotency-Key": f"{name}-{number}"})[0]
    sales = [send(key, 1, "POST", f"/stock/_update/{name}", {"script": "ctx._source.left -= 1"}) for key in (partner, shop)]
    left, wrong = c.must("GET", f"/stock/_source/{name}")["left"], []
    if left != 10 - sales.count(200):
        wrong.append(f"{sales.count(200)} sales were acknowledged, and the stock went from 10 to {left}")
    assert send(partner, 2, "POST", "/stock/_doc", {"left": 1}) == 201
    if (status := send(shop, 2, "POST", "/orders/_doc", {"total": 5})) != 201:
        wrong.append(f"the shop's first use of a key got a {status}")
    return "; ".join(wrong)


def body(c):
    status, answer = c.ask("PUT", "/_epochal/keys/partner?timeout=30s", {"right": "write", "indexes": ["stock"]})
    if status == 400 and "application" in str(answer):
        return None
    assert not trial(c, "control", answer["key"], c.add_key("shop", right="write")), "the control failed"
    return trial(c, "order", answer["key"], open(os.environ["EPOCHAL_KEY_FILE"].replace("admin.key", "write.key")).read().strip())


Keyed(18670, "--memory", "1G").attack(body)
