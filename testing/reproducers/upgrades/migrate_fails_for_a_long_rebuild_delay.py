#!/usr/bin/env python3
"""`epochal migrate` copies, backs up and restores everything, and then fails and deletes it all, if `rebuild_after` is 50 days or more.

Promised (215, 296; docs/upgrading.md, "From version 5 or older"): what 0.4 has stored opens whole, with the nodes' settings.
Trigger: the old cluster was told not to rebuild by itself, with `epochal nodes set --rebuild-after 365d`.
Cause: `Migration::make` (crates/epochal/src/migrate/mod.rs) sends the delay in milliseconds, and `read_duration`
(crates/model/src/duration.rs) takes only a count of 32 bits.
Control: the same directory with 30d. PREVIOUS is 2cfd397.
"""
from rig import Cluster, judge, os, say, shutil


def body():
    old, new = Cluster(14000), Cluster(14000)
    old.binary = os.path.abspath(os.environ["PREVIOUS"])

    def failure_with(delay):
        old.up()
        old.must("PUT", "/shop/_doc/1", {"title": "oak table"})
        assert old.cli("nodes", "set", "--rebuild-after", delay, "--dir", old.dir).returncode == 0
        policy = old.status()["policy"]
        assert old.command("down").returncode == 0
        shutil.rmtree(new.dir)
        done = new.cli("migrate", old.dir, new.dir, "--with", old.binary)
        say(delay, done.stdout, done.stderr)
        if done.returncode:
            return f"with --rebuild-after {delay}: {done.stderr.splitlines()[-1]}"
        new.up()
        assert new.must("GET", "/shop/_count")["count"] == 1 and new.status()["policy"] == policy
        new.kill(*new.nodes())
        return None

    try:
        assert not failure_with("30d"), "the control failed"
        return failure_with("365d")
    finally:
        for cluster in old, new:
            if os.path.exists(f"{cluster.dir}/cluster.json"):
                cluster.kill(*cluster.nodes())
            shutil.rmtree(cluster.dir, ignore_errors=True)


judge(body)
