#!/usr/bin/env python3
"""`import --from --documents-only` overwrites a value that a client has set meanwhile, if that update was a `noop`.

Promised: docs/switching.md: "What a client writes later stays". A `noop` leaves no new version by which the copy could tell.
Control: the same update with `detect_noop: false`.
"""
from copy_brings_back_a_plain_delete import *


def body(c):
    assert until(c.takes_writes, 30)
    source = Source(c.port + 10)
    pages = lambda version: [[hit(0, 1, {"price": 1})], [hit(1, version, {"price": version})]]

    def price(index, detect_noop):
        assert source.copy(c, index, {}, pages(1), lambda: None)[0] == 0
        update = lambda: c.must("POST", f"/{index}/_update/1", {"doc": {"price": 1}, "detect_noop": detect_noop})
        source.copy(c, index, {}, pages(2), update, "--documents-only")
        return c.must("GET", f"/{index}/_source/1")["price"]

    assert price("control", False) == 1, "the control failed"
    return price("shop", True) != 1 and "the price that the client set has been replaced"


if __name__ == "__main__":
    Cluster(24040, "--memory", "1G").attack(body)
