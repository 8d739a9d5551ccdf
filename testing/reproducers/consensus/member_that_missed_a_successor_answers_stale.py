#!/usr/bin/env python3
"""A member that is cut off just as another's successor registers gives old answers as fresh, together with the replaced machine.

Promised (27): a read that begins after an acknowledgement sees that write.
What happens: c1 is cut off, and a new c1 takes its DNS name. That recovers from a1 and b1, but b1 gets no more of the log, and then joins the old c1.
Cause: a member learnt of a successor only through the log. It needs root and `nft`.
The successor counts as out until it votes, which its log calls `Following`. If b1 leaves while it is still `Returning`, nothing is served.
"""
from cuttable_nodes import *


def body(c):
    c.must("POST", "/shop/_doc", {"title": "oak"})
    c.use_every_connection()
    c.addresses["new"] = "127.0.1.9"
    c.cut(["c1"], ["a1", "b1", "new"])
    time.sleep(5)
    # No epoch is sealed while the successor recovers, since a1 has no peer.
    c.cut(["c1", "a1"], ["b1"], (["c1"], ["a1", "new"]))
    time.sleep(1)
    c.start("new")
    assert until(lambda: "Following" in c.log("new"), 20, 0.01)
    c.cut(["c1", "b1"], ["a1", "new"])
    time.sleep(5)
    c.records[HOST] = "127.0.1.9"
    if not until(lambda: c.takes_writes("a1"), 70):
        return "a1 and the successor take no write, and so it cannot be told whether the old c1 would miss one"
    written = c.must("POST", "/shop/_doc", {"title": "oak"})
    status, read = c.ask("GET", "/shop/_count?timeout=3s", via="c1")
    if status == 200 and read["epoch"] < written["_epoch"]:
        return f"after epoch {written['_epoch']} was acknowledged, the old c1 answered {read}"


Cuttable(["a1", "b1", "c1"]).attack(body)
