#!/usr/bin/env python3
"""A script that capitalises a title's first letter, or cuts a title at a word, gets a 400 if its `substring` meets an emoji.

Promised (214): the first works in bb576157, and docs/scripts.md lists the methods of both.
Cause: `Heap::of_units` in crates/script/src/halves.rs lacks several of the methods of a string.
Control: a title without an emoji.
"""
from rig import *

CAPITALISE = "t.substring(0, 1).toUpperCase() + t.substring(1).toLowerCase()"
CUT = "t.substring(0, t.substring(0, 5).trim().lastIndexOf(' '))"


def body(c):
    def stored(title, expression):
        c.must("PUT", "/shop/_doc/1?timeout=60s", {"title": title})
        script = f"String t = ctx._source.title; ctx._source.title = {expression}"
        status, _ = c.ask("POST", "/shop/_update/1?timeout=60s", {"script": script})
        return c.must("GET", "/shop/_source/1?timeout=60s")["title"] if status == 200 else status

    assert [stored("oak BOX", CAPITALISE), stored("oak box", CUT)] == ["Oak box", "oak"], "the control failed"
    if (titles := [stored("🎁 BOX", CAPITALISE), stored("oak 🎁", CUT)]) != ["🎁 box", "oak"]:
        return f"titles with an emoji gave {titles}"


Cluster(13080, "--memory", "1G").attack(body)
