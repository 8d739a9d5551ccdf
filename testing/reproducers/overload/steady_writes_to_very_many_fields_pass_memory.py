#!/usr/bin/env python3
"""Small bulks that go on writing to all 128,000 fields of 256 indexes take a node of 768M past its `--memory`.

Promised (docs/sizing.md): a node keeps within `--memory`.
Cause: each field takes some 350 bytes in every segment of every group, and 1 KB in every memtable, of which an epoch's first
10,000 are not paid for. The limit on all fields is the same whatever the nodes' memory.
Control: the first of those bulks.
"""
from bystanders import *


def attack(c):
    def peak_after(bulks):
        for number in bulks:
            names = (f"wide-{(n + 37 * number) % 256}" for n in range(256))
            c.ask("POST", "/_bulk?timeout=30s", [it for name in names for it in ({"index": {"_index": name}}, {"title": "w0"})])
            time.sleep(2)
        say(f"the largest node has taken {c.peak_mb} MB")
        return c.peak_mb

    title = {"type": "text", "fields": {f"f{n}": {"type": "text"} for n in range(500)}}
    c.must("PUT", "/_index_template/wide", {"index_patterns": ["wide-*"], "template": {"mappings": {"properties": {"title": title}}}})
    assert peak_after([0]) < 768, "the control failed"
    return peak_after(range(1, 10)) > 768 and f"a node with --memory of 768 MB took {c.peak_mb} MB"


Guarded(19460, memory="768M").attack(attack)
