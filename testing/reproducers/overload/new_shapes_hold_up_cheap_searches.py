#!/usr/bin/env python3
"""Beside a flood of costly searches of ever new shapes, cheap ones that share its gateway and API key wait, or get a 429.

Wanted: whoever makes the work is the one who waits or is refused.
Cause: a replica tells the searches of one gateway and key apart only by their shapes. One that it has not seen has had no work
done, so it passes for light, and stands in one line with those that are.
Control: the same cheap searches through another gateway, during the flood.
A machine that is too slow for the listings or the control shows nothing, and the script then says so and exits with 0.
"""
import itertools
from concurrent.futures import ThreadPoolExecutor
from search_flood import *

CHEAP, LONG_WAIT, SETUP_SECONDS = "/shop/_search?q=title:w1", 0.5, 40
NOTHING = {"term": {"title": "zz"}}
# Each is of another kind, and matches nothing.
PADDING = [
    NOTHING,
    {"prefix": {"title": "zz"}},
    {"range": {"serials": {"lt": -5}}},
    {"ids": {"values": ["x"]}},
    {"match_phrase": {"title": "zz yy"}},
    {"wildcard": {"title": "z?z*z"}},
    {"constant_score": {"filter": NOTHING}},
    {"dis_max": {"queries": [NOTHING, {"term": {"title": "yy"}}]}},
]


def shaped(number):
    padding = [clause for bit, clause in enumerate(PADDING) if number >> bit & 1]
    size = 2 ** ((number >> len(PADDING)) % 5) - 1
    return {**COSTLY, "size": size, "_source": False, "query": {"bool": {"should": [COSTLY["query"], *padding]}}}


def body(c):
    if not all(went and time.time() < BEGAN + SETUP_SECONDS for went in fill(c)):
        return say("nothing is shown: the listings were not written in time")
    numbers = itertools.count()
    with flood(c, lambda: shaped(next(numbers))) as theirs, ThreadPoolExecutor() as pool:
        (ours, waits), (control, control_waits) = pool.map(lambda via: look(c, CHEAP, via, SECONDS, list), ("a1", "c1"))
    wait, control_wait = map(statistics.median_high, (waits, control_waits))
    say(f"the flood got {dict(theirs)}")
    say(f"cheap searches got {dict(ours)} in {wait:.2f} s at its gateway, and {dict(control)} in {control_wait:.2f} s at another")
    if set(control) != {200} or control_wait > LONG_WAIT:
        return say("nothing is shown: the control was slow or refused too")
    is_held_up = wait > max(LONG_WAIT, 3 * control_wait) or max(waits) > max(LONG_WAIT, 3 * max(control_waits))
    return (is_held_up or ours[429]) and f"cheap searches took {wait:.2f} s at the median and {max(waits):.2f} s at most, and {ours[429]} were refused"


Cluster(27660).attack(body)
