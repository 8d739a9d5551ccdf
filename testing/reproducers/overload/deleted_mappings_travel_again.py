#!/usr/bin/env python3
"""Deleting indexes has their mappings sent to every gateway again, by two or three members at once.

Promised (contract, Failures): no request stops other clients' writes.
Cause: `is_untouched` in `catalog/abridged.rs` takes a deletion for a change to the mapping. With 12 MB of mappings and six gateways on
a link of 55 MB/s, the check of promises saw others' reads and writes fail after 2 s.
Bytes are counted and not time, so this needs a network namespace of its own. Control: deleting as many indexes that have no fields.
"""
from rig import *

INDEXES, FIELDS, NAME = 16, 900, 250


def bytes_on_loopback():
    return next(int(line.split()[1]) for line in open("/proc/net/dev") if line.strip().startswith("lo:"))


def body(c):
    def catch_up():
        for name in [*c.nodes()] * 5:
            assert until(lambda: c.ask("POST", "/shop/_count?timeout=30s", via=name)[0] == 200, 60)

    def cost_of_deleting(prefix, fields):
        names = [f"{prefix}-{number}" for number in range(INDEXES)]
        for name in names:
            c.must("PUT", f"/{name}?timeout=30s", {"mappings": {"properties": {f"{n:x>{NAME}}": {"type": "long"} for n in range(fields)}}})
        catch_up()
        time.sleep(2)   # For the member that no read has waited for.
        before = bytes_on_loopback()
        c.must("POST", "/_aliases?timeout=30s", {"actions": [{"remove_index": {"index": name}} for name in names]})
        catch_up()
        return bytes_on_loopback() - before

    c.must("PUT", "/shop?timeout=30s")
    control, wide = cost_of_deleting("blank", 0), cost_of_deleting("wide", FIELDS)
    say(f"deleting costs {control >> 10} KB without fields, and {wide >> 10} KB with {INDEXES * FIELDS * NAME >> 10} KB of them")
    if wide > control + INDEXES * FIELDS * NAME:
        return f"the mappings of deleted indexes were sent again: {wide >> 10} KB"


Cluster(25500).attack(body)
