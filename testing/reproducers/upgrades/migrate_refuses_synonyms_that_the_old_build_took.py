#!/usr/bin/env python3
"""One index of 0.4 whose synonyms have `"expand": 1` or `"True"` keeps the whole directory from being migrated, and its backups from being restored.

Promised (215, 296): what 0.4 has stored opens whole, and `migrate` keeps every document, mapping and setting.
Trigger: 0.4 took any value of `expand` but `false` for true. It cannot change an index's analysis, and has no `_reindex`.
Cause: a restore excuses the other definitions that are refused today, such as `default_search_quoted`, but not a flag that is neither
`true` nor `false` (`[expand] in [y] must be true or false`, crates/source/src/analyzer/settings/options.rs).
Control: the same with `"expand": true`. PREVIOUS is 2cfd397.
"""
from rig import Cluster, judge, os, say, shutil


def failure_with(expand):
    old, new = Cluster(14000), Cluster(14000)
    old.binary = os.path.abspath(os.environ["PREVIOUS"])
    same = {"type": "synonym_graph", "synonyms": ["sofa, couch"], "expand": expand}
    analysis = {"filter": {"same": same}, "analyzer": {"asked": {"tokenizer": "standard", "filter": ["lowercase", "same"]}}}
    title = {"type": "text", "analyzer": "standard", "search_analyzer": "asked"}
    try:
        old.up()
        old.must("PUT", "/shop", {"settings": {"analysis": analysis}, "mappings": {"properties": {"title": title}}})
        old.must("PUT", "/shop/_doc/1", {"title": "couch"})
        assert old.must("POST", "/shop/_count", {"query": {"match": {"title": "sofa"}}})["count"] == 1
        assert old.command("down").returncode == 0
        shutil.rmtree(new.dir)
        done = new.cli("migrate", old.dir, new.dir, "--with", old.binary)
        say(expand, done.stdout, done.stderr)
        if done.returncode:
            return f"with an expand of {expand!r}: {done.stderr.splitlines()[-2]}"
        new.up()
        return None if new.must("POST", "/shop/_count", {"query": {"match": {"title": "sofa"}}})["count"] else "the synonym is lost"
    finally:
        for cluster in old, new:
            if os.path.exists(f"{cluster.dir}/cluster.json"):
                cluster.kill(*cluster.nodes())
            shutil.rmtree(cluster.dir, ignore_errors=True)


def body():
    assert not failure_with(True), "the control failed"
    return failure_with("True") or failure_with(1)


judge(body)
