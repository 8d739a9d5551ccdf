"""Clients on one event loop, for the scripts of admission."""
import asyncio
import collections
import itertools
import json
import time

NUMBERS = itertools.count()


class Client:
    def __init__(self, port, host="127.0.0.1"):
        self.address, self.idle, self.calls = (host, port), [], []

    async def ask(self, method, path, body):
        began, body = time.time(), json.dumps(body).encode()
        reader, writer = self.idle.pop() if self.idle else await asyncio.open_connection(*self.address)
        try:
            writer.write(f"{method} {path} HTTP/1.1\r\nHost: x\r\nContent-Type: application/json\r\nContent-Length: {len(body)}\r\n\r\n".encode() + body)
            head = (await reader.readuntil(b"\r\n\r\n")).lower()
            text = await reader.readexactly(int(head.split(b"content-length:")[1].split(b"\r")[0]))
            status = int(head.split()[1])
            writer.close() if b"connection: close" in head else self.idle.append((reader, writer))
        except (OSError, asyncio.IncompleteReadError):
            status, text = 0, b""
        self.calls.append((began, time.time() - began, status, path, text if status > 201 else b""))
        return status

    def edit(self, query=""):
        return self.ask("PUT", f"/shop/_doc/{next(NUMBERS)}{query}", {"n": 1})

    async def at_rate(self, rate, seconds, request=None):
        began, tasks = time.time(), []
        for n in range(int(rate * seconds)):
            await asyncio.sleep(began + n / rate - time.time())
            tasks.append(asyncio.create_task((request or self.edit)()))
        await asyncio.gather(*tasks)

    def take(self, last=1e9):
        """The share that failed among the calls of the last seconds, and a summary."""
        calls, self.calls = self.calls, []
        end = max(call[0] for call in calls)
        calls = [call for call in calls if call[0] > end - last]
        good = sorted(call[1] for call in calls if call[2] in (200, 201)) or [0]
        why = next((call[4][:190] for call in calls if call[4]), "")
        return sum(call[2] not in (200, 201) for call in calls) / len(calls), f"{dict(collections.Counter(c[2] for c in calls))}, median {good[len(good) // 2]:.3f} s, slowest {max(c[1] for c in calls):.2f} s {why}"


def with_slow_syncs(c, milliseconds):
    """Has each sync of these nodes take so much longer. The node stays this script's own child."""
    import os
    with open(path := f"{c.dir}/slow", "w") as file:
        file.write(f'#!/bin/sh\nexec strace -D -f -qq --seccomp-bpf -o /dev/null -e trace=fsync,fdatasync -e inject=fsync,fdatasync:delay_exit={milliseconds * 1000} {c.binary} "$@"\n')
    os.chmod(path, 0o755)
    c.binary = path
