#!/usr/bin/env python3
"""A date whose year has a sign gets a 400 if a dynamic template is only then to map its field.

Promised (docs/api/mappings.md): a year may have a sign.
Cause: the coordinator gives a new field `TakesRareDates`, and a gateway tries the document before that.
Control: the same date once the field is mapped.
"""
from rig import *


def body(c):
    template = {"match": "*", "mapping": {"type": "date", "format": "uuuu-MM-dd"}}
    c.must("PUT", "/books", {"mappings": {"dynamic_templates": [{"dates": template}]}})
    for date in ["2024-03-15", "-0044-03-15"]:
        c.must("POST", "/books/_doc", {"control": date})
    status, _ = c.ask("POST", "/books/_doc", {"written": "-0044-03-15"})
    return status != 201 and f"it got a {status}"


Cluster(12710).attack(body)
