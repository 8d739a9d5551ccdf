#!/usr/bin/env python3
"""`import --from` of an index whose `_source` has `excludes` loses those fields, and exits with 0; with `--documents-only` it says nothing.

Promised: `--skip-unsupported`: "The documents stay whole"; docs/switching.md: "Epochal ignores nothing that could change an answer".
Cause: crates/epochal/src/import/remote.rs checks only that a hit has some `_source`; copy.rs:46 skips the survey for `--documents-only`.
Control: the same index without `excludes`. A copy that exits with 1, or names the field, passes too.
"""
import http.server, threading
from rig import *

PROPERTIES = {"title": {"type": "text"}, "description": {"type": "text"}}


def answer(method, path):
    is_lean = path[0] == "lean"
    if method == "GET" and len(path) == 1:
        source = {"_source": {"excludes": ["description"]}} if is_lean else {}
        return {path[0]: {"aliases": {}, "mappings": {**source, "properties": PROPERTIES}, "settings": {}}}
    return page({"1": {"title": "table"} if is_lean else {"title": "table", "description": "oak"}}, 1)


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

    def is_lost(source, option):
        index = source + option
        if option == "--documents-only":
            c.must("PUT", f"/{index}?timeout=30s", {"mappings": {"properties": PROPERTIES}})
        done = c.cli("import", index, "--from", f"{url}/{source}", option, "--dir", c.dir)
        say(index, done.returncode, repr(done.stdout + done.stderr))
        is_silent = done.returncode == 0 and "description" not in done.stdout + done.stderr
        return is_silent and c.must("GET", f"/{index}/_count?q=description:oak")["count"] == 0

    options = ["--skip-unsupported", "--documents-only"]
    assert not any(is_lost("whole", option) for option in options), "the control failed"
    if lost := [option for option in options if is_lost("lean", option)]:
        return f"with {' and with '.join(lost)}, the description is mapped, and gone from every document"


Cluster(22320, "--memory", "1G").attack(body)
