#!/usr/bin/env python3
"""While another client edits a bulk's first document, a later item chooses the type of a new field. The first item's 2.5 is then stored with a 200
and indexed as 2, so a search for more than 2.2 misses it. With VALUE=XL that sound item gets a 400.

Promised (145; docs/api.md): "A field gets its type from the first document that is stored with it". A sound item never gets a 400.
Cause: `rehearse` in crates/gateway/src/write/rehearsal.rs passes over the items of a conceded document, lets the next item bring the field, and still applies them.
Control (CONTROL=1): the edits go to a document that is not in the bulk.
"""
from hand_started import *

COUNT, VALUE = int(os.environ.get("COUNT", 70000)), os.environ.get("VALUE", 2.5)


def body(c):
    dice = random.Random(1)
    listing = lambda n: [{"index": {"_id": str(n)}}, {"text": " ".join(dice.choices(WORDS, k=8)), "price": 0}]
    for first in range(0, COUNT + 1, 2000):
        c.must("POST", "/shop/_bulk?timeout=30s", [line for n in range(first, first + 2000) for line in listing(n)])

    def edit():
        while True:
            c.ask("POST", f"/shop/_update/{COUNT if os.environ.get('CONTROL') else 0}", {"doc": {"price": dice.randrange(10**6)}}, via="b1")
            time.sleep(0.1)

    threading.Thread(target=edit, daemon=True).start()
    change = lambda n: {"script": {"source": "ctx._source.size = params.size", "params": {"size": 2 if n else VALUE}}}
    status, answer = c.ask("POST", "/shop/_bulk?timeout=60s", [line for n in range(COUNT) for line in ({"update": {"_id": str(n)}}, change(n))])
    assert status == 200, answer
    first = answer["items"][0]["update"]
    kind = c.must("GET", "/shop/_mapping")["shop"]["mappings"]["properties"].get("size", {}).get("type")
    found = c.must("POST", "/shop/_count", {"query": {"range": {"size": {"gt": 2.2}}}})["count"]
    say(outcome := f"the first item, with {VALUE}, got a {first['status']}; the field is a {kind}, and {found} have more than 2.2")
    return first["status"] != 429 and found != 1 and outcome


HandStarted({name: ALL_ROLES for name in ("a1", "b1", "c1")}, "4G").attack(body)
