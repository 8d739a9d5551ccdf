#!/usr/bin/env python3
"""`restore` exits 0, and leaves an index with `"dynamic": false` and no dynamic templates, if one of its requests is held up.

While it loads an index, it turns the rules for unknown fields off with a `PUT _mapping`, and puts them back with another. Both
are retried without an `Idempotency-Key` (`fill.rs`, `OwnIndex::ask`). So a first attempt that arrives after its retry is
applied again. Here a proxy stalls one connection, past the command's patience, and delivers it while the next index is loaded.
CONTROL=1 drops that request instead.
"""
import socket, threading
from rig import *

RULES = {"dynamic_templates": [{"words": {"match_mapping_type": "string", "mapping": {"type": "keyword"}}}]}


def proxy(listener, port):
    """Passes all on, but for the first `PUT _mapping`. That goes on just before the `_count` of the second index."""
    held, counts = [], []

    def back(source, sink):
        try:
            while data := source.recv(1 << 16):
                sink.sendall(data)
        except OSError:
            pass

    def serve(client):
        gateway = socket.create_connection(("127.0.0.1", port))
        threading.Thread(target=back, args=(gateway, client), daemon=True).start()
        while data := client.recv(1 << 16):
            line = data.split(b"\r\n")[0]
            if line.startswith(b"PUT") and b"/_mapping" in line and not held:
                while more := client.recv(1 << 16):
                    data += more
                say("held up until the command gave up on it:", line.decode())
                return held.append((gateway, data))
            if line.startswith(b"GET") and b"/_count" in line:
                counts.append(line)
                if len(counts) == 2 and not os.environ.get("CONTROL"):
                    held[0][0].sendall(held[0][1])
                    time.sleep(0.5)
            gateway.sendall(data)

    while True:
        threading.Thread(target=serve, args=(listener.accept()[0],), daemon=True).start()


def body(c):
    for index in "listings", "orders":
        c.must("PUT", f"/{index}", {"mappings": RULES})
        c.must("PUT", f"/{index}/_doc/1", {"title": "oak"})
    before = c.must("GET", "/listings/_mapping")
    assert c.cli("backup", f"{c.dir}/backup", "--dir", c.dir).returncode == 0
    for index in "listings", "orders":
        c.must("DELETE", f"/{index}")

    listener = socket.create_server(("127.0.0.1", 0))
    threading.Thread(target=proxy, args=(listener, c.port), daemon=True).start()
    restored = c.cli("restore", f"{c.dir}/backup", "--url", f"http://127.0.0.1:{listener.getsockname()[1]}")
    say("restore exited", restored.returncode, restored.stdout.strip(), restored.stderr.strip())
    after = c.must("GET", "/listings/_mapping")
    if restored.returncode != 0 or after == before:
        return None
    c.must("PUT", "/listings/_doc/2", {"title": "ash", "colour": "red"})
    found = c.must("POST", "/listings/_count", {"query": {"term": {"colour": "red"}}})["count"]
    return f"the mapping was {before}, and is {after}. A search for a new document's colour finds {found}"


Cluster(23200, "--memory", "1G").attack(body)
