#!/usr/bin/env python3
"""A bulk of 13 KB, with one word for each of 256 new indexes, takes a node past its `--memory` if their template has 500 multi-fields.

Promised (contract, Failures; docs/sizing.md): no request takes a node down, and a node keeps within `--memory`.
Cause: each field took 2 KB or more for its column in every group's new memtable, and nobody paid for that.
`amplify --seed 52091 --first 28 --cases 1` found it.
Control: the same bulk to indexes without the template.
"""
from bystanders import *


def attack(c):
    def peak_after(stem):
        status, _ = c.ask("POST", "/_bulk?timeout=60s", [it for n in range(256) for it in ({"index": {"_index": f"{stem}-{n}"}}, {"title": "w0"})])
        time.sleep(2)
        say(f"{stem}: {status}, and the largest node took {c.peak_mb} MB")
        return c.peak_mb

    title = {"type": "text", "fields": {f"f{n}": {"type": "text"} for n in range(500)}}
    c.must("PUT", "/_index_template/wide", {"index_patterns": ["wide-*"], "template": {"mappings": {"properties": {"title": title}}}})
    assert peak_after("plain") < 768, "the control failed"
    return peak_after("wide") > 768 and f"a node with --memory of 768 MB took {c.peak_mb} MB"


Guarded(19420, memory="768M").attack(attack)
