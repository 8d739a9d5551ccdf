#!/usr/bin/env python3
"""`epochal import --from URL/ALIAS --documents-only` copies the whole index behind a filtered alias, says nothing, and exits with 0.

Promised: docs/switching.md: "Epochal ignores nothing that could change an answer".
Cause: crates/epochal/src/import/copy.rs:44 resolves the name, and line 55 scrolls the index itself, and not the name that was given.
Control: the index by its own name. A copy that exits with 1 passes too.
"""
import http.server, threading
from rig import *

ALL = {str(id): {"seller": "ann" if id < 10 else "bob"} for id in range(100)}
ANNS = {id: it for id, it in ALL.items() if it["seller"] == "ann"}
MAPPINGS = {"properties": {"seller": {"type": "keyword"}}}


def answer(method, path, body):
    if method == "GET" and len(path) == 1:
        return {"orders": {"aliases": {"ann": {"filter": {"term": {"seller": "ann"}}}}, "mappings": MAPPINGS, "settings": {}}}
    return page(ANNS if path[0] == "ann" or '"ann"' in body else ALL)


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

    def copy(name):
        cluster.must("PUT", f"/{name}?timeout=30s", {"mappings": MAPPINGS})
        done = cluster.cli("import", name, "--from", f"{url}/{name}", "--documents-only", "--dir", cluster.dir)
        say(name, repr(done.stdout + done.stderr))
        return done.returncode, cluster.must("GET", f"/{name}/_count")["count"]

    assert copy("orders") == (0, len(ALL)), "the control failed"
    status, count = copy("ann")
    if status == 0 and count != len(ANNS):
        return f"the alias has {len(ANNS)} documents, and its copy {count}"


Cluster(22140, "--memory", "1G").attack(body)
