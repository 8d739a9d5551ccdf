#!/usr/bin/env python3
"""A template of `de33e19` with one rule of synonyms as a string loses it, in silence, by a backup and a restore.

Promised: a restore brings the templates back.
Cause: `put` (crates/api/src/manage/templates.rs) reads it as a new one, which cuts "sofa, couch" into two rules of one word.
Control: the same rule in an array.
VERSION_6 is the program of de33e19.
"""
from mixed_builds import *

RULES = {"string": "sofa, couch", "array": ["sofa, couch"]}


def body(c):
    def hits(day):
        for name in RULES:
            c.must("PUT", f"/{name}-{day}/_doc/1", {"title": "a sofa"})
        return {name: c.must("GET", f"/{name}-{day}/_count?q=title:couch")["count"] for name in RULES}

    for name, rules in RULES.items():
        analysis = {"analyzer": {"own": {"tokenizer": "standard", "filter": ["same"]}}, "filter": {"same": {"type": "synonym", "synonyms": rules}}}
        title = {"type": "text", "analyzer": "standard", "search_analyzer": "own"}
        template = {"settings": {"analysis": analysis}, "mappings": {"properties": {"title": title}}}
        c.must("PUT", f"/_index_template/{name}", {"index_patterns": [f"{name}-*"], "template": template})
    assert c.status()["cluster_version"] == 6, "VERSION_6 must be of version 6"
    step_through_the_last_release(c)
    finish(c)
    c.must("DELETE", "/canary")
    before = hits(1)
    assert before == {"string": 1, "array": 1}, f"the upgrade alone gives {before}"
    assert c.cli("backup", f"{c.dir}/backup", "--dir", c.dir).returncode == 0
    for name in RULES:
        c.must("DELETE", f"/{name}-1"), c.must("DELETE", f"/_index_template/{name}")
    assert c.cli("restore", f"{c.dir}/backup", "--dir", c.dir).returncode == 0
    after = hits(2)
    assert after["array"] == 1, "the control failed"
    return after != before and f"in an index that a write creates, the hits were {before} before the backup, and are {after} after the restore"


assert os.environ.get("VERSION_6"), "set VERSION_6 to the program of de33e19"
cluster = Cluster(24300, "--memory", "1G")
cluster.binary = os.path.abspath(os.environ["VERSION_6"])
cluster.attack(body)
