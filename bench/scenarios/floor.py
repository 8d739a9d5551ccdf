#!/usr/bin/env python3
"""The floor: the time of calls that do no work, along the path of a search. `machine` runs this on every machine.

A load machine calls a gateway's machine, which calls one term machine of its zone, and then all document machines of its zone
at once. Nothing is hedged. The load machine appends each call's time of day and milliseconds to a file.
"""

import argparse
import asyncio
import contextlib
import os
import random
import time
from collections import defaultdict
from pathlib import Path

CALL_BYTES = 600
ECHO, PASS_ON = b"e" * CALL_BYTES, b"p" * CALL_BYTES
CALLS_A_SECOND = 20
TIMEOUT_SECONDS = 1

Connection = tuple[asyncio.StreamReader, asyncio.StreamWriter]


class Floor:
    def __init__(self, args: argparse.Namespace) -> None:
        self.args = args
        self.idle: defaultdict[str, list[Connection]] = defaultdict(list)

    async def call(self, host: str, message: bytes) -> None:
        reader, writer = self.idle[host].pop() if self.idle[host] else await asyncio.open_connection(host, self.args.port)
        try:
            writer.write(message)
            await reader.readexactly(CALL_BYTES)
        except BaseException:
            writer.close()
            raise
        self.idle[host].append((reader, writer))

    async def pass_on(self) -> None:
        await self.call(random.choice(self.args.terms), ECHO)
        await asyncio.gather(*(self.call(host, ECHO) for host in self.args.documents))

    async def answer(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.closing(writer), contextlib.suppress(OSError, EOFError):
            while True:
                if await reader.readexactly(CALL_BYTES) == PASS_ON:
                    await asyncio.wait_for(self.pass_on(), TIMEOUT_SECONDS)
                writer.write(ECHO)

    async def time_one(self, record: Path) -> None:
        """A call that fails counts as one that has timed out."""
        began = time.perf_counter()
        try:
            await asyncio.wait_for(self.call(random.choice(self.args.gateways), PASS_ON), TIMEOUT_SECONDS)
            seconds = time.perf_counter() - began
        except (OSError, EOFError):
            seconds = TIMEOUT_SECONDS
        with record.open("a") as file:
            print(f"{time.time() - seconds:.2f} {1000 * seconds:.1f}", file=file)

    async def run(self) -> None:
        if not self.args.gateways:
            server = await asyncio.start_server(self.answer, self.args.host, self.args.port)
            await server.serve_forever()
        under_way: set[asyncio.Task[None]] = set()
        while True:
            await asyncio.sleep(random.expovariate(CALLS_A_SECOND))
            under_way = {task for task in under_way if not task.done()} | {asyncio.create_task(self.time_one(self.args.record))}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dir", help="tells this process from others")
    parser.add_argument("--host", required=True)
    parser.add_argument("--port", type=int, required=True)
    parser.add_argument("--record", type=Path, required=True)
    for role in "gateways", "terms", "documents":
        parser.add_argument(f"--{role}", nargs="*", default=[], metavar="HOST")
    # The floor is the hosts' doing, so it must not wait behind the node for a core.
    with contextlib.suppress(PermissionError):
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    asyncio.run(Floor(parser.parse_args()).run())


if __name__ == "__main__":
    main()
