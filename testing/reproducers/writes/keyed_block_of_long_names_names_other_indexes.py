#!/usr/bin/env python3
"""A keyed retry of `_block/write` or `_close` names other indexes than the first copy has changed, if their names take over 1 KB.

Promised (contract, Writes): a request with an `Idempotency-Key` is applied once, and each retry gets that result.
Cause: `Request::names_to_report` keeps no list of over 1 KB, so each copy then looks its names up anew.
Control (CONTROL=1): two long names in place of six.
"""
from rig import *
from keyed_block_names_other_indexes import wrong_retries

Cluster(12000).attack(lambda c: wrong_retries(c, long_names=2 if os.environ.get("CONTROL") else 6))
