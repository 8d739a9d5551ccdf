#!/usr/bin/env python3
"""A mapping's `"_source": {"excludes": ["Tax No."]}` no longer leaves out the key `Tax No.`. Every reader gets it, a limited key too.

Promised (docs/security.md): a limited key "is not shown what a mapping leaves out of `_source`". Release 0.10 left it out, so an upgrade uncovers it.
Trigger: an exclude is spelt as the documents spell their key, with a dot at its end, as the headers of spreadsheets often are.
Cause: `Paths::inside` (source/projection/mod.rs) now judges the excludes by `field_name(key)` alone, which drops the dots at a key's end. The
patterns keep theirs, and so never match.
Control: the exclude `Cost`, without a dot, holds in the same document.
"""
from flags_and_keys import *

LISTING = {"title": "oak table", "Cost": 4711, "Tax No.": "secret-1", "Suppl.": {"name": "secret-2"}}


def body(c):
    c.must("PUT", "/shop", {"mappings": {"_source": {"excludes": ["Cost", "Tax No.", "Suppl."]}}})
    c.must("PUT", "/shop/_doc/1", LISTING)
    c.add_key("partner", indexes=["shop"])
    shown = {path: json.dumps(c.must("GET", f"/shop/{path}", key="partner")) for path in ("_source/1", "_search?filter_path=hits.hits._source")}
    assert all("oak table" in text and "4711" not in text for text in shown.values()), "the control failed"
    leaks = {path: text for path, text in shown.items() if "secret" in text}
    return leaks and f"the key was shown {leaks}"


Keyed(14000, "--memory", "1G").attack(body)
