#!/usr/bin/env python3
"""As rolled_back_coordinator_is_silent.py, but so few epochs are lost that no gateway has made a round since.

Only the replicas' reports then show the loss, and they reach the restarted members before those have applied their logs.
The defect was a race, which showed in about half of the runs.
"""
from rig import *
from rolled_back_coordinator_is_silent import body

Cluster(12400, "--nodes", "6", "--memory", "1G").attack(lambda cluster: body(cluster, lost=4, seconds=5))
