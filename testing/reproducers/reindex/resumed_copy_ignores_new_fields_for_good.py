#!/usr/bin/env python3
"""After Ctrl-C, `import --from` advises `--documents-only`. That exits with 0, and leaves an index that ignores every new field for good.

Promised: docs/switching.md: "Epochal ignores nothing that could change an answer"; the command's own advice.
Cause: crates/epochal/src/import/copy.rs:117 makes the index with `dynamic: false` and no templates, and line 64 offers to fill it as it is.
Control: a copy that is not interrupted. A `--documents-only` that refuses the unfinished index passes too.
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
    source.handle_error = lambda *_: None
    threading.Thread(target=source.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{cluster.port + 10}"


def body(c):
    assert until(c.takes_writes, 30)
    options = ["--from", serve(c) + "/shop", "--dir", c.dir]
    first = subprocess.Popen([c.binary, "import", "shop", *options], preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL))
    assert is_halfway.wait(30)
    first.send_signal(signal.SIGINT)
    may_go_on.set()
    first.wait(30)

    def copy(index, *more):
        done = c.cli("import", index, *options, *more)
        say(index, *more, done.returncode, repr(done.stdout + done.stderr))
        return done.returncode == 0

    def finds_a_new_field(index):
        c.must("PUT", f"/{index}/_doc/new", {"price": 1, "colour": "red"})
        return c.must("GET", f"/{index}/_count?q=colour:red")["count"] == 1

    assert copy("control") and finds_a_new_field("control"), "the control failed"
    if (copy("shop") or copy("shop", "--documents-only")) and not finds_a_new_field("shop"):
        return f"the copy ended well, but a new field is never found: {c.must('GET', '/shop/_mapping')['shop']}"


Cluster(22480, "--memory", "1G").attack(body)
