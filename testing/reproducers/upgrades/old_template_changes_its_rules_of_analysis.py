#!/usr/bin/env python3
"""After an upgrade, `PUT /{index}` reads a template of b2e1ba4 by the new rules of analysis, though nobody has put the template again.

With the pattern `(?i)ä`, the new index no longer finds "Äpfel" by "aepfel". With `\\p{Greek}`, which the old release took, no index that fits the
template can be created by a request any more. An index that a write creates from the same template has the old rules, so siblings answer differently.

Promised (docs/upgrading.md, What waits for version 8): indexes and templates get the old rules of analysis, and keep them after the upgrade.
docs/api.md says to put a template again in order to get today's rules. Promise 214 keeps the programs of the last release working.
Cause: `create` in `api/manage/indexes.rs` parses the template's text by `request.analysis_rules()`, and not by the rules of the template's own schema.
Control: indexes that are created by a request before the upgrade is finished, and by a write afterwards.

PREVIOUS is the program of b2e1ba4.
"""
from mixed_builds import *

CASES = {"german": ("(?i)ä", "ae", "Äpfel", "aepfel"), "greek": ("\\p{Greek}+", "greek", "μήλο", "greek")}


def hits(cluster, suffix, is_explicit):
    found = {}
    for name, (_, _, title, word) in CASES.items():
        index = f"{name}-{suffix}"
        if is_explicit and (answer := cluster.ask("PUT", f"/{index}"))[0] != 200:
            found[name] = answer[1]["error"]["reason"]
            continue
        cluster.must("PUT", f"/{index}/_doc/1", {"title": title})
        found[name] = cluster.must("POST", f"/{index}/_count", {"query": {"match": {"title": word}}})["count"]
    say(suffix, found)
    return found


def body():
    right = dict.fromkeys(CASES, 1)
    with cluster_of(previous(), 11200) as cluster:
        for name, (pattern, replacement, _, _) in CASES.items():
            analysis = {
                "char_filter": {"spelling": {"type": "pattern_replace", "pattern": pattern, "replacement": replacement}},
                "analyzer": {"shop": {"char_filter": ["spelling"], "tokenizer": "standard", "filter": ["lowercase"]}},
            }
            template = {"settings": {"analysis": analysis}, "mappings": {"properties": {"title": {"type": "text", "analyzer": "shop"}}}}
            cluster.must("PUT", f"/_index_template/{name}", {"index_patterns": [f"{name}-*"], "template": template})
        assert hits(cluster, "old-build", True) == right, "the control failed"
        step_through_the_last_release(cluster)
        assert hits(cluster, "new-build", True) == right, "the control failed"
        finish(cluster)
        assert hits(cluster, "by-a-write", False) == right, "the control failed"
        if (found := hits(cluster, "by-a-request", True)) != right:
            return f"the unchanged templates make other indexes than before: {found}"


judge(body)
