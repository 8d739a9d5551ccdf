#!/usr/bin/env python3
"""`epochal migrate` waits in silence for a node that `epochal nodes remove` has taken out of the old cluster, which is whole without it.

Promised (215, 296): what 0.4 has stored opens whole. By reading, the wait ends after ten minutes, with a failure.
Trigger: a fourth node is added, and then drained with `nodes remove --dir`, which leaves it in `cluster.json`.
Cause: `PrivateCluster::ensure_serving` (crates/epochal/src/migrate/private_cluster.rs) wants every node of that file to serve.
Control: the same with `cluster remove`. PREVIOUS is 2cfd397. It takes about a minute and a half.
"""
from rig import Cluster, judge, os, say, shutil, subprocess

PATIENCE = 45


def failure_after(command):
    old, new = Cluster(14000), Cluster(14000)
    old.binary = os.path.abspath(os.environ["PREVIOUS"])
    try:
        old.up()
        old.must("PUT", "/shop/_doc/1", {"title": "oak table"})
        assert old.command("add", "--roles", "gateway").returncode == 0
        assert old.cli(command, "remove", "a2", "--dir", old.dir).returncode == 0
        assert old.is_green() and old.takes_writes()
        assert old.command("down").returncode == 0
        shutil.rmtree(new.dir)
        done = new.cli("migrate", old.dir, new.dir, "--with", old.binary, timeout=PATIENCE)
        say(command, done.stdout, done.stderr)
        if done.returncode:
            return done.stderr.splitlines()[-1]
        new.up()
        return None if new.must("GET", "/shop/_count")["count"] == 1 else "the document is lost"
    except subprocess.TimeoutExpired as expired:
        assert "migrate" in expired.cmd
        return f"after `{command} remove`, the migration of one document has not ended in {PATIENCE} s"
    finally:
        for cluster in old, new:
            if os.path.exists(f"{cluster.dir}/cluster.json"):
                cluster.kill(*cluster.nodes())
            shutil.rmtree(cluster.dir, ignore_errors=True)
        shutil.rmtree(f"{new.dir}.unfinished", ignore_errors=True)


def body():
    assert not failure_after("cluster"), "the control failed"
    return failure_after("nodes")


judge(body)
