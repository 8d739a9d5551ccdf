#!/usr/bin/env python3
"""Two late messages make one member of the coordinator ignore another for good. Health is green, until the third stops and all writes do.

Promised (65, docs/guarantees.md): with any one replica of each set out of action, requests succeed.

What happens: a follower restarts twice while its link to the other follower is bad. The short-lived process's connection stalls, and so does the first
that the new one sends its fence on. It connects again, and all is green. Then the stalled bytes arrive, those of the new process first.
When the leader is killed, the other two never elect one, though the network is sound. No byte is changed, dropped or repeated.

Cause: `Tickets::hear` (crates/consensus/src/links.rs) takes whichever other ticket comes next after a fence for that of a successor, even
in an envelope that is not valid. Here it is that of a dead predecessor which was never heard,
so the living process's ticket is retired, and it never issues another.

Control (CONTROL=1): the old process's bytes arrive first. bb576157 passes either way.
"""
import socket, struct
from hand_started import *

HELLO_BYTES, HEADER_BYTES, TAG_BYTES, ENVELOPE, FENCE = 12, 32, 4, 100, 101


class Relayed(HandStarted):
    """Each node is reached through a relay, which can stall a connection from a given request on."""

    def up(self):
        self.stalls = {}
        for name, port in self.ports.items():
            threading.Thread(target=self.relay, args=(name, socket.create_server(("127.0.0.1", port))), daemon=True).start()
        super().up()

    def start(self, *names, flags=()):
        seeds = ",".join(f"127.0.0.1:{port}" for port in self.ports.values())
        for name in names:
            words = f"node --name {name} --zone {name[0]} --roles {ALL_ROLES} --seeds {seeds} --memory 1G --threads 2"
            words += f" --listen 127.0.0.1:{self.ports[name] + 10} --advertise 127.0.0.1:{self.ports[name]}"
            words += f" --http {self.nodes()[name]['url'].split('//')[1]}"
            with open(f"{self.dir}/logs/{name}.log", "a") as log:
                self.processes[name] = subprocess.Popen([self.binary, *words.split(), "--dir", self.data(name), *flags], stderr=log)

    def stall(self, sender, receiver, method):
        """Gives an event that is set once a connection has stalled, and one that lets it go on."""
        events = self.stalls[list(self.roles).index(sender), receiver, method] = threading.Event(), threading.Event()
        return events

    def relay(self, name, listener):
        while True:
            near = listener.accept()[0]
            try:
                far = socket.create_connection(("127.0.0.1", self.ports[name] + 10))
            except OSError:
                near.close()
                continue
            for pieces, sink in (self.requests(near, name), far), (iter(lambda far=far: far.recv(65536), b""), near):
                sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.pump, args=(pieces, sink), daemon=True).start()

    def requests(self, source, receiver):
        stream = source.makefile("rb")
        yield stream.read(HELLO_BYTES)
        while len(header := stream.read(HEADER_BYTES)) == HEADER_BYTES:
            length, method = struct.unpack_from("<I2xH", header)
            request = stream.read(length)
            # Both kinds of request have the sender's seat behind the tag of their version.
            if events := length > TAG_BYTES and self.stalls.pop((request[TAG_BYTES], receiver, method), None):
                events[0].set()
                events[1].wait()
            yield header + request

    def pump(self, pieces, sink):
        try:
            try:
                for piece in pieces:
                    sink.sendall(piece)
            finally:
                time.sleep(0.05)
                sink.shutdown(socket.SHUT_WR)
        except OSError:
            pass


def body(c):
    time.sleep(2)
    leader = c.status()["leader"]
    restarted, other = (name for name in c.roles if name != leader)
    c.kill(restarted)
    has_stalled, old = c.stall(restarted, other, ENVELOPE)
    c.start(restarted)
    assert has_stalled.wait(5)
    c.kill(restarted)
    has_stalled, new = c.stall(restarted, other, FENCE)
    c.start(restarted)
    assert has_stalled.wait(10)
    time.sleep(4.5)
    assert until(lambda: c.is_green(leader) and c.takes_writes(restarted), 20)
    for connection in (old, new) if os.environ.get("CONTROL") else (new, old):
        connection.set()
        time.sleep(0.02)
    time.sleep(5)
    assert c.status()["leader"] == leader
    say(f"{restarted} has restarted, and health is {c.must('GET', '/_cluster/health')['status']}; killing the leader, {leader}")
    c.kill(leader)
    if not until(lambda: c.takes_writes(other), 40):
        return f"{restarted} and {other} run and reach each other, and have taken no write for 40 s"


Relayed({zone + "1": ALL_ROLES for zone in "abc"}).attack(body)
