#!/usr/bin/env python3
"""`import` leaves out the row with `01067` if a number with a keyword inside it is copied to a new field whose dynamic template has `coerce` off. bb576157 imports it.

Promised (214; docs/importing.md): such a number "is stored in quotes, with its zeros, unless `coerce` is off".
Cause: `Mapping::others` (crates/epochal/src/import/file/mapping.rs) passes over the targets that are not mapped yet.
Control (CONTROL=1): the target is mapped beforehand, with the same options.
"""
from rig import *


def body(c):
    target = {"type": "long", "coerce": False}
    fields = {"zip": {"type": "long", "fields": {"raw": {"type": "keyword"}}, "copy_to": "all"}}
    if os.environ.get("CONTROL"):
        fields["all"] = target
    c.must("PUT", "/towns", {"mappings": {"dynamic_templates": [{"all": {"match": "all", "mapping": target}}], "properties": fields}})
    with open(f"{c.dir}/towns.csv", "w") as file:
        file.write("zip,name\n01067,Dresden\n10115,Berlin\n")
    done = c.cli("import", "towns", file.name, "--dir", c.dir)
    count = c.must("GET", "/towns/_count")["count"]
    assert count, done.stderr
    return count != 2 and f"a row was left out: {done.stderr}"


Cluster(12600, "--memory", "1G").attack(body)
