#!/usr/bin/env python3
"""`import` leaves out each row with a leading zero, such as the postcode 01067, if its field of numbers has a keyword multi-field and the
index has `index.mapping.coerce: false`, or the field's `copy_to` has `"coerce": false`. With `ignore_malformed` too, it exits 0 and no search of the number finds those rows. bb576157 and dd2593c4 import every row.

Promised (214): programs keep working. The changelog says only that such a number is now stored in quotes.

Cause: `keeps_zeros` in crates/epochal/src/import/file/types.rs (82c7d1a7) looks only at the field's own `coerce`.

Control: `"coerce": false` on the field itself.
"""
from rig import *


def trial(c, index, settings, own, others={}):
    zip = {"type": "integer", "fields": {"raw": {"type": "keyword"}}, **own}
    c.must("PUT", f"/{index}", {"settings": settings, "mappings": {"properties": {"zip": zip, **others}}})
    with open(f"{c.dir}/table.csv", "w") as file:
        file.write("town,zip\nDresden,01067\nMunich,80331\n")
    done = c.cli("import", index, file.name, "--url", c.nodes()["a1"]["url"])
    count = c.must("GET", f"/{index}/_count?q=zip:[1000+TO+99999]")["count"]
    return count != 2 and f"{index}: {count} of 2 rows are found, exit {done.returncode}: {' '.join(done.stderr.split())[:120]}"


def body(c):
    assert not trial(c, "control", {}, {"coerce": False})
    by_setting = trial(c, "setting", {"index.mapping.coerce": False}, {})
    by_copy = trial(c, "copy", {}, {"copy_to": "all"}, {"all": {"type": "long", "coerce": False}})
    silent = trial(c, "silent", {"index.mapping.coerce": False}, {"ignore_malformed": True})
    return [it for it in (by_setting, by_copy, silent) if it]


Cluster(12200, "--memory", "1G").attack(body)
