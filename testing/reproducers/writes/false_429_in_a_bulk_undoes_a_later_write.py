#!/usr/bin/env python3
"""A bulk item that has failed is given another index's 429, so a client that sends it again undoes a later write.

Promised: all later items of an id that gets a 429 get one too, so the client may "send just those items again, in their
order" (promise 145, docs/api.md). `create` gives a 409 when it meets a version (promise 12), and an acknowledged write
is never lost (promise 1).

What happens: a bulk writes the same ids to two indexes, and is too much for one epoch. In `listings`, all of its items
are decided: a patch of a missing listing fails, and the listing is then stored. But `texts` has had no room for that id,
so the patch is reported as a 429, between items that succeeded. The client sends it again, and the old patch overwrites
the price that was acknowledged. Likewise a `create` that had met a document is sent again after that was deleted.

Cause: `withdraw_later_refusals` (crates/gateway/src/write/no_room.rs) goes by the id alone, and not by the index too.

The control has other ids in `texts`.
"""
import random
from writes_and_tasks import *

TEXTS, PAIRS = 2000, 20
GRAMS = {"tokenizer": {"grams": {"type": "ngram", "min_gram": 3, "max_gram": 4}}, "analyzer": {"grams": {"tokenizer": "grams"}}}


def send_until_done(cluster, items):
    """Does as the manual says, and gives the number of rounds."""
    for rounds in range(1, 200):
        status, answer = cluster.ask("POST", "/_bulk?timeout=60s&atomic=true", [line for item in items for line in item])
        assert status in (200, 429), answer
        if status == 200:
            items = [item for item, it in zip(items, answer["items"]) if next(iter(it.values()))["status"] == 429]
        if not items:
            return rounds


def undone(cluster, name, prefix):
    listings, texts = f"{name}-listings", f"{name}-texts"
    stored, deleted = range(TEXTS - PAIRS, TEXTS), range(TEXTS - 2 * PAIRS, TEXTS - PAIRS)
    load(cluster, listings, [(n, {"price": 5}) for n in deleted])
    mapping = {"properties": {"text": {"type": "text", "analyzer": "grams"}, "seen": {"type": "long"}}}
    cluster.must("PUT", f"/{texts}", {"settings": {"analysis": GRAMS}, "mappings": mapping})
    to = lambda verb, index, id: {verb: {"_index": index, "_id": str(id)}}
    send_until_done(cluster, [[to("index", texts, f"{prefix}{n}"), {"text": random.randbytes(1000).hex()}] for n in range(TEXTS)])

    items = [[to("update", texts, f"{prefix}{n}"), {"doc": {"seen": 1}}] for n in range(TEXTS)]
    for n in stored:
        items += [[to("update", listings, n), {"doc": {"price": 1}}], [to("index", listings, n), {"price": 2}]]
    for n in deleted:
        items += [[to("create", listings, n), {"price": 1}], [to("delete", listings, n)]]
    assert send_until_done(cluster, items) > 1, "the bulk fitted into one epoch"
    price = lambda n: cluster.ask("GET", f"/{listings}/_doc/{n}")[1].get("_source", {}).get("price")
    return sum(price(n) != 2 for n in stored), sum(price(n) is not None for n in deleted)


def body(cluster):
    assert undone(cluster, "control", "text-") == (0, 0)
    overwritten, back = undone(cluster, "shop", "")
    if overwritten or back:
        return f"{overwritten} of {PAIRS} listings have an older price than their last, and {back} of {PAIRS} deleted ones are back"


Cluster(12100, "--memory", "2G").attack(body)
