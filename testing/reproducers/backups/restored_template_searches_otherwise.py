#!/usr/bin/env python3
"""After a backup and a restore, a template gives the indexes that writes create other analyzers than it did. No upgrade is needed.

Promised: a restore brings the templates back; docs/api.md: "a search takes `search_analyzer`, else `default_search`, else `analyzer`",
and "a list that is given as one string is cut at its commas".
Cause: a template is shown and backed up as it was sent (crates/api/src/manage/templates.rs), and a restore reads that as one of `de33e19`:
`Draft::finish` skips `prefer_default_search`, and cuts no lists. Controls: an index from before the backup, and one that a `PUT` creates.
"""
from rig import *

SYNONYMS = {"tokenizer": "standard", "filter": ["lowercase", "same"]}
TEMPLATES = {
    "search": ({"analyzer": {"default_search": SYNONYMS}, "filter": {"same": {"type": "synonym", "synonyms": ["sofa, couch"]}}}, "standard", "couch"),
    "list": ({"analyzer": {"own": {"tokenizer": "standard", "filter": ["few"]}}, "filter": {"few": {"type": "stop", "stopwords": "the,a"}}}, "own", "the sofa"),
}


def body(c):
    def hits(day, is_put=False):
        found = {}
        for name, (_, _, words) in TEMPLATES.items():
            is_put and c.must("PUT", f"/{name}-{day}")
            c.must("PUT", f"/{name}-{day}/_doc/1", {"title": "a sofa"})
            query = {"match": {"title": {"query": words, "operator": "and"}}}
            found[name] = c.must("POST", f"/{name}-{day}/_count", {"query": query})["count"]
        return found

    for name, (analysis, analyzer, _) in TEMPLATES.items():
        template = {"settings": {"analysis": analysis}, "mappings": {"properties": {"title": {"type": "text", "analyzer": analyzer}}}}
        c.must("PUT", f"/_index_template/{name}", {"index_patterns": [f"{name}-*"], "template": template})
    before = hits(1)
    assert c.cli("backup", f"{c.dir}/backup", "--dir", c.dir).returncode == 0
    for name in TEMPLATES:
        c.must("DELETE", f"/{name}-1"), c.must("DELETE", f"/_index_template/{name}")
    assert c.cli("restore", f"{c.dir}/backup", "--dir", c.dir).returncode == 0
    assert before == hits(1) == hits(2, is_put=True) == dict.fromkeys(TEMPLATES, 1), "the control failed"
    after = hits(3)
    return after != before and f"in an index that a write creates, the hits were {before} before the backup, and are {after} after the restore"


Cluster(25700, "--memory", "1G").attack(body)
