#!/usr/bin/env python3
"""A write that is acknowledged while `import --from` runs is never found by a new field, though the mapping is dynamic before and after.

Promised: docs/switching.md: "A document that a client writes there meanwhile stays"; docs/api.md: "A field that the mapping lacks is added as OpenSearch would add it".
Cause: crates/epochal/src/import/copy.rs, `create`, sets `dynamic: false` for all writers until the copy ends.
Control: the same write just after the copy. A write that is refused meanwhile passes too.
"""
import http.server, threading
from rig import *

PAGE = 200
is_halfway, may_go_on = threading.Event(), threading.Event()


def answer(method, path):
    if method == "GET" and len(path) == 1:
        return {"shop": {"aliases": {}, "mappings": {"properties": {"price": {"type": "long"}}}, "settings": {}}}
    is_next = method == "POST" and path == ["_search", "scroll"]
    if is_next:
        is_halfway.set()
        may_go_on.wait(60)
    return page({str(id + PAGE * is_next): {"price": id} for id in range(PAGE)}, 2 * PAGE)


class OpenSearch(http.server.BaseHTTPRequestHandler):
    """Stands in for OpenSearch 3.9, in the few requests that matter here."""

    def do_GET(self):
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        text = json.dumps(answer(self.command, self.path.split("?")[0].split("/")[1:])).encode()
        self.send_response(200)
        self.send_header("Content-Length", str(len(text)))
        self.end_headers()
        self.wfile.write(text)

    do_POST = do_DELETE = do_GET
    log_message = lambda *_: None


def page(documents, total):
    hits = [{"_id": id, "_version": 1, "_source": source} for id, source in documents.items()]
    return {"_scroll_id": "1", "timed_out": False, "_shards": {"total": 1, "successful": 1, "failed": 0}, "count": total,
            "hits": {"total": {"value": total, "relation": "eq"}, "hits": hits}}


def serve(cluster):
    source = http.server.ThreadingHTTPServer(("127.0.0.1", cluster.port + 10), OpenSearch)
    threading.Thread(target=source.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{cluster.port + 10}"


def body(c):
    assert until(c.takes_writes, 30)
    copy = subprocess.Popen([c.binary, "import", "--from", serve(c) + "/shop", "--dir", c.dir])
    assert is_halfway.wait(30)
    status, _ = c.ask("PUT", "/shop/_doc/during", {"price": 1, "colour": "red"})
    may_go_on.set()
    assert copy.wait(60) == 0
    c.must("PUT", "/shop/_doc/after", {"price": 1, "colour": "red"})
    found = [hit["_id"] for hit in c.must("POST", "/shop/_search", {"query": {"match": {"colour": "red"}}})["hits"]["hits"]]
    assert "after" in found, "the control failed"
    if status == 201 and "during" not in found:
        return f"{c.must('GET', '/shop/_source/during')} got a 201 and the copy exited with 0, but colour:red finds only {found}"


if __name__ == "__main__":
    Cluster(22300, "--memory", "1G").attack(body)
