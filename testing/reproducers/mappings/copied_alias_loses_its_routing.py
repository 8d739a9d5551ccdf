#!/usr/bin/env python3
"""After `import --from`, an alias that had a `routing` no longer reaches the documents that were written through it.

An alias with a filter and a routing is OpenSearch's usual way to give each seller a part of one index. Documents that
are written through it get that routing, and the application never names it. The copy keeps each document's routing and
drops the alias's, with exit status 0 and without a note. So through the alias a get finds nothing, an update is a 404,
writing the document again is a 409, and a delete answers `not_found` in a bulk without `errors` while the listing
stays on sale. OpenSearch 3.9 carries out all four.

Promises: docs/switching.md, "Your application keeps its client and its requests" and that `--check` lists everything
which cannot be taken (284, 285); nothing that could change an answer is silently ignored (43).

Cause: `crates/api/src/manage/aliases.rs` ignores `routing`, `index_routing` and `search_routing` without a warning, so
`Survey::of` in `crates/epochal/src/import/survey.rs` sees no obstacle. But `line::parse` keeps each `_routing`, and a
document with a routing is reached only by a request that repeats it.

Control: the same copy of an index whose alias and documents have no routing. A refusal that names the routing passes.
"""
from rig import *
from import_sources import *


def move(cluster, index, routing):
    alias = f"{index}-seller"
    options = {"filter": {"term": {"seller": 7}}, **({"index_routing": routing, "search_routing": routing} if routing else {})}
    definition = {"aliases": {alias: options}, "mappings": {"properties": {"seller": {"type": "long"}, "stock": {"type": "long"}}}}
    extra = {"_routing": routing} if routing else {}
    hits = [{"_index": index, "_id": str(n), "_version": 1, **extra, "_source": {"seller": 7, "stock": 5}} for n in range(4)]
    with source_server(index, definition, hits) as url:
        done = cluster.cli("import", "--from", url, "--url", cluster.nodes()["a1"]["url"])
    say(f"{index}: exit {done.returncode}, {(done.stdout + done.stderr).strip()!r}")
    if done.returncode != 0:
        assert routing and "routing" in done.stderr, done.stderr
        return []
    deleted = cluster.ask("POST", f"/{alias}/_bulk", [{"delete": {"_id": "3"}}])[1]
    got = {
        "a get": cluster.ask("GET", f"/{alias}/_doc/0")[0],
        "an update": cluster.ask("POST", f"/{alias}/_update/1", {"doc": {"stock": 4}})[0],
        "writing again": cluster.ask("PUT", f"/{alias}/_doc/2", {"seller": 7, "stock": 3})[0],
        "a delete": deleted["items"][0]["delete"]["status"],
    }
    wrong = [f"{what} got {status}" for what, status in got.items() if status != 200]
    if "3" in ids(cluster.must("GET", f"/{alias}/_search")):
        wrong.append(f"the deleted listing is still found, after a bulk with errors={deleted['errors']}")
    return wrong


def body(cluster):
    assert not move(cluster, "plain", None), "the control failed"
    wrong = move(cluster, "routed", "7")
    return wrong and "the copy succeeded, but through its alias " + "; ".join(wrong)


Cluster(16300).attack(body)
