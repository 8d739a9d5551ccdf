#!/usr/bin/env python3
"""After an upgrade from bb576157, a cluster refuses the backup that was taken just before, if a template has an alias with a filter.

The index is deleted and `restore` is run. It says that "the cluster already has another _index_template", though nobody has touched that.

Promised (139, 215, docs/upgrading.md): a backup of any release can be restored by this build.
Cause: `add_templates` in `epochal/backup/restore.rs` compares the saved text, which lacks the filter, with what `with_whole_aliases` now shows.
Control: the same restore before the upgrade.

PREVIOUS is the program of bb576157.
"""
from mixed_builds import *


def body():
    with tempfile.TemporaryDirectory() as folder, cluster_of(previous(), 11200) as cluster:
        aliases = {"anns": {"filter": {"term": {"seller": "ann"}}}}
        cluster.must("PUT", "/_index_template/shops", {"index_patterns": ["shop*"], "template": {"aliases": aliases}})
        cluster.must("PUT", "/shop/_doc/1", {"seller": "ann"})
        assert cluster.cli("backup", folder, "--dir", cluster.dir).returncode == 0

        def restore():
            cluster.must("DELETE", "/shop")
            done = cluster.cli("restore", folder, "--dir", cluster.dir)
            return done.returncode and done.stderr.strip()

        assert not restore(), "the control failed"
        # That restore has dropped the filter.
        cluster.must("PUT", "/_index_template/shops", {"index_patterns": ["shop*"], "template": {"aliases": aliases}})
        step_through_the_last_release(cluster)
        finish(cluster)
        if refusal := restore():
            return refusal
        if "filter" not in json.dumps(cluster.must("GET", "/_index_template/shops")):
            return "the restore has taken the filter from the cluster's template"


judge(body)
