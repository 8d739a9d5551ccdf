#!/usr/bin/env python3
"""After a power cut, two members take each other's tenure away once a second, and nothing is served until chance parts them.

All three nodes lose power, and c1 is the last to answer again. a1 and b1 have both waited for it, so they claim their tenures at the same moment.
The longer the round trip, the longer that lasts. Here each link takes DELAY seconds each way, and loses nothing. Both log that there is
"another process in this one's seat", though there is none.

Promised (docs/guarantees.md, Known limits): a member that waits for a zone goes on once that is back.
Cause: their fences cross, and each has the sender's new tenure and the receiver's old one, for which `Holders::doubt` in `consensus/tenure.rs`
gives up the receiver's claim. Both then sleep for the same `RESTART_PAUSE` in `consensus/incarnation.rs`, so their next fences cross too.
Control: the same power cut, after which the nodes start a second apart and c1 is not held up, with links that have no delay.
"""
import asyncio
from hand_started import *

DELAY = float(os.environ.get("DELAY", 0.03))
ROUNDS, PATIENCE = int(os.environ.get("ROUNDS", 6)), int(os.environ.get("PATIENCE", 20))
NAMES = ["a1", "b1", "c1"]


class Distant(HandStarted):
    delay = 0

    async def pump(self, source, sink):
        line = asyncio.Queue()

        async def deliver():
            while (item := await line.get())[1]:
                await asyncio.sleep(max(0, item[0] - time.monotonic()))
                if not sink.is_closing():
                    sink.write(item[1])
            sink.close()

        delivery, data = asyncio.create_task(deliver()), True
        while data:
            try:
                data = await source.read(1 << 16)
            except OSError:
                data = b""
            line.put_nowait((time.monotonic() + self.delay, data))
        await delivery

    async def proxy(self):
        for port in self.ports.values():
            async def accept(reader, writer, port=port):
                try:
                    far_reader, far_writer = await asyncio.open_connection("127.0.0.1", port + 10)
                except OSError:
                    return writer.close()
                await asyncio.gather(self.pump(reader, far_writer), self.pump(far_reader, writer), return_exceptions=True)

            await asyncio.start_server(accept, "127.0.0.1", port)
        await asyncio.Event().wait()

    def up(self):
        threading.Thread(target=lambda: asyncio.run(self.proxy()), daemon=True).start()
        super().up()

    def start(self, *names, flags=()):
        seeds = ",".join(f"127.0.0.1:{port}" for port in self.ports.values())
        for name in names:
            words = f"node --name {name} --zone {name[0]} --roles {ALL_ROLES} --seeds {seeds} --memory 1G --threads 2"
            words += f" --listen 127.0.0.1:{self.ports[name] + 10} --advertise 127.0.0.1:{self.ports[name]}"
            words += f" --http {self.nodes()[name]['url'].split('//')[1]}"
            with open(f"{self.dir}/logs/{name}.log", "a") as log:
                self.processes[name] = subprocess.Popen([self.binary, *words.split(), "--dir", self.data(name), *flags], stderr=log)


def body(c):
    def power_cut(is_held_up):
        oustings = lambda: sum(c.log(name).count("another process in this one's seat") for name in NAMES)
        c.kill(*NAMES)
        before = oustings()
        c.start("c1")
        time.sleep(1)
        if is_held_up:
            c.signal("c1", signal.SIGSTOP)
        for name in "a1", "b1":
            c.start(name)
            time.sleep(0.4 if is_held_up else 1)
        c.signal("c1", signal.SIGCONT)
        began = time.time()
        resumes = until(c.takes_writes, PATIENCE)
        say(f"{'a' if resumes else 'no'} write after {time.time() - began:.1f} s, and {oustings() - before} tenures were given up")
        return resumes

    assert power_cut(False), "the control failed"
    c.delay = DELAY
    if not all(power_cut(True) for _ in range(ROUNDS)):
        return f"all three nodes have run and reached each other for {PATIENCE} s, and take no write"


Distant({name: ALL_ROLES for name in NAMES}).attack(body)
