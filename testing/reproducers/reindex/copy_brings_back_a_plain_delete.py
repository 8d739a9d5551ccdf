#!/usr/bin/env python3
"""`import --from` brings back a document that a client has deleted meanwhile with a plain DELETE, and exits with 0.

Promised: docs/switching.md: "What a client writes later stays", and "A document that a client writes there meanwhile stays, and is reported as left out".
Cause: crates/epochal/src/import/loader.rs, `send`: only a conflict makes it look at the epoch, and a create with `external_gte` passes a deletion
whose version is not higher.
Control: the client overwrites the document, with no version either.
"""
import http.server, threading
from rig import *


class Source:
    """Stands in for OpenSearch. Its second page waits for `may_go_on`."""
    def __init__(self, port):
        self.is_halfway, self.may_go_on = threading.Event(), threading.Event()
        source = self
        class Handler(http.server.BaseHTTPRequestHandler):
            def do_GET(self):
                self.rfile.read(int(self.headers.get("Content-Length", 0)))
                text = json.dumps(source.answer(self.command, self.path.split("?")[0].split("/")[1:]),separators=(",",":")).encode()
                self.send_response(200)
                self.send_header("Content-Length", str(len(text)))
                self.end_headers()
                self.wfile.write(text)
            do_POST = do_DELETE = do_GET
            log_message = lambda *_: None
        threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1", port), Handler).serve_forever, daemon=True).start()
        self.url = f"http://127.0.0.1:{port}/shop"
    def answer(self, method, path):
        if method == "GET" and len(path) == 1:
            return {"shop": {"aliases": {}, "mappings": self.mappings, "settings": {}}}
        is_next = method == "POST" and path == ["_search", "scroll"]
        if is_next:
            self.is_halfway.set()
            self.may_go_on.wait(60)
        return {"_scroll_id": "1", "timed_out": False, "_shards": {"total": 1, "successful": 1, "failed": 0},
                "hits": {"total": {"value": sum(map(len, self.pages))}, "hits": self.pages[is_next]}}
    def copy(self, c, index, mappings, pages, meanwhile, *more):
        self.mappings, self.pages = mappings, pages
        self.is_halfway.clear(), self.may_go_on.clear()
        copy = subprocess.Popen([c.binary, "import", index, "--from", self.url, "--dir", c.dir, *more], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        until(lambda: self.is_halfway.is_set() or copy.poll() is not None, 60, 0.05)
        meanwhile()
        self.may_go_on.set()
        output = copy.communicate(timeout=120)[0]
        return copy.returncode, output[-500:]


def hit(id, version, source, **more): return {"_id": str(id), "_version": version, "_source": source, **more}


def body(c):
    assert until(c.takes_writes, 30)
    source = Source(c.port + 10)
    pages = lambda version: [[hit(0, 1, {"price": 1})], [hit(1, version, {"price": version})]]

    def outcome(index, *write):
        assert source.copy(c, index, {}, pages(1), lambda: None)[0] == 0
        # The source's document has been edited once since that trial, and the copy is brought up to date.
        ended = source.copy(c, index, {}, pages(2), lambda: c.must(write[0], f"/{index}/_doc/1", *write[1:]), "--documents-only")
        say(index, ended)
        return ended[0], c.ask("GET", f"/{index}/_source/1")

    assert outcome("control", "PUT", {"price": 999})[1] == (200, {"price": 999}), "the control failed"
    code, (status, document) = outcome("shop", "DELETE")
    return status != 404 and f"the deleted document is back as {document}, and the copy exited with {code}"


if __name__ == "__main__":
    Cluster(24000, "--memory", "1G").attack(body)
