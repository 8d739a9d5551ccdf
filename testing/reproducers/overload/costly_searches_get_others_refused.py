#!/usr/bin/env python3
"""While one client floods the groups with costly searches, another's cheap ones get a 429, at another gateway.

Wanted: whoever makes the work is the one who waits or is refused.
Cause: a replica has one line for the steps of all clients, and refuses whichever step comes while that line is too long.
A step does not say whose it is.
Control: the same cheap searches before the flood.
"""
from search_flood import *

CHEAP = "/canary/_search?q=n:1"


def body(c):
    assert all(fill(c))
    assert 429 not in look(c, CHEAP, "c1", 1)[0], "the control failed"
    with flood(c, lambda: COSTLY) as theirs:
        ours, _ = look(c, CHEAP, "c1", SECONDS)
    say(f"the flood got {dict(theirs)}, and the bystander {dict(ours)}")
    return ours[429] and f"{ours[429]} of a bystander's searches were refused"


Cluster(27620).attack(body)
