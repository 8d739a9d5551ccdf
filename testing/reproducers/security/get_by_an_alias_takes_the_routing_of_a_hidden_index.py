#!/usr/bin/env python3
"""A limited key's get through an alias says that an acknowledged document does not exist, since it takes the routing that the alias has for a hidden index.

Promised (docs/security.md): for the key no other index exists; (15) a get that repeats a document's routing finds it.
Trigger: one alias stands for two indexes, with another routing for each, or with one for only the hidden index. The key covers just one of them.
Cause: `only_visible_index_of` (gateway/read/sight.rs) lets the key use the alias as that of one index. But `Reader::routing` (gateway/read/by_name.rs)
takes the first entry of that name in the whole catalog, without comparing its index. `_mget` and lookups go the same way.
Control: a search through the alias finds the document, and so does the same get once the hidden index has left the alias.
"""
from flags_and_keys import *


def body(c):
    for country in "de", "fr":
        c.must("PUT", f"/listings-{country}")
    c.must("POST", "/_aliases", {"actions": [{"add": {"index": "listings-de", "alias": "listings", "routing": "de"}},
                                             {"add": {"index": "listings-fr", "alias": "listings", "routing": "fr", "is_write_index": True}}]})
    c.add_key("fr", right="write", indexes=["listings-fr"])
    c.must("PUT", "/listings/_doc/1", {"title": "table"}, key="fr")
    gets = lambda: [c.ask("GET", f"/listings/_doc/1{routing}", key="fr")[0] for routing in ("", "?routing=fr")]
    assert c.must("GET", "/listings/_count", key="fr")["count"] == 1, "the control failed"
    beside = gets()
    c.must("DELETE", "/listings-de/_alias/listings")
    assert gets() == [200, 200], "the control failed"
    return beside != [200, 200] and f"the key's gets of what it has just written, without and with its routing, have the statuses {beside}"


Keyed(22100, "--memory", "1G").attack(body)
