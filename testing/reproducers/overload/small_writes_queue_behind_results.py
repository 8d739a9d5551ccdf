#!/usr/bin/env python3
"""On a slow link, a gateway's small writes queue behind a large document that another client gets back.

Promised: CHANGELOG.md: small writes do not queue behind their node's downloads (journal/bugs/e34-small-writes-queued-behind-feeds.md).

Cause: `ReadResults` is asked with `Hedge::Late` (gateway/src/write/batch.rs), on the connection of the small slices, and
in all three zones once it is late. It has the source of an update that asks for it. (A small write's results go through
`ReadAllResults` first.) A get's documents come on the connection of all small calls, which the write needs too.

The control is the same update without `_source`. It needs root, `unshare`, `ip` and `nft`.
"""
from rig import *
import contextlib, socket, threading

if not os.environ.get("IN_NAMESPACE"):
    os.execvpe("unshare", ["unshare", "-n", sys.executable, *sys.argv], {**os.environ, "IN_NAMESPACE": "1"})
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
PORTS = range(14503, 14520)
BYTES_PER_SECOND = 2 << 20
is_slow = threading.Event()


def pump(source, sink):
    try:
        while chunk := source.recv(1 << 16):
            time.sleep(len(chunk) / BYTES_PER_SECOND if is_slow.is_set() else 0)
            sink.sendall(chunk)
    except OSError:
        pass
    for end in (source, sink):
        with contextlib.suppress(OSError):
            end.shutdown(socket.SHUT_RDWR)


def proxy(port):
    """Each connection between nodes has a limit of its own, as its window gives it on a long link."""
    listener = socket.create_server(("127.0.0.1", port + 100))
    while True:
        near, far = listener.accept()[0], socket.socket()
        far.setsockopt(socket.SOL_SOCKET, socket.SO_MARK, 1)
        if far.connect_ex(("127.0.0.1", port)):
            near.close(), far.close()
            continue
        for source, sink in [(near, far), (far, near)]:
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=pump, args=(source, sink), daemon=True).start()


rules = "add table ip t; add chain ip t o { type nat hook output priority -100; }"
for port in PORTS:
    rules += f"; add rule ip t o meta mark != 1 tcp dport {port} redirect to :{port + 100}"
    threading.Thread(target=proxy, args=(port,), daemon=True).start()
subprocess.run(["nft", rules], check=True)
del sys.argv[2:]  # The namespace has all ports free.


def body(cluster):
    cluster.must("PUT", "/shop", {"mappings": {"dynamic": False}})
    cluster.must("PUT", "/shop/_doc/large?timeout=60s", {"n": 1, "text": "x" * (10 << 20)})
    # One that has no replica of the partition.
    via = next(name for name, node in cluster.nodes().items() if node.get("url") and not any("partition" in entry for _, entries, _ in os.walk(cluster.data(name)) for entry in entries))
    say("through", via)
    time.sleep(3)
    is_slow.set()

    def small():
        began = time.time()
        return cluster.ask("PUT", "/shop/_doc/small", {"n": 1}, via=via)[0], round(time.time() - began, 1)

    def beside(name, large):
        sender = threading.Thread(target=large)
        sender.start()
        writes = []
        while sender.is_alive() or len(writes) < 3:
            writes.append(small())
        say(name, len(writes), "small writes, of which the slowest:", sorted(writes, key=lambda it: -it[1])[:3])
        return max(seconds for _, seconds in writes)

    update = lambda shown: lambda: cluster.ask("POST", "/shop/_update/large?timeout=60s", {"doc": {"n": 1}, "_source": shown}, via=via)
    small()
    control = beside("beside an update:", update(False))
    larges = {"an update that asks for its source": update(True), "a get": lambda: cluster.ask("GET", "/shop/_doc/large?timeout=60s", via=via)}
    worst = {name: beside(f"beside {name}:", large) for name, large in larges.items()}
    return "; ".join(f"a small write took {seconds} s beside {name}" for name, seconds in worst.items() if seconds > control + 3)


Cluster(14500, "--nodes", "6", "--partitions", "1", "--memory", "2G").attack(body)
