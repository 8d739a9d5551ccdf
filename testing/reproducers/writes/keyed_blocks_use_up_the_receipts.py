#!/usr/bin/env python3
"""A hundred keyed blocks of many indexes get all of their application's keyed changes to indexes refused.

Promised (86, 214): changes to indexes are never refused for overload, and a program that worked keeps working.
Cause: `names_to_report` (crates/api/src/request.rs) keeps all names for each key, out of the application's 4 MB of receipts.
Control (CONTROL=1): each blocks one index.
"""
from rig import *


def body(c):
    for n in range(200):
        c.must("PUT", f"/x{n}" + "y" * 200)
    for n in range(130):
        status = c.ask("PUT", f"/{'x0*' if os.environ.get('CONTROL') else 'x*'}/_block/write", headers={"Idempotency-Key": str(n)})[0]
        if status != 200:
            return f"block {n} got a {status}, and a keyed new index a {c.ask('PUT', '/fresh', headers={'Idempotency-Key': 'f'})[0]}"


Cluster(13500, "--memory", "1G").attack(body)
