#!/usr/bin/env python3
"""Until the upgrade to cluster version 7 is finished, `import --from --documents-only` overwrites a client's `noop`.

The promise and the control are those of `copy_overwrites_a_noop_update.py`.
"""
from copy_overwrites_a_noop_update import *

os.environ["EPOCHAL_MAX_VERSION"] = "6"
Cluster(24060, "--memory", "1G").attack(body)
