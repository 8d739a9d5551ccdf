#!/usr/bin/env python3
"""An order that is held up between the command and a gateway is still carried out late, and undoes a later one.

Promised: journal/bugs/t-a-late-order-removed-a-new-node.md; the commit's "carry out no order that comes late".
Cause: crates/coordinator/src/client.rs, `order`: the roster's version is the gateway's when the order arrives, and the command names none.
The link here takes 20 ms for the end of a connection to follow its data, as one of a round trip does after a retransmission.
Control: the link drops what it held.
"""
import socket, threading
from rig import *


def body(c):
    assert until(c.takes_writes, 30)
    url = lambda name: c.nodes()[name]["url"]
    listener, heals, drops = socket.create_server(("127.0.0.1", c.port + 60)), threading.Event(), threading.Event()

    def pump(source, sink):
        try:
            while data := source.recv(65536):
                if data.startswith(b"PUT") and heals.wait(60) and drops.is_set():
                    break
                sink.sendall(data)
            time.sleep(float(os.environ.get("LAG", 0.02)))
            sink.shutdown(socket.SHUT_WR)
        except OSError:
            pass

    def relay():
        for _ in range(1000):
            near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", int(url("a1").rsplit(":", 1)[1])))
            for ends in (near, far), (far, near):
                threading.Thread(target=pump, args=ends, daemon=True).start()

    def outcome():
        heals.clear()
        assert c.cli("nodes", "set", "--copy-rate", "7", "--url", f"http://127.0.0.1:{c.port + 60},{url('b1')}").returncode == 0
        assert c.cli("nodes", "set", "--copy-rate", "8", "--url", url("b1")).returncode == 0
        time.sleep(1)
        heals.set()
        time.sleep(2)
        return c.status()["policy"]["copy_rate"]

    threading.Thread(target=relay, daemon=True).start()
    drops.set()
    assert outcome() == 8, "the control failed"
    drops.clear()
    return outcome() != 8 and "the rate was set to 7 and then to 8, and is 7 again"


Cluster(24000, "--memory", "1G").attack(body)
