#!/usr/bin/env python3
"""One `_update` of 130 bytes stops every other write of the cluster for about seven seconds, so that they time out.

Its script calls `Double.parseDouble` 380,000 times on a short number that lies almost halfway between two doubles. It keeps within the
160 million units that an update may take, which should be some 0.2 s, and it succeeds. Another client's write to another index
meanwhile gets a 500 `outcome_unknown_exception`.

Promises 83 (API.md: no request stops other clients' writes) and 237 (docs/scripts.md: a unit is "about a nanosecond").

Cause: `call_static` in crates/script/src/statics.rs charges 8 units a byte for parsing, about 230 here, but the exact way that the
standard library takes for such a number needs about 18 microseconds. Every replica does that while it applies the epoch. `read_value` in
json.rs and `print_scalar` in strings.rs price their conversions of doubles likewise.

The control runs the same script on an ordinary number of the same length. It would also be right to refuse the script.
"""
from bystanders import *


def hold_up(cluster, number):
    with writer(cluster) as writes:
        status, _ = cluster.ask("POST", "/shop/_update/1?timeout=60s", {"script": parsing(number, 380000) + "ctx._source.n++"})
    say(f"{number}: {status}; another client's writes: {writes}")
    assert status in (200, 400, 429), status
    return writes.longest


def attack(cluster):
    cluster.must("PUT", "/shop/_doc/1", {"n": 1})
    usual = hold_up(cluster, EASY_NUMBER)
    assert usual < 2, "the control was held up"
    if (longest := hold_up(cluster, HARD_NUMBER)) > max(3, 3 * usual):
        return f"one small update held up another client's write for {longest:.1f} s, against {usual:.1f} s in the control"


Guarded(17060).attack(attack)
