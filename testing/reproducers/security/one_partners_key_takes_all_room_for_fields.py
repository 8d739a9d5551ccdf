#!/usr/bin/env python3
"""A write key that is limited to its own indexes can use up the whole cluster's room for mappings. Others' writes then fail for good.

What happens: a partner's documents have ever new keys, as when URLs are used as the names of fields. Their indexes take the 12 MB that all
mappings share. From then on the shop's own write with a few new fields is refused, until an admin deletes the partner's data.

Promised: "No request ... stops other clients' writes" (83, API.md), and an unknown field is added by its first write (62).
Cause: `MappingRoom` in crates/coordinator has no share for a key or an application, and keeps back only 4 KB for each index.
Control: the shop's write with as many new fields succeeds before that.
"""
import itertools
from flags_and_keys import *


def body(c):
    c.must("PUT", "/shop/_doc/1?timeout=30s", {f"attribute_{n}": n for n in range(100)})
    partner, shop = c.add_key("partner", right="write", indexes=["partner-*"]), c.add_key("shop", right="write", indexes=["shop"])
    assert c.ask("PUT", "/shop/_doc/2", {f"colour_{n}": "red" for n in range(10)}, key=shop)[0] == 201, "the control failed"
    numbers, width, taken, day = itertools.count(), 900, 0, 0
    for _ in range(60):
        status, answer = c.ask("POST", f"/partner-{day}/_doc?timeout=30s", {f"{next(numbers):0240x}": 1 for _ in range(width)}, key=partner)
        taken += status == 201
        day += status == 201 and width == 900
        if status != 201 and not (width := width // 2):
            break
    say(f"the partner has written {taken} documents, and then got a {status}")
    time.sleep(15)
    status, answer = c.ask("PUT", "/shop/_doc/3?timeout=30s", {f"material_{n}": "oak" for n in range(10)}, key=shop)
    return status != 201 and f"the shop's write gets a {status}: {answer['error']['reason']}"


Keyed(18650, "--memory", "2G").attack(body)
