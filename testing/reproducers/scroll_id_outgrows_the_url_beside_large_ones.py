#!/usr/bin/env python3
"""While other scrolls' searches take up 16 MB, one whose search is over some 48 KB gets a 414 if its id is sent in the URL.

Promised (117, api.md): the JavaScript client works unchanged, and the search of a scroll may have 2 MB.
Cause: the coordinator keeps no more than that, so the id holds the search.
Control: the same scroll before the others.
"""
from rig import *
from scroll_id_of_version_6_outgrows_the_url import fill, judge, scroll


def body(c):
    fill(c)
    assert not judge(c), "the control failed"
    for size in (1_000_000, 200_000, 50_000):
        for _ in range(20):
            if len(scroll(c, size)) > size:
                break
    return judge(c)


Cluster(25300, "--memory", "2G").attack(body)
