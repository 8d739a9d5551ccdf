#!/usr/bin/env python3
"""`epochal import --from` an index with segment replication leaves out acknowledged writes, and exits with 0.

Promised: docs/switching.md: "The copy is of the moment when it began"; "Pause them. Stop writing, copy, and switch."
Cause: with `index.replication.type: SEGMENT`, `_refresh` answers once the primaries have refreshed. Replicas fetch the new segments
afterwards, and the scroll may read any copy of a shard (crates/epochal/src/import/remote.rs, `Scroll::open`).
Control: the same index with `DOCUMENT`. A copy that exits with 1 passes too.

OPENSEARCH=URL takes a real one of two nodes (`testing/peer/opensearch up --nodes 2`), in which it replaces the indexes `lagging-*`.
Without it a stand-in answers as 3.9 did: only a search with `preference=_primary` or `_primary_first` sees the last writes.
"""
import http.server, threading, urllib.error, urllib.request
from rig import *

OLD = {str(id): {"price": 1} for id in range(500)}
NEW = {str(id): {"price": 2} for id in range(400, 700)}
ACKNOWLEDGED = {**OLD, **NEW}
ROUNDS = 3


class StandIn(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        path, _, query = self.path.partition("?")
        index = path.split("/")[1]
        kind = "SEGMENT" if "segment" in index else "DOCUMENT"
        seen = ACKNOWLEDGED if kind == "DOCUMENT" or "preference=_primary" in query else OLD
        hits = [{"_id": id, "_version": 1, "_source": source} for id, source in seen.items()]
        answer = {"_scroll_id": "1", "timed_out": False, "_shards": {"total": 2, "successful": 2, "failed": 0},
                  "hits": {"total": {"value": len(hits), "relation": "eq"}, "hits": hits}}
        if path == f"/{index}":
            settings = {"index.refresh_interval": "30s", "index.replication.type": kind, "index.number_of_replicas": "1"}
            answer = {index: {"aliases": {}, "mappings": {"properties": {"price": {"type": "long"}}}, "settings": settings}}
        text = json.dumps(answer).encode()
        self.send_response(200)
        self.send_header("Content-Length", str(len(text)))
        self.end_headers()
        self.wfile.write(text)

    do_POST = do_DELETE = do_GET
    log_message = lambda *_: None


def fill(url, index, kind):
    def ask(method, path, *lines):
        text = "".join(json.dumps(line) + "\n" for line in lines).encode()
        request = urllib.request.Request(f"{url}/{index}{path}", text or None, {"Content-Type": "application/json"}, method=method)
        assert not json.load(urllib.request.urlopen(request, timeout=60)).get("errors")

    ask("DELETE", "?ignore_unavailable=true")
    settings = {"number_of_shards": 2, "number_of_replicas": 1, "replication.type": kind, "refresh_interval": "30s"}
    ask("PUT", "?wait_for_active_shards=all", {"settings": settings, "mappings": {"properties": {"price": {"type": "long"}}}})
    for documents, query in (OLD, "?refresh=true"), (NEW, ""):
        ask("POST", f"/_bulk{query}", *(line for id, it in documents.items() for line in ({"index": {"_id": id}}, it)))
        time.sleep(1.5)


def body(cluster):
    url = real = os.environ.get("OPENSEARCH")
    if not real:
        source = http.server.ThreadingHTTPServer(("127.0.0.1", cluster.port + 10), StandIn)
        threading.Thread(target=source.serve_forever, daemon=True).start()
        url = f"http://127.0.0.1:{cluster.port + 10}"

    def writes_lost(kind, round):
        """None if the copy failed."""
        index = f"lagging-{kind.lower()}-{round}"
        if real:
            fill(url, index, kind)
        if cluster.cli("import", "--from", f"{url}/{index}", "--dir", cluster.dir).returncode != 0:
            return None
        found = {hit["_id"]: hit["_source"] for hit in cluster.must("GET", f"/{index}/_search?size=1000")["hits"]["hits"]}
        return sum(found.get(id) != source for id, source in ACKNOWLEDGED.items())

    assert all(writes_lost("DOCUMENT", round) == 0 for round in range(ROUNDS)), "the control failed"
    lost = [writes_lost("SEGMENT", round) for round in range(ROUNDS)]
    if any(lost):
        return f"copies exited with 0, and lack {lost} of the last {len(NEW)} writes that were acknowledged before they began"


Cluster(23100, "--memory", "1G").attack(body)
