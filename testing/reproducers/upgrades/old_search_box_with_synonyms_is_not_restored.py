#!/usr/bin/env python3
"""A backup of bb576157 cannot be restored, if a `search_as_you_type` holds a long text with many synonyms.

Promised (215): what a release has stored opens whole in every later one.
Cause: the restored field is a new one, and so gets `FollowsReadings` (`give_rules_of_new_field` in crates/model/src/schema.rs).
With 12 synonyms for each word, a position then has 1,728 triples in place of 12.
Control: the same text in a field of the type `text`. It needs PREVIOUS.
"""
import random
from mixed_builds import *

WORDS = int(os.environ.get("WORDS", 10_000))
SYNONYMS = {"type": "synonym", "synonyms": [", ".join(f"s{group}x{n}" for n in range(12)) for group in range(100)]}
ANALYSIS = {"filter": {"same": SYNONYMS}, "analyzer": {"same": {"tokenizer": "standard", "filter": ["same"]}}}


def body():
    with cluster_of(previous(), 26050, "--memory", "2G") as c:
        assert until(c.takes_writes, 30)
        c.must("DELETE", "/canary")
        random.seed(1)
        text = " ".join(f"s{random.randrange(100)}x1" for _ in range(WORDS))
        for kind in ("text", "search_as_you_type"):
            field = {"type": kind, "analyzer": "same"}
            c.must("PUT", f"/{kind}", {"settings": {"analysis": ANALYSIS}, "mappings": {"properties": {"title": field}}})
            c.must("PUT", f"/{kind}/_doc/1?timeout=30s", {"title": text})
            assert c.cli("backup", f"{c.dir}/{kind}", "--dir", c.dir).returncode == 0
            c.must("DELETE", f"/{kind}")
        step_through_the_last_release(c), finish(c)
        assert c.cli("restore", f"{c.dir}/text", "--dir", c.dir).returncode == 0, "the control failed"
        done = c.cli("restore", f"{c.dir}/search_as_you_type", "--dir", c.dir)
        return done.returncode and f"the restore failed: {done.stderr.strip()[-300:]}"


judge(body)
