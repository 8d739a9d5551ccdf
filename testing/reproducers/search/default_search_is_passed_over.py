#!/usr/bin/env python3
"""An index's `default_search` analyzer is passed over for every text of an index that was copied from OpenSearch, and for any text with an `analyzer`.

Promised: docs/api.md: "`default` and `default_search` have their usual meaning"; docs/switching.md: "a search that succeeds means what it did".
Cause: `Analyzer::of_searches` (crates/source/src/analyzer/mod.rs) takes the field's `analyzer` before `default_search`; OpenSearch takes it after.
And where there is a `default_search`, OpenSearch shows `"analyzer": "default"` on every text that names none, so a copy has that.
Control: a text without an `analyzer`. The definition and the hits below are those that OpenSearch 3.9 gave.
"""
import http.server, threading
from rig import *

SETTINGS = {
    "index.analysis.filter.starts.type": "edge_ngram", "index.analysis.filter.starts.min_gram": "1", "index.analysis.filter.starts.max_gram": "10",
    "index.analysis.analyzer.default.tokenizer": "standard", "index.analysis.analyzer.default.filter": ["lowercase", "starts"],
    "index.analysis.analyzer.typed.tokenizer": "standard", "index.analysis.analyzer.typed.filter": ["lowercase", "starts"],
    "index.analysis.analyzer.default_search.type": "standard",
}
TITLES = {"table": "table", "teak": "teak chairs", "lamp": "lamp"}
QUERY = {"query": {"match": {"title": "table"}}}


def definition(**options):
    return {"settings": SETTINGS, "mappings": {"properties": {"title": {"type": "text", **options}}}}


class OpenSearch(http.server.BaseHTTPRequestHandler):
    """Stands in for an index that was created with `definition()`."""

    def do_GET(self):
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        hits = [{"_id": id, "_version": 1, "_source": {"title": title}} for id, title in TITLES.items()]
        answer = {"_scroll_id": "1", "timed_out": False, "_shards": {"total": 1, "successful": 1, "failed": 0},
                  "hits": {"total": {"value": len(hits), "relation": "eq"}, "hits": hits}}
        if self.command == "GET":
            answer = {"copied": {"aliases": {}, **definition(analyzer="default")}}
        text = json.dumps(answer).encode()
        self.send_response(200)
        self.send_header("Content-Length", str(len(text)))
        self.end_headers()
        self.wfile.write(text)

    do_POST = do_DELETE = do_GET
    log_message = lambda *_: None


def body(cluster):
    def found(index):
        return sorted(hit["_id"] for hit in cluster.must("POST", f"/{index}/_search", QUERY)["hits"]["hits"])

    def found_in_new(index, **options):
        cluster.must("PUT", f"/{index}", definition(**options))
        cluster.must("POST", f"/{index}/_bulk", [line for id, it in TITLES.items() for line in ({"index": {"_id": id}}, {"title": it})])
        return found(index)

    assert found_in_new("control") == ["table"], "the control failed"
    source = http.server.ThreadingHTTPServer(("127.0.0.1", cluster.port + 10), OpenSearch)
    threading.Thread(target=source.serve_forever, daemon=True).start()
    done = cluster.cli("import", "--from", f"http://127.0.0.1:{cluster.port + 10}/copied", "--dir", cluster.dir)
    assert done.returncode == 0, done.stderr
    wrong = []
    if (hits := found("copied")) != ["table"]:
        wrong.append(f"in a copy, `table` finds {hits}")
    if (hits := found_in_new("own", analyzer="typed")) != ["table"]:
        wrong.append(f"in a text with an analyzer of its own, `table` finds {hits}")
    cluster.must("POST", "/copied/_delete_by_query", QUERY)
    if (left := cluster.must("GET", "/copied/_count")["count"]) != 2:
        wrong.append(f"deleting by that query leaves {left} of 3 documents, and not 2")
    return "; ".join(wrong)


Cluster(23100, "--memory", "1G").attack(body)
