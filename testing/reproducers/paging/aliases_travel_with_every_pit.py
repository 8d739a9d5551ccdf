#!/usr/bin/env python3
"""With thousands of aliases, each point in time that a reader opens or closes costs megabytes between the nodes.

Promised (contract, Failures): no request stops other clients' writes.
Cause: a pin makes a new version of the catalog, and `Abridger::abridge` left out the mappings that a gateway had, but never
the aliases. Removed ones counted too, while a pin from their time is open. On a link of 55 MB/s the check of promises saw
others' writes time out, for over a minute after the aliases had been deleted.
Bytes are counted and not time, so this needs a network namespace of its own. Control: the same pits before there are aliases.
"""
from rig import *

ALIASES, NAME, PITS = 9000, 240, 20


def bytes_on_loopback():
    return next(int(line.split()[1]) for line in open("/proc/net/dev") if line.strip().startswith("lo:"))


def body(c):
    def patiently(*request, **options):
        assert until(lambda: c.ask(*request, **options)[0] == 200, 60), request[:2]

    def cost_of_a_pit():
        before = bytes_on_loopback()
        for _ in range(PITS):
            patiently("POST", "/shop/_search/point_in_time?keep_alive=5m&timeout=30s")
            for name in c.nodes():
                patiently("POST", "/shop/_count?timeout=30s", via=name)
        return (bytes_on_loopback() - before) // PITS

    for index in ("shop", "named"):
        c.must("PUT", f"/{index}?timeout=30s")
    say(f"without aliases, a pit costs {(control := cost_of_a_pit())} bytes")
    for first in range(0, ALIASES, 1000):
        names = [f"{'a' * NAME}-{number}" for number in range(first, first + 1000)]
        c.must("POST", "/_aliases?timeout=60s", {"actions": [{"add": {"index": "named", "aliases": names}}]})
    cost_of_a_pit()   # Every gateway has them after this.
    say(f"with {ALIASES} aliases, {(present := cost_of_a_pit())}")
    c.must("DELETE", "/named?timeout=30s")
    cost_of_a_pit()
    say(f"once their index is deleted, {(deleted := cost_of_a_pit())}")
    if max(present, deleted) > control + ALIASES * NAME:
        return f"a pit has all the aliases sent again: {max(present, deleted) >> 10} KB for each, against {control >> 10} KB without them"


Cluster(25300, "--nodes", "3").attack(body)
