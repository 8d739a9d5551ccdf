#!/usr/bin/env python3
"""A limited key spells out the keys inside an object that the mapping leaves out of `_source`, by the patterns of its own `_source`.

Promised (445; docs/security.md): a limited key "is not shown what a mapping leaves out of `_source`, by hits, gets, ...". The object here has
`"enabled": false`, so nothing in it is indexed or in the mapping. Its keys are data: the addresses of bidders.
Trigger: `_source_includes=deal.bids.bo*` gives `{"deal": {}}` if a hidden key fits, and `{}` if none does. A search tells the same.
Cause: the request's filter is applied first, to the whole document, and `hide_source` only afterwards (api/search/page.rs `complete`, and the gets).
The parent that the first kept for a hidden member stays behind, empty. In OpenSearch the member is gone before any request's filter runs.
Control: the whole document, its mapping and a `fields` show nothing of them, and a pattern that fits nothing gives `{}`.
"""
import string

from flags_and_keys import *

BIDDERS = {"bob@private", "eve@rival"}


def body(c):
    fields = {"seller": {"type": "keyword"}, "deal": {"properties": {"state": {"type": "keyword"}, "bids": {"type": "object", "enabled": False}}}}
    c.must("PUT", "/shop", {"mappings": {"_source": {"excludes": ["deal.bids"]}, "properties": fields}})
    c.must("PUT", "/shop/_doc/1", {"seller": "ann", "deal": {"state": "open", "bids": dict.fromkeys(BIDDERS, 4711)}})
    c.add_key("ann", filter={"term": {"seller": "ann"}})
    by_get = lambda pattern: c.must("GET", f"/shop/_doc/1?_source_includes=deal.bids.{pattern}", key="ann").get("_source")
    by_search = lambda pattern: c.must("POST", "/shop/_search", {"_source": [f"deal.bids.{pattern}"]}, key="ann")["hits"]["hits"][0].get("_source")
    plain = [c.must("GET", "/shop/_doc/1", key="ann"), c.must("GET", "/shop/_mapping", key="ann"), c.must("POST", "/shop/_search", {"fields": ["*"]}, key="ann")]
    assert "@" not in str(plain) and not by_get("zz*") and not by_search("zz*"), "the control failed"

    def spell(fits, start=""):
        longer = [start + letter for letter in string.ascii_lowercase + "@" if len(start) < 16 and fits(f"{start}{letter}*")]
        return {word for it in longer for word in spell(fits, it)} or {start} - {""}

    learnt = {name: found for name, fits in (("gets", by_get), ("searches", by_search)) if (found := spell(fits))}
    return learnt and f"the key has spelt out {learnt}"


Keyed(22100, "--memory", "1G").attack(body)
