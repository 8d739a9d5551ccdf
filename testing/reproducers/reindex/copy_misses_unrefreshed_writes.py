#!/usr/bin/env python3
"""`epochal import --from` leaves out writes that OpenSearch acknowledged before the copy began, and exits with 0.

Promised: docs/switching.md: "The copy is of the moment when it began"; "Replay them: ... note its position before the copy, and afterwards replay from there".
Cause: a scroll sees only what has been refreshed, and the copy does not refresh (crates/epochal/src/import/remote.rs, `Scroll::open`).
Control: the same source, refreshed first. A copy that exits with 1 passes too.
"""
import http.server, threading
from rig import *

OLD = {str(id): {"price": 1} for id in range(100)}
ACKNOWLEDGED = {**{id: it for id, it in OLD.items() if id != "1"}, **{str(id): {"price": 2} for id in range(90, 150)}}
refreshed = {"control"}


def answer(method, path, body):
    index = path[0]
    if path[-1] == "_refresh":
        refreshed.add(index)
    if method == "GET" and len(path) == 1:
        return {index: {"aliases": {}, "mappings": {"properties": {"price": {"type": "long"}}}, "settings": {"index.refresh_interval": "30s"}}}
    return page(ACKNOWLEDGED if index in refreshed else OLD)


class OpenSearch(http.server.BaseHTTPRequestHandler):
    """Stands in for OpenSearch 3.9, in the few requests that matter here."""

    def do_GET(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0))).decode()
        text = json.dumps(answer(self.command, self.path.split("?")[0].split("/")[1:], body)).encode()
        self.send_response(200)
        self.send_header("Content-Length", str(len(text)))
        self.end_headers()
        self.wfile.write(text)

    do_POST = do_DELETE = do_GET
    log_message = lambda *_: None


def page(documents):
    hits = [{"_id": id, "_version": 1, "_source": source} for id, source in documents.items()]
    return {"_scroll_id": "1", "timed_out": False, "_shards": {"total": 1, "successful": 1, "failed": 0}, "count": len(hits),
            "hits": {"total": {"value": len(hits), "relation": "eq"}, "hits": hits}}


def serve(cluster):
    source = http.server.ThreadingHTTPServer(("127.0.0.1", cluster.port + 10), OpenSearch)
    threading.Thread(target=source.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{cluster.port + 10}"


def body(cluster):
    url = serve(cluster)

    def copy(index):
        done = cluster.cli("import", "--from", f"{url}/{index}", "--dir", cluster.dir)
        hits = cluster.must("GET", f"/{index}/_search?size=1000")["hits"]["hits"] if done.returncode == 0 else []
        return done.returncode, {hit["_id"]: hit["_source"] for hit in hits}

    assert copy("control") == (0, ACKNOWLEDGED), "the control failed"
    status, found = copy("listings")
    if status == 0 and found != ACKNOWLEDGED:
        wrong = sum(found.get(id) != ACKNOWLEDGED.get(id) for id in {*found, *ACKNOWLEDGED})
        return f"the copy exited with 0, and lacks {wrong} writes that were acknowledged before it began"


Cluster(22120, "--memory", "1G").attack(body)
