#!/usr/bin/env python3
"""A limited key's updates still tell it the unmapped keys of an object that the mapping leaves out of `_source`.

Promised (docs/security.md): "A patch that touches such a field is never a `noop`, and in such an index an update's error quotes no value or unmapped key."
Cause: `show_all_patched_by` (crates/source/src/projection/mod.rs) takes `{}` as shown while an include with a leading `*` is pending.
`without_contents` (crates/source/src/document.rs) keeps the name of a field that only the failed rehearsal had mapped, and passes other errors whole.
Control: the key sees the name neither in the document nor in the mapping, and a wrong guess is `updated`.
"""
from flags_and_keys import Keyed
from rig import *


def body(c):
    c.add_key("feed", {"indexes": ["shop*"], "right": "write"})
    patch = lambda index, doc: c.ask("POST", f"/{index}/_update/1", {"doc": doc}, key="feed")[1]
    shown = lambda index: str([c.must("GET", f"/{index}/{path}", key="feed") for path in ("_doc/1", "_mapping")])
    c.must("PUT", "/shop", {"mappings": {"_source": {"includes": ["title", "*_public"]}, "dynamic": False}})
    c.must("PUT", "/shop/_doc/1", {"title": "oak", "deals": {"acme": {"price": 1}}})
    assert "acme" not in shown("shop") and patch("shop", {"deals": {"bolt": {}}})["result"] == "updated", "the control failed"
    leaks = ["a right guess is a noop"] * (patch("shop", {"deals": {"acme": {}}})["result"] == "noop")
    for n, deals in enumerate([{"acme": [1, "free"]}, {"acme": [{"price": 1}, "free"]}, {"acme..inc": 1}]):
        c.must("PUT", f"/shop{n}", {"mappings": {"_source": {"excludes": ["deals"]}, "dynamic": False}})
        c.must("PUT", f"/shop{n}/_doc/1", {"stock": 2, "deals": deals})
        c.must("PUT", f"/shop{n}/_mapping", {"dynamic": True})
        if "acme" in str(answer := patch(f"shop{n}", {"stock": 1})) and "acme" not in shown(f"shop{n}"):
            leaks.append(answer["error"]["reason"])
    return "\n".join(leaks)


Keyed(12400, "--memory", "1G").attack(body)
