#!/usr/bin/env python3
"""Promise 489: edits that refusing makes no quicker, and that take under a second, are let in.

Every sync takes SYNC_MS (120) longer, so an edit takes 0.6 to 0.7 s of its default 5, however few there are. Of 200 a second, over a third get a 429 for as long as they are sent, with idle
cores and no gain in latency.
Cause: `rooms` (gateway/src/admission/mod.rs) takes any transit over 240 ms for queueing, and holds writes to 500 ms, which they cannot meet. The limit falls to the share of 64.
Control: SYNC_MS=20. It needs `strace`.
"""
from edit_load import *
from ops_common import *


def body():
    with Nodes() as c:
        with_slow_syncs(c, int(os.environ.get("SYNC_MS", 120)))
        c.up()
        c.must("PUT", "/shop/_doc/0?timeout=30s", {"n": 1})

        async def send():
            client = Client(c.port)
            await client.at_rate(3, 3)
            failed, summary = client.take()
            say("3 a second:", summary)
            assert not failed
            await client.at_rate(200, 30)
            failed, summary = client.take(15)
            say("200 a second, in the second quarter of a minute:", summary)
            return failed > 0.1 and f"{failed:.0%} of the edits are still refused"

        return asyncio.run(send())


judge(body)
