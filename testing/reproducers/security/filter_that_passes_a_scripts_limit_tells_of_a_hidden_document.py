#!/usr/bin/env python3
"""If the script of a key's filter passes a limit on its work for a hidden document, the status tells the key what that document has.

Promised (docs/security.md): "A document for which the script of a `filter` fails is hidden."
Trigger: the script loops over a list, which is very long in another seller's document. The key's query matches that document, or does not.
Cause, by its effect: a script that passes a limit ends the search, even if it is `harmless` (model/src/script.rs).
Control: a filter that fails for that document by an exception tells nothing.
"""
from flags_and_keys import *

NO_TAG_TWICE = "int n = 0; for (def a : doc['tags']) { for (def b : doc['tags']) { if (a.equalsIgnoreCase(b)) { n++ } } } return n == doc['tags'].size() && "


def body(c):
    c.must("PUT", "/shop", {"mappings": {"properties": {"seller": {"type": "integer"}, "cost": {"type": "integer"}, "tags": {"type": "keyword"}}}})
    c.must("PUT", "/shop/_doc/1", {"seller": 1, "cost": 1, "tags": ["oak"]})
    c.must("PUT", "/shop/_doc/2", {"cost": 4711, "tags": [f"t{n}" for n in range(2000)]})

    def statuses(script):
        key = c.add_key("ann", filter={"script": {"script": script}})
        assert c.ask("GET", "/shop/_doc/1", key=key)[0] == 200
        return [c.ask("POST", "/shop/_count", {"query": {"range": {"cost": {"gte": least}}}}, key=key)[0] for least in (4711, 4712)]

    plain, costly = statuses("doc['seller'].value == 1"), statuses(NO_TAG_TWICE + "doc['seller'].value == 1")
    assert plain == [200, 200], "the control failed"
    return costly != plain and f"counts from a cost of 4711 and of 4712 get {costly}"


Keyed(13340, "--memory", "1G").attack(body)
