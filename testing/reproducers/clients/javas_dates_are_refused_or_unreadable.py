#!/usr/bin/env python3
"""Dates that Java prints in a field's own `format` get a 400, so Hibernate Search commits the entity and leaves it out of the index, and its mass indexer fails.
One that is taken, the usual "valid until" of 9999-12-31 west of Greenwich, comes back in a form that Java cannot read, so every `terms` or `max` on it throws.

Promised (117, 105; docs/api/mappings.md): Hibernate Search works unchanged, and a format may be "a pattern of Java's with the letters y u ... Z, and VV".
Trigger: an offset with seconds, which Java gives every date before its zone had a standard time (Berlin before 1893); a year before 0; or one after 9999.
Cause: a pattern's year is read as four digits without a sign, and written without a plus (`read` and `render` in source/src/date/pattern.rs:153, 125),
and an offset has no seconds (`zone` in source/src/date/mod.rs:133).
Control: an ordinary date in each format. OpenSearch 3.9 takes all of them, and gives the answers below.
"""
from rig import *

INSTANT = "uuuu-MM-dd'T'HH:mm:ss.SSSSSSSSSZZZZZ"
FORMATS = {"day": "uuuu-MM-dd", "instant": INSTANT, "zoned": INSTANT + "'['VV']'"}
# A field, a value, and the `key_as_string` of its bucket.
ORDINARY = [
    ("day", "2024-02-29", "2024-02-29"),
    ("instant", "2024-12-31T23:59:59.000000000-08:00", "2025-01-01T07:59:59.000000000Z"),
    ("zoned", "2024-01-01T00:00:00.000000000+01:00[Europe/Berlin]", "2023-12-31T23:00:00.000000000Z[Z]"),
]
RARER = [
    ("zoned", "1880-01-01T00:00:00.000000000+00:53:28[Europe/Berlin]", "1879-12-31T23:06:32.000000000Z[Z]"),
    ("day", "-0044-03-15", "-0044-03-15"),
    ("instant", "9999-12-31T23:59:59.000000000-08:00", "+10000-01-01T07:59:59.000000000Z"),
    ("instant", "+10000-01-01T07:59:59.000000000Z", "+10000-01-01T07:59:59.000000000Z"),
]


def body(c):
    def fault(field, value, expected):
        status, _ = c.ask("PUT", "/books/_doc/1", {field: value})
        if status not in (200, 201):
            return f"{value} got a {status}"
        [bucket] = c.must("POST", "/books/_search", {"aggs": {"a": {"terms": {"field": field}}}})["aggregations"]["a"]["buckets"]
        return bucket["key_as_string"] != expected and f"{value} came back as {bucket['key_as_string']}"

    c.must("PUT", "/books", {"mappings": {"properties": {name: {"type": "date", "format": it} for name, it in FORMATS.items()}}})
    assert not any(fault(*case) for case in ORDINARY), "the control failed"
    return "; ".join(filter(None, (fault(*case) for case in RARER)))


Cluster(12620).attack(body)
