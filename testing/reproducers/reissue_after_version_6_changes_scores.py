#!/usr/bin/env python3
"""A reissue at cluster version 6 changes a document's seeded random score and its place among ties. Its next, at version 7, no longer does.

Promised (53, 115): a reissue is not a write that clients can see.
Cause: both go by the `_seq_no` in a reissued version's rows. Version 6 stores none there, so they go by the new seq.
CONTROL=1 founds the cluster at version 7.
"""
from rig import *

LISTINGS = 200


def body(c):
    def write(numbers, tags):
        lines = [line for n in numbers for line in ({"index": {"_id": str(n)}}, {"n": n, "tags": tags(n)})]
        return c.ask("POST", "/shop/_bulk?timeout=30s", lines)[0]

    def hits(query={"match_all": {}}, **options):
        listings = {"bool": {"must": query, "filter": {"range": {"n": {"lt": LISTINGS}}}}}
        return c.must("POST", "/shop/_search?timeout=30s", {"size": LISTINGS, "_source": False, "query": listings, **options})["hits"]["hits"]

    def look():
        shuffled = hits({"function_score": {"random_score": {"seed": 42, "field": "_seq_no"}}})
        return {hit["_id"]: hit["_score"] for hit in shuffled}, [hit["_id"] for hit in hits()]

    def changes(tag):
        """What a client sees of the reissue that splits a tag."""
        seqs = lambda: {hit["sort"][0] for hit in hits({"term": {"tags": tag}}, sort=["_doc"])}
        old, (scores, order) = seqs(), look()
        assert until(lambda: write(range(LISTINGS, LISTINGS + 2000), lambda _: tag) and not old & seqs(), 45, 0.05), f"{tag} was never split"
        new_scores, new_order = look()
        return sum(new_scores[id] != score for id, score in scores.items()), sum(map(str.__ne__, order, new_order))

    c.must("PUT", "/shop?timeout=30s", {"mappings": {"properties": {"n": {"type": "integer"}, "tags": {"type": "keyword"}}}})
    assert write(range(LISTINGS), lambda n: ["sale", "new"] if n % 2 else []) == 200
    before = changes("sale")
    if os.environ.pop("EPOCHAL_MAX_VERSION", None):
        assert c.command("restart").returncode == 0
        assert until(lambda: c.ask("POST", "/_epochal/upgrade/finish")[0] == 200, 30)
        assert until(lambda: c.status().get("cluster_version") == 7, 30)
    after = changes("new")
    return any(before + after) and f"of {LISTINGS} unwritten listings, (scores, places) changed: {before} before the upgrade, and {after} after it"


if not os.environ.get("CONTROL"):
    os.environ["EPOCHAL_MAX_VERSION"] = "6"
Cluster(25400, "--memory", "1G").attack(body)
