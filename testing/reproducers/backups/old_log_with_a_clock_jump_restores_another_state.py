#!/usr/bin/env python3
"""A log that b6cd905b wrote while its gateway's clock jumped gives another state for a `time`, with a 200. Set PREVIOUS to b6cd905b.
Needs `cc`.

Promised (docs/snapshots.md): a `time` gives the state of that time, or a refusal that says why.
Cause: that release recorded no step of its clock, and a restore took its segments' times on trust.
Control: the times before and after each jump, beyond its reach, are restored.
"""
from jumping import *
from mixed_builds import NEW, previous, restart

LEAD = 20


def edit(c, count):
    moments = []
    for _ in range(count):
        price = c.must("PUT", "/shop/_doc/1", {"price": 0})["_version"] + 1
        c.must("PUT", "/shop/_doc/1", {"price": price})
        time.sleep(3.5)
        moments.append((time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime()), price))
        time.sleep(1.5)
    return moments


def attack(c):
    c.must("PUT", "/shop/_doc/1", {"price": 1})
    c.must("PUT", "/_snapshot/vault", {"type": "fs", "settings": {"location": "vault", "continuous": True}}, via="c1")
    assert until(c.covered, 30)
    # Nothing shows when the clock jumped, other than that it was after the last write.
    sound, doubtful = ([moment] for moment in edit(c, 2))
    for lead in (LEAD, -LEAD):
        c.set_lead(lead)
        doubtful += edit(c, 2)
        c.set_lead(0)
        doubtful += edit(c, 5 if lead > 0 else 1)
    sound += edit(c, 1)
    c.must("PUT", "/shop/_doc/2", {"price": 1})
    time.sleep(3)
    restart(c, NEW)
    assert until(c.is_green, 60)
    found = {at: c.restore(at, f"at-{price}") for at, price in sound + doubtful}
    say(found)
    assert all(found[at] == price for at, price in sound)
    wrong = [(at, price, found[at]) for at, price in doubtful if found[at] != price and "[epoch]" not in str(found[at])]
    return wrong and f"these times, prices and answers: {wrong}"


cluster = Jumping(15500, on_all=False)
cluster.binary = previous()
cluster.attack(attack)
