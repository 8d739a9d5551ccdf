#!/usr/bin/env python3
"""Until the upgrade to cluster version 7 is finished, `import --from` still brings back a document that a client has deleted meanwhile.

The promise and the control are those of `copy_brings_back_a_plain_delete.py`. Its fix is a rule of the partitions, which old ones lack.
"""
from copy_brings_back_a_plain_delete import *

os.environ["EPOCHAL_MAX_VERSION"] = "6"
Cluster(24020, "--memory", "1G").attack(body)
