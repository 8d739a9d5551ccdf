#!/usr/bin/env python3
"""A backup that is made while a copy runs, or after one has failed, restores that index as a whole one that ignores new fields for good.

Promised: docs/operations.md: `GET /_epochal/fills` lists the indexes that are unfinished; journal/bugs/t-a-resumed-copy-ignored-new-fields.md.
Cause: crates/api/src/manage/backup.rs, `definition`: it leaves out the alias that says that the rules are suspended, but saves `"dynamic": false`.
Control: a backup from after the copy. It passes too if the backup or the restore fails or warns, or the new field is refused.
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
    backups = {}
    back_up = lambda name: backups.update({name: c.cli("backup", f"{c.dir}/{name}", "--dir", c.dir)})
    pages = [[hit(id, 1, {"price": id})] for id in range(2)]
    mappings = {"properties": {"price": {"type": "long"}}}
    assert Source(c.port + 10).copy(c, "shop", mappings, pages, lambda: back_up("during"))[0] == 0
    back_up("after")

    def is_silently_ignored(name):
        c.ask("DELETE", "/shop"), c.ask("DELETE", "/canary")
        said = [backups[name], c.cli("restore", f"{c.dir}/{name}", "--dir", c.dir)]
        say(name, [(it.returncode, it.stdout, it.stderr) for it in said], c.ask("GET", "/shop/_mapping")[1])
        if any(it.returncode or "shop" in it.stdout + it.stderr for it in said):
            return False
        is_taken = c.ask("PUT", "/shop/_doc/new", {"colour": "red"})[0] == 201
        return is_taken and c.must("GET", "/shop/_count?q=colour:red")["count"] == 0

    assert not is_silently_ignored("after"), "the control failed"
    return is_silently_ignored("during") and "the restored index passes for finished, and no search finds a new field in it"


Cluster(24000, "--memory", "1G").attack(body)
