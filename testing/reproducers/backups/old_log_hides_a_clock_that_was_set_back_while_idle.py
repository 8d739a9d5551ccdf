#!/usr/bin/env python3
"""A log that b6cd905b wrote gives another state for a `time`, with a 200, if its gateway's clock was ahead for a while and no write
followed the correction until the clock had caught up. Set PREVIOUS to b6cd905b. Needs `cc`.

Promised (docs/snapshots.md): a `time` gives the state of that time, or a refusal that says why.
Cause: an idle log keeps no trace of a step back, and only the times within the gap of the step forward were refused.
Control: a time before the jump is restored.
"""
from jumping import *
from mixed_builds import NEW, previous, restart

LEAD = 20


def edit(c, price):
    c.must("PUT", "/shop/_doc/1", {"price": price})
    time.sleep(3.5)
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())


def attack(c):
    c.must("PUT", "/shop/_doc/1", {"price": 1})
    c.must("PUT", "/_snapshot/vault", {"type": "fs", "settings": {"location": "vault", "continuous": True}}, via="c1")
    assert until(c.covered, 30)
    before = edit(c, 2)
    edit(c, 3)
    c.set_lead(LEAD)
    moments = {price: edit(c, price) for price in range(4, 13)}
    c.set_lead(0)
    time.sleep(LEAD + 8)
    edit(c, 13)
    restart(c, NEW)
    assert until(c.is_green, 60)
    assert c.restore(before, "before") == 2, "the control failed"
    found = {price: c.restore(at, f"at-{price}") for price, at in moments.items()}
    wrong = {price: answer for price, answer in found.items() if answer != price and "[epoch]" not in str(answer)}
    return wrong and f"the times of these prices gave others: {wrong}"


cluster = Jumping(15520, on_all=False)
cluster.binary = previous()
cluster.attack(attack)
