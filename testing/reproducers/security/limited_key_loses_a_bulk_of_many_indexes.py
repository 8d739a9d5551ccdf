#!/usr/bin/env python3
"""With a limited API key, a sound bulk to over 256 indexes gets a 400 as a whole, which shippers drop.

A backfill of a year into daily indexes does that.
Promises 145 and 216 (docs/api.md, Errors): the items of an atomic bulk for further indexes get a 429 each, and never a 400.
Cause: `check_limits` in crates/gateway/src/write/targets.rs refuses the request at its 257th name.
Control: with a key that has no limits, 256 items are written and the last gets a 429.
"""
from flags_and_keys import *


def body(c):
    bulk = [line for day in range(257) for line in ({"index": {"_index": f"orders-{day}"}}, {})]
    shipper = c.add_key("shipper", right="write", indexes=["orders-*"])

    def outcome(key, atomic="true"):
        status, answer = c.ask("POST", f"/_bulk?timeout=60s&atomic={atomic}", bulk, key=key)
        return [item["index"]["status"] for item in answer["items"]] if status == 200 else (status, answer["error"]["reason"])

    control = outcome(c.add_key("unlimited", right="write"))
    assert control == [201] * 256 + [429], f"the control failed: {control}"
    trial = outcome(shipper)
    if trial != control:
        return f"the limited key got {trial}"
    trial = outcome(shipper, "false")
    return trial != [201] * 257 and f"in instalments, the limited key got {trial}"


Keyed(12400, "--memory", "2G").attack(body)
