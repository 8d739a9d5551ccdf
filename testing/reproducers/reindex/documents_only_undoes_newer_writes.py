#!/usr/bin/env python3
"""`import --from --documents-only` puts an old document over a client's newer one, and gives it a version above that, so that no replay can mend it.

Promised: docs/switching.md: "A document that a client writes there meanwhile stays, and is reported as left out"; step 4, "Replay them".
Cause: crates/epochal/src/import/loader.rs, `deliver`: after a version conflict, `drop_version` sends the old document again without its version.
Control: the same without `--documents-only`. It passes too if the replay mends the document.
"""
import http.server, threading
from rig import *

is_halfway, may_go_on = threading.Event(), threading.Event()


def answer(method, path):
    if method == "GET" and len(path) == 1:
        return {"shop": {"aliases": {}, "mappings": {"properties": {"price": {"type": "long"}}}, "settings": {}}}
    is_next = method == "POST" and path == ["_search", "scroll"]
    if is_next:
        is_halfway.set()
        may_go_on.wait(60)
    return page({str(id + 200 * is_next): {"price": id} for id in range(200)}, 400)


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
    url = serve(c)

    def outcome(index, *more):
        is_halfway.clear(), may_go_on.clear()
        copy = subprocess.Popen([c.binary, "import", index, "--from", url + "/shop", "--dir", c.dir, *more])
        assert is_halfway.wait(30)
        write = lambda: c.ask("PUT", f"/{index}/_doc/300?version=2&version_type=external", {"price": 999})[0]
        delete = lambda: c.ask("DELETE", f"/{index}/_doc/301?version=2&version_type=external")[0]
        assert (write(), delete()) == (201, 404)
        may_go_on.set()
        say(index, "exits with", copy.wait(60), "and the replay gets", write(), delete())
        return c.must("GET", f"/{index}/_source/300")["price"], c.ask("GET", f"/{index}/_doc/301")[0]

    assert outcome("control") == (999, 404), "the control failed"
    c.must("PUT", "/shop?timeout=30s", {"mappings": {"properties": {"price": {"type": "long"}}}})
    if (got := outcome("shop", "--documents-only")) != (999, 404):
        return f"after the replay, the price that was set to 999 is {got[0]}, and the deleted document gives a {got[1]}"


Cluster(22500, "--memory", "1G").attack(body)
