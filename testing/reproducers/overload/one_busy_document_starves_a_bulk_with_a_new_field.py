#!/usr/bin/env python3
"""A large bulk that adds a field never gets further while one of its documents is being edited. Every item gets a 429, at every retry.

Promised (216; docs/overload.md): "Items that got a 429 had no effect. Send them again, in their order. Every such request gets further."
Cause: the leader holds the edits back for half a second (`LONGEST_WAIT_OF_SMALL`), and each try takes longer. After three defeats the request
concedes (`has_conceded` in crates/gateway/src/write/growth.rs), and `rehearse` lets no item with an id bring the field, though nobody touches the others.
Control (CONTROL=1): the edits go to a document that is not in the bulk.
"""
from hand_started import *

COUNT, LENGTH = int(os.environ.get("COUNT", 50000)), int(os.environ.get("LENGTH", 8))


def body(c):
    dice, is_over = random.Random(1), False
    listing = lambda n: [{"index": {"_id": str(n)}}, {"text": " ".join(dice.choices(WORDS, k=LENGTH)), "price": 0}]
    for first in range(0, COUNT + 1, 2000):
        c.must("POST", "/shop/_bulk?timeout=30s", [line for n in range(first, first + 2000) for line in listing(n)])

    def edit():
        while not is_over:
            c.ask("POST", f"/shop/_update/{COUNT if os.environ.get('CONTROL') else 0}", {"doc": {"price": dice.randrange(10**6)}}, via="b1")
            time.sleep(0.1)

    threading.Thread(target=edit, daemon=True).start()
    left, change = range(COUNT), {"script": "ctx._source.words = ctx._source.text.splitOnToken(' ').length"}
    for _ in range(5):
        status, answer = c.ask("POST", "/shop/_bulk?timeout=60s", [line for n in left for line in ({"update": {"_id": str(n)}}, change)])
        assert status == 200, answer
        items = [item["update"] for item in answer["items"]]
        say(dict(collections.Counter((item["status"], item.get("error", {}).get("reason", "").split("]: ", 1)[-1]) for item in items)), "in", answer["took"], "ms")
        if not (left := [item["_id"] for item in items if item["status"] == 429]):
            break
    is_over = True
    if len(left) == COUNT:
        return f"one document is being edited, and five requests have applied none of {COUNT} items"


HandStarted({name: ALL_ROLES for name in ("a1", "b1", "c1")}, "4G").attack(body)
