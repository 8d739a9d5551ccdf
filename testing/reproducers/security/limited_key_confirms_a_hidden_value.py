#!/usr/bin/env python3
"""A limited key learns a value that its mapping leaves out of `_source`: a patch that guesses it is a `noop`, and an error quotes it.

Promised (docs/security.md): a limited key is not shown what a mapping leaves out of `_source`.
Cause: a partition compares a patch with the whole document, and reads all of that again, whatever the key (crates/gateway/src/write/sight.rs).
Control: a patch that repeats a value which is shown is a `noop`.
"""
from flags_and_keys import Keyed
from rig import *


def body(c):
    c.must("PUT", "/shop", {"mappings": {"_source": {"excludes": ["cost"]}, "dynamic": False}})
    c.must("PUT", "/shop/_doc/1", {"stock": 2, "cost": "seven"})
    c.add_key("feed", {"indexes": ["shop"], "right": "write"})
    patch = lambda doc: c.ask("POST", "/shop/_update/1", {"doc": doc}, key="feed")[1]
    assert patch({"stock": 2})["result"] == "noop", "the control failed"
    leaks = ["a right guess is a noop"] * (patch({"cost": "seven"})["result"] == "noop")
    c.must("PUT", "/shop/_mapping", {"properties": {"cost": {"type": "long"}}})
    leaks += ["an error quotes the value"] * ("seven" in str(patch({"stock": 1})))
    return ", and ".join(leaks)


Keyed(12600, "--memory", "1G").attack(body)
