#!/usr/bin/env python3
"""`epochal cluster up --snapshot-folder` on a cluster that exists succeeds, and drops the flag without a word.

That is how anyone would first try to give an upgraded cluster snapshots. The repository is then refused for lack of a `--snapshot-folder`.
Most other flags that cannot change an existing cluster, such as `--memory` and `--secrets`, are refused with their cure.

Promised (docs/snapshots.md, and `cluster up --help`): the flag names a folder in which repositories may lie.
Cause: `open_or_create` in `epochal/cluster/mod.rs` compares the other flags with an existing cluster, but not `shape.snapshots`.
Control: the same flag for a new cluster. Obeying the flag is accepted, and so is refusing it.
"""
from mixed_builds import *

REPOSITORY = {"type": "fs", "settings": {"location": "vault"}}


def body():
    with tempfile.TemporaryDirectory() as folder:
        with cluster_of(NEW, 11200, "--snapshot-folder", folder) as cluster:
            assert cluster.ask("PUT", "/_snapshot/vault", REPOSITORY)[0] == 200, "the control failed"
    with tempfile.TemporaryDirectory() as folder, cluster_of(NEW, 11220) as cluster:
        assert cluster.command("down").returncode == 0
        done = cluster.command("up", "--snapshot-folder", folder)
        if done.returncode == 0 and "snapshot" not in done.stderr:
            status, answer = cluster.ask("PUT", "/_snapshot/vault", REPOSITORY)
            if status != 200:
                return f"the command exited with 0, but its flag had no effect: {answer['error']['reason']}"


judge(body)
