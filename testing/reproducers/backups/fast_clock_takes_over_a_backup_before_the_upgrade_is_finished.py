#!/usr/bin/env python3
"""Before the upgrade from b6cd905b is finished, a `time` gives an earlier state, with a 200, once a gateway whose clock is ahead has
taken over the continuous backup. Set PREVIOUS to b6cd905b. Needs `cc`.

Promised (docs/snapshots.md): a `time` gives the state of that time, or a refusal that says why.
Cause: until then times are by one gateway's clock, and a takeover by a fast one passed for an outage.
Control: a time before the takeover is restored.
"""
from jumping import *
from mixed_builds import NEW, previous, restart

LEAD = 20


def edit(c, price):
    c.must("PUT", "/shop/_doc/1", {"price": price})
    time.sleep(3.5)
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())


def attack(c):
    os.environ.update(LD_PRELOAD=f"{c.dir}/clock.so", CLOCK_LEAD=f"{c.dir}/lead")
    restart(c, NEW)
    del os.environ["LD_PRELOAD"]
    assert until(c.is_green, 60)
    c.must("PUT", "/shop/_doc/1", {"price": 1})
    c.must("PUT", "/_snapshot/vault", {"type": "fs", "settings": {"location": "vault", "continuous": True}}, via="c1")
    assert until(c.covered, 30)
    before = edit(c, 2)
    edit(c, 3)
    # Whichever gateway takes over has the fast clock, and has never seen the true one go with the log.
    c.kill("c1")
    c.set_lead(LEAD)
    end = c.covered()[-1][1]
    assert until(lambda: c.covered()[-1][1] > end, 60)
    moments = {price: edit(c, price) for price in range(4, 13)}
    assert c.restore(before, "before") == 2, "the control failed"
    found = {price: c.restore(at, f"at-{price}") for price, at in moments.items()}
    wrong = {price: answer for price, answer in found.items() if answer != price and "[epoch]" not in str(answer)}
    return wrong and f"the times of these prices gave others: {wrong}"


cluster = Jumping(15560, on_all=False)
cluster.binary = previous()
cluster.attack(attack)
